"""A real mover's core reports its troubles to leaders that fail. Each becomes exactly one event."""

import pytest

from duecast.controller.state_machine import Core
from duecast.model.orders import Inventory
from duecast.mover.state_machine.state import MoverCore
from duecast.mover.state_machine.troubles import MAX_KEPT
from tests.controller.state_machine.stage import RATE_BPS, Stage


class Site:
    def __init__(self, stage: Stage, boot: str = "first") -> None:
        self.stage, self.core = stage, MoverCore("a", boot, {"b": RATE_BPS}, stage.settings, stage.now_s)
        stage.silent = {"a"}

    def inventory(self, *, full: bool = False) -> Inventory:
        return self.core.inventory(full=full, free_bytes=10**9, date_s=self.stage.now_s, now_s=self.stage.now_s)

    def connect(self) -> None:
        assert self.stage.core.report(self.inventory(full=True), self.stage.now_s)
        while self.core.has_urgent_news:
            assert self.stage.core.report(self.inventory(), self.stage.now_s)


def told(core: Core) -> list[str]:
    return [event.detail for event in core.events(0, 1000) if event.kind == "site_trouble"]


@pytest.mark.parametrize("got_as_far_as", ["the socket", "the core", "the ledger", "the orders"])
def test_a_trouble_is_told_once_wherever_the_leader_fails(got_as_far_as: str) -> None:
    site = Site(stage := Stage("a-b"))
    site.connect()
    site.core.trouble("damaged")
    inventory = site.inventory()
    if got_as_far_as != "the socket":
        stage.core.report(inventory, stage.now_s)
    if got_as_far_as == "the ledger":
        stage.save()
    if got_as_far_as == "the orders":
        site.core.adopt(stage.save().orders["a"], stage.now_s)
        assert not site.inventory(full=True).troubles
    site.core.trouble("full")
    for _ in range(2):
        stage.fail_over()
        site.connect()
        stage.save()
        assert told(stage.core) == ["damaged", "full"]


def test_a_trouble_that_happens_again_is_told_again_also_after_a_restart() -> None:
    stage = Stage("a-b")
    for boot in "first", "second":
        site = Site(stage, boot)
        for _ in range(2):
            site.core.trouble("damaged")
            if orders := stage.save().orders.get("a"):  # which may confirm those of the boot before
                site.core.adopt(orders, stage.now_s)
            site.connect()
    assert told(stage.core) == ["damaged"] * 4


def test_many_troubles_come_a_few_at_a_time_and_their_number_is_bounded() -> None:
    site = Site(stage := Stage("a-b"))
    for number in range(1000):
        site.core.trouble(str(number))
    site.connect()
    site.core.trouble("later")
    site.connect()
    assert told(stage.core) == [*map(str, range(MAX_KEPT)), "later"]
