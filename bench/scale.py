"""The two largest runs that one machine can hold, with real movers and real bytes. Each is audited.

    python -m bench.scale thousand RUN   # 1,000 movers; at the peak a relay, a link and the leader fail
    python -m bench.scale crowd RUN      # 40 movers, over 2,000 requests active; at the peak the leader fails

One machine cannot move what a thousand would, so links are thinner than in other labs, and datasets smaller still.
With a thousand movers saving to one disk, put RUN on a tmpfs such as /dev/shm.
"""

import argparse
import itertools
import random
from collections import Counter
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from bench import scenarios
from bench.targets import describe_run
from duecast.audit import audit_run
from duecast.audit.run import RunFolder
from duecast.cli.audit import print_report
from duecast.lab import guide
from duecast.lab.replay import player
from duecast.lab.scale import Miniature
from duecast.model.dataset import Dataset
from duecast.model.scenario import Fault, Scenario
from duecast.model.units import TB
from duecast.planner.admission import admit
from duecast.planner.planner import Planner
from duecast.planner.plans import Promise

SLOT_S, SPEEDUP, MINUTE_S = 300, 10, 60
generator: Any = scenarios  # it has no types


def backbone(sites: int) -> Any:
    """The first sites of `thousand`, joined in the same way: 40 give Halvorsen's backbone, and 1,000 its own."""
    listed = generator.thousand_sites()["sites"][:sites]
    places = {site["name"]: (site["lat"], site["lon"]) for site in listed}
    layers = itertools.product(generator.halvorsen()["links"], ("", "0", "1", "2"))
    trunks = [(link["a"] + n, link["b"] + n) for link, n in layers if link["a"] + n in places]
    relays = set(list(places)[max(40, sites * 3 // 5) :])
    return generator.backbone(places, sites * 13 // 4, trunks, relays=relays)


def like_thousand(sites: int, requests: int, minutes: float, due_hours: tuple[float, float], seed: int) -> Scenario:
    """`thousand`'s sizes, destinations and bursts on the hour. The first hour begins two slots into the run."""
    dice, days = random.Random(seed), minutes / 24 / 60
    traffic = generator.traffic(
        dice, backbone(sites), requests / days, days, lambda: generator.pareto(dice, 2, 200, 1.3),
        lambda: generator.pareto(dice, 5, 31, 0.6), lambda: generator.pareto(dice, *due_hours, -0.5),
    )  # fmt: skip
    scenario = msgspec.convert(traffic | {"name": f"like-thousand-{sites}", "slot_s": SLOT_S}, Scenario)
    times_s = [(request.at_s + 2 * SLOT_S) % (minutes * MINUTE_S) for request in scenario.requests]
    moved = (
        replace(request, at_s=round(at_s, 1), deadline_s=round(at_s + request.deadline_s - request.at_s, 1))
        for request, at_s in zip(scenario.requests, times_s, strict=True)
    )
    return replace(scenario, requests=tuple(sorted(moved, key=lambda request: request.at_s)))


def shrunk(scenario: Scenario, links_by: float, sizes_by: float) -> Scenario:
    links = tuple(replace(link, gbps=link.gbps / links_by) for link in scenario.links)
    requests = tuple(replace(request, size_tb=round(request.size_tb / sizes_by, 6)) for request in scenario.requests)
    return replace(scenario, links=links, requests=requests)


def with_three_faults(scenario: Scenario, at_s: float) -> Scenario:
    """They hit the relay and the link that carry most in the plans for the two slots before."""
    settings = scenario.settings()
    planner, chunks = Planner(scenario.topology(), settings, at_s), Counter[int]()
    number, ends = planner.backbone.site, planner.backbone.ends
    for request in (each for each in scenario.requests if at_s - 2 * SLOT_S <= each.at_s < at_s):
        dataset = Dataset(request.id, request.id, round(request.size_tb * TB), settings.chunk_bytes)
        planner.holdings[dataset.id] = {number[request.source]: dataset.whole}
        wanted = frozenset(number[site] for site in request.destinations)
        admit(planner, promise := Promise(request.id, dataset, wanted, settings.round_at(request.deadline_s)))
        chunks.update({link: booked.bit_count() for link, booked in promise.plan.routes.items()})
    relays = {site.name for site in scenario.sites if site.relay}
    relay = next(ends[link][1] for link, _ in chunks.most_common() if ends[link][1] in relays)
    a, b = next(ends[link] for link, _ in chunks.most_common() if relay not in ends[link])
    loss = Fault(at_s, "link_capacity", a=a, b=b, gbps=0.6 * scenario.links[0].gbps)
    return replace(scenario, faults=(Fault(at_s, "site_down", site=relay), loss, Fault(at_s + 20, "controller_crash")))


def thousand(seed: int) -> Scenario:
    scenario = shrunk(like_thousand(1000, 500, 35, (0.5, 1), seed), links_by=20, sizes_by=200)
    return with_three_faults(scenario, at_s=22 * MINUTE_S)


def crowd(seed: int) -> Scenario:
    """`crowd`'s requests, all within ten minutes. They are so many that the links take a while to carry them."""
    traffic = generator.crowd(random.Random(seed), count=3200)
    scenario = msgspec.convert(traffic | {"name": "crowd", "slot_s": SLOT_S}, Scenario)
    sooner = (replace(each, at_s=each.at_s / 6, deadline_s=each.deadline_s / 6) for each in scenario.requests)
    scenario = replace(scenario, requests=tuple(sooner), faults=(Fault(9.5 * MINUTE_S, "controller_crash"),))
    return shrunk(scenario, links_by=20, sizes_by=300)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("name", choices=("thousand", "crowd"))
    parser.add_argument("run", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    miniature = Miniature({"thousand": thousand, "crowd": crowd}[given.name](given.seed), SPEEDUP)
    folder = player.prepare(miniature, run := RunFolder(given.run))
    with guide.started(miniature.topology(), miniature.settings(), folder, shaped=True) as lab:
        player.replay(lab, miniature, run, report=print)
    print(describe_run(run, folder))
    print_report(audit_run(run.path))


if __name__ == "__main__":
    main()
