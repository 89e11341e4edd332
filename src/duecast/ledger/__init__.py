"""The controllers' memory: an atomic map from `str` to `bytes`, kept in etcd, that only the leader can change."""

from duecast.ledger.election import Follower, Ledger, Outdated
from duecast.ledger.layout import Changes
from duecast.ledger.term import Term
from duecast.ledger.writer import Deposed

__all__ = ["Changes", "Deposed", "Follower", "Ledger", "Outdated", "Term"]
