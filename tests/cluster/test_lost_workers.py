"""A leader that cannot plan does not keep the lead."""

import signal

import pytest

from checks.outside.workers import processes_of, signal_all
from duecast.model.api import Submission
from tests.cluster.fixtures import Labs, backbone, eventually, is_ready, publish_noise

pytestmark = pytest.mark.cluster


def test_a_leader_without_workers_makes_way_for_a_standby(labs: Labs) -> None:
    lab = labs.start(backbone("a-b"), controllers=2, members=1, workers=2, shaped=False)
    dataset, leader = publish_noise(lab, "a", "small", 1000), lab.leader()
    eventually(lambda: all(is_ready(lab.cluster, name) for name in lab.names.controllers), 120, "a ready standby")
    servers, workers = processes_of(lab.daemons.pid(leader))
    signal_all(servers, signal.SIGSTOP)
    signal_all(workers, signal.SIGKILL)
    assert lab.client.submit(Submission(dataset=dataset.id, destinations=("b",), within_s=60)).promised
    assert lab.leader() != leader
