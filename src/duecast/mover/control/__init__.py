"""A mover's dealings with the controllers: its sessions, their detours, and the orders that it keeps."""
