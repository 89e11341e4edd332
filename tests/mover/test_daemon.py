"""Whole movers, when nothing fails."""

import asyncio
import time

import pytest

from duecast.model.errors import Conflict, Invalid
from duecast.model.orders import Orders
from duecast.mover.daemon import run_mover
from tests.mover.rig import CHUNK_BYTES, Rig, free_port, until
from tests.mover.trees import awkward_tree, describe

pytestmark = pytest.mark.cluster


async def test_a_tree_lands_through_relays_which_then_free_it(rig: Rig) -> None:
    source = awkward_tree(rig.data / "odd tree")
    dataset = await rig.publish("a", source)
    for relay in "bc":
        await rig.order(relay, dataset, "a", land=False)
    await rig.order("d", dataset, "bc")
    await until(lambda: rig.landed("d", dataset) and rig.held("b", dataset) == dataset.whole)

    assert describe(rig.replica("d", dataset)) == describe(source)
    assert sorted(line["chunk"] for line in rig.recorded("d", "transfer")) == list(range(dataset.chunks))
    assert [line["path"] for line in rig.recorded("d", "complete")] == [str(rig.replica("d", dataset))]
    assert not rig.replica("b", dataset).exists()

    for site in "bd":
        await rig.order(site)
    await until(lambda: not rig.held("b", dataset) and not list((rig.folder / "b").glob("*/*")))
    assert rig.recorded("b", "dropped")[0]["chunks"] == [[0, dataset.chunks]]

    await rig.order("b", dataset, "d")
    await until(lambda: rig.landed("b", dataset))
    assert describe(rig.replica("b", dataset)) == describe(source)


async def test_removal_deletes_a_replica_but_never_an_original(rig: Rig) -> None:
    dataset = await rig.publish_noise("a", 300_000)
    await rig.order("b", dataset, "a")
    await until(lambda: rig.landed("b", dataset))
    for site in "ab":
        await rig.order(site, removals=(dataset.id,))
    await until(lambda: not rig.held("a", dataset) and not rig.held("b", dataset))
    await until(lambda: not rig.replica("b", dataset).exists())
    assert (rig.data / "noise" / "file").stat().st_size == 300_000


@pytest.mark.parametrize("slow_end", ["rate_bps", "serve_bps"])
async def test_either_end_alone_enforces_a_rate(rig: Rig, slow_end: str) -> None:
    dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)
    await rig.order("a", serve_bps=8_000_000 if slow_end == "serve_bps" else 80_000_000)
    await until(lambda: rig.recorded("a", "orders"))
    await rig.order("b", dataset, "a", rate_bps=8_000_000 if slow_end == "rate_bps" else 80_000_000)
    await until(lambda: rig.landed("b", dataset))

    transfers = rig.recorded("b", "transfer")
    for start in (line["start"] for line in transfers):
        for end in (line["t"] for line in transfers):
            within_bytes = sum(line["bytes"] for line in transfers if start <= line["start"] and line["t"] <= end)
            assert within_bytes <= 950_000 * max(0, end - start)
    assert not rig.measurements("b", "a"), "pacing was taken for a loss"


async def test_a_rate_changes_in_the_middle_of_a_chunk(rig: Rig) -> None:
    dataset = await rig.publish_noise("a", CHUNK_BYTES - 1000)
    await rig.order("b", dataset, "a", rate_bps=400_000)  # two seconds' worth
    await asyncio.sleep(0.7)
    await rig.order("b", dataset, "a", rate_bps=0)
    await asyncio.sleep(2)
    assert not rig.held("b", dataset)
    await rig.order("b", dataset, "a")
    await until(lambda: rig.landed("b", dataset))
    assert 0 < rig.recorded("b", "transfer")[0]["resumed_bytes"] < 50_000


async def test_a_mover_raises_its_own_miss_with_no_controller_and_across_a_restart(rig: Rig) -> None:
    dataset = await rig.publish_noise("a", 300_000)
    rig.ahead_s = 600
    promised_s = time.time() + 5
    await rig.order("d", dataset, "b", promised_s=promised_s + rig.ahead_s, term=2)
    await until((rig.folder / "d" / "orders").exists)
    await rig.stop_leader()
    await rig.stop("d")
    await rig.start("d")
    await until(lambda: rig.recorded("d", "will_miss"))

    assert promised_s - 0.6 < rig.recorded("d", "will_miss")[0]["t"] < promised_s
    _, status = await rig.call("d", "/v1/status", caller=None)
    assert [call["request"] for call in status["will_miss"]] == ["r1"]


