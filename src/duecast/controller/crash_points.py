"""Lets a fault test stop a controller at an exact step. Inert unless DUECAST_CRASH_FILE is set.

The test writes `POINT SIGKILL` or `POINT SIGSTOP` to that file. The first controller to reach the point renames
the file to `<file>.<its pid>`, which is the test's evidence that the fault hit, and sends itself the signal.
"""

import os
import signal
from contextlib import suppress
from pathlib import Path
from typing import Literal

CrashPoint = Literal[
    "replan-begun",  # it has taken one step
    "orders-planned",  # a replan's changes and orders are drained, and nothing is saved
    "orders-saved",  # ... they are saved, and no order has gone out
    "orders-half-sent",  # some movers have new orders, and others have not
    "answer-decided",  # a request is answered in memory only
    "answer-saved",  # ... its first commit is done, and neither its orders nor the answer have gone out
    "answer-vouched",  # ... its orders are out and its second commit is done, but the answer has not gone out
]

_FILE = os.environ.get("DUECAST_CRASH_FILE")


def reach(point: CrashPoint) -> None:
    if _FILE:
        with suppress(FileNotFoundError):
            wanted, _, signal_name = Path(_FILE).read_text().partition(" ")
            if wanted == point:
                Path(_FILE).rename(f"{_FILE}.{os.getpid()}")
                os.kill(os.getpid(), signal.Signals[signal_name])
