"""Keeps the state machine and the ledger in step."""
