"""Bugs to plant in the real decisions. Each wraps one method, and names the promise that should notice."""

import math
from collections.abc import Callable
from datetime import timedelta
from itertools import count
from typing import Any, NamedTuple

from msgspec.structs import replace

from duecast.controller.state_machine import Core, Output
from duecast.controller.state_machine.answers import _Inquiry
from duecast.controller.state_machine.pairs import Pairs
from duecast.controller.state_machine.rosters import Rosters
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.tasks import Task
from duecast.controller.state_machine.unacknowledged import Unacknowledged
from duecast.model.api import RequestView
from duecast.model.causes import Cause, Loss, SiteDown
from duecast.model.events import Event
from duecast.model.orders import Inventory, Orders
from duecast.mover.state_machine.instructions import DeadlineCheck
from duecast.mover.state_machine.state import MoverCore
from duecast.mover.state_machine.stock import Stock
from duecast.mover.state_machine.suspects import Suspects
from duecast.mover.state_machine.troubles import Troubles
from duecast.planner.timetable.plans import NO_PLAN
from duecast.planner.timetable.table import Timetable
from tests.seeded.controller import Ledger

Method = Callable[..., Any]


class Bug(NamedTuple):
    owner: type
    method: str
    wrapper: Method
    """Called with the real method, and then its arguments."""
    noticed_by: tuple[str, ...]
    only_fault: str | None = None
    """The usual mix of faults finds it too, but this finds it sooner."""

    def under(self, fault: str) -> "Bug":
        return self._replace(only_fault=fault)


def _output(change: Callable[[Output], Output], *noticed_by: str) -> Bug:
    return Bug(Core, "drain", lambda real, core, now_s: change(real(core, now_s)), noticed_by)


def _orders(change: Callable[[Orders], Orders], *noticed_by: str) -> Bug:
    def changed(out: Output) -> Output:
        return out._replace(orders={site: change(each) for site, each in out.orders.items()})

    return _output(changed, *noticed_by)


def _inventory(change: Callable[[Inventory], Inventory], *noticed_by: str) -> Bug:
    return Bug(MoverCore, "inventory", lambda real, core, **options: change(real(core, **options)), noticed_by)


def _unsaved(prefix: str, *noticed_by: str) -> Bug:
    def change(out: Output) -> Output:
        return out._replace(changes={key: value for key, value in out.changes.items() if not key.startswith(prefix)})

    return _output(change, *noticed_by)


def _adopt_anything(real: Method, core: MoverCore, orders: Orders, now_s: float, **options: bool) -> Any:
    core.orders = None
    return real(core, orders, now_s, **options)


def _forget_the_losses(real: Method, core: Core, inventory: Inventory, now_s: float) -> Any:
    site = core.planner.backbone.site[inventory.site]
    before = {dataset: held[site] for dataset, held in core.planner.holdings.items() if site in held}
    accepted = real(core, inventory, now_s)
    for dataset in before.keys() - inventory.holdings.keys() if inventory.full else ():
        core.planner.holdings[dataset][site] = before[dataset]
    return accepted


def _forget_the_deferred(real: Method, sites: Sites, now_s: float) -> None:
    real(sites, now_s)
    for site in sites.awaited:
        sites[site].deferred.clear()


def _never_warn(real: Method, core: Core, now_s: float) -> Any:
    out = real(core, now_s)
    return out._replace(
        events=[replace(each, kind="at_risk") if each.kind == "will_miss" else each for each in out.events]
    )


def _blame_the_destination(out: Output) -> Output:
    def guessed(event: Event) -> Event:
        return replace(event, cause=Cause((Loss(SiteDown(event.site or ""), event.at_s),)))

    return out._replace(events=[guessed(each) if each.kind == "will_miss" else each for each in out.events])


def _void_only_one(real: Method, suspects: Suspects) -> None:
    real(suspects)
    suspects._voided &= -suspects._voided


def _land_only_once(real: Method, core: MoverCore, dataset: str, now_s: float) -> None:
    real(core, dataset, now_s)
    if dataset in core._land_again_s:
        core._land_again_s[dataset] = math.inf


def _refuse_and_drop_a_plan(real: Method, core: Core, *arguments: Any) -> Task[RequestView]:
    view: RequestView = yield from real(core, *arguments)
    if view.refusal and (victim := next(iter(core.planner.promises.values()), None)):
        with core.planner.draft() as draft:
            core.planner.set_plan(victim, NO_PLAN)
            core.planner.keep(draft)
    return view


def _offer_too_soon(real: Method, inquiry: _Inquiry) -> Any:
    offer, plans = real(inquiry)
    if offer and offer.deadline:
        offer = replace(offer, deadline=offer.deadline - timedelta(seconds=2 * inquiry._planner.settings.round_s))
    return offer, plans


_KEYS = count()

