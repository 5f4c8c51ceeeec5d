"""Admission control for the TLS handshakes of one stream worker."""

import asyncio
import math
import time
from collections import Counter, deque
from collections.abc import Callable
from typing import Protocol

_TIME_SLICE_S = 0.02
MAX_WAITING_HANDSHAKES = 4096
_BACKLOG_COUNT = 64


class Handshake(Protocol):
    def continue_handshake(self) -> None: ...

    def abort(self) -> None: ...


class HandshakeQueue:
    """Runs handshake steps for a bounded time in each iteration of the event loop.

    When another gateway dies, thousands of handshakes arrive at once. Run in one iteration, they would
    silence the open streams, whose subscribers would then reconnect too.

    Invariants:
    - While a fresh batch is being encoded, an iteration runs one step.
    - A handshake that has started goes before any new one, so that no key exchange is wasted.
    - The newest of the others goes first. Its client is the least likely to have timed out, and a health
      check does not wait behind a storm. Beyond MAX_WAITING_HANDSHAKES, the oldest is closed.
    """

    def __init__(self, has_urgent_work: Callable[[], bool], counters: Counter[str]) -> None:
        self.counters = counters
        self.backlog_time = -math.inf
        """When more than _BACKLOG_COUNT handshakes last waited."""
        self._has_urgent_work = has_urgent_work
        self._started: deque[Handshake] = deque()
        self._waiting: deque[Handshake] = deque()

    def add_handshake(self, handshake: Handshake, has_started: bool) -> None:
        if not (self._started or self._waiting):
            asyncio.get_running_loop().call_soon(self._run_steps)
        (self._started if has_started else self._waiting).append(handshake)
        if len(self._waiting) > _BACKLOG_COUNT:
            self.backlog_time = time.monotonic()
        if len(self._waiting) > MAX_WAITING_HANDSHAKES:
            self._waiting.popleft().abort()
            self.counters["refused_handshakes"] += 1

    def _run_steps(self) -> None:
        deadline = time.monotonic() + (0 if self._has_urgent_work() else _TIME_SLICE_S)
        try:
            while self._started or self._waiting:
                (self._started.popleft() if self._started else self._waiting.pop()).continue_handshake()
                if time.monotonic() >= deadline:
                    break
        finally:
            if self._started or self._waiting:
                asyncio.get_running_loop().call_soon(self._run_steps)
