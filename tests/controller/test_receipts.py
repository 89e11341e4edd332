from collections.abc import Callable
from typing import Any

import pytest

from duecast.controller.replication import receipts
from duecast.controller.replication.receipts import Receipts
from duecast.controller.state_machine.tasks import Task, run_inline
from duecast.model.errors import Conflict


def take_over(ledger: dict[str, bytes]) -> Receipts:
    def save(key: str, value: bytes | None) -> None:
        if value is None:
            del ledger[key]
        else:
            ledger[key] = value

    return Receipts(dict(sorted(ledger.items())), save)


def once(kept: Receipts, who: str, key: str, fingerprint: str, command: Callable[[], bytes]) -> bytes:
    def task() -> Task[bytes]:
        yield None
        return command()

    no_planner: Any = None
    return run_inline(kept.once(who, key, fingerprint, task()), no_planner)


def test_a_command_runs_once_for_each_caller_and_key_across_a_failover() -> None:
    ledger: dict[str, bytes] = {}
    assert once(take_over(ledger), "ann", "k", "cut", lambda: b"first") == b"first"
    successor = take_over(ledger)
    assert once(successor, "ann", "k", "cut", lambda: b"again") == b"first"
    assert once(successor, "bob", "k", "cut", lambda: b"his own") == b"his own"
    with pytest.raises(Conflict, match="Idempotency-Key"):
        once(successor, "ann", "k", "mend", lambda: b"other")


def test_a_late_copy_does_not_do_what_the_caller_was_told_could_not_be_done() -> None:
    def pinned() -> bytes:
        raise Conflict("a promise relies on it")

    ledger: dict[str, bytes] = {}
    for command in pinned, lambda: b"removed":
        with pytest.raises(Conflict, match="a promise relies on it"):
            once(take_over(ledger), "ann", "k", "remove", command)


def test_only_the_newest_are_kept(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(receipts, "KEPT", 2)
    ledger: dict[str, bytes] = {}
    for key in "zyx":
        once(take_over(ledger), "ann", key, "cut", lambda: b"")
    assert set(ledger) == {"receipt/ann/y", "receipt/ann/x"}
