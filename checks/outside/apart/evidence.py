"""What each machine writes down, a line at a time, on a disk that no fault hits. Times are the users' clock."""

import hashlib
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from checks.outside.record import Fault
from checks.outside.trees import Fingerprint


class Line(Struct, tag=True):
    at_s: float


class Started(Line):
    canary_bytes: int


class Beat(Line):
    """Four times a second."""

    load: float
    canary_bytes: int
    """Of a file on the tested disk that grows and is never synced. A real power loss shortens it."""
    sent_bytes: dict[str, int]
    took_s: float


class Silence(Line):
    """We heard nothing from `peer` after `at_s`, and then did again."""

    peer: str
    end_s: float


class Struck(Line):
    """Written when a machine begins to hurt itself, and again when it ends."""

    number: int
    fault: Fault


class Appeared(Line):
    folder: str
    absent_s: float


class Gone(Line):
    folder: str


class Hashed(Line):
    folder: str
    why: str
    """`original`, `appeared`, `restarted`, or the id of the request for which it was called complete."""
    end_s: float
    entries: int
    digest: str
    event: int = 0


class Exited(Line):
    how: str


class Ended(Line):
    stored_bytes: int


_Any = Started | Beat | Silence | Struck | Appeared | Gone | Hashed | Exited | Ended
_Kind = TypeVar("_Kind", bound=Line)


class Notebook:
    def __init__(self, folder: Path) -> None:
        self.folder, self._path = folder, folder / "evidence.jsonl"
        text = self._path.read_bytes() if self._path.exists() else b""
        self._lines: list[Line] = list(msgspec.json.Decoder(_Any).decode_lines(text[: text.rfind(b"\n") + 1]))

    def note(self, line: Line) -> None:
        self._lines.append(line)
        with self._path.open("ab", buffering=0) as file:
            file.write(msgspec.json.encode(line) + b"\n")

    def read(self, kind: type[_Kind]) -> list[_Kind]:
        return [line for line in self._lines if isinstance(line, kind)]


def digest(tree: Fingerprint) -> str:
    return hashlib.sha256(ascii(sorted(tree.items())).encode()).hexdigest()
