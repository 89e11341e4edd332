"""Sites with several movers, on separate machines that share a real file system. See docs/several-movers.md.

python -m bench.machines kit KIT SHARED CONTROLLER MBIT CHUNK_MB SLOT_S SITE=HOST,HOST ...
python -m bench.machines carry KIT SOURCE DESTINATION SIZE_MB FILES RUNS
python -m bench.machines load KIT SOURCE DESTINATION SIZE_MB EVERY_S WITHIN_S COPIES

`kit` chains the sites by links of MBIT for each mover of the smaller end. The others run where SHARED is mounted.
`carry` times one copy with no pressing deadline. `load` asks for copies both ways while you strike the machines.
Both hash every replica with SHA-256, through the file system, and fail if one is late or wrong.
"""

import hashlib
import itertools
import random
import secrets
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomli_w

from duecast.audit.trees import digest_tree
from duecast.client import Client
from duecast.config import load_cluster
from duecast.model.api import RequestView, Submission
from duecast.net.certificates import issue

MB = 10**6


def kit(folder: Path, shared: str, controller: str, mbit: str, chunk_mb: str, slot_s: str, *sites: str) -> None:
    machines, token = {site.split("=")[0]: site.split("=")[1].split(",") for site in sites}, secrets.token_hex(16)
    member = {"address": f"{controller}:7402", "peer_address": f"{controller}:7403", "store": "ledger"}
    file = {
        "controllers": [{"name": "controller", "address": f"{controller}:7400"}],
        "ledger": {"members": [{"name": "member"} | member]},
        "sites": [
            {"name": site, "address": f"{hosts[0]}:7401", "store": f"{shared}/{site}", "roots": [f"{shared}/data"]}
            | {"movers": [{"name": f"{site}-{n}", "address": f"{host}:7401"} for n, host in enumerate(hosts[1:], 2)]}
            for site, hosts in machines.items()
        ],
        "links": [
            {"a": a, "b": b, "rate": f"{int(mbit) * min(len(machines[a]), len(machines[b]))}Mbps"}
            for a, b in itertools.pairwise(machines)
        ],
        "tokens": [{"name": "bench", "role": "admin", "sha256": hashlib.sha256(token.encode()).hexdigest()}],
        "settings": {"slot": f"{slot_s}s", "chunk": f"{chunk_mb}MB"},
    }
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "cluster.toml").write_text(tomli_w.dumps(file))
    (folder / "token").write_text(token)
    issue(load_cluster(folder / "cluster.toml"))


class Bench:
    def __init__(self, folder: Path) -> None:
        self.cluster = load_cluster(folder / "cluster.toml")
        self.client = Client.from_cluster(self.cluster, (folder / "token").read_text())

    def lay_out(self, site: str, name: str, size_mb: int, files: int) -> tuple[Path, str]:
        """Returns the tree and its digest. One that an earlier run has left is used again."""
        tree = Path(self.cluster.sites[site].roots[0]) / f"{name}-{size_mb}-{files}"
        digest, block = tree.with_suffix(".sha256"), random.randbytes(MB + 16)
        if not digest.exists():
            tree.mkdir(parents=True, exist_ok=True)
            for number in range(files):
                with (tree / str(number)).open("wb") as file:
                    file.writelines(random.randbytes(16) + block[16:MB] for _ in range(size_mb // files))
            digest.write_text(digest_tree(tree))
        return tree, digest.read_text()

    def judge(self, view: RequestView, digest: str) -> str:
        """`kept`, `late` or `WRONG`."""
        (destination,) = view.destinations
        replica = Path(self.cluster.sites[destination.site].store) / "replicas" / view.dataset.folder
        if digest_tree(replica) != digest:
            return "WRONG"
        self.client.remove_replica(view.dataset.id, destination.site)
        return "kept" if view.state == "complete" else "late"

    def carry(self, source: str, target: str, size_mb: int, files: int, runs: int) -> list[str]:
        (tree, digest), verdicts = self.lay_out(source, source, size_mb, files), []
        start_s = time.monotonic()
        dataset = self.client.publish(source, tree)
        print(f"published {dataset.chunks} chunks at {8 * size_mb / (time.monotonic() - start_s):.0f} Mbit/s")
        for _ in range(runs):
            start_s = time.monotonic()
            view = self.client.submit(Submission(dataset=dataset.id, destinations=(target,), within_s=1800))
            assert view.promised, view.refusal
            while view.destinations[0].verified_bytes < dataset.size_bytes:
                time.sleep(0.1)
                view = self.client.get(view.id)
            carried_s = time.monotonic() - start_s
            view = self.client.wait(view, 1800, stop_on_miss=False)
            print(f"carried {8 * dataset.size_bytes / MB / carried_s:.0f} Mbit/s in {carried_s:.1f} s", end=", ")
            print(f"landed after {time.monotonic() - start_s:.1f} s")
            verdicts.append(self.judge(view, digest))
            while target in self.client.dataset(dataset.id).replicas:
                time.sleep(1)
        return verdicts

    def load(self, a: str, b: str, size_mb: int, every_s: int, within_s: int, copies: int) -> list[str]:
        def one(number: int) -> str:
            source, target = (b, a) if number % 2 else (a, b)
            tree, digest = self.lay_out(source, f"{secrets.token_hex(4)}", size_mb, 1 + number % 5)
            dataset = self.client.publish(source, tree)
            view = self.client.submit(Submission(dataset=dataset.id, destinations=(target,), within_s=within_s))
            if not view.promised:
                return "refused"
            view = self.client.wait(view, 600, stop_on_miss=False)
            assert view.promised
            spare_s = (view.promised - (view.destinations[0].completed or view.promised)).total_seconds()
            print(f"{view.submitted:%T} {view.id} to {target}: {view.state}, with {spare_s:.0f} s to spare")
            return self.judge(view, digest)

        since_s = time.time()
        with ThreadPoolExecutor(copies) as pool:
            outcomes = []
            for number in range(copies):
                outcomes.append(pool.submit(one, number))
                time.sleep(every_s)
        for event in self.client.events(since_s=since_s):
            print(event)
        return [repr(each.exception()) if each.exception() else each.result() for each in outcomes]


def main(verb: str, folder: str, *rest: str) -> None:
    if verb == "kit":
        return kit(Path(folder), *rest)
    bench = Bench(Path(folder))
    with bench.client:
        verdicts = getattr(bench, verb)(*rest[:2], *map(int, rest[2:]))
    print({verdict: verdicts.count(verdict) for verdict in verdicts})
    sys.exit(bool(set(verdicts) - {"kept", "refused"}))


if __name__ == "__main__":
    main(*sys.argv[1:])
