"""What a standby must have in common with its leader."""

from collections import Counter

import msgspec

from duecast.controller.state_machine import Core
from duecast.model.chunks import Chunks


def replicated_state(core: Core) -> dict[str, object]:
    """All that follows from the ledger. Take a leader's just after a drain, when it has nothing unsaved."""
    planner, requests, catalogue, sites = core.planner, core._requests, core._catalogue, core._sites
    names = range(len(planner.backbone.names))
    duties = core._orders._duties
    return {
        "requests": [msgspec.to_builtins(record) for record in requests.by_id.values()],
        "keys": {key: record.id for key, record in requests.by_key.items()},
        "active": {
            dataset: [record.id for record in records] for dataset, records in requests.active.items() if records
        },
        "quotas": (+Counter(requests.owed_bytes), +Counter(requests.active_count)),
        "promises": {
            id_: (
                each.destinations,
                each.end_round,
                each.plan.served,
                each.plan.bookings.tolist(),
                each.plan.work.tolist(),
            )
            for id_, each in planner.promises.items()
        },
        "datasets": {id_: msgspec.to_builtins(record) for id_, record in catalogue.by_id.items()},
        "pinned": set(sites.pinned),
        "removals": [set(sites[site].removals) for site in names],
        "rosters": {site: roster.members for site, roster in core._rosters.by_site.items()},
        "shares": {link: split.shares for link, split in core._pairs._splits.items()},
        "down": set(planner.down),
        "links": [core._capacity.record(link) for link in range(planner.timetable.links)],
        "duties": [{dataset: duty for dataset, duty in duties[site].items() if duty.promises} for site in names],
    }


def differences(one: dict[str, object], other: dict[str, object]) -> dict[str, tuple[object, object]]:
    return {part: (one[part], other[part]) for part in one if one[part] != other[part]}


def believed_holdings(core: Core, name: str) -> dict[str, Chunks | None]:
    """What the site is thought to hold of each dataset in the catalogue. None for one that it is to remove."""
    site = core.planner.backbone.site[name]
    state, holdings = core._sites[site], core.planner.holdings
    return {
        id_: None if id_ in state.removals else holdings.get(id_, {}).get(site, 0) | state.loose.get(id_, 0)
        for id_ in core._catalogue.by_id
    }
