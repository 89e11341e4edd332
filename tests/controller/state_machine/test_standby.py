"""A standby follows the ledger and the inventories, and then leads without being told anything twice."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from duecast.controller.state_machine import Core
from duecast.model.api import CapacityChange
from duecast.model.orders import Holding, Inventory
from tests.controller.state_machine.replicated import differences, replicated_state
from tests.controller.state_machine.stage import CALLER, Stage


class Follower:
    """Hears only what a test lets it hear, so that the ledger and the inventories can come in either order."""

    def __init__(self, stage: Stage) -> None:
        self._stage, self._applied = stage, dict(stage.saved)
        self.core = Core(stage.topology, stage.settings, None, stage.saved)
        self._numbers: Counter[str] = Counter()
        self._told: dict[str, dict[str, Holding]] = {site: {} for site in stage.names}
        self.hear_sites()

    def read_ledger(self) -> None:
        saved, before = self._stage.saved, self._applied
        self.core.apply({key: saved.get(key) for key in saved | before if saved.get(key) != before.get(key)})
        self._applied = dict(saved)

    def hear_sites(self, *, standby: bool = True) -> None:
        for site, held in self._stage.held.items():
            told, self._told[site] = self._told[site], dict(held)
            changed = {id_: held.get(id_, Holding(())) for id_ in held | told if held.get(id_) != told.get(id_)}
            self._numbers[site] += 1
            inventory = Inventory(site, "", self._numbers[site], self._numbers[site] == 1, changed, 10**12)
            assert self.core.report(replace(inventory, standby=standby), self._stage.now_s)

    def take_over(self) -> None:
        """The sites have nothing new to say."""
        stage = self._stage
        self.read_ledger()
        self.core.lead(10**6, stage.now_s)
        self.hear_sites(standby=False)
        while self.core.work(stage.now_s):
            pass
        stage.core = self.core
        stage.commit()


def test_it_has_the_leaders_state_and_gives_the_same_booked_orders() -> None:
    stage = Stage("a-b b-c a-d d-c")
    follower = Follower(stage)
    views = [stage.promise("a", "b c", 50, within_s) for within_s in (100, 400, 700, 4000)]
    follower.read_ledger()
    stage.core.cancel(views[1].id, CALLER, stage.now_s)
    stage.verify("b", views[0].dataset, 2**50 - 1, landed=True)
    stage.declare("b-c", 0, failure=True)
    follower.hear_sites()
    follower.read_ledger()
    assert not differences(replicated_state(follower.core), replicated_state(stage.core))

    def booked() -> set[object]:
        pulls = ((site, pull) for site, orders in stage.orders.items() for pull in orders.pulls)
        return {(site, pull.neighbour, fetch) for site, pull in pulls for fetch in pull.fetches if fetch.booked}

    before, timetable = booked(), stage.timetable()
    follower.take_over()
    assert {orders.term for orders in stage.orders.values()} == {10**6}
    assert before
    assert (booked(), stage.timetable()) == (before, timetable)


def test_it_saves_nothing_and_tells_nothing_while_it_follows() -> None:
    stage = Stage("a-b")
    follower, view = Follower(stage), stage.promise("a", "b", 10, 400)
    follower.read_ledger()
    stage.held = {"a": {}, "b": {view.dataset.id: Holding(((0, 10),), True, checked_for=(view.id,))}}
    follower.hear_sites()
    assert follower.core.drain(stage.now_s)[:3] == ({}, [], {})


@pytest.mark.parametrize("ledger_first", [True, False])
def test_a_landing_that_the_leader_never_saved_completes_the_request(ledger_first: bool) -> None:
    stage = Stage("a-b")
    follower, view = Follower(stage), stage.promise("a", "b", 10, 400)
    if ledger_first:
        follower.read_ledger()
    stage.held["b"][view.dataset.id] = Holding(((0, 10),), True, checked_for=(view.id,))
    follower.hear_sites()
    follower.take_over()
    assert stage.view(view).state == "complete"


@pytest.mark.parametrize("ledger_first", [True, False])
def test_a_loss_that_the_leader_never_saw_is_reported(ledger_first: bool) -> None:
    stage = Stage("a-b")
    follower, view = Follower(stage), stage.promise("a", "b", 10, 400)
    follower.hear_sites()
    if ledger_first:
        follower.read_ledger()
    stage.held["a"] = {}
    follower.hear_sites()
    follower.take_over()
    (warning,) = stage.told("will_miss")
    assert warning.request == view.id
    assert "site a lost chunks" in warning.detail


@pytest.mark.parametrize("ledger_first", [True, False])
def test_a_removal_that_the_leader_never_saw_end_is_over(ledger_first: bool) -> None:
    stage = Stage("a-b")
    dataset, follower = stage.publish("a", 10), Follower(stage)
    stage.core.remove_replica(dataset.id, "a", CALLER, stage.now_s)
    stage.commit()
    if ledger_first:
        follower.read_ledger()
    stage.held["a"] = {}
    follower.hear_sites()
    follower.take_over()
    assert not stage.orders["a"].removals
    assert not stage.core.datasets()


def test_bookings_come_within_reach_of_its_orders_while_it_follows() -> None:
    stage = Stage("a-b", ahead_slots=2)
    view, follower = stage.promise("a", "b", 10, 400), Follower(stage)
    stage.now_s += 330
    follower.core.lead(10**6, stage.now_s)
    follower.hear_sites(standby=False)
    (pull,) = follower.core.drain(stage.now_s + 2).orders["b"].pulls
    assert {fetch.dataset for fetch in pull.fetches if fetch.booked} == {view.dataset.id}


def test_it_knows_when_the_ledger_is_from_a_later_time_than_its_clock() -> None:
    stage = Stage("a-b")
    core = Follower(stage).core
    assert not core.is_ahead_of(stage.now_s)
    assert core.is_ahead_of(stage.now_s - 300)


@pytest.mark.parametrize("trouble", [None, "a long outage", "a repair that was never made"])
def test_newcomers_wait_for_the_first_replan_only_if_promises_may_be_damaged(trouble: str | None) -> None:
    stage = Stage("a-b")
    stage.promise("a", "b", 100, 400)
    stage.wait(40)
    if trouble == "a long outage":
        stage.now_s += 100
    elif trouble:
        stage.core.declare(CapacityChange("a", "b", 0, failure=True), CALLER, stage.now_s)
        stage.save()
    follower = Follower(stage)
    follower.core.lead(10**6, stage.now_s)
    assert not follower.core.takes_newcomers(stage.now_s)
    follower.hear_sites(standby=False)
    assert follower.core.replan_task(stage.now_s)
    assert follower.core.takes_newcomers(stage.now_s) == (trouble is None)


def test_an_event_that_a_leader_of_an_earlier_version_rewrites_is_not_listed_twice() -> None:
    stage = Stage("a-b")
    stage.promise("a", "b", 10, 400)
    core, rewritten = Follower(stage).core, replace(stage.events[-1], kind="refused")
    core.apply({f"event/{rewritten.number:012}": msgspec.msgpack.encode(rewritten)})
    assert core.events(0, 100) == [*stage.events[:-1], rewritten]
