"""The format of a dataset: its listing, blocks, chunks and manifest. docs/format.md specifies it."""
