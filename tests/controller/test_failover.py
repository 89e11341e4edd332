"""The leader is killed or frozen at every step between deciding and telling, while copies run and requests arrive."""

import itertools
import math
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import get_args

import pytest

from duecast.controller.crash_points import CrashPoint
from duecast.lab import Lab
from duecast.model.api import RequestView, Submission
from duecast.model.protocol import ANSWER_S
from duecast.model.settings import Settings
from tests.cluster.fixtures import RATE_BPS, SQUARE, Labs, eventually, publish_noise
from tests.controller.records import bugs, log_of, record_of

pytestmark = pytest.mark.cluster

SETTINGS = Settings(slot_s=3, chunk_bytes=37_500)
SLOT_BYTES = RATE_BPS / 8 * SETTINGS.slot_s


def keep_submitting(lab: Lab, enough: threading.Event) -> list[RequestView]:
    """Enough to keep the links out of `a` full whenever there is a leader."""
    views = []
    for number in itertools.count():
        dataset = publish_noise(lab, "a", f"data-{number}", 1_500_000)
        began_s = time.monotonic()
        views.append(lab.client.submit(Submission(dataset=dataset.id, destinations=("b", "c", "d"), within_s=30)))
        assert time.monotonic() - began_s < ANSWER_S
        if enough.wait(0.5):
            break
    return views


def has_said_yes_in_this_term(lab: Lab) -> bool:
    return [event.kind for event in lab.client.events() if event.kind in ("leader", "accepted")][-1] == "accepted"


def fail_over(lab: Lab, crash_file: Path, point: CrashPoint, signal: str) -> None:
    eventually(partial(has_said_yes_in_this_term, lab), 2 * ANSWER_S, "a yes from the leader that is to fail")
    before = lab.client.status()
    pid = lab.daemons.pid(before.leader)
    crash_file.with_suffix(".new").write_text(f"{point} {signal}")
    crash_file.with_suffix(".new").rename(crash_file)
    hit = Path(f"{crash_file}.{pid}")
    eventually(hit.exists, 20, f"reaching {point}")
    hit.unlink()
    assert lab.client.status().term > before.term
    if signal == "SIGKILL":
        assert not lab.daemons.running(before.leader)
        lab.daemons.restart(before.leader)
        return

    assert Path(f"/proc/{pid}/stat").read_text().split()[2] == "T"
    woken_s = time.time()
    lab.daemons.wake(before.leader)
    eventually(partial(log_of, lab, before.leader, f"term {before.term} is over"), 10, "the end of the old term")
    time.sleep(2 * SETTINGS.heartbeat_s)
    for site in lab.names.sites:
        assert not [
            line for line in record_of(lab, site, "orders") if line["term"] <= before.term and line["t"] > woken_s
        ]


def fullest_slot_bytes(lab: Lab, since_s: float = 0.0, until_s: float = math.inf) -> int:
    """Of the slots that lie wholly within these times."""
    carried: Counter[tuple[str, str, int]] = Counter()
    for site in lab.names.sites:
        for line in record_of(lab, site, "transfer"):
            slot = SETTINGS.slot_at(line["t"])
            if (
                slot == SETTINGS.slot_at(line["start"])
                and since_s <= slot * SETTINGS.slot_s <= until_s - SETTINGS.slot_s
            ):
                carried[line["from"], site, slot] += line["bytes"]
    return max(carried.values(), default=0)


def assert_no_link_was_overcommitted(lab: Lab) -> None:
    """The links of this lab are not shaped, so nothing but the orders and the movers holds the traffic back."""
    for site in lab.names.sites:
        assert max((line["bytes"] for line in record_of(lab, site, "scheduled")), default=0) <= SLOT_BYTES
        transfers = record_of(lab, site, "transfer")
        assert len({(line["dataset"], line["chunk"]) for line in transfers}) == len(transfers)
    assert fullest_slot_bytes(lab) <= SLOT_BYTES


@pytest.mark.parametrize("signal", ["SIGKILL", "SIGSTOP"])
def test_every_promise_survives_the_leader_at_every_step(
    labs: Labs, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, signal: str
) -> None:
    monkeypatch.setitem(os.environ, "DUECAST_CRASH_FILE", str(crash_file := tmp_path / "crash"))
    lab, enough = labs.start(SQUARE, SETTINGS, shaped=False), threading.Event()
    # The other copies wait for their answers during a failover, so alone they can leave the links half empty.
    large = publish_noise(lab, "a", "backlog", 80_000_000)
    backlog = lab.client.submit(Submission(dataset=large.id, destinations=("b",), within_s=300))
    with ThreadPoolExecutor() as pool:
        load = pool.submit(keep_submitting, lab, enough)
        try:
            began_s = time.time()
            for point in get_args(CrashPoint):
                fail_over(lab, crash_file, point, signal)
        finally:
            enough.set()
        ended_s, answers = time.time(), load.result()
    lab.client.cancel(backlog.id)

    accepted = [view for view in answers if view.promised]
    assert len(accepted) >= len(get_args(CrashPoint))
    for view in accepted:
        ended = lab.client.wait(view, timeout_s=60)
        assert (ended.state, ended.promised) == ("complete", view.promised)
    events = list(lab.client.events())
    assert [event.number for event in events] == list(range(1, len(events) + 1))
    assert [event.request for event in events if event.kind == "accepted"] == [view.id for view in (backlog, *accepted)]
    assert not [event for event in events if event.kind == "will_miss"]
    assert fullest_slot_bytes(lab, began_s, ended_s) > SLOT_BYTES / 2
    assert_no_link_was_overcommitted(lab)
    assert not bugs(lab)
