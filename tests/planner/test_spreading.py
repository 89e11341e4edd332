from hypothesis import given
from hypothesis import strategies as st

from duecast.planner.backfill.spreading import Copies

SETS = st.integers(0, 2**12 - 1)


@given(st.lists(SETS, max_size=20), SETS, st.integers(0, 13))
def test_the_counter_agrees_with_counting_chunk_by_chunk(holdings: list[int], among: int, count: int) -> None:
    copies, counts = Copies(holdings), [sum(held >> chunk & 1 for held in holdings) for chunk in range(12)]
    rarest_first = sorted((chunk for chunk in range(12) if among >> chunk & 1), key=counts.__getitem__)
    assert copies.rarest(among, count) == sum(1 << chunk for chunk in rarest_first[:count])
    assert copies.several == sum(1 << chunk for chunk in range(12) if counts[chunk] > 1)
