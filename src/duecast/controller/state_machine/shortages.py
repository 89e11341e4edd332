"""The words for a no that a site causes: which site, which of its resources, and by how much."""

import numpy as np

from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict
from duecast.model.resources import DATASET_INODES, Footprint
from duecast.model.units import format_duration, format_size, format_time
from duecast.planner.admission.cuts import narrow_cuts
from duecast.planner.booking import serve
from duecast.planner.graph.steiner import hops_from
from duecast.planner.state import Planner
from duecast.planner.timetable.disks import BYTES, INODES
from duecast.planner.timetable.plans import STEPS_PER_ROUND, Promise

MAX_UNREPORTED_PUBLISHES = 16
"""So many may be under way at a site before its free space shows any of them."""


def lacks_space(planner: Planner, dataset: Dataset, site: int) -> str | None:
    """Why the site's disk cannot take the dataset, if it cannot."""
    if not planner.disks.are_limited:
        return None
    needed, name = planner.disks.to_land(site, dataset), planner.backbone.names[site]
    room = [max(0, each) for each in planner.disks.room()[site].tolist()]
    if needed.size_bytes > room[BYTES]:
        return (
            f"site {name} has room for {format_size(room[BYTES])} more, and this needs {format_size(needed.size_bytes)}"
        )
    if needed.inodes > room[INODES]:
        return f"site {name} has room for {room[INODES]:,} more files (inodes), and this needs {needed.inodes:,}"
    return None


def check_space_to_publish(planner: Planner, site: int) -> None:
    """A mover keeps a listing and a manifest for all that it publishes, which must not take what promises count on."""
    room, free = planner.disks.room()[site].tolist(), planner.disks.free[site]
    needed = Footprint(0, MAX_UNREPORTED_PUBLISHES * DATASET_INODES).on(planner.disks.block_bytes[site])
    if room != list(free) and (room[BYTES] < needed.size_bytes or room[INODES] < needed.inodes):
        name = planner.backbone.names[site]
        raise Conflict(
            f"site {name} needs what is left of its store for promised copies; publish once they have landed"
        )


def lacks_time(planner: Planner, promise: Promise, deadline_s: float) -> str | None:
    """Why the local work of some site is in the way of a promise that has no plan, if it seems to be."""
    site_time, dataset, by = planner.site_time, promise.dataset, format_time(deadline_s)
    first_step, names = planner.first_step, planner.backbone.names

    def shortage(site: int, shares: int, end_step: int, task: str) -> str:
        free_s, needed_s = (
            site_time.seconds(site_time.free_for(site, shares, first_step, end_step)),
            site_time.seconds(shares),
        )
        return f"site {names[site]} needs {_duration(needed_s)} to {task}, and has {_duration(free_s)} free by {by}"

    def landing(site: int) -> str:
        task = "check its replica" if dataset.id in planner.landed[site] else "put the files in place"
        return shortage(site, planner.landing_shares(dataset, site), promise.end_step, task)

    if not site_time.limited:
        return None
    with planner.draft():
        if busy := serve(planner, promise, promise.destinations):
            return landing(min(busy))
        arrival_round, slowest = min((promise.arrival_round(site), site) for site in promise.destinations)
    if narrow_cuts(planner, promise, planner.window(promise.end_round), dataset.whole):
        return None
    if arrival_round < promise.end_round:
        return f"no plan was found: {landing(slowest)}, which leaves too little time to send it"
    # A sender must be done a round earlier for each further hop.
    backbone, holders = planner.backbone, sorted(planner.holdings[dataset.id])
    hops = hops_from(backbone.graph, np.ones(planner.timetable.links), backbone.mask(holders))[
        list(promise.destinations)
    ]
    end_step = (promise.end_round + 1 - max(1, int(hops.max()))) * STEPS_PER_ROUND
    for site in holders:
        shares = planner.sending_shares(dataset, site)
        if shares > site_time.free_for(site, shares, first_step, end_step):
            return shortage(site, shares, end_step, "read and send the files")
    if (
        busy_relays := site_time.too_busy_to_relay(first_step, promise.end_round * STEPS_PER_ROUND)
        .nonzero()[0]
        .tolist()
    ):
        return f"no plan was found, and site {names[busy_relays[0]]} has no time to relay anything more by {by}"
    return None


def _duration(duration_s: float) -> str:
    return format_duration(duration_s) if duration_s >= 1 else f"{duration_s * 1000:.0f} ms"
