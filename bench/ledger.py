"""The figures in journal/ledger-*.md, on real members. Run from the repository: python -m bench.ledger [PART...]"""

import asyncio
import os
import random
import signal
import statistics
import sys
import time
import zlib
from collections.abc import Sequence

import msgspec
import zstandard

from duecast.lab import Lab
from duecast.ledger import Ledger, Term, etcd
from duecast.ledger.member.rules import REMOVAL_S
from tests.cluster.fixtures import SETTINGS, SQUARE
from tests.ledger.harness import Members, saved, under_load
from tests.ledger.scribe import scribe


def show(what: str, times_s: Sequence[float]) -> None:
    ordered = sorted(1000 * time_s for time_s in times_s)
    median, p99 = statistics.median(ordered), ordered[len(ordered) * 99 // 100]
    print(f"{what}: n={len(ordered)} median {median:.1f} ms, p99 {p99:.1f}, max {ordered[-1]:.1f}", flush=True)


async def timed(term: Term, changes: dict[str, bytes]) -> float:
    start_s = time.monotonic()
    await term.commit(changes)
    return time.monotonic() - start_s


async def commits(members: Members) -> None:
    cluster = members.lab.cluster
    async with Ledger(cluster, "controller-1") as ledger:
        term = await ledger.campaign()
        for size, count in (2000, 1000), (200_000, 15):
            show(f"commit of {size} B", [await timed(term, {"key": os.urandom(size)}) for _ in range(count)])
        state = {f"request {number}": os.urandom(2500) for number in range(20_000)}
        show("commit of 50 MB that does not compress", [await timed(term, state)])
        until_s, during = time.monotonic() + 4, []
        while time.monotonic() < until_s:
            during.append(await timed(term, {"key": os.urandom(2000)}))
        show("commit of 2000 B in the 4 s after, as its snapshot is written", during)
        start_s = time.monotonic()
        async with Ledger(cluster, "controller-2") as standby:
            await term.resign()
            term = await standby.campaign()
            show("takeover by a cold controller", [time.monotonic() - start_s])
            await asyncio.sleep(1)
            start_s = time.monotonic()
            await term.resign()
            await ledger.campaign()
            show("takeover by a warm one", [time.monotonic() - start_s])
    await members.kill(members.names[0])
    start_s = time.monotonic()
    await members.start(members.names[0])
    show("return of a member with that state", [time.monotonic() - start_s])


async def failover(members: Members) -> None:
    for fault in signal.SIGKILL, signal.SIGSTOP:
        times_s = []
        for _ in range(8):
            async with scribe(members.lab.cluster, 100) as (pid, output):
                await output.readline()
                async with Ledger(members.lab.cluster, "controller-1") as standby:
                    await asyncio.sleep(random.random())
                    start_s = time.monotonic()
                    os.kill(pid, fault)
                    await standby.campaign()
                    times_s.append(time.monotonic() - start_s)
        show(f"new leader after {fault.name}", times_s)


async def etcd_leader(members: Members) -> None:
    daemons = members.lab.daemons
    for fault, cure in (daemons.kill, daemons.start), (daemons.freeze, daemons.wake):
        stalls_s, returns_s = [], []
        async with under_load(members.lab.cluster) as load:
            for _ in range(8):
                leader, *_ = await members.leader_first()
                load.slowest_s = 0
                fault(leader)
                await load.progresses()
                stalls_s.append(load.slowest_s)
                start_s = time.monotonic()
                cure(leader)
                await members.voting(leader)
                returns_s.append(time.monotonic() - start_s)
                await load.progresses(60)
        show(f"slowest commit after {fault.__name__} of etcd's leader ({load.depositions} deposed)", stalls_s)
        show("  its return", returns_s)


async def unhedged(members: Members) -> None:
    """The same with the usual kind of client, which moves on only after an attempt has had a second."""
    hedge_s, etcd._HEDGE_S = etcd._HEDGE_S, 1.0
    await etcd_leader(members)
    etcd._HEDGE_S = hedge_s


async def far_apart(members: Members) -> None:
    """200 ms between any two members, with 1% loss each way."""
    for name in members.names:
        members.lab.links.delay(name, None, 0.1, 0.005)
    async with under_load(members.lab.cluster) as load:
        await load.progresses(60)
        show(f"slowest commit ({load.depositions} deposed)", [load.slowest_s])
        leader, *_ = await members.leader_first()
        await members.kill(leader)
        start_s = time.monotonic()
        await members.start(leader)
        show(f"return of etcd's killed leader ({load.depositions} deposed)", [time.monotonic() - start_s])


async def soak(members: Members) -> None:
    """A state of 10 MB, rewritten 200 times."""
    async with Ledger(members.lab.cluster, "controller-1") as ledger:
        term = await ledger.campaign()
        for number in range(1, 20_001):
            await term.commit({f"key {number % 100}": os.urandom(100_000)})
            if number % 2000 == 0:
                name = members.names[0]
                status, (process,) = await members.status(name) or {}, members.etcd_of(name)
                folder = sum(path.stat().st_size for path in members.lab.layout.store(name).rglob("*"))
                sizes = int(status["dbSize"]) // 10**6, folder // 10**6, process.memory_info().rss // 10**6
                print(f"{number // 10} MB written: database, folder, memory = {sizes} MB", flush=True)
    assert len(await saved(members.lab.cluster)) == 100


async def chaos(members: Members, rounds: int = 40) -> None:
    """Faults that overlap. In each round one disk at most goes back, which is what the ledger promises to survive."""
    daemons, links, seed = (
        members.lab.daemons,
        members.lab.links,
        int(os.environ.get("SEED") or random.randrange(10**6)),
    )
    chance, faults = random.Random(seed), 0
    print(f"seed {seed}", flush=True)
    async with under_load(members.lab.cluster) as load:
        for _ in range(rounds):
            victim = chance.choice(members.names)
            daemons.save_disk(victim)
            disk_faults = [chance.choice([daemons.roll_back_disk, daemons.empty_disk])]
            for _ in range(chance.randint(2, 8)):
                await asyncio.sleep(chance.random() ** 2)
                name, step = chance.choice(members.names), chance.choice("krrcfd")
                if not daemons.running(name):
                    daemons.start(name)
                    continue
                faults += 1
                if step == "d" and disk_faults:
                    disk_faults.pop()(victim)
                elif step == "c":
                    links.partition([name], one_way=chance.random() < 0.3)
                else:
                    {"f": daemons.freeze, "r": daemons.restart}.get(step, daemons.kill)(name)
            if chance.random() < 0.25:  # long enough for the absent to be removed, and then one more fault
                await asyncio.sleep(REMOVAL_S + 3)
                if daemons.running(victim) and disk_faults:
                    disk_faults.pop()(victim)
                    daemons.start(victim)
                await asyncio.sleep(chance.random() * 8)
            links.heal()
            for name in members.names:
                (daemons.wake if daemons.running(name) else daemons.start)(name)
            await load.progresses()
            await members.settle_on(*members.names)
    print(f"{faults} faults, {len(load.acknowledged) // 2} commits acknowledged, {len(load.terms)} terms, none lost")


async def healing(members: Members) -> None:
    """One member's machine is gone for good. A second reboots, again and again, with each kind of disk."""
    daemons, (gone, *rest) = members.lab.daemons, await members.leader_first()
    async with under_load(members.lab.cluster) as load:
        members.lab.links.partition([gone])  # a machine that is off refuses no connection
        await members.kill(gone)
        began_s = time.monotonic()
        await members.settle_on(*rest)
        print(f"the dead member was removed after {time.monotonic() - began_s:.1f} s")
        for fault in daemons.kill, daemons.roll_back_disk, daemons.empty_disk:
            waits_s = []
            for second in (rest * 4)[:8]:
                daemons.save_disk(second)
                await load.progresses()
                fault(second)
                daemons.start(second)
                began_s = time.monotonic()
                await load.progresses(3)
                waits_s.append(time.monotonic() - began_s)
                await members.voting(*rest)
                await members.settle_on(*rest)
            print(
                f"{fault.__name__}: writes went on after", " ".join(f"{wait_s:.1f}" for wait_s in sorted(waits_s)), "s"
            )
    print(f"{len(load.acknowledged) // 2} commits acknowledged, {len(load.terms)} terms, none lost")


async def compression(_: Members) -> None:
    """Values shaped like bookings: runs of small integers."""
    chance = random.Random(1)
    rows = [[chance.randrange(260), 9000 + chance.randrange(900), chance.randrange(2000)] for _ in range(10**6)]
    raw = msgspec.msgpack.encode(rows)
    for name, compress in (
        ("zlib 1", lambda data: zlib.compress(data, 1)),
        ("zstd 1", zstandard.ZstdCompressor(1).compress),
    ):
        start_s = time.monotonic()
        ratio = len(raw) / len(compress(raw))
        print(f"{name}: {ratio:.2f} to 1, {len(raw) / (time.monotonic() - start_s) / 1e6:.0f} MB/s")


async def main(wanted: Sequence[str]) -> None:
    for part in commits, failover, etcd_leader, unhedged, far_apart, soak, chaos, healing, compression:
        if not wanted or part.__name__ in wanted:
            print(f"== {part.__name__}", flush=True)
            with Lab(SQUARE, SETTINGS, members=int(os.environ.get("MEMBERS", "3"))) as lab:
                members = Members(lab)
                await members.start(*members.names)
                try:
                    await part(members)
                except* AssertionError:
                    print(*(f"{name}:\n{lab.log_tail(name, 40)}" for name in members.names), sep="\n")
                    raise


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:]))
