"""The wait for an answer, at the client, in a burst that overlaps a replan. Then in a storm, and across failovers.

    python -m bench.burst  # 2,000 active, then 500 requests in 20 s
    python -m bench.burst --scenario thousand --active 300 --burst 200
    python -m bench.burst --scenario thousand --active 600 --burst 100 --later 7 --larger 30
    python -m bench.burst --scenario tenfold --active 20000

Three real controllers and three etcd members, over TLS. The movers are stand-ins that report without moving bytes.
"""

import argparse
import asyncio
import re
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

from duecast.client import AsyncClient
from duecast.lab import Lab
from duecast.model.api import Question, Submission
from duecast.model.errors import Unavailable
from duecast.model.scenario import Scenario
from duecast.model.units import GBPS
from tests.controller import crowd
from tests.controller.records import bugs, log_of, session

DURING_FAULT = 50
STORMERS = 400


def summary(answers: Sequence[crowd.Answer]) -> str:
    waits_ms = sorted(1000 * answer.wait_s for answer in answers)
    accepted = sum(answer.view.promised is not None for answer in answers)
    median, p99 = (waits_ms[int(share * (len(waits_ms) - 1))] for share in (0.5, 0.99))
    return f"{accepted}/{len(answers)} accepted; median {median:.0f} ms, p99 {p99:.0f} ms, worst {waits_ms[-1]:.0f} ms"


async def longest_pause_ms(lab: Lab, leader: str) -> float:
    async with session(lab, leader) as direct:
        text = await (await direct.get("/metrics")).text()
    return 1000 * float(re.findall(r"^duecast_gc_longest_pause_seconds (\S+)", text, re.MULTILINE)[0])


async def burst(lab: Lab, client: AsyncClient, submissions: Sequence[Submission], over_s: float) -> None:
    slot_s = lab.settings.slot_s
    await asyncio.sleep(-(time.time() + 2) % slot_s)  # a replan begins 2 s into the burst
    status = await client.status()
    leader = psutil.Process(lab.daemons.pid(status.leader))
    leader.cpu_percent()
    replans = len(log_of(lab, status.leader, "replanned"))
    answers = await insist(client, submissions, over_s)
    print(f"burst with {status.active} active: {summary(answers)}")
    print(f"  leader: {leader.cpu_percent():.0f}% of a core, {leader.memory_info().rss >> 20} MiB")
    print(f"  longest collection since the start: {await longest_pause_ms(lab, status.leader):.0f} ms")
    for line in sorted(log_of(lab, status.leader, "replanned")[replans:], key=lambda line: -line["replan_s"])[:3]:
        print(f"  {line['message']}")


async def storm(lab: Lab, client: AsyncClient, submissions: Sequence[Submission], scenario: Scenario) -> None:
    """Another token asks, without a pause, for what cannot fit. Each refusal costs a search for an offer."""
    source, *others = (site.name for site in scenario.sites if not site.relay)
    slot_bytes = round(scenario.links[0].gbps * GBPS / 8 * lab.settings.slot_s)
    question = Question(
        source=source, destinations=tuple(others[:30]), size_bytes=50 * slot_bytes, within_s=4 * lab.settings.slot_s
    )
    statuses: Counter[int] = Counter()

    async def pester() -> None:
        while True:
            async with direct.post("/v1/quotes", data=msgspec.json.encode(question)) as response:
                await response.read()
                statuses[response.status] += 1

    async with session(lab, lab.leader(), "viewer") as direct, asyncio.TaskGroup() as tasks:
        stormers = [tasks.create_task(pester()) for _ in range(STORMERS)]
        await asyncio.sleep(3)
        answers = await insist(client, submissions, over_s=7)
        for task in stormers:
            task.cancel()
    print(f"in a storm, whose 10 s had the statuses {dict(statuses)}: {summary(answers)}")


