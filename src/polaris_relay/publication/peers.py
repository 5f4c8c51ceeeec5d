"""Liveness of, and transfer times to, the nodes that a ledger or gateway exchanges batches with.

These estimates select recipients and set timeouts. Safety never depends on them.
"""

import math

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.config import ClusterConfig, SiteRole
from polaris_relay.model.network import NetworkView, Priority
from polaris_relay.transport.routing import estimate_transfer_s

HEARTBEATS_PER_TIMEOUT = 4
TYPICAL_BATCH_BYTES = 1024**2
"""Assumed size of a batch that has not arrived yet."""
_MANIFEST_ENTRY_BYTES = 200
_REPLY_MARGIN_S = 0.25
"""Allowance for a peer's fsync and scheduling delay."""
_TRANSFER_MARGIN_S = 1.0
"""Allowance for TCP loss recovery on a large message."""


def list_voters(config: ClusterConfig) -> list[str]:
    """Return the voting ledgers in the order that proposers prefer: standby, source, primary."""
    roles = (SiteRole.STANDBY, SiteRole.SOURCE, SiteRole.PRIMARY)
    return [config.get_ledger(config.get_site(role)) for role in roles]


def estimate_size_bytes(batch: CommittedBatch) -> int:
    return len(batch.data) + _MANIFEST_ENTRY_BYTES * len(batch.manifest.entries)


def select_priority(config: ClusterConfig, age_s: float | None) -> Priority:
    """Return ALERT for a batch that can still meet its deadline, and otherwise BULK."""
    return Priority.ALERT if age_s is not None and age_s < config.cluster.deadline_s else Priority.BULK


class PeerMonitor:
    """A peer is live while its messages arrive, so a paused process and a cut route look the same."""

    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self.view = NetworkView()
        self._config = config
        self._site = config.nodes[node_name].site
        self._receive_times: dict[str, float] = {}
        self._delays_s: dict[str, float | None] = {}

    def update_view(self, view: NetworkView) -> None:
        if view.live_links != self.view.live_links:
            self._delays_s.clear()
        self.view = view

    def record_message(self, peer: str, now: float) -> None:
        self._receive_times[peer] = now

    def is_live(self, peer: str, now: float) -> bool:
        return now - self._receive_times.get(peer, -math.inf) < self._config.cluster.link_timeout_s

    def get_delay_s(self, peer: str) -> float | None:
        """Return the one-way delay to `peer`, or None if no relay link leads there."""
        site = self._config.nodes[peer].site
        if site not in self._delays_s:
            self._delays_s[site] = estimate_transfer_s(self._config, self.view, self._site, site, 0)
        return self._delays_s[site]

    def get_reply_timeout_s(self, peer: str) -> float:
        """Return the timeout for a small request: two round trips, which covers one lost packet."""
        return _REPLY_MARGIN_S + 4 * (self.get_delay_s(peer) or 0.0)

    def get_transfer_timeout_s(self, peer: str, size_bytes: int) -> float:
        """Return the time after which `size_bytes` sent to `peer` are presumed lost."""
        site = self._config.nodes[peer].site
        transfer_s = estimate_transfer_s(self._config, self.view, self._site, site, size_bytes) or 0.0
        return _TRANSFER_MARGIN_S + min(3 * transfer_s, self._config.cluster.deadline_s / 2)
