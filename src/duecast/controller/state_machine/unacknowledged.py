"""A yes that is saved, and that no caller has been told yet.

A commit can survive although its leader never learns of that, and so sends no orders. By the time another controller
leads, a yes that was due soon may be past keeping. So such a yes takes two commits. The first marks it as
unacknowledged, and then its orders go out. The second removes the mark and adds the `accepted` event, and then the
caller is answered.

A successor that finds the mark has one rule: **it may refuse the request only if it can prove that no site ever had
those orders.** The proof is each site's first inventory to the new leader: the mover has not restarted, and obeys
older orders. From then on that mover listens to no earlier leader, and this one withholds the request from its
orders. Without the proof the yes stands, with a warning if it needs one. So a refused request has moved nothing.
A yes that stands although no site has had it takes two commits again, since the successor can fail in the same way.

Until it is decided, the request is shown to nobody. Only a retry of that very submission has to wait.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec import Struct

from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import Changes, Outbox, RequestRecord, deleted_in, saved_in
from duecast.controller.state_machine.sites import Sites
from duecast.model.units import format_time
from duecast.planner.state import Planner


class UnacknowledgedRecord(Struct, frozen=True):
    stamp: tuple[int, int]
    """The (term, version) of the only orders that can have named the request."""
    boots: dict[str, str]
    """The sites that may have had those orders, each with the boot of its mover."""


class Verdict(NamedTuple):
    request: str
    may_have_moved: bool


class Unacknowledged:
    def __init__(self, planner: Planner, sites: Sites, orders: OrderBook, outbox: Outbox) -> None:
        self._planner, self._sites, self._orders, self._outbox = planner, sites, orders, outbox
        self.inherited: dict[str, UnacknowledgedRecord] = {}
        """An earlier leader's marks, by request. Each may yet become a refusal."""
        self._new: list[RequestRecord] = []
        """This leader's yeses whose first commit is the next one."""

    def apply(self, changes: Changes) -> None:
        self.inherited.update(saved_in(changes, "unacknowledged", UnacknowledgedRecord))
        for request in deleted_in(changes, "unacknowledged"):
            self.inherited.pop(request, None)

    def accept(self, record: RequestRecord, now_s: float, *, due_soon: bool) -> None:
        """Records a yes as an event: in the next commit, or in the one after that if it is `due_soon`."""
        detail = f"{record.summary}, by {format_time(record.due_s)}"
        tell = self._outbox.hold if due_soon else self._outbox.tell
        tell(now_s, "accepted", detail, request=record.id, who=record.caller.name)
        if due_soon:
            self._new.append(record)

    def mark(self, ordered: Iterable[str]) -> list[str]:
        """Marks the new yeses, given the sites whose orders go out with this commit. Returns their ids."""
        # Other news of a request releases its `accepted` event, and that makes the yes final.
        new, self._new = [record for record in self._new if self._outbox.is_held(record.id)], []
        numbers = self._planner.backbone.site
        for record in new:
            sites = (site for site in ordered if self._orders.has_duty(numbers[site], record.dataset.id))
            boots = {site: self._sites[numbers[site]].boot or "" for site in sites}
            self._outbox.save("unacknowledged", record.id, UnacknowledgedRecord(self._orders.last_stamp, boots))
        return [record.id for record in new]

    def acknowledge(self, request: str) -> None:
        """Removes the mark, and releases the `accepted` event if that is held."""
        self.inherited.pop(request, None)
        self._outbox.save("unacknowledged", request, None)
        self._outbox.release(request)

    def verdicts(self) -> Iterator[Verdict]:
        """For each inherited yes of which the sites have said enough by now."""
        for request, mark in list(self.inherited.items()):
            evidence = {site: self._may_have_had(mark.stamp, site, boot) for site, boot in mark.boots.items()}
            awaited = {site: mark.boots[site] for site, had in evidence.items() if had is None}
            if any(evidence.values()) or not awaited:
                yield Verdict(request, any(evidence.values()))
            elif awaited != mark.boots:  # the others will obey our orders, and then can prove nothing to a successor
                self.inherited[request] = UnacknowledgedRecord(mark.stamp, awaited)
                self._outbox.save("unacknowledged", request, self.inherited[request])

    def _may_have_had(self, stamp: tuple[int, int], name: str, boot: str) -> bool | None:
        """None while the site's first inventory may still come. A restart can forget orders that were acted on."""
        site = self._planner.backbone.site.get(name)
        if site in self._sites.awaited:
            return None
        if site is None:
            return True
        return self._sites[site].boot != boot or self._sites[site].first_obeyed >= stamp
