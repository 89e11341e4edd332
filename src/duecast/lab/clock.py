"""The scenario's time, laid over the machine's."""

import asyncio
import math
import time
from collections.abc import Callable
from datetime import datetime

from duecast.model.units import as_datetime


class ScenarioClock:
    def __init__(
        self, slot_s: float, speedup: float, not_before_s: float, date: Callable[[], float] = time.time
    ) -> None:
        """`slot_s` is the lab's. Time zero is a slot boundary, so that its slots are the scenario's."""
        self.speedup, self._date = speedup, date
        self.zero_slot = math.ceil(not_before_s / slot_s)
        self._zero_s = self.zero_slot * slot_s

    def now_s(self) -> float:
        return self.scenario_s(self._date())

    def scenario_s(self, real: float | datetime) -> float:
        return ((real if isinstance(real, float | int) else real.timestamp()) - self._zero_s) * self.speedup

    def real(self, scenario_s: float) -> datetime:
        return as_datetime(self._zero_s + scenario_s / self.speedup)

    def wait_s(self, scenario_s: float) -> float:
        return max(0.0, scenario_s - self.now_s()) / self.speedup

    async def sleep_until(self, scenario_s: float) -> None:
        await asyncio.sleep(self.wait_s(scenario_s))
