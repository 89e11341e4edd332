"""Looks for broken promises in random legal use of a real cluster, with no faults. See docs/search.md."""
