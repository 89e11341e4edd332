"""Whatever is not complete shortly before its promise is reported, so a fault in the last seconds makes no silent miss.

A new leader knows nothing of a site that has yet to report, and the copy has most likely landed there. So it puts that
site's call off for as long as a warning would still be in time. If the call was due before it led, the mover and the
waiting client have made it already, and it waits until the site reports or is down. Meanwhile it shows the request to
nobody, which makes a waiting client raise the miss as if there were no leader.
"""

import heapq
import math
from collections.abc import Iterator

from duecast.controller.state_machine.records import RequestRecord
from duecast.controller.state_machine.sites import Sites
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

MOST_EARLY = 0.8
"""Of `last_call_s`. Even an early call comes after the last booking has ended, and its chunks have been reported."""
MOST_LATE = 0.5


class LastCalls:
    def __init__(self, planner: Planner, sites: Sites) -> None:
        self._planner, self._sites, self._lead_s = planner, sites, planner.settings.last_call_s
        self._coming: list[tuple[float, str]] = []
        self.put_off: dict[str, float] = {}
        """The requests whose call is due and not yet made at every site, and since when."""

    def watch(self, record: RequestRecord) -> None:
        heapq.heappush(self._coming, (record.due_s - self._lead_s, record.id))

    @property
    def next_s(self) -> float:
        while self._coming and self._coming[0][1] not in self._planner.promises:
            heapq.heappop(self._coming)
        return self._coming[0][0] if self._coming else math.inf

    def take(self, now_s: float, delay_s: float) -> Iterator[tuple[Promise, int]]:
        """The destinations to warn of, if they are not warned yet. Users will hear of it up to `delay_s` later."""
        yield from self._early(now_s + min(delay_s, MOST_EARLY * self._lead_s)) if delay_s else ()
        while self.next_s <= now_s:
            at_s, id_ = heapq.heappop(self._coming)
            self.put_off[id_] = at_s
        for id_, at_s in list(self.put_off.items()):
            promise, unheard = self._planner.promises.get(id_), frozenset[int]()
            if promise:
                unheard = self._worth_waiting_for(promise, at_s, now_s, delay_s)
                yield from ((promise, site) for site in sorted(promise.destinations - unheard))
            if not unheard:
                del self.put_off[id_]

    def _worth_waiting_for(self, promise: Promise, at_s: float, now_s: float, delay_s: float) -> frozenset[int]:
        if self._sites.awaited and at_s + self._lead_s < now_s:
            return promise.destinations  # too late for a warning, so its cause may as well be a sound one
        may_wait = at_s < self._sites.began_s or now_s + delay_s < at_s + MOST_LATE * self._lead_s
        return promise.destinations & self._sites.awaited if may_wait else frozenset()

    def _early(self, until_s: float) -> Iterator[tuple[Promise, int]]:
        """A slow ledger would hold the last call back until after the promise. So sites that lack chunks get it now."""
        if self._sites.awaited or until_s < self.next_s:
            return
        promises, holdings = self._planner.promises, self._planner.holdings
        for id_ in sorted(id_ for at_s, id_ in self._coming if at_s <= until_s and id_ in promises):
            promise = promises[id_]
            held, whole = holdings[promise.dataset.id], promise.dataset.whole
            yield from ((promise, site) for site in sorted(promise.destinations) if held.get(site) != whole)
