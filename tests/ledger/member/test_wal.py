import random
import shutil
from pathlib import Path

import pytest

from duecast.ledger import Ledger
from duecast.ledger.member import wal
from duecast.ledger.member.rules import LogEnd
from duecast.ledger.member.store import Store
from tests.ledger.harness import Members, saved

pytestmark = pytest.mark.cluster

NOISE = random.Random(1).randbytes(4096)


def log_end(data: Path) -> LogEnd | None:
    return log.end if (log := wal.read_log(data)) else None


async def test_the_end_is_where_etcd_says_and_a_torn_entry_does_not_count(single: Members) -> None:
    (name,), cluster = single.names, single.lab.cluster
    data = Store(cluster, name).data
    async with Ledger(cluster, "controller-1") as ledger:
        term = await ledger.campaign()
        await term.commit({"whole": b"1"})
        status = await single.status(name)
        assert status
        end = LogEnd(int(status["raftTerm"]), int(status["raftIndex"]))
        assert log_end(data) == end
        await term.commit({"torn": NOISE})
        await single.kill(name)

    (path,) = data.glob("member/wal/*.wal")
    content = path.read_bytes()
    sector = (content.index(NOISE[:64]) // 512 + 2) * 512
    path.write_bytes(content[:sector].ljust(len(content), b"\0"))
    assert log_end(data) == end

    shutil.rmtree(data / "member" / "snap")  # In a real power loss the torn entry was never applied to the database.
    await single.start(name)
    assert await saved(cluster) == {"whole": b"1"}
