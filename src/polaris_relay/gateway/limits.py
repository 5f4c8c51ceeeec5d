"""Per-token limits on request rate, open streams and CPU time."""

import asyncio
import contextlib
import math
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator

from polaris_relay.model.errors import LimitExceededError
from polaris_relay.security.tokens import DEFAULT_MAX_STREAMS, TokenClaims

_CORES_PER_STREAM = 0.005
_BURST_INTERVAL_S = 5.0


class CpuBudget:
    """A token bucket of CPU time in one process. A default token has 0.1 cores, with a burst of 0.5 s."""

    def __init__(self, claims: TokenClaims) -> None:
        self._core_count = _CORES_PER_STREAM * max(claims.max_streams, DEFAULT_MAX_STREAMS)
        self._refill_time = -math.inf
        """The time at which the bucket is full again."""

    def charge_time(self, cpu_s: float, now: float) -> None:
        """The debt is bounded, so that a token is within its budget again soon after a long overrun."""
        refill_time = max(self._refill_time, now) + cpu_s / self._core_count
        self._refill_time = min(refill_time, now + 2 * _BURST_INTERVAL_S)

    def get_delay_s(self, now: float) -> float:
        """Return the time until the token is within its budget."""
        return max(0.0, self._refill_time - now - _BURST_INTERVAL_S)


def check_queue_length(claims: TokenClaims, waiting_count: int) -> None:
    """The limit exceeds the burst of requests, so only a sustained excess reaches it."""
    if waiting_count >= (limit := 2 * claims.max_streams + claims.requests_per_s):
        raise LimitExceededError(f"token {claims.token_id} has {limit} requests that wait for its CPU budget")


class TokenLimiter:
    """The limits that the main process applies across all workers of one gateway."""

    def __init__(self) -> None:
        self._refill_times: dict[str, float] = {}
        """By token ID, the time at which its token bucket is full again."""
        self._stream_counts: Counter[str] = Counter()
        self._query_budgets: dict[str, CpuBudget] = {}
        self._query_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._query_counts: Counter[str] = Counter()

    @contextlib.asynccontextmanager
    async def acquire_query_slot(self, claims: TokenClaims) -> AsyncIterator[None]:
        """Admit one catalog query of the token at a time, within its budget.

        Queries share the store with the replication of fresh batches, so they never exceed the budget.
        """
        check_queue_length(claims, self._query_counts[claims.token_id])
        budget = self._query_budgets.setdefault(claims.token_id, CpuBudget(claims))
        self._query_counts[claims.token_id] += 1
        try:
            async with self._query_locks[claims.token_id]:
                await asyncio.sleep(budget.get_delay_s(time.monotonic()))
                start_cpu_s = time.process_time()
                yield
                budget.charge_time(time.process_time() - start_cpu_s, time.monotonic())
        finally:
            self._query_counts[claims.token_id] -= 1

    def admit_request(self, claims: TokenClaims, now: float) -> None:
        """The burst is one second of requests plus `max_streams`, so all streams can reconnect at once."""
        refill_time = max(self._refill_times.get(claims.token_id, now), now)
        if round((refill_time - now) * claims.requests_per_s) >= claims.requests_per_s + claims.max_streams:
            raise LimitExceededError(
                f"token {claims.token_id} exceeds requests_per_s={claims.requests_per_s}"
            )
        self._refill_times[claims.token_id] = refill_time + 1 / claims.requests_per_s

    def open_stream(self, claims: TokenClaims) -> None:
        if self._stream_counts[claims.token_id] >= claims.max_streams:
            raise LimitExceededError(f"token {claims.token_id} has max_streams={claims.max_streams} open")
        self._stream_counts[claims.token_id] += 1

    def close_stream(self, claims: TokenClaims) -> None:
        self._stream_counts[claims.token_id] -= 1
