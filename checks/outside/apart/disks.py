"""A site's own witness: it writes the originals, and hashes each replica when it appears or is called complete."""

import asyncio
import os
from pathlib import Path

from checks.outside.apart.beacon import Beacon
from checks.outside.apart.evidence import Appeared, Beat, Gone, Hashed, Notebook, digest
from checks.outside.apart.kit import Kit
from checks.outside.api import Api
from checks.outside.record import LANDED
from checks.outside.trees import fingerprint, folder_name, write_tree
from checks.outside.users import arrivals, source_and_size


def write_originals(kit: Kit, site: str, notebook: Notebook) -> None:
    """Those that the users will publish here, by the same dice."""
    root, at_s = kit.disk(site) / "data", 0.0
    root.mkdir(parents=True)
    (root / "way-out").symlink_to(notebook.folder)
    for name, dice, gap_s in arrivals(kit.dice("users")):
        source, size_bytes = source_and_size(dice)
        if source == site:
            tree = write_tree(root / name, size_bytes, dice)
            notebook.note(Hashed(0, name, "original", 0, len(tree), digest(tree)))
        if (at_s := at_s + gap_s) > kit.programme.end_s:
            return


class Disks:
    def __init__(self, kit: Kit, site: str, notebook: Notebook, clock: Beacon, tasks: asyncio.TaskGroup) -> None:
        self._site, self._notebook, self._clock, self._tasks = site, notebook, clock, tasks
        self._root, self._replicas = kit.disk(site) / "data", kit.disk(site) / "store" / "replicas"
        self._heard = max((each.event for each in notebook.read(Hashed)), default=0)
        self._before_s = max((each.at_s for each in notebook.read(Beat)), default=0.0)
        lines = sorted([*notebook.read(Appeared), *notebook.read(Gone)], key=lambda line: line.at_s)
        last = {line.folder: line for line in lines if isinstance(line, Appeared | Gone)}
        self._present = {folder for folder, line in last.items() if isinstance(line, Appeared)}
        self.published: list[Path] = []

    async def look_after_restart(self) -> None:
        """Before the mover can mend anything."""
        self._list()
        for folder in sorted(self._present):
            await self._hash(folder, "restarted")

    async def follow_disk(self) -> None:
        while True:
            self._list()
            await asyncio.sleep(0.05)

    async def follow_events(self, api: Api, controller: str) -> None:
        async for event in api.events(controller, self._heard):
            if event["number"] <= self._heard:
                continue
            self._heard = event["number"]
            if event.get("site") == self._site and event["kind"] in LANDED:
                self._tasks.create_task(self._called_complete(api, event["request"], event["number"]))
            elif event.get("site") == self._site and event["kind"] == "published":
                self.published.append(self._root / event["detail"].partition("@")[0])

    def _list(self) -> None:
        start_s = self._clock.now()
        try:
            found = {path.name for path in self._replicas.iterdir()}
        except FileNotFoundError:
            found = set()
        for folder in found - self._present:
            self._notebook.note(Appeared(self._clock.now(), folder, self._before_s))
            self._tasks.create_task(self._hash(folder, "appeared"))
        for folder in self._present - found:
            self._notebook.note(Gone(self._clock.now(), folder))
        self._present, self._before_s = found, start_s

    async def _called_complete(self, api: Api, request: str, event: int) -> None:
        if dataset := (await api.ask("get", f"GET /requests/{request}", role="viewer")).body.get("dataset"):
            await self._hash(folder_name(dataset), request, event)

    async def _hash(self, folder: str, why: str, event: int = 0) -> None:
        start_s = self._clock.now()
        try:
            tree = await asyncio.to_thread(fingerprint, self._replicas / folder)
        except OSError:
            tree = {}
        self._notebook.note(Hashed(start_s, folder, why, self._clock.now(), len(tree), digest(tree), event))


def sync(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())
