"""A timeout that a stall of the caller's own event loop cannot exhaust."""

import asyncio
from types import TracebackType
from typing import Self

_STEP_FRACTION = 0.7
_FINAL_STEP_S = 0.02


class StallTolerantTimeout:
    """Like `asyncio.timeout`, but made of successive timers that each take a part of the remaining time.

    A stall of any length completes only one timer. The event loop polls its sockets before each of the
    others, so data that arrived during the stall is read before the timeout expires.
    """

    def __init__(self, timeout_s: float | None) -> None:
        self._timeout_s = timeout_s
        self._timeout = asyncio.timeout(None)
        self._timer: asyncio.TimerHandle | None = None

    async def __aenter__(self) -> Self:
        await self._timeout.__aenter__()
        if self._timeout_s is not None:
            self._start_timer(self._timeout_s)
        return self

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if self._timer is not None:
            self._timer.cancel()
        await self._timeout.__aexit__(error_type, error, trace)

    def expire_now(self) -> None:
        if not self._timeout.expired():
            self._timeout.reschedule(0)

    def _start_timer(self, remaining_s: float) -> None:
        loop = asyncio.get_running_loop()
        if remaining_s <= _FINAL_STEP_S:
            self._timer = loop.call_later(remaining_s, self.expire_now)
        else:
            step_s = _STEP_FRACTION * remaining_s
            self._timer = loop.call_later(step_s, self._start_timer, remaining_s - step_s)
