"""The users' files. These functions run in a process of their own, so that they do not delay the users' calls."""

import os
import random
from pathlib import Path

from duecast.audit.trees import digest_tree
from duecast.lab.search.workload import Tree

_BLOCK_BYTES = 1 << 20
_MTIME_S = 1_700_000_000


def write_tree(tree: Tree, root: Path, seed: int) -> None:
    """The same name and seed give the same bytes and the same times, wherever they are written."""
    noise = random.Random(f"{seed} {tree.name}")
    root.mkdir()
    for number, size_bytes in enumerate(tree.large_files):
        with (root / f"large-{number}").open("wb") as file:
            for written in range(0, size_bytes, _BLOCK_BYTES):
                file.write(noise.randbytes(min(_BLOCK_BYTES, size_bytes - written)))
    for number in range(tree.tiny_files):
        folder_number, place = divmod(number, tree.files_per_folder)
        folder = root / f"shelf-{folder_number // 100}" / f"folder {folder_number}"
        if not place:
            folder.mkdir(parents=True)
        (folder / _tiny_name(tree, number)).write_bytes(noise.randbytes(noise.randint(0, tree.tiny_bytes)))
    if tree.tiny_files:
        (root / "empty").mkdir()
        (root / "link").symlink_to(f"shelf-0/folder 0/{_tiny_name(tree, 0)}")
    if tree.hole_bytes:
        with (root / "hole").open("wb") as file:
            file.truncate(tree.hole_bytes)
    for path in *root.glob("large-*"), root:
        os.utime(path, (_MTIME_S, _MTIME_S))


def _tiny_name(tree: Tree, number: int) -> str:
    return f"tiny-{number}".ljust(tree.name_length, "_")


def digest_if_readable(root: Path) -> str | None:
    try:
        return digest_tree(root)
    except OSError:
        return None