BUGS = {
    "a cause is guessed": _output(_blame_the_destination, "a warning names only real failures"),
    "a yes is not saved": _unsaved("request/", "an answer survives a failover"),
    "a declared loss is not saved": _unsaved("link/", "a declared rate binds").under("declared_loss failover"),
    "a declared loss is not ordered": _orders(
        lambda orders: replace(
            orders, serves={}, pulls=tuple(replace(pull, rates=((0.0, 2 * 10**7),)) for pull in orders.pulls)
        ),
        "a declared rate binds",
    ).under("declared_loss"),
    "a standby misses deletions": Bug(
        Core,
        "apply",
        lambda real, core, changes, *rest: real(core, {key: each for key, each in changes.items() if each}, *rest),
        ("a standby has the leader's state",),
    ),
    "a new leader forgets what it deferred": Bug(
        Sites, "lead", _forget_the_deferred, ("a new leader knows what sites hold",)
    ),
    "a yes is refused without proof": Bug(
        Unacknowledged,
        "verdicts",
        lambda real, marks: (each._replace(may_have_moved=False) for each in real(marks)),
        ("a refused request has moved nothing",),
    ),
    "a refusal costs another its plan": Bug(
        Core, "submit_task", _refuse_and_drop_a_plan, ("a refusal changes nothing",)
    ),
    "an offer is too soon": Bug(_Inquiry, "offer", _offer_too_soon, ("an offer holds",)),
    "a retry is a new request": Bug(
        Core,
        "submit_task",
        lambda real, core, submission, key, *rest: real(core, submission, f"{key}-{next(_KEYS)}", *rest),
        ("one answer each", "a retry never books twice"),
    ),
    "the ledger has no fence": Bug(
        Ledger,
        "commit",
        lambda real, ledger, term, changes: real(ledger, ledger.term, changes),
        ("events never change", "a destination completes once"),
    ).under("freeze_leader"),
    "a mover obeys old orders": Bug(MoverCore, "adopt", _adopt_anything, ("old orders are ignored",)).under(
        "garble_control"
    ),
    "a mover asks for what it holds": Bug(
        Stock,
        "first_to_ask",
        lambda real, stock, chunks: real(Stock(stock.dataset, coming=stock.coming), chunks),
        ("no chunk is sent twice",),
    ),
    "a failed sync spares what is half written": Bug(Suspects, "void", _void_only_one, ("held means durable",)).under(
        "fail_syncs"
    ),
    "a write to a full disk counts": Bug(Suspects, "void", lambda *_: 0, ("held means durable",)).under("fill_disk"),
    "a landing on a full disk is not tried again": Bug(
        MoverCore, "landing_ended", _land_only_once, ("it converges",)
    ).under("fill_disk"),
    "a short file goes unnoticed": Bug(Suspects, "before_landing", lambda *_: 0, ("complete means intact",)).under(
        "shorten_file"
    ),
    "a sender is not told who may fetch": _orders(
        lambda orders: replace(orders, readers={}), "no miss without a fault", "no warning without a fault"
    ),
    "the planner overbooks": Bug(
        Timetable,
        "set_rates",
        lambda real, timetable, link, rates: real(timetable, link, tuple((at_s, bps * 3 // 2) for at_s, bps in rates)),
        ("bookings fit",),
    ).under("declared_loss"),
    "an empty disk goes unnoticed": Bug(Core, "report", _forget_the_losses, ("it converges",)).under("swap_disk"),
    "the leader never warns": Bug(Core, "drain", _never_warn, ("no silent miss",)),
    "a trouble is sent only once": Bug(
        Troubles, "send", lambda real, troubles, afresh: real(troubles), ("it converges",)
    ),
    "a mover never warns": Bug(
        MoverCore,
        "drain",
        lambda real, core, now_s: [each for each in real(core, now_s) if not isinstance(each, DeadlineCheck)],
        ("the mover raises a miss",),
    ),
    "a promise is not ordered": _orders(
        lambda orders: replace(orders, duties=tuple(replace(duty, promises=()) for duty in orders.duties)),
        "the mover raises a miss",
    ),
    "bookings are not ordered": _orders(
        lambda orders: replace(
            orders, pulls=tuple(replace(k, fetches=tuple(f for f in k.fetches if not f.booked)) for k in orders.pulls)
        ),
        "no miss without a fault",
        "no warning without a fault",
    ),
    "a slow link is never probed": _orders(
        lambda orders: replace(orders, pulls=tuple(replace(pull, probe_bps=0) for pull in orders.pulls)), "it converges"
    ).under("hidden_loss"),
    "a replica is deleted unasked": Bug(
        MoverCore,
        "holds",
        lambda real, core, stored: real(core, stored._replace(kept=False)),
        ("a replica stays",),
    ),
    "a late copy is dated back": _inventory(
        lambda inventory: replace(
            inventory, holdings={dataset: replace(each, landed_s=1.0) for dataset, each in inventory.holdings.items()}
        ),
        "a late copy is shown as late",
    ),
    "a landing is not dated": _inventory(
        lambda inventory: replace(
            inventory, holdings={dataset: replace(each, landed_s=None) for dataset, each in inventory.holdings.items()}
        ),
        "a copy in time is not shown as late",
    ),
    "a copy counts as landed too soon": _inventory(
        lambda inventory: replace(
            inventory,
            holdings={
                dataset: replace(each, runs=((0, 65536),), landed=True) if each.runs else each
                for dataset, each in inventory.holdings.items()
            },
        ),
        "complete means landed",
        "it converges",
    ),
    "shares rise before the cuts are confirmed": Bug(
        Pairs,
        "_obeying",
        lambda real, pairs, site: (2**62, 0),
        ("movers share a link's budget",),
        "machines cut_off_pair",
    ),
    "a new leader forgets the shares": Bug(
        Pairs, "apply", lambda real, pairs, changes: None, ("a standby has the leader's state",), "machines"
    ),
    "a mover that wakes goes on with its old share": Bug(
        MoverCore,
        "adopt",
        lambda real, core, orders, now_s, **options: real(core, replace(orders, incarnation=""), now_s, **options),
        ("movers share a link's budget",),
        "machines freeze_pair",
    ),
    "a mover that is lost keeps its chunks": Bug(
        Rosters, "remove_silent", lambda real, rosters, now_s: None, ("a lost mover is replaced",), "machines crash"
    ),
}
