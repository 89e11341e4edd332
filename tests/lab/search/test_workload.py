import pytest

from duecast.lab.search.workload import draw_workload


def test_a_seed_fixes_its_workload() -> None:
    assert draw_workload(7) == draw_workload(7) != draw_workload(8)


@pytest.mark.parametrize("short", [False, True])
def test_every_request_is_legal(short: bool) -> None:
    for workload in (draw_workload(seed, short=short) for seed in range(100)):
        sites = {site.name for site in workload.topology.sites if not site.relay}
        assert len({ask.name for ask in workload.asks}) == len(workload.asks)
        for ask in workload.asks:
            assert ask.tree.site in sites
            assert ask.destinations
            assert set(ask.destinations) <= sites - {ask.tree.site}
