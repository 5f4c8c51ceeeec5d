"""Backup tasks, as in MapReduce: relays that have finished their share of an image repeat a straggler's.

The straggler keeps its work, and the first result for a detector counts, so a wrong decision costs only the
repeated work. Timeouts are relative to the siblings' progress, so equally loaded relays start no backup.
Only the standby site needs this, because it publishes in place of a slow primary. See journal/slow-relay.md.
"""

import dataclasses
import logging

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.config import NodeRole, SiteRole
from polaris_relay.model.custody_messages import FileRequest, Urgency
from polaris_relay.model.manifest import BatchManifest, FileEntry, scale_retry_interval
from polaris_relay.model.network import NetworkView
from polaris_relay.model.scheduling import StragglerDetector
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.publication.publisher import Publisher
from polaris_relay.transport.routing import list_neighbors

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_S = 0.25
_REQUEST_INTERVAL_S = 1.0
_MAX_GRACE_DEADLINE_SHARE = 1 / 3


@dataclasses.dataclass
class _ImageProgress:
    check_time: float
    stragglers: StragglerDetector = dataclasses.field(default_factory=StragglerDetector)
    has_backups: bool = False


class BackupScheduler:
    def __init__(
        self,
        context: LedgerContext,
        images: ImageTracker,
        holdings: SiteHoldings,
        timeline: Timeline,
        publisher: Publisher,
    ) -> None:
        self._context = context
        self._tracker = images
        self._holdings = holdings
        self._timeline = timeline
        self._publisher = publisher
        self._summit_site = context.config.get_site(SiteRole.SOURCE)
        self._images: dict[SequenceNumber, _ImageProgress] = {}

    def handle_tick(self, view: NetworkView, now: float) -> None:
        context, manifests = self._context, self._tracker.fresh_manifests
        # A link outage delays relays unequally, so their progress is compared anew after it.
        is_connected = self._summit_site in list_neighbors(context.config, view.live_links, context.site)
        self._images = {
            sequence: self._images.get(sequence) or _ImageProgress(now + _CHECK_INTERVAL_S)
            for sequence in manifests
            if is_connected and self._publisher.replicas.is_active
        }
        for sequence, progress in self._images.items():
            if now >= progress.check_time:
                self._check_image(manifests[sequence], progress, now)

    def _check_image(self, manifest: BatchManifest, progress: _ImageProgress, now: float) -> None:
        progress.check_time = now + scale_retry_interval(_CHECK_INTERVAL_S, len(manifest.batch_entries))
        results = self._publisher.get_results(manifest.object_id)
        if results is None or not results.missing_tasks:
            return
        unfinished_files = {task.science for task in results.missing_tasks}
        unfinished = [entry for entry in manifest.batch_entries if entry.file in unfinished_files]
        busy_relays = self._find_owners(unfinished)
        idle_relays = (
            self._holdings.reports.keys() & self._context.placement.list_relays(self._context.site)
        ) - busy_relays
        if len(idle_relays) < len(busy_relays):
            return
        grace_s = self._context.config.cluster.deadline_s * _MAX_GRACE_DEADLINE_SHARE
        # A relay without a share of the image says nothing about the time that a share takes.
        if idle_relays & self._find_owners([entry for entry in manifest.batch_entries if entry.reference]):
            grace_s = min(grace_s, now - results.start_time)
        progress.stragglers.record_progress(len(idle_relays), len(busy_relays), grace_s, now)
        if progress.stragglers.has_timed_out(now):
            progress.check_time = now + scale_retry_interval(_REQUEST_INTERVAL_S, len(manifest.batch_entries))
            self._request_files(manifest, unfinished, idle_relays, now)
            if not progress.has_backups:
                progress.has_backups = True
                self._publisher.counters["backup_tasks"] += len(unfinished)
                message = "starting backup tasks: task_count=%d slow_relays=%s"
                logger.warning(
                    message, len(unfinished), sorted(busy_relays), extra={"image_id": manifest.object_id}
                )

    def _find_owners(self, entries: list[FileEntry]) -> set[str]:
        return {
            self._context.placement.rank_relays(self._context.site, entry.placement_index)[0]
            for entry in entries
        }

    def _request_files(
        self, manifest: BatchManifest, entries: list[FileEntry], targets: set[str], now: float
    ) -> None:
        """Have the summit send `entries` to `targets`. The next ProcessRequest starts the tasks."""
        context = self._context
        request = FileRequest(
            context.placement.assign_files(context.site, entries, targets),
            Urgency.FRESH,
            self._timeline.estimate_manifest_age(manifest, now),
        )
        for relay in context.config.list_nodes(self._summit_site, NodeRole.RELAY):
            context.outbox.send(relay, request)
