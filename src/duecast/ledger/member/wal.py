"""etcd's write-ahead log: what etcd will not tell without starting to vote, and what it cannot do without a quorum.

A file is a series of frames: eight bytes of length, a protobuf record, and padding. Each record's checksum
continues the one before. The format is the same from etcd 3.0 to 3.6.
"""

import mmap
import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from duecast.ledger.member.rules import LogEnd

_METADATA, _ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = 1, 2, 3, 4, 5
"""The kinds of record."""
_NORMAL, _CHANGE = 0, 1
"""The kinds of entry."""
_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3
"""The kinds of change of membership. A promotion adds a voter."""


class Log(NamedTuple):
    """What a stopped member's log says, taking every entry in it as committed."""

    end: LogEnd
    member_id: int
    voters: frozenset[int]
    learners: frozenset[int]
    changed_index: int
    """The index of the last entry since the snapshot that changed the voters, or zero."""


class _Record(NamedTuple):
    kind: int
    body: bytes
    checksum: int
    end: int


def read_log(data: Path) -> Log | None:
    """None if etcd would find no entry in this data folder."""
    snapshot = last = LogEnd(0, 0)
    member_id, changes = 0, dict[int, bytes]()
    for record in (record for path in _recent_files(data) for record in _records(path)):
        numbers, body = _fields(record.body)
        if record.kind == _METADATA:
            member_id = numbers.get(1, 0)
        elif record.kind == _SNAPSHOT:
            snapshot = max(snapshot, LogEnd(numbers.get(2, 0), numbers.get(1, 0)))
        elif record.kind == _ENTRY:
            last = LogEnd(numbers.get(2, 0), numbers.get(3, 0))
            while changes and next(reversed(changes)) >= last.index:  # a new leader has overwritten them
                changes.popitem()
            if numbers.get(1, _NORMAL) == _CHANGE:
                changes[last.index] = body
    if not (end := max(snapshot, last)).index:
        return None
    since_index, voters, learners = _snapshot_members(data, end.index)
    changed_index, removed = 0, set[int]()
    for index, change in changes.items():
        numbers, _ = _fields(change)
        kind, subject, was_voter = numbers.get(2, _ADD_VOTER), numbers.get(3, 0), numbers.get(3, 0) in voters
        if index <= since_index or subject in removed:
            continue
        if kind == _REMOVE:
            removed.add(subject)
        elif kind in (_ADD_VOTER, _ADD_LEARNER):
            (voters if kind == _ADD_VOTER else learners).add(subject)
        voters, learners = voters - removed, learners - removed - voters
        changed_index = index if was_voter != (subject in voters) else changed_index
    return Log(end, member_id, frozenset(voters), frozenset(learners), changed_index)


def _snapshot_members(data: Path, end_index: int) -> tuple[int, set[int], set[int]]:
    """The index, the voters and the learners of the newest snapshot that is whole and within the log."""
    for path in sorted(data.glob("member/snap/*.snap"), reverse=True):
        try:
            numbers, snapshot = _fields(path.read_bytes())
            numbers_within, members = _fields(_fields(snapshot)[1])  # the metadata follow the data
        except IndexError:
            continue
        if snapshot and numbers.get(1, 0) == google_crc32c.value(snapshot) and numbers_within[2] <= end_index:
            voters, learners = ({int(each) for field, each in _items(members) if field == kind} for kind in (1, 2))
            return numbers_within[2], voters, learners
    return 0, set(), set()


def make_sole_voter(data: Path, log: Log, term: int, puts: Mapping[str, bytes | None]) -> None:
    """Appends entries that remove every other member and write these keys, and commits the whole log.

    etcd's `--force-new-cluster` would drop every entry that the member did not know to be committed, and a follower
    learns so only after the client has. Nor could it write a key before the first client does. None deletes a key.
    """
    entries = [(_NORMAL, _write(key, value)) for key, value in puts.items()]
    others = sorted((log.voters | log.learners) - {log.member_id})
    entries += [(_CHANGE, _message({1: other, 2: _REMOVE, 3: other})) for other in others]
    records = [
        (_ENTRY, _message({1: kind, 2: term, 3: index, 4: body}))
        for index, (kind, body) in enumerate(entries, log.end.index + 1)
    ]
    records.append((_STATE, _message({1: term, 2: 0, 3: log.end.index + len(entries)})))
    path = _files(data)[-1]
    *_, last = _records(path)
    frames, checksum = b"", last.checksum
    for kind, body in records:
        checksum = google_crc32c.extend(checksum, body)
        record = _message({1: kind, 2: checksum, 3: body})
        padding = -len(record) % 8
        frames += (len(record) | ((0x80 | padding) << 56 if padding else 0)).to_bytes(8, "little")
        frames += record + bytes(padding)
    with path.open("r+b") as file:
        file.truncate(last.end)
        file.seek(last.end)
        file.write(frames)
        file.flush()
        os.fsync(file.fileno())


def _write(key: str, value: bytes | None) -> bytes:
    """An `InternalRaftRequest`: a header, and a put or a delete."""
    operation = {5: _message({1: key.encode()})} if value is None else {4: _message({1: key.encode(), 2: value})}
    return _message({**operation, 100: _message({1: 1})})


def _files(data: Path) -> list[Path]:
    return [path for path in sorted(data.glob("member/wal/*.wal")) if path.stat().st_size]


def _recent_files(data: Path) -> list[Path]:
    """Those with entries since the last snapshot but one, as the last may be torn. Names end in their first index."""
    files, snapshots = _files(data), sorted(data.glob("member/snap/*.snap"))
    since_index = int(snapshots[-2].stem[-16:], 16) if len(snapshots) > 1 else 0
    return files[max(0, sum(int(path.stem[-16:], 16) <= since_index for path in files) - 1) :]


def _records(path: Path) -> Iterator[_Record]:
    """Stops at the first record that is torn or damaged."""
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        at = checksum = 0
        while length := int.from_bytes(content[at : at + 7], "little"):
            try:
                numbers, body = _fields(content[at + 8 : at + 8 + length])
                at += 8 + length + (content[at + 7] & 7)
            except IndexError:
                return
            kind, stated = numbers.get(1, 0), numbers.get(2, 0)
            checksum = stated if kind == _CHECKSUM else google_crc32c.extend(checksum, body)
            if checksum != stated:
                return
            yield _Record(kind, body, checksum, at)


def _fields(message: bytes) -> tuple[dict[int, int], bytes]:
    """A protobuf message's integers by field number, and its last string of bytes."""
    numbers, body = {}, b""
    for field, value in _items(message):
        if isinstance(value, int):
            numbers[field] = value
        else:
            body = value
    return numbers, body


def _items(message: bytes) -> Iterator[tuple[int, int | bytes]]:
    at = 0
    while at < len(message):
        tag, at = _read_varint(message, at)
        value, at = _read_varint(message, at)
        if tag & 7 == 2:
            yield tag >> 3, message[at : at + value]
            at += value
        else:
            yield tag >> 3, value


def _message(fields: Mapping[int, int | bytes]) -> bytes:
    return b"".join(
        _varint(field << 3) + _varint(value)
        if isinstance(value, int)
        else _varint(field << 3 | 2) + _varint(len(value)) + value
        for field, value in fields.items()
    )


def _read_varint(message: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while message[at] & 0x80 and shift < 63:
        value, shift, at = value | (message[at] & 0x7F) << shift, shift + 7, at + 1
    return value | message[at] << shift, at + 1


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _varint(value >> 7)
