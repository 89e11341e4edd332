import asyncio

import pytest

from duecast.config import split_address
from duecast.ledger.etcd import Etcd
from duecast.ledger.member.peers import Peers
from duecast.ledger.member.rules import LogEnd, Waiting
from tests.cluster.fixtures import Labs

pytestmark = pytest.mark.cluster


async def test_a_member_stops_saying_that_it_waits_even_on_a_connection_that_was_half_open(labs: Labs) -> None:
    """Such a connection once went on saying so for good, while that member's etcd was running."""
    cluster, waiting = labs.make(shaped=False).cluster, Waiting(LogEnd(2, 10))
    async with Etcd(cluster, "ledger", "ledger-1") as etcd, Peers(cluster, "ledger-1", etcd) as peers:
        async with peers.announcing(lambda: waiting):
            assert await peers.survey() == {"ledger-1": waiting, "ledger-2": None, "ledger-3": None}
            reader, writer = await asyncio.open_connection(*split_address(peers.own.peer_address))
            await asyncio.sleep(0.1)
        await writer.start_tls(etcd.tls, server_hostname="localhost")
        writer.write(b"GET /members HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert b"log_end" not in await asyncio.wait_for(reader.read(), 5)
        writer.close()
        await writer.wait_closed()
