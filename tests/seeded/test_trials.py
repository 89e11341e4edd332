"""The first few hundred seeds, and the proof that they would notice a bug."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.seeded.bugs import BUGS, Bug
from tests.seeded.faults import STORAGE
from tests.seeded.machines import MACHINES
from tests.seeded.trial import run_trial, run_trials

SEEDS = range(300)
MUST_HAPPEN = (
    *("on time", "missed", "refused", "offer taken", "cancelled", "repaired", "on_track", "replica deleted"),
    *("chunk resumed", "deadline check", "capacity_measured", "declared loss", "hidden loss", "partition"),
    *("struck in a replan", "struck between orders", "commit lost", "commit unacknowledged", "deposed"),
    *("mover killed", "mover frozen", "old disk", "empty disk", "disk full", "damage found"),
    *("warm takeover", "cold takeover"),
    *("message lost", "message late", "message repeated"),
)


def test_every_promise_holds_and_the_cluster_converges() -> None:
    """To see what went wrong: python -m tests.seeded --seed N"""
    failures, counts = run_trials(SEEDS, jobs=min(4, os.cpu_count() or 1))
    assert not failures
    assert not [kind for kind in MUST_HAPPEN if not counts[kind]]


def test_every_promise_holds_with_failing_syncs_short_files_and_full_disks() -> None:
    """To see what went wrong: python -m tests.seeded --fault storage --seed N"""
    failures, counts = run_trials(range(80), min(4, os.cpu_count() or 1), STORAGE)
    assert not failures
    assert all(counts[kind] for kind in ("sync failed", "write failed", "landing failed", "file shortened"))


def test_every_promise_holds_with_several_machines_at_a_site() -> None:
    """To see what went wrong: python -m tests.seeded --fault machines --seed N"""
    failures, counts = run_trials(range(60), min(4, os.cpu_count() or 1), MACHINES)
    assert not failures
    assert all(
        counts[kind] for kind in ("mover away", "mover left out", "machine cut off", "mover frozen", "leader killed")
    )
    assert counts["asked twice"] < counts["asked once"] / 500


def test_a_seed_tells_the_same_story_in_another_process() -> None:
    script = "from tests.seeded.trial import run_trial; print(*(run_trial(seed).digest for seed in range(10)))"
    environment, root = os.environ | {"PYTHONHASHSEED": "1"}, Path(__file__).parents[2]
    printed = subprocess.check_output([sys.executable, "-c", script], env=environment, cwd=root, text=True)
    assert printed.split() == [run_trial(seed).digest for seed in range(10)]


@pytest.mark.parametrize("bug", BUGS.values(), ids=BUGS)
def test_a_planted_bug_is_noticed(bug: Bug, monkeypatch: pytest.MonkeyPatch) -> None:
    real = getattr(bug.owner, bug.method)
    monkeypatch.setattr(bug.owner, bug.method, lambda *args, **options: bug.wrapper(real, *args, **options))
    expected = tuple(f"Broken: {promise}:" for promise in bug.noticed_by)
    assert any((run_trial(seed, bug.only_fault).failure or "").startswith(expected) for seed in SEEDS)
