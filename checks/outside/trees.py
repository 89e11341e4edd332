"""Directory trees to copy, and what it means for two of them to be the same."""

import hashlib
import os
import random
import stat
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from checks.outside.record import CHUNK_BYTES, Json

Fingerprint = dict[str, str]

_ODD_NAMES = (" space ", "new\nline", "-rf", "...", "é", "e\u0301", "back\\slash", "x" * 255, os.fsdecode(b"\xff\xfe"))


def write_tree(top: Path, size_bytes: int, dice: random.Random) -> Fingerprint:
    top.mkdir(parents=True)
    dice.choices((_plain, _awkward, _crumbs, _twins), (5, 3, 1, 1))[0](top, size_bytes, dice)
    return fingerprint(top)


def write_sparse_tree(top: Path, size_bytes: int, dice: random.Random) -> None:
    """It takes long to hash and little room on the disk, and no two of its chunks are alike."""
    top.mkdir(parents=True)
    for number in range(4):
        with (top / str(number)).open("wb") as file:
            for offset in range(0, size_bytes // 4, CHUNK_BYTES):
                os.pwrite(file.fileno(), dice.randbytes(8), offset)


def fingerprint(top: Path) -> Fingerprint:
    found = {}
    for folder, folders, files in os.walk(top):
        for name in folders + files:
            path = Path(folder, name)
            mode = path.lstat().st_mode
            if stat.S_ISLNK(mode):
                content = f"-> {path.readlink()}"
            else:
                digest = hashlib.sha256(path.read_bytes()).hexdigest() if stat.S_ISREG(mode) else ""
                content = f"{stat.filemode(mode)} {digest}"
            found[str(path.relative_to(top))] = content
    return found


def difference(top: Path, original: Fingerprint) -> str:
    """Empty if there is none."""
    try:
        found = fingerprint(top)
    except OSError as error:
        return f"unreadable: {error.strerror}"
    wrong = sorted(name for name in found.keys() | original.keys() if found.get(name) != original.get(name))
    if not wrong:
        return ""
    return f"{len(wrong)} of {len(original)} entries differ; {wrong[0]!a} is {found.get(wrong[0], 'missing')[:20]}"


def folder_name(dataset: Json) -> str:
    return f"{dataset['name']}@{dataset['id'][:12]}"


def stored_bytes(top: Path) -> int:
    return sum(path.stat().st_size for path in top.rglob("*") if path.is_file())


class Flip(NamedTuple):
    path: Path
    offset: int

    def toggle(self) -> None:
        with self.path.open("r+b") as file:
            byte = os.pread(file.fileno(), 1, self.offset)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1]), self.offset)


def flip_a_bit(top: Path, dice: random.Random) -> Flip | None:
    """In a large file, more often in one that has not landed yet. None if there was nothing to hit."""
    with suppress(OSError):
        files = sorted(path for path in top.rglob("*") if path.is_file() and not path.is_symlink())
        large = [path for path in files if path.stat().st_size > 4 * CHUNK_BYTES]
        unfinished = [path for path in large if "replicas" not in path.parts and path.stat().st_nlink == 1]
        if candidates := unfinished if unfinished and dice.random() < 0.6 else large:
            content = (path := dice.choice(candidates)).read_bytes()
            for offset in dice.sample(range(len(content)), 50):
                if content[offset]:  # what has not arrived yet reads as zeros
                    Flip(path, offset).toggle()
                    return Flip(path, offset)
    return None


def _plain(top: Path, size_bytes: int, dice: random.Random) -> None:
    (top / "data.bin").write_bytes(dice.randbytes(size_bytes))


def _twins(top: Path, size_bytes: int, dice: random.Random) -> None:
    """Chunks and files that have the same hash, and two names for one file."""
    block = dice.randbytes(CHUNK_BYTES) * (size_bytes // CHUNK_BYTES // 3)
    (top / "one").write_bytes(block)
    (top / "zeros").write_bytes(bytes(len(block)))
    (top / "two").hardlink_to(top / "one")


def _crumbs(top: Path, size_bytes: int, dice: random.Random) -> None:
    for number in range(800):
        (top / str(number % 37)).mkdir(exist_ok=True)
        (top / str(number % 37) / str(number)).write_bytes(dice.randbytes(dice.randint(0, size_bytes // 400)))


def _awkward(top: Path, size_bytes: int, dice: random.Random) -> None:
    deep = top.joinpath(*["deep"] * 30)
    (deep / "empty").mkdir(parents=True)
    sizes = (0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, size_bytes // 8, size_bytes // 4)
    for name in _ODD_NAMES:
        path = dice.choice((top, deep)) / name
        path.write_bytes(dice.randbytes(dice.choice(sizes)))
        path.chmod(dice.choice((0o644, 0o755, 0o400)))
    for name, target in ("dangling", "nowhere"), ("outside", "/etc/passwd"), ("up", "../.."), ("loop", "loop"):
        (top / name).symlink_to(target)
