"""A random search of the members' rules for a lost write, a write on one disk, or a ledger that stays stuck."""

import pytest
from msgspec.structs import replace

from duecast.ledger.member import rules
from duecast.ledger.member.rules import Survey, Verdict, Waiting
from tests.ledger.member.model import search


@pytest.mark.parametrize("size", [3, 5])
def test_no_write_is_lost(size: int) -> None:
    seen = search(size, range(60))
    assert min(seen["writes"], seen["recoveries"], seen["recoveries without a member"]) > 10


def test_the_search_finds_the_loss_when_a_member_that_was_never_removed_is_done_without(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    decide = rules.decide

    def careless(name: str, survey: Survey, *, bootstrap: bool, used_term: int) -> Verdict:
        there = frozenset(other for other, state in survey.items() if isinstance(state, Waiting))
        hoped = {k: replace(v, settled=there) if isinstance(v, Waiting) else v for k, v in survey.items()}
        return decide(name, hoped, bootstrap=bootstrap, used_term=used_term)

    monkeypatch.setattr(rules, "decide", careless)
    with pytest.raises(AssertionError, match="a write was lost"):
        search(3, range(200))
