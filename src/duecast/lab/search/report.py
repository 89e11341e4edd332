"""Runs a range of seeds, and tells a person at a terminal what they found and how much they accepted."""

import multiprocessing
import shutil
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from rich.console import Console
from rich.table import Column, Table

from duecast.audit.no_faults import Intake
from duecast.lab.records import append_line
from duecast.lab.search.trial import Verdict, run_trial
from duecast.lab.search.workload import draw_workload
from duecast.model.units import format_size

console = Console(highlight=False, markup=False, soft_wrap=True, width=120)


def search(seeds: Iterable[int], folder: Path, *, jobs: int, short: bool, shaped: bool) -> Iterator[Verdict]:
    """Keeps the folder of each seed that fails, and adds every verdict to `verdicts.jsonl`."""
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        trials = {}
        for seed in seeds:
            evidence = folder / f"seed-{seed}"
            trials[pool.submit(run_trial, draw_workload(seed, short=short), evidence, shaped=shaped)] = evidence
        try:
            for trial in as_completed(trials):
                verdict = trial.result()
                append_line(folder / "verdicts.jsonl", verdict)
                _print_verdict(verdict)
                if verdict.failures:
                    options = " --short" * short + " --loopback" * (not shaped)
                    console.print(f"  The evidence is in {trials[trial]}. To run it again:")
                    console.print(f"  duecast lab search {verdict.seed}{options}", style="cyan")
                else:
                    shutil.rmtree(trials[trial])
                yield verdict
        finally:
            pool.shutdown(cancel_futures=True)


def total(intakes: Iterable[Intake]) -> Intake:
    summed = Intake()
    for intake in intakes:
        summed.add(intake)
    return summed


def _print_verdict(verdict: Verdict) -> None:
    intake = total(verdict.intake.values())
    console.print(
        f"seed {verdict.seed}: {'FAILED' if verdict.failures else 'passed'} on {verdict.file_system}; "
        f"accepted {intake.accepted:,} of {intake.requests:,} requests and {format_size(intake.accepted_bytes)} of "
        f"{format_size(intake.asked_bytes)}; the longest wait was {verdict.longest_wait_s:.1f} s",
        style="bold red" if verdict.failures else "",
    )
    for failure in verdict.failures:
        console.print(f"  {failure}", style="red")
    if verdict.failures and verdict.stolen_share >= 0.01:
        console.print(f"  This machine's host withheld {verdict.stolen_share:.0%} of the CPU time that it wanted.")


def print_summary(verdicts: Sequence[Verdict]) -> None:
    by_kind, refusals = defaultdict[str, Intake](Intake), Counter[str]()
    for verdict in verdicts:
        refusals.update(verdict.refusals)
        for kind, intake in verdict.intake.items():
            by_kind[kind].add(intake)
    titles = "requests", "accepted", "asked", "accepted", "on time", "destinations", "late", "false alarms"
    table = Table("\nuse", *(Column(title, justify="right") for title in titles), box=None, pad_edge=False)
    for kind, each in [*sorted(by_kind.items()), ("all", total(by_kind.values()))]:
        sizes = map(format_size, (each.asked_bytes, each.accepted_bytes, each.on_time_bytes))
        counts = each.on_time_destinations + each.late_destinations, each.late_destinations, each.false_alarms
        table.add_row(kind, f"{each.requests:,}", f"{each.accepted:,}", *sizes, *(f"{count:,}" for count in counts))
    console.print(table)
    console.print("Refusals:", ", ".join(f"{count:,} {kind}" for kind, count in refusals.most_common()) or "none")
    failed = sorted(verdict.seed for verdict in verdicts if verdict.failures)
    console.print(
        f"{len(verdicts) - len(failed)} of {len(verdicts)} seeds passed.", *["Failed:"] * bool(failed), *failed
    )
