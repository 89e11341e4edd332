"""docs/runbooks/lost-quorum.md, step by step."""

import asyncio

import pytest
from click.testing import CliRunner, Result

from duecast.cli.main import main
from duecast.ledger import Deposed, Ledger
from duecast.model.protocol import RECOVERY_KEY
from tests.ledger.harness import Members, saved, under_load
from tests.programs import needs_real_etcd

pytestmark = [pytest.mark.cluster, needs_real_etcd()]


async def force(members: Members, name: str) -> Result:
    arguments = ["force-recovery", name, "--yes", "--cluster", str(members.lab.layout.cluster_file)]
    return await asyncio.to_thread(CliRunner().invoke, main, arguments)


async def test_the_furthest_survivor_keeps_every_write_that_it_acknowledged(loopback: Members) -> None:
    """It is a follower, and so may not know that the last of them were committed."""
    daemons = loopback.lab.daemons
    async with under_load(loopback.lab.cluster) as load:
        gone, survivor, behind = await loopback.leader_first()
        assert "needs no recovery" in (await force(loopback, survivor)).output
        await loopback.kill(behind)
        await load.progresses()
        daemons.empty_disk(gone)
        daemons.start(behind)
        await loopback.says(behind, f"no word from {gone}")
        assert f"restart `duecast ledger` on {survivor}" in (await force(loopback, survivor)).output
        daemons.restart(survivor)
        await loopback.says(survivor, f"no word from {gone}")
        assert f"{survivor} has a further log" in (await force(loopback, behind)).output

        assert (await force(loopback, survivor)).exit_code == 0
        await loopback.voting(survivor, behind)
        await loopback.start(gone)


async def test_after_a_recovery_that_loses_writes_the_old_history_never_returns(loopback: Members) -> None:
    daemons, cluster, (first, second, survivor) = loopback.lab.daemons, loopback.lab.cluster, loopback.names
    async with Ledger(cluster, "controller-1") as ledger:
        term = await ledger.campaign()
        await term.commit({"kept": b"1"})
        await loopback.level()
        await loopback.kill(survivor)
        for count in range(100):
            await term.commit({"forgotten": b"%d" % count})
        await loopback.kill(first, second)
        daemons.start(survivor)
        await loopback.says(survivor, "no word from")
        assert (await force(loopback, survivor)).exit_code == 0

        with pytest.raises(Deposed):
            await term.commit({"after the forgotten": b"1"})
        successor = await ledger.campaign()
        recovery = {RECOVERY_KEY: successor.saved[RECOVERY_KEY]}
        assert successor.saved == {"kept": b"1"} | recovery
        assert successor.number > term.number
        await successor.commit({"new": b"1"})

    await loopback.kill(survivor)
    await loopback.start(first, second, survivor)
    assert await saved(cluster) == {"kept": b"1", "new": b"1"} | recovery
