"""One TCP stream carries about 110 Mbit/s over 200 ms on a stock kernel. A promise must not depend on that."""

import pytest

from duecast.model.settings import Settings
from tests.cluster.fixtures import Labs, backbone
from tests.cluster.witness import MB, assert_kept, events, promise
from tests.programs import needs_namespaces

pytestmark = [pytest.mark.cluster, needs_namespaces()]


def test_the_earliest_promise_is_kept_on_a_long_fast_path_and_the_link_is_not_blamed(labs: Labs) -> None:
    settings = Settings(slot_s=10, chunk_bytes=16 * MB)
    lab = labs.make(backbone("a-b", rate_bps=400_000_000), settings, controllers=1, members=1)
    lab.links.delay("a", "b", 0.2)
    lab.start()
    assert_kept(lab, promise(lab, "a", ["b"], 700 * MB, None))
    assert not events(lab, "capacity_measured")
