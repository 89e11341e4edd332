"""Site `a` has two movers, `b` three and `c` one. Crashes and freezes are in tests/cluster/test_several_movers.py."""

import asyncio
import inspect
import os
import shutil
import socket
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import pytest
from aiohttp import ClientSession, WSServerHandshakeError

from duecast.model.chunks import from_runs
from duecast.model.dataset import Dataset
from duecast.model.orders import Duty, Fetch, Orders, Pull
from duecast.mover.core.crew.messages import Hash, ToLead
from duecast.mover.core.inlet import Inlet
from duecast.mover.core.timing import Timing
from duecast.mover.crew.follower import Follower
from duecast.mover.crew.seat import Seat
from duecast.mover.crew.stores import FollowerStore
from duecast.mover.dialer import Dialer
from duecast.mover.keeper import Keeper
from duecast.mover.link import LinkSocket
from duecast.mover.store.disk import open_store
from duecast.mover.store.lead_copy import LeadCopy
from duecast.mover.store.shared import FollowerCopy, SharedCopy
from duecast.net import tls
from tests.mover.rig import CHUNK_BYTES, Rig, free_port, until
from tests.mover.trees import awkward_tree, describe, flip_bit


@pytest.fixture
def bare_rig(tmp_path: Path) -> Rig:
    return Rig(tmp_path, "a-b b-c", movers={"a": 2, "b": 3}, slot="10s")


@pytest.fixture
async def rig(idle_rig: Rig) -> Rig:
    """Each site's first mover leads."""
    await idle_rig.start(*idle_rig.sites)
    await idle_rig.start("a.2", "b.2", "b.3")
    return idle_rig


async def test_a_tree_is_spread_over_all_the_movers_forwarded_landed_and_removed(rig: Rig) -> None:
    tree = awkward_tree(rig.data / "tree")
    dataset = await rig.publish("a", tree)
    await rig.order("b", dataset, "a", rate_bps=10**7)
    await rig.order("c", dataset, "b")
    await until(lambda: rig.landed("b", dataset) and rig.landed("c", dataset))
    for site in "bc":
        assert describe(rig.replica(site, dataset)) == describe(tree)
        assert set(Counter(line["chunk"] for line in rig.recorded(site, "transfer")).values()) == {1}
    assert all(mover.received_bytes >= CHUNK_BYTES for mover in rig.crew("b").values())

    await rig.order("b", removals=(dataset.id,))
    await until(lambda: not rig.replica("b", dataset).exists())
    await rig.order("b", dataset, "c", rate_bps=10**7)
    await until(lambda: rig.replica("b", dataset).exists())
    assert describe(rig.replica("b", dataset)) == describe(tree)
    assert not rig.troubles("b")


@pytest.mark.parametrize("slow_end", ["rate_bps", "serve_bps"])
async def test_either_end_alone_holds_all_the_movers_together_to_a_lower_rate(rig: Rig, slow_end: str) -> None:
    dataset, rates_bps = await rig.publish_noise("a", 2_000_000), {"rate_bps": 80_000_000, "serve_bps": 80_000_000}
    rates_bps[slow_end] = 8_000_000
    await rig.order("a", serve_bps=rates_bps["serve_bps"])
    await asyncio.sleep(0.3)
    start_s = time.monotonic()
    await rig.order("b", dataset, "a", rate_bps=rates_bps["rate_bps"])
    await until(lambda: rig.held("b", dataset) == dataset.whole)
    assert time.monotonic() - start_s > 2.0


@pytest.mark.parametrize("helps", [True, False])
async def test_publishing_through_a_follower_gives_the_dataset_that_one_mover_would(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, helps: bool
) -> None:
    jobs, hash_batch = list[Hash](), FollowerStore.hash

    def note(store: FollowerStore, job: Hash) -> bytes:
        jobs.append(job)
        if not helps:
            raise FileNotFoundError("its roots are not mounted")
        return hash_batch(store, job)

    monkeypatch.setattr(FollowerStore, "hash", note)
    (rig.data / "large").write_bytes(bytes(range(251)) * 400_000)
    status, body = await rig.call("b.3", "/v1/publish", {"site": "b", "path": str(rig.data)})
    with open_store(rig.folder / "alone", [rig.data]) as alone:
        assert (status, body["id"]) == (200, alone.publish(str(rig.data), None, CHUNK_BYTES).stored.dataset.id)
    assert len(jobs) >= 2
    await until(lambda: helps != ("cannot help to publish" in rig.troubles("b")))


