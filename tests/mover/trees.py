"""Directory trees to copy, and a plain way to compare them."""

import os
import random
import stat
from pathlib import Path

TWINS = "000899473", "012784899"
"""Contents for which `twin` gives ids with the same first 12 digits. They were found by trying 24 million."""


def twin(top: Path, content: str) -> Path:
    top.mkdir()
    (top / "number").write_text(content)
    for path, mode in (top / "number", 0o644), (top, 0o755):
        path.chmod(mode)
        os.utime(path, ns=(0, 0))
    return top


def awkward_tree(top: Path, tiny_files: int = 200) -> Path:
    noise = random.Random(2)
    for folder in "empty", "deep/er/still", "tiny", "locked":
        (top / folder).mkdir(parents=True)
    for name, size_bytes in ("huge", 1_500_000), ("deep/er/large", 300_000), ("nothing", 0), ("locked/in", 10):
        (top / name).write_bytes(noise.randbytes(size_bytes))
    for odd in b"\xff\xfe not utf-8", b"new\nline", b"-rf", b"...", b"x" * 255, "späce ✓".encode():
        (top / os.fsdecode(odd)).write_bytes(odd)
    for number in range(tiny_files):
        (top / "tiny" / str(number)).write_bytes(noise.randbytes(number % 300))
    for name, target in ("inside", "huge"), ("outside", "/etc/passwd"), ("dangling", "../../nowhere"):
        (top / name).symlink_to(target)
    os.utime(top / "huge", ns=(0, 1_234_567_890_123_456_789))
    for name, mode in ("huge", 0o444), ("nothing", 0o751), ("locked", 0o555):
        (top / name).chmod(mode)
    return top


def describe(top: Path) -> dict[Path, tuple[int, int, object]]:
    def one(path: Path) -> tuple[int, int, object]:
        found = path.lstat()
        content = path.readlink() if path.is_symlink() else stat.S_ISREG(found.st_mode) and hash(path.read_bytes())
        return found.st_mode, found.st_mtime_ns, content

    paths = [Path(folder, name) for folder, folders, files in os.walk(top) for name in folders + files]
    return {path.relative_to(top): one(path) for path in [top, *paths]}


def flip_bit(path: Path, offset: int) -> None:
    """As a failing disk would: nothing else about the file changes."""
    before = path.stat()
    path.chmod(0o600)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    path.chmod(before.st_mode)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
