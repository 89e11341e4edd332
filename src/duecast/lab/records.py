"""Reads what a mover wrote with `--record`.

The lab adds `clock` lines to a record, which say how far ahead the mover's date is from there on. One that has a `t`
was measured at that date, to within `error_s`, and also says something about the lines before it.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeAlias

import msgspec

from duecast.model.settings import Settings

Line: TypeAlias = dict[str, Any]

_JUMP_S = 5.0


def clock_line(now: Callable[[], float], date: Callable[[], float], error_s: float) -> Line:
    """A busy machine may pause between reading one clock and the other, so the closest of a few readings counts."""
    readings = [(now(), date(), now()) for _ in range(3)]
    before_s, date_s, after_s = min(readings, key=lambda reading: abs(reading[2] - reading[0]))
    return {"event": "clock", "t": date_s, "offset_s": date_s - (before_s + after_s) / 2, "error_s": error_s}


def read_record(path: Path) -> Iterator[Line]:
    """Its times are put on the replay's clock, whatever was done to the mover's."""
    offset_s, error_s, waiting = 0.0, math.inf, list[Line]()
    for line in read_lines(path):
        if line["event"] != "clock":
            waiting.append(line)
            continue
        for earlier in waiting:
            yield _moved(earlier, line["offset_s"] if _reaches_back(line, earlier, offset_s, error_s) else offset_s)
        offset_s, error_s, waiting = line["offset_s"], line.get("error_s", 0.0), []
    yield from (_moved(line, offset_s) for line in waiting)


def _reaches_back(reading: Line, earlier: Line, offset_s: float, error_s: float) -> bool:
    """Whether it suits an earlier line better than the reading before that line, which gave this offset and error."""
    if "t" not in reading:
        return False
    if (jump_s := abs(reading["offset_s"] - offset_s)) > _JUMP_S:
        return bool(abs(earlier["t"] - reading["t"]) < jump_s / 2)
    return bool(reading["error_s"] < error_s)


def read_lines(path: Path) -> Iterator[Line]:
    """Leaves out any line that is still being written, or that a power loss cut short."""
    for text in path.read_bytes().split(b"\n")[:-1] if path.exists() else ():
        with suppress(msgspec.DecodeError):
            yield msgspec.json.decode(text)


def append_line(path: Path, line: object) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(line) + b"\n")


def _moved(line: Line, offset_s: float) -> Line:
    return line | {key: line[key] - offset_s for key in ("t", "start") if key in line}


def whole_schedules(record: Iterable[Line], settings: Settings) -> Iterator[Line]:
    """All its `scheduled` lines. After a restart it counts the slot's bytes from zero, so what it had is added."""
    received_bytes: Counter[tuple[str, int]] = Counter()
    forgotten_bytes = received_bytes.copy()
    for line in record:
        if line["event"] == "transfer":
            received_bytes[line["from"], settings.slot_at(line["t"])] += line["bytes"]
        elif line["event"] == "holds":
            forgotten_bytes = received_bytes.copy()
        elif line["event"] == "scheduled":
            yield line | {"bytes": line["bytes"] + forgotten_bytes[line["from"], line["slot"]]}
