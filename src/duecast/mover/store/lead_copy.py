"""One dataset in a shared store, as the crew's lead has it. See `shared`."""

from contextlib import suppress

from duecast.model.chunks import Chunks, members
from duecast.mover.store.checking import damaged_among
from duecast.mover.store.files import replace_file, sync_path
from duecast.mover.store.held import Held
from duecast.mover.store.interface import Damaged
from duecast.mover.store.shared import SharedCopy

FOLD_AT = 64
"""So many marks are left to gather, since each folding costs two syncs."""


class LeadCopy(SharedCopy):
    _unfolded: Chunks = 0
    hinted: Chunks = 0
    """As of the last look."""

    def load(self) -> None:
        super().load()
        self.look()
        self._parts.suspects.chunks = self._held.in_parts

    def save_again(self) -> None:
        super().save_again()
        self.look()

    def look(self) -> None:
        with self._lock:
            self.check_in_use()
            self._arrived.mkdir(exist_ok=True)
            marks, hints = self._read_marks()
            self.hinted = sum({1 << chunk for chunk in hints.values()})
            if new := marks & ~self._unfolded:
                sync_path(self._arrived)
                self._held = Held(self._held.in_parts | new & ~self._held.in_tree, self._held.in_tree)
                self._unfolded = marks
                self._parts.note_written_by_others(new, self._held.in_parts)
            if marks.bit_count() >= FOLD_AT:
                self._save(*self._held)

    def salvage(self, chunks: Chunks) -> Chunks:
        """Holds those that a mover placed, and did not live to sync. Its machine may have lost some bytes."""
        self.look()
        if not (wanted := chunks & self.hinted & ~self.stored.held):
            return 0
        with self._lock:
            self._parts.sync_files_of(wanted)  # first, so that what is hashed comes from the disk
        good = wanted & ~damaged_among(wanted, self, self._parts.read)
        self._mark([hint for hint, chunk in self._read_marks()[1].items() if good >> chunk & 1])
        return good

    def _note_fingerprint(self) -> None:
        """For a successor, which would hash the whole replica before it reported a landing that is just in time."""
        super()._note_fingerprint()
        if self._fingerprint:
            with suppress(OSError):  # one that is lost or torn only costs that hashing
                (self.folder / "fingerprint").write_bytes(self._fingerprint)

    def _is_untouched(self) -> bool:
        if self._fingerprint is None and self.has_replica and not self.in_bucket:
            with suppress(FileNotFoundError):
                self._fingerprint = (self.folder / "fingerprint").read_bytes()
        return super()._is_untouched()

    def _gather(self) -> Chunks:
        """Checks before it copies, as well as after."""
        damaged = 0
        for chunk in members(self._held.in_tree & ~self._held.in_parts):
            try:
                sum(map(len, self.read(chunk)))
            except Damaged:
                damaged |= 1 << chunk
        return damaged or super()._gather()

    def _delete_parts(self) -> None:
        if any(path.exists() for path in self._parts.paths()[:-1]):
            with suppress(FileNotFoundError), self._scratch() as scrap:
                self._arrived.rename(scrap)
            sync_path(self.folder)
            super()._delete_parts()
            self._arrived.mkdir()

    def _sync_held(self) -> None:
        """It was synced before it got its name. A sync for each dataset would delay a change of lead."""

    def _write_held(self, data: bytes) -> None:
        """Not in place, where an earlier lead may still have it open."""
        replace_file(self.folder / "held", data)
        for chunk in members(self._unfolded):
            (self._arrived / str(chunk)).unlink(missing_ok=True)
        self._unfolded = 0
