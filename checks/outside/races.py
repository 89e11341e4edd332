"""Many tenants race for a few datasets on real processes. No capacity is lost, so no copy may be late.

    python -m checks.outside.races --seed 1 --faults none

They submit, take offers, repeat keys at once, cancel, publish again, remove replicas and drain links, all at the same
time. The deadlines are tight and one disk is small. Exits with 1 if anything was wrong.
"""

import argparse
import asyncio
import filecmp
import random
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from datetime import timedelta
from pathlib import Path
from typing import TypeVar

from checks.outside.workers import WORKER_FAULTS, strike_workers
from duecast.client import AsyncClient
from duecast.lab import Lab
from duecast.lab.files import write_noise, write_tiny_files
from duecast.model.api import CapacityChange, Question, RequestView, Submission
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict, DuecastError, Invalid, NotFound
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology
from duecast.model.units import as_datetime

T = TypeVar("T")

SITES, RELAY, LINKS = "abcde", "r", ("ab", "ar", "br", "cr", "cd", "dr", "be")
TENANTS = ("red", "green", "blue")
RATE_BPS, SMALL_DISK_BYTES = 10**7, 40_000_000
SETTINGS = Settings(slot_s=10, chunk_bytes=125_000)
MAX_WITHIN_S, ANSWER_S = 45.0, 10.0


