"""The disk space policy that relays (admission) and ledgers (eviction) share."""

from polaris_relay.protocol.custody_messages import Urgency

BULK_SPACE_MULTIPLE = 1.25
EVICTION_SPACE_MULTIPLE = 2.0
REFILL_SPACE_MULTIPLE = 4.0
"""Free space, in multiples of a relay's reserve, below which bulk stops, eviction runs and refill stops."""

_MAX_RESERVED_BYTES = 64 * 10**9
"""About ten real-size images."""


def get_reserved_bytes(capacity_bytes: int) -> int:
    """Return the free space below which only ingest and writes that alerts depend on are admitted."""
    return min(capacity_bytes // 10, max(10**9, capacity_bytes // 100), _MAX_RESERVED_BYTES)


def get_burst_bytes(capacity_bytes: int) -> int:
    """Return the space that a source site of `capacity_bytes` frees ahead of need, above its reserves."""
    return min(capacity_bytes // 4, max(_MAX_RESERVED_BYTES, capacity_bytes // 20))


def get_capacity_for_burst(burst_bytes: int) -> int:
    """The inverse of `get_burst_bytes`."""
    return burst_bytes * (4 if burst_bytes <= _MAX_RESERVED_BYTES else 20)


def is_needed_for_alerts(urgency: Urgency) -> bool:
    """Whether a write may use the reserved space and the transit cache."""
    return urgency <= Urgency.REFERENCE
