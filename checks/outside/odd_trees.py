"""Copy awkward trees along a chain, remove them, copy them again, and compare every byte, mode and time.

With no `--faults` nothing fails, so any miss, refusal or failed call is a defect. With them, only wrong bytes, a silent
miss or a copy that never lands are. Exits with 1 if it finds one.
"""

import argparse
import os
import random
import signal
import stat
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from blake3 import blake3

from checks.outside.workers import processes_of, signal_all
from duecast.lab import Lab
from duecast.model.api import Submission
from duecast.model.errors import DuecastError
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology

BLOCK_BYTES, LARGE_BYTES = 1 << 22, 1 << 18
SITES, DESTINATIONS = ("a", "relay", "b", "c"), ("b", "c")
WITHIN_S, PATIENCE_S = 120, 180

Files = dict[bytes, int]
"""The size of each file, by its path."""


def describe(top: Path) -> dict[bytes, tuple[object, ...]]:
    """All that a copy must keep."""
    found: dict[bytes, tuple[object, ...]] = {}
    for folder, folders, files, descriptor in os.fwalk(os.fsencode(top)):
        for name in folders + files:
            state, content = os.lstat(name, dir_fd=descriptor), b""
            if stat.S_ISLNK(state.st_mode):
                content = os.readlink(name, dir_fd=descriptor)
            elif stat.S_ISREG(state.st_mode):
                with os.fdopen(os.open(name, os.O_RDONLY, dir_fd=descriptor), "rb") as file:
                    content = blake3(file.read()).digest()
            found[folder.removeprefix(os.fsencode(top)) + b"/" + name] = state.st_mode, state.st_mtime_ns, content
    return found