async def test_damage_that_a_follower_finds_is_reported_by_the_lead_and_never_passed_on(rig: Rig) -> None:
    dataset = await rig.publish_noise("a", 3_000_000)
    for chunk in range(30):
        flip_bit(rig.data / "noise" / "file", chunk * CHUNK_BYTES)
    await rig.order("b", dataset, "a")
    await until(lambda: rig.held("a", dataset) == 1 << 30)
    assert not rig.held("b", dataset) & ~(1 << 30)


async def test_a_mover_that_cannot_reach_the_neighbour_is_left_out_and_the_link_is_not_blamed(idle_rig: Rig) -> None:
    rig = idle_rig
    await rig.start("b", "c")
    await rig.start("b.2", cluster=rig.cluster_seeing(c=free_port()))
    dataset = await rig.publish_noise("c", 4_000_000)
    await rig.order("b", dataset, "c", rate_bps=10**7)
    await until(lambda: rig.landed("b", dataset))
    assert (rig.crew("b")["b.2"].received_bytes, rig.measurements("b", "c")) == (0, [])


async def test_a_lead_that_cannot_reach_the_neighbour_does_not_hold_up_the_others(idle_rig: Rig) -> None:
    rig = idle_rig
    await rig.start("c")
    await rig.start("b", cluster=rig.cluster_seeing(c=free_port()))
    await rig.start("b.2")
    dataset = await rig.publish_noise("c", 1_000_000)
    await rig.order("b", dataset, "c")
    await until(lambda: rig.crew("b").get("b.2") and rig.crew("b")["b.2"].state == "leads")
    await rig.order("b", dataset, "c")
    await until(lambda: rig.landed("b", dataset))


async def test_a_lead_that_has_lost_its_network_but_not_the_store_makes_way(idle_rig: Rig) -> None:
    rig, nowhere = idle_rig, free_port()
    cut_off = asyncio.create_task(rig.start("b", cluster=rig.cluster_seeing(leader=nowhere)))
    await until(lambda: list((rig.folder / "b").glob("crew/lead@1@*")))
    (token,) = (rig.folder / "b").glob("crew/lead@*")
    assert token.name.endswith(f":{rig.ports['b']}")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("duecast.mover.dialer.Dialer.lead", _no_answer)
        await rig.start("b.2")
        assert rig.crew("b")["b.2"].state == "leads"
    await cut_off


