"""Put a real cluster under load and faults, and check every promise from outside. Exits with 1 if one is broken."""

import argparse
import sys
import tempfile
from pathlib import Path

import msgspec

from checks.outside.drills import run_drills
from checks.outside.record import DRILLS, Record
from checks.outside.run import PHASES, run_phase
from checks.outside.verdict import print_verdict


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m checks.outside", description=__doc__)
    parser.add_argument("--minutes", type=float, default=2, help="of load in each phase; draining takes one more")
    parser.add_argument("--seed", type=int, default=1, help="fixes the draws, but not the timing")
    parser.add_argument("--phase", choices=[*PHASES, DRILLS], nargs="+", default=[*PHASES, DRILLS])
    parser.add_argument("--folder", type=Path, help="for each phase's record and logs")
    parser.add_argument("--judge", type=Path, nargs="+", metavar="RECORD", help="only check earlier records again")
    options = parser.parse_args()
    if options.judge:
        verdicts = [print_verdict(msgspec.json.decode(path.read_bytes(), type=Record)) for path in options.judge]
    else:
        top = options.folder or Path(tempfile.mkdtemp(prefix="duecast-outside-"))
        verdicts = [_check(phase, options.seed, 60 * options.minutes, top) for phase in options.phase]
    return 0 if all(verdicts) else 1


def _check(phase: str, seed: int, seconds: float, top: Path) -> bool:
    folder = top / f"{phase}-{seed}"
    print(f"running in {folder}", flush=True)
    record = run_drills(seed, folder) if phase == DRILLS else run_phase(phase, seed, seconds, folder)
    (folder / "record.json").write_bytes(msgspec.json.encode(record))
    return print_verdict(record)


if __name__ == "__main__":
    sys.exit(main())
