"""Imitates the ledger, and a controller's shell around the real Core: first as a standby, then as the leader."""

import math
import pickle
from collections.abc import Callable
from functools import partial
from typing import Literal, NamedTuple, TypeAlias

from msgspec.structs import replace

from duecast.controller import timing
from duecast.controller.planning.scheduler import POLL_S
from duecast.controller.replication.commits import GATHER_S
from duecast.controller.state_machine import Core, Output
from duecast.controller.state_machine.tasks import STILL_WAITING, WAIT, OutOfTime, Search, Task, results
from duecast.model.errors import Unavailable
from duecast.model.orders import INVITATION, Inventory, Orders
from duecast.planner.replica import Feed, Replica, difference
from tests.controller.state_machine.replicated import differences, replicated_state
from tests.seeded.checker import Checker
from tests.seeded.world import CONTROL, Action, End, Process, World

Point: TypeAlias = Literal["in a replan", "before a commit", "after a commit", "between orders"]


class Question(NamedTuple):
    decide: Callable[[Core, float], Task[object]]
    reply: Callable[[object], None]


class _Call(NamedTuple):
    task: Task[object]
    done: Callable[[object], None]
    deadline_s: float
    messages: list[object]


class Ledger:
    """Commits are atomic, and fenced by the term."""

    def __init__(self) -> None:
        self.term = 0
        self.saved: dict[str, bytes] = {}
        self.log: list[dict[str, bytes | None]] = []
        self.leaders_state: dict[str, object] = {}
        """That of the leader when it made the last commit."""

    def commit(self, term: int, changes: dict[str, bytes | None]) -> bool:
        if term != self.term:
            return False
        for key, value in changes.items():
            if value is None:
                self.saved.pop(key, None)
            else:
                self.saved[key] = value
        self.log.append(changes)
        return True


