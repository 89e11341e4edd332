"""Makes the commands besides `submit` happen once for each idempotency key, across failovers too.

A client races controllers, so a copy of a command can turn up late. Without a receipt, a late copy of "this link is
back" would undo a newer "this link is cut".
"""

from collections.abc import Callable, Mapping

import msgspec

from duecast.controller.state_machine.tasks import WAIT, Task
from duecast.model.errors import Conflict, NotFound
from duecast.model.fair_share import FairShare
from duecast.model.protocol import KEY_HEADER

PREFIX = "receipt/"
KEPT = 4096
"""How many small receipts are kept. Tokens share them fairly, and a large receipt counts as several."""
RECEIPT_BYTES = 4096
_REFUSALS = {kind.__name__: kind for kind in (Conflict, NotFound)}
"""These depend on the state, so they are kept too: a late copy must not do what the caller was told was not done."""


class _Receipt(msgspec.Struct, array_like=True, gc=False):
    number: int
    fingerprint: str
    answer: bytes
    refusal: str | None = None


class Receipts:
    def __init__(self, saved: Mapping[str, bytes], save: Callable[[str, bytes | None], None]) -> None:
        found = {key: msgspec.msgpack.decode(saved[key], type=_Receipt) for key in saved if key.startswith(PREFIX)}
        self._receipts: dict[str, _Receipt] = {}
        self._running: set[str] = set()
        self._number = max((receipt.number for receipt in found.values()), default=0)
        self._save, self._share = save, FairShare[str](KEPT)
        for ledger_key, receipt in sorted(found.items(), key=lambda item: item[1].number):
            self._keep(ledger_key, receipt)

    def _keep(self, ledger_key: str, receipt: _Receipt) -> None:
        self._receipts[ledger_key] = receipt
        for oldest in self._share.put(ledger_key.split("/")[1], ledger_key, 1 + len(receipt.answer) // RECEIPT_BYTES):
            del self._receipts[oldest]
            self._save(oldest, None)

    def once(self, who: str, key: str, fingerprint: str, command: Task[bytes]) -> Task[bytes]:
        """The command's answer, or the one that it gave before."""
        ledger_key = f"{PREFIX}{who}/{key}"
        while ledger_key in self._running:
            yield WAIT
        if (receipt := self._receipts.get(ledger_key)) is None:
            self._running.add(ledger_key)
            try:
                answer, refusal = (yield from command), None
            except (Conflict, NotFound) as error:
                answer, refusal = str(error).encode(), type(error).__name__
            finally:
                self._running.remove(ledger_key)
            self._number += 1
            receipt = _Receipt(self._number, fingerprint, answer, refusal)
            self._save(ledger_key, msgspec.msgpack.encode(receipt))
            self._keep(ledger_key, receipt)
        if receipt.fingerprint != fingerprint:
            raise Conflict(f"{KEY_HEADER}: {key!r} was used for a different call")
        if receipt.refusal:
            raise _REFUSALS[receipt.refusal](receipt.answer.decode())
        return receipt.answer
