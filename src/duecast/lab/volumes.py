"""File systems of a given size for the movers' stores, so that blocks and inodes really run out.

They are mounted in the keeper's own mount namespace, and so vanish with the lab however it ends. The store is then a
symbolic link through the keeper's entry in /proc, which leads to the same files from inside the lab and from outside.
"""

import os
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Literal, TypeAlias

from msgspec import Struct

from duecast.lab.namespaces import mount_tmpfs, unmount

FileSystem: TypeAlias = Literal["ext4", "tmpfs"]

_MOUNT_POINT = "volume"


class Volume(Struct, frozen=True):
    size_bytes: int
    inodes: int


def mount_store(store: Path, volume: Volume) -> FileSystem:
    """Uses ext4 on a loop device, which takes root, and otherwise tmpfs. Call `leave_host_mounts` first."""
    folder = store.with_name(_MOUNT_POINT)
    folder.mkdir()
    kind: FileSystem = "ext4"
    try:
        _mount_ext4(folder, volume)
    except (OSError, subprocess.CalledProcessError):
        kind = "tmpfs"
        mount_tmpfs(folder, f"size={volume.size_bytes},nr_inodes={volume.inodes}")
    (folder / store.name).mkdir()
    store.symlink_to(f"/proc/{os.getpid()}/root{folder / store.name}")
    return kind


def unmount_store(store: Path) -> None:
    with suppress(OSError):  # it was never mounted
        unmount(store.with_name(_MOUNT_POINT))


def _mount_ext4(folder: Path, volume: Volume) -> None:
    image = folder.with_suffix(".image")
    try:
        with image.open("wb") as file:
            file.truncate(volume.size_bytes)
        shape = ["-b", "4096", "-m", "0", "-N", str(volume.inodes), "-E", "lazy_itable_init,lazy_journal_init"]
        subprocess.run(["mkfs.ext4", "-q", *shape, image], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop,noinit_itable", image, folder], check=True, capture_output=True)
    finally:
        image.unlink()  # the loop device keeps it open
