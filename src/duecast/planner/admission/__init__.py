"""Deciding whether a request can be promised, and explaining a refusal."""
