"""Keeps the large batches of a gateway's workers below `egress_mbps`. See journal/decisions/large-batches.md.

Invariants:
- Only fragments wait. Other writes are charged, and can take at most about half of the rate from them.
- Payloads go one after another, short ones first. A long one yields only to those that start soon after it.
- A stream asks for a turn only when its socket can take a fragment, so a slow one holds up no other.
"""

import asyncio
import heapq
import itertools
import mmap
import time

from polaris_relay.gateway_api.stream import GROUP_INTERVAL_S

_BURST_S = 0.01
"""The bytes of this much time may be written at once. It covers the granularity of timers."""
_MAX_DEBT_S = GROUP_INTERVAL_S / 2
_HANDICAP_S_PER_BYTE = 1e-6

Priority = tuple[float, int]
"""The lower goes first. The second value is unique."""


class EgressPacer:
    """Processes that are forked after the construction share the rate. A race leaves one write uncharged."""

    def __init__(self, rate_mbps: float) -> None:
        self._bytes_per_s = rate_mbps * 1e6 / 8
        self._times = memoryview(mmap.mmap(-1, 16)).cast("d")
        """Holds the monotonic time at which the link will have carried every charged byte, and that at
        which the bucket of `charge_unpaced_bytes` is full."""
        self._waiters: list[tuple[Priority, int, asyncio.Future[None]]] = []
        self._serial_numbers = itertools.count()
        self._timer: asyncio.TimerHandle | None = None

    def create_priority(self, payload_bytes: int) -> Priority:
        return time.monotonic() + _HANDICAP_S_PER_BYTE * payload_bytes, next(self._serial_numbers)

    def charge_unpaced_bytes(self, size_bytes: int) -> None:
        """A charge counts double against the time of a second bucket, and what exceeds that is dropped."""
        now = time.monotonic()
        refill_time = max(self._times[1], now)
        charge_s = min(size_bytes / self._bytes_per_s, _MAX_DEBT_S - (refill_time - now) / 2)
        if charge_s > 0:
            self._times[1] = refill_time + 2 * charge_s
            self._add_debt(charge_s)

    async def wait_for_turn(self, priority: Priority, size_bytes: int) -> None:
        """Return when `size_bytes` may be written."""
        if self._get_debt_s() < _BURST_S and not (self._waiters and self._waiters[0][0] < priority):
            self._add_debt(size_bytes / self._bytes_per_s)
            return
        turn = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (priority, size_bytes, turn))
        self._start_timer()
        await turn

    def _start_timer(self) -> None:
        if self._timer is None and self._waiters:
            delay_s = max(self._get_debt_s() - _BURST_S / 2, 0.001)
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._grant_turns)

    def _grant_turns(self) -> None:
        self._timer = None
        while self._waiters and self._get_debt_s() < _BURST_S:
            _, size_bytes, turn = heapq.heappop(self._waiters)
            if not turn.done():
                self._add_debt(size_bytes / self._bytes_per_s)
                turn.set_result(None)
        self._start_timer()

    def _get_debt_s(self) -> float:
        return max(0.0, self._times[0] - time.monotonic())

    def _add_debt(self, duration_s: float) -> None:
        self._times[0] = time.monotonic() + self._get_debt_s() + duration_s
