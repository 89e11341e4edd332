from itertools import combinations, pairwise, permutations

from hypothesis import given
from hypothesis import strategies as st

from tests.seeded.outages import sites_between


@given(st.sets(st.sampled_from(list(combinations("abcdef", 2)))))
def test_the_sites_between_two_are_those_on_a_simple_path(links: set[tuple[str, str]]) -> None:
    neighbours = {a: [b for b in "abcdef" if (min(a, b), max(a, b)) in links] for a in "abcdef"}
    paths = (("a", *middle, "f") for length in range(5) for middle in permutations("bcde", length))
    simple = [path for path in paths if all((min(hop), max(hop)) in links for hop in pairwise(path))]
    assert sites_between(neighbours, "a", "f") == {"a", "f"}.union(*simple)
