"""What happened, and why. Events are saved with the change that they describe."""

from typing import Literal

from msgspec import Struct

from duecast.model.causes import Cause

Kind = Literal[
    "published",
    "accepted",
    "refused",
    "cancelled",
    "repaired",  # a promise was damaged, and has a whole plan again
    "at_risk",  # ... but one that needs the reserve
    "will_miss",
    "on_track",  # withdraws will_miss
    "complete",
    "complete_late",
    "replica_removed",
    "capacity_declared",
    "capacity_measured",
    "capacity_unconfirmed",  # neither end of a link has confirmed its lower rate
    "site_down",
    "site_up",
    "site_trouble",
    "leader",
]


class Event(Struct, frozen=True, omit_defaults=True, gc=False):
    number: int
    """Counts up without gaps across failovers, and jumps ahead after a forced recovery of the ledger."""
    at_s: float
    kind: Kind
    detail: str = ""
    """One sentence for an operator. For a miss, its cause."""
    request: str | None = None
    site: str | None = None
    link: tuple[str, str] | None = None
    who: str | None = None
    estimate_s: float | None = None
    term: int = 0
    """The term of the leader that told it. Terms follow the clock, so they rise even if the ledger goes back."""

    @property
    def id(self) -> str:
        """Names this event for good, even if a backup of the ledger is restored and its number is used again."""
        return f"{self.term}-{self.number}" if self.term else str(self.number)

    cause: Cause | None = None
    """For `will_miss`, `at_risk`, `repaired` and `complete_late`: the facts that `detail` puts into words."""
