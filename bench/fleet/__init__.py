"""A replay on up to a thousand separate machines: its scenario, each machine's gauge, and the figures."""
