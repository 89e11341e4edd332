"""How the receiving end shapes a link, and what it makes of its lanes' reports."""

import pytest

from duecast.mover.protocol import Ping, Pong
from duecast.mover.state_machine.incoming_link import IncomingLink
from duecast.mover.state_machine.instructions import HangUp
from duecast.mover.state_machine.timing import Timing
from tests.mover.state_machine.story import SETTINGS, Story, fetch, pull


@pytest.mark.parametrize(
    ("rate_bps", "round_trip_s", "cores", "lanes", "streams"),
    [(10**7, 0.2, 32, 1, 1), (2 * 10**9, 0.15, 8, 2, 19), (10**11, 0.2, 32, 32, 79), (10**11, 0.0001, 4, 4, 1)],
)
def test_a_link_has_the_lanes_and_streams_that_its_rate_and_length_need(
    rate_bps: int, round_trip_s: float, cores: int, lanes: int, streams: int
) -> None:
    incoming = IncomingLink("x", rate_bps, SETTINGS, Timing(SETTINGS), 0.0)
    incoming.pull, incoming.round_trip_s, incoming.max_lanes = pull("x", rate_bps=rate_bps), round_trip_s, cores
    assert (incoming.width, incoming.streams) == (lanes, streams)


@pytest.mark.parametrize(
    ("sent_frames", "is_listening", "hangs_up"), [(5, True, True), (0, True, False), (5, False, False)]
)
def test_a_connection_is_replaced_if_frames_get_lost_while_messages_come_and_the_lane_listens(
    sent_frames: int, is_listening: bool, hangs_up: bool
) -> None:
    story = Story()
    story.order(pull("x", fetch()))
    story.offer("x")
    assert story.asks("x")
    story.core.downloads.incoming_links["x"].listening(0, 0, 0.0, 0.0, story.now_s)
    for _ in range(30):
        story.wait(0.125)
        for ping in story.sent("x", Ping):
            story.core.downloads.ponged("x", Pong(ping.sent_s, story.now_s, 0.0, {0: sent_frames}), story.now_s)
        if is_listening and story.core.downloads.incoming_links["x"].lanes:
            story.core.downloads.incoming_links["x"].listening(0, 0, story.now_s, 0.0, story.now_s)
    assert bool(story.take(HangUp)) == hangs_up
