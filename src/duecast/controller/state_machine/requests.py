"""The life of a request after its answer: complete, cancelled or forgotten. What goes wrong is for `warning`."""

from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterator

import msgspec

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.losses import Losses, ReachRecord
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import (
    Changes,
    Outbox,
    PlanRecord,
    RequestRecord,
    deleted_in,
    plan_from,
    plan_record,
    saved_in,
)
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.unacknowledged import Unacknowledged
from duecast.controller.state_machine.warning import Warnings
from duecast.model.api import Refusal, RequestState
from duecast.model.causes import ClusterFileChanged, Failure, RemovedFromClusterFile
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict
from duecast.model.fair_share import FairShare
from duecast.model.orders import Duty, Holding
from duecast.model.units import format_duration
from duecast.planner.handover import Handover
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

MAX_ENDED_BYTES, MAX_REFUSED_BYTES = 100_000_000, 20_000_000
"""The ledger's space for accepted requests that have ended, and for refused ones. Tokens share each fairly."""
MIN_RECORD_BYTES = 1000
"""A smaller record counts as this large, which bounds their number too."""
MAX_ACTIVE_PER_DATASET = 1000
"""Of one tenant. They cost no capacity, so nothing else bounds them, and one landing completes them all in one turn."""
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
        capacity: Capacity,
    ) -> None:
        self._planner, self._sites, self._orders, self._outbox = planner, sites, orders, outbox
        self._number, self._unacknowledged = planner.backbone.site, unacknowledged
        self.by_id: dict[str, RequestRecord] = {}
        """Oldest first."""
        self.by_key: dict[tuple[str, str], RequestRecord] = {}
        self.active: defaultdict[str, list[RequestRecord]] = defaultdict(list)
        """For each dataset."""
        self._stale_duties: defaultdict[str, set[int]] = defaultdict(set)
        """For each dataset, the sites whose duty `assign_duties` must make again."""
        self.owed_bytes: Counter[str] = Counter()
        """For each tenant, size times the destinations that have not landed."""
        self.losses = Losses(planner, sites, capacity, outbox, self.by_id)
        self.warnings = Warnings(planner, sites, orders, outbox, self.losses, self.by_id)
        self._handover = Handover(planner)
        self.active_count: Counter[str] = Counter()
        """For each tenant, how many of its requests are active."""
        self._ended: OrderedDict[str, RequestRecord] = OrderedDict()
        """In the order in which they ended."""
        self._accepted, self._refused = FairShare[str](MAX_ENDED_BYTES), FairShare[str](MAX_REFUSED_BYTES)
        self._misfits: dict[str, Failure | None] = {}
        """The requests that this cluster file contradicts, each with the reason if its plan had to be discarded."""

    def apply(self, changes: Changes, first_round_s: float) -> None:
        """`first_round_s` is the length of a round in those plans that do not say it."""
        for _, reach in saved_in(changes, "reach", ReachRecord):
            self.losses.inherited_reach = reach
        for id_ in deleted_in(changes, "request"):
            if id_ in self._planner.promises:
                self._apply_news(self.by_id[id_], msgspec.structs.replace(self.by_id[id_], state="cancelled"))
                self.warnings.note(self.by_id[id_])
            if id_ in self.by_id:
                self._unlist(id_)
        records = sorted((record for _, record in saved_in(changes, "request", RequestRecord)), key=age_rank)
        plans = dict(saved_in(changes, "plan", PlanRecord))
        for record in records:
            if record.id in self._planner.promises:
                self._apply_news(self.by_id[record.id], record)
                continue
            self._remember(record)
            if record.state == "active":
                self._sites.pinned[record.dataset.id] = (0, 0)
                self._apply_plan(record, plans.pop(record.id), first_round_s)
                self._activate(record)
        for id_, plan in plans.items():
            self._apply_plan(self.by_id[id_], plan, first_round_s)
        for record in sorted((each for each in records if each.state != "active"), key=lambda each: each.ended_s or 0):
            self._retire(self.by_id[record.id], len(changes[f"request/{record.id}"] or b""))
        for id_ in (*(record.id for record in records), *deleted_in(changes, "unacknowledged")):
            if id_ in self.by_id and id_ not in self._unacknowledged.inherited:
                self.warnings.note(self.by_id[id_])
        self.assign_duties()

    def _apply_news(self, record: RequestRecord, news: RequestRecord) -> None:
        """Changes an active request's record in place, since several indexes refer to it."""
        waited = self._waiting(record)
        for name in record.__struct_fields__:
            setattr(record, name, getattr(news, name))
        for site in waited:
            if site not in record.waiting:
                self._complete(record, site)
        if record.state != "active":
            self._deactivate(record)

    def _apply_plan(self, record: RequestRecord, plan: PlanRecord, first_round_s: float) -> None:
        dataset = record.dataset.id
        if record.id in self._planner.promises:
            self._planner.withdraw(self._planner.promises[record.id])
        self._misfits.pop(record.id, None)
        self._planner.restore(promise := self._promise_from(record, plan, plan.round_s or first_round_s))
        self._deduce_holdings(promise)
        # The leader has checked this plan against the holdings, so a new leader need not check it again.
        if promise.plan.served <= promise.destinations and all(each is record for each in self.active.get(dataset, ())):
            self._sites.stale_datasets.discard(dataset)
            self._sites.arrivals.pop(dataset, None)
        else:
            self._sites.stale_datasets.add(dataset)
        self.publish_plan(promise, save=False)

    def lead(self, now_s: float) -> None:
        """The cluster file may have changed since the records were saved. What it no longer allows is lost capacity."""
        for id_ in self._unacknowledged.inherited.keys() & self._planner.promises.keys():
            self._orders.withheld[id_] = self.by_id[id_].dataset.id
        for record in sorted((self.by_id[id_] for id_ in self._misfits), key=age_rank):
            self._drop_removed_destinations(record, now_s)
            promise = self._planner.promises[record.id]
            if failure := self._misfits.pop(record.id):
                self.losses.plan_discarded(record, promise.destinations, failure)
                self.publish_plan(promise)
            self._end_if_done(record, now_s)

    def _waiting(self, record: RequestRecord) -> list[str]:
        """The destinations that are not complete, of those that the cluster file has."""
        return [site for site in record.waiting if site in self._number]

    def check_room(self, tenant: str, dataset: Dataset) -> None:
        """Raises if the tenant may have no more active requests, or no more for this dataset."""
        if sum(each.caller.tenant == tenant for each in self.active.get(dataset.id, ())) >= MAX_ACTIVE_PER_DATASET:
            raise Conflict(f"tenant {tenant} has {MAX_ACTIVE_PER_DATASET} active requests for {dataset.folder}")
        if self.active_count[tenant] >= (limit := self._planner.settings.policy.max_active):
            raise Conflict(f"tenant {tenant} has {limit} active requests; wait, or raise policy.max_active")

    def next_id(self) -> str:
        """The number of the request's first event, unless that of an earlier request is still held back."""
        newest = next(reversed(self.by_id), "r0")
        return f"r{max(self._outbox.next_event, int(newest[1:]) + 1):06}"

    def _drop_removed_destinations(self, record: RequestRecord, now_s: float) -> None:
        for site in record.waiting:
            if site not in self._number:
                if record.id in self._unacknowledged.inherited:  # that site can never say whether it had begun
                    self._unacknowledged.acknowledge(record.id)
                    self._unacknowledged.accept(record, now_s, due_soon=False)
                    self._orders.stop_withholding(record.id)
                self.warnings.destination_removed(record, site, now_s)

    def _promise_from(self, record: RequestRecord, plan: PlanRecord, saved_round_s: float) -> Promise:
        """A plan that makes no sense with this cluster file is discarded, and the first repair looks for another."""
        backbone, settings = self._planner.backbone, self._planner.settings
        destinations = frozenset(self._number[site] for site in self._waiting(record))
        if len(destinations) < len(record.waiting):
            self._misfits[record.id] = None
        promise = Promise(record.id, record.dataset, destinations, plan.end_round)
        failure: Failure
        if saved_round_s != settings.round_s:
            lag_s = record.due_s - (plan.end_round + 1) * saved_round_s
            promise.end_round = settings.round_at(record.due_s - max(0, lag_s)) - 1
            failure = ClusterFileChanged("round", saved_round_s, settings.round_s)
        elif gone := [ends for ends in plan.links if ends not in backbone.link]:
            sites = [site for site in gone[0] if site not in self._number]
            failure = RemovedFromClusterFile(site=sites[0]) if sites else RemovedFromClusterFile(link=gone[0])
        else:
            promise.plan = plan_from(plan, backbone)
            return promise
        self._misfits[record.id] = failure
        return promise

    def _deduce_holdings(self, promise: Promise) -> None:
        """A plan that passed the checker says what sites held: all that they send or need, and are not to receive."""
        backbone, dataset = self._planner.backbone, promise.dataset
        implied: defaultdict[int, int] = defaultdict(int, dict.fromkeys(promise.plan.served, dataset.whole))
        for link, chunks in promise.plan.routes.items():
            implied[backbone.tails[link]] |= chunks
        for link, chunks in promise.plan.routes.items():
            implied[backbone.heads[link]] &= ~chunks
        for site, chunks in implied.items():
            self._sites.deduce(site, dataset.id, chunks)

    def add(self, record: RequestRecord, now_s: float) -> None:
        """Takes in a request that has just been answered. If with a yes, the planner has its promise."""
        self._remember(record)
        self._save(record)
        if record.state == "active":
            self._sites.pinned.setdefault(record.dataset.id, self._orders.next_stamp)
            self._activate(record)
            self._unacknowledged.accept(record, now_s, due_soon=self._orders.hasten(self._planner.promises[record.id]))
        else:
            self._tell_refused(record, now_s)
            self._retire(record)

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
                self._unacknowledged.accept(record, now_s, due_soon=not may_have_moved and self._orders.hasten(promise))
                self.losses.orders_withheld(promise)
                self.warnings.note(record)
            else:
                record.promised_s, record.refusal = None, LAPSED
                self._tell_refused(record, now_s)
                self.end(record, "refused", now_s)

    def _remember(self, record: RequestRecord) -> None:
        self.by_id[record.id] = self.by_key[record.caller.tenant, record.key] = record

    def _retire(self, record: RequestRecord, size_bytes: int = 0) -> None:
        """Keeps a request that has ended, in place of the oldest ones of the token that takes the most space."""
        self._ended[record.id] = record
        weight = max(MIN_RECORD_BYTES, size_bytes or len(msgspec.msgpack.encode(record)))
        share = self._refused if record.state == "refused" else self._accepted
        for id_ in share.put(record.caller, record.id, weight):
            self._forget(id_)

    def _forget(self, id_: str) -> None:
        self._unlist(id_)
        self._outbox.save("request", id_, None)

    def _unlist(self, id_: str) -> None:
        record = self.by_id.pop(id_)
        self._ended.pop(id_, None)
        self._accepted.discard(id_)
        self._refused.discard(id_)
        del self.by_key[record.caller.tenant, record.key]

    def _activate(self, record: RequestRecord) -> None:
        self.active[record.dataset.id].append(record)
        self.active_count[record.caller.tenant] += 1
        self._orders.pin(record.dataset, self._planner.holdings[record.dataset.id])
        for site in self._waiting(record):
            self._owe(record, site, 1)

    def _owe(self, record: RequestRecord, site: str, copies: int) -> None:
        """The request is owed one copy more at this site, or one less."""
        self.owed_bytes[record.caller.tenant] += copies * record.dataset.size_bytes
        self._stale_duties[record.dataset.id].add(self._number[site])

    def assign_duties(self) -> None:
        """Call before orders are issued. A duty lists all its requests, so it is made once for many changes."""
        for dataset, sites in self._stale_duties.items():
            for site in sorted(sites):
                self._assign(self.active[dataset][0].dataset, site)
        self._stale_duties.clear()

    def _assign(self, dataset: Dataset, site: int) -> None:
        """Tell the site of every request that waits for the dataset there."""
        name, promises = self._planner.backbone.names[site], self._planner.promises
        waiting = [
            each for each in self.active[dataset.id] if name in each.destinations and name not in each.completed_s
        ]
        booked = not waiting or any(site in promises[each.id].plan.served for each in waiting)
        self._orders.assign(site, Duty(dataset, tuple((each.id, each.due_s) for each in waiting), booked))

    def publish_plan(self, promise: Promise, *, save: bool = True) -> None:
        """Its plan is new: save it, and have the orders follow."""
        backbone = self._planner.backbone
        if save:
            self._outbox.save("plan", promise.id, plan_record(promise, backbone, self._planner.settings.round_s))
        self._orders.pin(promise.dataset, (backbone.heads[link] for link in promise.plan.routes))
        self._orders.list_bookings(promise)
        for site in promise.given_up | (self._orders.unbooked_sites(promise.dataset.id) & promise.destinations):
            self._stale_duties[promise.dataset.id].add(site)

    def landed(self, dataset: str, site: str, holding: Holding, now_s: float) -> None:
        """A replica that is older than a request may have been deleted or edited, so only the mover's word counts."""
        checked_for = set(holding.checked_for)
        for record in list(self.active.get(dataset, ()) if checked_for else ()):
            if record.id in checked_for and site in record.waiting:
                at_s = max(record.submitted_s, min(holding.landed_s or now_s, now_s))
                self.warnings.landed(record, site, at_s, now_s)
                self._handover.end_landing(self._planner.promises[record.id], self._number[site])
                self._complete(record, site)
                self._save(record)
                self._end_if_done(record, now_s)

    def _end_if_done(self, record: RequestRecord, now_s: float) -> None:
        if len(record.completed_s) == len(record.destinations):
            self.end(record, "complete_late" if max(record.completed_s.values()) > record.due_s else "complete", now_s)
        elif record.dropped and not record.waiting:
            self._outbox.tell(
                now_s, "cancelled", str(RemovedFromClusterFile(site=record.dropped[0])), request=record.id
            )
            self.end(record, "cancelled", now_s)

    def _complete(self, record: RequestRecord, site: str) -> None:
        self._planner.complete(self._planner.promises[record.id], self._number[site])
        self._sites.stale_datasets.add(record.dataset.id)
        self._owe(record, site, -1)

    def end(self, record: RequestRecord, state: RequestState, now_s: float) -> None:
        record.state, record.ended_s, promise = state, now_s, self._planner.promises[record.id]
        for site in sorted(promise.destinations):
            self._handover.end_landing(promise, site)
        if promise.destinations:  # sites are still at work on it
            self._orders.renew_all_of(record.dataset.id)
        self._deactivate(record)
        self.warnings.cancel(record)
        self._outbox.save("plan", record.id, None)
        self._save(record)
        self._retire(record)

    def _deactivate(self, record: RequestRecord) -> None:
        dataset = record.dataset.id
        self._planner.withdraw(promise := self._planner.promises[record.id])
        self._orders.list_bookings(promise)
        self._misfits.pop(record.id, None)
        self.active_count[record.caller.tenant] -= 1
        self.active[dataset] = [each for each in self.active[dataset] if each is not record]
        for site in self._waiting(record):
            self._owe(record, site, -1)
        if not self.active[dataset]:
            del self.active[dataset]
            self._stale_duties.pop(dataset, None)
            self._orders.dismiss(dataset)
            self._sites.unpin(dataset)

    def forget_old(self, now_s: float) -> None:
        keep_s = self._planner.settings.keep_s
        for record in [record for record in self.warnings.troubled.values() if record.due_s + keep_s < now_s]:
            self._outbox.tell(now_s, "cancelled", f"still not landed {format_duration(keep_s)} late", request=record.id)
            self.end(record, "cancelled", now_s)
        while self._ended and ((oldest := next(iter(self._ended.values()))).ended_s or 0) + keep_s < now_s:
            self._forget(oldest.id)

    def select(self, state: str | None, dataset: str | None, label: str | None) -> Iterator[RequestRecord]:
        """Newest first."""
        name, has_value, value = (label or "").partition("=")
        for record in reversed(self.by_id.values()):
            labelled = not label or (record.labels.get(name) == value if has_value else name in record.labels)
            shown = labelled and record.id not in self._unacknowledged.inherited
            if shown and state in (None, record.state, record.alert) and dataset in (None, record.dataset.id):
                yield record

    def _save(self, record: RequestRecord) -> None:
        self._outbox.save("request", record.id, record)
        self.warnings.note(record)


def age_rank(record: RequestRecord) -> tuple[int, str]:
    return len(record.id), record.id