async def hardest(lab: Lab, client: AsyncClient, scenario: Scenario) -> None:
    """One at a time: a day of a link's rate, to the most sites. As soon as possible, and then a tenth sooner."""
    size_bytes = round(scenario.links[0].gbps * GBPS / 8 * 288 * lab.settings.slot_s)
    waits_s = []
    for request in sorted(scenario.requests[:100], key=lambda request: -len(request.destinations))[:4]:
        question = Question(source=request.source, destinations=request.destinations, size_bytes=size_bytes, asap=True)
        for _ in range(2):
            began_s, promised = time.monotonic(), None
            with suppress(Unavailable):
                promised = (await client.quote(question)).promised
            waits_s.append(f"{time.monotonic() - began_s:.1f} s{'' if promised else ' (no)'}")
            within_s = 0.9 * (promised.timestamp() - time.time()) if promised else 2016 * lab.settings.slot_s
            question = replace(question, asap=False, within_s=within_s)
    print(f"the hardest questions: {', '.join(waits_s)}")


async def persist(client: AsyncClient, submission: Submission) -> crowd.Answer:
    """Asks again after "unavailable", so that a wait beyond 10 s is measured too."""
    began_s = time.monotonic()
    for _ in range(10):
        with suppress(Unavailable):
            return crowd.Answer((await crowd.submit(client, submission)).view, time.monotonic() - began_s)
    raise RuntimeError("no answer at all")


async def insist(client: AsyncClient, submissions: Sequence[Submission], over_s: float) -> list[crowd.Answer]:
    async def one(number: int) -> crowd.Answer:
        await asyncio.sleep(over_s * number / len(submissions))
        return await persist(client, submissions[number])

    return await asyncio.gather(*map(one, range(len(submissions))))


async def measure(lab: Lab, scenario: Scenario, given: argparse.Namespace) -> None:
    async with lab.async_client() as client:
        end = given.active + given.burst
        submissions = await crowd.publish_all(client, scenario.requests[: end + 3 * DURING_FAULT], given.speedup)
        await longest_pause_ms(lab, lab.leader())
        began_s = time.monotonic()
        answers = await crowd.at_most(16, partial(persist, client), submissions[: given.active])
        print(f"filling, 16 at once, {len(answers) / (time.monotonic() - began_s):.0f} a second: {summary(answers)}")
        await burst(lab, client, submissions[given.active : end], given.over_s)
        await storm(lab, client, submissions[end::3], scenario)
        for number, fault in enumerate((lab.daemons.freeze, lab.daemons.kill), 1):
            fault(leader := lab.leader())
            print(f"{fault.__name__} the leader: {summary(await insist(client, submissions[end + number :: 3], 2))}")
            lab.daemons.wake(leader)
            await asyncio.sleep(5)
        await hardest(lab, client, scenario)
        print(f"  leader: {psutil.Process(lab.daemons.pid(lab.leader())).memory_info().rss >> 20} MiB")
    assert not bugs(lab), bugs(lab)


def stretched(scenario: Scenario, later: float, larger: float) -> Scenario:
    requests = (
        replace(each, deadline_s=each.at_s + later * (each.deadline_s - each.at_s), size_tb=larger * each.size_tb)
        for each in scenario.requests
    )
    return replace(scenario, requests=tuple(requests))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scenario", default="crowd")
    parser.add_argument("--active", type=int, default=2100, help="requests before the burst; a few land meanwhile")
    parser.add_argument("--burst", type=int, default=500)
    parser.add_argument("--over-s", type=float, default=20)
    parser.add_argument("--later", type=float, default=1, help="times the time until each deadline")
    parser.add_argument("--larger", type=float, default=1, help="times each size")
    parser.add_argument("--speedup", type=float, default=10)
    parser.add_argument("--folder", type=Path, help="keep the logs here")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        scenario = stretched(crowd.make_scenario(given.scenario, Path(folder)), given.later, given.larger)
        with crowd.crowded_lab(scenario, given.speedup, given.folder or Path(folder) / "lab") as lab:
            asyncio.run(measure(lab, scenario, given))


if __name__ == "__main__":
    main()
