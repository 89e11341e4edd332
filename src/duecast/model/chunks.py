"""Sets of chunks. A set is a plain integer with one bit for each chunk, so `&`, `|` and `& ~` are its algebra.

A dataset has at most MAX_CHUNKS chunks, which keeps a set under 8 kB. On the wire a set is its runs.
"""

import re
from collections.abc import Iterable, Iterator
from typing import TypeAlias

MAX_CHUNKS = 1 << 16
_FEW_RUNS = 32

Chunks: TypeAlias = int
Run: TypeAlias = tuple[int, int]
"""The first chunk, and the one after the last."""


def span(first: int, end: int) -> Chunks:
    return (1 << end) - (1 << first)


def from_runs(runs: Iterable[Run]) -> Chunks:
    """Runs may overlap, or be empty. Many runs cost one pass over the set, and not one pass each."""
    chunks, listed = 0, [run for run in runs if run[0] < run[1]]
    if len(listed) <= _FEW_RUNS:
        for first, end in listed:
            chunks |= span(first, end)
        return chunks
    digits, covered = list[str](), 0
    for first, end in sorted(listed):
        if end > covered:
            digits += "0" * (first - covered), "1" * (end - max(first, covered))
            covered = end
    return int("".join(digits)[::-1], 2)


def runs(chunks: Chunks) -> Iterator[Run]:
    """Each of the first few costs a pass over the whole set. All the rest together cost one slower pass."""
    for _ in range(_FEW_RUNS):
        if not chunks:
            return
        lowest_bit = chunks & -chunks
        carried = chunks + lowest_bit  # the carry clears the lowest run and sets the bit after it
        yield lowest_bit.bit_length() - 1, (carried & -carried).bit_length() - 1
        chunks &= carried
    yield from (ones.span() for ones in re.finditer("1+", f"{chunks:b}"[::-1]))


def members(chunks: Chunks) -> list[int]:
    return [chunk for first, end in runs(chunks) for chunk in range(first, end)]


def lowest(chunks: Chunks, count: int) -> Chunks:
    """The first `count` chunks of the set, or all of them if it has fewer."""
    for first, end in runs(chunks):
        if end - first >= count:
            return chunks & span(0, first + count)
        count -= end - first
    return chunks
