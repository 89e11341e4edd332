"""The commands and queries of the state machine. A command that raises has changed nothing."""

import hashlib
import sys
from bisect import bisect_left
from collections.abc import Iterator, Mapping
from itertools import accumulate, islice
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from duecast.controller.state_machine.answers import Answers, Ask
from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.catalogue import Catalogue
from duecast.controller.state_machine.declaring import Declaring, links_of
from duecast.controller.state_machine.links import Links
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.pairs import Pairs
from duecast.controller.state_machine.records import FORMAT, Changes, ClusterRecord, Outbox, RequestRecord, read_format
from duecast.controller.state_machine.replanning import Replanner
from duecast.controller.state_machine.requests import Requests, age_rank
from duecast.controller.state_machine.rosters import Rosters
from duecast.controller.state_machine.shortages import check_space_to_publish
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.tasks import WAIT, Task, run_inline, steps_inline
from duecast.controller.state_machine.terms import check_source, deadline_in, destinations_in
from duecast.controller.state_machine.unacknowledged import Unacknowledged
from duecast.controller.state_machine.views import request_view, timetable_view
from duecast.model import api
from duecast.model.dataset import Dataset, described
from duecast.model.errors import Conflict, NotFound
from duecast.model.events import Event
from duecast.model.orders import Inventory, Orders
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.model.units import as_datetime
from duecast.planner.state import Planner

MAX_PAGE_DESTINATIONS = 5000
"""A page of requests ends early once it shows this many destinations, since each takes time to describe."""
CLOCK_SLACK_S = 1.0
"""How far two leaders' clocks may differ without one having been set back."""
QUOTE = "quote"
"""Stands for the id of a dataset that is only a size."""


class Output(NamedTuple):
    changes: dict[str, bytes | None]
    """Save these first, all or none. None deletes a key."""
    events: list[Event]
    orders: dict[str, Orders]
    """For each mover."""
    unacknowledged: bool
    """The orders go out, but the answers wait until the next drain is saved too."""


