"""Commands that need a search are tasks: generators that hand the search to their caller, and go on with its result.

The state machine never searches. It yields a `Search`, and whoever drives it runs that on a replica of the planner, in
another process and while other commands go on. What comes back is only a proposal, made on a state that has moved on
since, so a task validates it and looks again at anything that it had checked before.

A task yields one of three things:

| It yields  | It is resumed                                                                                       |
|------------|-----------------------------------------------------------------------------------------------------|
| `None`     | at its next turn. Long work is cut into steps this way.                                             |
| `WAIT`     | a little later, to see whether its wait is over. If it cannot wait, `Unavailable` is raised in it.  |
| a `Search` | with the search's next message: a `Proposal` for each step, and last a `Found`. To get the next one |
|            | it yields the same search again. If the call's time is up, `OutOfTime` is raised in it instead.     |

`run_inline` is the driver for the simulator and for tests, which have one process and no deadline.
"""

import math
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from enum import Enum
from typing import Any, Generic, NamedTuple, TypeAlias, TypeVar

from duecast.model.errors import Unavailable
from duecast.planner.budget import Budget
from duecast.planner.state import Planner, Proposal

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)

ShouldStop: TypeAlias = Callable[[], bool]


@dataclass(frozen=True, eq=False)
class Search(Generic[T_co]):
    run: Callable[[Planner, ShouldStop], T_co | Generator[None, None, T_co]]
    """A function that can be pickled. If it is a generator, the plans that it has kept are proposed at each yield."""
    limit_s: float = math.inf
    """The most time that it gets, waiting included, if that is less than its call has left."""
    optional: bool = False
    """It is skipped if its caller has other searches waiting for a worker."""


class Found(NamedTuple, Generic[T]):
    """The last message of a search."""

    value: T
    proposal: Proposal


class OutOfTime(Exception):
    """A search has not ended by the deadline of its call, or was skipped."""


class Wait(Enum):
    WAIT = "wait"


WAIT = Wait.WAIT
STILL_WAITING = "promises are being repaired after a fault, and they come first; nothing was recorded, so ask again"
Task: TypeAlias = Generator[Search[Any] | Wait | None, Any, T]


def unstoppable(should_stop: ShouldStop) -> Budget:
    """A budget for a search that must run to its end. It asks `should_stop` only to show that its worker is alive."""
    return Budget(should_stop=lambda: should_stop() and False)


def search(wanted: Search[T]) -> Task[Found[T]]:
    """Runs a search that proposes nothing before its end, from within a task."""
    found: Found[T] = yield wanted
    return found


def results(wanted: Search[T], planner: Planner, should_stop: ShouldStop) -> Iterator[Proposal | Found[T] | None]:
    """Runs a search and leaves the planner as it was. Gives its messages, and None for a step that proposes nothing."""
    with planner.sandbox():
        steps: Any = wanted.run(planner, should_stop)
        try:
            while isinstance(steps, Generator):
                next(steps)
                yield planner.take_proposal() or None
        except StopIteration as end:
            steps = end.value
        found = Found(steps, planner.take_proposal())
    yield found


def steps_inline(task: Task[T], planner: Planner) -> Generator[None, None, T]:
    """Drives a task one step at a time, with its searches on the planner itself."""
    messages: Iterator[object] = iter(())
    reply: object = None
    while True:
        try:
            step = task.send(reply)
            while step is WAIT:
                step = task.throw(Unavailable(STILL_WAITING))
        except StopIteration as end:
            value: T = end.value
            return value
        if isinstance(step, Search) and (reply := next(messages, None)) is None:
            messages = iter([each for each in results(step, planner, bool) if each is not None])
            reply = next(messages)
        elif step is None:
            reply = None
        yield


def run_inline(task: Task[T], planner: Planner) -> T:
    steps = steps_inline(task, planner)
    try:
        while True:
            next(steps)
    except StopIteration as end:
        value: T = end.value
        return value
