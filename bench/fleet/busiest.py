"""The busiest machines, relays and links, by the gauges: `python -m bench.fleet.busiest FILE --kit KIT [--last S]`."""

import argparse
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from statistics import fmean, median

import msgspec

from bench.fleet.gauge import Reading
from duecast.lab.machines.kit import Kit
from duecast.lab.records import read_lines


def describe(readings: Sequence[Reading], relays: Collection[str]) -> str:
    by_site: defaultdict[str, list[Reading]] = defaultdict(list)
    for reading in readings:
        by_site[reading.site].append(reading)
    links = {
        (site, neighbour): fmean(reading.sent_bps[neighbour] for reading in own) / 1e6
        for site, own in by_site.items()
        for neighbour in own[0].sent_bps
    }
    sent = {site: sum(links[site, neighbour] for neighbour in own[0].sent_bps) for site, own in by_site.items()}
    both_ways = {f"{a}-{b}": mbps + links.get((b, a), 0) for (a, b), mbps in links.items() if a < b}
    return "\n".join(
        (
            f"{len(by_site)} machines sent {sum(sent.values()):.0f} Mbit/s",
            _top("most CPU, %", {site: 100 * max(r.busy for r in own) for site, own in by_site.items()}),
            _top("most stolen, %", {site: 100 * max(r.stolen for r in own) for site, own in by_site.items()}),
            _top("most disk, GB", {site: max(r.disk_bytes for r in own) / 1e9 for site, own in by_site.items()}),
            _top("sites, Mbit/s", sent),
            _top("relays, Mbit/s", {site: mbps for site, mbps in sent.items() if site in relays}),
            _top("links, Mbit/s both ways", both_ways),
        )
    )


def _top(title: str, values: Mapping[str, float]) -> str:
    most = ", ".join(f"{name} {value:.1f}" for name, value in Counter(values).most_common(6))
    return f"{title}: median {median(values.values() or [0]):.1f}; {most}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("readings", type=Path)
    parser.add_argument("--kit", type=Path, required=True)
    parser.add_argument("--last", type=float, default=float("inf"), help="seconds before the newest reading")
    given = parser.parse_args()
    readings = [msgspec.convert(line, Reading) for line in read_lines(given.readings)]
    relays = {site.name for site in Kit(given.kit).miniature.scenario.sites if site.relay}
    print(describe([reading for reading in readings if reading.t >= readings[-1].t - given.last], relays))


if __name__ == "__main__":
    main()
