import json
import re
import subprocess
from pathlib import Path

from duecast.controller.telemetry.metrics import Metrics, Snapshot
from duecast.model.api import LinkView, SiteView, Status
from duecast.model.orders import MoverState
from duecast.model.units import as_datetime
from tests.programs import needs

DEPLOY = Path(__file__).parents[2] / "deploy"


def promtool(*arguments: str | Path, given: bytes = b"") -> None:
    result = subprocess.run(["promtool", *arguments], input=given, capture_output=True, check=False)
    assert result.returncode == 0, (result.stdout + result.stderr).decode()


def scrape() -> bytes:
    movers = MoverState("a", "leads", 7), MoverState("a.2", "away")
    sites = SiteView("a", False, 0, 0, (), True, 5, 0.1, movers), SiteView("b", False, 0, 0, (), False, None, None)
    status = Status(as_datetime(0), 1, 300, 0.15, 1, 0, 0, sites, (LinkView("a", "b", 10, 6, False, True, 0.5),))
    metrics = Metrics()
    metrics.answered("submit", 200, 0.1)
    return metrics.render(Snapshot(0.0, status, 0, {"pager": 0}))


@needs("promtool")
def test_each_alert_fires_when_it_should_and_not_before() -> None:
    promtool("test", "rules", DEPLOY / "alerts.test.yml")
    alerts = set(re.findall(r"alert: (\w+)", (DEPLOY / "alerts.yml").read_text()))
    assert alerts == set(re.findall(r"alertname: (\w+)", (DEPLOY / "alerts.test.yml").read_text()))


@needs("promtool")
def test_the_metrics_follow_the_conventions() -> None:
    promtool("check", "metrics", given=scrape())


def test_the_alerts_and_the_dashboard_use_only_metrics_that_exist() -> None:
    text = (DEPLOY / "alerts.yml").read_text() + (DEPLOY / "dashboard.json").read_text()
    assert set(re.findall(r"duecast_\w+", text)) <= set(re.findall(r"^duecast_\w+", scrape().decode(), re.MULTILINE))


@needs("promtool")
def test_the_dashboards_queries_parse(tmp_path: Path) -> None:
    panels = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = [{"record": f"query_{number}", "expr": query} for number, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "rules.yml")
