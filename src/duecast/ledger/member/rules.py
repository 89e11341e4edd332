"""When a member may stop, start and be removed. Pure decisions.

No member can tell from its own disk whether that disk is old, and Raft is unsafe if an old disk votes. So a member that
has stopped never votes under its old identity beside another. The rules lose no committed write as long as only one
disk at a time is lost or goes back, whatever else crashes or is cut off.

**With a quorum,** a member that starts leaves the others, and joins them again as a learner. It keeps its old log until
it has caught up. The leader removes a member that has long been absent, down to two voters.

**Without a quorum,** the members *recover*: they stop, and the one with the furthest log becomes the only voter, in a
later term than any before. Controllers are shut out until a second has joined it. That log must hold every committed
write, which is certain in two cases:

* *Every member is there.* A committed write is on two disks or more, so one of them still has it.
* *The furthest log's voters are settled, and every quorum of them includes two that are there.* Settled means that
  they had all applied that membership, so no earlier one can commit, and that the log has no later change of voters.
  Any write since, and any such change, is then on two disks that are there, and so in the furthest log.

So two voters recover by themselves without the member that they have removed, and four or five can miss one. Three
can miss none: the absent one and the old disk may have been the only two with a write.

A recovery changes the voters without a quorum, and so leaves no trace in the others' logs. Their *votes* are that
trace. The candidate announces a ballot, and goes ahead once all whom it counts on have saved a vote for it. A member
that has voted counts as absent for any other ballot, until it has a newer log or every member is there.

tests/ledger/member/test_model.py searches these rules for a lost write, and journal/ledger-healing.md has the reasons.
"""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

TERM_LEAP = 1_000_000
"""A recovery raises Raft's term by more than elections ever will, so that no earlier log can count as further."""
MIN_VOTERS = 2
REMOVAL_S = 10.0
"""How long a member must be silent to be removed. If it was only cut off, it counts again once it has rejoined."""
STOPPED_REMOVAL_S = 1.0
"""The same for a voter whose machine refuses connections. It has stopped, and would have to rejoin anyway."""


class LogEnd(Struct, frozen=True, order=True):
    """The last entry of a raft log. It orders logs as raft's elections do."""

    term: int
    index: int


class Ballot(Struct, frozen=True):
    """One attempt at a recovery."""

    candidate: str
    term: int


class Waiting(Struct, frozen=True):
    """A member whose supervisor is up and whose etcd is not."""

    log_end: LogEnd | None
    settled: frozenset[str] | None = None
    """The voters at the end of its log, if they are settled."""
    vote: Ballot | None = None
    """The last ballot of another that it has voted for since it had this log."""
    ballot: Ballot | None = None
    """Its own, while it is a candidate."""
    removed: bool = False
    """Its log ends with it no longer a voter, so its etcd cannot run on that log."""


class Listed(Struct, frozen=True):
    member_id: int
    peer_url: str
    votes: bool
    has_run: bool


class Running(Struct, frozen=True):
    """A member whose etcd is up, with what it knows of the membership."""

    members: Mapping[str, Listed]

    @property
    def voters(self) -> frozenset[str]:
        return frozenset(name for name, member in self.members.items() if member.votes)

    @property
    def voter_ids(self) -> frozenset[int]:
        return frozenset(member.member_id for member in self.members.values() if member.votes)

    def awaits_founder(self, name: str) -> bool:
        """A voter that has never run has made no promise that it could have forgotten."""
        return name in self.voters and not self.members[name].has_run


Survey = Mapping[str, Waiting | Running | None]
"""Every member by name, and None for one that does not answer."""


class Verdict(Struct, frozen=True):
    """What a waiting member does next. After any step but `stand` and `recover` it has no ballot of its own."""

    step: Literal["found", "wait", "stand", "vote", "recover"]
    reason: str
    ballot: Ballot | None = None


def quorum(voters: int) -> int:
    return voters // 2 + 1


