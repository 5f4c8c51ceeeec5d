"""Rates and forecasts derived from the ledgers' reports. This module does no I/O."""

from collections import Counter, deque
from collections.abc import Iterable, Sequence

from polaris_relay.model.api import ObjectSummary, SiteStatus
from polaris_relay.model.identifiers import NodeRole

RATE_WINDOW_S = 5.0
OBSERVING_WINDOW_S = 900.0
"""Images read out longer ago than this do not count toward the observing rate."""

CounterKey = tuple[str, str]
"""(link name, priority class) or (node name, counter name)."""


class CounterRates:
    """Per-second rates of one site's cumulative counters over the last RATE_WINDOW_S, or two samples."""

    def __init__(self) -> None:
        self._previous_values: dict[CounterKey, int] = {}
        self._increments: deque[tuple[float, Counter[CounterKey]]] = deque()

    def add_status(self, status: SiteStatus, now: float) -> None:
        values = {(node.name, name): value for node in status.nodes for name, value in node.counters.items()}
        for link in status.links:
            values |= {(link.name, priority.lower()): value for priority, value in link.sent_bytes.items()}
        # A restart resets a counter, which is no traffic rather than negative traffic.
        increments = {
            key: max(value - self._previous_values.get(key, value), 0) for key, value in values.items()
        }
        self._previous_values = values
        self._increments.append((now, Counter(increments)))
        while len(self._increments) > 2 and now - self._increments[0][0] > RATE_WINDOW_S:
            self._increments.popleft()

    def get_rate(self, key: CounterKey) -> float | None:
        """Return None until there are two samples."""
        if len(self._increments) < 2:
            return None
        (start_time, _), *samples = self._increments
        return sum(increments[key] for _, increments in samples) / (samples[-1][0] - start_time)


def sum_rates(rates: Iterable[float | None]) -> float | None:
    """Return the sum of the known `rates`, or None if it is 0 and a rate is unknown."""
    values = list(rates)
    return sum(filter(None, values)) or (None if None in values else 0.0)


def estimate_observing_rate(images: Sequence[ObjectSummary], now: float) -> float:
    """Return the bytes per second that the camera produces. `images` is sorted by readout time."""
    recent = [image for image in images if 0 <= now - image.exposure.readout_time < OBSERVING_WINDOW_S]
    if len(recent) < 2:
        return 0.0
    times = [image.exposure.readout_time for image in recent]
    # The second term takes over when the next image is overdue, so the rate decays after the last one.
    duration_s = max(times[-1] - times[0], now - times[1], 1.0)
    return sum(image.total_bytes for image in recent[1:]) / duration_s


def estimate_drain_time(
    backlog_bytes: int, stored_bytes_per_s: float, observing_bytes_per_s: float
) -> float | None:
    """Return the seconds until the backlog is gone, or None if it does not shrink."""
    net_bytes_per_s = stored_bytes_per_s - observing_bytes_per_s
    return backlog_bytes / net_bytes_per_s if net_bytes_per_s > 0 else None


def estimate_disk_full_times(
    status: SiteStatus, backlog_bytes: int, observing_bytes_per_s: float
) -> dict[str, float]:
    """Return the seconds until each relay's disk is full, given an even share of backlog and new images."""
    relays = [node for node in status.nodes if node.role is NodeRole.RELAY and node.is_up]
    return {
        relay.name: max(relay.free_bytes * len(relays) - backlog_bytes, 0) / observing_bytes_per_s
        for relay in relays
        if relay.free_bytes is not None and observing_bytes_per_s > 0
    }
