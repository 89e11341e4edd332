from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from duecast.model.fair_share import FairShare


@given(st.lists(st.tuples(st.sampled_from("abc"), st.integers(1, 10)), max_size=100))
def test_the_space_is_bounded_and_nobody_within_an_equal_share_loses_anything(items: list[tuple[str, int]]) -> None:
    share, kept = FairShare[int](60), dict[int, tuple[str, int]]()
    for key, (owner, weight) in enumerate(items):
        kept[key] = owner, weight
        for evicted in share.put(owner, key, weight):
            own = [each for each in kept if kept[each][0] == kept[evicted][0]]
            assert evicted == own[0]
            assert sum(kept[each][1] for each in own) > 20
            del kept[evicted]
        assert key in kept
        assert sum(weight for _, weight in kept.values()) <= 60


def test_a_flood_pushes_out_only_its_own() -> None:
    share = FairShare[tuple[str, int]](10)
    puts = [("calm", number) for number in range(4)] + [("flood", number) for number in range(100)]
    assert Counter(owner for key in puts for owner, _ in share.put(key[0], key)) == {"flood": 94}
