"""Backup tasks, as in MapReduce: relays that have finished their share of an image repeat a straggler's.

The straggler keeps its work, and the first result for a detector counts, so a wrong decision costs only the
repeated work. Timeouts are relative to the siblings' progress, so equally loaded relays start no backup.
A relay that has just fallen silent or restarted gets no such time: its unfinished tasks are repeated at once.
Only the standby site needs this, because it publishes in place of a slow primary.
See journal/decisions/slow-relay.md.
"""

import dataclasses
import itertools
import logging

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.manifest import BatchManifest, FileEntry, scale_retry_interval
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import FileRequest, Urgency
from polaris_relay.protocol.network import NetworkView
from polaris_relay.protocol.scheduling import StragglerDetector
from polaris_relay.publication.assembly import ImageResults
from polaris_relay.publication.publisher import Publisher
from polaris_relay.transport.routing import list_neighbors

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_S = 0.25
_SCAN_S_PER_IMAGE = 0.01
_REQUEST_INTERVAL_S = 1.0
_MAX_GRACE_DEADLINE_SHARE = 1 / 3
_MAX_FAILURE_BYTES = 256 * 10**6
"""Limits one request for the files of a silent relay, which may only be stalled."""
_RESTART_S = 5.0
"""A relay that has returned may need this long to start its workers and to reach the summit."""


@dataclasses.dataclass
class _ImageProgress:
    check_time: float
    stragglers: StragglerDetector = dataclasses.field(default_factory=StragglerDetector)
    has_backups: bool = False
    failed_relays: frozenset[str] = frozenset()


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
        self._next_scan_time = context.start_time
        self._responsive_relays: set[str] = set()
        self._incarnations: dict[str, bytes] = {}
        self._failure_times: dict[str, float] = {}
        """When each relay fell silent or restarted. One that was only stalled is removed when it answers."""

    def handle_tick(self, view: NetworkView, now: float) -> None:
        context, manifests = self._context, self._tracker.fresh_manifests
        failure_times = self._failure_times.copy()
        self._update_failure_times(view, now)
        if not manifests or not context.replicas.is_active:
            self._images = {}
            return
        if now < self._next_scan_time and failure_times == self._failure_times:
            return
        self._next_scan_time = now + min(_SCAN_S_PER_IMAGE * len(manifests), _CHECK_INTERVAL_S)
        # A link outage delays relays unequally, so their progress is compared anew after it.
        is_connected = self._summit_site in list_neighbors(context.config, view.live_links, context.site)
        self._images = {
            sequence: self._images.get(sequence) or _ImageProgress(now + _CHECK_INTERVAL_S)
            for sequence in manifests
            if is_connected
        }
        for sequence, progress in self._images.items():
            results = self._publisher.get_results(manifests[sequence].object_id)
            if results is None or not results.missing_tasks:
                continue
            changes = self._failure_times.items()
            failed_relays = frozenset(
                relay for relay, time in changes if time > results.start_time - _RESTART_S
            )
            if now >= progress.check_time or failed_relays != progress.failed_relays:
                progress.failed_relays = failed_relays
                self._check_image(manifests[sequence], results, progress, now)

    def _update_failure_times(self, view: NetworkView, now: float) -> None:
        reports, previous_relays = self._holdings.reports, self._responsive_relays
        self._responsive_relays = reports.keys() & view.responsive_peers
        self._failure_times |= dict.fromkeys(previous_relays - self._responsive_relays, now)
        for relay in self._responsive_relays - previous_relays:
            incarnation = reports[relay].incarnation
            if self._incarnations.get(relay, incarnation) == incarnation:
                self._failure_times.pop(relay, None)
            else:
                self._failure_times[relay] = now
            self._incarnations[relay] = incarnation

    def _check_image(
        self, manifest: BatchManifest, results: ImageResults, progress: _ImageProgress, now: float
    ) -> None:
        context, entry_count = self._context, len(manifest.batch_entries)
        progress.check_time = now + scale_retry_interval(_CHECK_INTERVAL_S, entry_count)
        unfinished_files = {task.science for task in results.missing_tasks}
        unfinished = [entry for entry in manifest.batch_entries if entry.file in unfinished_files]
        relays = self._responsive_relays.intersection(context.placement.list_relays(context.site))
        failed_relays = progress.failed_relays
        busy_relays = self._find_owners(unfinished)
        if self._has_stragglers(manifest, results, progress, busy_relays, relays - busy_relays, now):
            entries, targets = unfinished, relays - busy_relays
        else:
            choose_relay, candidates = context.placement.choose_relay, relays | failed_relays
            entries = [
                entry
                for entry in unfinished
                if choose_relay(context.site, entry.placement_index, candidates) in failed_relays
            ]
            sizes = itertools.accumulate((entry.file.size for entry in entries), initial=0)
            entries = [
                entry for entry, size in zip(entries, sizes, strict=False) if size < _MAX_FAILURE_BYTES
            ]
            targets = relays - failed_relays
        if not entries or not targets:
            return
        progress.check_time = now + scale_retry_interval(_REQUEST_INTERVAL_S, entry_count)
        self._request_files(manifest, entries, targets, now)
        self._publisher.handle_backup_tasks(manifest.object_id, now)
        if not progress.has_backups:
            progress.has_backups = True
            self._publisher.counters["backup_tasks"] += len(entries)
            message, slow_relays = (
                "starting backup tasks: task_count=%d slow_relays=%s",
                busy_relays - targets,
            )
            logger.warning(message, len(entries), sorted(slow_relays), extra={"image_id": manifest.object_id})

    def _has_stragglers(
        self,
        manifest: BatchManifest,
        results: ImageResults,
        progress: _ImageProgress,
        busy_relays: set[str],
        idle_relays: set[str],
        now: float,
    ) -> bool:
        if len(idle_relays) < len(busy_relays):
            return False
        grace_s = (
            self._context.config.get_deadline_s(manifest.exposure.instrument) * _MAX_GRACE_DEADLINE_SHARE
        )
        # A relay without a share of the image says nothing about the time that a share takes.
        if idle_relays & self._find_owners([entry for entry in manifest.batch_entries if entry.reference]):
            grace_s = min(grace_s, now - results.start_time)
        progress.stragglers.record_progress(len(idle_relays), len(busy_relays), grace_s, now)
        return progress.stragglers.has_timed_out(now)

    def _find_owners(self, entries: list[FileEntry]) -> set[str]:
        return {
            self._context.placement.rank_relays(self._context.site, entry.placement_index)[0]
            for entry in entries
        }

    def _request_files(
        self, manifest: BatchManifest, entries: list[FileEntry], targets: set[str], now: float
    ) -> None:
        """Have the summit send `entries` to `targets`. Their arrival starts the requested tasks."""
        context = self._context
        request = FileRequest(
            context.placement.assign_files(context.site, entries, targets),
            Urgency.FRESH,
            self._timeline.estimate_manifest_age(manifest, now),
            manifest.exposure.instrument or "",
        )
        for relay in context.config.list_nodes(self._summit_site, NodeRole.RELAY):
            context.outbox.send(relay, request)
