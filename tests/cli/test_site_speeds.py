"""What the doctor and the status say of a site's local work."""

import tomllib

import msgspec
import pytest
from rich.console import Console

from duecast.cli.doctor.live import judge_status
from duecast.cli.status import describe
from duecast.config import Cluster, ClusterFile
from duecast.model.api import SiteView, Status
from duecast.model.orders import Job
from duecast.model.resources import Speeds
from duecast.model.units import as_datetime
from tests.cli.test_several_movers import EXAMPLE

SITE = SiteView("ams", False, 0, 0, (), True, 5, 0, (), Speeds(), Speeds(50, 4000, 3e8, 2e9))


def status_with(site: SiteView) -> Status:
    return Status(as_datetime(0), 1, 300, 0.15, 0, 0, 0, (site,), ())


@pytest.mark.parametrize(
    ("declared", "result", "advice"), [(20_000, "warning", "promised only 4,000"), (100, "ok", "raise or remove")]
)
def test_the_doctor_shows_declared_and_measured_speeds(declared: int, result: str, advice: str) -> None:
    file = tomllib.loads(EXAMPLE.read_text())
    file["sites"][0]["files_per_s"] = declared
    findings = judge_status(Cluster(msgspec.convert(file, ClusterFile), EXAMPLE), status_with(SITE), 0.0)
    shown, advised = (finding for finding in findings if "files_per_s" in finding.detail)
    assert f"files_per_s 4,000 (declared: {declared:,})" in shown.detail
    assert (advised.result, advice in advised.detail) == (result, True)


def test_the_status_shows_how_far_a_publication_is() -> None:
    site = msgspec.structs.replace(SITE, jobs=(Job("publishing", "weights", 2 * 10**14, 5 * 10**13),))
    console = Console(width=120)
    with console.capture() as capture:
        console.print(*describe(status_with(site), [], all_sites=False, all_links=False))
    assert "ams is publishing weights: 50 TB of 200 TB" in capture.get()
