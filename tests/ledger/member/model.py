"""The members' rules around a small Raft, played in random order.

    python -m tests.ledger.member.model MEMBERS FIRST_SEED END_SEED

As in etcd, a change of membership takes effect when it is applied, which may be long after it is committed. A survey's
answers come at different times. Links are cut pair by pair, and the leader may remove anyone at any time. One disk at
a time is emptied, or goes back to any earlier state of its own.
"""

import random
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import lru_cache
from itertools import count
from typing import Literal, NamedTuple

from duecast.ledger.member import rules
from duecast.ledger.member.rules import Ballot, Listed, LogEnd, Running, Waiting, quorum


class Entry(NamedTuple):
    term: int
    kind: Literal["write", "nothing", "shut", "open", "voter", "learner", "remove"]
    number: int = 0
    """Of the write, or the identity of the member."""
    name: str = ""


Log = tuple[Entry, ...]


@lru_cache(1024)
def view_of(log: Log) -> Running:
    members: dict[str, Listed] = {}
    for entry in log:
        if entry.kind in ("voter", "learner"):
            members[entry.name] = Listed(entry.number, "", entry.kind == "voter", True)
        elif entry.kind == "remove":
            del members[entry.name]
    return Running(members)


def end_of(log: Log) -> LogEnd:
    return LogEnd(log[-1].term, len(log)) if log else LogEnd(0, 0)


def is_shut(log: Log) -> bool:
    return next((entry.kind == "shut" for entry in reversed(log) if entry.kind in ("shut", "open")), False)


@dataclass(frozen=True)
class Disk:
    identity: int = 0
    log: Log = ()
    term: int = 0
    settled: tuple[Running, int] | None = None
    vote: Ballot | None = None
    aside: "Disk | None" = None


@dataclass(eq=False)
class Member:
    name: str
    disk: Disk
    state: Literal["off", "waiting", "running"] = "running"
    committed: int = 0
    applied: int = 0
    matched: dict[int, int] | None = None
    """For each identity, how much of this one's log it has. None unless this one leads."""
    ballot: Ballot | None = None
    used_term: int = 0
    survey: dict[str, Waiting | Running | None] = field(default_factory=dict)
    agreed: tuple[Running, int] | None = None
    """A view that all of its voters had, and the length that the log must pass to show a commit after that."""
    backups: list[Disk] = field(default_factory=list)
    view: Running = field(init=False)
    removed: set[int] = field(init=False)

    def apply(self, committed: int) -> None:
        self.committed = self.applied = committed
        self.view = view_of(self.disk.log[:committed])
        self.removed = {entry.number for entry in self.disk.log[:committed] if entry.kind == "remove"}

    def votes_in(self, view: Running) -> bool:
        return self.disk.identity in view.voter_ids

    def waiting(self) -> Waiting:
        disk, settled = self.disk, None
        if disk.settled and not any(
            entry.kind == "voter" or (entry.kind == "remove" and entry.number in disk.settled[0].voter_ids)
            for entry in disk.log[disk.settled[1] :]
        ):
            settled = disk.settled[0].voters
        end = end_of(disk.log) if disk.log else None
        return Waiting(end, settled, disk.vote, self.ballot, bool(end) and not self.votes_in(view_of(disk.log)))

    def stop(self, state: Literal["off", "waiting"]) -> None:
        if aside := self.disk.aside:
            self.disk = replace(self.disk, aside=None) if self.votes_in(view_of(self.disk.log)) else aside
        self.state, self.matched, self.ballot, self.agreed, self.survey = state, None, None, None, {}
        self.used_term = 0 if state == "off" else self.used_term


