"""Trees for a copy that has the backbone to itself."""

from collections import Counter

import numpy as np
import pytest

from duecast.lab.scale import halvorsen
from duecast.planner.backfill.packing import pack_trees
from duecast.planner.graph.backbone import Backbone

BACKBONE = Backbone(halvorsen().topology())


@pytest.mark.parametrize("source", ["icn", "gru", "lax", "osl"])
def test_the_trees_reach_every_site_and_fill_the_smallest_cut(source: str) -> None:
    holders = BACKBONE.mask({BACKBONE.site[source]})
    wanted = ~holders & ~BACKBONE.mask({BACKBONE.site["sto"]})  # all the others have at least five links
    steps = pack_trees(BACKBONE.graph, np.full(len(BACKBONE.ends), 1 / 5), holders, wanted, 12)
    with pytest.raises(StopIteration) as stop:
        [next(steps) for _ in range(1000)]
    uses = stop.value.value
    assert uses.sum(axis=1).max() == uses.shape[1] / 5
    for tree in uses.T:
        reached = holders.copy()
        for _ in range(12):
            reached[BACKBONE.graph.head[tree & reached[BACKBONE.graph.tail]]] = True
        assert reached[wanted].all()
        assert max(Counter(BACKBONE.graph.head[tree]).values()) == 1
