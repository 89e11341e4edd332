"""No quorum, no controller, a leader cut off, and a leader with the wrong date."""

import asyncio
import subprocess
import sys
import time

import msgspec
import pytest

from duecast.client import will_miss
from duecast.controller.state_machine.records import FORMAT, ClusterRecord
from duecast.ledger import Ledger
from duecast.model.api import CapacityChange, Submission
from duecast.model.errors import Unavailable
from duecast.model.protocol import ANSWER_S
from duecast.model.settings import Settings
from tests.cluster.fixtures import SQUARE, Labs, eventually, publish_noise
from tests.controller.records import bugs, log_of, record_of, session
from tests.programs import needs_namespaces

pytestmark = pytest.mark.cluster

SETTINGS = Settings(slot_s=4, chunk_bytes=50_000)


async def test_without_a_quorum_the_answer_is_unavailable_while_data_keeps_moving(labs: Labs) -> None:
    lab = labs.start(SQUARE, SETTINGS, shaped=False)
    large, small = publish_noise(lab, "a", "large", 12_000_000), publish_noise(lab, "a", "small", 1000)
    running = lab.client.submit(Submission(dataset=large.id, destinations=("d",), within_s=14))
    assert running.promised
    eventually(lambda: record_of(lab, "d", "transfer"), 10, "the start of the copy")
    for member in lab.names.members[:2]:
        lab.daemons.freeze(member)
    frozen_s = time.time()

    async with lab.async_client() as watcher, lab.async_client() as client:
        watching = asyncio.create_task(watcher.wait(running, timeout_s=30))
        submission = Submission(dataset=small.id, destinations=("b",), within_s=60)
        with pytest.raises(Unavailable, match="same key"):
            await client.submit(submission, "once")
        assert time.time() - frozen_s < ANSWER_S
        for name in lab.names.controllers:
            async with session(lab, name) as direct, asyncio.timeout(1):
                assert [(await direct.get(path)).status for path in ("/v1/status", "/readyz")] == [503, 503]
        # Nobody can tell the watcher that the copy has landed, so it has to warn.
        assert will_miss(await watching)
        assert time.time() < running.promised.timestamp()
    (landed,) = record_of(lab, "d", "complete")
    assert frozen_s + 3 < landed["t"] < running.promised.timestamp()

    for member in lab.names.members[:2]:
        lab.daemons.wake(member)
    lab.wait_ready()
    assert lab.client.wait(lab.client.submit(submission, "once"), timeout_s=30).state == "complete"
    assert len(list(lab.client.requests())) == 2
    assert not bugs(lab)


@needs_namespaces()
async def test_a_leader_cut_off_from_the_ledger_answers_nothing_and_is_replaced(labs: Labs) -> None:
    lab = labs.start(SQUARE, SETTINGS)
    submission = Submission(dataset=publish_noise(lab, "a", "data", 500_000).id, destinations=("d",), within_s=40)
    old = lab.client.status()
    lab.links.partition([old.leader], lab.names.members)  # clients and movers still reach it
    async with session(lab, old.leader) as direct:
        response = await direct.post("/v1/requests", json={"dataset": "data", "destinations": ["b"], "within_s": 40})
        assert response.status == 503
    assert lab.client.wait(lab.client.submit(submission), timeout_s=40).state == "complete"
    assert lab.leader() != old.leader
    assert len(list(lab.client.requests())) == 1
    assert not bugs(lab)


@needs_namespaces()
def test_a_cut_is_in_force_when_it_is_answered_though_the_leader_has_just_lost_the_movers(labs: Labs) -> None:
    lab = labs.start(SQUARE, Settings(slot_s=20, chunk_bytes=50_000), members=1)
    old = lab.client.status()
    lab.links.partition([old.leader], lab.names.sites)
    assert lab.client.declare(CapacityChange("a", "b", 0, failure=True)).applied
    assert any(line["term"] > old.term for site in "ab" for line in record_of(lab, site, "orders"))


@needs_namespaces()
def test_a_leader_cut_off_from_the_movers_makes_way(labs: Labs) -> None:
    lab = labs.start(SQUARE, SETTINGS, members=1)
    submission = Submission(dataset=publish_noise(lab, "a", "data", 500_000).id, destinations=("d",), within_s=30)
    lab.links.partition([old := lab.leader()], lab.names.sites)  # it still reaches the ledger
    request = lab.client.submit(submission)
    assert request.promised
    assert lab.client.wait(request, timeout_s=40, stop_on_miss=False).state == "complete"
    assert log_of(lab, old, "cannot reach this controller")
    assert not bugs(lab)


