"""Bringing plans back in line after progress and failures."""
