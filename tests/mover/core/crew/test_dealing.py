"""A lead, `here`, that is connected to `x` as its one follower is."""

from msgspec.structs import replace

from duecast.model.chunks import Chunks, from_runs, runs
from duecast.model.orders import Duty, Orders
from duecast.mover.core.crew.lead import LeadCore
from duecast.mover.core.crew.member import FollowerCore
from duecast.mover.core.crew.messages import Grant, Report
from duecast.mover.core.instructions import Send
from duecast.mover.core.stock import Stored
from duecast.mover.core.timing import Timing
from duecast.mover.protocol import Ask, Cancel, Have, Pace
from tests.mover.core.story import CHUNK_BYTES, DATA, RATE_BPS, SETTINGS, fetch, pull

ORDERS = Orders("here", 1, 1, 0.0, (pull("x", fetch()),), {}, (Duty(DATA),))
OFFER = Have(DATA.id, (), ((0, 100),))


class Crew:
    def __init__(self, room_bytes: int = 10**12) -> None:
        self.now_s, self.grant = 0.0, Grant(0, 0.0, 0.0, (), {}, {}, {})
        self.lead = LeadCore("here", "here", "boot", {"x": RATE_BPS}, SETTINGS, 0.0)
        self.lead.intake.room_bytes = room_bytes
        self.lead.holds(Stored(DATA))
        self.lead.adopt(ORDERS, 0.0)
        self.lead.intake.connected("x", 0.0)
        self.lead.intake.offered("x", OFFER, 0.0)
        self.other = self.lead.join("other", Report(0.0, connected=("x",)), 0.0)
        self.wait(0.5)

    def wait(self, duration_s: float, *, busy: Chunks = 0, obeys: bool = True) -> None:
        """The lead is busy with all that it is dealt."""
        for _ in range(round(duration_s * 10)):
            self.now_s += 0.1
            self.lead.stocks[DATA.id].coming = self.own
            report = Report(self.now_s, self.grant.number * obeys, {DATA.id: tuple(runs(busy))}, ("x",))
            self.lead.hear(self.other, report, self.now_s)
            self.grant = self.lead.grants(self.now_s + 1, self.now_s)[self.other]

    @property
    def own(self) -> Chunks:
        return from_runs(self.lead.grant.dealt.get(DATA.id, ()))

    @property
    def others(self) -> Chunks:
        return from_runs(self.grant.dealt.get(DATA.id, ()))


def test_one_dataset_is_spread_and_more_is_dealt_as_chunks_arrive() -> None:
    crew = Crew()
    assert (tuple(runs(crew.own)), tuple(runs(crew.others))) == (((0, 2),), ((50, 52),))
    crew.lead.holds(Stored(DATA, 1 << 50))
    crew.wait(0.1)
    assert tuple(runs(crew.others)) == ((51, 54),)


def test_on_a_link_that_is_far_faster_than_the_movers_none_is_dealt_more_than_it_has_shown_it_can_take() -> None:
    crew = Crew()
    crew.lead.adopt(replace(ORDERS, version=2, pulls=(pull("x", fetch(), rate_bps=1000 * RATE_BPS),)), crew.now_s)
    crew.wait(0.1)
    before = crew.others
    assert before.bit_count() == 2
    crew.lead.holds(Stored(DATA, before))
    crew.wait(0.1)
    assert crew.others.bit_count() == 4


def test_no_more_is_dealt_than_the_store_has_room_for() -> None:
    crew = Crew(room_bytes=3 * CHUNK_BYTES)
    assert (crew.own | crew.others).bit_count() == 3
    assert Crew(room_bytes=0).lead.intake.short_of_room


def test_a_slow_mover_keeps_what_it_is_getting_and_a_stuck_one_loses_it_once_it_has_heard() -> None:
    crew = Crew()
    crew.wait(10, busy=crew.others)
    assert (crew.others, crew.lead.dealer.returned) == (3 << 50, {})
    crew.wait(3, obeys=False)
    assert (crew.others & 3 << 50, crew.lead.dealer.returned) == (0, {})
    crew.wait(0.2)
    assert crew.lead.dealer.returned[DATA.id] & 3 << 50 == 3 << 50


def test_a_mover_that_crawls_while_another_does_not_loses_its_chunks() -> None:
    crew = Crew()
    crew.lead.holds(Stored(DATA, 1))
    crew.wait(1.5, busy=crew.others)
    assert crew.others == 3 << 50
    crew.wait(1.5, busy=crew.others)
    assert crew.others == 0


def test_the_chunks_of_one_that_left_are_dealt_again_only_after_a_look_in_the_store() -> None:
    crew = Crew()
    crew.lead.leave(crew.other)
    crew.lead.holds(Stored(DATA, DATA.whole & ~(3 << 50)))
    crew.lead.grants(2, 1)
    assert crew.own == 0
    crew.lead.holds(Stored(DATA, DATA.whole & ~(2 << 50)))
    crew.lead.dealer.collected(DATA.id, crew.lead.dealer.returned.pop(DATA.id))
    crew.lead.grants(2, 1)
    assert crew.own == 2 << 50


