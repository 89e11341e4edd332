"""Movers join, leave, crash and freeze at a site that is receiving and forwarding at full rate.

The wires are twice as fast as declared, so nothing but the movers holds the links to their rate.
"""

import itertools
import shutil
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Self

import psutil
import pytest
import tomli_w

from duecast.audit.trees import digest_tree
from duecast.lab import Lab
from duecast.lab.network import Arc
from duecast.model.api import Submission
from duecast.model.orders import MoverState
from tests.cluster.fixtures import RATE_BPS, SETTINGS, Labs, backbone, eventually
from tests.cluster.witness import MB, assert_kept, events, promise, promised_s, recorded, wait_until_busy
from tests.mover.trees import flip_bit
from tests.mover.weed import Weed
from tests.programs import needs_namespaces

pytestmark = [pytest.mark.cluster, needs_namespaces()]

ARCS = ("a", "b"), ("b", "c")
CATCH_UP_S = 0.1 + SETTINGS.round_s / 8
"""What one mover's pacer may make up for after a delay."""
WRITING_S = 0.5
"""A chunk that has its line in the record this long before a fault is durable."""


class Counters:
    """Reads the kernel's byte counters in the background."""

    def __init__(self, lab: Lab) -> None:
        self._lab, self._stop, self._thread = lab, threading.Event(), threading.Thread(target=self._run)
        self._samples: list[tuple[float, float, dict[Arc, int]]] = []

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    def _run(self) -> None:
        while not self._stop.wait(0.1):
            before_s, sent = time.monotonic(), self._lab.links.sent_bytes()
            self._samples.append((before_s, time.monotonic(), sent))

    def most_ahead_s(self, arc: Arc) -> float:
        """How far the link ever got ahead of its rate, between any two samples."""
        return max(
            8 * (later[arc] - earlier[arc]) / RATE_BPS - (end_s - start_s)
            for (start_s, _, earlier), (_, end_s, later) in itertools.combinations(self._samples, 2)
        )


def movers_of(lab: Lab, site: str) -> dict[str, MoverState]:
    return {mover.name: mover for view in lab.client.status().sites if view.name == site for mover in view.movers}


def one_that(lab: Lab, site: str, state: str) -> str:
    return next(mover.name for mover in movers_of(lab, site).values() if mover.state == state)


def wait_until_at_work(lab: Lab, name: str) -> None:
    """It is at work, and payload is coming in through it."""
    site = lab.names.host(name)

    def received_bytes() -> int:
        return mover.received_bytes if (mover := movers_of(lab, site).get(name)) else 0

    before_bytes = received_bytes()
    eventually(lambda: received_bytes() not in (0, before_bytes), 20, f"{name} fetching")


@contextmanager
def hit(lab: Lab, name: str, fault: Callable[[str], None], times_s: list[float]) -> Iterator[None]:
    """The links are full before it, and again without the mover."""
    site = lab.names.host(name)
    wait_until_busy(lab, *ARCS)
    times_s.append(time.time())
    fault(name)
    eventually(lambda: (mover := movers_of(lab, site).get(name)) and mover.state == "away", 20, f"{name} being missed")
    wait_until_busy(lab, *ARCS)
    assert not lab.daemons.running(name) or psutil.Process(lab.daemons.pid(name)).status() == psutil.STATUS_STOPPED
    yield
    eventually(lambda: (mover := movers_of(lab, site).get(name)) and mover.state != "away", 20, f"{name} coming back")


def test_a_publication_outlives_the_steward_that_was_hashing_it(labs: Labs) -> None:
    lab = labs.start(backbone("a-b"), movers={"a": 3}, controllers=1, members=1)
    with (path := lab.layout.root("a") / "holes").open("wb") as file:
        file.truncate(4000 * MB)
    drafts: set[Path] = set()

    def hashing_has_begun() -> bool:
        new = set(lab.layout.store("a").glob("movers/*/scrap/*/listing")) - drafts
        drafts.update(new)
        return bool(new)

    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(lab.client.publish, "a", path)
        for fault in lab.daemons.freeze, lab.daemons.kill:
            lead = one_that(lab, "a", "leads")
            eventually(hashing_has_begun, 20)
            fault(lead)
            assert not any(lab.layout.store("a").glob("datasets/*")), "the fault came too late"
            eventually(lambda: movers_of(lab, "a") and one_that(lab, "a", "leads") != lead, 20, "a new steward")  # noqa: B023
        assert publishing.result() == lab.client.publish("a", path)


