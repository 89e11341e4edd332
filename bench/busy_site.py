"""What a site's own work does to its promises, on real processes with no fault. See journal/site-work.md.

python -m bench.busy_site SCENE [FOLDER]

Each scene prints its figures as one line of JSON. The disks go in FOLDER.
"""

import asyncio
import itertools
import json
import os
import sys
import time
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

from duecast.client import AsyncClient
from duecast.lab import Lab
from duecast.lab.files import write_noise, write_tiny_files
from duecast.model.api import RequestView, Submission
from duecast.model.dataset import Dataset
from duecast.model.topology import Link, Site, Topology
from tests.cluster.fixtures import SETTINGS
from tests.cluster.witness import MB, promised_s, recorded

_A = TypeVar("_A")
_B = TypeVar("_B")
Figures = dict[str, object]
HOG = "sh", "-c", "while :; do :; done"
TINY_FILES = 100_000
LEAVES = "defgh"
TOPOLOGY = Topology(
    tuple(map(Site, "abc" + LEAVES)), (Link("a", "b", 10**7), *(Link("c", site, 10**8) for site in "b" + LEAVES))
)


async def submit(client: AsyncClient, dataset: Dataset, site: str, within_s: float | None) -> RequestView:
    return await client.submit(
        Submission(dataset=dataset.id, destinations=(site,), within_s=within_s, asap=not within_s)
    )


async def lateness_s(lab: Lab, site: str, views: list[RequestView]) -> list[float]:
    """How long after its promise each copy landed, by the mover's own record. Negative is on time."""
    while True:
        landed_s = {
            line["dataset"]: line["t"] for line in reversed(await asyncio.to_thread(recorded, lab, site, "complete"))
        }
        if all(view.dataset.id in landed_s for view in views):
            return [round(landed_s[view.dataset.id] - promised_s(view), 2) for view in views]
        await asyncio.sleep(0.5)


def took_s(view: RequestView, late_s: float) -> float:
    return round(promised_s(view) + late_s - view.submitted.timestamp(), 1)


async def timed_s(work: Awaitable[object]) -> float:
    began_s = time.monotonic()
    await work
    return round(time.monotonic() - began_s, 2)


async def each_of(items: Iterable[_A], call: Callable[[_A], Awaitable[_B]]) -> list[_B]:
    at_once = asyncio.Semaphore(16)

    async def one(item: _A) -> _B:
        async with at_once:
            return await call(item)

    return await asyncio.gather(*map(one, items))


async def publish_small(lab: Lab, client: AsyncClient, datasets: int) -> list[Dataset]:
    path = write_noise(lab.layout.root("a") / "small", 1000)
    return await each_of(range(datasets), lambda number: client.publish("a", path, f"small-{number}"))


async def landings(lab: Lab, client: AsyncClient) -> Figures:
    """An urgent copy, and then four patient ones of many files, to the same site over another link."""
    tree = write_tiny_files(lab.layout.root("c") / "tiny", TINY_FILES)
    patient = [await client.publish("c", tree, f"tiny-{number}") for number in range(4)]
    write_noise(write_tiny_files(lab.layout.root("a") / "urgent", 1000) / "large", 25 * MB)
    urgent = await submit(client, await client.publish("a", lab.layout.root("a") / "urgent"), "b", None)
    await asyncio.sleep(14)  # so that they are landing when its last chunk arrives
    others = [await submit(client, each, "b", 3600) for each in patient]
    late_s, *others_late_s = await lateness_s(lab, "b", [urgent, *others])
    arrived_s = max(line["t"] for line in recorded(lab, "b", "transfer") if line["dataset"] == urgent.dataset.id)
    return {
        "late_s": late_s,
        "landing_s": round(promised_s(urgent) + late_s - arrived_s, 2),
        "others_took_s": [took_s(view, each_s) for view, each_s in zip(others, others_late_s, strict=True)],
    }


async def small_datasets(lab: Lab, client: AsyncClient) -> Figures:
    """1,500 datasets of 1 kB, each due in 10 s."""
    publish_s = await timed_s(publishing := asyncio.create_task(publish_small(lab, client, 1500)))
    began_s = time.time()
    views = await each_of(publishing.result(), lambda dataset: submit(client, dataset, "b", 10))
    submit_s = round(time.time() - began_s, 2)
    late_s = await lateness_s(lab, "b", [view for view in views if view.promised])
    return {
        "publish_s": publish_s,
        "submit_s": submit_s,
        "accepted": len(late_s),
        "late": sum(each_s > 0 for each_s in late_s),
        "latest_s": max(late_s),
        "all_landed_s": round(max(line["t"] for line in recorded(lab, "b", "complete")) - began_s, 1),
    }


async def large_publishes(lab: Lab, client: AsyncClient) -> Figures:
    """A publish of 1 kB, behind four of 20 GB."""
    root = lab.layout.root("a")
    for number in range(4):
        with (root / f"large-{number}").open("wb") as file:
            file.truncate(20_000 * MB)
    large = asyncio.create_task(timed_s(asyncio.gather(*(client.publish("a", path) for path in root.iterdir()))))
    await asyncio.sleep(1)
    return {"small_s": await timed_s(client.publish("a", write_noise(root / "small", 1000))), "large_s": await large}


