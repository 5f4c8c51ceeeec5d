"""The policies that keep a site's files complete: acquisition, verification, eviction, rebalancing and
the object store.

Every replica answers requests. Only the active one starts work of its own, which saves duplicate transfers
and reads. Each policy is safe when several replicas run it at once.
"""

from functools import partial

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.eviction import Evictor
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.lag import MAX_LAG_S
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.ledger.object_store.offloading import Offloader
from polaris_relay.ledger.object_store.requests import BucketRequestTracker
from polaris_relay.ledger.pushed_images import PushedImages
from polaris_relay.ledger.rebalancing import Rebalancer
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.ledger.share_queries import ShareQueryTracker
from polaris_relay.ledger.verification import BatchCheck, Scrubber, Verification, Verifier
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import (
    FilesStored,
    InventoryAcknowledgement,
    InventoryUpdate,
    RelayReport,
    ShareReply,
    Urgency,
    VerificationReply,
    VerificationRequest,
)
from polaris_relay.protocol.flow_control import USUAL_WINDOW_IMAGES
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.object_store_messages import BucketFault, BucketReply

_MIN_BACKLOG_IMAGES = 8
"""With this many overdue images, or no credit left, a site that is overloaded throttles other work."""


class Custodian:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        images: ImageTracker,
        losses: LossDetector,
        second_copies: SecondCopyPlanner,
        share_queries: ShareQueryTracker,
        bucket: BucketContents,
        check_batches: BatchCheck,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._images = images
        self._losses = losses
        self._second_copies = second_copies
        self._share_queries = share_queries
        self._is_throttled = self._has_overdue_alerts = False
        self._throttled_urgencies: list[Urgency] = []
        self._running_request_ids: set[int] = set()
        common = (context, manifests, images, holdings, share_queries)
        self.pushed = PushedImages(context, holdings, share_queries)
        self.acquirer = Acquirer(*common, inventories, losses, bucket, self.pushed)
        self._bucket_requests = BucketRequestTracker(context, holdings, bucket)
        self._offloader: Offloader | None = None
        if object_store := context.config.sites[context.site].object_store:
            self._offloader = Offloader(*common, inventories, object_store, bucket, self._bucket_requests)
        else:
            bucket.clear_records()
        self.verifier = Verifier(
            context.site,
            manifests,
            holdings,
            share_queries,
            bucket,
            self._bucket_requests,
            losses,
            second_copies,
            check_batches,
        )
        self._evictor = Evictor(*common, inventories)
        self._rebalancer = Rebalancer(*common, second_copies)
        self._scrubber = Scrubber(context, manifests, holdings, self.verifier)

    @property
    def has_pending_work(self) -> bool:
        """Whether a timer that is shorter than the period is running."""
        return (
            bool(self.acquirer.acquisitions and self._context.replicas.is_active)
            or self._share_queries.has_unsent_claims
            or self.verifier.has_pending_batches
            or self._evictor.has_pending_work
        )

    def handle_message(self, envelope: Envelope, now: float) -> None:
        source = envelope.source
        match envelope.message:
            case RelayReport() as report:
                self._holdings.handle_report(source, report, now)
                self._holdings.report_times[source] = envelope.sent_time
                self._context.lags.record_report(envelope.sent_time, now)
            case ShareReply() as reply:
                self._share_queries.handle_reply(source, reply, now)
            case FilesStored(files):
                files_by_key: dict[ObjectKey, list[FileKey]] = {}
                for file in files:
                    files_by_key.setdefault(file.object_key, []).append(file)
                for key in files_by_key:
                    self._context.timeline.record_file_arrival(key, now)
                    self._losses.handle_file_stored(key)
                    if self._offloader:
                        self._offloader.handle_file_stored(key)
                self.pushed.handle_files_stored(files_by_key, now)
                self.acquirer.handle_files_stored(files_by_key, now)
                self._rebalancer.handle_files_stored(files_by_key, now)
            case BucketReply() as bucket_reply:
                self._bucket_requests.handle_reply(source, bucket_reply)
            case BucketFault(key) if self._offloader:
                self._offloader.handle_fault(key)
            case InventoryUpdate() as update:
                self._inventories.handle_update(source, update, now, now - envelope.sent_time)
                self._recall_failed_reads()
                self._scrubber.adopt_progress(update.scrub_progress)
                if (
                    self._context.config.sites[self._context.config.nodes[source].site].role
                    is not SiteRole.ARCHIVE
                ):
                    self._context.lags.record_peer_lag(source, update.lag_s, now)
            case InventoryAcknowledgement() as acknowledgement:
                self._inventories.handle_acknowledgement(source, acknowledgement)
            case VerificationRequest(request_id, sequences) if request_id not in self._running_request_ids:
                self._running_request_ids.add(request_id)
                callback = partial(self._send_verification, source, request_id)
                self.verifier.start_verification(
                    sequences & self._holdings.receipts, callback, now, needs_one_copy=True
                )
            case VerificationReply() as verification_reply:
                self._evictor.handle_reply(self._context.config.nodes[source].site, verification_reply, now)

    def handle_tick(self, now: float) -> None:
        lags, peers = self._context.lags, self._context.replicas.peers
        lags.handle_tick(now)
        self._inventories.lag_s, peers.lag_s, peers.reply_lag_s = lags.lag_s, lags.lag_s, lags.reply_lag_s
        self._holdings.handle_tick(now)
        self._share_queries.handle_tick(self._manifests)
        self._update_throttling()
        if self._offloader:
            self._offloader.handle_tick(now)
        self._losses.handle_tick(now)
        self.acquirer.handle_tick(
            self._context.view,
            now,
            is_active=self._context.replicas.is_active,
            is_throttled=self._is_throttled,
        )
        self._second_copies.handle_tick(self._rebalancer.stalled, now)
        self._evictor.handle_tick(now, second_copies=self._second_copies)
        if self._context.replicas.is_active:
            self._rebalancer.handle_tick(
                self._inventories.get_inventory(self._context.site).under_replicated, now
            )
            is_bursting = len(self._images.fresh_manifests) >= USUAL_WINDOW_IMAGES / 2
            self._scrubber.handle_tick(now, is_throttled=self._is_throttled or is_bursting)
        else:
            self._scrubber.scrub_batches(now)
        self._inventories.scrub_progress = self._scrubber.progress
        self.verifier.handle_tick(now, has_fresh_images=bool(self._images.fresh))

    def finish_step(self, now: float) -> None:
        self._holdings.finish_step()
        if self._share_queries.has_queued_queries:
            self._update_throttling()
        self._share_queries.advance_queries(
            now, has_overdue_alerts=self._has_overdue_alerts, throttled=self._throttled_urgencies
        )
        self._evictor.release_images(now)
        self._bucket_requests.advance_jobs(now)

    def _recall_failed_reads(self) -> None:
        """This precedes any use of the receipts of the inventory that lists them."""
        site = self._context.site
        inventories = map(self._inventories.get_inventory, self._context.config.sites.keys() - {site})
        forgotten = (item.forgotten_reads[site] for item in inventories if site in item.forgotten_reads)
        self._holdings.recall_failed_reads(join_sequences(forgotten))

    def _update_throttling(self) -> None:
        overdue = self._images.without_known_batch - self._images.fresh
        is_archive = self._context.role is SiteRole.ARCHIVE
        reports = self._holdings.reports.values()
        is_overloaded = self._context.lags.lag_s > MAX_LAG_S or any(item.is_overloaded for item in reports)
        self._is_throttled = is_overloaded and (
            len(overdue) >= _MIN_BACKLOG_IMAGES or self._images.window_load >= 1
        )
        self._has_overdue_alerts = bool(overdue) and not is_archive
        # No alert waits for the archive's copy of a late image.
        first = Urgency.UNPROCESSED if is_archive else Urgency.BACKLOG
        self._throttled_urgencies = [item for item in Urgency if item >= first] if self._is_throttled else []

    def _send_verification(
        self, ledger: str, request_id: int, verification: Verification, now: float
    ) -> None:
        self._running_request_ids.remove(request_id)
        self._context.outbox.send(ledger, VerificationReply(request_id, verification.verified))
