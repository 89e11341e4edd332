import random

import numpy as np

from duecast.model.orders import Rates
from duecast.model.settings import Settings
from duecast.planner.timetable.limits import UNLIMITED, ByRow, Limits

SETTINGS = Settings()
FAST: Rates = ((0.0, 10**11),)


def test_links_with_the_same_steady_rate_share_their_limits() -> None:
    limits = Limits(SETTINGS, [FAST] * 1000, [], origin=7, rounds=50)
    for rate_bps in range(100):
        limits.set_rates(3, ((0.0, rate_bps),))
    assert limits.pattern.max() <= 2


def test_every_link_has_the_limits_that_it_would_have_alone() -> None:
    rng = random.Random(1)
    choices: list[Rates] = [FAST, ((0.0, 10**10),), ((0.0, 0),), ((0.0, 0), (1000.0, 10**11)), (*FAST, (900.0, 10**9))]
    rates = rng.choices(choices, k=8)
    limits = Limits(SETTINGS, rates, [10**12], origin=7, rounds=50)
    for _ in range(40):
        rates[link := rng.randrange(8)] = rng.choice(choices)
        limits.set_rates(link, rates[link])
        alone = [Limits(SETTINGS, [each], [], origin=7, rounds=50) for each in rates]
        for limit, table in enumerate(limits.tables):
            view = ByRow(table, limits.pattern)
            expected = np.array([one.tables[limit, one.pattern[0]] for one in alone])
            assert (view[:8, :] == expected).all()
            assert (view.sums(slice(8), slice(5, 9)) == expected[:, 5:9].sum(axis=1)).all()
    assert ByRow(limits.tables[1], limits.pattern)[8:, 0].tolist() == [UNLIMITED, 10**12, 10**12]
