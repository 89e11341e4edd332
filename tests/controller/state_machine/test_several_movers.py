"""What the leader makes of a site's several movers. The seeded trials put the same under load."""

from collections import Counter
from typing import Any

from duecast.controller.state_machine import Core
from duecast.model.api import Caller, CapacityChange
from duecast.model.chunks import span
from duecast.model.orders import Inventory, Orders, rate_at
from duecast.model.settings import Settings
from duecast.model.shards import assign_shards, chunks_in
from duecast.model.topology import Link, Site, Topology

RATE_BPS = 12 * 10**6
SITES = Site("a", further_movers=("a.2",)), Site("b", further_movers=("b.2", "b.3"))


class Movers:
    """They obey at once, and hold nothing."""

    def __init__(self, chunk_bytes: int = 10_000) -> None:
        self.now_s, self.site_of = 1000.0, {mover: site.name for site in SITES for mover in site.movers}
        settings = Settings(slot_s=10, chunk_bytes=chunk_bytes)
        self.core = Core(Topology(SITES, (Link("a", "b", RATE_BPS),)), settings, 1, {}, self.now_s)
        self.orders: dict[str, Orders] = {}
        self.says: dict[str, dict[str, Any]] = {mover: {} for mover in self.site_of}
        self.deaf: set[str] = set()
        self._numbers: Counter[str] = Counter()
        self.run(2)

    def run(self, duration_s: float) -> None:
        for _ in range(round(duration_s * 10)):
            self.now_s += 0.1
            for mover, extra in self.says.items():
                site, orders = self.site_of[mover], self.orders.get(mover)
                self._numbers[mover] += 1
                head = site, mover, self._numbers[mover], self._numbers[mover] == 1, dict[str, Any](), 10**12
                obeying = (orders.term, orders.version) if orders else (0, 0)
                assert self.core.report(Inventory(*head, self.now_s, obeying, mover=mover, **extra), self.now_s)
            self.core.tick(self.now_s)
            self.orders |= {m: each for m, each in self.core.drain(self.now_s).orders.items() if m not in self.deaf}
            assert sum(self.carried_bps().values()) <= RATE_BPS

    def carried_bps(self) -> Counter[str]:
        """What each of b's movers can get, at the lower of the rates that the two ends have been told."""
        rates: Counter[str] = Counter()
        for mover in self.orders.keys() & SITES[1].movers:
            for pull in (pull for pull in self.orders[mover].pulls if pull.neighbour in self.orders):
                served = self.orders[pull.neighbour].serves.get(mover, ((0.0, 0),))
                rates[mover] += min(rate_at(pull.rates, self.now_s), rate_at(served, self.now_s))
        return +rates

    def mbps(self) -> dict[str, int]:
        return {mover: round(rate_bps / 10**6) for mover, rate_bps in self.carried_bps().items()}

    def find_dead(self, mover: str) -> None:
        pulls = [pull for pull in self.orders[mover].pulls if pull.rates[0][1]]
        self.says[mover] = {"measured_bps": {pull.neighbour: 0 for pull in pulls}}

    def troubles(self) -> str:
        return " ".join(event.detail for event in self.core.events(0, 100) if event.kind == "site_trouble")

    def declared_bps(self) -> int:
        return next(link.declared_bps for link in self.core.status(self.now_s).links if link.source == "a")


def test_any_run_of_chunks_is_spread_evenly_and_a_loss_moves_only_the_lost_movers() -> None:
    before, after = assign_shards("pqrs", "pqrs"), assign_shards("pqrs", "pqs")
    assert all(before[mover] & ~shards == 0 for mover, shards in after.items())
    for division in before, after:
        owned = [chunks_in(shards, "some id") & span(65_000, 65_024) for shards in division.values()]
        assert sum(owned) == span(65_000, 65_024)
        assert {chunks.bit_count() for chunks in owned} == {24 // len(division)}


def test_a_silent_movers_share_goes_to_the_others_only_once_the_senders_have_stopped_serving_it() -> None:
    movers = Movers()
    assert movers.mbps() == {"b": 4, "b.2": 4, "b.3": 4}
    del movers.says["b"]
    movers.deaf = {"a", "b"}
    movers.run(2)
    assert movers.mbps()["b"] == 4  # by its old orders, and those of a
    assert movers.orders["b.2"].steward
    movers.deaf = {"b"}
    movers.core.declare(CapacityChange("a", "b", None, failure=True), Caller(), movers.now_s)
    movers.run(1)
    assert movers.mbps() == {"b.2": 6, "b.3": 6}


def test_either_end_alone_holds_all_the_movers_together_to_a_lower_rate() -> None:
    for site in SITES:
        movers = Movers()
        movers.deaf = set(site.movers)
        movers.core.declare(CapacityChange("a", "b", RATE_BPS // 2, failure=True), Caller(), movers.now_s)
        movers.run(0.2)
        assert 0 < movers.carried_bps().total() <= RATE_BPS // 2


def test_a_mover_that_cannot_reach_the_neighbour_is_left_out_and_the_link_is_not_blamed() -> None:
    movers = Movers()
    movers.find_dead("b.2")
    movers.run(1)
    assert (movers.mbps(), movers.declared_bps()) == ({"b": 6, "b.3": 6}, RATE_BPS)
    assert "mover b.2 gets nothing" in movers.troubles()
    movers.says["b.2"] = {}
    movers.run(22)
    assert movers.mbps() == {"b": 4, "b.2": 4, "b.3": 4}


def test_a_link_that_no_pair_can_use_is_dead() -> None:
    movers = Movers()
    for mover in SITES[1].movers:
        movers.find_dead(mover)
    movers.run(0.3)
    assert movers.declared_bps() == 0


def test_a_mover_whose_store_hangs_gets_no_work_until_it_answers_and_none_with_another_store() -> None:
    movers = Movers()
    movers.says |= {"b": {"store": "one"}, "b.2": {"store": "one"}, "b.3": {"store": "one", "stalled": True}}
    movers.run(1)
    assert movers.mbps() == {"b": 6, "b.2": 6}
    movers.says["b.3"] = {"store": "an empty mount point"}
    movers.run(1)
    assert movers.mbps() == {"b": 6, "b.2": 6}
    assert "does not share the store" in movers.troubles()
    movers.says["b.3"] = {"store": "one"}
    movers.run(1)
    assert movers.mbps() == {"b": 4, "b.2": 4, "b.3": 4}


def test_a_link_that_carries_few_chunks_in_a_round_is_not_divided() -> None:
    assert Movers(chunk_bytes=500_000).mbps() == {"b": 12}
