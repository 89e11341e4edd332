import tomllib
from pathlib import Path
from typing import Any

import msgspec
import pytest
from rich.console import Console

from duecast.cli.doctor.live import judge_status
from duecast.cli.status import describe
from duecast.config import Cluster, ClusterFile
from duecast.model.api import SiteView, Status
from duecast.model.errors import Invalid
from duecast.model.orders import MoverState
from duecast.model.units import as_datetime

EXAMPLE = Path(__file__).parents[2] / "deploy" / "cluster.toml"


def with_mover(**entry: Any) -> Cluster:
    file = tomllib.loads(EXAMPLE.read_text())
    file["sites"][0]["movers"] = [{"name": "ams-2", "address": "two:7401"} | entry]
    return Cluster(msgspec.convert(file, ClusterFile), EXAMPLE)


def test_a_further_mover_has_its_own_address_on_each_link() -> None:
    near, *far = with_mover().topology.neighbours()["ams"]
    cluster = with_mover(link_hosts={near: "10.9.0.2"})
    assert (cluster.movers("ams"), cluster.site_of("ams-2")) == (["ams", "ams-2"], "ams")
    assert [cluster.address_over_link("ams-2", site) for site in (near, far[0])] == [("10.9.0.2", 7401), ("two", 7401)]


@pytest.mark.parametrize("entry", [{"name": "ams"}, {"address": "two"}, {"link_hosts": {"mars": "10.9.0.2"}}])
def test_a_mistake_in_a_movers_table_is_named(entry: dict[str, object]) -> None:
    with pytest.raises(Invalid, match=rf"sites\[0\].movers\[0\].{min(entry)}"):
        with_mover(**entry)


def test_status_and_doctor_name_a_mover_that_is_away() -> None:
    movers = MoverState("ams", "leads", 10**12), MoverState("ams-2", "away")
    status = Status(as_datetime(0), 1, 300, 0.15, 0, 0, 0, (SiteView("ams", False, 0, 0, (), True, 5, 0, movers),), ())
    console = Console(width=120)
    with console.capture() as capture:
        console.print(*describe(status, [], all_sites=True, all_links=False))
    assert "1 of 2 at work, at the sites that have several; away: ams-2" in capture.get()
    assert ["ams", "ams", "leads", "1", "TB"] in [line.split() for line in capture.get().splitlines()]
    assert any("ams-2" in finding.detail for finding in judge_status(with_mover(), status, 0.0))
