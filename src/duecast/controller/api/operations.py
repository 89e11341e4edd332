"""Every operation of the API. The routes, the roles and the OpenAPI document are all made from this table."""

import asyncio
import math
import uuid
from bisect import bisect_left
from collections.abc import AsyncIterator, Awaitable, Callable, Generator
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from duecast.controller import timing
from duecast.controller.api import hashing
from duecast.controller.api.calls import Call, Operation
from duecast.controller.leadership import Leadership
from duecast.controller.state_machine import Core
from duecast.controller.state_machine.tasks import Task
from duecast.model import api
from duecast.model.errors import Denied, Unavailable
from duecast.model.protocol import LINGER_S, EventPage, Verification

Decision = Callable[[Core, Call, float], object]
Handler = Callable[[Leadership, Call], Awaitable[bytes]]
Limit = Annotated[int, Meta(ge=1, le=1000)]

_DATASETS_PER_TURN = 2000
_CONFIRM_STEP_S = 0.01
_PUT_OFF_STEP_S = 0.1


class RequestFilter(Struct, frozen=True, forbid_unknown_fields=True):
    # UNSET and not None, or the text `null` would be read as no filter.
    state: Literal[api.RequestState, "at_risk", "will_miss"] | UnsetType = UNSET
    dataset: api.Text | UnsetType = UNSET
    label: Annotated[str, Meta(max_length=320, description="Written name, or name=value.")] | UnsetType = UNSET
    after: Annotated[api.Text, Meta(description="The `next` of the page before.")] | UnsetType = UNSET
    limit: Limit = 100


class DatasetFilter(Struct, frozen=True, forbid_unknown_fields=True):
    after: Annotated[api.Text, Meta(description="The id of the last dataset of the page before.")] = ""
    limit: Annotated[Limit, Meta(description="Without it, all are listed.")] | UnsetType = UNSET


class EventFilter(Struct, frozen=True, forbid_unknown_fields=True):
    after: Annotated[int, Meta(ge=0, le=2**53)] = 0
    limit: Limit = 500
    linger: Annotated[bool, Meta(description="If there is none yet, wait half a second for one.")] = False
    since_s: Annotated[float, Meta(ge=0, le=10**11, description="Skip those before this Unix time.")] = 0


def _encoded(decide: Decision, call: Call, core: Core, now_s: float) -> Task[bytes]:
    """The answer is encoded in the caller's own turn, which is then charged for it."""
    outcome = decide(core, call, now_s)
    return msgspec.json.encode((yield from outcome) if isinstance(outcome, Generator) else outcome)


def _decided(decide: Decision) -> Handler:
    async def handle(leadership: Leadership, call: Call) -> bytes:
        return await leadership.scheduler.ask(call.token.name, partial(_encoded, decide, call), same_as=call.same_as)

    return handle


def _decided_once(decide: Decision, *, slow: bool = False) -> Handler:
    """For the commands whose keys the core does not keep itself."""

    async def handle(leadership: Leadership, call: Call) -> bytes:
        def once(core: Core, now_s: float) -> Task[bytes]:
            command = _encoded(decide, call, core, now_s)
            if call.key is None:
                return command
            return leadership.receipts.once(call.token.name, call.key, call.fingerprint, command)

        return await leadership.scheduler.ask(call.token.name, once, same_as=call.same_as, slow=slow)

    return handle


def _submit(core: Core, call: Call, now_s: float) -> Task[api.RequestView]:
    return core.submit_task(call.given, call.key or uuid.uuid4().hex, call.caller, now_s)


def _list_requests(core: Core, call: Call, now_s: float) -> api.RequestPage:
    return core.requests(now_s, tenant=call.token.tenant, **msgspec.to_builtins(call.given))


