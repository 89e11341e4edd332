"""An operator's change of capacity. A failure always applies; a planned change only if it breaks no promise.

Moving every promise off a site can take many seconds, so a worker tries it on a replica while answers go on. If no
promise is hurt, the leader commits the moves. Each is valid under the old rates too, so most go in steps of their own.
The last few go in one step with the new rates, which take effect only if nothing is then left in their way. Requests
that were accepted meanwhile may be, and then the search runs again, for those alone.
"""

from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from duecast.controller.state_machine.capacity import DAY_S, Capacity, Declaration, LinkRecord, put_in_force
from duecast.controller.state_machine.tasks import Search, ShouldStop, Task, search, unstoppable
from duecast.model.api import CapacityAnswer, CapacityChange
from duecast.model.errors import Invalid, Unavailable
from duecast.model.units import as_datetime, format_rate, format_time
from duecast.planner.budget import Budget
from duecast.planner.kernel import Bools
from duecast.planner.repair.replan import SEARCH_WORK, crossing, is_overbooked, overbooked_cells, repair_promise
from duecast.planner.state import Planner, Proposal
from duecast.planner.timetable.plans import Promise
from duecast.planner.timetable.table import Limit

MAX_DECLARATIONS = 64
"""In force for one link."""
MAX_MOVES = 500
"""In the search for the earliest start."""
MAX_MOVES_AT_ONCE = 50
"""In the step that applies the change. It bounds how long other answers wait."""
MAX_SEARCHES = 20


class _Outcome(NamedTuple):
    moves: list[Proposal]
    """In order. Left out unless they are to be made."""
    moved: list[str]
    hurt: list[str]
    earliest_start_s: float | None = None


class Declaring:
    """One change, checked and ready to be tried."""

    def __init__(self, planner: Planner, capacity: Capacity, change: CapacityChange, now_s: float) -> None:
        self._planner, self._capacity, self._change, self._now_s = planner, capacity, change, now_s
        self.links, self._declaration = links_of(planner, change), _declaration(change, now_s)
        full_bps = max(planner.backbone.nominal_bps[link] for link in self.links)
        if (change.rate_bps or 0) > full_bps:
            limit = f"{format_rate(full_bps)} that the cluster file gives"
            raise Invalid("rate_bps", f"is above the {limit}; if a link has become faster, change its rate there")
        if any(len(each.planned + each.failed) > MAX_DECLARATIONS for each in self._new_records().values()):
            raise Invalid("start", f"a link can have at most {MAX_DECLARATIONS} changes ahead of it")

    def decide(self, pause_newcomers: Callable[[], AbstractContextManager[None]]) -> Task[CapacityAnswer]:
        if self._change.failure and not self._change.dry_run:
            self._apply()
            return CapacityAnswer(applied=True)
        moved: dict[str, None] = {}
        with ExitStack() as stack:
            for attempt in range(MAX_SEARCHES):
                if attempt == 2:
                    stack.enter_context(pause_newcomers())
                trial = partial(_try_change, self._change, self._declaration, self._records())
                outcome: _Outcome = (yield from search(Search(trial))).value
                moved |= dict.fromkeys(outcome.moved)
                if outcome.hurt or self._change.dry_run:
                    start = as_datetime(outcome.earliest_start_s) if outcome.earliest_start_s else None
                    return CapacityAnswer(False, tuple(moved), tuple(outcome.hurt), start)
                for move in outcome.moves[:-MAX_MOVES_AT_ONCE]:
                    with self._planner.draft() as draft:
                        self._planner.propose(draft, move, Limit.BOOKABLE)
                    yield None
                last = {id_: plan for move in outcome.moves[-MAX_MOVES_AT_ONCE:] for id_, plan in move.items()}
                if self._apply_with(last):
                    return CapacityAnswer(True, tuple(moved))
        raise Unavailable("new requests keep booking these links, so the change was not applied; declare it again")

    def _apply_with(self, moves: Proposal) -> bool:
        """Makes the moves and applies the change, unless a round of these links would be fuller than it may be."""
        planner, before = self._planner, self._overbooked()
        for link, record in self._new_records().items():
            self._capacity.try_out(link, record, planner.now_s)
        with planner.draft() as draft:
            draft.kept = planner.propose(draft, moves, Limit.BOOKABLE) and not (self._overbooked() & ~before).any()
        for link in self.links:
            self._capacity.try_out(link, self._capacity.record(link), planner.now_s)
        if draft.kept:
            self._apply()
        return draft.kept

    def _overbooked(self) -> Bools:
        """The rounds of these links that reach into the reserve, and those that go beyond it."""
        planner, timetable = self._planner, self._planner.timetable
        limits, rounds = (Limit.BOOKABLE, Limit.CAPACITY), slice(planner.now_round - timetable.origin, None)
        windows = (timetable.window(planner.now_round, timetable.end_round, limit) for limit in limits)
        return np.stack([w.booked[self.links, rounds] > w.limit[w.pattern[self.links], rounds] for w in windows])

    def _apply(self) -> None:
        for link, record in self._new_records().items():
            self._capacity.keep(link, record, self._planner.now_s)

    def _records(self) -> dict[int, LinkRecord]:
        return {link: self._capacity.record(link) for link in self.links}

    def _new_records(self) -> dict[int, LinkRecord]:
        return _declared(self._planner, self._records(), self._declaration, self._change.failure)

    def describe(self) -> str:
        change, declaration = self._change, self._declaration
        subject = f"link {change.a}-{change.b}" if change.b else f"every link of site {change.a}"
        words = [subject, "has its full rate" if change.rate_bps is None else f"carries {format_rate(change.rate_bps)}"]
        words += [f"from {format_time(declaration.start_s)}"] * (declaration.start_s > self._now_s)
        words += [f"until {format_time(declaration.end_s)}"] if declaration.end_s else []
        return " ".join(words + ["every day"] * change.daily + ["(a failure)"] * change.failure)


