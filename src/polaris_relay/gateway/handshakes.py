"""Admission control for the TLS handshakes of one stream worker."""

import asyncio
import math
import time
from collections import Counter, deque
from collections.abc import Callable
from typing import Protocol

from polaris_relay.security.client_hello import PRE_SHARED_KEY, find_extension

_TIME_SLICE_S = 0.02
MAX_WAITING_HANDSHAKES = 4096
_BACKLOG_COUNT = 64


class Handshake(Protocol):
    def continue_handshake(self) -> None: ...

    def peek_bytes(self) -> bytes:
        """Return the first bytes from the client, without consuming them."""

    def abort(self) -> None: ...


class HandshakeQueue:
    """Runs handshake steps for a bounded time in each iteration of the event loop.

    When another gateway dies, thousands of handshakes arrive at once. Run in one iteration, they would
    silence the open streams, whose subscribers would then reconnect too.

    Invariants:
    - While a fresh batch is being encoded, an iteration runs one step.
    - A handshake that has started goes before any new one, so that no key exchange is wasted.
    - The newest of the others goes first, because its client is the least likely to have timed out.
    - Clients with and without a session ticket alternate. Subscribers that reconnect have one, even after a
      restart, so a health check does not wait behind them.
    - Beyond MAX_WAITING_HANDSHAKES of one kind, the oldest is closed.
    """

    def __init__(self, has_urgent_work: Callable[[], bool], counters: Counter[str]) -> None:
        self.counters = counters
        self.backlog_time = -math.inf
        """When more than _BACKLOG_COUNT handshakes last waited."""
        self._has_urgent_work = has_urgent_work
        self._started: deque[Handshake] = deque()
        self._waiting: tuple[deque[Handshake], deque[Handshake]] = deque(), deque()
        """By whether the client offers a session ticket."""
        self._last_kind = False

    def add_handshake(self, handshake: Handshake, has_started: bool) -> None:
        if not self._has_handshakes():
            asyncio.get_running_loop().call_soon(self._run_steps)
        if has_started:
            self._started.append(handshake)
            return
        waiting = self._waiting[find_extension(handshake.peek_bytes(), PRE_SHARED_KEY) is not None]
        waiting.append(handshake)
        if len(waiting) > _BACKLOG_COUNT:
            self.backlog_time = time.monotonic()
        if len(waiting) > MAX_WAITING_HANDSHAKES:
            waiting.popleft().abort()
            self.counters["refused_handshakes"] += 1

    def _has_handshakes(self) -> bool:
        return bool(self._started) or any(self._waiting)

    def _take_handshake(self) -> Handshake:
        if self._started:
            return self._started.popleft()
        if self._waiting[not self._last_kind]:
            self._last_kind = not self._last_kind
        return self._waiting[self._last_kind].pop()

    def _run_steps(self) -> None:
        deadline = time.monotonic() + (0 if self._has_urgent_work() else _TIME_SLICE_S)
        try:
            while self._has_handshakes():
                self._take_handshake().continue_handshake()
                if time.monotonic() >= deadline:
                    break
        finally:
            if self._has_handshakes():
                asyncio.get_running_loop().call_soon(self._run_steps)
