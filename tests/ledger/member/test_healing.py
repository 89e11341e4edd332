"""One member is gone for good, and others reboot. `under_load` checks at the end that nothing acknowledged is lost."""

import asyncio
import tomllib
from collections.abc import Callable

import pytest
import tomli_w

from duecast.ledger.etcd import Etcd, delete
from duecast.ledger.member.store import Store
from tests.cluster.fixtures import Labs
from tests.ledger.harness import Load, Members, under_load
from tests.programs import needs_namespaces, needs_real_etcd

pytestmark = [pytest.mark.cluster, needs_real_etcd()]

HEALING_S = 60.0


async def reboot(members: Members, load: Load, fault: Callable[[str], None], *names: str) -> None:
    """The first of them has the fault, and the others keep their disks."""
    fault(names[0])
    await members.kill(*names)
    async with asyncio.timeout(HEALING_S):
        await members.start(*names)
        await load.progresses()


@needs_namespaces()
async def test_three_members_heal_whatever_disk_the_second_returns_with(members: Members) -> None:
    """The first is only cut off, and so still believes that it is one of three voters when it returns."""
    lab, daemons = members.lab, members.lab.daemons
    async with under_load(lab.cluster) as load:
        gone, second, third = await members.leader_first()
        await members.settle_on(*members.names)
        daemons.save_disk(second)
        lab.links.partition([gone])
        await members.settle_on(second, third)
        await reboot(members, load, daemons.roll_back_disk, second)
        await reboot(members, load, daemons.empty_disk, third)
        await reboot(members, load, daemons.kill, second, third)
        daemons.save_disk(third)
        await load.progresses()
        lab.links.heal()
        await reboot(members, load, daemons.roll_back_disk, third)
        await members.settle_on(*members.names)


async def test_two_voters_write_nothing_alone_and_do_not_recover_with_the_member_that_they_removed(
    loopback: Members,
) -> None:
    daemons, (stale, second, third) = loopback.lab.daemons, loopback.names
    async with under_load(loopback.lab.cluster) as load:
        await loopback.settle_on(*loopback.names)
        daemons.save_disk(second)
        await loopback.kill(stale)
        await loopback.settle_on(second, third)
        await load.progresses()
        await loopback.kill(third)
        await load.stalls()
        daemons.roll_back_disk(second)
        for name in stale, second:
            daemons.start(name)
        for name in stale, second:
            await loopback.says(name, f"no word from {third}")
            assert not loopback.etcd_of(name)
        await loopback.start(third)
        await loopback.settle_on(*loopback.names)


async def test_five_members_take_a_reboot_at_once_and_a_power_cut_without_the_dead_one(labs: Labs) -> None:
    members = Members(labs.make(shaped=False, members=5))
    await members.start(*members.names)
    daemons = members.lab.daemons
    async with under_load(members.lab.cluster) as load:
        gone, *rest = await members.leader_first()
        daemons.save_disk(rest[0])
        await load.progresses()
        await members.kill(gone)
        await reboot(members, load, daemons.roll_back_disk, rest[0])
        assert load.depositions == 0
        await members.settle_on(*rest)
        await members.kill(rest[3])
        await reboot(members, load, daemons.empty_disk, *rest[:3])
        await members.start(gone, rest[3])
        await members.settle_on(*members.names)


async def test_the_voters_are_read_from_a_snapshot_once_the_log_has_been_cut(loopback: Members) -> None:
    """A member that joins late has no entry that names the voters."""
    first, second, late = loopback.names
    async with under_load(loopback.lab.cluster) as load:
        async with Etcd(loopback.lab.cluster, "controller", "controller-2") as etcd:
            for _ in range(130):  # etcd keeps 5,000 entries before its snapshot
                await asyncio.gather(*(etcd.transact([], [delete("nothing")]) for _ in range(50)))
        await reboot(loopback, load, loopback.lab.daemons.empty_disk, late)
        await loopback.settle_on(*loopback.names)
        await loopback.kill(*loopback.names)
        assert Store(loopback.lab.cluster, late).inspect().settled == frozenset((first, second, late))
        await loopback.start(*loopback.names)


async def test_three_members_become_five_as_the_guide_says(labs: Labs) -> None:
    members = Members(lab := labs.make(shaped=False, members=5))
    with_five, three = lab.layout.daemons_file.read_text(), members.names[:3]
    file = tomllib.loads(with_five)
    del file["ledger"]["members"][3:]
    lab.layout.daemons_file.write_text(tomli_w.dumps(file))
    lab.reread_cluster_file()
    await members.start(*three)
    async with under_load(lab.cluster) as load:
        lab.layout.daemons_file.write_text(with_five)
        lab.reread_cluster_file()
        for name in three:
            await reboot(members, load, lab.daemons.kill, name)
        await members.start(*members.names[3:])
        await members.settle_on(*members.names)
        assert load.depositions == 0
