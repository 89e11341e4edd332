import numpy as np

from duecast.planner.graph.steiner import make_graph
from duecast.planner.routing.lending import Lender
from duecast.planner.routing.prices import Prices

SOURCE, NEIGHBOUR, BOTH, BEYOND = (np.array(each, np.bool_) for each in ([1, 0, 0], [0, 1, 0], [0, 1, 1], [0, 0, 1]))


def lender_on_a_line(worth: float) -> Lender:
    prices = Prices(4)
    prices.worth[:], prices.congestion = worth, worth / 2
    return Lender(make_graph(3, [0, 1, 1, 2], [1, 0, 2, 1]), prices)


def test_on_idle_links_a_copy_through_a_relay_is_lent_elbow_room() -> None:
    lender = lender_on_a_line(0.0)
    assert lender.lends_to(lender.waste(SOURCE, BEYOND))


def test_on_congested_links_it_is_lent_only_while_most_others_need_a_relay_too() -> None:
    lender = lender_on_a_line(0.9)
    for wanted in NEIGHBOUR, BOTH, BEYOND:
        lender.note(lender.waste(SOURCE, wanted))
    assert lender.lends_to(lender.waste(SOURCE, BOTH))
    assert not lender.lends_to(lender.waste(SOURCE, BEYOND))
    for _ in range(3):
        lender.note(lender.waste(SOURCE, BEYOND))
    assert lender.lends_to(lender.waste(SOURCE, BEYOND))
