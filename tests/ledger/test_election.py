import asyncio
import os
import signal
import time
from dataclasses import dataclass

import pytest

from duecast.config import Cluster
from duecast.ledger import Changes, Deposed, Ledger, Outdated
from duecast.ledger.etcd import Etcd, put
from duecast.ledger.layout import Keys, Unreadable
from duecast.ledger.lease import LEASE_S
from duecast.ledger.term import SHORTEST_LOG_BYTES
from tests.ledger.harness import Members, saved, until
from tests.ledger.scribe import scribe

pytestmark = pytest.mark.cluster


async def test_one_leads_at_a_time_and_the_next_inherits_its_commits(cluster: Cluster) -> None:
    async with Ledger(cluster, "controller-1") as one, Ledger(cluster, "controller-2") as two:
        first = await one.campaign()
        assert first.saved == {}
        standing = asyncio.create_task(two.campaign())
        await first.commit({"kept": b"1", "deleted": b"2", "empty": b""})
        await first.commit({"kept": b"3", "deleted": None, "never there": None})
        await first.commit({})

        async def known() -> bool:
            return two.leader == "controller-1"

        await until(known, "news of the leader")
        assert first.holds()
        assert not standing.done()
        await first.resign()
        second = await standing

        assert second.saved == {"kept": b"3", "empty": b""}
        assert second.number > first.number
        assert two.leader == "controller-2"
        assert not first.holds()
        with pytest.raises(Deposed):
            await first.commit({})


async def test_a_frozen_leader_is_replaced_and_commits_nothing_when_it_wakes(members: Members) -> None:
    cluster = members.lab.cluster
    async with scribe(cluster, 100) as (pid, output), Ledger(cluster, "controller-1") as standby:
        for _ in range(20):
            await output.readline()
        os.kill(pid, signal.SIGSTOP)
        term = await asyncio.wait_for(standby.campaign(), 5)
        os.kill(pid, signal.SIGCONT)
        *acknowledged, last_words = (await output.read()).splitlines()

        assert last_words == b"deposed False"
        assert max(map(int, acknowledged), default=19) <= int(term.saved["last"])
        await term.commit({"mine": b"1"})
    assert await saved(cluster) == {**term.saved, "mine": b"1"}


async def test_a_leader_whose_event_loop_is_busy_keeps_the_lead(cluster: Cluster) -> None:
    """Loading a large state takes seconds. If that cost the lead, nobody could ever take over."""
    async with Ledger(cluster, "controller-1") as ledger:
        term = await ledger.campaign()
        committing = asyncio.create_task(term.commit({"key": b"1"}))
        await asyncio.sleep(0)
        await asyncio.sleep(0)
        time.sleep(2 * LEASE_S)  # noqa: ASYNC251
        await committing
        assert term.holds()


async def test_a_leader_that_loads_its_state_at_once_keeps_the_lead(cluster: Cluster) -> None:
    async with Ledger(cluster, "controller-1") as ledger:
        term = await ledger.campaign()
        time.sleep(1.5 * LEASE_S)  # noqa: ASYNC251
        await term.commit({"key": b"1"})


async def test_a_ledger_of_another_format_is_refused(cluster: Cluster) -> None:
    async with Etcd(cluster, "controller", "controller-1") as etcd:
        await etcd.transact([], [put(Keys("duecast").head, b'{"format": 2}')])
    with pytest.raises(Unreadable, match="has format 2"):
        await saved(cluster)


@dataclass
class Copy:
    values: dict[str, bytes]
    warm: bool = True

    def apply(self, changes: Changes) -> None:
        self.values = {key: value for key, value in {**self.values, **changes}.items() if value is not None}


async def test_the_warm_follower_wins_and_has_applied_everything(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("duecast.ledger.election._HEAD_START_S", 3.0)
    one, two, three = (Ledger(cluster, f"controller-{number}") for number in (1, 2, 3))
    async with one, two, three, asyncio.TaskGroup() as tasks:
        first = await one.campaign()
        await first.commit({"early": b"1", "deleted": b"2"})
        cold, warm = Copy(await two.snapshot(), warm=False), Copy(await three.snapshot())
        late = tasks.create_task(two.campaign(cold))
        await first.commit({"late": b"3", "deleted": None})
        await first.resign()
        await asyncio.sleep(0.5)  # the cold one has seen the vacancy by now
        second = await asyncio.wait_for(three.campaign(warm), 5)
        assert warm.values == {"early": b"1", "late": b"3"}
        await second.commit({"last": b"4"})
        await second.resign()
        assert (await late).saved == cold.values == warm.values | {"last": b"4"}


async def test_a_follower_that_the_log_has_left_behind_must_start_again(cluster: Cluster) -> None:
    async with Ledger(cluster, "controller-1") as one, Ledger(cluster, "controller-2") as two:
        term, copy = await one.campaign(), Copy(await two.snapshot())
        async with two._reading:  # as if it were frozen
            for _ in range(4 * SHORTEST_LOG_BYTES // 200_000):
                await term.commit({"key": os.urandom(200_000)})
        await term.resign()
        with pytest.raises(Outdated):
            await two.campaign(copy)
        copy = Copy(await two.snapshot())
        assert (await two.campaign(copy)).saved == copy.values
