"""Using capacity that no booking needs in the coming slot."""