def plain_trees(chunk_bytes: int, max_bytes: int, dice: random.Random) -> Iterator[tuple[str, Files]]:
    yield "nothing", {}
    yield "one-empty", {b"f": 0}
    yield "all-empty", {b"%d/%d" % (n % 7, n): 0 for n in range(3000)}
    yield "tiny", {b"%d/%d" % (n % 50, n): dice.randrange(200) for n in range(min(20_000, max_bytes // 1000))}
    yield (
        "names",
        dict.fromkeys((b"\xff\xfe", b"x" * 255, b"a\nb", b" ", b"-r", b"...", b"\xc3\xa9", b"e\xcc\x81"), 9),
    )
    yield "deep", {b"d/" * 200 + b"small": 5, b"d/" * 200 + b"large": LARGE_BYTES}
    yield "threshold", {b"%d" % n: LARGE_BYTES + n % 3 - 1 for n in range(min(300, max_bytes // LARGE_BYTES))}
    for unit in BLOCK_BYTES, chunk_bytes:
        yield from ((f"edge-{unit + n}", {b"f": unit + n}) for n in (-1, 0, 1) if unit < max_bytes)
    for short in dice.sample(range(100, 320), 8) if chunk_bytes < max_bytes else ():  # the header fills the chunk
        yield f"short-{short}", {b"f": chunk_bytes - short, b"g": 60}
    for number in range(4):
        yield f"mixed-{number}", {b"%d/%d" % (n % 3, n): int((max_bytes / 4) ** dice.random()) for n in range(30)}


def write_tree(top: Path, files: Files) -> Path:
    top.mkdir()
    for name, size_bytes in files.items():
        (path := top / os.fsdecode(name)).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(size_bytes))
    return top


def write_oddities(top: Path) -> Path:
    write_tree(top, {b"large": 300_000, b"small": 10, b"shut/large": 300_000, b"shut/small": 1, b"old": 1})
    for name in "large", "small":
        (top / f"{name}-again").hardlink_to(top / name)
        (top / f"{name}-twin").write_bytes((top / name).read_bytes())
        (top / "shut" / name).chmod(0o400)
    with (top / "sparse").open("wb") as file:
        file.truncate(1_000_000)
    (top / "empty" / "inside").mkdir(parents=True)
    (top / "loop").symlink_to("loop")
    (top / "dangling").symlink_to("nothing")
    os.utime(top / "old", ns=(0, -(10**18)))
    os.utime(top / "large", ns=(0, 4 * 10**18))
    for folder in top / "shut", top:
        folder.chmod(0o500)
    return top


def carry(lab: Lab, original: Path, has_faults: bool) -> list[str]:
    """Copies it, asks again, removes it and copies it again. Returns what was wrong."""
    wrong, wanted = [], describe(original)
    for step in "first", "again", "removed":
        try:
            dataset = lab.client.publish("a", original)
            for site in DESTINATIONS if step == "removed" else ():
                lab.client.remove_replica(dataset.id, site)
            request = lab.client.submit(Submission(dataset=dataset.id, destinations=DESTINATIONS, within_s=WITHIN_S))
        except DuecastError as error:
            wrong += [] if has_faults else [f"{step}: {error!r}"]
            continue
        if request.promised is None:
            wrong += [] if has_faults else [f"{step}: {request.refusal}"]
            continue
        if not has_faults:
            lab.client.publish("a", original)  # while it is being copied
        try:
            ended = lab.client.wait(request.id, PATIENCE_S, stop_on_miss=False)
        except (DuecastError, TimeoutError) as error:
            return [*wrong, f"{step}: {error!r}: {lab.client.get(request.id).destinations}"]
        for each in ended.destinations:
            if each.completed is None or (each.completed > request.promised and not (has_faults and each.cause)):
                wrong.append(f"{step}: promised {request.promised}: {each}")
            elif (landed := describe(lab.layout.replica(each.site, dataset))) != wanted:
                wrong.append(f"{step}: {each.site} differs in {sorted(landed.items() ^ wanted.items())[:4]}")
            elif not lab.layout.replica(each.site, dataset).is_dir():
                wrong.append(f"{step}: {each.site} has no replica")
        print(f"{original.name} {step}: {wrong or 'right'}", flush=True)
    return wrong


def strike(lab: Lab, dice: random.Random, is_over: Callable[[], bool]) -> None:
    """Kills or freezes a mover, or some of the processes that it has started."""
    while not is_over():
        mover = dice.choice([mover for site in SITES for mover in lab.names.movers(site)])
        pid, pause_s = lab.daemons.pid(mover), dice.uniform(0.2, 5)
        children = [each for kind in processes_of(pid) for each in kind]
        victims = dice.choice([[pid], children, dice.sample(children, min(1, len(children)))])
        number = dice.choice([signal.SIGKILL, signal.SIGSTOP])
        print(f"{time.time():.1f} {number.name} {mover}: {'itself' if victims == [pid] else len(victims)}", flush=True)
        if victims == [pid] and number == signal.SIGKILL:
            lab.daemons.restart(mover)
        else:
            signal_all(victims, number)
        time.sleep(pause_s)
        signal_all([pid, *(each for kind in processes_of(pid) for each in kind if each in victims)], signal.SIGCONT)
        time.sleep(dice.uniform(1, 4))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m checks.outside.odd_trees", description=__doc__)
    parser.add_argument("--mbps", type=float, default=400)
    parser.add_argument("--chunk-bytes", type=int, default=5_000_000)
    parser.add_argument("--movers", type=int, nargs=4, default=[1] * 4, help="at each site of the chain")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--folder", type=Path, help="for the logs")
    options = parser.parse_args()
    rate_bps, dice, over = int(options.mbps * 1e6), random.Random(options.seed), threading.Event()
    links = tuple(Link(a, b, rate_bps) for a, b in pairwise(SITES))
    topology = Topology(tuple(Site(name, relay=name == "relay") for name in SITES), links)
    settings = Settings(slot_s=10, chunk_bytes=options.chunk_bytes)
    movers = dict(zip(SITES, options.movers, strict=True))
    with Lab(topology, settings, options.folder, controllers=1, members=1, movers=movers, shaped=False) as lab:
        root, max_bytes = lab.layout.root("a"), min(2 * 10**8, rate_bps // 4)
        trees = [write_tree(root / name, files) for name, files in plain_trees(options.chunk_bytes, max_bytes, dice)]
        trees.append(write_oddities(root / "oddities"))
        lab.start()
        with ThreadPoolExecutor(1 + len(trees) // 2) as threads:
            striker = threads.submit(strike, lab, dice, over.is_set if options.faults else lambda: True)
            try:
                found = list(threads.map(lambda tree: carry(lab, tree, options.faults), trees))
            finally:
                over.set()
            striker.result()
        lab.raise_if_crashed()
    for tree, wrong in zip(trees, found, strict=True):
        print(*(f"WRONG {tree.name} {each}\n" for each in wrong), sep="", end="")
    print(f"{sum(map(bool, found))} of {len(trees)} trees went wrong")
    return int(any(found))


if __name__ == "__main__":
    sys.exit(main())
