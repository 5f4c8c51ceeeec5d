"""The disk space policy that relays (admission) and ledgers (eviction, second copies) share.

As free space falls, a site stops its refill, releases its redundant second copies, evicts, stops bulk
transfers, and then uses its reserve. Its essential second copies go before any eviction too, except at the
source site: there they may use the space that eviction frees for a burst.
"""

from collections.abc import Collection
from typing import NamedTuple

from polaris_relay.config.cluster import SiteRole
from polaris_relay.protocol.custody_messages import Urgency


class SpaceLimit(NamedTuple):
    """Each relay keeps free the larger of a multiple of its reserve and a fraction of its capacity."""

    reserve_multiple: float
    free_fraction: float = 0.0
    includes_burst: bool = False
    """Whether a source site keeps `get_burst_bytes` free in addition."""

    def compute_relay_bytes(self, capacity_bytes: int) -> float:
        reserved_bytes = self.reserve_multiple * get_reserved_bytes(capacity_bytes)
        return max(reserved_bytes, self.free_fraction * capacity_bytes)

    def compute_burst_bytes(self, role: SiteRole, relay_capacities: Collection[int]) -> int:
        """Files are spread evenly, so the smallest relay determines the capacity of the site."""
        has_burst = self.includes_burst and role is SiteRole.SOURCE
        return get_burst_bytes(len(relay_capacities) * min(relay_capacities)) if has_burst else 0


class CopyLimits(NamedTuple):
    """A site makes a kind of second copy above `addition`, and releases it below `release`."""

    addition: SpaceLimit
    release: SpaceLimit


EVICTION_SPACE_MULTIPLE = 2.0
REFILL_SPACE_MULTIPLE = 4.0

RESERVE_LIMIT = SpaceLimit(1.0)
BULK_LIMIT = SpaceLimit(1.25)
EVICTION_LIMIT = SpaceLimit(EVICTION_SPACE_MULTIPLE, includes_burst=True)
OFFLOAD_LIMIT = SpaceLimit(3.5, includes_burst=True)
"""Below it, a site with an object store releases local files before their retention has ended."""
REFILL_LIMIT = SpaceLimit(REFILL_SPACE_MULTIPLE, includes_burst=True)
UPGRADE_FREE_FRACTION = 0.5
"""Replaces the `free_fraction` of an addition for the objects of a release without second copies."""

_COPY_LIMITS = CopyLimits(SpaceLimit(4.0, 0.15, True), SpaceLimit(3.0, 0.10, True))
_COPY_LIMITS_DURING_REFILL = CopyLimits(SpaceLimit(6.0, 0.15, True), SpaceLimit(5.0, 0.10, True))
_ESSENTIAL_SOURCE_COPY_LIMITS = CopyLimits(SpaceLimit(3.5), SpaceLimit(3.0))
"""Below EVICTION_LIMIT, which is all the free space that a continuously evicting source site has."""

_MAX_RESERVED_BYTES = 64 * 10**9
"""About ten real-size images."""


def get_copy_limits(role: SiteRole, *, is_essential: bool, has_evictions: bool) -> CopyLimits:
    """A second copy `is_essential` if no preceding site is known to have one. Others yield to a refill."""
    if is_essential:
        return _ESSENTIAL_SOURCE_COPY_LIMITS if role is SiteRole.SOURCE else _COPY_LIMITS
    return _COPY_LIMITS_DURING_REFILL if has_evictions else _COPY_LIMITS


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
