"""Traffic like `thousand`'s, for a run of about twenty minutes: `python -m bench.fleet.scenario SITES > fleet.json`.

It is meant for a speed-up of 10, where a slot lasts 30 s. Sizes, fan-outs, hot sources and the backbone are
`thousand`'s. Deadlines are cut to fall within the run, and a burst on the hour still takes 20 real seconds.
"""

import argparse
import json
import random
from typing import Any

from bench.scenarios import CITIES, DAY, HOUR, backbone, halvorsen, pareto, thousand_sites, traffic

SPEEDUP = 10
BURST_S = 20
TAIL_S = 0.6 * HOUR
"""The last deadline is this long after the last arrival."""


def network(sites: int, gbps: float) -> dict[str, Any]:
    """The first so many of `thousand`'s sites, with its trunks, its links for each site and its share of relays."""
    places = {site["name"]: (site["lat"], site["lon"]) for site in thousand_sites()["sites"][:sites]}
    trunks = [(link["a"] + n, link["b"] + n) for link in halvorsen()["links"] for n in ("", "0", "1", "2")]
    trunks = [pair for pair in trunks if places.keys() >= set(pair)]
    relays = set(list(places)[round(0.6 * sites) :])
    links = max(round(3.25 * sites), len(trunks) + sites * (sites > len(CITIES)))
    result: dict[str, Any] = backbone(places, links, trunks, gbps, relays)
    return result


def scenario(sites: int, requests: int, minutes: float, gbps: float, seed: int) -> dict[str, Any]:
    """Sizes shrink with the links, so `gbps` changes the bytes and leaves the number of chunks as it is."""
    rng, span_s = random.Random(f"fleet/{seed}"), minutes * 60 * SPEEDUP
    made = traffic(
        rng,
        network(sites, gbps),
        (requests - 0.5) * DAY / span_s,
        span_s / DAY,
        lambda: pareto(rng, 2, 200, 1.3) * gbps / 100,
        lambda: pareto(rng, 5, 31, 0.6),
        lambda: pareto(rng, 1, 24, -0.5),
    )
    for request in made["requests"]:
        if (past_hour_s := request["at_s"] % HOUR) <= BURST_S:
            request["at_s"] = round(request["at_s"] + past_hour_s * (SPEEDUP - 1), 1)
        hours = (request["deadline_s"] - request["at_s"]) / HOUR
        due_s = request["at_s"] + (1 + (hours - 1) / 23) * HOUR  # 1 to 24 hours become 1 to 2
        request["deadline_s"] = round(min(due_s, span_s + TAIL_S), 1)
    made["requests"].sort(key=lambda request: request["at_s"])
    return {"name": f"fleet-{sites}", "slot_s": 300, **made}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sites", type=int, help="relays included; at most 1000")
    parser.add_argument("--requests", type=int, default=600)
    parser.add_argument("--minutes", type=float, default=15.2, help="of arrivals, in real time")
    parser.add_argument("--gbps", type=float, default=100, help="of each link; 100 becomes 10 Mbit/s")
    parser.add_argument("--seed", type=int, default=1)
    print(json.dumps(scenario(**vars(parser.parse_args()))))


if __name__ == "__main__":
    main()
