"""What a copy needs at a site besides links: space on its disk, and time for local work.

The planner books by these formulas, the simulator enforces them, and a mover measures its speeds in their terms.
"""

import math
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

Speed = Annotated[float, Meta(gt=0)]


class Speeds(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """How fast a site does each kind of local work when it does nothing else. None where that is not known."""

    datasets_per_s: Speed | None = None
    """Whole datasets of one tiny file, with all that each costs once: its manifest, folders, syncs and reports."""
    files_per_s: Speed | None = None
    """Files, folders and symbolic links that a landing creates and makes durable."""
    unpack_bytes_per_s: Speed | None = None
    """Packed bytes that a landing checks, writes a second time and makes durable."""
    hash_bytes_per_s: Speed | None = None
    """Bytes of a replica that are read and hashed again."""


UNLIMITED_SPEEDS = Speeds(math.inf, math.inf, math.inf, math.inf)


class Space(NamedTuple):
    """An amount of a file system."""

    size_bytes: int
    """In whole blocks."""
    inodes: int
