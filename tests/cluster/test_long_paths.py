"""One TCP stream carries about 110 Mbit/s over 200 ms on a stock kernel. A promise must not depend on that."""

import pytest

from duecast.cli.doctor.live import judge_status
from duecast.model.settings import Settings
from tests.cluster.fixtures import Labs, backbone
from tests.cluster.witness import MB, ask, assert_kept, events, link_view, promise
from tests.programs import needs_namespaces

pytestmark = [pytest.mark.cluster, needs_namespaces()]


def test_the_earliest_promise_is_kept_on_a_long_fast_path_and_the_link_is_not_blamed(labs: Labs) -> None:
    settings = Settings(slot_s=10, chunk_bytes=2 * MB)
    lab = labs.make(backbone("a-b", rate_bps=400_000_000), settings, controllers=1, members=1)
    lab.links.delay("a", "b", 0.2)
    lab.start()
    assert_kept(lab, promise(lab, "a", ["b"], 700 * MB, None))
    assert not link_view(lab, "a", "b").measured


def test_a_link_that_is_slower_than_declared_is_promised_only_what_it_has_shown(labs: Labs) -> None:
    settings = Settings(slot_s=10, chunk_bytes=4 * MB)
    lab = labs.make(backbone("a-b", rate_bps=400_000_000), settings, controllers=1, members=1)
    lab.links.reshape("a", "b", 80_000_000)
    lab.start()
    assert not ask(lab, "a", ["b"], 250 * MB, 20).promised
    assert_kept(lab, promise(lab, "a", ["b"], 150 * MB, None))
    assert 50_000_000 < (link_view(lab, "a", "b").shown_bps or 0) <= 80_000_000
    assert not events(lab, "will_miss")
    warnings = [each.detail for each in judge_status(lab.cluster, lab.client.status(), 0.0) if each.check == "links"]
    assert "a to b is declared at 400 Mb" in warnings[0]
    assert "the path or a's mover is the limit" in warnings[0]
