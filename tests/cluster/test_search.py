"""A short run of the search for broken promises. `duecast lab search 1-200` is the long one."""

from pathlib import Path

import pytest

from duecast.lab.search.report import print_summary, total
from duecast.lab.search.trial import run_trial
from duecast.lab.search.workload import draw_workload

pytestmark = pytest.mark.cluster


def test_with_no_fault_nothing_is_late_and_most_is_accepted(tmp_path: Path) -> None:
    verdict = run_trial(draw_workload(1, short=True), tmp_path / "seed-1")
    print_summary([verdict])

    assert not verdict.failures
    intake = total(verdict.intake.values())
    assert intake.accepted >= intake.requests / 2
    assert intake.on_time_bytes >= intake.asked_bytes / 2
    never_kept = {kind for kind, each in verdict.intake.items() if not each.on_time_destinations}
    assert never_kept <= {"tight", "cancelled"}
