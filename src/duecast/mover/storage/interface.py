"""What a mover needs of a store. Every method may block, and is called from a worker thread."""

from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

from duecast.dataset.manifest import Manifest
from duecast.model.api import Symlinks
from duecast.model.chunks import Chunks
from duecast.model.orders import Job
from duecast.mover.state_machine.space import Footprint, Vacancy
from duecast.mover.state_machine.stock import Stored

BLOCK_BYTES = 1 << 20
"""Files are compared and uploaded in pieces of this size."""


class Damaged(Exception):
    """What is stored is gone, or is not what the manifest says."""


class Unreadable(Damaged):
    """What is stored cannot be read just now. It may be intact all the same."""


class Overtaken(OSError):
    """The work has lost its point: the dataset was removed, or the chunk is held already. Nothing is wrong."""


class Source(Protocol):
    """Reads one chunk. It is plain data, and works in any process."""

    @property
    def size_bytes(self) -> int: ...

    def read(self, offset: int = 0) -> Iterator[bytes]:
        """Yields the chunk from `offset` on. Raises Damaged rather than yield a wrong byte."""


class Sink(Protocol):
    """Writes one chunk. It is plain data until its first `write`, and works in any process."""

    def write(self, data: bytes | memoryview) -> None:
        """Takes the next bytes, and keeps no reference to them. Raises Damaged if they are wrong."""

    def commit(self) -> None:
        """Makes the whole chunk durable, or raises."""

    def close(self) -> None:
        """Gives up its open files. Call it in any case."""


class Copy(Protocol):
    """What a site has of one dataset."""

    @property
    def manifest(self) -> Manifest: ...

    @property
    def stored(self) -> Stored:
        """Never blocks."""

    @property
    def footprint(self) -> Footprint:
        """Never blocks."""

    @property
    def unreadable(self) -> Chunks:
        """The chunks that it no longer holds only because reading them failed. `verify` may find them good again."""

    @property
    def has_replica(self) -> bool:
        """It was landed here, as opposed to published."""

    @property
    def in_bucket(self) -> bool:
        """Reading it may then wait for a network."""

    @property
    def location(self) -> str:
        """Where its tree is, or will be."""

    def source(self, chunk: int) -> Source:
        """Never blocks."""

    def sink(self, chunk: int, *, resumes: bool = False) -> Sink:
        """Looks at three files at most. If the chunk `resumes`, an earlier sink goes on, unless it is void."""

    def sink_failed(self) -> None:
        """Call when a sink has raised an OSError other than Overtaken. It voids every chunk that is under way."""

    def may_hold(self, chunk: int) -> bool:
        """Whether nothing has voided the chunk since its sink began. Never blocks."""

    def confirm(self, chunks: Chunks) -> None:
        """Holds these chunks, whose sinks have committed, from now on, also after a power loss."""

    def discard(self, chunks: Chunks) -> None: ...

    def verify(self, chunks: Chunks) -> None:
        """Hashes these afresh. Discards what is damaged, and holds again what has been put right."""

    def recheck(self) -> None:
        """Verifies all but a tree that nothing has touched since it was last hashed, be that before a restart."""

    def scrub(self, chunks: Chunks) -> Chunks:
        """Hashes these held chunks, and returns those that it can no longer serve."""

    @property
    def can_prepare(self) -> bool:
        """Whether `prepare` has something to do. Never blocks."""

    def prepare(self) -> None:
        """Begins the landing: creates the small files that have arrived, out of sight. May discard instead."""

    def abandon_tree(self) -> None:
        """Gives up what `prepare` has built."""

    def has_vanished(self) -> bool:
        """A quick look: it has landed, yet its tree is not there."""

    def land(self, check_s: float) -> bool:
        """Makes the whole tree appear at once, after hashing it again for up to `check_s`. May discard instead.

        A tree that is there already is hashed in full, unless nothing has touched it. Returns whether it is in place.
        """


class Store(Protocol):
    @property
    def jobs(self) -> list[Job]:
        """The largest of those under way. Never blocks."""

    def recover(self) -> tuple[list[Copy], list[str]]:
        """What survived the last run, not yet verified, and a sentence for each thing that did not."""

    def recover_more(self) -> tuple[list[Copy], list[str]]:
        """What could not be read at the start and now can, and a sentence for each piece of news for the operator."""

    def dataset_ids(self) -> list[str]:
        """All that are in the store now, whichever of the site's movers has put them there."""

    def reload(self, dataset: str) -> Copy | None:
        """Reads afresh what the store has of it, since another mover may have changed that. None if it has nothing."""

    def become_steward(self, stamp: tuple[int, int]) -> None:
        """In a shared store, lets this mover delete, and no earlier steward. `stamp` is that of its orders."""

    def create(self, manifest: Manifest) -> Copy:
        """Returns the copy that it has already, if any."""

    def publish(self, path: str, name: str | None, chunk_bytes: int, symlinks: Symlinks = "keep") -> Copy:
        """Hashes a tree where it lies. Raises Invalid or Conflict."""

    def remove(self, copy: Copy) -> None:
        """Quick and atomic. The space comes back with `sweep`, which also finishes a removal that failed."""

    def sweep(self) -> None: ...

    def try_buckets_again(self) -> list[str]:
        """Returns a sentence for each that still fails. What its copies hold may have changed."""

    def vacancy(self) -> Vacancy: ...

    def scratch(self) -> AbstractContextManager[Path]:
        """An unused path on the store's file system."""

    def load_scrubbed(self) -> bytes | None: ...

    def save_scrubbed(self, data: bytes) -> None: ...

    def load_costs(self) -> bytes | None: ...

    def save_costs(self, data: bytes) -> None: ...

    def load_orders(self) -> bytes | None: ...

    def save_orders(self, data: bytes) -> None: ...
