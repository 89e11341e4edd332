from duecast.mover.protocol import Pong
from duecast.mover.state_machine.callers import Callers, Choice
from duecast.mover.state_machine.instructions import HangUp
from tests.mover.state_machine.story import SETTINGS, Story, fetch, pull


def test_a_caller_that_has_frozen_leaves_its_part_of_the_link_to_the_others() -> None:
    callers = Callers(SETTINGS)
    for caller in "x", "x.2":
        callers.heard("x", caller, 0.0)
    assert [callers.share("x", caller, 0.3) for caller in ("x", "x.2")] == [0.5, 0.5]
    callers.heard("x", "x.2", 0.3)
    assert [callers.share("x", caller, 0.6) for caller in ("x", "x.2")] == [0.0, 1.0]


def test_a_sites_movers_spread_over_those_of_the_neighbour_that_are_at_work() -> None:
    choice = Choice("here", "pqrstu", SETTINGS)
    choice.would_move("p", ["p", "s", "u", "unlisted"], 0, 0.0)
    assert sorted(choice.in_order(rank, 0.0)[0] for rank in range(6)) == list("ppssuu")


def test_while_the_neighbour_replaces_a_frozen_lead_that_one_is_called_last() -> None:
    choice = Choice("here", ["frozen", "changing"], SETTINGS)
    choice.failed("frozen", 1.0)
    assert [choice.in_order(rank, 1.2) for rank in (0, 1)] == [["changing", "frozen"]] * 2


def test_one_that_was_called_before_it_had_started_is_used_as_soon_as_it_has_joined() -> None:
    choice = Choice("here", "pq", SETTINGS)
    choice.failed("q", 0.0)
    choice.would_move("p", "p", 0, 0.1)
    assert {choice.would_move("p", "pq", rank, 0.2) for rank in (0, 1)} == {False, True}
    choice.failed("q", 0.3)
    assert {choice.would_move("p", "pq", rank, 0.4) for rank in (0, 1)} == {False}


def test_a_silent_neighbour_with_several_movers_is_called_again_sooner_and_reported_later() -> None:
    story = Story()
    story.order(pull("x", fetch()))
    story.core.intake.ponged("x", Pong(0.0, 0.0, 0.0, ("x", "x.2")), 0.0)
    story.wait(0.5, alive="")
    assert story.take(HangUp) == [HangUp("x")]
    story.wait(4, alive="")
    assert story.inventory().measured_bps == {}
    story.wait(1, alive="")
    assert story.inventory().measured_bps == {"x": 0}


def test_a_link_that_is_only_slow_is_not_hung_up_on_again_and_again() -> None:
    story = Story()
    story.order(pull("x", fetch()))
    for _ in range(8):
        if not story.core.intake.inlets["x"].connected:
            story.core.intake.connected("x", story.now_s)
        story.core.intake.ponged("x", Pong(0.0, 0.0, 0.0, ("x", "x.2")), story.now_s)
        story.wait(0.8, alive="")
    assert 1 <= len(story.take(HangUp)) <= 2
