"""How a run measures up at scale: the wait for answers, how soon movers have a new plan, and the leader's load.

    python -m bench.targets RUN [--daemons FOLDER]

All of it is read afterwards from what the daemons wrote, so it serves one machine as well as a thousand.
"""

import argparse
import math
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from duecast.audit.run import Call, RunFolder
from duecast.lab.records import Line, read_lines
from duecast.model.events import Event
from duecast.model.scenario import parse_scenario

_CALLS_FOR_A_PLAN = ("leader", "site_down", "site_up", "capacity_declared", "capacity_measured")


class Lag(NamedTuple):
    """From a reason to replan until a mover had orders that take it in, on the cluster's clock."""

    lag_s: float
    site: str
    cause: str
    at_s: float


def plan_lags(records: Iterable[Path], events: Sequence[Event], slot_s: float) -> Iterator[Lag]:
    """For every mover, and every slot and fault between the first yes and the last landing.

    A mover is left out from its last word before a crash until it has started again. One that never got the plan
    though it lived on has an infinite lag.
    """
    first_s = min(event.at_s for event in events if event.kind == "accepted")
    last_s = max(event.at_s for event in events if event.kind in ("accepted", "complete", "complete_late")) - slot_s
    causes = [(slot * slot_s, "slot") for slot in range(math.ceil(first_s / slot_s), math.ceil(last_s / slot_s))]
    causes += [(e.at_s, e.kind) for e in events if e.kind in _CALLS_FOR_A_PLAN and first_s <= e.at_s < last_s]
    crashed = {event.site for event in events if event.kind == "site_down"}
    for path in records:
        lives = list(_lives(read_lines(path)))
        for orders in lives:
            site, planned_s = orders[0]["site"], [line["planned_s"] for line in orders]
            for at_s, cause in causes:
                if at_s < orders[0]["leader_s"]:
                    continue
                if (index := bisect_left(planned_s, at_s)) < len(orders):
                    yield Lag(orders[index]["leader_s"] - at_s, site, cause, at_s)
                elif orders is lives[-1] and site not in crashed:
                    yield Lag(math.inf, site, cause, at_s)


def _lives(record: Iterable[Line]) -> Iterator[list[Line]]:
    """The orders that came between two starts of a mover. A new leader's have no plan behind them at first."""
    orders: list[Line] = []
    for line in (*record, {"event": "holds"}):
        if line.get("event") == "orders" and line["planned_s"]:
            orders.append(line)
        elif line.get("event") == "holds" and orders:
            yield orders
            orders = []


def leader_loads(logs: Iterable[Path]) -> list[Line]:
    """One line for each slot in which one of these controllers led throughout. See `Metrics.tell_load`."""
    return sorted((line for log in logs for line in read_lines(log) if "cores" in line), key=lambda line: line["time"])


def describe(waits_s: Sequence[float], lags: Sequence[Lag], loads: Sequence[Line], slot_s: float) -> str:
    late = sum(lag.lag_s > slot_s / 10 for lag in lags)
    cores = [load["cores"] for load in loads]
    lines = [
        f"answers: {_spread(waits_s)}; {sum(wait_s > 1 for wait_s in waits_s)} of {len(waits_s)} took over 1 s",
        f"new plans for {len({lag.site for lag in lags})} movers: {late} of {len(lags)} took over {slot_s / 10:g} s",
        *(
            f"  after {cause}: {_spread([lag.lag_s for lag in lags if lag.cause == cause])}"
            for cause in sorted({lag.cause for lag in lags})
        ),
        f"the leader: {sum(cores) / len(cores):.0%} of a core, {max(cores):.0%} in its busiest slot;"
        f" at most {max(load['memory_bytes'] for load in loads) >> 20} MiB;"
        f" it waited for a core up to {max(load.get('starved', 0) for load in loads):.0%} of a slot",
    ]
    return "\n".join(lines)


def _spread(times_s: Sequence[float]) -> str:
    ordered = sorted(times_s)
    median, p99 = (ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.99))
    return f"median {median:.3f} s, p99 {p99:.3f} s, worst {ordered[-1]:.3f} s"


def describe_run(run: RunFolder, daemons: Path) -> str:
    slot_s = parse_scenario(run.scenario.read_bytes()).slot_s / run.scale().speedup
    events = [msgspec.convert(line, Event) for line in read_lines(run.path / "events.jsonl")]
    waits_s = [call.wait_s for call in run.read(Call) if call.verb == "submit"]
    lags = list(plan_lags(daemons.rglob("*.jsonl"), events, slot_s))
    return describe(waits_s, lags, leader_loads(daemons.rglob("*.log")), slot_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path)
    parser.add_argument(
        "--daemons", type=Path, help="holds the movers' records (*.jsonl) and controllers' logs (*.log)"
    )
    given = parser.parse_args()
    print(describe_run(RunFolder(given.run), given.daemons or given.run / "lab"))


if __name__ == "__main__":
    main()
