import msgspec

from bench.fleet.busiest import describe
from bench.fleet.gauge import Reading
from bench.fleet.scenario import SPEEDUP, scenario
from duecast.model.scenario import parse_scenario


def test_requests_arrive_for_fifteen_minutes_and_fall_due_within_twenty() -> None:
    made = parse_scenario(msgspec.json.encode(scenario(100, requests=600, minutes=15.2, gbps=50, seed=1)))
    assert (len(made.sites), len(made.requests)) == (100, 600)
    assert (made.requests[-1].at_s - made.requests[0].at_s) / SPEEDUP > 15 * 60
    assert all(request.at_s + 6 * made.slot_s < request.deadline_s < 20 * 60 * SPEEDUP for request in made.requests)


def test_the_busiest_relay_and_link_are_those_that_sent_most() -> None:
    sent_bps = {"a": {"q": 9_000_000, "r": 0}, "q": {"a": 1_000_000}, "r": {"a": 3_000_000}}
    text = describe([Reading(site, 0, 0.5, 0, 0, sent) for site, sent in sent_bps.items()], relays={"q", "r"})
    assert "relays, Mbit/s: median 2.0; r 3.0, q 1.0" in text
    assert "a-q 10.0, a-r 3.0" in text
