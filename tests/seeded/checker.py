"""Holds a trial to the promises. It sees the truth on disks and wires, and what the controller tells others."""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial

from duecast.controller.state_machine import Core
from duecast.model.api import RequestView
from duecast.model.causes import SiteDown
from duecast.model.chunks import Chunks
from duecast.model.errors import NotFound
from duecast.model.events import Event
from duecast.model.orders import Inventory, Orders, rate_at
from duecast.mover.protocol import MANIFEST, Ask, ToSender
from duecast.mover.state_machine.stock import Stored
from duecast.mover.state_machine.troubles import MAX_KEPT
from tests.controller.state_machine.replicated import believed_holdings
from tests.seeded.outages import Outage, Outages
from tests.seeded.parts import File
from tests.seeded.world import CONTROL, EPOCH_S, World

LONGEST_WAIT_S = 10.0
LAG_S = 0.1
"""News takes up to this long, and so a mover knows the leader's clock no better."""


class Broken(AssertionError):
    """A promise was broken. The message starts with its name."""


@dataclass
class Promised:
    view: RequestView
    given_s: float
    due_s: float
    cancelled: bool = False
    """A user has asked for that, whether or not it has happened."""


def _requests(orders: Orders) -> set[str]:
    return {request for duty in orders.duties for request, _ in duty.promises}