class Core:
    def __init__(
        self, topology: Topology, settings: Settings, term: int | None, saved: Changes, now_s: float | None = None
    ) -> None:
        """Applies all that is `saved`. With a `term` it then leads at once, and otherwise it follows."""
        self._topology, self._outbox = topology, Outbox()
        self._format: ClusterRecord | None = None
        self._applied_s = 0.0
        self.planner = planner = Planner(topology, settings, now_s or 0.0)
        self._number = planner.backbone.site
        self._sites = Sites(planner, self._outbox)
        self._capacity = Capacity(planner, self._outbox)
        self._orders = OrderBook(planner, self._sites, self._capacity)
        self._links = Links(planner, self._sites, self._capacity, self._orders, self._outbox)
        self._rosters = Rosters(topology, settings, self._sites, self._orders, self._outbox)
        self._pairs = Pairs(planner, self._sites, self._rosters, self._capacity, self._orders, self._outbox)
        self._catalogue = Catalogue(planner, self._sites, self._orders, self._outbox)
        self._unacknowledged = Unacknowledged(planner, self._sites, self._orders, self._outbox)
        self._requests = Requests(
            planner, self._sites, self._orders, self._outbox, self._unacknowledged, self._capacity
        )
        self._warnings, self._losses = self._requests.warnings, self._requests.losses
        self._replanner = Replanner(planner, self._sites, self._capacity, self._orders, self._requests)
        self._answers = Answers(planner, self._capacity, self._sites, self._requests, self._replanner)
        self._deciding: set[tuple[str, str]] = set()
        """The tenants and keys of the submissions that are being answered."""
        self._inline_replan: Iterator[None] | None = None
        self.apply(saved, now_s)
        if term is not None:
            self.lead(term, self._applied_s)

    # Following the ledger, and taking the lead.

    def apply(self, changes: Changes, now_s: float | None = None) -> None:
        """Takes in whole commits of a leader. Its time is that of their newest event, and not this machine's date."""
        self._format = read_format(changes) or self._format
        self._outbox.apply(changes)
        now_s = self._outbox.newest_s if now_s is None else now_s
        self._pass_time(now_s)
        self._sites.apply(changes)
        self._capacity.apply(changes, now_s)
        self._rosters.apply(changes)
        self._pairs.apply(changes)
        self._unacknowledged.apply(changes)
        self._catalogue.apply(changes)
        self._requests.apply(changes, self._format.round_s if self._format else 0.0)
        self.planner.disks.settle()  # now, or the first answer of a term would pay for every request

    def is_ahead_of(self, now_s: float) -> bool:
        """Whether it has applied changes from a later time. It must then be built again, with the time given."""
        return self._applied_s > now_s + CLOCK_SLACK_S

    def lead(self, term: int, now_s: float) -> None:
        """From now on it decides. It must have applied all that earlier leaders have saved."""
        self._outbox.term = self._orders.term = term
        if self._format is None:
            self._outbox.save("cluster", "format", ClusterRecord(FORMAT, self.planner.settings.round_s))
        self._pass_time(now_s)
        self._sites.lead(now_s)
        self._capacity.compare_cluster_file(now_s)
        self._capacity.refresh(now_s)
        self._rosters.lead(now_s)
        self._pairs.lead(now_s)
        self._catalogue.lead()
        self._requests.lead(now_s)
        if self._unacknowledged.inherited:  # its first rounds may have passed without orders
            self._replanner.note_fault()
        self._links.changed(self._capacity.touched, now_s)
        self._outbox.tell(now_s, "leader", f"term {term} takes over {len(self.planner.promises)} active requests")

    def _pass_time(self, now_s: float) -> None:
        """What the replan of each slot does for a leader."""
        self._applied_s = max(self._applied_s, now_s)
        self.planner.advance(now_s)
        if self._orders.extend_reach():
            self._sites.stale_datasets.intersection_update(self._sites.pinned)

    # Commands from users.

    def publish(self, dataset: Dataset, site: str, caller: api.Caller, now_s: float) -> api.DatasetView:
        check_source(self._topology, site, "site")
        view = self._catalogue.publish(dataset, site, caller, now_s)
        if dataset.id in self._sites.pinned:
            self._replanner.note_fault()  # it may be the only copy, back again
        return view

    def submit_task(
        self, submission: api.Submission, key: str, caller: api.Caller, now_s: float
    ) -> Task[api.RequestView]:
        while (caller.tenant, key) in self._deciding:
            yield WAIT
        body = msgspec.msgpack.encode(submission, order="deterministic")
        digest = hashlib.sha256(body).digest()
        if record := self._requests.by_key.get((caller.tenant, key)):
            if record.body not in (digest, body):
                raise Conflict(f"Idempotency-Key: {key!r} was used for {record.id}, which asked for something else")
            return (yield from self._answer_again(record))
        published = self._catalogue.find(submission.dataset, caller.tenant)
        self._requests.check_room(caller.tenant, published.dataset)
        source = published.publication(caller.tenant).source
        self._catalogue.check_reported(published, source)
        dataset = published.dataset
        names = destinations_in(submission, source, self._topology, source_holds_all=self.holds_all(dataset.id, source))
        ask = Ask(dataset, frozenset(self._number[name] for name in names), deadline_in(submission, now_s))
        self._deciding.add((caller.tenant, key))
        try:
            answer = yield from self._answers.answer(ask, caller.tenant)
        finally:
            self._deciding.remove((caller.tenant, key))
        id_, now_s = self._requests.next_id(), self.planner.now_s
        record = RequestRecord(id_, key, digest, caller, dataset, source, names, now_s, ask.deadline_s or now_s)
        record.labels = submission.labels
        if isinstance(answer, api.Refusal):
            record.state, record.refusal, record.ended_s = "refused", answer, now_s
        else:
            record.promised_s, record.deadline_s = answer.promised_s, ask.deadline_s or answer.promised_s
            self._replanner.note_promise()
            self._catalogue.note_sites(self._catalogue.by_id[dataset.id], names)
        self._requests.add(record, now_s)
        return self.request(id_, now_s)

    def _answer_again(self, record: RequestRecord) -> Task[api.RequestView]:
        """A retry may be the first that its caller hears of a yes, so it waits until it is known if that is lost."""
        while record.state == "active":
            if record.id not in self._unacknowledged.inherited and self.takes_newcomers(self.planner.now_s):
                self._warnings.tick(self.planner.now_s, 0.0)
                lost = (self.planner.backbone.names[site] for site in self.planner.promises[record.id].given_up)
                unwarned = any(record.standing(name).state == "on_track" for name in lost)
                if not (unwarned or self.deadline_check_is_put_off(record.id)):
                    break
            yield WAIT
        return self.request(record.id, self.planner.now_s)

    def quote_task(self, question: api.Question, caller: api.Caller, now_s: float) -> Task[api.Quote]:
        check_source(self._topology, question.source, "source")
        names = destinations_in(question, question.source, self._topology, source_holds_all=True)
        dataset = described(QUOTE, QUOTE, question.size_bytes, question.files, self.planner.settings.chunk_bytes)
        sites, source = frozenset(self._number[name] for name in names), self._number[question.source]
        answer = yield from self._answers.answer(
            Ask(dataset, sites, deadline_in(question, now_s), source), caller.tenant
        )
        return api.Quote(None, answer) if isinstance(answer, api.Refusal) else api.Quote(as_datetime(answer.promised_s))

    def cancel(self, request_id: str, caller: api.Caller, now_s: float) -> api.RequestView:
        record = self._record(request_id)
        if record.state == "active":
            self._outbox.tell(now_s, "cancelled", "its bookings are free again", request=record.id, who=caller.name)
            self._requests.end(record, "cancelled", now_s)
        elif record.state != "cancelled":
            raise Conflict(f"request {record.id} is {record.state.replace('_', ', ')}, so there is nothing to cancel")
        return self.request(record.id, now_s)

    def declare_task(self, change: api.CapacityChange, caller: api.Caller, now_s: float) -> Task[api.CapacityAnswer]:
        declaring = Declaring(self.planner, self._capacity, change, now_s)
        answer = yield from declaring.decide(self._answers.paused)
        now_s = self.planner.now_s
        if answer.applied:
            about = {"link": (change.a, change.b)} if change.b else {"site": change.a}
            self._outbox.tell(now_s, "capacity_declared", declaring.describe(), who=caller.name, **about)
            self._links.changed(declaring.links, now_s)
            self._losses.links_failed(declaring.links)
            self._replanner.note_fault()
        return answer

    def remove_replica(self, dataset: str, site: str, caller: api.Caller, now_s: float) -> None:
        self._catalogue.remove_replica(
            self._catalogue.find(dataset, caller.tenant, of_anyone=True), site, caller, now_s
        )

    # The same tasks and the replan, with their searches run here and now. For simulations and tests.

    def submit(self, submission: api.Submission, key: str, caller: api.Caller, now_s: float) -> api.RequestView:
        self.advance(now_s)
        return run_inline(self.submit_task(submission, key, caller, now_s), self.planner)

    def quote(self, question: api.Question, caller: api.Caller, now_s: float) -> api.Quote:
        self.advance(now_s)
        return run_inline(self.quote_task(question, caller, now_s), self.planner)

    def declare(self, change: api.CapacityChange, caller: api.Caller, now_s: float) -> api.CapacityAnswer:
        self.advance(now_s)
        return run_inline(self.declare_task(change, caller, now_s), self.planner)

    def work(self, now_s: float) -> bool:
        """One small step of a replan. Returns False when there is nothing to do."""
        self.advance(now_s)
        if self._inline_replan is None:
            if (task := self.replan_task(now_s)) is None:
                return False
            self._inline_replan = steps_inline(task, self.planner)
        if next(self._inline_replan, True):
            self._inline_replan = None
        return True

    # Reports from movers, and the passing of time.

    def report(self, inventory: Inventory, now_s: float) -> bool:
        """Returns False if the inventory is out of sequence. The mover must then send a full one."""
        site, known = self._number.get(inventory.site), self._catalogue.by_id
        if site in self._rosters.by_site:
            if not self._rosters.take(site, inventory, known, now_s):
                return False
            self._take_sum(site, inventory, now_s)
        elif site is not None and not inventory.mover and self._sites.can_take(site, inventory, known):
            self._take(site, inventory, self._pairs.measurements(site, inventory, now_s), now_s)
        else:
            return False
        if inventory.speed_tests is not None and not inventory.standby:
            self._follow_speed_tests(site, inventory, now_s)
        return True

    def _follow_speed_tests(self, site: int, inventory: Inventory, now_s: float) -> None:
        for link in self.planner.backbone.links_into[site]:
            if self._capacity.follow_speed_tests(link, self._pairs.speed_tests(link, inventory), now_s):
                self._links.changed([link], now_s)
                self._replanner.note_fault()

    def _take_sum(self, site: int, inventory: Inventory, now_s: float) -> None:
        """Takes what a site's several movers have reported, now that one of them has sent this."""
        self._pairs.follow_rosters(now_s)
        is_member = (inventory.mover or inventory.site) in self._rosters.by_site[site].members
        if is_member and (total := self._rosters.sum_up(site, standby=inventory.standby)):
            measured_bps = self._pairs.measurements(site, inventory, now_s)
            self._take(site, replace(total, clock_s=inventory.clock_s), measured_bps, now_s)

    def _take(self, site: int, inventory: Inventory, measured_bps: Mapping[str, int], now_s: float) -> None:
        planner = self.planner
        is_first = not self._sites[site].has_reported
        was_down, removals = self._sites.was_away(site), set(self._sites[site].removals)
        change = self._sites.take(site, inventory, self._catalogue.by_id, now_s)
        for dataset in change.holdings:
            if dataset in self._sites.pinned and site in planner.holdings[dataset]:
                self._orders.pin(self._catalogue.by_id[dataset].dataset, [site])
        if inventory.standby:
            planner.disks.settle()
            return
        for dataset, (chunks, loss) in change.lost.items():
            self._losses.chunks_lost(self._requests.active[dataset], site, chunks, loss)
        self._requests.decide_inherited(now_s)
        for dataset, holding in change.holdings.items():
            if dataset in planner.landed[site]:
                self._requests.landed(dataset, inventory.site, holding, now_s)
        for dataset in sorted(removals := removals - self._sites[site].removals):
            self._catalogue.forget_if_gone(dataset)
        if is_first and not (was_down or removals):
            self._orders.renew_after_takeover(site)
        elif is_first or inventory.full or removals:
            self._orders.renew(site, at_once=True)
        elif inventory.troubles:
            self._orders.renew(site)  # they confirm them
        remeasured = self._capacity.measure_at(site, None if was_down else measured_bps, now_s)
        self._links.changed(remeasured, now_s)
        self._losses.links_failed(remeasured)
        self._sites.note_dead_links([link for link in remeasured if self._capacity.record(link).measured_bps == 0])
        may_explain = change.failed and bool(self._warnings.troubled)
        if was_down or change.lost or change.regained or may_explain or remeasured:
            self._replanner.note_fault(change.lost)

    def disconnected(self, site: str, mover: str, now_s: float) -> None:
        """The mover's session with this leader has ended."""
        self._rosters.note_disconnection(self._number[site], mover, now_s)

    def tick(self, now_s: float, delay_s: float = 0.0) -> None:
        """`delay_s` is how long it may take until users hear what is decided now."""
        self.planner.advance(now_s)
        self._rosters.remove_silent(now_s)
        if silent := self._sites.find_silent(now_s):
            self._losses.links_failed(link for site in silent for link in self.planner.backbone.links_at(site))
            self._replanner.note_fault()
        self._links.check_confirmations(now_s)
        self._catalogue.forget_orphans()
        self._requests.decide_inherited(now_s)
        self._warnings.tick(now_s, delay_s)

    def advance(self, now_s: float) -> None:
        """Tasks read the time from the planner, so call this before one is resumed."""
        self.planner.advance(now_s)

    def replan_task(self, now_s: float) -> Task[None] | None:
        """A replan, if one is due. It must end before the next is asked for."""
        self.advance(now_s)
        return self._replanner.begin()

    @property
    def settled(self) -> bool:
        """False after a takeover or a fault, until damaged promises have had first claim."""
        return not self._replanner.repairing

    def takes_newcomers(self, now_s: float) -> bool:
        return self._replanner.takes_newcomers(now_s)

    def deadline_check_is_put_off(self, request_id: str) -> bool:
        """It must not be shown meanwhile, since it would look safe."""
        return request_id in self._warnings.deferred

    @property
    def next_deadline_check_s(self) -> float:
        """For a caller that does not tick all the time."""
        return self._warnings.next_timer_s

    def drain(self, now_s: float) -> Output:
        for promise in self.planner.changed:
            self._requests.publish_plan(promise)
        self.planner.changed.clear()
        self._requests.assign_duties()
        self._pairs.update(now_s)
        issued = self._orders.issue(now_s)
        marked, orders = self._unacknowledged.mark(issued), self._pairs.derive(issued)
        output = Output(self._outbox.drain_changes(), self._outbox.drain_events(), orders, bool(marked))
        for request in marked:  # for the next drain, which is saved only after these orders have been sent
            self._unacknowledged.acknowledge(request)
        return output

    # Queries.

    def request(self, request_id: str, now_s: float) -> api.RequestView:
        return request_view(self.planner, self._orders.fill, self._record(request_id), now_s, hops=True)

    def _record(self, request_id: str) -> RequestRecord:
        if request_id not in self._requests.by_id or request_id in self._unacknowledged.inherited:
            raise NotFound(f"request: there is no {request_id!r}")
        return self._requests.by_id[request_id]

    def requests(
        self, now_s: float, state: str | None = None, dataset: str | None = None, label: str | None = None,
        after: str | None = None, limit: int = 100, tenant: str = "default",
    ) -> api.RequestPage:  # fmt: skip
        """Newest first. `state` may also be `at_risk` or `will_miss`, and `label` is `name` or `name=value`."""
        found = self._requests.select(state, dataset and self.dataset(dataset, tenant).dataset.id, label)
        page = list(islice((each for each in found if not after or age_rank(each) < (len(after), after)), limit + 1))
        limit = min(
            limit, 1 + bisect_left(list(accumulate(len(each.destinations) for each in page)), MAX_PAGE_DESTINATIONS)
        )
        views = (request_view(self.planner, self._orders.fill, record, now_s, hops=False) for record in page[:limit])
        return api.RequestPage(tuple(views), page[limit - 1].id if len(page) > limit else None)

    def has_reported(self, site: str, dataset: str) -> bool:
        """Whether the site's inventories show the dataset. `publish` takes that on trust, so ask this first."""
        state, landed = self._sites[self._number[site]], self.planner.landed[self._number[site]]
        return any(dataset in each for each in (landed, state.loose, state.unknown, state.removals))

    def awaits_confirmation(self, change: api.CapacityChange, now_s: float) -> bool:
        """Whether the movers may still be sending faster than a change that was applied allows."""
        self._links.check_confirmations(now_s)
        return self._links.awaits_confirmation(links_of(self.planner, change))

    def check_room_to_publish(self, tenant: str, site: str | None = None) -> None:
        """Ask before a mover hashes anything, since it keeps a record of all that it has hashed."""
        self._catalogue.check_room(tenant)
        if site is not None:
            check_space_to_publish(self.planner, self._number[site])

    def holds_all(self, id_: str, site: str) -> bool:
        """Whether the site is taken to hold every chunk of the dataset."""
        if (record := self._catalogue.by_id.get(id_)) is None or site not in self._number:
            return False
        return self.planner.holdings[id_].get(self._number[site]) == record.dataset.whole

    def dataset(self, name_or_id: str, tenant: str = "default") -> api.DatasetView:
        return self._catalogue.view(self._catalogue.find(name_or_id, tenant, of_anyone=True), tenant)

    def datasets(self, tenant: str = "default", after: str = "", limit: int = sys.maxsize) -> list[api.DatasetView]:
        """Those of every tenant, in order of their ids."""
        return [self._catalogue.view(record, tenant) for record in self._catalogue.page(after, limit)]

    def steward(self, site: str) -> tuple[str, str]:
        """The one of a site's several movers that publishes and verifies, and its boot."""
        roster = self._rosters.by_site[self._number[site]]
        latest = roster.reports[roster.members[0]].latest
        return roster.members[0], latest.boot if latest else ""

    def status(self, now_s: float) -> api.Status:
        planner, troubled = self.planner, self._warnings.troubled.values()
        will_miss = sum(record.alert == "will_miss" for record in troubled)
        return api.Status(
            now=as_datetime(now_s),
            term=self._orders.term,
            slot_s=planner.settings.slot_s,
            rounds=planner.settings.rounds,
            reserve=planner.settings.reserve,
            active=len(planner.promises),
            at_risk=len(troubled) - will_miss,
            will_miss=will_miss,
            sites=tuple(
                self._sites.view(n, site, self._rosters.view(n)) for n, site in enumerate(self._topology.sites)
            ),
            links=tuple(self._links.view(link, now_s) for link in range(planner.timetable.links)),
        )

    def timetable(self, now_s: float) -> api.TimetableView:
        self.planner.advance(now_s)
        return timetable_view(self.planner)

    def events(self, after: int, limit: int) -> list[Event]:
        return self._outbox.events(after, limit)
