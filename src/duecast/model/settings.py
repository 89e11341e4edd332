"""The few numbers that the controllers, the movers and the simulator must agree on."""

import math

from msgspec import Struct, field

from duecast.model.errors import Invalid

MESSAGES_PER_S = 500
"""What all movers together send the leader as a matter of routine, and it them. Each costs it about 0.1 ms."""


class Policy(Struct, frozen=True, kw_only=True):
    """Reasons to refuse a request that fits. By default there are none."""

    urgent_share: float = 0.0
    """This share of what each link carries in `urgent_s` is kept for copies that are due within that time."""
    urgent_s: float = 3 * 3600.0
    quota_bytes: dict[str, int] = {}
    """For each tenant, the most size times destinations that may be promised and not yet landed. `*` is any other."""

    max_active: int = 50_000
    """How many requests one tenant may have active. This and the next bound what a tenant takes of the ledger."""
    max_datasets: int = 250_000
    """How many datasets one tenant may have published."""

    def __post_init__(self) -> None:
        if not 0 <= self.urgent_share < 1:
            raise Invalid("policy.urgent_share", "must be at least 0 and below 1")


class Settings(Struct, frozen=True, kw_only=True):
    """Slots and rounds are numbered from time zero: round `n` begins at `n * round_s`."""

    slot_s: float = 300.0
    """There is a replan at the start of every slot."""
    rounds: int = 4
    """Rounds in a slot. The plan lets a chunk make one hop in each round."""
    chunk_bytes: int = 10**9
    """Larger for a dataset that would otherwise have more than MAX_CHUNKS."""
    payload_share: float = 0.95
    """What is left of a link's rate after packet, TLS and request headers."""
    reserve: float = 0.1
    """The share of that payload which is never promised, on any link in any round. Repairs and backfill use it."""
    horizon_slots: int = 2016
    """Nothing is booked further ahead. A later deadline gets an earlier promise."""
    ahead_slots: int = 12
    """How far orders reach, and so how long promises are kept with no controller."""
    keep_s: float = 7 * 86400.0
    """How long a finished request, and with it its idempotency key, is remembered."""

    policy: Policy = field(default_factory=Policy)

    def __post_init__(self) -> None:
        for name in ("slot_s", "rounds", "chunk_bytes", "horizon_slots", "ahead_slots", "keep_s"):
            if not 0 < getattr(self, name) < math.inf:
                raise Invalid(f"settings.{name}", "must be above zero")
        if not 0 < self.payload_share <= 1:
            raise Invalid("settings.payload_share", "must be above 0 and at most 1")
        if not 0 <= self.reserve < 1:
            raise Invalid("settings.reserve", "must be at least 0 and below 1")

    @property
    def round_s(self) -> float:
        return self.slot_s / self.rounds

    @property
    def loss_share(self) -> float:
        """A link that is measured below this share of its rate is lowered, since its bookings may no longer fit.

        With a large reserve a loss is still worth knowing, and with a small one it must still stand out from noise.
        """
        return min(max(0.85, 1 - self.reserve), 0.9)

    @property
    def heartbeat_s(self) -> float:
        return min(1.0, self.slot_s / 40)

    def beat_s(self, sites: int) -> float:
        """A mover and the leader hear from each other at least this often. Only hundreds of sites make it longer."""
        return max(self.heartbeat_s, min(sites / MESSAGES_PER_S, self.silence_s / 5))

    @property
    def silence_s(self) -> float:
        """A site that has not reported for this long is down."""
        return max(2.0, min(10.0, self.slot_s / 4))

    @property
    def catch_up_s(self) -> float:
        """For this long a new leader puts off routine work, to answer the callers who have waited for it."""
        return min(2.0, self.round_s / 4)

    @property
    def deadline_check_s(self) -> float:
        """A destination that is not complete this long before its promise is reported as a miss, whatever the cause.

        Bookings end a whole round before the promise, so this never fires while the plan holds.
        """
        return self.round_s / 2

    def round_at(self, time_s: float) -> int:
        return math.floor(time_s / self.round_s)

    def slot_at(self, time_s: float) -> int:
        return self.round_at(time_s) // self.rounds
