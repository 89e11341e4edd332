"""The daemon behind `duecast ledger`: waits until its etcd may start (see rules.py), runs it, and starts over."""

import asyncio
import logging
import time
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from duecast.config import Cluster
from duecast.ledger.etcd import Etcd
from duecast.ledger.layout import Keys
from duecast.ledger.member import process, wal
from duecast.ledger.member.peers import POLL_S, SHUT, Peers
from duecast.ledger.member.rules import (
    MIN_VOTERS,
    REMOVAL_S,
    STOPPED_REMOVAL_S,
    TERM_LEAP,
    Running,
    Survey,
    Waiting,
    are_agreed,
    decide,
    logs_of_waiting,
    must_stop,
)
from duecast.ledger.member.store import Settled, Store
from duecast.model.errors import Invalid, Unavailable
from duecast.net.tasks import first_to_end

_SHORT_RUN_S = 5.0
_MAX_SHORT_RUNS = 10
_WATCH_S = 0.5
_START_S = 20.0
"""An etcd that has just started shows an old membership while it replays its log, for at most this long."""

log = logging.getLogger(__name__)


async def run_member(cluster: Cluster, name: str, *, bootstrap: bool = False) -> None:
    """Runs until cancelled. `bootstrap` allows a new ledger, and only if every member is there and has no data."""
    store, program, short_runs = Store(cluster, name), process.find_etcd(), 0
    try:
        async with store.locked() as lock, Etcd(cluster, "ledger", name) as etcd, Peers(cluster, name, etcd) as peers:
            store.recovery_order.unlink(missing_ok=True)  # It was meant for another day.
            start = _Start(cluster, name, store, peers)
            while short_runs < _MAX_SHORT_RUNS:
                how = await start.wait_for_turn(bootstrap=bootstrap)
                started_s = time.monotonic()
                async with process.running(program, [*process.options(cluster, name), *how], lock) as child:
                    await first_to_end(_outlive(child), _Run(name, store, peers).watch())
                short_runs = short_runs + 1 if time.monotonic() - started_s < _SHORT_RUN_S else 0
                await asyncio.sleep(short_runs * POLL_S)
    except OSError as error:
        raise Invalid(f"ledger member {name}", str(error)) from None
    raise Unavailable(f"etcd has stopped {short_runs} times in a row just after starting; its own log says why")


async def _outlive(child: asyncio.subprocess.Process) -> None:
    log.warning("etcd has stopped", extra={"status": await child.wait()})


class _Run:
    """The time during which a member's etcd is up."""

    def __init__(self, name: str, store: Store, peers: Peers) -> None:
        self._name, self._store, self._peers = name, store, peers
        self._settled: frozenset[int] = frozenset()
        self._is_open = False
        """Controllers are known not to be shut out."""
        self._absent_s: dict[int, float] = {}
        """By identity, since one that has rejoined must not be removed for the absence of its former self."""

    async def watch(self) -> None:
        """Returns when etcd should stop."""
        if self._store.learning.exists():
            try:
                await self._peers.await_promotion()
            except Unavailable:
                log.warning("stopping: the quorum was lost before this member could vote")
                return
            await asyncio.to_thread(self._store.keep_what_was_learnt)
        started_s = looked_s = time.monotonic()
        while True:
            survey = await self._peers.survey()
            passed_s, looked_s = min(REMOVAL_S / 3, time.monotonic() - looked_s), time.monotonic()  # we may have paused
            listed = view.members if isinstance(view := survey[self._name], Running) else {}
            absent = (member.member_id for name, member in listed.items() if name in survey and not survey[name])
            self._absent_s = {each: self._absent_s.get(each, -passed_s) + passed_s for each in absent}
            has_started = self._settled or looked_s - started_s > _START_S
            if has_started and await self._has_lost_quorum(survey):
                log.warning("stopping: there is no quorum, and only a recovery can bring one back")
                return
            with suppress(Unavailable):
                await self._tend(survey)
            await asyncio.sleep(_WATCH_S if self._is_open else POLL_S)

    async def _has_lost_quorum(self, survey: Survey) -> bool:
        if not must_stop(self._name, survey) or await self._peers.can_write(through_own=True):
            return False
        return must_stop(self._name, await self._peers.survey())

    async def _tend(self, survey: Survey) -> None:
        if not isinstance(view := survey[self._name], Running):
            return None
        if are_agreed(self._name, survey):
            if view.voter_ids != self._settled:
                return await self._settle(view)
            if not self._is_open and len(view.voters) >= MIN_VOTERS:
                await self._peers.let_controllers_in()
                self._is_open = True
        return await self._remove_the_absent(view)

    async def _remove_the_absent(self, view: Running) -> None:
        """Only the leader does, since a member that it cannot reach is of no use to it."""
        for name, member in view.members.items():
            has_stopped = member.votes and member.has_run and name in self._peers.refusing
            absent_s = self._absent_s.get(member.member_id, 0.0)
            is_due = absent_s >= (STOPPED_REMOVAL_S if has_stopped else REMOVAL_S)
            if is_due and (len(view.voters) > MIN_VOTERS or not member.votes) and await self._peers.leads():
                if has_stopped and not await self._peers.still_refuses(name):
                    continue
                await self._peers.remove(member.member_id)
                log.warning("removed %s, which has been absent for %.0f s", name, absent_s)
                return

    async def _settle(self, view: Running) -> None:
        """The survey that showed agreement came first, so the write is committed by these voters alone."""
        index = await self._peers.applied_index()
        has_committed = len(view.voters) == 1 or await self._peers.can_write(through_own=True)
        if has_committed and (await self._peers.survey())[self._name] == view:
            await asyncio.to_thread(self._store.settle, Settled(view.voters, view.voter_ids, index))
            voters = ", ".join(sorted(view.voters))
            log.info("the voters are now %s" if self._settled else "caught up, and voting; the voters are %s", voters)
            self._settled = view.voter_ids
            await asyncio.sleep(_WATCH_S)  # so that the others have settled too before controllers are let in


