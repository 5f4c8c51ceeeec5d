"""Keeps TLS handshakes from delaying heartbeats. journal/decisions/handshake-storms.md has the measurements.

A relay that opens all its streams at once can stay silent past the link timeout. Its peers then end their
sessions, which makes it open all its streams again.
"""

import asyncio
import time
from collections.abc import Callable

from polaris_relay.transport.capacity import MAX_STREAM_COUNT

_ITERATION_BUDGET_S = 0.005
"""About five handshake steps on an idle processor, and one on a saturated one."""
_INITIAL_HANDSHAKE_COUNT = 8
"""The pool of a short channel, or the streams of a slow link."""
_SLOW_HANDSHAKE_S = 2.0
"""A handshake across an ocean that loses its first packet is still shorter."""


class HandshakeBudget:
    """Limits the time that a node's handshakes take in one iteration of its event loop."""

    def __init__(self) -> None:
        self._spent_s: float | None = None

    async def run_step(self, step: Callable[[], None]) -> None:
        while (self._spent_s or 0.0) >= _ITERATION_BUDGET_S:
            await asyncio.sleep(0)
        if self._spent_s is None:
            asyncio.get_running_loop().call_soon(setattr, self, "_spent_s", None)
        start_time = time.monotonic()
        try:
            step()
        finally:
            self._spent_s = (self._spent_s or 0.0) + time.monotonic() - start_time


class HandshakeWindow:
    """The number of streams that a channel opens at once. It follows what both hosts and the link sustain."""

    def __init__(self) -> None:
        self.size = _INITIAL_HANDSHAKE_COUNT

    def record_handshake(self, duration_s: float) -> None:
        is_slow = duration_s >= _SLOW_HANDSHAKE_S
        self.size = max(self.size - 2, 1) if is_slow else min(self.size + 1, MAX_STREAM_COUNT)