async def _list_datasets(leadership: Leadership, call: Call) -> bytes:
    """A long list is made in several turns, so that other callers are answered in between."""
    after, limit, parts = call.given.after, call.given.limit or _DATASETS_PER_TURN, []

    def page(core: Core, _now_s: float) -> list[api.DatasetView]:
        return core.datasets(call.token.tenant, after, limit)

    async with _as_one_decision():
        while views := await leadership.scheduler.ask(call.token.name, page):
            parts.append(msgspec.json.encode(views)[1:-1])
            after = views[-1].dataset.id
            if call.given.limit or len(views) < limit:
                break
    return b"[%s]" % b",".join(parts)


def _cancel(core: Core, call: Call, now_s: float) -> api.RequestView:
    view = core.request(call.path["id"], now_s)
    if call.token.role != "admin" and view.caller.tenant != call.token.tenant:
        raise Denied(f"{view.id} belongs to the tenant {view.caller.tenant!r}")
    return core.cancel(view.id, call.caller, now_s)


@asynccontextmanager
async def _as_one_decision() -> AsyncIterator[None]:
    """A call that takes several turns has no more time than one that takes one."""
    try:
        async with asyncio.timeout(timing.DECISION_S):
            yield
    except TimeoutError:
        raise Unavailable("it was not confirmed in time; the outcome is unknown") from None


async def _get_request(leadership: Leadership, call: Call) -> bytes:
    """An answer waits for the ledger. If its deadline check passes meanwhile it would hide a miss, so it is redone."""
    deadline_check_s = leadership.cluster.settings.deadline_check_s

    def look(core: Core, now_s: float) -> tuple[bytes, float]:
        view = core.request(call.path["id"], now_s)
        unwarned = any(each.state in ("on_track", "at_risk") for each in view.destinations)
        return msgspec.json.encode(view), (view.promised or view.deadline).timestamp() if unwarned else math.inf

    def look_again(core: Core, now_s: float) -> bytes | None:
        core.tick(now_s)
        return None if core.deadline_check_is_put_off(call.path["id"]) else look(core, now_s)[0]

    async with _as_one_decision():
        answer, promised_s = await leadership.scheduler.ask(call.token.name, look)
        if leadership.clock.now_s() < promised_s - deadline_check_s:
            return answer
        while not (later := await leadership.scheduler.ask(call.token.name, look_again)):
            await asyncio.sleep(_PUT_OFF_STEP_S)
        return later


async def _declare(leadership: Leadership, call: Call) -> bytes | None:
    """Draining a busy site can take longer than a call may. With a key, the caller is told to ask again meanwhile."""
    change: api.CapacityChange = call.given
    declare = _decided_once(lambda core, _, now_s: core.declare_task(change, call.caller, now_s), slow=True)
    unconfirmed = partial(
        leadership.scheduler.ask, call.token.name, lambda core, now_s: core.awaits_confirmation(change, now_s)
    )

    async def work() -> bytes:
        """A lower rate is answered once it is in force: its orders would die with a leader that failed just now."""
        answer = await declare(leadership, call)
        while msgspec.json.decode(answer, type=api.CapacityAnswer).applied and await unconfirmed():
            await asyncio.sleep(_CONFIRM_STEP_S)
        return answer

    if call.same_as and (change.dry_run or not change.failure):
        return await leadership.jobs.outcome(call.token.name, call.same_as, work, keep=True, linger_s=timing.QUEUE_S)
    async with _as_one_decision():
        return await work()


async def _status(leadership: Leadership, call: Call) -> bytes:
    named = _decided(lambda core, _, now_s: msgspec.structs.replace(core.status(now_s), leader=leadership.name))
    return await named(leadership, call)


async def events_after(leadership: Leadership, who: str, wanted: EventFilter) -> EventPage:
    """A warning must not wait behind a backlog of the reader's own token, so those who follow have their own lane."""
    if wanted.linger:
        with suppress(TimeoutError):
            async with asyncio.timeout(LINGER_S):
                await leadership.commits.wait_for_event(wanted.after)
        if not wanted.since_s and (events := leadership.commits.released_after(wanted.after, wanted.limit)):
            return EventPage(events, events[-1].number)
        who = f"{who}, following"
    return await leadership.scheduler.ask(
        who, lambda core, _: _event_page(core, wanted, leadership.commits.newest_event)
    )


