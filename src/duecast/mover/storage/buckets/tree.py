"""A dataset's files as objects under a prefix: a published original, or a replica.

NAME@ID/<path>     each file
NAME@ID.odd/<hash> a file whose path cannot be a key
NAME@ID.listing    what objects cannot express: folders, links, modes, times and odd names
NAME@ID.complete   written last and deleted first. A replica is there if, and only if, this is.
"""

import itertools
import re
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from blake3 import blake3

from duecast.dataset.blocks import FIRST_LARGE, LISTING, PACK
from duecast.dataset.listing import Kind, Layout
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from duecast.mover.scheduler import BULK_BYTES, give_way
from duecast.mover.storage.buckets.client import PART_BYTES, Bucket, Object
from duecast.mover.storage.index import Names
from duecast.mover.storage.interface import BLOCK_BYTES
from duecast.mover.storage.tree import Tree, walk_listing

_A = TypeVar("_A")
_B = TypeVar("_B")

MAX_KEY_BYTES = 1024
RANGE_BYTES = 1 << 19
BATCH = 64
PAGE_KEYS = 1000
REQUESTS_AT_ONCE = 16
# Control characters, bytes that are not UTF-8, and the backslash, which some servers turn into a slash.
_NOT_FOR_KEYS = re.compile("[\x00-\x1f\x7f\\\\\ud800-\udfff\ufffe\uffff]")


class Place(NamedTuple):
    bucket: Bucket
    prefix: str
    pool: ThreadPoolExecutor

    @property
    def url(self) -> str:
        return f"s3://{self.bucket.name}/{self.prefix}"

    def each(self, request: Callable[[_A], _B], items: Iterable[_A]) -> Iterator[_B]:
        """Several at once, since each is mostly a wait. None is still under way when it returns or raises.

        No more are queued than the pool can begin, so a more urgent job finds no backlog there.
        """
        items = iter(items)
        while batch := list(itertools.islice(items, BATCH)):
            futures, running = [], set[Future[_B]]()
            try:
                for item in batch:
                    if len(running) == REQUESTS_AT_ONCE:
                        running = wait(running, return_when=FIRST_COMPLETED).not_done
                    give_way(BULK_BYTES)
                    futures.append(self.pool.submit(request, item))
                    running.add(futures[-1])
            finally:
                wait(running)
            yield from (future.result() for future in futures)


class _File(NamedTuple):
    key: str
    part: int
    offset: int
    size_bytes: int


class BucketTree(Tree):
    in_bucket = True

    def __init__(self, place: Place, listing: Path, layout: Layout) -> None:
        super().__init__(place.url, (), listing, layout)
        self._place, self._bucket = place, place.bucket

    @property
    def is_away(self) -> bool:
        return self._bucket.is_away

    def exists(self) -> bool:
        return all(self._bucket.find(file.key) for file in itertools.islice(self._files(), 1))

    def has_its_shape(self) -> bool:
        try:
            return self.exists() and all(self._place.each(self._is_there, self._files()))
        except (FileNotFoundError, Invalid):
            return False

    def _read_files(self, found: Iterable[tuple[Names, bytes, int, int]]) -> Iterator[bytes]:
        ranges = (
            (self._key((*folder, name)), start + done, min(RANGE_BYTES, length - done))
            for folder, name, start, length in found
            for done in range(0, length, RANGE_BYTES)
        )
        return self._place.each(lambda each: self._bucket.read(*each), ranges)

    def _key(self, names: Names) -> str:
        return f"{self._place.prefix}/{b'/'.join(names).decode(errors='surrogateescape')}".lstrip("/")

    def _files(self) -> Iterator[_File]:
        large, pack_offset = itertools.count(FIRST_LARGE), 0
        for folder, entry in walk_listing(self.listing, self.layout, ()):
            if entry.kind == Kind.LARGE:
                yield _File(self._key((*folder, entry.name)), next(large), 0, entry.size_bytes)
            elif entry.kind == Kind.PACKED:
                yield _File(self._key((*folder, entry.name)), PACK, pack_offset, entry.size_bytes)
                pack_offset += entry.size_bytes

    def _is_there(self, file: _File) -> bool:
        return self._bucket.size_bytes(file.key) == file.size_bytes


class BucketReplica(BucketTree):
    def exists(self) -> bool:
        return self._bucket.find(_marker(self._place)) is not None

    def fingerprint(self) -> bytes:
        hasher = blake3()
        for page in _pages_of(self._place):
            for found in page:
                hasher.update(repr(found).encode())
        return hasher.digest()

    def upload(self, read: Callable[[int, int, int], bytes], *, resume: bool) -> None:
        """Withdraws the replica first. To resume is to pass over objects that have the right size."""

        def send(file: _File) -> None:
            if resume and self._is_there(file):
                return
            end = file.offset + file.size_bytes
            starts = range(file.offset, end, BLOCK_BYTES)
            blocks = (read(file.part, start, min(BLOCK_BYTES, end - start)) for start in starts)
            if file.size_bytes > PART_BYTES:
                self._bucket.write_large(file.key, blocks, file.size_bytes)
            else:
                self._bucket.write(file.key, b"".join(blocks))

        self._bucket.delete(_marker(self._place))
        for _ in self._place.each(send, (file for file in self._files() if file.size_bytes <= PART_BYTES)):
            pass
        for file in self._files():
            if file.size_bytes > PART_BYTES:  # one at a time, as each goes in several parts at once
                send(file)
        resume = False  # nothing reads the listing back, so it is never taken on trust
        send(_File(f"{self._place.prefix}.listing", LISTING, 0, self.layout.listing_bytes))

    def delete_files(self, enough: Callable[[], bool]) -> bool:
        """Leaves objects that others have put under its prefix. Returns False if it stopped short."""
        keys = (file.key for file in self._files())
        while page := list(itertools.islice(keys, PAGE_KEYS)):
            if enough():
                return False
            self._bucket.delete_keys(page, self._place.each)
        return True

    def mark_complete(self, dataset: Dataset) -> None:
        self._bucket.write_marker(_marker(self._place), msgspec.json.encode(dataset))

    def _key(self, names: Names) -> str:
        key = super()._key(names)
        if _NOT_FOR_KEYS.search(key) or len(key.encode()) > MAX_KEY_BYTES:
            return f"{self._place.prefix}.odd/{blake3(b'/'.join(names)).hexdigest()}"
        return key


def withdraw(place: Place) -> None:
    """The first step of a removal."""
    place.bucket.delete(_marker(place))
    place.bucket.delete(f"{place.prefix}.listing")


def _pages_of(place: Place) -> Iterator[list[Object]]:
    return itertools.chain(place.bucket.below(place.prefix), place.bucket.below(f"{place.prefix}.odd"))


def _marker(place: Place) -> str:
    return f"{place.prefix}.complete"