def test_no_promise_is_broken_no_link_overfilled_and_nothing_durable_fetched_again(labs: Labs) -> None:
    lab = labs.make(backbone("a-b b-c"), movers={"a": 2, "b": 3}, controllers=1, members=1)
    for arc in ARCS:
        lab.links.reshape(*arc, 2 * RATE_BPS)
    daemons, faults_s = lab.daemons, list[float]()
    for name in set(lab.names.daemons) - {"b.3"}:
        daemons.start(name)
    lab.wait_ready()

    with Counters(lab) as counters:
        view = promise(lab, "a", "bc", 45 * MB, 100)
        wait_until_busy(lab, *ARCS)
        daemons.start("b.3")
        wait_until_at_work(lab, "b.3")
        for site, role, fault, undo in (
            ("b", "follows", daemons.terminate, daemons.start),
            ("b", "follows", daemons.kill, daemons.start),
            ("b", "follows", daemons.freeze, daemons.wake),
            ("b", "leads", daemons.kill, daemons.start),
            ("b", "leads", daemons.freeze, daemons.wake),
            ("a", "follows", daemons.freeze, daemons.wake),
            ("a", "leads", daemons.freeze, daemons.wake),
        ):
            name = one_that(lab, site, role)
            if site == "b":
                wait_until_at_work(lab, name)
            with hit(lab, name, fault, faults_s):
                undo(name)
        assert not recorded(lab, "b", "complete"), "the last fault came too late"
        ended = lab.client.wait(view, promised_s(view) - time.time() + 10, stop_on_miss=False)

    assert (ended.state, ended.promised) == ("complete", view.promised)
    assert not events(lab, "will_miss")
    assert not [event for event in lab.client.events() if "lost chunks" in event.detail]
    assert [counters.most_ahead_s(arc) < CATCH_UP_S for arc in ARCS] == [True, True]
    original = digest_tree(lab.layout.root("a") / view.dataset.name)
    for site in "bc":
        assert digest_tree(lab.layout.replica(site, view.dataset)) == original
        assert recorded(lab, site, "complete")[0]["t"] <= promised_s(view)
        transfers = recorded(lab, site, "transfer")
        fetched = Counter(line["chunk"] for line in transfers)
        assert sorted(fetched) == list(range(view.dataset.chunks))
        for chunk in (chunk for chunk, times in fetched.items() if times > 1):
            first_s = min(line["t"] for line in transfers if line["chunk"] == chunk)
            assert site == "b"
            assert any(abs(fault_s - first_s) < WRITING_S for fault_s in faults_s), f"chunk {chunk} came again"


def test_all_the_movers_carry_a_copy_to_a_bucket_and_onward_and_pass_on_no_damage(labs: Labs, weed: Weed) -> None:
    replicas, counts = weed.new_prefix(), {"a": 2, "b": 2, "c": 2}
    lab = labs.make(backbone("a-b b-c"), movers=counts, shaped=False, controllers=1, members=1)
    cluster_file = tomllib.loads(lab.layout.daemons_file.read_text())
    cluster_file["sites"][1] |= {"s3": weed.settings(replicas)}
    lab.layout.daemons_file.write_text(tomli_w.dumps(cluster_file))
    lab.reread_cluster_file()
    lab.start()
    view = lab.client.wait(promise(lab, "a", "bc", 4 * MB, 60), 60)
    original, replica = lab.layout.root("a") / view.dataset.name, lab.layout.replica("c", view.dataset)
    (file,) = original.iterdir()
    assert (view.state, digest_tree(replica)) == ("complete", digest_tree(original))
    assert weed.get(f"{replicas}/{view.dataset.folder}/{file.name}") == file.read_bytes()
    assert all(mover.received_bytes for site in "bc" for mover in movers_of(lab, site).values())
    assert not events(lab, "site_trouble")

    # Whichever of c's movers serves the damaged chunk must find that, and the steward must hear of it.
    for site in "ab":
        lab.client.remove_replica(view.dataset.id, site)
    eventually(lambda: not weed.below(replicas), 30, "the removal from the bucket")
    for offset in 1_000_000, 1_125_000:
        flip_bit(replica / file.name, offset)
    lab.client.submit(Submission(dataset=view.dataset.id, destinations=("b",), within_s=60))
    eventually(lambda: "c" not in lab.client.dataset(view.dataset.id).replicas, 30, "the news of the damage")
    assert not weed.below(replicas)


def test_a_relay_with_a_disk_for_each_mover_keeps_its_promises_as_they_come_and_go(labs: Labs) -> None:
    lab = labs.make(backbone("a-b b-c", relays="b"), movers={"b": 3}, controllers=1, members=1)
    for arc in ARCS:
        lab.links.reshape(*arc, 2 * RATE_BPS)
    cluster_file = tomllib.loads(lab.layout.daemons_file.read_text())
    for mover in cluster_file["sites"][1]["movers"]:
        mover["store"] = str(lab.layout.disk("b") / mover["name"])
    lab.layout.daemons_file.write_text(tomli_w.dumps(cluster_file))
    lab.reread_cluster_file()
    daemons = lab.daemons
    for name in set(lab.names.daemons) - {"b.3"}:
        daemons.start(name)
    lab.wait_ready()

    def kill_with_its_disk(name: str) -> None:
        daemons.kill(name)
        shutil.rmtree(lab.layout.disk("b") / name)

    with Counters(lab) as counters:
        view = promise(lab, "a", "c", 25 * MB, 60)
        wait_until_busy(lab, *ARCS)
        daemons.start("b.3")
        for name, fault, undo in ("b.3", kill_with_its_disk, daemons.start), ("b", daemons.freeze, daemons.wake):
            wait_until_at_work(lab, name)
            with hit(lab, name, fault, []):
                undo(name)
        assert not recorded(lab, "c", "complete"), "the last fault came too late"
        assert_kept(lab, view)

    assert not events(lab, "will_miss")
    assert not events(lab, "site_down")
    assert [counters.most_ahead_s(arc) < CATCH_UP_S for arc in ARCS] == [True, True]
    assert {line["peer"] for line in recorded(lab, "c", "transfer")} == {"b", "b.2", "b.3"}
