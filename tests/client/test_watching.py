import time

import pytest

from duecast.client import AsyncClient, will_miss
from duecast.model.protocol import CLOCK_HEADER, DEADLINE_CHECK_HEADER
from tests.client.fakes import Behaviour, Fakes, answering, failing, frozen, in_turn, view


@pytest.mark.parametrize("outage", [frozen, failing(503)])
@pytest.mark.parametrize("skew_s", [-600, 600])
async def test_with_no_controller_the_client_calls_the_miss_on_the_clusters_clock(
    fakes: Fakes, client: AsyncClient, outage: Behaviour, skew_s: float
) -> None:
    now_s = time.time() + skew_s
    fakes.all(
        in_turn(answering(view(now_s + 4), headers={CLOCK_HEADER: str(now_s), DEADLINE_CHECK_HEADER: "2"}), outage)
    )
    warned = await client.wait("r1", timeout_s=30)
    assert now_s + 1.9 < client.now_s() < now_s + 4
    assert [each.state for each in warned.destinations] == ["will_miss", "complete"]
    assert "no controller answers" in warned.destinations[0].detail


async def test_its_warning_is_withdrawn_when_a_controller_knows_better(fakes: Fakes, client: AsyncClient) -> None:
    near_s = time.time() + 1
    done = view(near_s, "complete", "complete")
    fakes.all(in_turn(answering(view(near_s)), *[failing(503)] * 20, answering(done)))
    views = [each async for each in client.watch("r1")]
    assert [will_miss(each) for each in views] == [False, True, False]
    assert views[-1] == done


async def test_an_outage_long_before_the_promise_raises_no_alarm(fakes: Fakes, client: AsyncClient) -> None:
    fakes.all(in_turn(answering(view()), frozen))
    with pytest.raises(TimeoutError):
        await client.wait("r1", timeout_s=2)
