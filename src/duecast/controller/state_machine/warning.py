"""What users are told when a promise is in trouble: at risk, will miss, and back on track."""

from collections.abc import Mapping

from duecast.controller.state_machine.doubt import Doubt
from duecast.controller.state_machine.last_calls import LastCalls
from duecast.controller.state_machine.obstacles import Obstacles, in_hindsight
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import Outbox, RequestRecord
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.views import estimate_s
from duecast.planner.repair.causes import why_not_landed, with_a_fault
from duecast.planner.repair.replan import Outcome
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise


class Warnings:
    def __init__(
        self,
        planner: Planner,
        sites: Sites,
        orders: OrderBook,
        outbox: Outbox,
        doubt: Doubt,
        requests: Mapping[str, RequestRecord],
    ) -> None:
        self._planner, self._sites, self._orders, self._outbox = planner, sites, orders, outbox
        self._doubt, self._requests = doubt, requests
        self.last_calls = LastCalls(planner, sites)
        self.troubled: dict[str, RequestRecord] = {}
        """The active requests that are at risk or will miss."""

    def watch(self, record: RequestRecord) -> None:
        """A request that has become active, or is found so after a takeover."""
        self.last_calls.watch(record)
        self._doubt.watch(record)
        self.note(record)

    def note(self, record: RequestRecord) -> None:
        """Call whenever it has changed."""
        if record.state == "active" and (record.risk or record.warned):
            self.troubled[record.id] = record
        else:
            self.troubled.pop(record.id, None)

    def review(self, outcome: Outcome, now_s: float) -> None:
        """Tell what a repair has lost and won back."""
        promises, down, obstacles = self._planner.promises, self._planner.down, Obstacles(self._planner, self._sites)
        # A promise to a site that is down is at risk even while its bookings lie too far ahead to be damaged.
        stranded = [promise for promise in promises.values() if not promise.destinations.isdisjoint(down)]
        for id_ in dict.fromkeys([*(promise.id for promise in (*outcome.damaged, *stranded)), *self.troubled]):
            if promise := promises.get(id_):
                self._review(self._requests[id_], promise, promise in outcome.at_risk, obstacles, now_s)

    def end_doubts(self, now_s: float) -> None:
        for id_ in self._doubt.take_ended(now_s):
            if (promise := self._planner.promises.get(id_)) and promise.given_up:
                self._review(self._requests[id_], promise, True, Obstacles(self._planner, self._sites), now_s)

    def _review(
        self, record: RequestRecord, promise: Promise, at_risk: bool, obstacles: Obstacles, now_s: float
    ) -> None:
        names, before = self._planner.backbone.names, _standing(record)
        down, in_doubt = sorted(promise.destinations & self._planner.down), self._doubt.covers(record, promise, now_s)
        for site in sorted(promise.destinations):
            if site not in promise.plan.served:
                if not in_doubt:
                    self._warn(record, site, promise.cause_at(site), obstacles, now_s)
            elif (
                names[site] in record.warned
                and now_s < record.due_s - self._planner.settings.round_s
                and site not in down
            ):
                del record.warned[names[site]]
                self._outbox.tell(now_s, "on_track", "it fits again", request=record.id, site=names[site])
            self._update_obstacle(record, site, obstacles, now_s)
        cause = in_hindsight(self._planner, promise.cause)
        record.risk = f"site {names[down[0]]} is down" if down else cause if at_risk or in_doubt else None
        if record.risk and not before[1]:
            self._outbox.tell(now_s, "at_risk", record.risk, request=record.id)
        elif not record.risk and not record.warned and (before[1] or record.id not in self.troubled):
            self._outbox.tell(
                now_s, "repaired", f"has a whole plan again, after: {promise.cause or before[1]}", request=record.id
            )
        if _standing(record) != before:
            self._save(record)

    def _update_obstacle(self, record: RequestRecord, site: int, obstacles: Obstacles, now_s: float) -> None:
        """A warning is given again when something new is in the way, since that is what an operator must mend."""
        name, served = self._planner.backbone.names[site], site in self._planner.promises[record.id].plan.served
        obstacle = obstacles.before(record, site) if name in record.warned or not served else None
        earlier = record.obstacles.pop(name, None)
        if obstacle:
            record.obstacles[name] = obstacle
        if obstacle and obstacle != earlier and name in record.warned:
            self._outbox.tell(now_s, "will_miss", obstacle, request=record.id, site=name)

    def _warn(self, record: RequestRecord, site: int, cause: str, obstacles: Obstacles, now_s: float) -> None:
        name = self._planner.backbone.names[site]
        if name not in record.warned:
            planner, expected_s = self._planner, None
            cause = with_a_fault(planner, site, cause)
            record.warned[name] = cause = (
                f"site {name} is down" if site in planner.down else in_hindsight(planner, cause)
            )
            if obstacle := obstacles.before(record, site):
                record.obstacles[name] = obstacle
                cause = obstacle if cause in obstacle else f"{obstacle}; before that, {cause}"
            else:
                record.obstacles.pop(name, None)
                expected_s = estimate_s(planner, self._orders.fill, planner.promises[record.id], site, now_s)
            self._outbox.tell(now_s, "will_miss", cause, request=record.id, site=name, estimate_s=expected_s)
            self._save(record)

    def make_last_calls(self, now_s: float, delay_s: float) -> None:
        obstacles = Obstacles(self._planner, self._sites)
        for promise, site in self.last_calls.take(now_s, delay_s):
            self._warn(self._requests[promise.id], site, why_not_landed(self._planner, promise, site), obstacles, now_s)

    def _save(self, record: RequestRecord) -> None:
        self._outbox.save("request", record.id, record)
        self.note(record)


def _standing(record: RequestRecord) -> tuple[object, ...]:
    return dict(record.warned), record.risk, record.doubt_until_s, dict(record.obstacles)