def _declared(
    planner: Planner, records: dict[int, LinkRecord], declaration: Declaration, failure: bool
) -> dict[int, LinkRecord]:
    nominal_bps = planner.backbone.nominal_bps
    return {
        link: record.with_declaration(declaration, nominal_bps[link], planner.now_s, failure=failure)
        for link, record in records.items()
    }


def _try_change(
    change: CapacityChange, declaration: Declaration, records: dict[int, LinkRecord], planner: Planner, stop: ShouldStop
) -> _Outcome:
    trial = _Trial(planner, records, change.failure, stop)
    outcome = trial.run(declaration)
    if outcome.hurt and not change.failure:
        outcome = outcome._replace(earliest_start_s=trial.earliest_start_s(declaration))
    return outcome._replace(moves=[]) if outcome.hurt or change.dry_run else outcome


class _Trial:
    """Finds out what a declaration for some links would do. It leaves the planner as it was."""

    def __init__(self, planner: Planner, records: dict[int, LinkRecord], failure: bool, stop: ShouldStop) -> None:
        self._planner, self._records, self._failure, self._should_stop = planner, records, failure, stop
        self._links, self._moves = list(records), 0
        self._limit = Limit.CAPACITY if failure else Limit.BOOKABLE  # only a failure may take the reserve
        self._strains = {each: self._strain(each) for each in crossing(planner, set(records))}

    def run(self, declaration: Declaration, *, quick: bool = False) -> _Outcome:
        """Which promises would have to move, and which cannot. A quick run stops at the first that cannot."""
        planner, rates = self._planner, {link: self._planner.timetable.rates[link] for link in self._links}
        for link, record in _declared(planner, self._records, declaration, self._failure).items():
            put_in_force(planner, link, record, planner.now_s)
        try:
            # One that a repair has put into the reserve need not leave it, but must not be made any worse off.
            promises = [each for each, before in self._strains.items() if not before or self._strain(each) - before]
            with planner.draft() as draft:
                hurt: list[Promise] = []
                moves: list[Proposal] = []
                rerouting = unstoppable(self._should_stop).part(0 if quick else 3 * SEARCH_WORK)
                for promise in promises:
                    with planner.draft() as move:
                        if not (quick and hurt) and not self._move(promise, rerouting):
                            hurt.append(promise)
                        move.kept = True
                    if move.before:
                        moves.append({each.id: each.plan for each in move.before})
                hurt = [each for each in hurt if is_overbooked(planner, each, self._links, self._limit)]
                return _Outcome(moves, [each.id for each in draft.before if each not in hurt], [e.id for e in hurt])
        finally:
            for link, each in rates.items():
                planner.timetable.set_rates(link, each)

    def _strain(self, promise: Promise) -> set[tuple[Limit, int, int]]:
        """Where it reaches into the reserve of these links, and where beyond."""
        self._should_stop()  # only to show that the worker is alive: a trial has no deadline
        if not is_overbooked(self._planner, promise, self._links):
            return set()
        limits = Limit.BOOKABLE, Limit.CAPACITY
        return {
            (limit, *cell) for limit in limits for cell in overbooked_cells(self._planner, promise, self._links, limit)
        }

    def _move(self, promise: Promise, rerouting: Budget) -> bool:
        self._should_stop()
        if not is_overbooked(self._planner, promise, self._links):
            return True
        self._moves += 1
        planner, served = self._planner, promise.plan.served
        return (
            repair_promise(planner, promise, served, Limit.BOOKABLE, unstoppable(self._should_stop)) is None
            or repair_promise(planner, promise, served, self._limit, rerouting, reroute=True) is None
        )

    def earliest_start_s(self, wanted: Declaration) -> float:
        """Once the last booking on these links is over, any change is safe. Look for a start before that by halves."""
        round_s = self._planner.settings.round_s
        too_soon, safe = self._planner.settings.round_at(wanted.start_s), max(each.end_round for each in self._strains)
        self._moves = 0
        while safe - too_soon > 1 and self._moves < MAX_MOVES:
            middle = (too_soon + safe) // 2
            end_s = wanted.end_s and wanted.end_s + middle * round_s - wanted.start_s
            hurt = self.run(replace(wanted, start_s=middle * round_s, end_s=end_s), quick=True).hurt
            too_soon, safe = (middle, safe) if hurt else (too_soon, middle)
        return safe * round_s


