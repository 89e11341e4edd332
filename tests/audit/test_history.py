"""Each check of a simulated run passes the faultless story, and fails on a planted violation, alone."""

from collections.abc import Callable

import pytest

from duecast.audit import audit_history
from duecast.audit.report import Band
from duecast.model.errors import Invalid
from duecast.model.scenario import Fault
from tests.audit.story import Line, find, history, hop, line, scenario


def broken(lines: list[Line], *faults: Fault) -> set[str]:
    return set(audit_history(scenario(*faults), lines).broken)


def test_a_faultless_run_is_scored() -> None:
    report = audit_history(scenario(), [*history(), line(1, "an event of the future", anything=1)])
    assert not report.broken
    assert {row.check for row in report.checks if row.verdict == "no evidence"} == {
        "yes_survives",
        "files_match",
        "wire_fits",
        "wire_matches",
    }
    score = report.score
    assert (score.on_time_tb, score.offered_tb, score.link_tb) == (2, 52, 4)
    assert (score.accepted, score.refused, score.proven_refusals, score.wait_p99_s) == (1, 1, 1, 0.3)
    assert score.by_size[:2] == (Band("up to 10 TB", 1, 1, 1), Band("10 to 50 TB", 1, 0, 0))
    assert score.by_deadline[0] == Band("up to 3 h", 2, 1, 1)


def proof(lines: list[Line]) -> Line:
    found: Line = find(lines, "refused")["proof"]
    return found


def dropped(t: float, site: str) -> Line:
    return line(t, "dropped", request="r1", site=site, chunks=[[1, 2]])


PLANTS: dict[str, tuple[str, Callable[[list[Line]], object]]] = {
    "no answer": ("one_answer", lambda h: h.remove(find(h, "refused"))),
    "two answers": ("one_answer", lambda h: h.append(line(420, "refused", request="r1", wait_s=0))),
    "a slow answer": ("prompt_answer", lambda h: find(h, "refused").update(wait_s=10.1)),
    "an answer put off": ("prompt_answer", lambda h: find(h, "refused").update(t=430)),
    "complete too early": ("complete_is_whole", lambda h: h.append(line(1000, "complete", request="r1", site="fra"))),
    "serves a dropped chunk": ("serves_verified", lambda h: h.append(dropped(895, "hub"))),
    "serves what it never had": ("serves_verified", lambda h: h.extend(hop("par", "mad", 4))),
    "overbooked": ("schedule_fits", lambda h: find(h, "scheduled").update(tb=3.76)),
    "a link that does not exist": ("transfers_fit", lambda h: h.append(hop("ams", "osl", 4)[1])),
    "unscheduled": ("transfers_fit", lambda h: find(h, "scheduled").update(tb=1.9)),
    "faster than the link": ("transfers_fit", lambda h: find(h, "transfer").update(start=740)),
    "sent twice": ("sent_once", lambda h: h.extend(hop("hub", "fra", 4, (3, 4)))),
    "moves before the yes": ("refusal_is_inert", lambda h: find(h, "transfer").update(start=399)),
    "a refusal moves": ("refusal_is_inert", lambda h: h.extend(hop("ams", "hub", 4, request="r2"))),
    "proof: the source is inside": ("proof_holds", lambda h: proof(h).update(sites=["fra", "ams"])),
    "proof: no destination inside": ("proof_holds", lambda h: proof(h).update(sites=["osl"], claims=[])),
    "proof: starts late": ("proof_holds", lambda h: proof(h).update(start=525)),
    "proof: ends early": ("proof_holds", lambda h: proof(h).update(end=2925)),
    "proof: it would fit": ("proof_holds", lambda h: proof(h).update(claims=[])),
    "proof: a claim twice": ("proof_holds", lambda h: proof(h).update(claims=[{"request": "r1", "tb": 1}] * 2)),
    "proof: a claim too large": ("proof_holds", lambda h: proof(h)["claims"][0].update(tb=2.1)),
    "proof: a claim of nobody": ("proof_holds", lambda h: proof(h)["claims"][0].update(request="r0")),
    "proof: a claim due later": ("proof_holds", lambda h: find(h, "accepted").update(promised_s=3300)),
    "proof: no settings": ("proof_holds", lambda h: h.remove(find(h, "settings"))),
}


@pytest.mark.parametrize(("check", "plant"), PLANTS.values(), ids=PLANTS)
def test_a_planted_violation_fails_its_check(check: str, plant: Callable[[list[Line]], object]) -> None:
    lines = history()
    plant(lines)
    assert broken(lines) == {check}


@pytest.mark.parametrize(
    ("check", "change"), [("promise_stands", {"promised_s": 3601}), ("complete_is_whole", {"chunk_tb": 0.4})]
)
def test_a_yes_must_meet_the_deadline_and_cover_the_data(check: str, change: Line) -> None:
    lines = history()
    find(lines, "accepted").update(change)
    del find(lines, "refused")["proof"]
    assert broken(lines) == {check}


def test_a_proof_may_not_claim_chunks_that_have_entered_already() -> None:
    lines = history()
    proof(lines).update(start=1275, end=3975)
    assert broken(lines) == {"proof_holds"}
    find(lines, "refused").update(t=1185)
    proof(lines).update(end=3825)
    assert broken(lines) == {"prompt_answer"}
    find(lines, "refused").update(t=1200)
    assert broken(lines) == {"prompt_answer", "proof_holds"}


def test_a_proof_counts_the_rates_declared_by_then_and_no_later_ones() -> None:
    lines = history()
    proof(lines).update(claims=[])
    assert not broken(lines, Fault(405, "link_capacity", "lon", "fra", 60))
    assert broken(lines, Fault(415, "link_capacity", "lon", "fra", 60)) == {"proof_holds"}


def test_a_later_schedule_does_not_hide_one_that_the_link_could_never_carry() -> None:
    assert broken([hop("ams", "hub", 2, (0, 18))[0], *history()]) == {"schedule_fits"}


def test_a_cut_binds_within_the_running_slot() -> None:
    assert not broken(history(), Fault(770, "link_capacity", "hub", "ams", 0))
    assert broken(history(), Fault(750, "link_capacity", "hub", "ams", 0)) == {"schedule_fits", "transfers_fit"}


def test_two_transfers_that_each_fit_cannot_share_the_same_time() -> None:
    lines = [each for each in history() if each.get("to") != "hub"]
    lines += [hop("ams", "hub", 2)[0], hop("ams", "hub", 2, (0, 2))[1], hop("ams", "hub", 2, (2, 4))[1]]
    lines[-2].update(start=600, t=770)
    lines[-1].update(start=640, t=730)
    assert not broken(lines)
    lines[-2].update(t=750)
    assert broken(lines) == {"transfers_fit"}


def test_a_site_that_is_down_moves_nothing() -> None:
    assert broken(history(), Fault(700, "site_down", site="hub")) == {"transfers_fit"}


def test_an_empty_disk_holds_nothing_and_may_be_filled_again() -> None:
    wipe = Fault(892, "site_down", site="hub"), Fault(895, "site_up", site="hub", disk="empty")
    assert broken(history(5), *wipe) == {"serves_verified"}
    assert not broken(history(5) + hop("ams", "hub", 4), *wipe)


def test_a_malformed_line_is_named() -> None:
    lines = history()
    del find(lines, "accepted")["chunks"]
    with pytest.raises(Invalid, match=r"history line 2: .*chunks"):
        broken(lines)
