from collections.abc import Iterator

import pytest

from duecast.lab import Lab
from tests.cluster.fixtures import SETTINGS, backbone
from tests.controller.records import bugs


@pytest.fixture(scope="package")
def shared_lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    """The mover of `idle` is not started, so that a test can speak in its place."""
    folder = tmp_path_factory.mktemp("api") / "lab"
    with Lab(
        backbone("a-b b-c a-c c-idle"), SETTINGS, folder, shaped=False, controllers=2, members=1, tenants=["other"]
    ) as lab:
        for name in lab.names.everyone:
            if name != "idle":
                lab.daemons.start(name)
        lab.wait_ready()
        yield lab


@pytest.fixture
def lab(shared_lab: Lab) -> Iterator[Lab]:
    """Whatever a test throws at it, the leader must stay in its term."""
    term = shared_lab.client.status().term
    yield shared_lab
    assert not bugs(shared_lab)
    assert not shared_lab.daemons.crashed()
    assert shared_lab.client.status().term == term
