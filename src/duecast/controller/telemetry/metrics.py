"""What Prometheus is told. deploy/ has the alerts and the dashboard that go with it."""

import asyncio
import logging
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import get_args

import psutil
from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from duecast.model.api import Status
from duecast.model.events import Event, Kind

log = logging.getLogger(__name__)

_SECONDS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10)


class Metrics:
    """What one process counts. The state of the cluster comes from the leader alone, at each scrape."""

    def __init__(self) -> None:
        self._registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)

        def seconds(name: str, meaning: str, *labels: str, buckets: tuple[float, ...] = _SECONDS) -> Histogram:
            return Histogram(f"duecast_{name}_seconds", meaning, labels, buckets=buckets, registry=registry)

        def counter(name: str, meaning: str, *labels: str) -> Counter:
            return Counter(f"duecast_{name}", meaning, labels, registry=registry)

        self._answer = seconds("answer", "From a call's arrival to its answer.", "operation")
        self._commit = seconds("commit", "One write to the ledger.")
        self._replan = seconds("replan", "A replan or a repair.", buckets=(*_SECONDS[3:], 30, 100, 300))
        self._search = seconds("search", "A search in a planning worker, from its start to its result.")
        self._calls = counter("calls", "Calls of the API.", "operation", "status")
        self._written = counter("ledger_written_bytes", "Values written to the ledger.")
        self.from_movers = counter("received_from_movers_bytes", "Inventories, without their headers.")
        self.to_movers = counter("sent_to_movers_bytes", "Orders and heartbeats, without their headers.")
        self._events = counter("events", "Events that this controller saved.", "kind")
        self.terms = counter("terms", "Terms that this controller began.")
        self.failures = counter("failures", "Terms that ended in a bug.")
        self._pause = Gauge("duecast_gc_longest_pause_seconds", "Since the last scrape.", registry=registry)
        self._longest_pause_s = 0.0
        for kind in get_args(Kind):  # a series that is born at 1 shows no increase
            self._events.labels(kind)

    def answered(self, operation: str, status: int, took_s: float) -> None:
        self._answer.labels(operation).observe(took_s)
        self._calls.labels(operation, status).inc()

    def committed(self, took_s: float, size_bytes: int) -> None:
        self._commit.observe(took_s)
        self._written.inc(size_bytes)

    def searched(self, took_s: float) -> None:
        self._search.observe(took_s)

    def replanned(self, took_s: float) -> None:
        self._replan.observe(took_s)

    def paused(self, took_s: float) -> None:
        """Takes no lock: the collector may interrupt the holder of any."""
        self._longest_pause_s = max(self._longest_pause_s, took_s)

    def happened(self, events: Iterable[Event]) -> None:
        for event in events:
            self._events.labels(event.kind).inc()

    async def tell_load(self, every_s: float) -> None:
        """In the log too, so that the load can be read after a run that nobody scraped."""
        began_s, before = time.monotonic(), self._totals()
        while True:
            await asyncio.sleep(every_s)
            now_s, totals = time.monotonic(), self._totals()
            load = {name: round((total - before[name]) / (now_s - began_s), 3) for name, total in totals.items()}
            memory_bytes = psutil.Process().memory_info().rss
            words = 100 * load["cores"], now_s - began_s, memory_bytes >> 20, 100 * load["starved"]
            text = "used %.0f%% of a core for %.0f s, in %d MiB, and waited for one %.0f%% of the time"
            log.info(text, *words, extra=load | {"memory_bytes": memory_bytes})
            began_s, before = now_s, totals

    def _totals(self) -> dict[str, float]:
        samples = {sample.name: sample.value for metric in self._registry.collect() for sample in metric.samples}
        return {
            "cores": time.process_time(),
            "starved": _starved_s(),
            "received_bytes_per_s": samples["duecast_received_from_movers_bytes_total"],
            "sent_bytes_per_s": samples["duecast_sent_to_movers_bytes_total"],
            "searches_per_s": samples["duecast_search_seconds_count"],
            "busy_workers": samples["duecast_search_seconds_sum"],
            "ledger_busy": samples["duecast_commit_seconds_sum"],
            "ledger_writes_per_s": samples["duecast_commit_seconds_count"],
            "ledger_bytes_per_s": samples["duecast_ledger_written_bytes_total"],
        }

    def render(self, snapshot: "Snapshot") -> bytes:
        self._pause.set(self._longest_pause_s)
        self._longest_pause_s = 0.0
        return generate_latest(self._registry) + generate_latest(snapshot)


