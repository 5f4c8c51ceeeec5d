"""Liveness of, and transfer times to, the nodes that a ledger or gateway exchanges batches with.

These estimates select recipients and set timeouts. Safety never depends on them.
"""

import math
from functools import lru_cache

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.partner import Partner
from polaris_relay.protocol.adaptive_timeout import AdaptiveTimeout
from polaris_relay.protocol.network import NetworkView, Priority
from polaris_relay.transport.routing import estimate_transfer_s

HEARTBEATS_PER_TIMEOUT = 4
TYPICAL_BATCH_BYTES = 1024**2
"""Assumed size of a batch that has not arrived yet."""
SMALL_BATCH_BYTES = 64 * 1024
"""Below this size, the messages about a batch cost more than its bytes."""
_MANIFEST_ENTRY_BYTES = 200
_REPLY_MARGIN_S = 0.25
"""Allowance for a peer's fsync and scheduling delay."""
_TRANSFER_MARGIN_S = 1.0
"""Allowance for TCP loss recovery on a large message."""
_MAX_BACKOFF_S = 16.0
_MAX_VOTE_TIMEOUT_S = 4.0
_MAX_DOUBLINGS = 10
_RECHECKS_PER_S = 100
_SIZE_RESOLUTION_BYTES = 16 * 1024
"""Transfers of similar sizes share one cached estimate."""


def list_voting_sites(config: ClusterConfig) -> list[str]:
    return [config.get_site(role) for role in (SiteRole.STANDBY, SiteRole.SOURCE, SiteRole.PRIMARY)]


def list_voters(config: ClusterConfig) -> list[str]:
    return [ledger for site in list_voting_sites(config) for ledger in config.list_ledgers(site)]


def get_proposing_site(config: ClusterConfig, partner: Partner | None) -> str:
    """The standby site is the partner of an image whose manifest names none."""
    return config.get_site(SiteRole(partner or Partner.STANDBY))


def list_quorum_sites(config: ClusterConfig, partner: Partner | None) -> list[str]:
    """Return the sites of which a majority must vote in a ballot with `partner`."""
    return [config.get_site(SiteRole.SOURCE), get_proposing_site(config, partner)]


def double_timeout(timeout_s: float, doubling_count: int) -> float:
    return max(timeout_s, min(timeout_s * (1 << min(doubling_count, _MAX_DOUBLINGS)), _MAX_BACKOFF_S))


def estimate_size_bytes(batch: CommittedBatch) -> int:
    return len(batch.data) + _MANIFEST_ENTRY_BYTES * len(batch.manifest.entries)


def select_priority(age_s: float | None, deadline_s: float) -> Priority:
    """Return ALERT for a batch that can still meet the deadline of its instrument, and otherwise BULK."""
    return Priority.ALERT if age_s is not None and age_s < deadline_s else Priority.BULK


def get_recheck_time(image_count: int, now: float) -> float:
    """Return when to examine again one of `image_count` open images, unless an event or a timer comes first.

    This finds the changes that are no event, such as a new estimate of a link, at a bounded rate.
    """
    return now + image_count / _RECHECKS_PER_S


class PeerMonitor:
    """A peer is live while its messages arrive and a route without a stalled link leads to it."""

    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self.view = NetworkView()
        """Has no stalled links."""
        self.lag_s = self.reply_lag_s = 0.0
        self.is_busy = self.has_queued_votes = False
        """These four are as in a ledger's LagMonitor."""
        self.vote_timeout = AdaptiveTimeout(_MAX_VOTE_TIMEOUT_S)
        """Follows the round trips of the votes that this ledger's ballots have waited for."""
        self._config = config
        self._site = config.nodes[node_name].site
        self._receive_times: dict[str, float] = {}
        self._estimate_site_transfer_s = lru_cache(maxsize=64)(self._compute_transfer_s)

    def update_view(self, view: NetworkView) -> None:
        view = view.exclude_stalled_links()
        if view.live_links != self.view.live_links:
            self._estimate_site_transfer_s.cache_clear()
        self.view = view

    def record_message(self, peer: str, now: float) -> None:
        self._receive_times[peer] = now

    def is_live(self, peer: str, now: float) -> bool:
        silence_s = now - self._receive_times.get(peer, -math.inf)
        has_route = peer in self.view.live_peers or self.estimate_transfer_s(peer, 0) is not None
        return has_route and silence_s < self._config.settings.link_timeout_s

    def is_stalled_local_peer(self, peer: str) -> bool:
        """Return whether `peer` is at this site and its connection is down or has missed two heartbeats."""
        is_local = self._config.nodes[peer].site == self._site
        return is_local and (peer not in self.view.live_peers or peer in self.view.stalled_peers)

    def estimate_transfer_s(self, peer: str, size_bytes: int) -> float | None:
        """Return the time to move `size_bytes` to or from `peer`, or None if no relay link leads there."""
        rounded_bytes = size_bytes - size_bytes % _SIZE_RESOLUTION_BYTES
        return self._estimate_site_transfer_s(self._config.nodes[peer].site, rounded_bytes)

    def get_reply_timeout_s(self, peer: str) -> float:
        """Return the timeout for a small request: two round trips, which covers one lost packet."""
        return _REPLY_MARGIN_S + self.reply_lag_s + 4 * (self.estimate_transfer_s(peer, 0) or 0.0)

    def get_transfer_timeout_s(self, peer: str, size_bytes: int) -> float:
        """Return the time after which `size_bytes` sent to `peer` are presumed lost."""
        transfer_s = self.estimate_transfer_s(peer, size_bytes) or 0.0
        return (
            _TRANSFER_MARGIN_S + self.reply_lag_s + min(3 * transfer_s, self._config.settings.deadline_s / 2)
        )

    def _compute_transfer_s(self, site: str, size_bytes: int) -> float | None:
        return estimate_transfer_s(self._config, self.view, self._site, site, size_bytes)
