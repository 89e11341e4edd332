"""One contender, one run, on the 40-site backbone at 10 Mbit/s. See journal/race.md.

python -m bench.race duecast|lax|rclone|swarm|near-swarm one|mix MEGABYTES [SEED]

Hashing at the source is done before the clock starts. Bytes are the kernel's, headers and acknowledgements included.
"""

import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.race.course import SETTINGS, TOPOLOGY, Copy, Finish, draw, since
from bench.race.rivals import GIVE_UP_S, Track, rclone, swarm
from duecast.lab import Lab
from duecast.model.api import Submission
from tests.cluster.witness import promised_s, recorded


def duecast(folder: Path, copies: list[Copy], *, lax: bool) -> Finish:
    """Each copy asks for the earliest promise, or if `lax` for one that is forty times as far off as its limit."""
    with Lab(TOPOLOGY, SETTINGS, folder, controllers=1, members=1) as lab:
        assert not lab.why_not_shaped
        lab.start()
        datasets = [lab.client.publish(copy.source, copy.write(lab.layout.root(copy.source))) for copy in copies]
        before, start_s = lab.links.sent_bytes(), time.time()
        views = [
            lab.client.submit(
                Submission(
                    dataset=dataset.id,
                    destinations=copy.destinations,
                    asap=not lax,
                    within_s=40 * copy.limit_s if lax else None,
                )
            )
            for copy, dataset in zip(copies, datasets, strict=True)
        ]
        print("promised after", ", ".join(f"{promised_s(view) - start_s:.1f} s" for view in views))
        for view in views:
            assert lab.client.wait(view, GIVE_UP_S, stop_on_miss=False).state == "complete"
        sent_bytes = since(before, lab.links.sent_bytes())
        landings = [line for site in lab.names.sites for line in recorded(lab, site, "complete")]
        ends_s = [max(line["t"] for line in landings if line["dataset"] == dataset.id) for dataset in datasets]
        return Finish([end_s - start_s for end_s in ends_s], sent_bytes)


def main(folder: Path, contender: str, kind: str, megabytes: str, seed: str = "1") -> None:
    copies = draw(kind, int(megabytes) * 10**6, int(seed))
    if contender in ("duecast", "lax"):
        finish = duecast(folder, copies, lax=contender == "lax")
    elif contender == "rclone":
        finish = rclone(Track(folder, copies))
    else:
        finish = swarm(Track(folder, copies), near={"swarm": False, "near-swarm": True}[contender])
    print(f"{contender}, {kind}, {megabytes} MB, seed {seed}: {finish.describe(copies)}")


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        main(Path(scratch), *sys.argv[1:])
