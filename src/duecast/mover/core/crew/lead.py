"""What the lead of a crew decides besides what any mover does: who gets which chunks, and how much of each link."""

from collections.abc import Hashable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from duecast.model.chunks import runs
from duecast.model.orders import Inventory, MoverState, rate_at
from duecast.model.settings import Settings
from duecast.mover.core.crew.dealer import Dealer
from duecast.mover.core.crew.member import MemberCore
from duecast.mover.core.crew.messages import Grant, Report
from duecast.mover.core.crew.readings import Readings
from duecast.mover.core.crew.shares import Shares
from duecast.mover.core.picker import ANY
from duecast.mover.core.state import ReportStream
from duecast.mover.core.stock import Stored

CLOCK_SLACK = 0.98
"""A member is given this much of a lease, in case its clock is slow."""


@dataclass(eq=False)
class Member:
    """One stay of one mover. If it comes back it is another, and what was lent to this one stays lent."""

    name: str
    report: Report
    heard_s: float
    granted: Grant | None = None
    answered: bool = False


class LeadCore(MemberCore):
    def __init__(
        self, site: str, name: str, boot: str, neighbours: dict[str, int], settings: Settings, now_s: float
    ) -> None:
        super().__init__(site, name, boot, neighbours, settings, now_s)
        self.dealer = Dealer(settings, self.stocks, self.intake.inlets)
        self.listed: Sequence[str] = ()
        """The site's movers, by the cluster file."""
        self._own = Member(name, Report(now_s), now_s)
        self._members = [self._own]
        self._present = [self._own]  # those that have been heard within a lease
        self._best_placed_s = now_s
        self._shares, self._number = Shares(), 0
        self._readings = {link: Readings(self.timing.measure_s / 3) for link in neighbours}

    def join(self, name: str, report: Report, now_s: float) -> Member:
        member = Member(name, report, now_s)
        self._members = sorted([*self._members, member], key=lambda each: each.name)
        return member

    def leave(self, member: Member) -> None:
        self._members.remove(member)
        self.dealer.leave(member)
        self.trouble(f"mover {member.name} has left the crew")

    def hear(self, member: Member, report: Report, now_s: float) -> None:
        member.report, member.heard_s, member.answered = report, now_s, False
        self._shares.obeyed(member, report.obeying)
        self.dealer.hear(member, report, self._number + 1, now_s)
        for link in report.measured_bps.keys() & self._readings.keys():
            self._readings[link].add(member, report.measured_bps[link], now_s)
        for trouble in report.troubles:
            self.trouble(f"mover {member.name}: {trouble}")
        for failure in report.failures:
            self.failed(failure, now_s)

    def grants(self, lease_until_s: float, now_s: float) -> dict[Member, Grant]:
        """Those that must be sent. None outlasts the lead's own lease, so a successor starts with nothing lent."""
        self.hear(self._own, self.report(now_s), now_s)
        self._number += 1
        self._note_who_is_present(now_s)
        fetchers = {link: self._fetchers(link) for link in self._readings}
        for link, readings in self._readings.items():
            readings.divide(fetchers[link] or self._present)
        leader_s = self.leader_s(now_s)
        if now_s < lease_until_s:
            self.dealer.deal(fetchers, self.intake.room_bytes, self.settings.round_at(leader_s), now_s)
            self.intake.short_of_room |= self.dealer.short_of_room
        callers: dict[Hashable, dict[str, tuple[int, int]]] = {each: each.report.callers for each in self._present}
        ends_s: dict[Hashable, float] = {m: min(lease_until_s, m.heard_s + self.timing.lease_s) for m in self._present}
        shares, dealt = self._shares.lend(callers, self._number, ends_s, now_s), self.dealer.dealt()
        common = leader_s, tuple(m.name for m in self._present), {link: len(each) for link, each in fetchers.items()}
        grants = {}
        for member in self._present:
            left_s = ends_s[member] - member.heard_s
            until_s = member.report.sent_s + max(-1.0, min(left_s, CLOCK_SLACK * left_s))
            own = {dataset: tuple(runs(chunks)) for dataset, chunks in dealt.get(member, {}).items()}
            grant, last = Grant(self._number, until_s, *common, shares[member], own), member.granted
            if not (member.answered and last and _terms(last) == _terms(grant)):
                grants[member] = member.granted = grant
                member.answered = True
        self.obey(grants.pop(self._own), now_s)
        return grants

    def holds(self, stored: Stored) -> None:
        stock = self.stocks.get(stored.dataset.id)
        if woken := (stock.held & ~stored.held if stock and stock.stored else ANY):
            self.dealer.wake(stored.dataset.id, woken)
        super().holds(stored)

    def inventory(
        self, *, full: bool, free_bytes: int, date_s: float, now_s: float, standby: ReportStream | None = None
    ) -> Inventory:
        inventory = super().inventory(full=full, free_bytes=free_bytes, date_s=date_s, now_s=now_s, standby=standby)
        return replace(inventory, movers=self.roll_call())

    def should_make_way(self, now_s: float) -> bool:
        """Chunks are dealt by what the lead hears of its neighbours, so one that reaches more of them should lead."""
        needed = {name for name, inlet in self.intake.inlets.items() if inlet.needed}
        own = needed.intersection(self._own.report.connected)
        if not any(own < needed.intersection(member.report.connected) for member in self._members):
            self._best_placed_s = now_s
        return now_s - self._best_placed_s > self.settings.silence_s

    def roll_call(self) -> tuple[MoverState, ...]:
        states = {name: MoverState(name, "away") for name in self.listed}
        for member in self._members:
            leads = member is self._own
            states[member.name] = MoverState(member.name, "leads" if leads else "follows", member.report.received_bytes)
        return tuple(states.values())

    def _note_who_is_present(self, now_s: float) -> None:
        """The grant of one that has been silent for a lease has run out. It needs no new connection to get another."""
        present = [member for member in self._members if now_s - member.heard_s < self.timing.lease_s]
        for member in set(self._present).intersection(self._members).difference(present):
            self.dealer.leave(member)
        self._present = present

    def _fetchers(self, link: str) -> list[Hashable]:
        return [member for member in self._present if link in member.report.connected]

    def _measurements(self, now_s: float) -> dict[str, int]:
        measured_bps = {}
        for pull in self.orders.pulls if self.orders else ():
            readings = self._readings.get(pull.neighbour)
            rate_bps = readings.take(rate_at(pull.rates, self.leader_s(now_s)), now_s) if readings else None
            if rate_bps is not None:
                measured_bps[pull.neighbour] = min(rate_bps, self.nominal_bps[pull.neighbour])
        return measured_bps


def _terms(grant: Grant) -> tuple[object, ...]:
    return grant.movers, grant.fetchers, grant.shares, grant.dealt
