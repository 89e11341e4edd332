"""The few ways of waiting that asyncio lacks. None leaves a task behind."""

import asyncio
import signal
from collections.abc import Awaitable, Coroutine
from contextlib import suppress
from typing import Any


async def at_most(duration_s: float, waiting: Awaitable[object]) -> None:
    """Until it is done, or the time is up. Not `wait_for`, which in Python 3.11 can swallow a cancellation."""
    with suppress(TimeoutError):
        async with asyncio.timeout(duration_s):
            await waiting


async def first_to_end(*jobs: Coroutine[Any, Any, object]) -> None:
    """Runs them until one returns or raises, and cancels the rest."""
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in done:
        task.result()


async def until_signalled(daemon: Coroutine[Any, Any, object]) -> None:
    """The first signal cancels the daemon, which cleans up. A second one interrupts that."""
    task = asyncio.create_task(daemon)
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()
