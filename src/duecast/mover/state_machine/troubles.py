"""What an operator should hear of. Sent is not told: the leader may be frozen, or fail before it has saved the event.

So each trouble has a number within its boot, and is sent again on every new connection until orders confirm it. The
ledger keeps the count beside the events, which is how any leader knows a repeat.

A trouble is words for a person. Where it can cost a promise there is also a typed failure, which is state, not news:
it is simply repeated for as long as it is recent.
"""

from duecast.model.causes import SiteFailure
from duecast.model.orders import MAX_TROUBLES

MAX_KEPT = 64


class Troubles:
    def __init__(self) -> None:
        self._texts: list[str] = []
        self._first = 0
        """The number of the first text."""
        self._sent = 0
        """How many of the texts have gone out on the present connection."""
        self._failures: dict[type[SiteFailure], tuple[SiteFailure, float]] = {}
        """The latest of each kind, and when it last showed."""

    @property
    def has_unsent(self) -> bool:
        return self._sent < len(self._texts)

    def add(self, text: str) -> None:
        """When it is full, one that is probably told makes way. If none is, the earliest say most."""
        if text in self._texts[self._sent :]:
            return
        if len(self._texts) == MAX_KEPT and self._sent:
            self.confirm(self._first + 1)
        if len(self._texts) < MAX_KEPT:
            self._texts.append(text)

    def note_failure(self, failure: SiteFailure, now_s: float) -> None:
        self._failures[type(failure)] = failure, now_s

    def failures(self, since_s: float) -> tuple[SiteFailure, ...]:
        return tuple(failure for failure, at_s in self._failures.values() if at_s >= since_s)

    def send(self, *, afresh: bool = False) -> tuple[int, tuple[str, ...]]:
        """The next few, and the number of the first of them."""
        start = 0 if afresh else self._sent
        texts = tuple(self._texts[start : start + MAX_TROUBLES])
        self._sent = start + len(texts)
        return self._first + start, texts

    def confirm(self, count: int) -> None:
        """That many of this boot's are in the ledger."""
        told = min(max(0, count - self._first), len(self._texts))
        del self._texts[:told]
        self._first, self._sent = self._first + told, max(0, self._sent - told)