def _event_page(core: Core, wanted: EventFilter, newest: int) -> EventPage:
    def next_is_recent(after: int) -> bool:
        return all(event.at_s >= wanted.since_s for event in core.events(after, 1))

    skipped = bisect_left(range(newest), True, key=next_is_recent) if wanted.since_s else 0
    events = core.events(after := max(wanted.after, skipped), wanted.limit)
    return EventPage(tuple(events), events[-1].number if events else after)


async def _events(leadership: Leadership, call: Call) -> bytes:
    return msgspec.json.encode(await events_after(leadership, call.token.name, call.given))


_REPLICA = "/v1/datasets/{dataset}/replicas/{site}"

# fmt: off
OPERATIONS = (
    Operation(
        "submit", "POST", "/v1/requests", "submitter", "Ask for a copy. A refusal is an answer, not an error.",
        _decided(_submit),
        api.RequestView, body=api.Submission,
    ),
    Operation(
        "quote", "POST", "/v1/quotes", "viewer", "Ask whether a copy would fit. Books nothing.",
        _decided(lambda core, call, now_s: core.quote_task(call.given, call.caller, now_s)),
        api.Quote, body=api.Question,
    ),
    Operation(
        "list_requests", "GET", "/v1/requests", "viewer", "List requests, a page at a time.",
        _decided(_list_requests),
        api.RequestPage, query=RequestFilter,
    ),
    Operation(
        "get_request", "GET", "/v1/requests/{id}", "viewer", "Show a request and each of its destinations.",
        _get_request,
        api.RequestView,
    ),
    Operation(
        "cancel", "POST", "/v1/requests/{id}/cancel", "submitter", "Cancel a request of one's own tenant.",
        _decided_once(_cancel),
        api.RequestView,
    ),
    Operation(
        "publish", "POST", "/v1/datasets", "submitter", "Hash a file or a folder at a site, and make it a dataset.",
        hashing.publish,
        api.DatasetView, body=api.Publication, slow=True,
    ),
    Operation(
        "list_datasets", "GET", "/v1/datasets", "viewer", "List the datasets and their replicas.",
        _list_datasets,
        list[api.DatasetView], query=DatasetFilter,
    ),
    Operation(
        "get_dataset", "GET", "/v1/datasets/{dataset}", "viewer", "Show a dataset, by its name or its id.",
        _decided(lambda core, call, _now_s: core.dataset(call.path["dataset"], call.token.tenant)),
        api.DatasetView,
    ),
    Operation(
        "remove_replica", "DELETE", _REPLICA, "admin", "Delete a replica that no promise relies on.",
        _decided_once(
            lambda core, call, now_s: core.remove_replica(call.path["dataset"], call.path["site"], call.caller, now_s)
        ),
        None,
    ),
    Operation(
        "verify", "POST", f"{_REPLICA}/verify", "submitter", "Hash a replica afresh.",
        hashing.verify,
        Verification, slow=True,
    ),
    Operation(
        "declare", "POST", "/v1/capacity", "admin", "Declare the rate of a link, or of all the links of a site.",
        _declare,
        api.CapacityAnswer, body=api.CapacityChange, slow=True,
    ),
    Operation(
        "status", "GET", "/v1/status", "viewer", "Show the sites, the links, and how safe the promises are.",
        _status,
        api.Status,
    ),
    Operation(
        "timetable", "GET", "/v1/timetable", "viewer", "Show how full each link is booked over time.",
        _decided(lambda core, _call, now_s: core.timetable(now_s)),
        api.TimetableView,
    ),
    Operation(
        "events", "GET", "/v1/events", "viewer", "List events in order, a page at a time.",
        _events,
        EventPage, query=EventFilter,
    ),
)
# fmt: on
