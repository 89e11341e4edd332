"""Bounds the pauses of Python's cycle collector. A pause stops every answer, and the lease's renewal too.

A full collection looks at every object, and takes a second with 20,000 requests active. So full collections are made
often, and whenever one has taken long its survivors are frozen: no later collection looks at them. Frozen objects are
still freed when nothing refers to them. Only those that die in a cycle stay, until the `sweep` after a term.
"""

import gc
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

THRESHOLDS = (10_000, 1, 1)
"""A full collection comes once about 70,000 objects have been added."""
FREEZE_AFTER_S = 0.01
_FULL = 2


@contextmanager
def bounded(paused: Callable[[float], None]) -> Iterator[None]:
    """`paused` is told how long each collection took."""
    began_s = 0.0

    def note(phase: str, info: dict[str, int]) -> None:
        nonlocal began_s
        if not gc.isenabled():  # a sweep
            return
        if phase == "start":
            began_s = time.monotonic()
            return
        paused(took_s := time.monotonic() - began_s)
        if info["generation"] == _FULL and took_s > FREEZE_AFTER_S:
            gc.freeze()

    before = gc.get_threshold()
    gc.set_threshold(*THRESHOLDS)
    gc.callbacks.append(note)
    try:
        yield
    finally:
        gc.callbacks.remove(note)
        gc.set_threshold(*before)
        gc.unfreeze()


def sweep() -> None:
    """Frees the cycles among the frozen objects. It is for when this controller has no state machine."""
    gc.disable()
    gc.unfreeze()
    gc.collect()
    gc.freeze()
    gc.collect()  # Python puts a full collection off until the heap has grown by a quarter of what the last one saw
    gc.enable()
