"""The topology with numbers for names, as the planner's arrays need it. Here a link has one direction."""

import numpy as np

from duecast.model.topology import Topology
from duecast.planner.graph.steiner import make_graph
from duecast.planner.kernel import Bools, Ints


class Backbone:
    def __init__(self, topology: Topology) -> None:
        self.names = [site.name for site in topology.sites]
        self.site = {name: number for number, name in enumerate(self.names)}
        self.ends = [ends for link in topology.links for ends in ((link.a, link.b), (link.b, link.a))]
        self.link = {ends: number for number, ends in enumerate(self.ends)}
        self.nominal_bps = [link.rate_bps for link in topology.links for _ in range(2)]
        self.disk_bps = {number: site.disk_bps for number, site in enumerate(topology.sites) if site.disk_bps}
        self.tails = [self.site[tail] for tail, _ in self.ends]
        self.heads = [self.site[head] for _, head in self.ends]
        self.graph = make_graph(len(self.names), self.tails, self.heads)
        self.links_into: list[list[int]] = [[] for _ in self.names]
        for link, head in enumerate(self.heads):
            self.links_into[head].append(link)

    @staticmethod
    def reverse(link: int) -> int:
        return link ^ 1

    def links_at(self, site: int) -> list[int]:
        """Into the site and out of it."""
        return [each for link in self.links_into[site] for each in (link, self.reverse(link))]

    def links_entering(self, inside: Bools) -> Ints:
        return np.flatnonzero(inside[self.graph.head] & ~inside[self.graph.tail])

    def mask(self, sites: frozenset[int] | set[int] | list[int]) -> Bools:
        members = np.zeros(len(self.names), np.bool_)
        members[list(sites)] = True
        return members

    def describe(self, link: int) -> str:
        return "-".join(self.ends[link])
