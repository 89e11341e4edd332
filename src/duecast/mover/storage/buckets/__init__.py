"""Originals and replicas in S3-compatible buckets. Imported only by the movers that have any; see docs/buckets.md."""
