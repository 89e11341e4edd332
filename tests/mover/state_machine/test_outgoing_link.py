"""The sending end's decisions, with lanes that are as quick or as slow as they like."""

from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from duecast.model.errors import Invalid
from duecast.mover.protocol import FILLER, MAX_ASKS, Ask, Cancel, Fill, Pace, Ping, Pong, Probe, Refusal, ToSender
from duecast.mover.state_machine.outgoing_link import MAX_GRANTS, Drop, Grant, OutgoingLink, Step
from duecast.mover.state_machine.pacer import Pacer
from duecast.mover.state_machine.packets import Packets
from duecast.mover.state_machine.stock import Stored
from tests.mover.state_machine.story import CHUNK_BYTES, DATA, RATE_BPS, SETTINGS, Story


class Link:
    def __init__(self, lanes: int) -> None:
        self.story = Story(Stored(DATA, DATA.whole))
        self.story.order()
        self.outgoing = OutgoingLink("x", self.story.core, Pacer(), lambda *_: CHUNK_BYTES)
        self.stuck: set[int] = set()
        self.steps: list[tuple[float, Step]] = []
        for lane in range(lanes):
            self.outgoing.progressed(lane, 0, Packets(), finished=False)
        self.hear(Pace(RATE_BPS))

    def hear(self, *messages: ToSender) -> None:
        for message in messages:
            self.outgoing.hear(message, self.story.now_s)

    def run(self, duration_s: float) -> list[Step]:
        story, end_s, first = self.story, self.story.now_s + duration_s, len(self.steps)
        while story.now_s < end_s:
            story.core.downloads.pulse.beat(story.now_s)
            while steps := self.outgoing.drain(story.now_s):
                self.steps += [(story.now_s, step) for step in steps]
                for step in steps:
                    if isinstance(step, Grant) and step.lane not in self.stuck:
                        self.outgoing.progressed(step.lane, 0, Packets(), finished=True)
            story.now_s = min(end_s, self.outgoing.wake_s + 1e-9, story.now_s + 0.1)
        return [step for _, step in self.steps[first:]]


def granted_bytes(steps: list[Step]) -> int:
    return sum(Packets().wire_bytes(step.size_bytes) for step in steps if isinstance(step, Grant))


def asks(count: int, lanes: int, first: int = 0) -> list[Ask]:
    return [Ask(serial, DATA.id, serial % 100, 0, serial % lanes) for serial in range(first, first + count)]


@settings(max_examples=30, deadline=None)
@given(st.integers(1, 8), st.lists(st.tuples(st.sampled_from(["ask", "fill", "probe"]), st.floats(0, 8)), max_size=8))
def test_all_lanes_probes_and_test_loads_keep_to_one_budget_in_every_slot(
    lanes: int, steps: list[tuple[str, float]]
) -> None:
    link, rate_bps = Link(lanes), RATE_BPS // 2
    link.hear(Pace(rate_bps))
    for number, (kind, duration_s) in enumerate(steps):
        link.hear(*asks(40, lanes, 40 * number)) if kind == "ask" else link.hear(
            Fill(5.0) if kind == "fill" else Probe(RATE_BPS)
        )
        link.run(duration_s)
    slots = Counter[int]()
    for at_s, step in link.steps:
        slots[SETTINGS.slot_at(at_s)] += granted_bytes([step])
    assert max(slots.values(), default=0) <= rate_bps / 8 * SETTINGS.slot_s


def test_a_lane_that_is_stuck_holds_two_pieces_and_the_others_use_the_whole_rate() -> None:
    link = Link(4)
    link.stuck = {0}
    link.hear(*asks(100, 4))
    steps = link.run(5)
    assert sum(isinstance(step, Grant) and step.lane == 0 for step in steps) == MAX_GRANTS
    assert granted_bytes(steps) > 0.98 * 5 * RATE_BPS / 8


def test_a_lower_rate_applies_at_once_and_messages_do_not_wait_for_it() -> None:
    link = Link(4)
    link.hear(*asks(100, 4))
    link.run(1)
    link.hear(Pace(RATE_BPS // 10))
    assert 0 < granted_bytes(link.run(1)) <= RATE_BPS / 10 / 8
    link.hear(Pace(0), Ping(0.0))
    assert [type(step) for step in link.run(1)] == [Pong]


def test_a_probe_goes_in_a_burst_over_all_lanes() -> None:
    link = Link(3)
    link.hear(Pace(RATE_BPS // 2), Probe(RATE_BPS))
    link.run(5)
    burst = [(at_s, step) for at_s, step in link.steps if isinstance(step, Grant) and step.serial == FILLER]
    assert {step.lane for _, step in burst} == {0, 1, 2}
    assert burst[-1][0] - burst[0][0] <= link.story.core.timing.probe_s


def test_a_chunk_stops_when_it_is_cancelled_or_its_reader_loses_the_right() -> None:
    link = Link(2)
    link.hear(*asks(2, 2))
    link.run(0.05)
    link.hear(Cancel(0))
    link.story.core.adopt(replace(link.story.orders(duty=False), readers={}), link.story.now_s)
    assert link.run(1) == [Drop(0, 0), Drop(1, 1), Refusal(1)]


def test_a_neighbour_may_not_ask_without_bound() -> None:
    with pytest.raises(Invalid):
        Link(1).hear(*asks(MAX_ASKS + 1, 1))
