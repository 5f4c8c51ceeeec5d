"""When the standby site offers its own result. A wrong decision is harmless, because the commit decides.

There is one rule: the standby waits only while the primary can still finish within the threshold of the
standby's own result. The primary reports how many of the image's results it has. It is at least as far behind
as the age of the standby's next result, and its missing files need their time on the route, whose links are
slow for a while after they return.
"""

import dataclasses
import enum
import math
from collections import OrderedDict

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.network import NetworkView, Outbox
from polaris_relay.protocol.publication_messages import ResultProgress
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.transport.routing import list_path_links

_MAX_TRACKED_IMAGES = 1024
_RECONNECTION_S = 3.0
"""After a link's return, its streams take this long to connect and to carry an image at the link's rate."""
_ON_DEMAND_DEADLINE_SHARE = 0.25
"""A standby without results would need time too, so it leaves the route this share of `deadline_s`."""


class FailoverReason(enum.StrEnum):
    """What showed that the primary cannot finish in time. It is only reported."""

    UNREACHABLE = "unreachable"
    SLOW_ROUTE = "slow_route"
    TIMEOUT = "timeout"


@dataclasses.dataclass
class _Progress:
    start_time: float
    result_times: list[float] = dataclasses.field(default_factory=list)
    """When each of this site's results arrived."""
    primary_count: int = 0
    report_time: float = 0.0
    """When `primary_count` last rose."""
    has_backups: bool = False
    timeout_time: float = math.inf


class FailoverPolicy:
    def __init__(self, config: ClusterConfig, replicas: ReplicaMonitor, outbox: Outbox) -> None:
        self._config = config
        self._replicas = replicas
        self._outbox = outbox
        self._primary_site, self._standby_site = config.processing_sites
        self._images: OrderedDict[str, _Progress] = OrderedDict()
        self._unreported_counts: dict[str, int] = {}
        self._view = NetworkView()
        """With the stalled links, on which files stay until the link is down."""
        self._view_time = -math.inf
        self._return_times: dict[str, float] = {}
        """When each link last came up after it had been up before."""

    def handle_view(self, view: NetworkView, now: float) -> None:
        for link in view.live_links.keys() - self._view.live_links.keys():
            self._return_times[link] = now if link in self._return_times else -math.inf
        self._view, self._view_time = view, now

    def record_results(self, image_id: str, result_count: int, now: float) -> None:
        """Record that this site now has `result_count` results of the image."""
        if self._replicas.site == self._primary_site:
            self._unreported_counts[image_id] = result_count
        else:
            times = self._get_progress(image_id, now).result_times
            times += [now] * (result_count - len(times))

    def record_backups(self, image_id: str, now: float) -> None:
        """Record that a relay here has failed to deliver files, which were due from the first result on."""
        self._get_progress(image_id, now).has_backups = True

    def handle_report(self, report: ResultProgress, now: float) -> None:
        progress = self._get_progress(report.image_id, now)
        if report.result_count > progress.primary_count:
            progress.primary_count, progress.report_time = report.result_count, now

    def send_reports(self) -> None:
        counts, self._unreported_counts = self._unreported_counts, {}
        replicas = self._replicas
        if replicas.is_active:
            for image_id, result_count in counts.items():
                report = ResultProgress(image_id, result_count)
                for ledger in replicas.list_live_ledgers(self._standby_site):
                    self._outbox.send(ledger, report)

    def close_image(self, image_id: str) -> None:
        self._images.pop(image_id, None)

    def find_reason(
        self,
        image_id: str,
        *,
        task_count: int,
        image_bytes: int,
        manifest_time: float,
        now: float,
        instrument: str | None = None,
    ) -> FailoverReason | None:
        """Return why the standby site should not wait for the primary, or None if it should.

        A hot standby asks once it has every result. Any other asks from the start, and counts the primary's
        latest report as its own next result. Neither site can finish before `manifest_time`.
        """
        settings, progress = self._config.settings, self._get_progress(image_id, manifest_time)
        threshold_s = max(
            settings.failover_threshold_s, settings.failover_threshold_s_per_gb * image_bytes / 1e9
        )
        times = progress.result_times or [progress.report_time]
        deadline = max(times[-1], manifest_time) + threshold_s
        missing_bytes = image_bytes * max(0, task_count - progress.primary_count) // max(1, task_count)
        primary_ledger = self._replicas.get_active_ledger(self._primary_site)
        transfer_s = self._replicas.peers.estimate_transfer_s(primary_ledger, missing_bytes)
        if transfer_s is None or not self._replicas.has_majority(self._primary_site):
            return FailoverReason.UNREACHABLE
        deadline_s = self._config.get_deadline_s(instrument)
        route_timeout_s = 0.0 if progress.result_times else deadline_s * _ON_DEMAND_DEADLINE_SHARE
        if transfer_s > max(deadline - progress.start_time, route_timeout_s):
            return FailoverReason.SLOW_ROUTE
        if progress.primary_count < len(progress.result_times):
            if self._is_route_interrupted(deadline):
                return FailoverReason.SLOW_ROUTE
            deadline = (
                progress.result_times[0 if progress.has_backups else progress.primary_count] + threshold_s
            )
        progress.timeout_time = deadline
        return FailoverReason.TIMEOUT if now >= deadline else None

    def get_timeout_time(self, image_id: str) -> float:
        """Return when the last call of `find_reason` expected TIMEOUT."""
        return self._images[image_id].timeout_time

    def update_reason(self, reason: FailoverReason) -> FailoverReason:
        """The links of a failing site go down one after another, which at first looks like a slow route."""
        return reason if self._replicas.has_majority(self._primary_site) else FailoverReason.UNREACHABLE

    def _is_route_interrupted(self, deadline: float) -> bool:
        """Return whether a link of the files' route is stalled or reconnecting, and so until `deadline`."""
        down_time = self._view_time + self._config.settings.link_timeout_s
        is_steady = max(self._return_times.values(), default=-math.inf) + _RECONNECTION_S <= deadline
        if is_steady and len(self._view.live_links) == len(self._replicas.peers.view.live_links):
            return False
        return any(
            (
                down_time
                if self._view.live_links[link].is_stalled
                else self._return_times[link] + _RECONNECTION_S
            )
            > deadline
            for link in list_path_links(self._config, self._view, self._standby_site, self._primary_site)
            or ()
        )

    def _get_progress(self, image_id: str, now: float) -> _Progress:
        if (progress := self._images.get(image_id)) is None:
            progress = self._images[image_id] = _Progress(now)
            if len(self._images) > _MAX_TRACKED_IMAGES:
                self._images.popitem(last=False)
        return progress
