"""Duecast's race with each site on its own machine, where no mover waits for a core. See journal/race.md.

Make a kit from `src/duecast/lab/halvorsen.json` with `--speedup 30`, and start its daemons and shaping, but no players
(docs/machines.md). Then, in the kit's folder:

python -m bench.race.apart one|mix MEGABYTES SEED SITE    at each site: writes the copies that start there
python -m bench.race.apart one|mix MEGABYTES SEED         anywhere: races them, and removes the replicas
"""

import sys
import time
from pathlib import Path

from bench.race.course import Copy, draw
from duecast.client import Client
from duecast.lab.machines.kit import Kit
from duecast.model.api import Submission

GIVE_UP_S, TIDY_S = 300.0, 3.0


def race(kit: Kit, client: Client, copies: list[Copy]) -> list[float]:
    """How long each took, on the leader's clock, from just before the first was submitted."""
    datasets = [client.publish(copy.source, kit.layout.root(copy.source) / copy.name) for copy in copies]
    start_s = client.now_s()
    views = [
        client.submit(Submission(dataset=dataset.id, destinations=copy.destinations, asap=True))
        for copy, dataset in zip(copies, datasets, strict=True)
    ]
    views = [client.wait(view, GIVE_UP_S, stop_on_miss=False) for view in views]
    assert all(view.state == "complete" for view in views)
    for view in views:
        for destination in view.destinations:
            client.remove_replica(view.dataset.id, destination.site)
    time.sleep(TIDY_S)
    return [max(each.completed.timestamp() for each in view.destinations if each.completed) - start_s for view in views]


def main(kind: str, megabytes: str, seed: str, site: str = "") -> None:
    kit, copies = Kit(Path()), draw(kind, int(megabytes) * 10**6, int(seed))
    copies = [copy._replace(name=f"{kind}-{megabytes}-{seed}-{copy.name}") for copy in copies]
    if site:
        for copy in (copy for copy in copies if copy.source == site):
            copy.write(kit.layout.root(site))
        return
    with Client.from_cluster(kit.cluster, Path("token").read_text()) as client:
        took_s = race(kit, client, copies)
    limit = f"{took_s[0] / copies[0].limit_s:.2f} x the limit of {copies[0].limit_s:.1f} s"
    mean = f"mean {sum(took_s) / len(copies):.1f} s"
    print(f"{kind}, {megabytes} MB, seed {seed}: {max(took_s):.1f} s, {limit if kind == 'one' else mean}")


if __name__ == "__main__":
    main(*sys.argv[1:])
