"""Runs calls and searches on behalf of the state machine, each within its deadline."""
