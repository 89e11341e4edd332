"""Metrics and the format of events, for monitoring systems."""
