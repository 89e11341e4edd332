"""Symbolic links in a tree that is being published: which of them leave it, and where following one may lead."""

import errno
import os
from collections.abc import Sequence
from pathlib import Path

from duecast.model.errors import Invalid
from duecast.mover.storage.files import descend
from duecast.mover.storage.index import Names

MAX_HOPS = 40
"""As many links as Linux follows in one path."""


def confine(path: str, roots: Sequence[Path]) -> Path:
    """The real path, which has no link in it. It is opened without following any, so a later swap leads nowhere."""
    try:
        real = Path(os.path.realpath(path))
    except ValueError:
        raise Invalid("path", "is not a possible name for a file") from None
    if not Path(path).is_absolute():
        raise Invalid("path", f"{path!r} must be absolute")
    if not any(real.is_relative_to(os.path.realpath(root)) for root in roots):
        raise Invalid("path", f"{path!r} is outside this site's roots ({', '.join(map(str, roots)) or 'it has none'})")
    return real


def leaves(top: Names, folder: Names, target: bytes) -> bool:
    """Whether a link in `folder`, below `top`, depends on anything outside `top`, be it by way of other links.

    An absolute link does, and so does one that goes out and comes back, since a replica lies elsewhere under another
    name. A link that dangles or loops inside the tree does not: it will do just the same in a replica.
    """
    here, steps, hops = list(folder), target.split(b"/")[::-1], 1
    while steps and hops <= MAX_HOPS and not target.startswith(b"/"):
        step = steps.pop()
        if step == b"..":
            if not here:
                return True
            here.pop()
        elif step not in (b"", b"."):
            if onward := _target_of((*top, *here), step):
                target, hops = onward, hops + 1
                steps += target.split(b"/")[::-1]
            else:
                here.append(step)
    return target.startswith(b"/")


def _target_of(folder: Names, name: bytes) -> bytes | None:
    try:
        with descend(folder) as parent:
            return os.readlink(name, dir_fd=parent)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG):
            raise
        return None
