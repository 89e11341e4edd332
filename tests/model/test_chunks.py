from hypothesis import given
from hypothesis import strategies as st

from duecast.model.chunks import from_runs, lowest, runs
from duecast.model.dataset import Dataset

numbers = st.sets(st.integers(0, 200)) | st.sets(st.integers(0, 200)).map(set(range(0, 200, 3)).symmetric_difference)


def as_chunks(members: set[int] | list[int]) -> int:
    return sum(1 << member for member in members)


@given(numbers)
def test_runs_list_the_members_in_order_and_never_touch(members: set[int]) -> None:
    found = list(runs(as_chunks(members)))
    assert [n for first, end in found for n in range(first, end)] == sorted(members)
    assert all(end not in members for _, end in found)
    assert from_runs(found) == as_chunks(members)


@given(numbers, st.integers(0, 210))
def test_lowest_takes_the_first_members(members: set[int], count: int) -> None:
    assert lowest(as_chunks(members), count) == as_chunks(sorted(members)[:count])


def test_the_last_chunk_may_be_short() -> None:
    dataset = Dataset("0" * 64, "d", size_bytes=25, chunk_bytes=10)
    assert [dataset.bytes_in(chunks) for chunks in (0, 0b001, 0b100, dataset.whole)] == [0, 10, 5, 25]
