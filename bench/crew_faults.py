"""Random, overlapping faults of movers, on four sites that have 1, 2, 3 and 4. See journal/several-movers.md.

python -m bench.crew_faults [SEED] [SECONDS]

Every site sends to all the others throughout, over wires that are twice as fast as declared. Each site always keeps one
mover, so no promise may break. With SEED 0 there are no faults.
"""

import itertools
import random
import sys
import time
from collections import Counter

from duecast.audit.trees import digest_tree
from duecast.lab import Lab
from duecast.model.api import RequestView
from tests.cluster.fixtures import RATE_BPS, SETTINGS, SQUARE
from tests.cluster.test_several_movers import Counters
from tests.cluster.witness import MB, ask, promised_s, recorded

MOVERS = {"a": 1, "b": 2, "c": 3, "d": 4}


def storm(lab: Lab, dice: random.Random | None, until_s: float) -> tuple[list[RequestView], Counter[str]]:
    daemons, views, faults = lab.daemons, list[RequestView](), Counter[str]()
    kinds = (daemons.kill, daemons.start), (daemons.freeze, daemons.wake)
    struck: dict[str, tuple[float, int]] = {}
    for turn in itertools.takewhile(lambda _: struck or time.time() < until_s, itertools.count()):
        for name, (back_s, kind) in list(struck.items()):
            if back_s < time.time():
                kinds[kind][1](name)
                del struck[name]
        if turn % 6 == 0 and time.time() < until_s:
            source = "abcd"[turn // 6 % 4]
            views.append(ask(lab, source, sorted(set("abcd") - {source}), 8 * MB, 40))
        if dice and dice.random() < 0.4 and time.time() < until_s:
            working = [name for name in lab.names.movers(dice.choice("bcd")) if name not in struck]
            if len(working) > 1:
                name, kind = dice.choice(working), dice.randrange(2)
                leads = any(m.name == name and m.state == "leads" for s in lab.client.status().sites for m in s.movers)
                kinds[kind][0](name)
                struck[name] = time.time() + dice.uniform(0.3, 6), kind
                faults[f"{kinds[kind][0].__name__} {'lead' if leads else 'follower'}"] += 1
        time.sleep(0.5)
    return [view for view in views if view.promised], faults


def main(seed: int = 1, seconds: int = 120) -> None:
    with Lab(SQUARE, SETTINGS, movers=MOVERS, controllers=1, members=1) as lab:
        for link in SQUARE.links:
            lab.links.reshape(link.a, link.b, 2 * RATE_BPS)
        lab.start()
        with Counters(lab) as counters:
            views, faults = storm(lab, random.Random(seed) if seed else None, time.time() + seconds)
            for view in views:
                lab.client.wait(view, 120, stop_on_miss=False)
        lab.raise_if_crashed()
        late = wrong = 0
        for view in views:
            original = digest_tree(lab.layout.root(view.source) / view.dataset.name)
            for site in (each.site for each in view.destinations):
                landings = (line["t"] for line in recorded(lab, site, "complete") if line["dataset"] == view.dataset.id)
                late += min(landings) > promised_s(view)
                wrong += digest_tree(lab.layout.replica(site, view.dataset)) != original
        fetched = Counter((s, t["dataset"], t["chunk"]) for s in MOVERS for t in recorded(lab, s, "transfer"))
        print(f"faults: {dict(faults)}\nevents: {dict(Counter(event.kind for event in lab.client.events()))}")
        print(f"{3 * len(views)} destinations promised, {late} late, {wrong} wrong")
        print(f"{len(fetched)} chunks, {fetched.total() - len(fetched)} fetched again")
        ahead_s = max(counters.most_ahead_s(arc) for arc in lab.links.sent_bytes())
        print(f"no link was ever more than {ahead_s:.2f} s ahead of its rate")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
