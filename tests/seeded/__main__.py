"""`python -m tests.seeded --seeds 10000` runs many trials, and `--seed 17` tells the story of one."""

import argparse
import os
import sys
import time

from tests.seeded.trial import run_trial, run_trials


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, help="run this one, and print all that happened")
    parser.add_argument("--seeds", type=int, default=1000, help="how many to run")
    parser.add_argument("--first", type=int, default=0, help="the first of them")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--fault", help="only this kind, as named in faults.py, or `storage`, or `machines`")
    options = parser.parse_args()
    if options.seed is not None:
        outcome = run_trial(options.seed, options.fault)
        print(*outcome.story, f"digest {outcome.digest}", sep="\n")
        return not outcome.failure
    began_s = time.monotonic()
    failures, counts = run_trials(range(options.first, options.first + options.seeds), options.jobs, options.fault)
    for seed, failure in failures.items():
        print(f"seed {seed}: {failure}")
    print(", ".join(f"{kind} {count:,}" for kind, count in sorted(counts.items())))
    print(f"{len(failures)} of {options.seeds:,} seeds failed, in {time.monotonic() - began_s:.0f} s")
    return not failures


if __name__ == "__main__":
    sys.exit(not main())
