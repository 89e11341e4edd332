"""The two largest runs that one machine can hold, with real movers and real bytes. Each is audited.

    python -m bench.scale thousand RUN   # 1,000 movers; at the peak a relay, a link and the leader fail
    python -m bench.scale crowd RUN      # 40 movers, over 2,000 requests active; at the peak the leader fails

One machine cannot move what a thousand would, so links are thinner than in other labs, and datasets smaller still.
With a thousand movers saving to one disk, put RUN on a tmpfs such as /dev/shm.
"""

import argparse
import os
import random
from collections import Counter
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from bench import scenarios
from bench.fleet import scenario as fleet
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
from duecast.planner.admission.decide import admit
from duecast.planner.budget import Budget
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

SLOT_S, MINUTE_S = 300, 60
generator: Any = scenarios  # it has no types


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
        promise = Promise(request.id, dataset, wanted, settings.round_at(request.deadline_s))
        admit(planner, promise, Budget())
        chunks.update({link: booked.bit_count() for link, booked in promise.plan.routes.items()})
    relays = {site.name for site in scenario.sites if site.relay}
    relay = next(ends[link][1] for link, _ in chunks.most_common() if ends[link][1] in relays)
    a, b = next(ends[link] for link, _ in chunks.most_common() if relay not in ends[link])
    loss = Fault(at_s, "link_capacity", a=a, b=b, gbps=0.6 * scenario.links[0].gbps)
    return replace(scenario, faults=(Fault(at_s, "site_down", site=relay), loss, Fault(at_s + 20, "controller_crash")))


def thousand(seed: int) -> Scenario:
    """The traffic of the run on separate machines, with its 500 requests in a quarter of the time."""
    scenario = msgspec.convert(fleet.scenario(1000, requests=500, minutes=3.5, gbps=100, seed=seed), Scenario)
    return with_three_faults(shrunk(scenario, links_by=20, sizes_by=200), at_s=22 * MINUTE_S)


def crowd(seed: int) -> Scenario:
    """`crowd`'s requests, all within ten minutes. They are so many that the links take a while to carry them."""
    traffic = generator.crowd(random.Random(seed), count=2800)
    scenario = msgspec.convert(traffic | {"name": "crowd", "slot_s": SLOT_S}, Scenario)
    sooner = (replace(each, at_s=each.at_s / 6, deadline_s=each.deadline_s / 6) for each in scenario.requests)
    scenario = replace(scenario, requests=tuple(sooner), faults=(Fault(9.5 * MINUTE_S, "controller_crash"),))
    return shrunk(scenario, links_by=20, sizes_by=500)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("name", choices=("thousand", "crowd"))
    parser.add_argument("run", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    miniature = Miniature({"thousand": thousand, "crowd": crowd}[given.name](given.seed), fleet.SPEEDUP)
    folder = player.prepare(miniature, run := RunFolder(given.run))
    with guide.started(miniature.topology(), miniature.settings(), folder, shaped=True) as lab:
        for site in lab.names.sites:  # the controllers, the ledger and the users would have machines of their own
            os.setpriority(os.PRIO_PGRP, lab.daemons.pid(site), 10)
        player.replay(lab, miniature, run, report=print)
    print(describe_run(run, folder))
    print_report(report := audit_run(run.path))
    raise SystemExit(1 if report.broken else 0)


if __name__ == "__main__":
    main()
