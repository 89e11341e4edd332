"""A mover's own time scales. They follow the slot, within what real networks and machines can resolve."""

from duecast.model.settings import Settings


def _within(low: float, value: float, high: float) -> float:
    return max(low, min(value, high))


class Timing:
    def __init__(self, settings: Settings) -> None:
        slot_s = settings.slot_s
        self.tick_s = settings.heartbeat_s / 2
        self.piece_s = _within(0.005, slot_s / 250, 0.04)
        """A piece takes this long on the link, and so a new rate takes hold within it."""
        self.queue_s = _within(0.02, slot_s / 80, 0.5)
        """How much is asked for beyond what the round trip needs. A booked chunk may have to wait behind it."""
        self.stall_s = _within(0.5, slot_s / 8, 5.0)
        """After this long without payload, other links may take a link's chunks."""
        self.measure_s = _within(1.5, slot_s * 0.3, 20.0)
        """A loss must last this long to be believed."""
        self.probe_s = _within(0.1, slot_s / 40, 1.0)
        self.probe_gain = max(2.0, slot_s / 10 / self.probe_s)
        """A probe is at most this much faster than its link's declared rate, and so costs a tenth of a slot of it."""
        self.most_lag_s = settings.round_s / 8
        """The most that is asked for in addition, on account of each end being short of CPU or disk."""
        self.blocked_s = _within(0.1, settings.round_s / 10, 2.0)
        """A local job that takes no step for this long lets the next one run."""
        self.strain_s = 0.1
        """A tick that is later than this shows that the mover, not the network, was slow."""
