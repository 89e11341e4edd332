"""Whether a shared file system, as it is mounted, is fit for a crew. See docs/several-movers.md.

python -m bench.crew_mounts HERE THERE

They are one folder through two separate mounts, which stand for two machines. Each check first lets `there` cache what
it can, then changes something `here`, and looks at once.
"""

import fcntl
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from duecast.mover.store.files import opened, replace_file, write_all

TRIES = 20


def _fails(deed: Callable[[], object]) -> bool:
    with suppress(OSError):
        deed()
        return False
    return True


def a_replaced_lead_is_locked_out(here: Path, there: Path) -> bool:
    (here / "store").mkdir()
    (here / "door@1").symlink_to("store")
    (there / "door@1" / "before").touch()
    (here / "door@1").rename(here / "door@2")
    return _fails((there / "door@1" / "after").touch)


def one_of_two_gets_the_seat(here: Path, there: Path) -> bool:
    (here / "seat").touch()
    (there / "seat").stat()
    with ThreadPoolExecutor(2) as pool:
        losers = pool.map(
            _fails, (lambda: (here / "seat").rename(here / "a"), lambda: (there / "seat").rename(there / "b"))
        )
    return sum(losers) == 1


def a_beat_is_seen(here: Path, there: Path) -> bool:
    (here / "1").touch()
    list(there.iterdir())
    (here / "1").rename(here / "2")
    return [path.name for path in there.iterdir()] == ["2"]


def a_new_file_is_seen(here: Path, there: Path) -> bool:
    (there / "file").exists()
    (here / "file").touch()
    return (there / "file").exists()


def a_replaced_file_is_seen(here: Path, there: Path) -> bool:
    replace_file(here / "held", b"old")
    (there / "held").read_bytes()
    replace_file(here / "held", b"newer")
    return (there / "held").read_bytes() == b"newer"


def a_landing_is_seen_by_a_late_writer(here: Path, there: Path) -> bool:
    with opened(there / "segment", os.O_WRONLY | os.O_CREAT) as file:
        os.fstat(file)
        (here / "landed").hardlink_to(here / "segment")
        return os.fstat(file).st_nlink == 2


def chunks_that_meet_within_a_page_keep_their_bytes(here: Path, there: Path) -> bool:
    replace_file(here / "segment", bytes(200))
    with opened(here / "segment", os.O_WRONLY) as one, opened(there / "segment", os.O_WRONLY) as two:
        for folder in here, there:
            (folder / "segment").read_bytes()
        write_all(one, b"a" * 100, 0)
        write_all(two, b"b" * 200, 100)
        os.fdatasync(one)
        os.fdatasync(two)
    return all((folder / "segment").read_bytes() == b"a" * 100 + b"b" * 200 for folder in (here, there))


def a_lone_mover_is_kept_out(here: Path, there: Path) -> bool:
    with opened(here / "lock", os.O_RDWR | os.O_CREAT) as crew, opened(there / "lock", os.O_RDWR) as lone:
        fcntl.flock(crew, fcntl.LOCK_SH)
        return _fails(lambda: fcntl.flock(lone, fcntl.LOCK_EX | fcntl.LOCK_NB))


CHECKS = (
    a_replaced_lead_is_locked_out,
    one_of_two_gets_the_seat,
    a_beat_is_seen,
    a_new_file_is_seen,
    a_replaced_file_is_seen,
    a_landing_is_seen_by_a_late_writer,
    chunks_that_meet_within_a_page_keep_their_bytes,
    a_lone_mover_is_kept_out,
)


def passes(check: Callable[[Path, Path], bool], here: Path, there: Path) -> bool:
    with TemporaryDirectory(dir=here, ignore_cleanup_errors=True) as folder, suppress(OSError):
        return check(Path(folder), there / Path(folder).name)
    return False


def main(here: Path, there: Path) -> None:
    failures = {check.__name__: sum(not passes(check, here, there) for _ in range(TRIES)) for check in CHECKS}
    for name, count in failures.items():
        print(f"{f'FAILED {count} of {TRIES}' if count else 'ok':16} {name.replace('_', ' ')}")
    sys.exit(any(failures.values()))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