def links_of(planner: Planner, change: CapacityChange) -> list[int]:
    backbone = planner.backbone
    for field, name in ("a", change.a), ("b", change.b):
        if name is not None and name not in backbone.site:
            raise Invalid(field, f"unknown site {name!r}")
    if change.b is None:
        return backbone.links_at(backbone.site[change.a])
    if (change.a, change.b) not in backbone.link:
        raise Invalid("b", f"no link joins {change.a} and {change.b}")
    return [backbone.link[change.a, change.b], backbone.link[change.b, change.a]]


def _declaration(change: CapacityChange, now_s: float) -> Declaration:
    start_s, end_s = change.start.timestamp() if change.start else now_s, change.end.timestamp() if change.end else None
    for field, time_s in ("start", start_s), ("end", end_s):
        if time_s is not None and not 0 <= time_s < now_s + 3650 * DAY_S:
            raise Invalid(field, "must lie within the next ten years")
    if end_s is not None and end_s <= (start_s if change.daily else max(start_s, now_s)):
        raise Invalid("end", "must be after the start, and in the future")
    if change.daily and (end_s is None or end_s - start_s >= DAY_S):
        raise Invalid("end", "a daily change must end less than a day after its start")
    return Declaration(start_s, end_s, change.rate_bps, change.daily)