class Checker:
    def __init__(self, world: World) -> None:
        self._world, self.outages = world, Outages(world)
        self.promises: dict[str, Promised] = {}
        self.removals: set[tuple[str, str]] = set()
        """The (site, dataset) of each replica that a user has asked to remove."""
        self.declared: dict[frozenset[str], tuple[float, int]] = {}
        """Since when, and at what rate, for each link with a failure that is confirmed and not being lifted."""
        self._answers: dict[str, RequestView] = {}
        self._events: list[Event] = []
        self._known: dict[str, list[Outage]] = {}
        """For each request, the faults that the controller knew of when it said yes."""
        self._completed: dict[tuple[str, str], float] = {}
        self._granted_s: defaultdict[tuple[str, str], list[float]] = defaultdict(list)
        """For each (site, folder), when its removal was granted."""
        self._warned: dict[tuple[str, str], str] = {}
        self._deadline_checks: set[tuple[str, str]] = set()
        self.untold: dict[str, str] = {}
        """The troubles that have not become events, each with its site. A mover that is killed may lose its own."""
        self.garblings: list[Outage] = []
        self._heard_s: defaultdict[str, list[float]] = defaultdict(list)
        """For each site, when a leader took an inventory of it."""
        self._unheard: set[str] = set()
        """The sites of which a whole silence of reports was lost. No controller can tell that from a crash."""
        self._troubles_told: set[str] = set()
        self._stored: defaultdict[str, dict[str, Stored]] = defaultdict(dict)
        self._landed: defaultdict[tuple[str, str], list[list[float]]] = defaultdict(list)
        """For each (site, dataset), the spans of time in which it was in place."""
        self._holders: defaultdict[str, set[str]] = defaultdict(set)
        """For each dataset, the sites that have ever had any of it."""
        self._orders: dict[str, Orders] = {}
        self._told: dict[str, set[str]] = {}
        """For each site, the promises in any orders that its mover has had since it started, or found on its disk."""
        self._ordered: set[str] = set()
        """The requests that any mover has ever had orders for."""
        self._held: dict[tuple[str, int], dict[str, Chunks]] = {}
        """All that a mover held when it made an inventory for a leader, by its boot and that one's number."""
        self._refused: set[str] = set()
        self._reached_s: dict[str, float] = {}
        """A leader has had the time to tell that mover of every promise given by then."""

    def require(self, holds: object, promise: str, evidence: object) -> None:
        if not holds:
            raise Broken(f"{promise}: {evidence}, at {self._world.now_s:.3f}")

    # Promises 1 and 5: answers are prompt, and final.

    def answered(self, key: str, view: RequestView, asked_s: float) -> None:
        now_s, first = self._world.now_s, self._answers.setdefault(key, view)
        self.require((view.id, view.promised) == (first.id, first.promised), "one answer each", f"{key} got two")
        if view is not first:
            return
        waited_s = now_s - asked_s - self.outages.leaderless_s(asked_s)
        self.require(waited_s <= LONGEST_WAIT_S, "answer within 10 s", f"{key} waited {waited_s:.1f} s")
        if view.promised:
            self.require(view.promised <= view.deadline, "the promise meets the deadline", view.id)
            self.require(view.id not in self.promises, "one answer each", f"{view.id} was given twice")
            given_s, due_s = view.submitted.timestamp() - EPOCH_S, view.promised.timestamp() - EPOCH_S
            self.promises[view.id] = promise = Promised(view, given_s, due_s)
            if due_s > now_s:
                self._world.after(due_s - now_s, partial(self._falls_due, promise))

    def followed(self, differences: object) -> None:
        self.require(not differences, "a standby has the leader's state", differences)

    def reported(self, inventory: Inventory, held: dict[str, Chunks]) -> None:
        self._held[inventory.boot, inventory.number] = held

    def heard(self, site: str) -> None:
        self._heard_s[site].append(self._world.now_s)

    def first_report(self, inventory: Inventory, core: Core) -> None:
        """However little it says, a new leader must now know all that the site holds."""
        held = self._held[inventory.boot, inventory.number]
        for dataset, chunks in believed_holdings(core, inventory.site).items():
            known = dataset in held if chunks is None else chunks == held.get(dataset, 0)
            self.require(known, "a new leader knows what sites hold", (inventory.site, dataset[:8], chunks))

    def took_over(self, core: Core) -> None:
        for view in self._answers.values():
            try:
                restored = core.request(view.id, self._world.date_s)
            except NotFound:
                raise Broken(f"an answer survives a failover: {view.id} is gone") from None
            self.require(restored.promised == view.promised, "an answer survives a failover", view.id)
            for each in restored.destinations:
                complete = (view.id, each.site) in self._completed
                self.require(each.completed or not complete, "a completion survives a failover", view.id)

    def published(self, events: list[Event], core: Core) -> None:
        """Reads on like a user who follows the events, so it also gets those that an earlier leader only saved."""
        if events and (unread := events[0].number - 1 - len(self._events)) > 0:
            events = core.events(len(self._events), unread) + events
        for event in events:
            if event.number <= len(self._events):
                self.require(self._events[event.number - 1] == event, "events never change", event)
                continue
            self.require(event.number == len(self._events) + 1, "events have no gaps", event)
            self._events.append(event)
            self._read(event)

    def _read(self, event: Event) -> None:
        self._world.tell(event.kind, " ".join(filter(None, (event.request, event.site, event.detail))))
        request, site = about = event.request or "", event.site or ""
        at_s = event.at_s - EPOCH_S
        if event.kind == "accepted":
            self._known[request] = [each for each in self.outages.all if each.known_s < at_s < each.end_s]
        elif event.kind == "refused":
            self._refused.add(request)
            self.require(request not in self._ordered, "a refused request has moved nothing", request)
            self._world.counts["saved yes refused"] += "leader failed" in event.detail
        elif event.kind in ("site_down", "site_up"):
            if event.kind == "site_down" and self._reports_were_lost(site, at_s):
                self._unheard.add(site)
            for outage in self.outages.at(site, at_s):
                outage.known_s = at_s if event.kind == "site_down" and outage.start_s < at_s else math.inf
        elif event.kind == "will_miss":
            self._warned[about] = event.detail
            self.require(self.outages.all, "no warning without a fault", (about, event.detail))
            self._check_cause(event)
        elif event.kind == "site_trouble":
            self.require(event.detail not in self._troubles_told, "a trouble is told once", event)
            self._troubles_told.add(event.detail)
            self.untold.pop(event.detail, None)
        elif event.kind == "on_track":
            self._warned.pop(about, None)
        elif event.kind in ("complete", "complete_late"):
            self.require(about not in self._completed, "a destination completes once", about)
            self._completed[about] = at_s
        elif event.kind == "replica_removed":
            self._granted_s[site, event.detail].append(at_s)

    def _reports_were_lost(self, site: str, at_s: float) -> bool:
        since_s = at_s - self._world.settings.silence_s + 1e-3
        silent = not any(since_s < heard_s < at_s - 1e-3 for heard_s in self._heard_s[site])
        return silent and any(each.start_s < at_s < each.end_s for each in self.garblings)

    def _check_cause(self, event: Event) -> None:
        """Every failure that a warning names has happened there. A link seems to fail when an end of it does."""
        assert event.cause
        self._world.counts["warned of a loss" if event.cause.losses else "warned of no known failure"] += 1
        for failure in (*(loss.failure for loss in event.cause.losses), *event.cause.blockers):
            places = set(getattr(failure, "link", None) or [getattr(failure, "site", CONTROL)])
            struck = any(places.issuperset(each.place) for each in self.outages.all)
            struck |= isinstance(failure, SiteDown) and failure.site in self._unheard
            self.require(struck, "a warning names only real failures", (event.request, event.site, failure))

    # Promise 2: complete means complete. And nothing is lost, or sent twice.

    def shown(self, view: RequestView) -> None:
        promise = self.promises[view.id]
        for each in [each for each in view.destinations if each.completed]:
            # What a site lost just before the yes, the controller may not have heard of.
            since_s = self.outages.deaf_since_s(each.site, promise.given_s) - LAG_S
            landed_s, about = self._landed_s(each.site, promise, since_s), (view.id, each.site)
            self.require(landed_s < math.inf, "complete means landed", about)
            late = landed_s > promise.due_s + LAG_S
            self.require(each.state == "complete_late" or not late, "a late copy is shown as late", about)
            # A mover that has been started again no longer knows when it landed the copy.
            landed_s = self._landed_s(each.site, promise, promise.given_s)
            early = landed_s < promise.due_s - LAG_S and not self.outages.at(each.site, landed_s)
            self.require(each.state == "complete" or not early, "a copy in time is not shown as late", about)

    def _landed_s(self, site: str, promise: Promised, since_s: float) -> float:
        """A replica whose removal was granted before the yes is not the copy, unless it outlasted the completion."""
        view = promise.view
        completed_s = self._completed.get((view.id, site), math.inf)
        for start_s, end_s in self._landed[site, view.dataset.id]:
            doomed = any(start_s <= at_s <= promise.given_s for at_s in self._granted_s[site, view.dataset.folder])
            if end_s >= since_s and not (doomed and end_s <= completed_s):
                return start_s
        return math.inf

    def booted(self, site: str, stored: Mapping[str, Stored], saved: Orders | None) -> None:
        self._orders.pop(site, None)
        self.untold = {text: at for text, at in self.untold.items() if at != site}
        self._told[site], self._reached_s[site] = _requests(saved) if saved else set(), -math.inf
        for dataset in self._stored[site].keys() - stored.keys():
            self._forget(site, dataset)

    def stored(self, site: str, stored: Stored) -> None:
        self._stored[site][stored.dataset.id] = stored
        self._holders[stored.dataset.id].add(site)
        self._note_landed(site, stored.dataset.id, stored.landed)

    def confirmed(self, site: str, chunk: int, file: File) -> None:
        self.require(not (file.dropped | file.dirty) >> chunk & 1, "held means durable", (site, chunk))

    def landed(self, site: str, file: File) -> None:
        self.require(not file.hollow, "complete means intact", (site, bin(file.hollow)))

    def freed(self, site: str, dataset: str) -> None:
        if (stored := self._stored[site].get(dataset)) is None:
            return
        self._forget(site, dataset)
        if stored.kept:
            self._world.tell("replica deleted", f"{stored.dataset.name} at {site}")
            self.require((site, dataset) in self.removals, "a replica stays", f"{stored.dataset.name} at {site}")
        elif self.outages.calm():
            lost = stored.held
            for elsewhere in self._stored.values():
                lost &= ~elsewhere.get(dataset, Stored(stored.dataset)).held
            views = [each.view for each in self.promises.values() if not each.cancelled]
            wanted = {(view.id, to.site) for view in views if view.dataset.id == dataset for to in view.destinations}
            self.require(not lost or wanted <= set(self._completed), "the last copy stays", (site, stored.dataset.name))

    def _forget(self, site: str, dataset: str) -> None:
        del self._stored[site][dataset]
        self._note_landed(site, dataset, landed=False)

    def _note_landed(self, site: str, dataset: str, landed: bool) -> None:
        spans = self._landed[site, dataset]
        was_landed = bool(spans) and spans[-1][1] == math.inf
        if landed and not was_landed:
            spans.append([self._world.now_s, math.inf])
        elif was_landed and not landed:
            spans[-1][1] = self._world.now_s

    def asked(self, site: str, message: ToSender) -> None:
        if isinstance(message, Ask) and message.chunk != MANIFEST:
            stored = self._stored[site].get(message.dataset)
            self.require(stored and not stored.held >> message.chunk & 1, "no chunk is sent twice", (site, message))

    # Promise 3: on time, or excused and announced.

    def damaged(self, site: str) -> None:
        """A flipped bit does its harm when it is found."""
        self._world.tell("damage found", site)
        self.outages.begin(site).end_s = self._world.now_s

    def troubled(self, site: str) -> str:
        """Returns the trouble's text. A mover keeps only so many."""
        self._world.counts["trouble"] += 1
        text = f"trouble {self._world.counts['trouble']}"
        if sum(at == site for at in self.untold.values()) < MAX_KEPT // 2:
            self.untold[text] = site
        return text

    def heard_leader(self, site: str, connected_s: float) -> None:
        since_s = self._world.now_s - self._world.settings.heartbeat_s - LAG_S
        if connected_s <= since_s and not self.outages.leaderless_s(since_s):
            self._reached_s[site] = since_s

    def deadline_check(self, request: str, site: str) -> None:
        self._world.tell("deadline check", f"{request} {site}")
        self._deadline_checks.add((request, site))

    def _falls_due(self, promise: Promised) -> None:
        for site in [each.site for each in promise.view.destinations if not promise.cancelled]:
            landed = self._landed_s(site, promise, promise.given_s) < math.inf
            if landed or (promise.view.id, site) in self._completed:
                self._world.counts["on time"] += 1
            else:
                self._missed(promise, site)

    def _missed(self, promise: Promised, site: str) -> None:
        view, settings, about = promise.view, self._world.settings, (promise.view.id, site)
        self._world.tell("missed", f"{view.id} {site}")
        faults = self.outages.on_the_way(self._holders[view.dataset.id], site, promise.given_s)
        news = set(faults).difference(self._known[view.id])
        leaderless = self.outages.leaderless_s(promise.given_s) > settings.round_s / 2
        self.require(news or leaderless, "no miss without a fault", f"{about}: {self._warned.get(about)}")
        # The leader and the mover must each raise it if they can. If neither can, the waiting client does.
        deadline_check_s = promise.due_s - settings.deadline_check_s
        self.require(about in self._warned or self.outages.at(CONTROL, deadline_check_s), "no silent miss", about)
        untellable = self.outages.at(CONTROL, deadline_check_s) and self._reached_s[site] < promise.given_s
        if (view.id in self._told[site] or not untellable) and not self.outages.at(site, deadline_check_s):
            self.require(about in self._deadline_checks, "the mover raises a miss", about)

    # Promise 4: within the declared capacity.

    def adopted(self, mover: str, orders: Orders) -> None:
        if before := self._orders.get(mover):
            newer = (orders.term, orders.version) > (before.term, before.version)
            self.require(newer, "old orders are ignored", f"{orders.site} went back to {orders.term, orders.version}")
        self._orders[mover] = orders
        self._told[mover] |= (requests := _requests(orders))
        self._ordered |= requests
        self.require(self._refused.isdisjoint(requests), "a refused request has moved nothing", orders.site)

    def drained(self, issued: Mapping[str, Orders], *, settled: bool) -> None:
        """Once the repairs are done, what is booked in any coming round must fit the rate in the same orders."""
        settings = self._world.settings
        now_round = settings.round_at(self._world.date_s)
        for orders in issued.values() if settled else ():
            chunk_bytes = {duty.dataset.id: duty.dataset.chunk_bytes for duty in orders.duties}
            for pull in orders.pulls:
                booked_bytes: Counter[int] = Counter()
                for fetch in pull.fetches:
                    self.require(fetch.dataset in chunk_bytes, "a site keeps what it fetches", (orders.site, fetch))
                    if fetch.booked and fetch.round > now_round:
                        booked_bytes[fetch.round] += (fetch.end - fetch.first) * chunk_bytes[fetch.dataset]
                for round_, size_bytes in booked_bytes.items():
                    room_bytes = rate_at(pull.rates, (round_ + 0.5) * settings.round_s) / 8 * settings.round_s
                    evidence = f"{size_bytes} of {room_bytes} bytes from {pull.neighbour} to {orders.site}"
                    self.require(size_bytes <= room_bytes + settings.chunk_bytes, "bookings fit", evidence)

    def sent(self, sender: str, receiver: str, rate_bps: int) -> None:
        now_s, nominal_bps = self._world.now_s, self._world.neighbours[sender][receiver]
        since_s, declared_bps = self.declared.get(frozenset((sender, receiver)), (0.0, nominal_bps))
        if rate_bps > declared_bps and now_s > since_s + self._world.settings.slot_s / 20:
            # One end that hears the leader is enough.
            deaf = all(self.outages.deaf_since_s(site, now_s) < now_s for site in (sender, receiver))
            self.require(deaf, "a declared rate binds", f"{sender} sent to {receiver} at {rate_bps} bps")
