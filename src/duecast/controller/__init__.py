"""A controller: pure decisions in `state_machine`, and around them the API, the ledger and the movers."""
