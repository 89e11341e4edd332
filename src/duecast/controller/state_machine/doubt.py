"""When a destination that has lost its plan is not yet known to miss.

A site or a link that has just fallen silent is often back in a moment. The planner cannot count on that, but a warning
that is mostly wrong is no warning. So for a short while what it gives up is `at_risk`, and only then `will_miss`.
"""

import heapq
import math
from collections.abc import Mapping

from msgspec import Struct

from duecast.controller.state_machine.records import Outbox, RequestRecord, saved_in
from duecast.planner.repair.replan import crossing, is_hopeless
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

DOUBT_SLOTS = 2
"""A silence that lasts longer is taken to stay. So this is also the most notice that a true warning can lose."""
NOTICE_SLOTS = 1
"""The doubt ends this long before even a copy at full speed would be too late."""


class DoubtRecord(Struct, frozen=True):
    until_s: float


class Doubt:
    def __init__(self, planner: Planner, outbox: Outbox, saved: Mapping[str, bytes]) -> None:
        self._planner, self._outbox = planner, outbox
        self._until_s = max((each.until_s for _, each in saved_in(saved, "doubt", DoubtRecord)), default=-math.inf)
        self._declared: set[str] = set()
        """The promises that a declared loss has hit since the last silence."""
        self._ends: list[tuple[float, str]] = []

    def begin(self, now_s: float) -> None:
        self._until_s = now_s + DOUBT_SLOTS * self._planner.settings.slot_s
        self._outbox.save("doubt", "silence", DoubtRecord(self._until_s))
        self._declared = set()

    def dismiss(self, links: list[int], now_s: float) -> None:
        """An operator who declares a loss hears at once what it costs. That says nothing of a silence elsewhere."""
        if now_s < self._until_s:
            self._declared.update(promise.id for promise in crossing(self._planner, set(links)))

    def covers(self, record: RequestRecord, promise: Promise, now_s: float) -> bool:
        """Notes in the record when its doubt ends, once, so that no new fault or new leader can prolong it."""
        if not promise.given_up:
            record.doubt_until_s = None
            return False
        if record.doubt_until_s is None and self._until_s > now_s and record.id not in self._declared:
            record.doubt_until_s = min(self._until_s, record.due_s - self._least_needed_s(promise))
            self.watch(record)
        return now_s < (record.doubt_until_s or -math.inf) and not is_hopeless(self._planner, promise)

    def _least_needed_s(self, promise: Promise) -> float:
        backbone, settings, dataset = self._planner.backbone, self._planner.settings, promise.dataset
        holdings, copy_s = self._planner.holdings[dataset.id], 0.0
        for site in promise.given_up:
            rate_bps = sum(backbone.nominal_bps[link] for link in backbone.links_into[site]) * settings.payload_share
            copy_s = max(copy_s, 8 * dataset.bytes_in(dataset.whole & ~holdings.get(site, 0)) / max(1, rate_bps))
        return copy_s + NOTICE_SLOTS * settings.slot_s

    def watch(self, record: RequestRecord) -> None:
        if record.doubt_until_s is not None:
            heapq.heappush(self._ends, (record.doubt_until_s, record.id))

    @property
    def next_end_s(self) -> float:
        return self._ends[0][0] if self._ends else math.inf

    def take_ended(self, now_s: float) -> list[str]:
        """The requests that are worth another look."""
        ended = []
        while self.next_end_s <= now_s:
            ended.append(heapq.heappop(self._ends)[1])
        return ended
