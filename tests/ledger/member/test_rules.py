from msgspec.structs import replace

from duecast.ledger.member.rules import TERM_LEAP, Ballot, Listed, LogEnd, Running, Survey, Waiting, decide, must_stop

EMPTY, SHORT, LONG = Waiting(None), Waiting(LogEnd(2, 900)), Waiting(LogEnd(3, 50))


def view(voters: str, never_run: str = "") -> Running:
    return Running({name: Listed(ord(name), f"https://{name}", True, name not in never_run) for name in voters})


def settled(voters: str) -> Waiting:
    return replace(LONG, settled=frozenset(voters))


RUNNING = view("abc")


def steps(survey: Survey, *, bootstrap: bool = False) -> dict[str, str]:
    waiting = [name for name, state in survey.items() if isinstance(state, Waiting)]
    return {name: decide(name, survey, bootstrap=bootstrap).step for name in waiting}


def recovers(survey: Survey) -> str | None:
    """Who recovers the ledger, once the members have stood and voted."""
    states = dict(survey)
    for name in [*states] * 3:
        if isinstance(state := states[name], Waiting):
            verdict = decide(name, states, bootstrap=False)
            if verdict.step == "recover":
                return name
            vote = verdict.ballot if verdict.step == "vote" else state.vote
            states[name] = replace(state, vote=vote, ballot=verdict.ballot if verdict.step == "stand" else None)
    return None


def test_nobody_starts_while_a_member_is_unaccounted_for() -> None:
    assert steps({"a": None, "b": LONG, "c": LONG}) == {"b": "wait", "c": "wait"}
    assert steps({"a": None, "b": settled("abc"), "c": settled("abc")}) == {"b": "wait", "c": "wait"}
    assert steps({"a": None, "b": LONG, "c": RUNNING}) == {"b": "wait"}
    assert steps({"a": None, "b": EMPTY, "c": EMPTY}, bootstrap=True) == {"b": "wait", "c": "wait"}


def test_a_new_ledger_needs_the_flag() -> None:
    assert steps({"a": EMPTY}) == {"a": "wait"}
    assert steps({"a": EMPTY}, bootstrap=True) == {"a": "found"}
    assert steps({"a": view("abc", never_run="bc"), "b": EMPTY, "c": EMPTY}, bootstrap=True)["b"] == "found"


def test_a_forgotten_bootstrap_flag_does_not_let_an_empty_disk_vote() -> None:
    assert set(steps({"a": LONG, "b": EMPTY, "c": EMPTY}, bootstrap=True).values()) == {"wait"}
    assert steps({"a": RUNNING, "b": EMPTY, "c": EMPTY}, bootstrap=True) == {"b": "wait", "c": "wait"}


def test_a_later_term_beats_a_longer_log() -> None:
    assert recovers({"a": SHORT, "b": SHORT, "c": LONG}) == "c"


def test_two_settled_voters_need_each_other_and_nobody_else() -> None:
    for second in settled("bc"), SHORT, EMPTY:
        assert recovers({"a": None, "b": settled("bc"), "c": second}) == "b"
    assert recovers({"a": SHORT, "b": settled("bc"), "c": None}) is None
    assert recovers({"a": None, "b": replace(SHORT, settled=frozenset("bc")), "c": LONG}) is None


def test_five_settled_voters_can_miss_one_but_not_two() -> None:
    survey: Survey = {"a": settled("abcde"), "b": SHORT, "c": SHORT, "d": EMPTY, "e": None}
    assert recovers(survey) == "a"
    assert recovers({**survey, "d": None}) is None
    assert recovers({**survey, "c": EMPTY}) is None


def test_a_vote_for_an_earlier_recovery_counts_as_absence_until_every_member_is_there() -> None:
    survey: Survey = {"b": settled("bc"), "c": replace(SHORT, vote=Ballot("b", 3 + TERM_LEAP))}
    assert recovers({**survey, "a": None}) is None
    assert recovers({**survey, "a": SHORT}) == "b"


def test_a_voter_stops_only_if_no_return_can_restore_its_quorum_or_a_recovery_can() -> None:
    assert must_stop("c", {"a": None, "b": LONG, "c": view("bc")})
    assert must_stop("c", {"a": LONG, "b": LONG, "c": RUNNING})
    assert not must_stop("c", {"a": None, "b": LONG, "c": RUNNING})
    assert not must_stop("c", {"a": LONG, "b": None, "c": view("bc")})
    assert not must_stop("c", {"a": EMPTY, "b": EMPTY, "c": view("abc", never_run="ab")})
    assert must_stop("e", {"a": None, "b": LONG, "c": LONG, "d": view("abcde"), "e": view("abcde")})
