from pathlib import Path

import pytest

from duecast.lab.records import Line, append_line, clock_line, read_record, whole_schedules
from duecast.model.settings import Settings


@pytest.mark.parametrize("jump_s", [300, -300])
def test_a_date_that_is_set_between_two_readings_of_the_clock_moves_nothing(tmp_path: Path, jump_s: int) -> None:
    record = tmp_path / "record.jsonl"
    append_line(record, {"event": "clock", "t": 1002, "offset_s": 2, "error_s": 0})
    append_line(record, {"event": "transfer", "t": 1002.25, "start": 1002})
    append_line(record, {"event": "transfer", "t": 1002.75 + jump_s, "start": 1002.5 + jump_s})
    append_line(record, {"event": "clock", "t": 1003 + jump_s, "offset_s": 2 + jump_s, "error_s": 0})
    append_line(record, {"event": "complete", "t": 1003.5 + jump_s})
    assert [(line.get("start"), line["t"]) for line in read_record(record)] == [
        (1000, 1000.25),
        (1000.5, 1000.75),
        (None, 1001.5),
    ]


def test_a_line_that_a_power_loss_cut_short_is_left_out(tmp_path: Path) -> None:
    record = tmp_path / "record.jsonl"
    record.write_text('{"event":"orders","t":1}\n{"event":"tran\n{"event":"holds","t":2}\n{"ev')
    assert [line["event"] for line in read_record(record)] == ["orders", "holds"]


def scheduled(t: float, slot: int, size_bytes: int) -> Line:
    return {"event": "scheduled", "t": t, "from": "a", "slot": slot, "bytes": size_bytes}


def test_a_restart_does_not_erase_what_a_link_carried_earlier_in_the_slot() -> None:
    record = [
        scheduled(10, 1, 900),
        {"event": "transfer", "t": 15, "from": "a", "bytes": 500},
        {"event": "holds", "t": 17},
        scheduled(18, 1, 200),
        scheduled(20, 2, 900),
    ]
    mended = whole_schedules(record, Settings(slot_s=10))
    assert [(line["slot"], line["bytes"]) for line in mended] == [(1, 900), (1, 700), (2, 900)]


def test_a_schedule_for_the_wrong_slot_reaches_the_judges() -> None:
    record = [scheduled(17, 54, 10**9), scheduled(18, 1, 200)]
    assert list(whole_schedules(record, Settings(slot_s=10))) == record


def test_a_line_goes_by_the_surer_of_the_readings_around_it(tmp_path: Path) -> None:
    record = tmp_path / "record.jsonl"
    for t, offset_s, error_s in (10, 0.5, 0.25), (11, 0.25, 0.001), (12, 0.75, 0.5):
        append_line(record, {"event": "clock", "t": t, "offset_s": offset_s, "error_s": error_s})
        append_line(record, {"event": "orders", "t": t + 0.5})
    assert [line["t"] for line in read_record(record)] == [10.25, 11.25, 11.75]


def test_a_pause_between_reading_the_two_clocks_does_not_shift_the_offset() -> None:
    instants_s = iter([1000.0] + [1000.004] * 8)
    line = clock_line(lambda: next(instants_s), lambda: next(instants_s) + 2, error_s=0.001)
    assert line["offset_s"] == pytest.approx(2, abs=1e-6)
