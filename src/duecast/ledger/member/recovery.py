"""The operator's way out when members are gone for good, and the rest would wait for them for ever."""

import asyncio

from duecast.config import Cluster
from duecast.ledger.etcd import Etcd
from duecast.ledger.member.peers import POLL_S, Peers
from duecast.ledger.member.rules import Running, Survey, Waiting, furthest, logs_of_waiting
from duecast.ledger.member.store import Store
from duecast.model.errors import Conflict, Unavailable

_RECOVERY_S = 60.0


async def force_recovery(cluster: Cluster, name: str) -> None:
    """Makes this machine's waiting member the whole ledger. Writes that only the absent members hold are lost."""
    order = Store(cluster, name).recovery_order
    async with Etcd(cluster, "ledger", name) as etcd, Peers(cluster, name, etcd) as peers:
        survey = await peers.survey()
        if await peers.have_quorum(survey):
            raise Conflict("the ledger has a quorum, and needs no recovery")
        _check(name, survey)
        if not order.parent.is_dir():
            raise Conflict(f"{order.parent} does not exist; run this on the machine of {name}")
        order.touch()
        try:
            async with asyncio.timeout(_RECOVERY_S):
                while not await peers.have_quorum(await peers.survey()):
                    await asyncio.sleep(POLL_S)
        except TimeoutError:
            raise Unavailable(f"{name} has not recovered within {_RECOVERY_S:.0f} s; its log says why") from None
        finally:
            order.unlink(missing_ok=True)


def _check(name: str, survey: Survey) -> None:
    if running := sorted(other for other, state in survey.items() if isinstance(state, Running)):
        raise Conflict(f"restart `duecast ledger` on {', '.join(running)} first, so that the logs can be compared")
    if not isinstance(survey[name], Waiting):
        raise Conflict(f"start `duecast ledger {name}` first")
    able = {other: state for other, state in survey.items() if isinstance(state, Waiting) and not state.removed}
    logs = logs_of_waiting(able)
    if not (best := furthest(able)):
        raise Conflict("no member that answers has any data that it can run on")
    if logs.get(name) != logs[best]:
        raise Conflict(f"{best} has a further log than {name}; recover there")
