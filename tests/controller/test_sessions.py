"""With 1,000 movers, a TLS handshake from each once kept a cluster without answers for 42 s after a failover."""

import time

import psutil
import pytest

from duecast.config import split_address
from duecast.lab import Lab
from duecast.model.settings import Settings
from tests.cluster.fixtures import Labs, backbone, eventually
from tests.controller.records import log_of, standby

pytestmark = pytest.mark.cluster


def ports_towards(lab: Lab, site: str, controller: str) -> set[int]:
    address = split_address(lab.cluster.controllers[controller].address)
    connections = psutil.Process(lab.daemons.pid(site)).net_connections()
    return {each.laddr[1] for each in connections if each.laddr and each.raddr == address}


def test_neither_a_stalled_leader_nor_its_successor_costs_a_new_connection(labs: Labs) -> None:
    lab = labs.start(backbone("a-b"), Settings(slot_s=8), shaped=False, controllers=2, members=1)
    old, new = lab.leader(), standby(lab)
    eventually(lambda: log_of(lab, new, "listens"), 60, "the standby's start")
    time.sleep(2 * lab.settings.silence_s)
    before = {controller: ports_towards(lab, "a", controller) for controller in (old, new)}
    assert [len(ports) for ports in before.values()] == [1, 1]

    lab.daemons.freeze(old)
    for _ in range(15):  # at least three times the patience that a mover has with a leader that it cannot reach
        time.sleep(0.1)
        assert ports_towards(lab, "a", old) <= before[old]
        assert len(ports_towards(lab, "b", old)) <= 1, "b carries a detour"

    eventually(lambda: log_of(lab, "a", f"reporting to {new}"), 60, "the change of leader")
    assert ports_towards(lab, "a", new) == before[new]

    # The successor took over with the state machine that it had. The deposed leader builds another.
    lab.daemons.wake(old)
    eventually(lambda: len(log_of(lab, old, "records of the ledger")) == 2, 60, "a new state machine")
    assert len(log_of(lab, new, "records of the ledger")) == 1
    assert not log_of(lab, new, "dropped the connection")
