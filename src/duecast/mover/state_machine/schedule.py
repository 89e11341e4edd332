"""Says what the orders put on each link in each slot, for whoever audits a run."""

from dataclasses import dataclass

from duecast.model.chunks import Chunks
from duecast.model.orders import Rates
from duecast.model.settings import Settings
from duecast.mover.state_machine.incoming_link import IncomingLink
from duecast.mover.state_machine.instructions import Instruction, Scheduled
from duecast.mover.state_machine.pacer import capacity_bytes
from duecast.mover.state_machine.stock import Stock


@dataclass(slots=True)
class _Account:
    """One link in the present slot. Orders do not say what its rate used to be, so that is added up here."""

    rates: Rates
    past_bytes: float = 0.0
    said_bytes: int = 0


class Schedule:
    def __init__(
        self,
        settings: Settings,
        incoming_links: dict[str, IncomingLink],
        stocks: dict[str, Stock],
        out: list[Instruction],
    ) -> None:
        self._settings, self._incoming_links, self._stocks, self._out = settings, incoming_links, stocks, out
        self._slot: int | None = None
        self._updated_s = 0.0
        self._accounts: dict[str, _Account] = {}

    def tick(self, leader_s: float) -> None:
        if self._settings.slot_at(leader_s) != self._slot:
            self.update(leader_s)

    def update(self, leader_s: float) -> None:
        slot, slot_s, share = self._settings.slot_at(leader_s), self._settings.slot_s, self._settings.payload_share
        starting = self._slot is None  # even a zero is news then: it replaces what was said before a crash
        if slot != self._slot:
            for name, incoming in self._incoming_links.items():
                incoming.slot_bytes = (
                    self._close_account(name, incoming, slot, leader_s) if name in self._accounts else 0
                )
                self._accounts[name] = _Account(incoming.pull.rates)
            self._slot, self._updated_s = slot, slot * slot_s
        for name, incoming in self._incoming_links.items():
            account = self._accounts[name]
            account.past_bytes += share * capacity_bytes(account.rates, self._updated_s, leader_s)
            account.rates = incoming.pull.rates
            rest_bytes = share * capacity_bytes(account.rates, leader_s, (slot + 1) * slot_s)
            # What was sent in the last slot and arrived in this one comes out of this one's budget.
            budget_bytes = max(0, int(rest_bytes - max(0.0, incoming.slot_bytes - account.past_bytes)))
            size_bytes = incoming.slot_bytes + self._ordered_bytes(incoming, budget_bytes)
            if starting or size_bytes != account.said_bytes:
                account.said_bytes = size_bytes
                self._out.append(Scheduled(name, slot, size_bytes))
        self._updated_s = leader_s

    def _close_account(self, name: str, incoming: IncomingLink, slot: int, leader_s: float) -> int:
        """A slot's end is noticed late, so more may have come than was said of it. Returns the part that is `slot`'s.

        That is as much as can have crossed since. Any more had crossed before, and was waiting to be read.
        """
        account, start_s, share = self._accounts[name], slot * self._settings.slot_s, self._settings.payload_share
        since_bytes = int(share * capacity_bytes(incoming.pull.rates, start_s, leader_s))
        carried_bytes = max(0, min(incoming.slot_bytes - account.said_bytes, since_bytes))
        room_bytes = int(account.past_bytes + share * capacity_bytes(account.rates, self._updated_s, start_s))
        if (
            self._slot == slot - 1
            and (came_bytes := min(incoming.slot_bytes - carried_bytes, room_bytes)) > account.said_bytes
        ):
            self._out.append(Scheduled(name, slot - 1, came_bytes))
        return carried_bytes

    def _ordered_bytes(self, incoming: IncomingLink, limit_bytes: int) -> int:
        counted: dict[str, Chunks] = {}
        size_bytes = 0
        for fetch in incoming.pull.fetches:
            if size_bytes >= limit_bytes:
                break
            if stock := self._stocks.get(fetch.dataset):
                before = counted.get(fetch.dataset, stock.held)
                counted[fetch.dataset] = before | incoming.pull.chunks_of(fetch)
                size_bytes += stock.dataset.bytes_in(incoming.pull.chunks_of(fetch) & ~before & stock.dataset.whole)
        return min(size_bytes, limit_bytes)
