"""Waits for a condition that another task or process establishes."""

import asyncio
import time
from collections.abc import Callable


async def wait_until(condition: Callable[[], object], timeout_s: float = 60) -> None:
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.01)


def block_until(condition: Callable[[], object], timeout_s: float = 120) -> None:
    """The form of `wait_until` for tests without an event loop."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after timeout_s={timeout_s}"
        time.sleep(0.1)
