"""The life of a request after its answer: complete, cancelled or forgotten. What goes wrong is for `warning`."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator, Mapping

from duecast.controller.state_machine.doubt import Doubt
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import Outbox, PlanRecord, RequestRecord, plan_from, plan_record, saved_in
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.unacknowledged import Unacknowledged
from duecast.controller.state_machine.warning import Warnings
from duecast.model.api import Refusal, RequestState
from duecast.model.errors import Invalid
from duecast.model.orders import Duty, Holding
from duecast.model.units import format_duration
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

MOST_ENDED = 100_000
"""Requests that are remembered after their end, however young."""
LAPSED = Refusal(
    "no_plan_found", "the leader failed before it could answer, and its first rounds have passed; ask again"
)


class Requests:
    def __init__(
        self,
        planner: Planner,
        sites: Sites,
        orders: OrderBook,
        outbox: Outbox,
        unacknowledged: Unacknowledged,
        doubt: Doubt,
    ) -> None:
        self._planner, self._sites, self._orders, self._outbox = planner, sites, orders, outbox
        self._number, self._unacknowledged = planner.backbone.site, unacknowledged
        self.by_id: dict[str, RequestRecord] = {}
        """Oldest first."""
        self.by_key: dict[tuple[str, str], RequestRecord] = {}
        self.active: defaultdict[str, list[RequestRecord]] = defaultdict(list)
        """For each dataset."""
        self.owed_bytes: Counter[str] = Counter()
        """For each tenant, size times the destinations that have not landed."""
        self.warnings = Warnings(planner, sites, orders, outbox, doubt, self.by_id)
        self._ended: deque[RequestRecord] = deque()

    def restore(self, saved: Mapping[str, bytes]) -> None:
        plans = dict(saved_in(saved, "plan", PlanRecord))
        for record in sorted((record for _, record in saved_in(saved, "request", RequestRecord)), key=age_rank):
            self._remember(record)
            if record.state == "active":
                self._sites.pinned[record.dataset.id] = (0, 0)
                self._planner.restore(promise := self._promise_from(record, plans[record.id]))
                self._assume_holdings(promise)
                # What a plan implies cannot show that any of it is done. Sifting them all took a third of a takeover.
                if promise.plan.served <= promise.destinations and record.dataset.id not in self.active:
                    self._sites.stale_datasets.discard(record.dataset.id)
                else:
                    self._sites.stale_datasets.add(record.dataset.id)
                self._activate(record)
                self.publish_plan(promise, save=False)
                if record.id in self._unacknowledged.inherited:
                    self._orders.withheld[record.id] = record.dataset.id
                else:
                    self.warnings.watch(record)
        self._ended = deque(sorted(self._ended, key=lambda record: record.ended_s or 0))

    def next_id(self) -> str:
        """The number of the request's first event, unless that of an earlier request is still held back."""
        newest = next(reversed(self.by_id), "r0")
        return f"r{max(self._outbox.next_event, int(newest[1:]) + 1):06}"

    def _promise_from(self, record: RequestRecord, plan: PlanRecord) -> Promise:
        if gone := [site for site in (*record.destinations, *plan.served) if site not in self._number]:
            raise Invalid("sites", f"request {record.id} still needs {gone[0]}; cancel it before removing the site")
        destinations = frozenset(self._number[site] for site in record.waiting)
        causes = {self._number[site]: cause for site, cause in plan.causes.items()}
        booked = plan_from(plan, self._planner.backbone)
        return Promise(record.id, record.dataset, destinations, plan.end_round, booked, plan.cause, causes=causes)

    def _assume_holdings(self, promise: Promise) -> None:
        """A plan that passed the checker says what sites held: all that they send or need, and are not to receive."""
        backbone, dataset = self._planner.backbone, promise.dataset
        implied: defaultdict[int, int] = defaultdict(int, dict.fromkeys(promise.plan.served, dataset.whole))
        for link, chunks in promise.plan.routes.items():
            implied[backbone.tails[link]] |= chunks
        for link, chunks in promise.plan.routes.items():
            implied[backbone.heads[link]] &= ~chunks
        for site, chunks in implied.items():
            self._sites.assume(site, dataset.id, chunks | self._planner.holdings[dataset.id].get(site, 0))

    def add(self, record: RequestRecord, now_s: float) -> None:
        """Takes in a request that has just been answered. If with a yes, the planner has its promise."""
        self._remember(record)
        self._save(record)
        if record.state == "active":
            self._sites.pinned.setdefault(record.dataset.id, self._orders.next_stamp)
            self._activate(record)
            self.warnings.watch(record)
            self._unacknowledged.accept(record, now_s, due_soon=self._orders.hasten(self._planner.promises[record.id]))
        else:
            self._tell_refused(record, now_s)

    def _tell_refused(self, record: RequestRecord, now_s: float) -> None:
        assert record.refusal
        detail = f"{record.summary}: {record.refusal.reason}"
        self._outbox.tell(now_s, "refused", detail, request=record.id, who=record.caller.name)

    def decide_inherited(self, now_s: float) -> None:
        """An unacknowledged yes stands, unless no site has had its orders and its first round is too near or past."""
        for id_, may_have_moved in self._unacknowledged.verdicts():
            self._unacknowledged.acknowledge(id_)
            self._orders.stop_withholding(id_)
            if (promise := self._planner.promises.get(id_)) is None:
                continue
            record = self.by_id[id_]
            self._planner.advance(now_s)
            if may_have_moved or promise.plan.first_round >= self._planner.first_round:
                self._unacknowledged.accept(record, now_s, due_soon=False)
                self.warnings.watch(record)
            else:
                record.promised_s, record.refusal = None, LAPSED
                self._tell_refused(record, now_s)
                self.end(record, "refused", now_s)

    def _remember(self, record: RequestRecord) -> None:
        self.by_id[record.id] = self.by_key[record.caller.tenant, record.key] = record
        if record.state != "active":
            self._ended.append(record)

    def _activate(self, record: RequestRecord) -> None:
        self.active[record.dataset.id].append(record)
        self._orders.pin(record.dataset, self._planner.holdings[record.dataset.id])
        for site in record.waiting:
            self._owe(record, site, 1)

    def _owe(self, record: RequestRecord, site: str, copies: int) -> None:
        """The request is owed one copy more at this site, or one less."""
        self.owed_bytes[record.caller.tenant] += copies * record.dataset.size_bytes
        self._sites.reserve_for_unpacking(self._number[site], copies * record.dataset.packed_bytes)
        waiting = (
            each
            for each in self.active[record.dataset.id]
            if site in each.destinations and site not in each.completed_s
        )
        self._orders.assign(self._number[site], Duty(record.dataset, tuple((each.id, each.due_s) for each in waiting)))

    def publish_plan(self, promise: Promise, *, save: bool = True) -> None:
        """Its plan is new: save it, and have the orders follow."""
        backbone = self._planner.backbone
        if save:
            self._outbox.save("plan", promise.id, plan_record(promise, backbone))
        self._orders.pin(promise.dataset, (backbone.heads[link] for link in promise.plan.routes))
        self._orders.list_bookings(promise)

    def landed(self, dataset: str, site: str, holding: Holding, now_s: float) -> None:
        """A replica that is older than a request may have been deleted or edited, so only the mover's word counts."""
        for record in list(self.active.get(dataset, ())):
            if record.id in holding.checked_for and site in record.waiting:
                record.completed_s[site] = at_s = max(record.submitted_s, min(holding.landed_s or now_s, now_s))
                record.warned.pop(site, None)
                record.obstacles.pop(site, None)
                late_s, about = at_s - record.due_s, {"request": record.id, "site": site}
                if late_s > 0:
                    self._outbox.tell(now_s, "complete_late", f"verified, {format_duration(late_s)} late", **about)
                else:
                    self._outbox.tell(now_s, "complete", f"verified, with {format_duration(-late_s)} to spare", **about)
                self._planner.promises[record.id].destinations -= {self._number[site]}
                self._sites.stale_datasets.add(dataset)
                self._owe(record, site, -1)
                self._save(record)
                if len(record.completed_s) == len(record.destinations):
                    late = max(record.completed_s.values()) > record.due_s
                    self.end(record, "complete_late" if late else "complete", now_s)

    def end(self, record: RequestRecord, state: RequestState, now_s: float) -> None:
        record.state, record.ended_s, dataset = state, now_s, record.dataset.id
        self._planner.withdraw(promise := self._planner.promises[record.id])
        self._orders.list_bookings(promise)
        self._outbox.save("plan", record.id, None)
        self._save(record)
        self._ended.append(record)
        self.active[dataset] = [each for each in self.active[dataset] if each is not record]
        for site in record.waiting:
            self._owe(record, site, -1)
        if not self.active[dataset]:
            del self.active[dataset]
            self._orders.dismiss(dataset)
            self._sites.unpin(dataset)

    def forget_old(self, now_s: float) -> None:
        keep_s = self._planner.settings.keep_s
        for record in [record for record in self.warnings.troubled.values() if record.due_s + keep_s < now_s]:
            self._outbox.tell(now_s, "cancelled", f"still not landed {format_duration(keep_s)} late", request=record.id)
            self.end(record, "cancelled", now_s)
        while self._ended and (len(self._ended) > MOST_ENDED or (self._ended[0].ended_s or 0) + keep_s < now_s):
            record = self._ended.popleft()
            del self.by_id[record.id], self.by_key[record.caller.tenant, record.key]
            self._outbox.save("request", record.id, None)

    def select(self, state: str | None, dataset: str | None, label: str | None) -> Iterator[RequestRecord]:
        """Newest first."""
        name, has_value, value = (label or "").partition("=")
        for record in reversed(self.by_id.values()):
            trouble = record.state == "active" and ("will_miss" if record.warned else record.risk and "at_risk")
            labelled = not label or (record.labels.get(name) == value if has_value else name in record.labels)
            shown = labelled and record.id not in self._unacknowledged.inherited
            if shown and state in (None, record.state, trouble) and dataset in (None, record.dataset.id):
                yield record

    def _save(self, record: RequestRecord) -> None:
        self._outbox.save("request", record.id, record)
        self.warnings.note(record)


def age_rank(record: RequestRecord) -> tuple[int, str]:
    return len(record.id), record.id