class Controller(Process):
    """One state machine's life: it follows, and then leads for one term. It may run on after the next has begun."""

    def __init__(self, world: World, checker: Checker, ledger: Ledger) -> None:
        super().__init__(world, CONTROL)
        self._checker, self._ledger, self.term = checker, ledger, 0
        self.core, self._position = Core(world.topology, world.settings, None, dict(ledger.saved)), len(ledger.log)
        self.trap: tuple[Point, Action] | None = None
        """A fault that strikes when the leader next comes to that point."""
        self.tamper: Callable[[Action], object] = lambda deliver: deliver()
        """What the network does with each inventory and each set of orders."""
        self.lines: dict[str, End] = {}
        self._feed, self._replica = Feed(self.core.planner), Replica()
        for part in self._feed.snapshot():
            self._replica.apply(part)
        self._replies: list[Action] = []
        self._held: list[Action] = []
        self._replanning: Task[None] | None = None
        self._committing = self._touched = False
        self._compares = world.rng.random() < 0.3
        self._step_s = world.rng.choice((0.0002, 0.002, 0.01))
        self._reported: set[str] = set()
        self.every(world.rng.choice((0.1, 0.1, 1.0, 10.0)), self._follow)  # far behind the inventories, at times

    def _follow(self) -> None:
        if self.term or not (batches := self._ledger.log[self._position :]):
            return
        self._position += len(batches)
        self.core.apply({key: value for batch in batches for key, value in batch.items()})
        self._checker.followed(differences(replicated_state(self.core), self._ledger.leaders_state))

    def lead(self) -> None:
        world = self.world
        self._follow()
        self.term = self._ledger.term = self._ledger.term + 1
        self.core.lead(self.term, world.date_s)
        world.processes[CONTROL] = self
        world.tell("leader", f"of term {self.term}")
        self._checker.took_over(self.core)
        for end in self.lines.values():
            end.send(INVITATION)
        self.every(timing.tick_s(world.settings), self._tick)
        self.every(world.settings.heartbeat_s, self._beat)

    def ask(self, question: Question) -> None:
        def answered(answer: object) -> None:
            self._replies.append(partial(question.reply, answer))
            self._look_for_work()

        task = question.decide(self.core, self.world.date_s)
        self._resume(_Call(task, answered, self.world.now_s + timing.SEARCH_S, []))

    def accept(self, end: End) -> None:
        if older := self.lines.get(end.far_machine):
            older.close()
        self.lines[end.far_machine] = end
        end.on_message = lambda inventory: self.tamper(partial(self._report, end, inventory))

    def _report(self, end: End, inventory: Inventory) -> None:
        if self.running and end.open:
            if not self.core.report(inventory, self.world.date_s):
                self.world.counts["inventory out of turn"] += 1
                end.close()
                return
            if inventory.standby:
                return
            self._checker.heard(inventory.site)
            if first := inventory.site not in self._reported:
                self._reported.add(inventory.site)
                self._checker.first_report(inventory, self.core)
            if first or inventory.full or inventory.holdings or inventory.measured_bps:
                self._look_for_work()

    def _tick(self) -> None:
        self.core.tick(self.world.date_s)
        self._look_for_work()

    def _beat(self) -> None:
        for end in self.lines.values() if self.term == self._ledger.term else ():
            end.send(self.world.date_s)

    def _look_for_work(self) -> None:
        if not self._replanning and (task := self.core.replan_task(self.world.date_s)):
            self._replanning = task
            self._resume(_Call(task, self._replanned, math.inf, []))
        self._touch()

    def _replanned(self, _: object) -> None:
        self._replanning = None
        self._look_for_work()

    def _touch(self) -> None:
        self._touched = True
        if not self._committing:
            self._committing = True
            self.after(0.0 if self._replies else GATHER_S, self._commit)

    def _resume(self, call: _Call, message: object = None) -> None:
        """One turn of a task. Other tasks, inventories and faults come in between its turns."""
        self.core.advance(self.world.date_s)
        try:
            step = call.task.throw(message) if isinstance(message, Exception) else call.task.send(message)
        except StopIteration as end:
            call.done(end.value)
            return
        self._touch()
        pause_s = POLL_S if step is WAIT else self._step_s
        if step is WAIT and self.world.now_s > call.deadline_s:
            call.task.close()
            call.done(Unavailable(STILL_WAITING))
            return
        if isinstance(step, Search) and not call.messages:
            pause_s *= self.world.rng.choice((1, 1, 1, 3, 10, 40))
            call.messages.extend([OutOfTime()] if self.world.now_s + pause_s > call.deadline_s else self._search(step))
        if call.task is self._replanning:
            self._reach("in a replan")
        self.after(pause_s, partial(self._resume, call, call.messages.pop(0) if isinstance(step, Search) else None))

    def _search(self, search: Search[object]) -> list[object]:
        """As a worker does it: on a replica, and with nothing shared."""
        if update := self._feed.take():
            self._replica.apply(update)
        replica = self._replica.planner
        replica.advance(self.world.date_s)
        messages = [pickle.dumps(each) for each in results(pickle.loads(pickle.dumps(search)), replica, bool) if each]
        if differs := self._compares and difference(self.core.planner, replica):
            self._checker.require(False, "a replica equals the planner", differs)
        self._checker.require(not replica.rejected_plans, "plans pass the planner's checker", "see its log")
        return [pickle.loads(each) for each in messages]

    # The shell's one rule: drain, commit, and only then release.

    def _commit(self) -> None:
        output, replies = self.core.drain(self.world.date_s), self._replies
        self._replies, self._touched = [], False
        self._checker.require(not self.core.planner.rejected_plans, "plans pass the planner's checker", "see its log")
        self._checker.drained(output.orders, settled=self.core.settled and not self._replanning)
        if not output.changes:
            self._release(output, replies, saved=self.term == self._ledger.term)
            return
        state = replicated_state(self.core)
        # The write is on its way, and lands or is fenced off whatever becomes of its sender.
        self.world.after(self.world.rng.uniform(0.001, 0.02), partial(self._write, output, replies, state))
        self._reach("before a commit")

    def _write(self, output: Output, replies: list[Action], state: dict[str, object]) -> None:
        if not self.alive and self.world.rng.random() < 0.5:
            self.world.tell("commit lost")
            return
        saved = self._ledger.commit(self.term, output.changes)
        if saved:
            self._ledger.leaders_state = state
            self._reach("after a commit")
        if saved and not self.running:
            self.world.tell("commit unacknowledged")
        self.after(0.001, partial(self._release, output, replies, saved=saved))

    def _release(self, output: Output, replies: list[Action], *, saved: bool) -> None:
        if not saved:
            self.world.tell("deposed", f"in term {self.term}")
            self.kill()
            return
        self._checker.published(output.events, self.core)
        due, self._held = (self._held, replies) if output.unacknowledged else (self._held + replies, [])
        for release in due:
            release()
        for mover, orders in output.orders.items():
            self.do(partial(self._send, mover, orders))
        self._committing = self._touched or output.unacknowledged
        if self._committing:
            self.after(0.0 if self._replies or output.unacknowledged else GATHER_S, self._commit)

    def _send(self, mover: str, orders: Orders) -> None:
        """Even after it was deposed: a leader may freeze between looking at its lease and sending."""
        if self.world.bookings_only:
            pulls = (
                replace(pull, fetches=tuple(each for each in pull.fetches if each.booked)) for pull in orders.pulls
            )
            orders = replace(orders, pulls=tuple(pulls))
        if end := self.lines.get(mover):
            self.tamper(partial(end.send, replace(orders, clock_s=self.world.date_s)))
            self._reach("between orders")

    def _reach(self, point: Point) -> None:
        if self.trap and self.trap[0] == point:
            strike, self.trap = self.trap[1], None
            strike()
