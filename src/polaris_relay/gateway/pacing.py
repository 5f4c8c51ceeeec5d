"""Gives subscribers that keep up priority over replay and cutouts, within one worker's event loop."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator

_QUIET_INTERVAL_S = 0.25
"""Bulk work resumes this long after the last urgent write, by when sibling workers have finished too."""
_MAX_PAUSE_S = 1.0
"""The longest pause. Pauses are also _QUIET_INTERVAL_S apart, so urgent traffic cannot starve bulk work."""


class BulkPacer:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._pause_limit_time = -math.inf
        self._resume_time = -math.inf

    def pause_bulk_work(self) -> None:
        """Call when a fresh batch arrives."""
        now = time.monotonic()
        if now > self._resume_time + _QUIET_INTERVAL_S:
            self._pause_limit_time = now + _MAX_PAUSE_S
        self.extend_pause(now)

    def extend_pause(self, now: float) -> None:
        """Call on each urgent write."""
        self._resume_time = min(now + _QUIET_INTERVAL_S, self._pause_limit_time)

    @contextlib.asynccontextmanager
    async def acquire_turn(self) -> AsyncIterator[None]:
        """Admit one unit of bulk work per iteration of the event loop, first come first served."""
        async with self._lock:
            await asyncio.sleep(0)
            while (delay_s := self._resume_time - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            yield
