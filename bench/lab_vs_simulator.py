"""Do real processes give the simulator's answers? `python -m bench.lab_vs_simulator SCENARIO [--speedup K]`.

Plays the scenario both ways, audits both, and lists the requests on which they differ. With `--run FOLDER` it takes
the folder of an earlier replay instead of playing it again.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from duecast.audit import Report, audit_history_file, audit_run
from duecast.audit.history import Accepted, Refused, read_history
from duecast.audit.run import RunFolder
from duecast.model.scenario import parse_scenario


def duecast(*arguments: object) -> None:
    subprocess.run([sys.executable, "-m", "duecast.cli", *map(str, arguments)], stdout=subprocess.DEVNULL, check=False)


def answers(history: Path) -> dict[str, int | None]:
    """The number of chunks of each yes, and None for a no."""
    lines = [line for line in read_history(history) if isinstance(line, Accepted | Refused)]
    return {line.request: line.chunks if isinstance(line, Accepted) else None for line in lines}


def summary(report: Report) -> str:
    score = report.score
    return (
        f"{score.on_time_tb / 1000:.2f} PB on time, {score.accepted} accepted, {score.missed_destinations} missed, "
        f"{score.link_tb / 1000:.2f} PB on links, answers in {score.wait_p99_s:.3f} s at p99, "
        f"broken: {list(report.broken) or 'nothing'}"
    )


def compare(scenario: Path, run: RunFolder, simulated: Path) -> None:
    real, virtual = answers(run.history), answers(simulated)
    print("lab:      ", summary(audit_run(run.path)))
    print("simulator:", summary(audit_history_file(parse_scenario(scenario.read_bytes()), simulated)))
    differing = sorted(name for name in virtual if real[name] != virtual[name])
    for name in differing:
        print(f"  {name}: chunks accepted in the lab {real[name]}, in the simulator {virtual[name]}")
    print(f"the same answer for {1 - len(differing) / len(virtual):.1%} of {len(virtual)} requests")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--speedup", type=float, default=30)
    parser.add_argument("--run", type=Path)
    parser.add_argument("--space", help="what each site had in that run, at the scenario's scale")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        run, simulated = RunFolder(args.run or Path(scratch, "run")), Path(scratch, "simulated.jsonl")
        duecast("simulate", args.scenario, "--history", simulated, *(["--space", args.space] if args.space else []))
        if not args.run:
            duecast("lab", "replay", args.scenario, "--speedup", args.speedup, "--run", run.path)
        compare(args.scenario, run, simulated)


if __name__ == "__main__":
    main()
