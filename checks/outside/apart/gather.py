"""Puts the machines' evidence together into the same record that one machine gives."""

import json
from bisect import bisect
from pathlib import Path

import msgspec

from checks.outside.apart.confirm import confirm
from checks.outside.apart.evidence import Appeared, Beat, Ended, Exited, Gone, Hashed, Notebook, Started
from checks.outside.apart.kit import Kit
from checks.outside.apart.player import BEAT_S
from checks.outside.apart.programme import MACHINES, SITES, USERS
from checks.outside.receipts import add_receipts
from checks.outside.record import NEVER_S, RELAYS, Look, Record, Sample, Stay
from checks.outside.trees import folder_name


def gather(kit: Kit, pieces: Path) -> Record:
    record = msgspec.json.decode((pieces / USERS / "record.json").read_bytes(), type=Record)
    notebooks = {name: Notebook(pieces / name) for name in MACHINES}
    zero_s = notebooks[USERS].read(Started)[0].at_s
    for number, strike in enumerate(kit.programme.strikes):
        faults = confirm(number, strike, zero_s, notebooks)
        record.faults += faults
        record.unconfirmed += [f"{f.kind} {'+'.join(f.targets)} at {strike.at_s:.0f}s" for f in faults if not f.proof]
    record.faults.sort(key=lambda fault: fault.start_s)
    for name in MACHINES[1:]:
        record.crashed += [f"{name} ({each.how})" for each in notebooks[name].read(Exited)]
    record.left_bytes = {name: notebooks[name].read(Ended)[0].stored_bytes for name in RELAYS}
    record.samples = _samples({site: notebooks[site].read(Beat) for site in SITES}, zero_s)
    published = [ask.body["dataset"] for ask in record.asks if ask.purpose == "publish" and ask.status == 200]
    ids = {folder_name(dataset): dataset["id"] for dataset in published}
    originals = {each.folder: each for site in SITES for each in notebooks[site].read(Hashed) if each.why == "original"}
    for site in SITES:
        _add_stays(record, site, notebooks[site], ids)
        _add_looks(record, site, notebooks[site], ids, originals)
        lines = (pieces / site / "record.jsonl").read_text().splitlines()
        add_receipts(record, site, (json.loads(line) for line in lines))
    return record


def _add_stays(record: Record, site: str, notebook: Notebook, ids: dict[str, str]) -> None:
    gone = notebook.read(Gone)
    for came in notebook.read(Appeared):
        gone_s = next((each.at_s for each in gone if each.folder == came.folder and each.at_s > came.at_s), NEVER_S)
        record.stays.append(Stay(ids.get(came.folder, came.folder), site, came.absent_s, came.at_s, gone_s))


def _add_looks(
    record: Record, site: str, notebook: Notebook, ids: dict[str, str], originals: dict[str, Hashed]
) -> None:
    for found in (each for each in notebook.read(Hashed) if each.why != "original"):
        original, difference = originals[found.folder.partition("@")[0]], ""
        if found.entries < original.entries:
            difference = f"{original.entries - found.entries} of {original.entries} entries are missing"
        elif found.digest != original.digest:
            difference = "it differs from the original"
        request = None if found.why in ("appeared", "restarted") else found.why
        look = Look(ids.get(found.folder, found.folder), site, request, found.at_s, found.end_s, difference)
        (record.last_looks if found.why == "restarted" else record.looks).append(look)


def _samples(beats: dict[str, list[Beat]], zero_s: float) -> list[Sample]:
    """The sites read their counters within milliseconds of each other. While a site is off, its are interpolated."""
    end_s, samples = min(each[-1].at_s for each in beats.values()), []
    for tick in range(int(zero_s / BEAT_S), int(end_s / BEAT_S)):
        sample = Sample(tick * BEAT_S, 0.0, {})
        for site, own in beats.items():
            index = max(1, bisect(own, sample.at_s, key=lambda beat: beat.at_s))
            before, after = own[index - 1 : index + 1]
            share = (sample.at_s - before.at_s) / (after.at_s - before.at_s)
            for to, count in before.sent_bytes.items():
                sample.sent_bytes[site + to] = round(count + share * (after.sent_bytes[to] - count))
            sample.load, sample.took_s = max(sample.load, after.load), max(sample.took_s, after.took_s)
        samples.append(sample)
    return samples
