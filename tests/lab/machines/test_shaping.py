"""In a network of its own, where the loopback device stands for the one that leads to the neighbours."""

import socket
import subprocess
import time
from pathlib import Path

import pytest

from duecast.lab.machines.kit import Kit, make_kit
from duecast.lab.machines.shaping import Shaper
from duecast.lab.namespaces import leave_host_network
from duecast.lab.processes import Child
from duecast.lab.remote import LabError
from duecast.lab.scale import Miniature
from tests.lab.machines.test_replay import SCENARIO
from tests.programs import needs, needs_namespaces

HOSTS = {"a": "127.0.0.8", "r": "127.0.0.9", "b": "127.0.0.10"}


def flood(shaper: Shaper, site: str, port: int = 7400, own_port: int = 0) -> float:
    """The rate that the counter of the link to `site` shows."""
    before, began_s = shaper.sent_bytes()[site], time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as sender, socket.socket(type=socket.SOCK_DGRAM) as receiver:
        sender.bind((HOSTS["r"], own_port))
        receiver.bind((HOSTS[site], port))
        while time.monotonic() < began_s + 1:
            sender.sendto(bytes(1400), (HOSTS[site], port))
    return 8 * (shaper.sent_bytes()[site] - before) / (time.monotonic() - began_s)


@needs("tc")
@needs_namespaces()
def test_each_link_has_its_own_rate_and_counter(tmp_path: Path) -> None:
    make_kit(tmp_path, Miniature(SCENARIO, 1), ["127.0.0.1"] * 7 + [*HOSTS.values()], 7400, None)
    shaper = Shaper(Kit(tmp_path).cluster, "r", "lo")

    def check() -> None:
        leave_host_network()
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        shaper.shape({})
        assert 5e6 < flood(shaper, "a") < 10.5e6
        counted = shaper.sent_bytes()
        assert counted["b"] == 0
        shaper.shape({"b": 2_000_000})
        assert shaper.sent_bytes()["a"] >= counted["a"]
        assert 1e6 < flood(shaper, "b", port=9, own_port=7400) < 2.1e6
        assert flood(shaper, "a", port=7401) == 0, "a controller on a neighbour's machine is not reached over the link"
        shaper.clear()
        with pytest.raises(LabError, match="not shaped"):
            shaper.sent_bytes()

    log = tmp_path / "log"
    assert Child(check, log).wait() == 0, log.read_text()
