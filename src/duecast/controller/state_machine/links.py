"""Acting on a change in a link's rate: order both ends at once, replan, and see that one of them has obeyed."""

from collections.abc import Iterable
from typing import NamedTuple

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import Outbox
from duecast.controller.state_machine.sites import Sites
from duecast.model.api import LinkView
from duecast.model.orders import rate_at
from duecast.model.units import format_rate
from duecast.planner.state import Planner


class _Wait(NamedTuple):
    stamp: tuple[int, int]
    """The first orders with the new rate."""
    alarm_s: float


class Links:
    def __init__(self, planner: Planner, sites: Sites, capacity: Capacity, orders: OrderBook, outbox: Outbox) -> None:
        self._planner, self._backbone, self._sites = planner, planner.backbone, sites
        self._capacity, self._orders, self._outbox = capacity, orders, outbox
        self._unconfirmed: dict[int, _Wait] = {}

    def changed(self, links: Iterable[int], now_s: float) -> None:
        for link in links:
            self._orders.renew(self._backbone.tails[link], at_once=True)
            self._orders.renew(self._backbone.heads[link], at_once=True)
            if min(rate_bps for _, rate_bps in self._capacity.rates[link]) < self._backbone.nominal_bps[link]:
                self._unconfirmed[link] = _Wait(self._orders.next_stamp, now_s + self._planner.settings.silence_s)
            else:
                self._unconfirmed.pop(link, None)

    def check_confirmations(self, now_s: float) -> None:
        for link, wait in list(self._unconfirmed.items()):
            ends = self._backbone.tails[link], self._backbone.heads[link]
            if any(self._sites[site].obeying >= wait.stamp for site in ends):
                del self._unconfirmed[link]
            elif wait.alarm_s <= now_s:
                self._unconfirmed[link] = wait._replace(alarm_s=float("inf"))
                rate = format_rate(min(rate_bps for _, rate_bps in self._capacity.rates[link]))
                detail = f"neither end of link {self._backbone.describe(link)} has confirmed that it is down to {rate}"
                self._outbox.tell(now_s, "capacity_unconfirmed", detail, link=self._backbone.ends[link])

    def awaits_confirmation(self, links: Iterable[int]) -> bool:
        """Whether an end that is up has yet to confirm a lower rate, and the operator has not been told so."""
        ends = {link: {self._backbone.tails[link], self._backbone.heads[link]} for link in links}
        waits = (self._unconfirmed.get(link) for link, sites in ends.items() if sites - self._planner.down)
        return any(wait and wait.alarm_s < float("inf") for wait in waits)

    def view(self, link: int, now_s: float) -> LinkView:
        fill, tested = self._orders.fill, self._capacity.record(link).tested
        used_bytes, idle_bytes = (fill.used_bytes[link], fill.idle_bytes[link]) if fill.used_bytes else (0, 0)
        return LinkView(
            *self._backbone.ends[link],
            nominal_bps=self._backbone.nominal_bps[link],
            declared_bps=rate_at(self._capacity.rates[link], now_s),
            measured=self._capacity.record(link).measured_bps is not None,
            confirmed=link not in self._unconfirmed,
            load=round(used_bytes / max(1, used_bytes + idle_bytes), 3),
            shown_bps=tested.shown_bps,
            receiver_busy=tested.receiver_busy,
        )