class World:
    def __init__(self, size: int, seed: int) -> None:
        self._chance, self._numbers, names = random.Random(seed), count(100), "abcde"[:size]
        log = tuple(Entry(1, "voter", number, name) for number, name in enumerate(names, 1))
        self._members = [Member(each.name, Disk(each.number, log, 1)) for each in log]
        for member in self._members:
            member.apply(size)
        self._cut: set[frozenset[Member]] = set()
        self._victim: tuple[Member, int] | None = None
        """Whose disk has gone back and has not been replaced by catching up, and a number drawn at that time."""
        self.acknowledged: set[int] = set()
        self.seen: Counter[str] = Counter()

    def play(self, rounds: int = 40) -> None:
        for _ in range(rounds):
            for _ in range(self._chance.choice([1, 1, 2])):
                self._fault(self._chance.choice(self._members))
            self._steps(self._chance.choice([3, 10, 30, 100, 200]) * len(self._members))
        self._cut.clear()
        for member in self._members:
            member.state = "waiting" if member.state == "off" else member.state
        self._steps(100)
        before = len(self.acknowledged)
        for _ in range(200):
            self._steps(100)
            if len(self.acknowledged) > before:
                return
        furthest = max(self._members, key=lambda each: end_of(each.disk.log))
        assert furthest.waiting().removed, "the ledger is stuck although every member is there"
        self.seen["left to the operator"] += 1

    def _fault(self, member: Member) -> None:
        member.backups.append(member.disk)
        others = [frozenset((member, other)) for other in self._members if other is not member]
        match self._chance.choice(["kill", "restart", "disk", "disk", "isolate", "cut", "heal", "heal", "start"]):
            case "kill":
                member.stop("off")
            case "restart":
                member.stop("off")
                member.stop("waiting")
            case "disk" if not self._victim or self._victim[0] is member:
                member.disk = self._chance.choice([Disk(), *member.backups, *member.backups[-3:]])
                member.stop("off")
                member.stop("waiting")
                self._victim = member, next(self._numbers)
            case "isolate":
                self._cut = set(others)
            case "cut":
                self._cut.add(self._chance.choice(others))
            case "heal":
                self._cut.clear()
        for each in self._members:
            if each.state == "off" and self._chance.random() < 0.3:
                each.stop("waiting")

    def _steps(self, steps: int) -> None:
        kinds: list[Callable[[Member], None]] = [self._supervise, self._supervise, self._apply, self._lead, self._lead]
        # Some members, or some of their parts, are much slower than the rest.
        turns = [(kind, member) for kind in kinds for member in self._members]
        weights = [self._chance.choice([0.02, 1, 1, 1, 1]) for _ in turns]
        for kind, member in self._chance.choices(turns, weights, k=steps):
            if member.state == "running" or (member.state == "waiting" and kind == self._supervise):
                kind(member)

    def _reached(self, member: Member) -> list[Member]:
        return [each for each in self._members if each.state != "off" and {member, each} not in self._cut]

    def _followers(self, leader: Member) -> list[Member]:
        """Those that it sends to, and that listen. One that has applied its removal tells it to stop."""
        known = {listed.member_id for listed in leader.view.members.values()}
        found = [each for each in self._reached(leader) if each.state == "running" and each.disk.identity in known]
        if any(leader.disk.identity in each.removed for each in found):
            leader.stop("waiting")
            return []
        return found

    def _has_quorum(self, member: Member) -> bool:
        leaders = [each for each in self._reached(member) if each.matched is not None]
        return any(
            sum(one.votes_in(each.view) for one in followers) >= quorum(len(each.view.voters))
            for each in leaders
            if member in (followers := self._followers(each))
        )

    # Raft.

    def _apply(self, member: Member) -> None:
        if member.applied < member.committed:
            member.apply(member.committed)
        if member.votes_in(member.view):
            member.disk = replace(member.disk, aside=None)
            if self._victim and self._victim[0] is member and member.disk.identity > self._victim[1]:
                self._victim = None
        elif member.disk.identity in member.removed:
            member.stop("waiting")

    def _lead(self, member: Member) -> None:
        followers = self._followers(member)
        if member.matched is None:
            if followers and not self._has_quorum(member):
                self._campaign(member, followers)
        elif any(each.disk.term > member.disk.term for each in followers):
            member.matched = None
        elif followers:
            self._propose(member)
            for follower in (each for each in followers if each is member or self._chance.random() < 0.7):
                follower.disk = replace(follower.disk, log=member.disk.log, term=member.disk.term)
                follower.committed = max(follower.committed, member.committed)
                follower.matched = follower.matched if follower is member else None
                member.matched[follower.disk.identity] = len(member.disk.log)
            self._commit(member, member.matched)

    def _campaign(self, member: Member, reached: list[Member]) -> None:
        if member.applied == member.committed and member.votes_in(view := member.view):
            ayes = [
                each for each in reached if each.votes_in(view) and end_of(each.disk.log) <= end_of(member.disk.log)
            ]
            if len(ayes) >= quorum(len(view.voters)):
                term = max(each.disk.term for each in ayes) + 1
                for each in ayes:
                    each.disk, each.matched = replace(each.disk, term=term), None
                member.matched = {}
                self._append(member, "nothing")

    def _append(self, leader: Member, *rest: object) -> None:
        leader.disk = replace(leader.disk, log=(*leader.disk.log, Entry(leader.disk.term, *rest)))  # type: ignore[arg-type]

    def _propose(self, leader: Member) -> None:
        log, view, other = leader.disk.log, leader.view, self._chance.choice(self._members)
        listed, is_there = view.members.get(other.name), other in self._reached(leader)
        if leader.applied < len(log):
            return None
        if listed and other is not leader and (other.state == "waiting" or not is_there):
            is_new = not listed.votes and is_there and self._chance.random() < 0.9
            if is_new:
                return self._join(other, listed)
            if (
                len(view.voters - {other.name}) >= min(rules.MIN_VOTERS, len(view.voters))
                and self._chance.random() < 0.5
            ):
                return self._append(leader, "remove", listed.member_id, other.name)
        elif not listed and is_there and other.state == "waiting" and len(view.members) == len(view.voters):
            return self._append(leader, "learner", next(self._numbers), other.name)
        elif listed and not listed.votes and other.disk.identity == listed.member_id and other.applied == len(log):
            return self._append(leader, "voter", listed.member_id, other.name)
        if is_shut(log):
            if leader.disk.settled and leader.disk.settled[0].voters == view.voters and len(view.voters) > 1:
                self._append(leader, "open")
        elif self._chance.random() < 0.15:
            self._append(leader, "write", next(self._numbers))
        return None

    def _join(self, member: Member, listed: Listed) -> None:
        if listed.member_id > member.disk.identity and not self.seen[f"ran {listed.member_id}"]:
            self.seen[f"ran {listed.member_id}"] += 1
            member.disk = Disk(listed.member_id, aside=member.disk)
            member.state, member.ballot, member.survey = "running", None, {}
            member.apply(0)

    def _commit(self, leader: Member, matched: dict[int, int]) -> None:
        lengths = sorted((matched.get(each, 0) for each in leader.view.voter_ids), reverse=True)
        length, log = lengths[quorum(len(lengths)) - 1], leader.disk.log
        if length > leader.committed and log[length - 1].term == leader.disk.term:
            writes = {entry.number for entry in log[:length] if entry.kind == "write"}
            if log[length - 1].kind == "write":
                assert writes >= self.acknowledged, "a write was lost"
                assert len(lengths) > 1, "a write is on one disk"
                self.acknowledged = writes
            leader.committed = length

    # The supervisor.

    def _supervise(self, member: Member) -> None:
        """Gets some more answers for its survey, and acts once it has them all."""
        reached = self._reached(member)
        for other in (each for each in self._members if each.name not in member.survey):
            if self._chance.random() < 0.8:
                state = other.view if other.state == "running" else other.waiting()
                member.survey[other.name] = state if other in reached else None
        if len(member.survey) == len(self._members):
            survey, member.survey = member.survey, {}
            (self._while_running if member.state == "running" else self._while_waiting)(member, survey)

    def _while_running(self, member: Member, survey: rules.Survey) -> None:
        if not self._has_quorum(member):
            if member.state == "running" and (member.disk.aside or rules.must_stop(member.name, survey)):
                member.stop("waiting")
        elif member.agreed and member.agreed[0] == member.view:
            if member.applied > member.agreed[1]:
                member.disk = replace(member.disk, settled=(member.view, member.applied))
        elif rules.are_agreed(member.name, survey) and survey[member.name] == member.view:
            for leader in (each for each in self._reached(member) if each.matched is not None):
                member.agreed = member.view, len(leader.disk.log)
                self._append(leader, "nothing")

    def _while_waiting(self, member: Member, survey: rules.Survey) -> None:
        survey = {**survey, member.name: member.waiting()}
        verdict = rules.decide(member.name, survey, bootstrap=False, used_term=member.used_term)
        member.ballot = verdict.ballot if verdict.step == "stand" else None
        member.used_term = member.ballot.term if member.ballot else member.used_term
        if verdict.step == "vote":
            member.disk = replace(member.disk, vote=verdict.ballot)
            member.backups.append(member.disk)
        elif verdict.step == "recover" and verdict.ballot:
            log, term = member.disk.log, verdict.ballot.term
            assert {entry.number for entry in log if entry.kind == "write"} >= self.acknowledged, "a write was lost"
            self.seen["recoveries without a member" if None in survey.values() else "recoveries"] += 1
            others = (each for each in view_of(log).members.items() if each[0] != member.name)
            log += Entry(term, "shut"), *(Entry(term, "remove", listed.member_id, name) for name, listed in others)
            member.backups.append(member.disk)
            member.disk = replace(member.disk, log=log, term=term, vote=None)
            member.backups.append(member.disk)
            member.state = "running"
            member.apply(len(log))


def search(size: int, seeds: range) -> Counter[str]:
    seen: Counter[str] = Counter()
    for seed in seeds:
        world = World(size, seed)
        try:
            world.play()
        except AssertionError as error:
            raise AssertionError(f"with {size} members and seed {seed}, {error}") from None
        seen.update({key: times for key, times in world.seen.items() if not key.startswith("ran")})
        seen["writes"] += len(world.acknowledged)
    return seen


if __name__ == "__main__":
    print(dict(search(int(sys.argv[1]), range(int(sys.argv[2]), int(sys.argv[3])))))
