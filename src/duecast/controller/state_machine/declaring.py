"""An operator's change of capacity. A failure always applies; a planned change only if it breaks no promise."""

from msgspec.structs import replace

from duecast.controller.state_machine.capacity import DAY_S, Capacity, Declaration, LinkRecord
from duecast.model.api import CapacityAnswer, CapacityChange
from duecast.model.errors import Invalid
from duecast.model.units import as_datetime, format_rate, format_time
from duecast.planner.budget import Ration
from duecast.planner.repair.replan import MILDEST, Means, crossing, is_overbooked, overbooked_cells, try_to_mend
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise
from duecast.planner.timetable.table import Limit

MOST_DECLARATIONS = 64
"""In force for one link."""
MOST_MENDS = 500
"""In the search for the earliest start. It bounds how long other answers wait."""


class Declaring:
    """One change, checked and ready to be tried."""

    def __init__(self, planner: Planner, capacity: Capacity, change: CapacityChange, now_s: float) -> None:
        self._planner, self._capacity, self._change, self._now_s = planner, capacity, change, now_s
        self.links, self._declaration = links_of(planner, change), _declaration(change, now_s)
        self._mends = 0
        full_bps = max(planner.backbone.nominal_bps[link] for link in self.links)
        if (change.rate_bps or 0) > full_bps:
            limit = f"{format_rate(full_bps)} that the cluster file gives"
            raise Invalid("rate_bps", f"is above the {limit}; if a link has become faster, change its rate there")
        if any(
            len(each.planned + each.failed) > MOST_DECLARATIONS for each in self._records(self._declaration).values()
        ):
            raise Invalid("start", f"a link can have at most {MOST_DECLARATIONS} changes ahead of it")

    def decide(self) -> CapacityAnswer:
        change = self._change
        if change.failure and not change.dry_run:
            self._apply()
            return CapacityAnswer(applied=True)
        moved, hurt, applied = self._try(self._declaration, keep=not change.dry_run)
        if applied:
            self._apply()
        start_s = self._earliest_start_s() if hurt and not change.failure else None
        return CapacityAnswer(applied, tuple(moved), tuple(hurt), as_datetime(start_s) if start_s else None)

    def _apply(self) -> None:
        for link, record in self._records(self._declaration).items():
            self._capacity.keep(link, record, self._now_s)

    def describe(self) -> str:
        change, declaration = self._change, self._declaration
        subject = f"link {change.a}-{change.b}" if change.b else f"every link of site {change.a}"
        words = [subject, "has its full rate" if change.rate_bps is None else f"carries {format_rate(change.rate_bps)}"]
        words += [f"from {format_time(declaration.start_s)}"] * (declaration.start_s > self._now_s)
        words += [f"until {format_time(declaration.end_s)}"] if declaration.end_s else []
        return " ".join(words + ["every day"] * change.daily + ["(a failure)"] * change.failure)

    def _records(self, declaration: Declaration) -> dict[int, LinkRecord]:
        nominal_bps, failure = self._planner.backbone.nominal_bps, self._change.failure
        return {
            link: self._capacity.record(link).with_declaration(
                declaration, nominal_bps[link], self._now_s, failure=failure
            )
            for link in self.links
        }

    def _try(self, declaration: Declaration, *, keep: bool, quick: bool = False) -> tuple[list[str], list[str], bool]:
        """Which promises would have to move, which cannot, and whether the moves were kept. A quick try stops early."""
        planner = self._planner
        strains = {each: self._strain(each) for each in crossing(planner, set(self.links))}
        for link, record in self._records(declaration).items():
            self._capacity.try_out(link, record, self._now_s)
        try:
            # One that a repair has put into the reserve need not leave it, but must not be made any worse off.
            promises = [each for each, before in strains.items() if not before or self._strain(each) - before]
            with planner.draft() as draft:
                hurt: list[Promise] = []
                ration = Ration(0 if quick else 3)
                for promise in promises:
                    if not (quick and hurt) and not self._move(promise, ration):
                        hurt.append(promise)
                hurt = [each for each in hurt if is_overbooked(planner, each, self.links, self._limit)]
                kept = keep and not hurt and planner.keep(draft)
                return [each.id for each in draft.before if each not in hurt], [each.id for each in hurt], kept
        finally:
            for link in self.links:
                self._capacity.try_out(link, self._capacity.record(link), self._now_s)

    def _strain(self, promise: Promise) -> set[tuple[Limit, int, int]]:
        """Where it reaches into the reserve of these links, and where beyond."""
        if not is_overbooked(self._planner, promise, self.links):
            return set()
        limits = Limit.BOOKABLE, Limit.CAPACITY
        return {
            (limit, *cell) for limit in limits for cell in overbooked_cells(self._planner, promise, self.links, limit)
        }

    @property
    def _limit(self) -> Limit:
        """Only a failure may take the reserve."""
        return Limit.CAPACITY if self._change.failure else Limit.BOOKABLE

    def _move(self, promise: Promise, ration: Ration) -> bool:
        if not is_overbooked(self._planner, promise, self.links):
            return True
        self._mends += 1
        means = MILDEST, Means(self._limit, making_room=True)
        return any(try_to_mend(self._planner, promise, promise.plan.served, each, ration) for each in means)

    def _earliest_start_s(self) -> float:
        """Once the last booking on these links is over, any change is safe. Look for a start before that by halves."""
        round_s, wanted = self._planner.settings.round_s, self._declaration
        promises = crossing(self._planner, set(self.links))
        too_soon, safe = self._planner.settings.round_at(wanted.start_s), max(each.end_round for each in promises)
        self._mends = 0
        while safe - too_soon > 1 and self._mends < MOST_MENDS:
            middle = (too_soon + safe) // 2
            end_s = wanted.end_s and wanted.end_s + middle * round_s - wanted.start_s
            _, hurt, _ = self._try(replace(wanted, start_s=middle * round_s, end_s=end_s), keep=False, quick=True)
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
