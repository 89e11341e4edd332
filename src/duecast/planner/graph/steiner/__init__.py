"""Cheap directed Steiner trees of bounded depth. journal/trees.md compares the methods that were tried."""

from duecast.planner.graph.steiner.graph import FAR, Graph, hops_from, make_graph
from duecast.planner.graph.steiner.solve import steiner_tree

__all__ = ["FAR", "Graph", "hops_from", "make_graph", "steiner_tree"]