class Race:
    def __init__(self, lab: Lab, seed: int) -> None:
        self._lab, self._dice = lab, random.Random(seed)
        self._datasets: dict[Dataset, Path] = {}
        self._accepted: dict[str, tuple[AsyncClient, RequestView]] = {}
        self._cancelled_s: dict[str, float] = {}
        self.wrong: list[str] = []
        self.counts: Counter[str] = Counter()

    async def run(self, seconds: float, faults: str) -> None:
        async with AsyncExitStack() as stack:
            self._admin = await stack.enter_async_context(self._lab.async_client())
            self._users = [
                await stack.enter_async_context(AsyncClient.from_cluster(self._lab.cluster, token))
                for token in self._lab.tenant_tokens.values()
            ]
            for _ in range(self._dice.choice((2, 5, 12))):
                await self._new_dataset()
            first_term, idle = (await self._admin.status()).term, await self._largest_copies()
            lanes: list[tuple[Callable[[], Awaitable[None]], float]] = [(self._submit, 0.5)] * 4
            lanes += [(self._burst, 10), (self._cancel, 0.4), (self._drain, 5)]
            lanes += [(self._drain, 5), (self._remove, 0.3), (self._clear, 6), (self._new_dataset, 6)]
            lanes += {"none": [], "workers": [(self._hurt_workers, 6)], "leader": [(self._kill_leader, 25)]}[faults]
            await asyncio.gather(*(self._repeat(act, gap_s, time.time() + seconds) for act, gap_s in lanes))
            await self._judge(idle)
            if faults != "leader":
                await self._judge_leaders(first_term, may_resign=faults == "workers")

    async def _repeat(self, act: Callable[[], Awaitable[None]], max_gap_s: float, until_s: float) -> None:
        while time.time() < until_s:
            await asyncio.sleep(self._dice.uniform(0, max_gap_s))
            await act()

    async def _call(self, what: str, call: Awaitable[T]) -> T | None:
        """None if it was turned down, which a race may well cause."""
        began_s = time.time()
        try:
            self.counts[what] += 1
            return await call
        except (Conflict, NotFound, Invalid) as error:
            self.counts[f"{what}: {type(error).__name__}"] += 1
        except DuecastError as error:
            self.wrong.append(f"{what} at {as_datetime(began_s):%X} failed: {error}")
        finally:
            if (took_s := time.time() - began_s) > ANSWER_S:
                self.wrong.append(f"{what} at {as_datetime(began_s):%X} took {took_s:.1f} s")
        return None

    async def _new_dataset(self) -> None:
        dice, site = self._dice, self._dice.choice("abc")
        folder = self._lab.layout.root(site) / f"set-{dice.getrandbits(32):x}"
        write_noise(folder / "large", dice.choice((1000, 300_000, 3_000_000, 8_000_000, 20_000_000)))
        await asyncio.to_thread(write_tiny_files, folder / "tiny", dice.choice((0, 0, 50, 1500)))
        if dataset := await self._call("publish", dice.choice(self._users).publish(site, folder)):
            self._datasets[dataset] = folder

    def _source(self, dataset: Dataset) -> str:
        return self._datasets[dataset].parent.parent.name

    async def _submit(self, dataset: Dataset | None = None) -> None:
        dice, user = self._dice, self._dice.choice(self._users)
        dataset = dataset or dice.choice(list(self._datasets))
        sites = tuple(dice.sample([site for site in SITES if site != self._source(dataset)], dice.choice((1, 1, 2, 4))))
        within_s = None if dice.random() < 0.2 else dice.uniform(4, MAX_WITHIN_S)
        view = await self._ask(
            user, Submission(dataset=dataset.id, destinations=sites, within_s=within_s, asap=not within_s)
        )
        if view and view.refusal and (offer := view.refusal.offer) and dice.random() < 0.3:
            fewer, deadline = (offer.destinations, view.deadline) if offer.destinations else (sites, offer.deadline)
            await self._ask(user, Submission(dataset=dataset.id, destinations=fewer, deadline=deadline))

    async def _ask(self, user: AsyncClient, submission: Submission) -> RequestView | None:
        key, times = f"{self._dice.getrandbits(64):x}", self._dice.choice((1, 1, 3))
        answers = await asyncio.gather(*(self._call("submit", user.submit(submission, key)) for _ in range(times)))
        views = [view for view in answers if view]
        if len({(view.id, view.promised) for view in views}) > 1:
            self.wrong.append(f"one key had several answers: {[view.id for view in views]}")
        for view in views[:1]:
            self.counts[view.refusal.kind if view.refusal else "yes"] += 1
            if view.promised:
                self._accepted[view.id] = user, view
                if view.promised.timestamp() > time.time() + 1.5 * MAX_WITHIN_S:
                    await self._cancel(view.id)
        return views[0] if views else None

    async def _burst(self) -> None:
        dataset = self._dice.choice((None, list(self._datasets)[-1]))
        await asyncio.gather(*(self._submit(dataset) for _ in range(self._dice.choice((5, 15, 45)))))

    async def _cancel(self, id_: str | None = None) -> None:
        if id_ := id_ or self._dice.choice(list(self._accepted)[-40:] or [None]):
            self._cancelled_s.setdefault(id_, time.time())
            await self._call("cancel", self._accepted[id_][0].cancel(id_))

    async def _remove(self, dataset: Dataset | None = None, site: str | None = None) -> None:
        """A source that is removed is published again."""
        dataset, site = dataset or self._dice.choice(list(self._datasets)), site or self._dice.choice(SITES)
        await self._call("remove", self._admin.remove_replica(dataset.id, site))
        if site == self._source(dataset):
            await asyncio.sleep(self._dice.uniform(0, 1))
            await self._call("publish", self._dice.choice(self._users).publish(site, self._datasets[dataset]))

    async def _clear(self) -> None:
        """Cancels all requests for one dataset, and removes its replicas while new ones are being answered."""
        dataset = self._dice.choice(list(self._datasets))
        ids = [id_ for id_, (_, view) in self._accepted.items() if view.dataset == dataset]
        await asyncio.gather(*(self._cancel(id_) for id_ in ids if id_ not in self._cancelled_s))
        await asyncio.gather(self._submit(dataset), *(self._remove(dataset, site) for site in SITES))

    async def _drain(self) -> None:
        dice, (a, b) = self._dice, tuple(self._dice.choice(LINKS))
        start = as_datetime(time.time() + dice.choice((0, 3, 10)))
        end, rate_bps = start + timedelta(seconds=dice.uniform(3, 15)), dice.choice((0, RATE_BPS // 2))
        change = CapacityChange(a, dice.choice((b, b, None)), rate_bps, start, end, dry_run=dice.random() < 0.2)
        if (answer := await self._call("drain", self._admin.declare(change))) and answer.applied:
            self.counts["drain applied"] += 1

    async def _hurt_workers(self) -> None:
        self.counts[kind := self._dice.choice(WORKER_FAULTS)] += 1
        await strike_workers(self._lab, (await self._admin.status()).leader, kind, self._dice)

    async def _kill_leader(self) -> None:
        self.counts["leader killed"] += 1
        await asyncio.to_thread(self._lab.daemons.restart, (await self._admin.status()).leader)
        await asyncio.sleep(10)

    async def _largest_copies(self) -> list[float]:
        """How long a large copy to each site would take. On an idle cluster, more than before means a leak."""
        questions = (Question(source="a", size_bytes=10**8, destinations=(site,), asap=True) for site in "bce")
        quotes = [await self._admin.quote(question) for question in questions]
        return [quote.promised.timestamp() - time.time() if quote.promised else 1e9 for quote in quotes]

    async def _judge_leaders(self, first_term: int, *, may_resign: bool) -> None:
        """The only good reason for a term to end is that its leader was left without planning workers."""
        terms = {event.term async for event in self._admin.events() if event.term >= first_term}
        logs = "".join(self._lab.layout.log(name).read_text() for name in self._lab.names.controllers)
        for term in sorted(terms)[:-1]:
            if not (may_resign and f"term {term} is over: this controller has no planning workers" in logs):
                self.wrong.append(f"the leader of term {term} was deposed")

    async def _judge(self, idle: list[float]) -> None:
        last_s = time.time() + 1.5 * MAX_WITHIN_S + 5
        while (await self._admin.status()).active and time.time() < last_s:
            await asyncio.sleep(1)
        for id_, (_, first) in self._accepted.items():
            view = await self._admin.get(id_)
            self.counts[view.state] += 1
            if view.promised != first.promised or not view.promised or view.promised > view.deadline:
                self.wrong.append(f"{id_} was promised for {first.promised}, and then for {view.promised}")
            elif view.state != "complete" and self._cancelled_s.get(id_, last_s) > view.promised.timestamp():
                late = [each for each in view.destinations if each.state != "complete"]
                self.wrong.append(f"{id_} of {view.dataset.folder}, due {view.promised:%X}, is {view.state}: {late}")
        async for event in self._admin.events():
            if event.kind in ("will_miss", "site_trouble"):
                self.wrong.append(f"{event}")
        for dataset, folder in self._datasets.items():
            listed = await self._call("dataset", self._admin.dataset(dataset.id))
            for site in set(listed.replicas if listed else ()) - {self._source(dataset)}:
                copy = self._lab.layout.replica(site, dataset) / "large"
                if not copy.exists() or not filecmp.cmp(folder / "large", copy, shallow=False):
                    self.wrong.append(f"{dataset.folder} is listed at {site}, but differs")
        await asyncio.sleep(SETTINGS.slot_s)
        now = await self._largest_copies()
        if any(after > before + 2 * SETTINGS.slot_s for before, after in zip(idle, now, strict=True)):
            self.wrong.append(f"bookings have leaked: copies would take {now} s, and took {idle} s at first")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m checks.outside.races", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="fixes the draws, but not the timing")
    parser.add_argument("--seconds", type=float, default=60, help="of load; the copies take up to 80 more")
    parser.add_argument("--faults", choices=("none", "workers", "leader"), default="none")
    parser.add_argument("--workers", type=int, default=3, help="of each controller")
    parser.add_argument("--folder", type=Path, help="for the logs")
    options = parser.parse_args()
    folder = options.folder or Path(tempfile.mkdtemp(prefix="duecast-races-"))
    sites = tuple(Site(name, relay=name == RELAY) for name in SITES + RELAY)
    topology = Topology(sites, tuple(Link(link[0], link[1], RATE_BPS) for link in LINKS))
    space = {"d": SMALL_DISK_BYTES}
    with Lab(topology, SETTINGS, folder, tenants=TENANTS, space_bytes=space, workers=options.workers) as lab:
        lab.start()
        race = Race(lab, options.seed)
        try:
            asyncio.run(race.run(options.seconds, options.faults))
        finally:
            race.wrong += [f"{name} crashed" for name in lab.daemons.crashed()]
            race.wrong += [
                f"{log} has a traceback" for log in folder.glob("logs/*") if b"Traceback" in log.read_bytes()
            ]
            print(*race.wrong, dict(sorted(race.counts.items())), f"{len(race.wrong)} wrong; see {folder}", sep="\n")
    return 1 if race.wrong else 0


if __name__ == "__main__":
    sys.exit(main())
