"""Turns the objects under a prefix into a listing and a manifest, and copies nothing."""

from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from duecast.dataset.listing import MAX_DEPTH, MAX_NAME_BYTES, Entry, Kind
from duecast.dataset.manifest import Manifest
from duecast.model.errors import Conflict, Invalid
from duecast.mover.storage.buckets.client import Object
from duecast.mover.storage.buckets.tree import BucketTree, Place
from duecast.mover.storage.index import Names
from duecast.mover.storage.interface import Damaged
from duecast.mover.storage.scan import Hasher, name_after, write_listing

FOLDER_MODE, FILE_MODE = 0o755, 0o644


def scan(
    place: Place, name: str | None, chunk_bytes: int, listing: Path, hasher: Hasher
) -> tuple[BucketTree, Manifest]:
    """A single object is published as a folder that holds just that file."""
    try:
        top, objects = _list(place)
        if not objects:
            raise Invalid("path", f"there is nothing at {place.url!r}")
        cutter = write_listing(_entries(top, objects), listing)
        tree, fingerprint = BucketTree(top, listing, cutter.layout), blake3(repr(objects).encode()).digest()
        manifest = hasher.manifest(tree, cutter, name or name_after(Path(place.url)), chunk_bytes, fingerprint)
        if _list(place) != (top, objects):
            raise Damaged
    except Damaged:
        raise Conflict(f"{place.url!r} changed while it was being published") from None
    return tree, manifest


def _list(place: Place) -> tuple[Place, dict[Names, Object]]:
    objects = [found for page in place.bucket.below(place.prefix) for found in page if found.key != place.prefix]
    if not objects and place.prefix and (single := place.bucket.find(place.prefix)):
        place, objects = place._replace(prefix=place.prefix.rpartition("/")[0]), [single]
    paths = (found.key.removeprefix(place.prefix).lstrip("/").encode() for found in objects)
    return place, {tuple(path.split(b"/")): found for path, found in zip(paths, objects, strict=True)}


def _entries(top: Place, objects: dict[Names, Object]) -> Iterator[Entry]:
    folders = {names[:depth] for names in objects for depth in range(len(names))}
    # Consoles make a folder as an empty object whose key ends in a slash, and a list shows it without the slash.
    empty = [names for names, found in objects.items() if not found.size_bytes]
    there = top.each(lambda names: top.bucket.find(objects[names].key), empty)
    folders |= {names for names, found in zip(empty, there, strict=True) if not found}
    newest_ns = max(found.mtime_ns for found in objects.values())
    for names in sorted(folders | objects.keys()):
        own_name, found = b"".join(names[-1:]), objects.get(names)
        if len(names) > MAX_DEPTH or len(own_name) > MAX_NAME_BYTES:
            raise Invalid("path", f"{b'/'.join(names).decode()!r} is too deep or too long to be a file")
        if found and names not in folders:
            yield Entry(Kind.PACKED, len(names), FILE_MODE, found.mtime_ns, found.size_bytes, own_name)
        elif found and found.size_bytes:
            raise Invalid("path", f"{found.key!r} would be both a file and a folder")
        else:
            yield Entry(Kind.FOLDER, len(names), FOLDER_MODE, newest_ns, 0, own_name)
