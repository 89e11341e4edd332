"""Drills that follow the runbooks and the production guide."""

import time

from checks.outside.drills.bench import Bench
from checks.outside.record import SLOT_S, Json

_REJOIN_S = 10.0


def dead_site(bench: Bench) -> None:
    dataset = bench.publish("a", "model", 10_000_000)
    yes = bench.run("submit model --to e --within 2m").body
    time.sleep(SLOT_S / 4)
    bench.lab.daemons.empty_disk("e")
    at_risk = bench.within(SLOT_S / 2, lambda: _destination(bench, yes)["state"] == "at_risk")
    bench.expect("A promise to a dead site is `at_risk` within half a slot", True, at_risk)
    bench.within(SLOT_S / 2, lambda: not all(site["up"] for site in bench.http("GET /v1/status").body["sites"]))
    refusal = bench.run("submit model --to b,e --within 5m").body["refusal"] or {}
    told = [refusal.get("kind"), (refusal.get("offer") or {}).get("destinations")]
    bench.expect("A new request to it is refused, with an offer for the others", ["site_down", ["b"]], told)
    bench.lab.daemons.start("e")
    landed = [bench.run(f"wait {yes['id']}").code, bench.is_right(dataset, "a", "e")]
    bench.expect("Back with an empty disk, it lands the copy in time", [0, True], landed)


def dead_relay(bench: Bench) -> None:
    """Without it, the way from `a` to `e` has four hops."""
    dataset = bench.publish("a", "relayed", 40_000_000)
    yes = bench.run("submit relayed --to e --within 3m").body
    bench.within(SLOT_S, lambda: "r" in _destination(bench, yes)["fed_by"])
    bench.lab.daemons.kill("r")
    time.sleep(SLOT_S / 2)
    before = _destination(bench, yes)["verified_bytes"]
    moving = bench.within(SLOT_S / 2, lambda: _destination(bench, yes)["verified_bytes"] > before)
    bench.expect("Within a slot of a relay's death, its neighbour is fed another way", True, moving)
    landed = [bench.run(f"wait {yes['id']}").code, bench.is_right(dataset, "a", "e")]
    bench.expect("... and lands the copy in time without it", [0, True], landed)
    bench.lab.daemons.start("r")
    time.sleep(SLOT_S)


def rolling_restart(bench: Bench) -> None:
    lab, dataset = bench.lab, bench.publish("a", "release", 60_000_000)
    yes = bench.run("submit release --to b,c,e,f,g --within 90s").body
    leader = bench.http("GET /v1/status").body["leader"]
    for name in *lab.names.members, *lab.names.sites, *sorted(lab.names.controllers, key=lambda name: name == leader):
        _restart(bench, name)
        time.sleep(_REJOIN_S if name in lab.names.members else SLOT_S / 4)
    landed = [bench.run(f"wait {yes['id']}").code, all(bench.is_right(dataset, "a", site) for site in "bcefg")]
    bench.expect("A copy keeps its promise through a rolling restart of every daemon", [0, True], landed)


def _restart(bench: Bench, name: str) -> None:
    bench.lab.daemons.terminate(name)
    bench.within(SLOT_S, lambda: not bench.lab.daemons.running(name))
    bench.lab.daemons.start(name)


def _destination(bench: Bench, yes: Json) -> Json:
    return dict(bench.http(f"GET /v1/requests/{yes['id']}").body["destinations"][0])