async def test_a_follower_that_is_told_to_stop_just_as_it_loses_its_lead_does_stop(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def tidy_up_slowly(*_: object) -> None:
        following.set()
        try:
            await asyncio.Event().wait()
        finally:
            tidying.set()
            await asyncio.sleep(0.2)

    following, tidying = asyncio.Event(), asyncio.Event()
    await rig.stop("a.2")
    monkeypatch.setattr(Follower, "_count_space", tidy_up_slowly)
    await rig.start("a.2")
    async with asyncio.timeout(20):
        await following.wait()
        lead_stops = asyncio.create_task(rig.stop("a"))
        await tidying.wait()
    async with asyncio.timeout(10):
        await asyncio.gather(rig.stop("a.2"), lead_stops)


async def test_a_follower_whose_lead_has_gone_works_on_until_its_grant_runs_out(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def note(follower: Follower) -> None:
        following.append(follower)
        try:
            await run(follower)
        finally:
            left_s.append(follower._crew.grant.until_s - time.monotonic())

    following, left_s, run = list[Follower](), list[float](), Follower.run
    await rig.stop("a.2")
    monkeypatch.setattr(Follower, "run", note)
    await rig.start("a.2")
    await until(lambda: following and following[-1]._crew.grant.number)
    await rig.stop("a")
    await until(lambda: left_s)
    assert left_s[0] < 0.01


async def test_a_lead_whose_event_loop_is_held_up_for_longer_than_a_lease_stays_the_lead(rig: Rig) -> None:
    lease_s = Timing(rig.cluster.settings).lease_s
    rival = Seat(rig.folder / "b", "rival:1", lease_s)
    for _ in range(25):
        time.sleep(lease_s / 10)  # noqa: ASYNC251 (that is the point)
        rival.look()
        assert not rival.take()


async def test_a_neighbours_mover_that_hangs_holds_up_no_call_and_is_called_last_from_then_on(idle_rig: Rig) -> None:
    rig = idle_rig
    await rig.start("a")
    with socket.create_server(("127.0.0.1", rig.ports["a.2"])):
        async with ClientSession() as session:
            dialer = Dialer(rig.cluster, "b", session)
            rank = next(rank for rank in (0, 1) if dialer.choices["a"].in_order(rank, 0.0)[0] == "a.2")
            mover, link = await dialer.any_link("a", rank)
            link.abort()
    assert (mover, dialer.choices["a"].in_order(rank, time.monotonic())) == ("a", ["a", "a.2"])


async def test_the_chunks_that_a_follower_has_verified_when_it_freezes_in_a_sync_are_not_fetched_again(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def freeze(copy: FollowerCopy, chunks: int) -> None:
        give_up_s = time.monotonic() + 5
        while len(list(copy.folder.glob(f"arrived/*{copy._suffix}"))) < 2 and not frozen.wait(0.01):
            assert time.monotonic() < give_up_s, "the next chunk is waiting for this one's sync"
        frozen.set()
        woken.wait(20)
        go_on(copy, chunks)

    async def send(follower: Follower, message: ToLead) -> None:
        if not frozen.is_set() or woken.is_set():
            await really_send(follower, message)

    frozen, woken = threading.Event(), threading.Event()
    go_on, really_send = FollowerCopy.confirm, Follower._send
    dataset = await rig.publish_noise("b", 1_000_000)
    monkeypatch.setattr(FollowerCopy, "confirm", freeze)
    monkeypatch.setattr(Follower, "_send", send)
    await rig.order("a", dataset, "b", land=False, rate_bps=10**7)
    await until(lambda: rig.held("a", dataset) == dataset.whole)
    woken.set()
    await rig.stop("a.2")
    assert rig.recorded("a", "salvaged")
    assert sorted(line["chunk"] for line in rig.recorded("a", "transfer")) == list(range(dataset.chunks))


async def test_the_record_of_a_removal_has_the_chunks_that_the_lead_had_not_yet_heard_of(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    dataset = await rig.publish_noise("b", 3_000_000)
    await rig.order("a", dataset, "b", land=False, rate_bps=10**7)
    await until(lambda: len(rig.recorded("a", "transfer")) > 5)
    monkeypatch.setattr(LeadCopy, "look", lambda _: None)
    await asyncio.sleep(0.3)
    await rig.order("a")
    await until(lambda: rig.recorded("a", "dropped"))
    dropped = from_runs(rig.recorded("a", "dropped")[0]["chunks"])
    assert all(dropped >> line["chunk"] & 1 for line in rig.recorded("a", "transfer"))


async def test_work_that_comes_as_a_mover_stops_is_refused_and_not_left_lying() -> None:
    unused: Any = None
    async with asyncio.TaskGroup() as tasks:
        keeper, work = Keeper(unused, unused, unused, unused, tasks), asyncio.sleep(0)
    with pytest.raises(RuntimeError):
        keeper.spawn(work)
    assert inspect.getcoroutinestate(work) == inspect.CORO_CLOSED


async def _no_answer(*_: object) -> None:
    raise TimeoutError


@pytest.mark.parametrize("caller", [("site", "a"), ("controller", "leader"), None])
async def test_only_the_sites_own_certificate_joins_its_crew_and_only_a_controllers_publishes(
    rig: Rig, caller: tuple[tls.Part, str] | None
) -> None:
    status, _ = await rig.call("b.2", "/v1/publish", {"site": "b", "path": "/"}, caller=caller)
    assert status == (400 if caller == ("controller", "leader") else 403)
    context = tls.client_context(rig.cluster.certificates, caller)
    async with ClientSession() as session:
        with pytest.raises(WSServerHandshakeError, match="403"):
            await session.ws_connect(f"wss://127.0.0.1:{rig.ports['b']}/v1/crew?mover=b.9", ssl=context)


async def test_a_lead_that_has_been_replaced_and_does_not_know_it_yet_gives_no_final_answer(rig: Rig) -> None:
    dataset = await rig.publish_noise("b", 1_000_000)
    (door,) = (rig.folder / "b" / "crew").glob("door@*")
    door.rename(door.with_name("door@99"))
    assert (await rig.call("b", "/v1/publish", {"site": "b", "path": str(rig.data)}))[0] == 503
    assert (await rig.call("b", f"/v1/verify/{dataset.id}"))[0] == 503


async def test_a_connection_that_only_crawls_is_made_again_to_the_same_mover(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def note(dialer: Dialer, name: str, mover: str, patience_s: float) -> LinkSocket:
        called.append((dialer.mover, mover))
        return await link(dialer, name, mover, patience_s)

    called, link, crawls = list[tuple[str, str]](), Dialer.link, iter([True, True])
    await rig.order("c", await rig.publish_noise("b", 10_000_000), "b", rate_bps=10**7)
    await until(lambda: len(rig.recorded("c", "transfer")) > 10)
    monkeypatch.setattr(Dialer, "link", note)
    monkeypatch.setattr(Inlet, "look_into_slowness", lambda *_: next(crawls, False))
    await until(lambda: len([mover for caller, mover in called if caller == "c"]) == 2)
    assert len({mover for caller, mover in called if caller == "c"}) == 1


async def test_a_mover_goes_on_receiving_while_the_store_takes_the_last_chunk(
    idle_rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def slow_sync(copy: SharedCopy, chunks: int) -> None:
        free.wait(30)
        sync(copy, chunks)

    rig, free, sync = idle_rig, threading.Event(), SharedCopy.place
    monkeypatch.setattr(SharedCopy, "place", slow_sync)
    monkeypatch.setattr("duecast.mover.inbox.MAX_WAITING_BYTES", 0)  # as nothing, beside a chunk of production's
    await rig.start("b", "c")
    dataset = await rig.publish_noise("c", 4 * CHUNK_BYTES)
    monkeypatch.setattr("duecast.mover.inbox.BLOCK_BYTES", 0)
    try:
        for chunks in 1, 2:
            ahead = Pull("c", ((0.0, 4 * 10**6),), 0, (Fetch(dataset.id, 0, chunks, 2**40, False),))
            await rig.send(Orders("b", 1, 0, 0.0, (ahead,), {}, (Duty(dataset),)))
            await until(lambda least=chunks * CHUNK_BYTES: rig.crew("b")["b"].received_bytes >= least, 10)  # type: ignore[misc]
            await asyncio.sleep(1)  # a store that is this far behind would hold up work ahead
    finally:
        free.set()
    await rig.order("b", dataset, "c")
    await until(lambda: rig.landed("b", dataset))


async def test_a_follower_whose_store_hangs_steps_out_until_it_answers(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def hang_seat(seat: Seat) -> None:
        if seat._address.endswith(f":{rig.ports['b.2']}"):
            back.wait(30)
        look(seat)

    back, look = threading.Event(), Seat.look
    monkeypatch.setattr(Seat, "look", hang_seat)
    try:
        await until(lambda: rig.crew("b")["b.2"].state == "away", 10)
    finally:
        back.set()
    assert rig.crew("b")["b.3"].state == "follows"
    await until(lambda: rig.crew("b")["b.2"].state == "follows")


async def test_a_follower_too_serves_what_lies_behind_a_followed_link_or_in_a_second_original(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def read(copy: FollowerCopy, *arguments: int) -> Iterator[bytes]:
        yield from SharedCopy.read(copy, *arguments)
        served.append(arguments[0])

    served: list[int] = []
    monkeypatch.setattr(FollowerCopy, "read", lambda copy, *arguments: iter(list(read(copy, *arguments))))
    (rig.data / "blob").write_bytes(os.urandom(40 * CHUNK_BYTES))
    (rig.data / "one").mkdir()
    (rig.data / "one" / "link").symlink_to("../blob")
    shutil.copytree(rig.data / "one", rig.data / "two", symlinks=True)
    for place in "one", "two":
        publication = {"site": "a", "path": str(rig.data / place), "name": "set", "symlinks": "follow"}
        dataset = msgspec.convert((await rig.call("a", "/v1/publish", publication))[1], Dataset)
    shutil.rmtree(rig.data / "two")
    await asyncio.sleep(1)  # until b's movers have spread their connections over a's
    await rig.order("b", dataset, "a", rate_bps=16_000_000)
    await until(lambda: rig.landed("b", dataset))
    assert (rig.replica("b", dataset) / "link").read_bytes() == (rig.data / "blob").read_bytes()
    assert served
    assert not rig.troubles("a")
