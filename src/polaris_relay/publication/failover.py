"""When the standby site proposes its own batch. A wrong decision is harmless, because the commit decides."""

import enum
import math

from polaris_relay.model.config import ClusterConfig, SiteRole
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.transport.routing import estimate_transfer_s

_RECOVERY_S = 5.0
"""After an outage, the streams of a site with several relays need this long to connect and to speed up."""
_MAX_EXTENSION_THRESHOLDS = 2
"""Bounds the wait of a standby site that has no result of its own."""
_HOLD_DOWN_S = 15.0
"""Images that start this soon after one that timed out do not wait for the primary, which is probably still
behind. It is shorter than the camera's cadence. See journal/failover-threshold.md."""


class FailoverReason(enum.StrEnum):
    UNREACHABLE = "unreachable"
    SLOW_ROUTE = "slow_route"
    TIMEOUT = "timeout"
    RECENT_TIMEOUT = "recent_timeout"


class FailoverPolicy:
    def __init__(self, config: ClusterConfig, replicas: ReplicaMonitor) -> None:
        self._config = config
        self._replicas = replicas
        self._standby_site = config.get_site(SiteRole.STANDBY)
        self._primary_site = config.get_site(SiteRole.PRIMARY)
        self._was_primary_live = False
        self._outage_time = -math.inf
        """When the primary was last unreachable, not counting the time before it first answered."""
        self._hold_down_end_time = -math.inf

    def handle_tick(self, now: float) -> None:
        if self._replicas.has_majority(self._primary_site):
            self._was_primary_live = True
        elif self._was_primary_live:
            self._outage_time = now

    def compute_deadline(
        self, readout_time: float, start_time: float, manifest_time: float, image_bytes: int = 0
    ) -> float:
        """Return the time until which the primary site alone may propose. All times are monotonic.

        The threshold runs from `readout_time`. For an image that was submitted late or slowly, the primary
        still gets two thirds of it from `start_time`, when this site first learned of the image, and half
        of it from `manifest_time`, since nobody can propose without the manifest.
        """
        threshold_s, readout_time = self._get_threshold_s(image_bytes), min(readout_time, start_time)
        return max(
            readout_time + threshold_s, start_time + threshold_s * 2 / 3, manifest_time + threshold_s / 2
        )

    def extend_deadline(
        self, deadline: float, image_bytes: int, start_time: float, result_time: float | None
    ) -> float:
        """Give the primary twice the time that this site needed to have its own result at `result_time`.

        An image that is slow here too, such as a crowded field, says nothing against the primary. This site
        gets the files first, so it would otherwise win every such race. A finished result waits for at most
        `failover_threshold_s` for this reason. See journal/failover-threshold.md.
        """
        if self._config.cluster.standby_mode != "hot":
            return deadline
        limit = deadline + _MAX_EXTENSION_THRESHOLDS * self._get_threshold_s(image_bytes)
        if result_time is None:
            return limit
        wait_s = min(result_time - start_time, self._config.cluster.failover_threshold_s)
        return min(max(deadline, result_time + wait_s), limit)

    def find_reason(
        self, image_bytes: int, start_time: float, deadline: float, now: float
    ) -> FailoverReason | None:
        """Return why the standby site should propose now, or None if it should wait for the primary.

        A TIMEOUT starts the hold-down. A RECENT_TIMEOUT does not extend it, so the primary is tried again.
        """
        if now >= deadline:
            self._hold_down_end_time = max(self._hold_down_end_time, start_time + _HOLD_DOWN_S)
            return FailoverReason.TIMEOUT
        transfer_s = estimate_transfer_s(
            self._config, self._replicas.peers.view, self._standby_site, self._primary_site, image_bytes
        )
        if transfer_s is None or not self._replicas.has_majority(self._primary_site):
            return FailoverReason.UNREACHABLE
        if start_time < self._outage_time + _RECOVERY_S:
            return FailoverReason.UNREACHABLE
        if start_time + transfer_s > deadline:
            return FailoverReason.SLOW_ROUTE
        return FailoverReason.RECENT_TIMEOUT if start_time < self._hold_down_end_time else None

    def update_reason(self, reason: FailoverReason) -> FailoverReason:
        """The links of a failing site go down one after another, which at first looks like a slow route."""
        return reason if self._replicas.has_majority(self._primary_site) else FailoverReason.UNREACHABLE

    def _get_threshold_s(self, image_bytes: int) -> float:
        settings = self._config.cluster
        return max(settings.failover_threshold_s, settings.failover_threshold_s_per_gb * image_bytes / 1e9)
