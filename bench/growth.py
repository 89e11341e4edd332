"""The leader's CPU, memory, traffic and ledger writes against the number of sites.

    python -m bench.growth --plot journal/growth.png
    python -m bench.growth --sites 1000 --traffic growing --due-hours 168 --kill
    python -m bench.growth --sites 1000 --traffic growing --poll --starve 4

Three real controllers and three etcd members, over TLS, with slots of 30 s. The requests have `thousand`'s full sizes,
so the movers are stand-ins that report without moving bytes. The traffic either grows with the backbone,
to `thousand`'s 12,000 requests a day at 1,000 sites, or stays at a quarter of that.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bench import targets
from bench.burst import persist
from bench.fleet import scenario as fleet
from duecast.lab import Lab
from duecast.lab.records import Line
from duecast.model.api import Submission
from duecast.model.errors import Unavailable
from duecast.model.scenario import Scenario
from tests.controller import crowd
from tests.controller.records import bugs

TRAFFIC = ("steady", "growing")
PANELS = (
    ("cores", "CPU, % of a core", 100),
    ("memory_bytes", "memory, MiB", 2**-20),
    ("traffic_bytes_per_s", "to and from movers, kB/s", 1e-3),
    ("ledger_bytes_per_s", "to the ledger, kB/s", 1e-3),
    ("ledger_writes_per_s", "ledger writes a second", 1),
    ("hops_per_s", "hops booked a second", 1),
)


async def starve(pid: int, rivals: int) -> None:
    """For the second minute, the leader shares its core with so many busy processes."""
    await asyncio.sleep(60)
    core = {max(os.sched_getaffinity(0))}
    with ExitStack() as stack:
        os.sched_setaffinity(pid, core)
        for _ in range(rivals):
            rival = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))  # noqa: ASYNC220
            stack.callback(rival.kill)
            os.sched_setaffinity(rival.pid, core)
        await asyncio.sleep(60)


async def play(lab: Lab, scenario: Scenario, given: argparse.Namespace) -> tuple[str, int]:
    """How it measures up, and the links of all its plans together."""
    slot_s = lab.settings.slot_s
    async with lab.async_client() as client:
        submissions = await crowd.publish_all(client, scenario.requests, fleet.SPEEDUP)
        await asyncio.sleep(-time.time() % slot_s)

        async def ask(at_s: float, submission: Submission) -> crowd.Answer:
            await asyncio.sleep(at_s / fleet.SPEEDUP)
            answer = await persist(client, submission)
            if given.poll:
                polls.append(tasks.create_task(poll(answer.view.id)))
            return answer

        async def poll(request: str) -> None:
            while True:
                await asyncio.sleep(slot_s / 8)
                with suppress(Unavailable):
                    if (await client.get(request)).state != "active":
                        return

        async def fail() -> None:
            await asyncio.sleep(0.7 * scenario.requests[-1].at_s / fleet.SPEEDUP)
            lab.daemons.kill((await client.status()).leader)

        polls: list[asyncio.Task[None]] = []
        async with asyncio.TaskGroup() as tasks:
            if given.starve:
                tasks.create_task(starve(lab.daemons.pid((await client.status()).leader), given.starve))
            if given.kill:
                tasks.create_task(fail())
            answers = await asyncio.gather(*map(ask, (each.at_s for each in scenario.requests), submissions))
            for task in polls:
                task.cancel()
        events = [event async for event in client.events()]
    lags = list(targets.plan_lags(map(lab.layout.record, lab.names.sites), events, slot_s))
    loads = targets.leader_loads(map(lab.layout.log, lab.names.controllers))
    hops = sum(len(answer.view.hops) for answer in answers)
    return targets.describe([answer.wait_s for answer in answers], lags, loads, slot_s), hops


def measure(sites: int, traffic: str, given: argparse.Namespace, folder: Path) -> Line:
    """The mean of the last three slots."""
    requests = round((3000 if traffic == "steady" else 12 * sites) * given.minutes * fleet.SPEEDUP / 24 / 60)
    scenario = msgspec.convert(fleet.scenario(sites, requests, given.minutes, 100, given.seed), Scenario)
    if given.due_hours:
        due = (replace(each, deadline_s=each.at_s + 3600 * given.due_hours) for each in scenario.requests)
        scenario = replace(scenario, requests=tuple(due))
    with crowd.crowded_lab(scenario, fleet.SPEEDUP, folder) as lab:
        text, hops = asyncio.run(play(lab, scenario, given))
        print(f"{sites} sites, {requests} requests\n{text}")
        assert not bugs(lab), bugs(lab)
        loads = targets.leader_loads(map(lab.layout.log, lab.names.controllers))[-3:]
    for load in loads:
        load["traffic_bytes_per_s"] = load["received_bytes_per_s"] + load["sent_bytes_per_s"]
        load["hops_per_s"] = hops / given.minutes / 60
    means = {key: sum(load[key] for load in loads) / len(loads) * factor for key, _, factor in PANELS}
    print("; ".join(f"{title}: {means[key]:.1f}" for key, title, _ in PANELS), flush=True)
    return means


def plot(figures: dict[str, dict[int, Line]], path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(15, 2.8), layout="constrained")
    for axes, (key, title, _) in zip(figure.subplots(1, len(PANELS)), PANELS, strict=True):
        for traffic, by_sites in figures.items():
            axes.plot(list(by_sites), [each[key] for each in by_sites.values()], "o-", label=f"{traffic} traffic")
        axes.set(title=title, xlabel="sites", xticks=list(by_sites), xlim=0, ylim=0)
    figure.axes[0].legend()
    figure.savefig(path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sites", type=int, nargs="+", default=[40, 200, 1000])
    parser.add_argument("--traffic", choices=TRAFFIC, nargs="+", default=TRAFFIC)
    parser.add_argument("--minutes", type=float, default=4)
    parser.add_argument("--due-hours", type=float, help="of every request, at ten times the speed")
    parser.add_argument("--kill", action="store_true", help="the leader, on the way")
    parser.add_argument("--poll", action="store_true", help="users look at their requests, as in a replay")
    parser.add_argument("--starve", type=int, metavar="RIVALS", help="for the leader's core, in the second minute")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--folder", type=Path, help="keep the logs here")
    parser.add_argument("--plot", type=Path)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        folder = given.folder or Path(temporary)
        figures = {
            traffic: {sites: measure(sites, traffic, given, folder / f"{traffic}-{sites}") for sites in given.sites}
            for traffic in given.traffic
        }
    if given.plot:
        plot(figures, given.plot)


if __name__ == "__main__":
    main()
