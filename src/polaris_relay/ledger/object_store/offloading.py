"""Copies every complete object to the site's bucket, and releases local files by age or under pressure.

Invariants:
- A relay releases a file only after the file has been read back from the bucket and has matched its digest.
- A processing site releases nothing that a batch waits for. The summit does so only to keep taking images.
"""

import itertools
import logging
from collections.abc import Iterator
from functools import partial

from polaris_relay.config.cluster import ObjectStoreConfig, SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.ledger.object_store.incomplete_images import IncompleteImageReleaser
from polaris_relay.ledger.object_store.requests import BucketRequestTracker
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import ReleaseFiles, Urgency
from polaris_relay.protocol.object_store_messages import BucketReply, RecordKind, format_bucket_id
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.storage.space import EVICTION_LIMIT, OFFLOAD_LIMIT, REFILL_LIMIT, RESERVE_LIMIT

logger = logging.getLogger(__name__)

PLAN_INTERVAL_S = 0.25
BATCH_WAIT_S = 15.0
"""An upload waits for the image's batch until this long after readout."""
UPLOAD_WINDOW_OBJECTS = 3
"""At each end of the sequence numbers, so that a new image does not wait for ten years of old ones."""
RELEASE_WINDOW_OBJECTS = 4
MAX_CONCURRENT_CONFIRMATIONS = 4
RETRY_INTERVAL_S = 10.0
RELEASE_TIMEOUT_S = 60.0
"""A read-back is valid for this long, so a ledger that resumes after a pause releases nothing."""
RESTORED_RETENTION_S = 20.0
"""Unless space is short, a file that was restored for a cutout or for another site stays for this long."""
_SECONDS_PER_DAY = 86_400


