"""Runs a coroutine that must release its resources when the user interrupts it."""

import asyncio
import signal
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


def run_until_signal(coroutine: Coroutine[Any, Any, T]) -> T | None:
    """Return the result of `coroutine`, or None once SIGINT or SIGTERM has cancelled it."""

    async def supervise_task() -> T | None:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            # A second signal must not interrupt the shutdown.
            asyncio.get_running_loop().add_signal_handler(
                signal_number, lambda: task.cancelling() or task.cancel()
            )
        try:
            return await task
        except asyncio.CancelledError:
            return None

    return asyncio.run(supervise_task())