@needs_namespaces()
def test_it_makes_way_before_it_would_call_every_site_down(labs: Labs) -> None:
    lab = labs.start(SQUARE, Settings(), members=1)
    before = list(lab.client.events())[-1].number
    lab.links.partition([old := lab.leader()], lab.names.sites)
    eventually(lambda: lab.leader() != old, 60, "another leader")
    lab.wait_ready()
    assert "site_down" not in [event.kind for event in lab.client.events(before)]


@needs_namespaces()
async def test_a_leader_cut_off_from_the_standbys_makes_way_but_only_when_no_user_reaches_it(labs: Labs) -> None:
    lab = labs.start(SQUARE, SETTINGS, members=1)
    old = lab.client.status()
    lab.links.partition([old.leader], lab.names.controllers)
    async with session(lab, old.leader) as direct:
        for _ in range(7):
            await asyncio.sleep(1)
            assert (await (await direct.get("/v1/status")).json())["term"] == old.term
    eventually(lambda: log_of(lab, old.leader, "no user and no other controller"), 10, "making way")
    eventually(lambda: lab.leader() != old.leader, 10, "another leader")
    assert not bugs(lab)


def test_a_clock_that_began_minutes_ahead_is_set_back_when_the_movers_come(labs: Labs) -> None:
    lab = labs.make(SQUARE, SETTINGS, shaped=False, controllers=1, members=1)
    (name,) = lab.names.controllers
    for daemon in *lab.names.members, name:
        lab.daemons.start(daemon)
    lab.daemons.skew_clock(name, 300)
    lab.wait_ready()
    assert lab.client.status().now.timestamp() == pytest.approx(time.time() + 300, abs=5)
    for site in lab.names.sites:
        lab.daemons.start(site)
    eventually(lambda: log_of(lab, name, "is set back"), 20, "setting the clock back")
    lab.wait_ready()
    submission = Submission(dataset=publish_noise(lab, "a", "data", 500_000).id, destinations=("d",), within_s=30)
    request = lab.client.submit(submission)
    assert request.deadline.timestamp() == pytest.approx(time.time() + 30, abs=5)
    assert lab.client.wait(request, timeout_s=40).state == "complete"
    assert not bugs(lab)


@pytest.mark.parametrize("offset_s", [-300, 300])
def test_a_leader_whose_date_is_minutes_off_promises_on_the_movers_time(labs: Labs, offset_s: float) -> None:
    lab = labs.start(SQUARE, SETTINGS, shaped=False, controllers=1, members=1)
    (name,) = lab.names.controllers
    running = lab.client.submit(
        Submission(dataset=publish_noise(lab, "a", "data", 8_000_000).id, destinations=("d",), within_s=60)
    )
    lab.daemons.skew_clock(name, offset_s)
    lab.wait_ready()
    assert log_of(lab, name, f"date is off by {offset_s:+.0f} s")
    assert lab.client.status().now.timestamp() == pytest.approx(time.time(), abs=2)
    assert lab.client.wait(running, timeout_s=60).state == "complete"
    assert all(abs(event.at_s - time.time()) < 120 for event in lab.client.events())
    assert not bugs(lab)


async def test_a_controller_that_cannot_read_the_ledger_says_so_and_stops(labs: Labs) -> None:
    lab = labs.make(SQUARE, SETTINGS, shaped=False, controllers=1, members=1)
    (name,) = lab.names.controllers
    lab.daemons.start(*lab.names.members)
    async with Ledger(lab.cluster, name) as ledger:
        later_format = msgspec.msgpack.encode(ClusterRecord(FORMAT + 1, SETTINGS.round_s))
        await (await ledger.campaign()).commit({"cluster/format": later_format})
    command = [sys.executable, "-m", "duecast.cli", "controller", name, "--cluster", str(lab.layout.daemons_file)]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)
    assert result.returncode
    assert f"format {FORMAT + 1}" in result.stderr.splitlines()[-1]
    assert "Traceback" not in result.stderr