class Offloader:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        images: ImageTracker,
        holdings: SiteHoldings,
        share_queries: ShareQueryTracker,
        inventories: InventoryExchange,
        config: ObjectStoreConfig,
        contents: BucketContents,
        requests: BucketRequestTracker,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._images = images
        self._holdings = holdings
        self._share_queries = share_queries
        self._inventories = inventories
        self._timeline = context.timeline
        self._config = config
        self._contents = contents
        self._requests = requests
        self._incomplete = IncompleteImageReleaser(
            context, manifests, images, holdings, share_queries, inventories, requests
        )
        self._is_processing_site = context.site in context.config.processing_sites
        self._uploads: set[SequenceNumber] = set()
        self._releases: dict[SequenceNumber, int] = {}
        """The size of each object that is being released."""
        self._checks: set[SequenceNumber] = set()
        self._restore_times: dict[SequenceNumber, float] = {}
        self._unclaimed: dict[ObjectKey, None] = {}
        self._failed = self._confirming = EMPTY_SEQUENCES
        self._unchecked_ages = EMPTY_SEQUENCES
        """The rest of a pass that finds the due objects behind one with a later readout time."""
        self._next_plan_time = self._next_retry_time = context.start_time

    def handle_file_stored(self, key: ObjectKey) -> None:
        self._unclaimed[key] = None

    def handle_fault(self, key: ObjectKey) -> None:
        """Read back an object of which a relay could not read a file."""
        for manifest in self._manifests.list_manifests(key):
            if (sequence := manifest.sequence) in self._contents.held and sequence not in self._checks:
                self._checks.add(sequence)
                self._requests.start_check(manifest, manifest.entries, partial(self._finish_check, sequence))

    def handle_tick(self, now: float) -> None:
        self._contents.handle_tick(now)
        replicas = self._context.replicas
        is_active = replicas.is_active
        active = self._inventories.sibling_inventories.get(replicas.get_active_ledger(self._context.site))
        if active and active.bucket_id == format_bucket_id(self._config):
            # This replica's own listing would find the active one's uploads much later.
            self._contents.update_records(RecordKind.MANIFEST, active.in_object_store, EMPTY_SEQUENCES)
        pinned = EMPTY_SEQUENCES
        if self._is_processing_site:
            pinned = self._manifests.references | self._images.required | self._images.without_known_batch
        self._holdings.update_object_store(self._contents.stored - pinned, self._contents.is_reachable)
        if now < self._next_plan_time:
            return
        self._next_plan_time = get_next_period_time(now, PLAN_INTERVAL_S)
        self._claim_restored_files(now, is_active=is_active)
        if now >= self._next_retry_time:
            self._failed, self._next_retry_time = EMPTY_SEQUENCES, now + RETRY_INTERVAL_S
        if is_active and self._contents.is_reachable and self._holdings.reports:
            self._start_uploads(now)
            self._start_releases(now)
            self._confirm_revoked_shares()
            self._incomplete.handle_tick(now, has_other_work=bool(self._uploads or self._releases))

    def _confirm_revoked_shares(self) -> None:
        """A lost catalog, or the release of another manifest of the object, leaves files unclaimed."""
        reports = self._holdings.reports.values()
        revoked = join_sequences(report.manifests - report.claims.confirmed for report in reports)
        revoked = (revoked & self._holdings.offloaded) - self._failed - self._confirming
        count = MAX_CONCURRENT_CONFIRMATIONS - len(self._confirming)
        for manifest in filter(
            None, map(self._manifests.get_manifest, itertools.islice(reversed(revoked), count))
        ):
            self._confirming = self._confirming.with_number(manifest.sequence)
            self._share_queries.start_query(manifest, self._finish_confirmation, urgency=Urgency.REFILL)

    def _finish_confirmation(self, result: ShareQueryResult, now: float) -> None:
        self._confirming = self._confirming.without_number(result.manifest.sequence)
        if any(reply.faults for reply in result.replies.values()):
            self._failed = self._failed.with_number(result.manifest.sequence)

    def _claim_restored_files(self, now: float, *, is_active: bool) -> None:
        """No acquisition queries an object that has a receipt, and only claimed files are released."""
        keys, self._unclaimed = self._unclaimed, {}
        self._restore_times = {s: t for s, t in self._restore_times.items() if now < t + RESTORED_RETENTION_S}
        stored = self._contents.stored if keys and is_active else EMPTY_SEQUENCES
        for sequence in (s for key in keys if stored for s in self._manifests.list_sequences(key)):
            if sequence in stored and (manifest := self._manifests.get_manifest(sequence)):
                self._restore_times[sequence] = now
                self._share_queries.start_query(manifest, lambda result, now: None)

    def _start_uploads(self, now: float) -> None:
        contents = self._contents
        fresh = SequenceSet.from_numbers(
            sequence
            for sequence, manifest in self._images.fresh_manifests.items()
            if self._timeline.estimate_manifest_age(manifest, now) < BATCH_WAIT_S
        )
        candidates = (
            self._holdings.local_receipts - contents.stored - contents.uploaded - self._failed - fresh
        )
        for ordered in (reversed(candidates), iter(candidates)):
            for sequence in itertools.islice(ordered, UPLOAD_WINDOW_OBJECTS):
                is_startable = (
                    sequence not in self._uploads and len(self._uploads) < 4 * UPLOAD_WINDOW_OBJECTS
                )
                if is_startable and (manifest := self._manifests.get_manifest(sequence)):
                    self._uploads.add(sequence)
                    self._share_queries.start_query(manifest, self._upload_shares)

    def _upload_shares(self, result: ShareQueryResult, now: float) -> None:
        callback = partial(self._finish_upload, result.manifest.sequence)
        if result.missing_entries:
            callback(BucketReply(0, error="the site no longer holds every file"), now)
        else:
            self._requests.start_upload(result.manifest, result.shares, callback)

    def _finish_upload(self, sequence: SequenceNumber, reply: BucketReply, now: float) -> None:
        self._uploads.remove(sequence)
        if reply.is_success:
            self._contents.record_upload(sequence)
        else:
            logger.warning("cannot upload to the object store: sequence=%s: %s", sequence, reply.error)
            self._failed = self._failed.with_number(sequence)

    def _finish_check(self, sequence: SequenceNumber, reply: BucketReply, now: float) -> None:
        self._checks.remove(sequence)

    def _find_releasable(self) -> SequenceSet:
        images = self._images
        needed = self._manifests.references | images.required | images.without_local_batch
        return self._contents.held - needed if self._is_processing_site else self._contents.held

    def _start_releases(self, now: float) -> None:
        running = SequenceSet.from_numbers(self._releases)
        candidates = (self._holdings.stored & self._find_releasable()) - self._failed - running
        if self._context.role is SiteRole.SOURCE and self._holdings.has_free_space(OFFLOAD_LIMIT):
            # Alerts must not depend on this bucket, whether they need an image, a late file or a reference.
            inventories = map(self._inventories.get_inventory, self._context.config.processing_sites)
            candidates &= join_sequences(item.receipts | item.evicted for item in inventories)
            candidates -= self._images.without_known_batch
        due = self._list_due_manifests(candidates, now)
        for manifest in itertools.islice(due, RELEASE_WINDOW_OBJECTS - len(self._releases)):
            self._releases[manifest.sequence] = manifest.total_bytes
            self._share_queries.start_query(manifest, self._check_shares)

    def _find_next_restore_bytes(self) -> int:
        """Return the size of the largest file of the first offloaded objects that another site lacks."""
        needed = self._inventories.find_needed_by_peers(self._holdings.offloaded)
        manifests = map(self._manifests.get_manifest, itertools.islice(needed, RELEASE_WINDOW_OBJECTS))
        return max((entry.file.size for item in filter(None, manifests) for entry in item.entries), default=0)

    def _compute_spare_bytes(self) -> float:
        """An evicted object reaches the bucket only through a refill, which needs more free space."""
        holdings = self._holdings
        limit = OFFLOAD_LIMIT._replace(free_fraction=self._config.min_free_fraction)
        spare_bytes = holdings.compute_spare_bytes(limit)
        if shortage_bytes := holdings.compute_shortage_bytes(RESERVE_LIMIT):  # The next file does not fit.
            spare_bytes = min(spare_bytes, -shortage_bytes)
        if restore_bytes := len(holdings.reports) * self._find_next_restore_bytes():
            spare_bytes = min(spare_bytes, holdings.compute_spare_bytes(EVICTION_LIMIT) - restore_bytes)
        if not holdings.next_refill_bytes:
            return spare_bytes
        refill_spare_bytes = holdings.compute_spare_bytes(REFILL_LIMIT) - holdings.next_refill_bytes
        return min(spare_bytes, refill_spare_bytes)

    def _list_due_manifests(self, candidates: SequenceSet, now: float) -> Iterator[Manifest]:
        """Yield the objects to release, oldest first.

        Those that another site is about to fetch go last, newest first, because it fetches the oldest first.
        Those just restored for it stay unless space is short enough for an eviction, where restores stop too.
        """
        needed = self._inventories.find_needed_by_peers(candidates)
        restored = candidates & SequenceSet.from_numbers(self._restore_times)
        idle = candidates - needed - restored
        spare_bytes = self._compute_spare_bytes()
        if spare_bytes < 0:
            iterate_oldest = partial(self._manifests.iterate_by_readout, wall_time=self._timeline.wall_time)
            shortage_bytes = self._holdings.compute_shortage_bytes(EVICTION_LIMIT)
            for ordered, required_bytes in (
                (iterate_oldest(idle), -spare_bytes),
                (iterate_oldest(restored - needed), -spare_bytes),
                (map(self._manifests.get_manifest, reversed(needed - restored)), -spare_bytes),
                (map(self._manifests.get_manifest, reversed(needed & restored)), shortage_bytes),
            ):
                for manifest in filter(None, ordered):
                    if sum(self._releases.values()) >= required_bytes:
                        return
                    yield manifest
            return
        retention_s = self._config.local_retention_days * _SECONDS_PER_DAY

        def is_due(manifest: Manifest) -> bool:
            return self._timeline.estimate_manifest_age(manifest, now) >= retention_s

        for epoch in sorted(idle.epochs):
            manifests = filter(None, map(self._manifests.get_manifest, idle.select_epochs([epoch])))
            yield from itertools.takewhile(is_due, manifests)
        idle -= SequenceSet.from_numbers(self._releases)
        unchecked = (self._unchecked_ages & idle) or idle
        sample = SequenceSet.from_numbers(itertools.islice(unchecked, 1))
        self._unchecked_ages = unchecked - sample
        yield from filter(is_due, filter(None, map(self._manifests.get_manifest, sample)))

    def _check_shares(self, result: ShareQueryResult, now: float) -> None:
        manifest, indexes = result.manifest, set[int]().union(*result.shares.values())
        entries = [manifest.entries[index] for index in sorted(indexes)]
        self._requests.start_check(manifest, entries, partial(self._confirm_release, manifest, indexes))

    def _confirm_release(self, manifest: Manifest, indexes: set[int], reply: BucketReply, now: float) -> None:
        """Query again, because a relay obeys a release only if it names a recent query."""
        if reply.is_success:
            callback = partial(self._release_files, indexes, now + RELEASE_TIMEOUT_S)
            self._share_queries.start_query(manifest, callback)
        else:
            del self._releases[manifest.sequence]
            self._failed = self._failed.with_number(manifest.sequence)

    def _release_files(
        self, verified: set[int], deadline: float, result: ShareQueryResult, now: float
    ) -> None:
        manifest = result.manifest
        del self._releases[manifest.sequence]
        # Several manifests of one object can list the same file.
        sequences = SequenceSet.from_numbers(self._manifests.list_sequences(manifest.object_key))
        dependents = (sequences & self._holdings.local_receipts).with_number(manifest.sequence)
        overlapping = (other.sequence for other in self._manifests.list_overlapping(manifest))
        dependents |= SequenceSet.from_numbers(overlapping) - self._context.sets.defeated
        if now > deadline or dependents - self._find_releasable():
            self._failed = self._failed.with_number(manifest.sequence)
            return
        for relay, indexes in result.shares.items():
            if files := [manifest.entries[index].file for index in indexes if index in verified]:
                self._context.outbox.send(relay, ReleaseFiles(files, result.query_id))