class _Start:
    """The times during which a member's etcd is down."""

    def __init__(self, cluster: Cluster, name: str, store: Store, peers: Peers) -> None:
        self._cluster, self._name, self._store, self._peers = cluster, name, store, peers
        self._keys = Keys(cluster.file.ledger.prefix)
        self._said = ""
        self._survey: Survey = {}
        self._used_term = 0
        self._waiting = Waiting(None)

    async def wait_for_turn(self, *, bootstrap: bool) -> list[str]:
        """Returns the options with which etcd may start."""
        while True:
            self._waiting = await asyncio.to_thread(self._store.inspect)
            async with self._peers.announcing(lambda: self._waiting):
                how = await self._wait(bootstrap=bootstrap)
            try:
                return await self._rejoin() if how is None else how
            except Unavailable as error:
                self._say(f"could not join: {error}")
                await asyncio.sleep(POLL_S)

    async def _wait(self, *, bootstrap: bool) -> list[str] | None:
        """Returns None if there is a quorum to join."""
        while True:
            survey = self._survey = {**await self._peers.survey(), self._name: self._waiting}
            verdict = decide(self._name, survey, bootstrap=bootstrap, used_term=self._used_term)
            if verdict.step == "found":
                self._say(f"founding: {verdict.reason}")
                self._store.clear()
                return process.founding(self._cluster)
            if await self._peers.have_quorum(survey):
                return None
            if self._waiting.log_end and self._store.recovery_order.exists():
                return await self._force(survey)
            if verdict.step == "recover" and verdict.ballot:
                self._say(f"recovering: {verdict.reason}")
                if len(survey) < MIN_VOTERS:
                    return self._resume()
                return await self._recover(
                    verdict.ballot.term, {self._keys.leader: b"%s %d" % (SHUT, verdict.ballot.term)}
                )
            self._say(f"waiting: there is no quorum, and {verdict.reason}")
            ballot, vote = verdict.ballot if verdict.step == "stand" else None, self._waiting.vote
            if verdict.step == "vote" and verdict.ballot and verdict.ballot != vote:
                await asyncio.to_thread(self._store.vote, vote := verdict.ballot)
            self._waiting = replace(self._waiting, ballot=ballot, vote=vote)
            self._used_term = ballot.term if ballot else self._used_term
            await asyncio.sleep(POLL_S)

    async def _force(self, survey: Survey) -> list[str]:
        """On the operator's order. Controllers need not wait for a second voter, and learn that writes may be lost."""
        self._say("forcing a recovery: this member's log becomes the whole ledger")
        self._store.recovery_order.unlink()
        votes = (state.vote.term for state in survey.values() if isinstance(state, Waiting) and state.vote)
        term = max([*votes, *(end.term for end in logs_of_waiting(survey).values())]) + TERM_LEAP
        # A backup may be older than earlier recoveries, whose logs must never count as further than this one.
        term = max(term, int(time.time()) * TERM_LEAP)
        return await self._recover(term, {self._keys.leader: None, self._keys.forced: b"%d" % (time.time() * 1000)})

    async def _recover(self, term: int, puts: dict[str, bytes | None]) -> list[str]:
        assert self._store.log
        await asyncio.to_thread(wal.make_sole_voter, self._store.data, self._store.log, term, puts)
        self._store.forget_vote()
        return self._resume()

    def _resume(self) -> list[str]:
        """Should the log be gone after all, etcd must fail, and not found a ledger of its own."""
        return process.joining({self._name: process.url(self._peers.own.peer_address)})

    async def _rejoin(self) -> list[str]:
        self._say("joining as a learner: the others have a quorum")
        await self._peers.leave()
        peer_urls = await self._peers.enrol()
        await asyncio.to_thread(self._store.set_aside)
        return process.joining(peer_urls)

    def _say(self, sentence: str) -> None:
        if sentence != self._said:
            log.info(sentence, extra={"members": msgspec.to_builtins(self._survey)})
        self._said = sentence
