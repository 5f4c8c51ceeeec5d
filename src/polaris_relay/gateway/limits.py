"""Per-token limits on request rate and open streams, across all workers of one gateway."""

from collections import Counter

from polaris_relay.model.errors import LimitExceededError
from polaris_relay.model.tokens import TokenClaims


class TokenLimiter:
    def __init__(self) -> None:
        self._refill_times: dict[str, float] = {}
        """By token ID, the time at which its token bucket is full again."""
        self._stream_counts: Counter[str] = Counter()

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
