"""The controller's end of its sessions with the movers."""