def test_no_grant_outlasts_the_leads_lease_by_the_followers_own_clock() -> None:
    crew = Crew()
    crew.lead.hear(crew.other, Report(sent_s=1000.0), 5.0)
    assert 1000.2 < crew.lead.grants(lease_until_s=5.3, now_s=5.1)[crew.other].until_s < 1000.3


def test_a_lease_after_a_follower_falls_silent_its_chunks_and_its_share_are_free_and_it_may_still_come_back() -> None:
    crew, lease_s = Crew(), Timing(SETTINGS).lease_s
    crew.lead.hear(crew.other, Report(1.0, crew.grant.number, connected=("x",), callers={"x": (1, 1)}), 1.0)
    assert crew.lead.grants(9.0, 1.0)[crew.other].until_s < 1.0 + lease_s
    for now_s, share, returned in (0.99 + lease_s, 0.0, {}), (1.01 + lease_s, 1.0, {DATA.id: crew.others}):
        crew.lead.callers.heard("x", "x", now_s)
        crew.lead.grants(9.0, now_s)
        assert (crew.lead.share("x", "x", now_s), crew.lead.dealer.returned) == (share, returned)
    crew.now_s = 2.0
    crew.wait(0.1)
    assert crew.others


def test_a_follower_asks_only_for_what_it_is_dealt_and_stops_everything_when_its_grant_runs_out() -> None:
    def sent(now_s: float) -> list[object]:
        return [each.message for each in core.drain(now_s) if isinstance(each, Send)]

    core = FollowerCore("here", "other", "boot", {"x": RATE_BPS}, SETTINGS, 0.0)
    core.intake.room_bytes = 10**12
    core.follow(replace(ORDERS, duties=(Duty(DATA, (("r1", 1.0),)),)), 0.0)
    core.intake.connected("x", 0.0)
    core.intake.offered("x", OFFER, 0.0)
    core.obey(Grant(1, 1.0, 0.0, ("here", "other"), {"x": 2}, {"x": 0.25}, {DATA.id: ((7, 8),)}), 0.0)
    first = sent(0.0)
    assert [each for each in first if isinstance(each, Pace | Ask)] == [Pace(RATE_BPS)]  # and no manifest
    core.holds(Stored(DATA))
    assert (sent(0.0), core.share("x", "x", 0.9)) == ([Ask(0, DATA.id, 7, 0)], 0.25)
    assert core.share("x", "x", 1.0) == 0
    core.tick(1.0)
    assert Cancel(0) in sent(1.0)
    assert not core.last_calls.raised


def test_a_mover_whose_write_never_ends_loses_the_chunk_all_the_same() -> None:
    crew = Crew()
    crew.lead.holds(Stored(DATA, 1))
    crew.wait(3, busy=3 << 50)
    assert (crew.others, crew.lead.dealer.returned) == (0, {})
    crew.wait(3, busy=3 << 50)
    assert crew.lead.dealer.returned[DATA.id] & 3 << 50 == 3 << 50


def test_a_follower_finishes_no_chunk_so_near_the_end_of_its_grant_that_another_would_fetch_it_too() -> None:
    core = FollowerCore("here", "other", "boot", {"x": RATE_BPS}, SETTINGS, 0.0)
    core.intake.room_bytes = 10**12
    core.follow(ORDERS, 0.0)
    core.holds(Stored(DATA))
    core.intake.connected("x", 0.0)
    core.intake.offered("x", OFFER, 0.0)
    core.obey(Grant(1, 0.4, 0.0, ("here", "other"), {"x": 1}, {}, {DATA.id: ((7, 9),)}), 0.0)
    core.drain(0.0)
    assert core.intake.piece("x", 0, CHUNK_BYTES, last=True, sent_s=0.2, now_s=0.2)
    assert not core.intake.piece("x", 1, CHUNK_BYTES, last=True, sent_s=0.39, now_s=0.39)


def test_a_follower_that_joins_during_a_planned_step_down_does_not_take_it_for_a_loss_and_probe() -> None:
    lead = Crew().lead
    planned = replace(pull("x", fetch(), probe_bps=RATE_BPS), rates=((0.0, RATE_BPS), (5.0, RATE_BPS // 3)))
    lead.adopt(replace(ORDERS, version=2, pulls=(planned,)), 1.0)
    core = FollowerCore("here", "other", "boot", {"x": RATE_BPS}, SETTINGS, 0.0)
    assert lead.orders
    core.follow(replace(lead.orders, clock_s=6.0), 0.0)
    assert (core.intake.inlets["x"].rate_bps, core.intake.inlets["x"].probing) == (RATE_BPS // 3, False)
