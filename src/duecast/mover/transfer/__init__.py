"""Moves chunks between neighbours: the connections, and their sending and receiving ends."""
