"""A destination raises a miss itself, since the controllers may all be down or cut off."""

import heapq
from collections.abc import Iterable, Mapping

from duecast.model.orders import Duty
from duecast.model.settings import Settings
from duecast.mover.state_machine.instructions import DeadlineCheck
from duecast.mover.state_machine.stock import Stock


class DeadlineChecks:
    def __init__(self, settings: Settings, stocks: Mapping[str, Stock]) -> None:
        self._lead_s, self._stocks = settings.deadline_check_s, stocks
        self._promises: list[tuple[float, str, str]] = []  # a heap of (promised_s, request, dataset)
        self.raised: dict[str, DeadlineCheck] = {}
        """By request, for as long as the orders name it."""

    def watch(self, duties: Iterable[Duty]) -> None:
        """These replace the earlier ones."""
        self._promises = [(at_s, request, duty.dataset.id) for duty in duties for request, at_s in duty.promises]
        heapq.heapify(self._promises)
        requests = {request for _, request, _ in self._promises}
        self.raised = {request: call for request, call in self.raised.items() if request in requests}

    def take(self, leader_s: float, *, starting: bool, fresh: bool) -> list[DeadlineCheck]:
        """Saved orders may be long out of date, so at a start a promise that is past waits a moment for newer ones.

        One whose replica is there waits until they come, since it was probably kept before the restart.
        """
        past, calls = [], []
        while self._promises and self._promises[0][0] - self._lead_s <= leader_s:
            promised_s, request, dataset = promise = heapq.heappop(self._promises)
            stock = self._stocks[dataset]
            if (starting and promised_s < leader_s) or (stock.landed and not fresh):
                past.append(promise)
            elif request not in stock.checked_for and request not in self.raised:
                lacking = stock.dataset.chunks - stock.held.bit_count()
                cause = f"{lacking} of {stock.dataset.chunks} chunks have not arrived" if lacking else "still landing"
                self.raised[request] = DeadlineCheck(request, dataset, promised_s, cause)
                calls.append(self.raised[request])
        for promise in past:
            heapq.heappush(self._promises, promise)
        return calls
