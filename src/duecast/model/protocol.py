"""What the API's clients and controllers agree on besides the bodies in `api`: headers, errors and envelopes."""

from msgspec import Struct

from duecast.model.errors import Conflict, Denied, DuecastError, Invalid, NotFound, Unavailable
from duecast.model.events import Event

KEY_HEADER = "Idempotency-Key"
LEADER_HEADER = "Duecast-Leader"
LEADER_ADDRESS_HEADER = "Duecast-Leader-Address"
CLOCK_HEADER = "Duecast-Clock"
"""The cluster's clock, in seconds since 1970. Promises are on this clock."""
DEADLINE_CHECK_HEADER = "Duecast-Last-Call"
"""Settings.deadline_check_s, so that a waiting client can raise a miss when no controller does."""

RECOVERY_KEY = "recovery"
"""The key in the ledger that holds the date of its last forced recovery, in milliseconds since 1970, as text."""

ANSWER_S = 10.0
"""The first promise: every question is answered within this time."""
HEDGE_S = 1.0
"""A client that has heard nothing for this long asks another controller as well."""
LINGER_S = 0.5
"""How long a controller keeps a caller waiting for slow work or for news. Below HEDGE_S, so silence means trouble."""


class Problem(Struct, frozen=True, omit_defaults=True):
    """An error, as in RFC 9457."""

    status: int
    title: str
    detail: str
    field: str | None = None
    """The field, parameter or header at fault."""

    def error(self) -> DuecastError:
        if self.status == 400:
            return Invalid(self.field or "body", self.detail.removeprefix(f"{self.field}: "))
        return {401: Denied, 403: Denied, 404: NotFound, 409: Conflict}.get(self.status, Unavailable)(self.detail)


class EventPage(Struct, frozen=True):
    events: tuple[Event, ...]
    next: int
    """Pass it as `after` to go on."""


class Verification(Struct, frozen=True):
    """A replica, hashed afresh."""

    damaged_chunks: int
    path: str


class Complaint(Struct, frozen=True):
    """A mover's error, which the controller passes on as a Problem."""

    detail: str
    field: str | None = None