async def test_a_site_that_cannot_reach_the_controllers_goes_through_a_neighbour(idle_rig: Rig) -> None:
    rig = idle_rig
    await rig.start("a")
    await rig.start("b", cluster=rig.cluster_seeing(leader=free_port()))
    dataset = await rig.publish_noise("a", 300_000)
    await rig.order("b", dataset, "a")
    await until(lambda: rig.landed("b", dataset))
    assert (await rig.call("b", "/v1/status"))[1]["through"] == "a"


async def test_a_detour_goes_on_through_a_neighbour_that_is_cut_off_too(idle_rig: Rig) -> None:
    rig = idle_rig
    await rig.start("a")
    await rig.start("b", "d", cluster=rig.cluster_seeing(leader=free_port()))
    assert [(await rig.call(site, "/v1/status"))[1]["through"] for site in "bd"] == ["a", "b"]


async def test_a_detour_leaves_a_link_that_is_declared_closed(idle_rig: Rig) -> None:
    rig = idle_rig
    await rig.start("a", "d")
    await rig.start("b", cluster=rig.cluster_seeing(leader=free_port()))
    first = (await rig.call("b", "/v1/status"))[1]["through"]
    await rig.send(Orders("b", 1, 0, 0.0, (), {first: ((0.0, 0),)}, ()))
    await until(lambda: sum(inventory.full for inventory in rig.inventories["b"]) > 1)
    assert (await rig.call("b", "/v1/status"))[1]["through"] == {"a": "d", "d": "a"}[first]


async def test_orders_that_take_a_detour_come_out_of_the_rate_of_its_link(idle_rig: Rig) -> None:
    rig, ballast = idle_rig, tuple(f"{number:064}" for number in range(1000))
    await rig.start("a")
    await rig.start("b", cluster=rig.cluster_seeing(leader=free_port()))
    dataset = await rig.publish_noise("a", 15 * CHUNK_BYTES)
    start_s, orders = time.time(), 0
    while not rig.landed("b", dataset):
        await rig.order("b", dataset, "a", rate_bps=8_000_000, removals=ballast * (orders < 20))
        orders += not rig.recorded("b", "complete")
        await asyncio.sleep(0.1)
    # The first two may have found the link idle, and the last may have come after the last chunk.
    carried_bytes = dataset.size_bytes + (min(orders, 20) - 3) * 64 * len(ballast)
    assert carried_bytes <= 950_000 * (rig.recorded("b", "complete")[0]["t"] - start_s)


async def test_nobody_gets_in_where_they_do_not_belong(rig: Rig) -> None:
    publication = {"site": "a", "path": str(rig.data)}
    for path in "/v1/link", "/v1/tunnel/leader":
        assert (await rig.call("a", path, caller=("site", "d")))[0] == 403
        assert (await rig.call("a", path, caller=None))[0] == 403
    for path in "/v1/publish", "/v1/verify/x":
        assert (await rig.call("a", path, publication, caller=("site", "b")))[0] == 403
        assert (await rig.call("a", path, publication, caller=None))[0] == 403
    assert (await rig.call("a", "/v1/tunnel/d", caller=("site", "b")))[0] == 404
    status, problem = await rig.call("a", "/v1/publish", {"site": "a", "path": "/etc"})
    assert (status, problem["field"]) == (400, "path")


async def test_a_mover_that_cannot_start_says_why(rig: Rig) -> None:
    with pytest.raises(Invalid, match="no site 'z'"):
        await run_mover(rig.cluster, "z")
    with pytest.raises(Conflict, match="another mover"):
        await run_mover(rig.cluster, "a")
    await rig.stop("a")
    with pytest.raises(Invalid, match="cannot listen"):
        await run_mover(rig.cluster_seeing(a=rig.ports["b"]), "a")
