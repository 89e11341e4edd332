"""Limits on the long search, which can take half a second while other answers wait. journal/effort.md has the figures.

They count searches against the caller's clock, so a simulation can be repeated exactly.
"""

from dataclasses import dataclass


@dataclass
class Ration:
    """A number of tries that comes back with time."""

    most: float
    comes_back_s: float = float("inf")
    """For one try."""
    spent: float = 0.0

    def wait(self, duration_s: float) -> None:
        self.spent = max(0.0, self.spent - duration_s / self.comes_back_s)

    @property
    def lasts(self) -> bool:
        return self.spent < self.most

    def spend(self, *, failed: bool, weight: float = 1) -> None:
        """A search that succeeds is usually much shorter."""
        self.spent += weight * (1 if failed else 0.1)


@dataclass
class Allowance:
    """The work that some searches may do between them. A tree costs as much as the backbone has links."""

    left: float = float("inf")

    @property
    def lasts(self) -> bool:
        return self.left > 0

    def spend(self, work: int) -> None:
        self.left -= work