async def publishes_at_the_source(lab: Lab, client: AsyncClient) -> Figures:
    """Urgent copies of a large file and of small ones, while their source keeps publishing four trees of tiny files."""
    root, published = lab.layout.root("c"), itertools.count()
    tree = write_tiny_files(root / "tiny", TINY_FILES // 4)
    urgent = {
        "large": await client.publish("c", write_noise(root / "large" / "file", 200 * MB).parent),
        "small": await client.publish("c", write_tiny_files(root / "small", 20_000, 5000)),
    }

    async def keep_publishing(name: str) -> None:
        while True:
            await client.publish("c", tree, name)
            next(published)

    figures: Figures = {}
    publishers = [asyncio.create_task(keep_publishing(f"tiny-{number}")) for number in range(4)]
    for name, dataset in urgent.items():
        view = await submit(client, dataset, "b", None)
        (late_s,) = await lateness_s(lab, "b", [view])
        figures[name] = {"late_s": late_s, "took_s": took_s(view, late_s)}
    for publisher in publishers:
        publisher.cancel()
    return figures | {"published": next(published)}


async def urgent_copy(lab: Lab, client: AsyncClient, source: str, trouble: Awaitable[object]) -> Figures:
    """Ten seconds of the link to `b`, promised for as soon as possible. The trouble begins two seconds into it."""
    size_bytes = TOPOLOGY.neighbours()[source]["b"] * 10 // 8
    dataset = await client.publish(source, write_noise(lab.layout.root(source) / "urgent", size_bytes))
    view = await submit(client, dataset, "b", None)
    await asyncio.sleep(2)
    troubling = asyncio.ensure_future(trouble)
    (late_s,) = await lateness_s(lab, "b", [view])
    await troubling
    return {"late_s": late_s, "took_s": took_s(view, late_s)}


async def reads_at_the_source(lab: Lab, client: AsyncClient) -> Figures:
    """An urgent copy, while its source serves patient ones of tiny files over its other links."""
    tree = write_tiny_files(lab.layout.root("c") / "tiny", TINY_FILES)
    patient = [await client.publish("c", tree, f"tiny-{number}") for number in range(2)]

    async def serve() -> None:
        await asyncio.gather(*(submit(client, dataset, site, 3600) for dataset in patient for site in LEAVES))

    return await urgent_copy(lab, client, "c", serve())


async def patient_datasets(lab: Lab, client: AsyncClient) -> Figures:
    """An urgent copy, while 5,000 datasets of 1 kB that are due in an hour come over another link."""
    datasets = await publish_small(lab, client, 5000)
    print("movers:", lab.daemons.pid("a"), lab.daemons.pid("b"), file=sys.stderr)
    return await urgent_copy(lab, client, "c", each_of(datasets, lambda dataset: submit(client, dataset, "b", 3600)))


async def removals(lab: Lab, client: AsyncClient) -> Figures:
    """An urgent copy, while 3,000 replicas are removed from its destination."""
    datasets = await publish_small(lab, client, 3000)
    await lateness_s(lab, "b", await each_of(datasets, lambda dataset: submit(client, dataset, "b", 3600)))
    await asyncio.sleep(2)
    return await urgent_copy(
        lab, client, "c", each_of(datasets, lambda dataset: client.remove_replica(dataset.id, "b"))
    )


async def busy_machine(lab: Lab, client: AsyncClient) -> Figures:
    """Urgent copies of tiny files, one after another. During the last three, two other programs want each core."""
    tree, figures, hogs = write_tiny_files(lab.layout.root("c") / "tiny", TINY_FILES // 2), {}, []
    try:
        for number in range(8):
            if number == 5:
                hogs = [await asyncio.create_subprocess_exec(*HOG) for _ in range(2 * (os.cpu_count() or 1))]
            dataset = await client.publish("c", tree, f"tiny-{number}")
            speeds = next(site.speeds for site in (await client.status()).sites if site.name == "b")
            view = await submit(client, dataset, "b", None)
            (late_s,) = await lateness_s(lab, "b", [view])
            figures[dataset.name] = {
                "files_per_s": speeds.files_per_s,
                "late_s": late_s,
                "took_s": took_s(view, late_s),
            }
    finally:
        for hog in hogs:
            hog.kill()
            await hog.wait()
    return dict(figures)


SCENES: dict[str, Callable[[Lab, AsyncClient], Awaitable[Figures]]] = {
    scene.__name__: scene
    for scene in (
        landings,
        small_datasets,
        large_publishes,
        publishes_at_the_source,
        reads_at_the_source,
        patient_datasets,
        removals,
        busy_machine,
    )
}


async def play(scene: str, lab: Lab) -> Figures:
    async with lab.async_client() as client:
        return await SCENES[scene](lab, client)


def main(scene: str, folder: str | None = None) -> None:
    with (
        TemporaryDirectory(dir=folder) as scratch,
        Lab(TOPOLOGY, SETTINGS, Path(scratch) / "lab", shaped=False, controllers=1, members=1) as lab,
    ):
        lab.start()
        print(json.dumps({"scene": scene} | asyncio.run(play(scene, lab))))


if __name__ == "__main__":
    main(*sys.argv[1:])
