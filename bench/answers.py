"""The wait for an answer at the client, on 1,000 sites whose links are full, with deadlines days away.

    python -m bench.answers                         # calm, then a failover, then a failover amid other trouble
    python -m bench.answers --workers 1 --phases throughput
    python -m bench.answers --scenario tenfold --fill 20000 --later 1 --larger 1

Three real controllers and three etcd members, over TLS. The movers are stand-ins that report without moving bytes.
Each phase sends the same requests and cancels them afterwards, so its volume can be held against that of `serial`,
which sends them one at a time. "Busy" is no answer: the wait goes on until there is a yes or a no.
"""

import argparse
import asyncio
import inspect
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from bench.burst import insist, persist, stretched
from duecast.client import AsyncClient
from duecast.lab import Lab
from duecast.model.api import CapacityChange, Question, Submission
from duecast.model.errors import Unavailable
from duecast.model.scenario import Scenario
from duecast.model.units import TB
from tests.controller import crowd
from tests.controller.records import bugs, log_of, session

PHASES = ("serial", "calm", "kill", "freeze", "turmoil", "throughput", "drain")
STORMERS = 400


class Run:
    def __init__(self, lab: Lab, client: AsyncClient, scenario: Scenario, given: argparse.Namespace) -> None:
        self._lab, self._client, self._scenario, self._given = lab, client, scenario, given
        self._load: Counter[tuple[str, str]] = Counter()
        self._serial_tb = 0.0

    async def fill(self) -> None:
        requests = self._scenario.requests[: self._given.fill]
        submissions = await crowd.publish_all(self._client, requests, self._given.speedup)
        began_s = time.monotonic()
        answers = await crowd.at_most(8, partial(persist, self._client), submissions)
        for hop in (hop for answer in answers for hop in answer.view.hops):
            self._load[hop.source, hop.target] += hop.size_bytes
        self._tell("fill", answers, time.monotonic() - began_s)

    async def phase(self, name: str) -> None:
        given, lab = self._given, self._lab
        requests = [
            replace(each, id=f"{each.id}-{name}") for each in self._scenario.requests[given.fill :][: given.burst]
        ]
        submissions = await crowd.publish_all(self._client, requests, given.speedup)
        await asyncio.sleep(-(time.time() + 2) % lab.settings.slot_s if name not in ("serial", "throughput") else 0)
        leader = (await self._client.status()).leader
        process, began_s = psutil.Process(lab.daemons.pid(leader)), time.monotonic()
        process.cpu_percent()
        if name in ("serial", "throughput"):
            at_once = 1 if name == "serial" else 2 * (given.workers or 16) + 2
            answers = await crowd.at_most(at_once, partial(persist, self._client), submissions)
        else:
            answers = await self._burst(name, leader, submissions)
        self._tell(name, answers, time.monotonic() - began_s)
        if name in ("calm", "throughput"):
            replans = sorted(log_of(lab, leader, "replanned")[-3:], key=lambda line: -line["replan_s"])
            print(f"  leader: {process.cpu_percent():.0f}% of a core, {process.memory_info().rss >> 20} MiB")
            print(*(f"  {line['message']}" for line in replans[:1]))
        if name == "freeze":
            lab.daemons.wake(leader)
        elif not lab.daemons.running(leader):
            lab.daemons.start(leader)
        await crowd.at_most(8, self._client.cancel, [each.view.id for each in answers if each.view.state == "active"])

    async def _burst(self, name: str, leader: str, submissions: Sequence[Submission]) -> list[crowd.Answer]:
        async def fail() -> None:
            await asyncio.sleep(self._given.over_s / 2)
            (self._lab.daemons.freeze if name == "freeze" else self._lab.daemons.kill)(leader)

        (a, b), _ = self._load.most_common(1)[0]
        async with asyncio.TaskGroup() as tasks:
            others = [tasks.create_task(fail())] if name not in ("calm", "drain") else []
            if name == "drain":
                tasks.create_task(self._dry_run(a))
            if name == "turmoil":
                others += [tasks.create_task(each) for each in (self._storm(), self._drain(a), self._cut(a, b))]
            answers = await insist(self._client, submissions, self._given.over_s)
            for task in others:
                task.cancel()
        if name == "turmoil":
            async with self._lab.async_client() as operator:
                await operator.declare(CapacityChange(a, b, None, failure=True))
        return answers

    async def _storm(self) -> None:
        """Another token asks without a pause for what cannot fit, at every controller."""
        request = self._scenario.requests[0]
        size_bytes, within_s = round(1000 * request.size_tb * TB), request.deadline_s - request.at_s
        question = Question(
            source=request.source, destinations=request.destinations, size_bytes=size_bytes, within_s=within_s
        )

        async def pester(controller: str) -> None:
            async def one() -> None:
                while True:
                    try:
                        async with direct.post("/v1/quotes", data=msgspec.json.encode(question)) as response:
                            await response.read()
                    except Exception:  # noqa: BLE001  (whatever happens to the leader, the storm goes on)
                        await asyncio.sleep(1)

            async with session(self._lab, controller, "viewer") as direct:
                await asyncio.gather(*(one() for _ in range(STORMERS // len(self._lab.names.controllers))))

        await asyncio.gather(*map(pester, self._lab.names.controllers))

    async def _drain(self, site: str) -> None:
        while True:
            with suppress(Unavailable):
                await self._dry_run(site)
            await asyncio.sleep(1)

    async def _dry_run(self, site: str) -> None:
        async with self._lab.async_client() as operator:
            began_s = time.monotonic()
            answer = await operator.declare(CapacityChange(site, None, 0, dry_run=True))
            took_s = time.monotonic() - began_s
            print(f"  a drain's dry run: {len(answer.moved)} moved, {len(answer.hurt)} hurt, in {took_s:.1f} s")

    async def _cut(self, a: str, b: str) -> None:
        await asyncio.sleep(self._given.over_s / 5)
        async with self._lab.async_client() as operator:
            with suppress(Unavailable):
                await operator.declare(CapacityChange(a, b, 0, failure=True))

    def _tell(self, name: str, answers: Sequence[crowd.Answer], took_s: float) -> None:
        waits_s = sorted(answer.wait_s for answer in answers)
        median_s, p99_s = (waits_s[int(share * (len(waits_s) - 1))] for share in (0.5, 0.99))
        views = [answer.view for answer in answers]
        volume_tb = sum(view.dataset.size_bytes * len(view.destinations) for view in views if view.promised) / TB
        self._serial_tb = volume_tb if name == "serial" else self._serial_tb
        share = f" ({volume_tb / self._serial_tb:.1%} of serial)" if self._serial_tb else ""
        refusals = [view.refusal for view in views if view.refusal]
        cut_short = sum("in the time" in each.reason or "being repaired" in each.reason for each in refusals)
        print(
            f"{name}: median {median_s:.2f} s, p99 {p99_s:.2f}, worst {waits_s[-1]:.2f}; "
            f"{len(answers) / took_s:.1f} a second; "
            f"{len(views) - len(refusals)} of {len(views)} accepted, {volume_tb:,.0f} TB{share}; "
            f"{cut_short} cut short, {sum(bool(each.offer) for each in refusals)} offers",
            flush=True,
        )


async def measure(lab: Lab, scenario: Scenario, given: argparse.Namespace) -> None:
    async with AsyncClient.from_cluster(lab.cluster, lab.tokens["submitter"]) as client:
        run = Run(lab, client, scenario, given)
        await run.fill()
        for name in given.phases:
            await run.phase(name)
    assert not bugs(lab), bugs(lab)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scenario", default="thousand")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES[:-2])
    parser.add_argument("--workers", type=int, default=16, help="of each controller")
    parser.add_argument("--controllers", type=int, default=3)
    parser.add_argument("--fill", type=int, default=600, help="requests before the first phase")
    parser.add_argument("--burst", type=int, default=500, help="requests in each phase")
    parser.add_argument("--over-s", type=float, default=20)
    parser.add_argument("--later", type=float, default=7, help="times the time until each deadline")
    parser.add_argument("--larger", type=float, default=30, help="times each size")
    parser.add_argument("--speedup", type=float, default=10)
    parser.add_argument("--folder", type=Path, help="keep the logs here")
    given = parser.parse_args()
    options = {"workers": given.workers} if "workers" in inspect.signature(Lab).parameters else {}  # older versions
    options["controllers"] = given.controllers
    with tempfile.TemporaryDirectory() as folder:
        scenario = stretched(crowd.make_scenario(given.scenario, Path(folder)), given.later, given.larger)
        with crowd.crowded_lab(scenario, given.speedup, given.folder or Path(folder) / "lab", **options) as lab:
            asyncio.run(measure(lab, scenario, given))


if __name__ == "__main__":
    main()
