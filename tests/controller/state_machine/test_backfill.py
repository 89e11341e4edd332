"""What idle links are ordered to carry."""

from duecast.model.chunks import Chunks, span
from duecast.model.orders import Fetch
from tests.controller.state_machine.stage import Stage

WHEEL = "s-a s-b s-c s-x a-b b-c c-x x-a"


def backfill(stage: Stage, link: str) -> list[Fetch]:
    sender, receiver = link.split("-")
    pulls = (pull for pull in stage.orders[receiver].pulls if pull.neighbour == sender)
    return [fetch for pull in pulls for fetch in pull.fetches if not fetch.booked]


def first_round(fetches: list[Fetch]) -> Chunks:
    return sum(span(fetch.first, fetch.end) for fetch in fetches if fetch.round == fetches[0].round)


def test_a_copy_with_a_far_deadline_starts_at_once_with_other_chunks_on_each_link_of_the_source() -> None:
    stage = Stage(WHEEL)
    stage.wait(1.1 * stage.settings.slot_s)
    stage.promise("s", "a b c", 2000, 10_000)
    stage.wait(0.1 * stage.settings.slot_s)
    shares = [first_round(backfill(stage, f"s-{site}")) for site in "abc"]
    assert [share.bit_count() for share in shares] == [100] * 3
    assert (shares[0] | shares[1] | shares[2]).bit_count() == 300


def test_a_site_that_no_plan_involves_is_sent_nothing() -> None:
    stage = Stage(WHEEL)
    stage.promise("s", "a b c", 2000, 10_000)
    stage.wait(stage.settings.slot_s)
    assert not any(backfill(stage, f"{site}-x") for site in "sac")


def test_a_link_that_would_stand_idle_may_pass_on_whatever_its_sender_gets() -> None:
    stage = Stage(WHEEL)
    stage.promise("s", "a b c", 2000, 10_000)
    stage.wait(1)
    for link in "a-b", "c-b":
        assert [(fetch.first, fetch.end) for fetch in backfill(stage, link)][-1] == (0, 2000)
