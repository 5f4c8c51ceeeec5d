"""Finds the data streams of a channel that have stopped while the others work. Sans-I/O.

A timeout cannot tell a stopped stream from a slow link. So the oldest transfer of an overdue stream gets a
*hedge*: a transfer of the same size on another stream. The hedge's delivery time is what the link needs.

Invariant: a stream is closed only if it delivered nothing in _CLOSE_DELIVERY_COUNT times the delivery time of
a hedge, so no link is reset for being slow. journal/decisions/stopped-streams.md has the measurements.
"""

import weakref
from collections.abc import Iterable

from polaris_relay.transport.transfer import Stream, Transfer

MIN_TIMEOUT_S = 1.0
"""A healthy stream on a long link delivers a chunk in this time, with three successive losses."""
MAX_TIMEOUT_S = 16.0
"""Bounds the effect of the delivery times from an earlier, slower state of the link."""
_TIMEOUT_DELIVERY_COUNT = 3
"""A stream is overdue after this many mean delivery times."""
_CLOSE_DELIVERY_COUNT = 4
"""The streams of a saturated link differ in rate by less than this factor."""


class StreamWatchdog:
    def __init__(self) -> None:
        self._mean_delivery_s = 0.0
        self._start_time = self._next_hedge_time = 0.0
        self._receipt_times: weakref.WeakKeyDictionary[Stream, float] = weakref.WeakKeyDictionary()
        self._close_times: weakref.WeakKeyDictionary[Stream, float] = weakref.WeakKeyDictionary()

    def restart_timeouts(self, now: float) -> None:
        """Call while no stream is expected to make progress, as in a stall of the whole channel."""
        self._start_time = self._next_hedge_time = now
        self._close_times.clear()

    def restart_stream_timeouts(self, streams: Iterable[Stream], now: float) -> None:
        """Call when `streams` have made progress, and while they alone are not expected to."""
        for stream in streams:
            self._receipt_times[stream] = now
            self._close_times.pop(stream, None)

    def handle_receipt(self, transfer: Transfer, others: Iterable[Transfer], now: float) -> None:
        """Record that the peer has received `transfer`, and not yet the `others`."""
        assert transfer.stream is not None
        delivery_s = min(now - self._get_wait_start(transfer.stream, transfer), MAX_TIMEOUT_S)
        self._mean_delivery_s += (delivery_s - self._mean_delivery_s) / 8
        self.restart_stream_timeouts([transfer.stream], now)
        if not transfer.is_hedge or transfer.write_time < self._start_time:
            return
        reference_s = max(now - transfer.write_time, self._mean_delivery_s)
        timeout_s = max(_CLOSE_DELIVERY_COUNT * reference_s, MIN_TIMEOUT_S)
        self._next_hedge_time = transfer.write_time + timeout_s
        for stream, oldest in _find_oldest_transfers(others).items():
            is_comparable = oldest.size <= 2 * transfer.size
            if is_comparable and self._get_wait_start(stream, oldest) < transfer.write_time - MIN_TIMEOUT_S:
                self._close_times.setdefault(stream, transfer.write_time + timeout_s)

    def take_stopped_streams(self, now: float) -> list[Stream]:
        streams = [stream for stream, close_time in self._close_times.items() if close_time <= now]
        for stream in streams:
            del self._close_times[stream]
        return streams

    def list_overdue_transfers(
        self, transfers: Iterable[Transfer], now: float, *, is_delivering: bool
    ) -> list[Transfer]:
        """Return the oldest transfer of each overdue stream.

        If every busy stream is overdue while the channel `is_delivering` bytes, the link has become slower.
        """
        oldest = _find_oldest_transfers(transfers)
        waits_s = {item: now - self._get_wait_start(stream, item) for stream, item in oldest.items()}
        timeout_s = min(max(_TIMEOUT_DELIVERY_COUNT * self._mean_delivery_s, MIN_TIMEOUT_S), MAX_TIMEOUT_S)
        if is_delivering and all(wait_s > timeout_s for wait_s in waits_s.values()):
            timeout_s = MAX_TIMEOUT_S
        return [transfer for transfer, wait_s in waits_s.items() if wait_s > timeout_s]

    def acquire_hedge(self, overdue: Transfer, now: float) -> bool:
        """Return whether `overdue` gets a hedge. While none is acknowledged, the interval doubles."""
        if now < self._next_hedge_time or overdue.stream is None or overdue.stream in self._close_times:
            return False
        self._next_hedge_time = 2 * now - self._get_wait_start(overdue.stream, overdue)
        return True

    def _get_wait_start(self, stream: Stream, oldest: Transfer) -> float:
        return max(oldest.write_time, self._receipt_times.get(stream, 0.0), self._start_time)


def _find_oldest_transfers(transfers: Iterable[Transfer]) -> dict[Stream, Transfer]:
    oldest: dict[Stream, Transfer] = {}
    for transfer in transfers:
        if (stream := transfer.stream) and transfer.write_time <= oldest.get(stream, transfer).write_time:
            oldest[stream] = transfer
    return oldest