@dataclass(frozen=True)
class Snapshot(Collector):
    clock_error_s: float
    status: Status | None = None
    """None on a standby."""
    queued: int = 0
    webhook_lags: Mapping[str, int] | None = None

    def collect(self) -> Iterator[Metric]:
        yield _gauge("leader", "1 on the controller that leads.", self.status is not None)
        yield _gauge(
            "clock_error_seconds", "How far this machine's date is ahead of the cluster's.", self.clock_error_s
        )
        if (status := self.status) is None:
            return
        yield _gauge("queued_calls", "Calls that wait for their turn.", self.queued)
        yield _gauge("slot_seconds", "The length of a slot.", status.slot_s)
        yield _gauge("requests_active", "Promises that are being kept.", status.active)
        yield _gauge("requests_at_risk", "Promises that need the reserve.", status.at_risk)
        yield _gauge("requests_will_miss", "Promises that will be missed.", status.will_miss)
        lags = [((name,), lag) for name, lag in (self.webhook_lags or {}).items()]
        yield _gauges("webhook_lag_events", "Events not yet delivered.", ["webhook"], lags)
        for name, meaning, field in (
            ("site_up", "1 while the site's mover reports.", "up"),
            ("site_free_bytes", "Free space at the site.", "free_bytes"),
            ("site_clock_offset_seconds", "How far the site's date is from the cluster's.", "clock_offset_s"),
        ):
            yield _gauges(name, meaning, ["site"], [((site.name,), getattr(site, field)) for site in status.sites])
        movers = [((site.name, mover.name), mover) for site in status.sites for mover in site.movers]
        for name, meaning, values in (
            ("mover_up", "1 while it is at work.", [(key, m.state != "away") for key, m in movers]),
            ("mover_leads", "1 while it is its site's steward.", [(key, m.state == "leads") for key, m in movers]),
        ):
            yield _gauges(name, meaning, ["site", "mover"], values)
        received = CounterMetricFamily("duecast_mover_received_bytes", "Its payload.", labels=["site", "mover"])
        for key, mover in movers:
            received.add_metric(key, mover.received_bytes)
        yield received
        for name, meaning, field, scale in (  # Prometheus wants bytes
            ("link_nominal_bytes_per_second", "The link's rate when all is well.", "nominal_bps", 1 / 8),
            ("link_declared_bytes_per_second", "The link's rate now.", "declared_bps", 1 / 8),
            ("link_load_ratio", "The share of the declared rate that the orders use.", "load", 1),
            ("link_confirmed", "1 if at least one end obeys the declared rate.", "confirmed", 1),
        ):
            samples = [((link.source, link.target), scale * getattr(link, field)) for link in status.links]
            yield _gauges(name, meaning, ["source", "target"], samples)


def _starved_s() -> float:
    """How long this thread was ready to run, and had no core. Its CPU time alone makes a starved leader look idle."""
    try:
        return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    except OSError:
        return 0.0


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"duecast_{name}", meaning, value=value)


def _gauges(
    name: str, meaning: str, labels: list[str], samples: Iterable[tuple[tuple[str, ...], float | None]]
) -> Metric:
    family = GaugeMetricFamily(f"duecast_{name}", meaning, labels=labels)
    for values, value in samples:
        if value is not None:
            family.add_metric(values, value)
    return family
