"""Where the wire could carry more, only the movers keep a link to its declared rate."""

import time

import pytest

from duecast.model.topology import Link, Site, Topology
from duecast.mover.state_machine.timing import Timing
from tests.cluster.fixtures import RATE_BPS, SETTINGS, Labs
from tests.cluster.witness import promise, wait_until_busy
from tests.programs import needs_namespaces

pytestmark = [pytest.mark.cluster, needs_namespaces()]

# The fast link's excess would be the kernel's resending. The slow one has small pieces, and so more headers.
LINKS = (Link("a", "fast", RATE_BPS), Link("a", "slow", RATE_BPS // 10))


def test_a_full_link_stays_within_its_declared_rate_by_the_kernels_count(labs: Labs) -> None:
    lab, slot_s = labs.start(Topology((Site("a"), Site("fast"), Site("slow")), LINKS)), SETTINGS.slot_s
    for link in LINKS:
        lab.links.reshape(link.a, link.b, 2 * link.rate_bps)
        promise(lab, link.a, [link.b], int(6 * slot_s * link.rate_bps / 8), None)
    wait_until_busy(lab, *((link.a, link.b) for link in LINKS))

    start_s = (time.time() // slot_s + 1) * slot_s
    time.sleep(max(0, start_s - time.time()))
    before = lab.links.sent_bytes()
    time.sleep(max(0, start_s + 2 * slot_s - time.time()))
    after, elapsed_s = lab.links.sent_bytes(), time.time() - start_s

    for link in LINKS:  # the last piece of the slot before may still have been on its way
        used_s = 8 * (after[link.a, link.b] - before[link.a, link.b]) / link.rate_bps
        assert 0.85 * elapsed_s < used_s <= elapsed_s + Timing(SETTINGS).piece_s, link


def test_acknowledgements_for_the_other_direction_count_too(labs: Labs) -> None:
    lab, slot_s = labs.start(Topology((Site("a"), Site("b")), (Link("a", "b", RATE_BPS),))), SETTINGS.slot_s
    lab.links.reshape("a", "b", 2 * RATE_BPS)
    for source, destination in "ab", "ba":
        promise(lab, source, [destination], int(6 * slot_s * RATE_BPS / 8), None)
    wait_until_busy(lab, ("a", "b"), ("b", "a"))

    time.sleep(slot_s - time.time() % slot_s)
    start_s, before = time.time(), lab.links.sent_bytes()
    time.sleep(2 * slot_s)
    after, elapsed_s = lab.links.sent_bytes(), time.time() - start_s

    for arc in ("a", "b"), ("b", "a"):
        used_s = 8 * (after[arc] - before[arc]) / RATE_BPS
        assert 0.85 * elapsed_s < used_s <= elapsed_s + Timing(SETTINGS).piece_s, arc
