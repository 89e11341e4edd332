"""The leader's CPU, memory, traffic and ledger writes against the number of sites.

    python -m bench.growth --plot journal/growth.png
    python -m bench.growth --sites 1000 --traffic growing --due-hours 168 --kill

Three real controllers and three etcd members, over TLS, with slots of 30 s. The requests have `thousand`'s full sizes,
so the movers are stand-ins that report without moving bytes. The traffic either grows with the backbone,
to `thousand`'s 12,000 requests a day at 1,000 sites, or stays at a quarter of that.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bench import targets
from bench.burst import persist
from bench.fleet import scenario as fleet
from duecast.lab import Lab
from duecast.lab.records import Line
from duecast.model.api import Submission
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
    ("hops_per_s", "the work: hops booked a second", 1),
)


async def play(lab: Lab, scenario: Scenario, *, kill: bool) -> tuple[str, int]:
    """How it measures up, and the links of all its plans together."""
    slot_s = lab.settings.slot_s
    async with lab.async_client() as client:
        submissions = await crowd.publish_all(client, scenario.requests, fleet.SPEEDUP)
        await asyncio.sleep(-time.time() % slot_s)

        async def ask(at_s: float, submission: Submission) -> crowd.Answer:
            await asyncio.sleep(at_s / fleet.SPEEDUP)
            return await persist(client, submission)

        async def fail() -> None:
            await asyncio.sleep(0.7 * scenario.requests[-1].at_s / fleet.SPEEDUP)
            lab.daemons.kill((await client.status()).leader)

        async with asyncio.TaskGroup() as tasks:
            if kill:
                tasks.create_task(fail())
            answers = await asyncio.gather(*map(ask, (each.at_s for each in scenario.requests), submissions))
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
        text, hops = asyncio.run(play(lab, scenario, kill=given.kill))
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
