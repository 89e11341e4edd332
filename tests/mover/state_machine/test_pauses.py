import pytest

from duecast.model.orders import Pull
from duecast.model.settings import Settings
from duecast.mover.protocol import Ping, Pong
from duecast.mover.state_machine.instructions import HangUp, Scheduled
from duecast.mover.state_machine.state import MoverCore
from tests.mover.state_machine.story import CHUNK_BYTES, DATA, Story, fetch, pull


def test_a_backlog_of_old_heartbeats_does_not_set_the_clock_back() -> None:
    core = MoverCore("a", "boot", {"b": 10**9}, Settings(), now_s=0)
    core.hear_clock(5000, now_s=0)
    for beat in range(1, 20):  # sent in the first seconds of a freeze, by a leader that has since died
        core.hear_clock(5000 + beat, now_s=100)
    assert core.leader_s(100) == 5100


def test_after_a_freeze_it_reads_the_news_before_it_sends() -> None:
    core = MoverCore("a", "boot", {"b": 10**9}, Settings(), now_s=0)
    assert core.serve_bps("b", 0.4) == 10**9
    assert core.serve_bps("b", 100) == 0
    core.tick(100)
    assert core.serve_bps("b", 100) == 0
    assert core.serve_bps("b", 100.5) == 10**9


@pytest.mark.parametrize("ticks_first", [False, True])
def test_what_lay_in_the_socket_during_a_freeze_is_asked_for_again(ticks_first: bool) -> None:
    story = Story()
    story.order(pull("x", fetch(0, 1)))
    story.offer("x")
    (ask,) = story.asks("x")
    assert story.piece("x", ask, 1000)
    story.now_s += 2
    if ticks_first:
        story.core.tick(story.now_s)
    assert story.piece("x", ask, CHUNK_BYTES - 1000, last=True) is None
    story.wait(0.125)
    assert (story.asks("x")[-1].offset, story.core.stocks[DATA.id].held) == (1000, 0)


def test_after_a_freeze_it_says_how_much_less_fits_in_the_slot() -> None:
    story = Story()
    story.order(pull("x", fetch()))
    story.core.tick(6)
    assert story.take(Scheduled)[-1] == Scheduled("x", 0, 40 * CHUNK_BYTES)


@pytest.mark.parametrize("answers", [False, True])
@pytest.mark.parametrize("after", [(), (pull("x", fetch(), rate_bps=0),)], ids=["idle", "closed"])
def test_a_link_that_should_be_empty_is_hung_up_if_pieces_may_be_trapped_in_it(
    after: tuple[Pull, ...], answers: bool
) -> None:
    """Or the sender's kernel delivers them when the outage ends, over a link that has been declared dead by then."""
    story = Story()
    story.order(pull("x", fetch()))
    story.offer("x")
    assert story.asks("x")
    story.order(pull("x", rate_bps=0))
    story.order(*after)
    story.wait(story.core.timing.tick_s, alive="")
    if answers:
        story.core.downloads.ponged("x", Pong(story.sent("x", Ping)[-1].sent_s, story.now_s, 0.0), story.now_s)
    story.wait(0.9, alive="")
    assert story.take(HangUp) == ([] if answers else [HangUp("x")])
