"""One controller's copy of the map. At every moment it equals the map at some position of the log."""

from duecast.ledger import layout
from duecast.ledger.etcd import Etcd, get
from duecast.ledger.layout import PAGE_BYTES, Changes, Entry, Keys, Position, Shelf, Unreadable


class Mirror:
    def __init__(self, etcd: Etcd, keys: Keys) -> None:
        self._etcd, self._keys = etcd, keys
        self.position = Position()
        self.values: dict[str, bytes] = {}
        self.unapplied: dict[str, bytes | None] | None = None
        """The changes that a follower has yet to apply. None if there is no follower, or it must start again."""

    def advance(self, entry: Entry, changes: Changes) -> None:
        """Does nothing with an entry that is already in: a commit's answer may come after the log has shown it."""
        if entry.start != self.position:
            return
        for key, value in changes.items():
            if value is None:
                self.values.pop(key, None)
            else:
                self.values[key] = value
        if self.unapplied is not None:
            self.unapplied.update(changes)
        self.position = entry.end

    async def catch_up(self, head: Position) -> None:
        """Reads until it has reached or passed `head`."""
        loaded: Entry | None = None
        while self.position != head:
            if await self._read_log():
                if self.position.offset >= head.offset:
                    return
                continue
            # The log was trimmed past this position, or a forced recovery has dropped it from history.
            snapshot = await self.last_snapshot()
            if snapshot == loaded:
                raise Unreadable(f"the ledger's log has a gap at offset {self.position.offset}")
            loaded = snapshot
            if (changes := await self._changes("snapshots", snapshot)) is not None:
                self.position, self.values, self.unapplied = Position(), {}, None
                self.advance(snapshot, changes)
                if self.position.offset >= head.offset:
                    return

    async def last_snapshot(self) -> Entry:
        """Before the first there is an empty one, at the start of the log."""
        (found,) = await self._etcd.read(get(*self._keys.all_entries("snapshots")), reply_bytes=PAGE_BYTES)
        return layout.decode_entry(found[max(found)]) if found else Entry(Position(), Position())

    async def _read_log(self) -> bool:
        """Applies about a page of entries. False if none continues from this position."""
        start = self.position
        window = get(self._keys.entry("log", start.offset), self._keys.entry("log", start.offset + PAGE_BYTES))
        (found,) = await self._etcd.read(window, reply_bytes=PAGE_BYTES)
        for entry in map(layout.decode_entry, found.values()):
            if entry.start != self.position or (changes := await self._changes("log", entry)) is None:
                break
            self.advance(entry, changes)
        return self.position != start

    async def _changes(self, shelf: Shelf, entry: Entry) -> Changes | None:
        """None if a later snapshot has swept its pages away."""
        parts = [entry.batch]
        for number in range(entry.pages):
            (found,) = await self._etcd.read(get(self._keys.page(shelf, entry, number)), reply_bytes=PAGE_BYTES)
            if not found:
                return None
            parts += found.values()
        return await layout.unpack(b"".join(parts))