def decide(name: str, survey: Survey, *, bootstrap: bool, used_term: int = 0) -> Verdict:
    """For a waiting member that has no quorum to join. `used_term` is that of its last ballot, never to be reused."""
    waiting = {other: state for other, state in survey.items() if isinstance(state, Waiting)}
    running = [state for state in survey.values() if isinstance(state, Running)]
    logs, everyone = logs_of_waiting(survey), frozenset(survey)
    if not logs and None not in survey.values():
        if bootstrap and all(state.awaits_founder(name) for state in running):
            return Verdict("found", "the ledger is new")
        if not running:
            return Verdict("wait", "no member has any data; a new ledger needs --bootstrap")
    if not (candidate := furthest(survey)):
        return Verdict("wait", _lacking(survey, everyone) or "no member's log can be run; see `duecast force-recovery`")
    ballot, voters = waiting[candidate].ballot, waiting[candidate].settled
    attending = everyone
    if waiting.keys() != everyone or len(logs) < quorum(len(everyone)):
        attending = frozenset(
            other for other in voters or () if other in waiting and waiting[other].vote in (None, ballot)
        )
        if not voters or len(voters - attending) > quorum(len(voters)) - 2 or len(attending - logs.keys()) > 1:
            unsure = "most disks are lost; see `duecast force-recovery`"
            return Verdict("wait", _lacking(survey, everyone) or unsure)
    rivals = (state.vote.term for state in waiting.values() if state.vote and state.vote != ballot)
    least_term = max([*rivals, *(end.term for end in logs.values())]) + TERM_LEAP
    if name != candidate:
        if ballot and ballot.term >= least_term and name in attending:
            return Verdict("vote", f"{candidate} has the furthest log, and is to recover the ledger", ballot)
        return Verdict("wait", f"{candidate} has the furthest log, and is to recover the ledger")
    if ballot is None or ballot.term < least_term:
        ballot = Ballot(name, max(least_term, used_term + 1))
    elif all(waiting[other].vote == ballot for other in attending - {name}):
        return Verdict("recover", "this member's log has every committed write", ballot)
    return Verdict("stand", "this member has the furthest log, and asks for the others' votes", ballot)


def _lacking(survey: Survey, everyone: frozenset[str]) -> str | None:
    if absent := sorted(other for other in everyone if survey[other] is None):
        return f"no word from {', '.join(absent)}, which may hold writes that no other member has"
    if running := sorted(other for other in everyone if isinstance(survey[other], Running)):
        return f"{', '.join(running)} must find a quorum, or stop"
    return None


def must_stop(name: str, survey: Survey) -> bool:
    """For a running voter that has no quorum: whether only a recovery can bring one back.

    While an absent voter's return would restore the quorum, and a recovery could not do without it, it runs on.
    """
    if not isinstance(view := survey[name], Running):
        return False
    absent, gone = 0, 0
    for voter in view.voters:
        match survey.get(voter):
            case None:
                absent += 1
            case Waiting(log_end=log_end):
                gone += bool(log_end) or not view.awaits_founder(voter)
            case Running(members=members):
                gone += voter not in members or members[voter].member_id != view.members[voter].member_id
    needed = quorum(len(view.voters))
    spare = len(view.voters) - needed
    return gone > spare or (gone > 0 and gone + absent > spare and absent <= needed - 2)


def are_agreed(name: str, survey: Survey) -> bool:
    """Whether all of this member's voters run with the same voters. One more commit then makes those settled."""
    if not isinstance(view := survey[name], Running) or name not in view.voters:
        return False
    return all(
        isinstance(state := survey.get(each), Running) and state.voter_ids == view.voter_ids for each in view.voters
    )


def majority_runs(survey: Survey) -> bool:
    """Whether it is worth trying a write. Where the running members disagree on a majority, the smallest counts."""
    majorities = [quorum(len(state.voters)) for state in survey.values() if isinstance(state, Running)]
    return any(len(majorities) >= majority for majority in majorities)


def logs_of_waiting(survey: Survey) -> dict[str, LogEnd]:
    return {name: state.log_end for name, state in survey.items() if isinstance(state, Waiting) and state.log_end}


def furthest(survey: Survey) -> str | None:
    """A waiting member than which none has a further log, and that can run on it."""
    logs = logs_of_waiting(survey)
    able = {name: state for name, state in survey.items() if isinstance(state, Waiting) and not state.removed}
    longest = sorted(name for name in able.keys() & logs.keys() if logs[name] == max(logs.values()))
    return min(longest, key=lambda name: able[name].settled is None, default=None)
