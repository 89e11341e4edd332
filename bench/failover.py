"""The worst wait for an answer, at the client, when the leader is frozen and when it is killed.

    python -m bench.failover --active 20000
    python -m bench.failover --active 200

One run fills a new cluster of three real controllers, and strikes the leader twice. Each time 100 requests arrive
within 5 s, of which the first few are under way at the fault. It prints one line of JSON for each fault.
"""

import argparse
import asyncio
import json
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path

from bench.burst import insist, longest_pause_ms, persist
from duecast.client import AsyncClient
from duecast.lab import Lab
from duecast.model.api import Submission
from duecast.model.errors import Conflict
from duecast.model.scenario import Scenario, ScenarioRequest
from tests.controller import crowd
from tests.controller.records import bugs, session

DURING_FAULT, OVER_S, FAULT_AT_S = 100, 5.0, 0.25
REST_S = 10.0
"""Before each fault, so that it meets a cluster that has got over the last."""


async def fill(client: AsyncClient, requests: Iterator[ScenarioRequest], active: int, speedup: float) -> None:
    """To a little more than `active`, since some land before the fault."""
    while (lacking := active * 102 // 100 - (await client.status()).active) > 0:
        if not (batch := list(islice(requests, lacking + active // 100))):
            raise SystemExit("the scenario has too few requests")
        await crowd.at_most(16, partial(persist, client), await crowd.publish_all(client, batch, speedup))


async def wait_for_standbys(lab: Lab) -> None:
    for name in lab.names.controllers:
        async with session(lab, name) as direct, asyncio.timeout(120):
            while (await direct.get("/readyz")).status != 200:
                await asyncio.sleep(0.2)
    await asyncio.sleep(REST_S)


async def strike(
    lab: Lab, client: AsyncClient, fault: Callable[[str], object], submissions: Sequence[Submission]
) -> dict[str, object]:
    before = await client.status()
    pause_ms = await longest_pause_ms(lab, before.leader)
    asking = asyncio.create_task(insist(client, submissions, OVER_S))
    await asyncio.sleep(FAULT_AT_S)
    fault(before.leader)
    struck_s, answers = time.time(), await asking
    assert (await client.status()).term > before.term
    if lab.daemons.running(before.leader):
        lab.daemons.wake(before.leader)
    for answer in answers:
        with suppress(Conflict):
            await client.cancel(answer.view.id)
    return {
        "fault": fault.__name__,
        "active": before.active,
        "worst_s": round(max(answer.wait_s for answer in answers), 2),
        "accepted": sum(answer.view.promised is not None for answer in answers),
        "longest_collection_ms": round(pause_ms),
        "struck_s": round(struck_s, 3),
    }


async def measure(lab: Lab, scenario: Scenario, active: int, speedup: float) -> None:
    requests = iter(scenario.requests)
    async with lab.async_client() as client:
        for fault in lab.daemons.freeze, lab.daemons.kill:
            submissions = await crowd.publish_all(client, list(islice(requests, DURING_FAULT)), speedup)
            await fill(client, requests, active, speedup)
            await wait_for_standbys(lab)
            print(json.dumps(await strike(lab, client, fault, submissions)), flush=True)
            await asyncio.sleep(REST_S / 2)
    assert not bugs(lab), bugs(lab)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scenario", default="tenfold")
    parser.add_argument("--active", type=int, default=20_000)
    parser.add_argument("--speedup", type=float, default=10)
    parser.add_argument("--folder", type=Path, help="keep the logs here")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        scenario = crowd.make_scenario(given.scenario, Path(folder))
        with crowd.crowded_lab(scenario, given.speedup, given.folder or Path(folder) / "lab") as lab:
            asyncio.run(measure(lab, scenario, given.active, given.speedup))


if __name__ == "__main__":
    main()
