"""A mover's decisions when it is one of several: those of any mover, within what the lead has granted it."""

import math

from msgspec.structs import replace

from duecast.model.chunks import Chunks, from_runs, runs
from duecast.model.orders import Orders, Pull
from duecast.model.settings import Settings
from duecast.mover.core.crew.messages import Grant, Report
from duecast.mover.core.instructions import Free
from duecast.mover.core.picker import ANY
from duecast.mover.core.state import MoverCore
from duecast.mover.core.stock import Stock, Stored


class MemberCore(MoverCore):
    def __init__(
        self, site: str, name: str, boot: str, neighbours: dict[str, int], settings: Settings, now_s: float
    ) -> None:
        super().__init__(site, boot, neighbours, settings, now_s)
        self.name, self.grant = name, Grant(0, now_s, 0.0, (), {}, {}, {})
        self.intake.deal({})

    def obey(self, grant: Grant, now_s: float) -> bool:
        """Returns whether it takes anything away, which the lead is waiting to give to another."""
        before, self.grant = self.grant, grant
        self.movers, self.rank = grant.movers, grant.movers.index(self.name)
        if grant.fetchers != before.fetchers and self.orders:
            self.intake.order(self._pulls(self.orders), self.leader_s(now_s), now_s)
        dealt = {dataset: from_runs(chunks) for dataset, chunks in grant.dealt.items()}
        withdrawn = any(
            chunks & ~dealt.get(dataset, 0) & ~self.stocks[dataset].held
            for dataset, chunks in (self.intake.dealt or {}).items()
            if dataset in self.stocks
        )
        self.intake.pulse.granted(grant.until_s, now_s)
        self.intake.deal(dealt if now_s < grant.until_s else {})
        return withdrawn or any(grant.shares.get(link, 0) < share for link, share in before.shares.items())

    def report(self, now_s: float) -> Report:
        return Report(
            now_s,
            self.grant.number,
            {dataset: tuple(runs(chunks)) for dataset, chunks in self._busy(now_s).items()},
            tuple(name for name, inlet in self.intake.inlets.items() if inlet.connected),
            self.callers.counts(now_s),
            super()._measurements(now_s),
            self.intake.received_bytes,
        )

    def share(self, neighbour: str, caller: str, now_s: float) -> float:
        own = self.grant.shares.get(neighbour, 0.0) if now_s < self.grant.until_s else 0.0
        return own * super().share(neighbour, caller, now_s)

    def tick(self, now_s: float) -> None:
        if now_s >= self.grant.until_s:
            self.intake.deal({})
        super().tick(now_s)

    def _pulls(self, orders: Orders) -> tuple[Pull, ...]:
        """Each fetcher expects, asks for and measures an equal part of a link."""
        pulls = []
        for pull in super()._pulls(orders):
            parts = max(1, self.grant.fetchers.get(pull.neighbour, 1))
            if inlet := self.intake.inlets.get(pull.neighbour):
                inlet.parts = parts
            rates = tuple((since_s, rate_bps // parts) for since_s, rate_bps in pull.rates)
            pulls.append(replace(pull, rates=rates, probe_bps=math.ceil(pull.probe_bps / parts)))
        return tuple(pulls)

    def _busy(self, now_s: float) -> dict[str, Chunks]:
        """An overdue claim counts as long as its link is fed: the next mover would be no quicker, and start afresh."""
        busy = {dataset: stock.coming for dataset, stock in self.stocks.items() if stock.coming > 0}
        for inlet in self.intake.inlets.values():
            for claim in inlet.claims.values() if now_s - inlet.fed_s < self.timing.stall_s else ():
                if claim.chunk >= 0:
                    busy[claim.stock.dataset.id] = busy.get(claim.stock.dataset.id, 0) | 1 << claim.chunk
        return busy


class FollowerCore(MemberCore):
    """Lands nothing, frees nothing and fetches no manifest: what it holds is whatever the lead's store has."""

    def __init__(
        self, site: str, name: str, boot: str, neighbours: dict[str, int], settings: Settings, now_s: float
    ) -> None:
        super().__init__(site, name, boot, neighbours, settings, now_s)
        self.intake.fetches_manifests = False

    def follow(self, orders: Orders, now_s: float) -> None:
        duties = tuple(replace(duty, promises=()) for duty in orders.duties)
        needed = {duty.dataset.id for duty in duties}
        for dataset in [dataset for dataset, stock in self.stocks.items() if not stock.stored]:
            if dataset not in needed:
                del self.stocks[dataset]
        self.adopt(replace(orders, duties=duties), now_s, fresh=False)

    def holds(self, stored: Stored) -> None:
        stock = self.stocks.get(stored.dataset.id)
        if stock is None or stock.stored is None:
            self.intake.wake(stored.dataset.id, ANY)
        super().holds(stored)

    def gone(self, dataset: str) -> None:
        description = self.stocks.pop(dataset).dataset
        self.intake.cancel_needless()
        self._out.append(Free(dataset))
        if self.orders and any(duty.dataset.id == dataset for duty in self.orders.duties):
            self.stocks[dataset] = Stock(description)

    def report(self, now_s: float) -> Report:
        troubles = self._troubles.hand_over()
        self._to_leader.changed.clear()
        return replace(
            super().report(now_s), troubles=troubles, failures=self._troubles.failures(now_s - self.timing.stall_s)
        )
