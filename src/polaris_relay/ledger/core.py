"""The sans-I/O core of a ledger: custody bookkeeping joined to batch publication.

The driver works in steps. It delivers any number of events, calls `finish_step`, commits the stores
with `commit_step`, and only then sends the outbox and answers clients. A step handles only what has changed.
Ticks run the timers: often while there is work, and otherwise once in `LedgerContext.period_s`.
"""

import itertools
import math
import random
from collections import deque
from collections.abc import Callable, Generator
from functools import partial

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.senders import SenderFilter
from polaris_relay.ledger.backup_tasks import BackupScheduler
from polaris_relay.ledger.catalog_rebuild import CatalogRebuild
from polaris_relay.ledger.clock_records import ClockRecords
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.custodian import Custodian
from polaris_relay.ledger.delivery_monitor import DeliveryMonitor
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.image_waits import WaitDetector
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.contents import ContentsIndex
from polaris_relay.ledger.ingest.core import INGEST_MESSAGES, IngestCore
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.inventory_publisher import InventoryPublisher
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.ledger.manifest_sync import ManifestSync
from polaris_relay.ledger.migration import Migration, delete_obsolete_state
from polaris_relay.ledger.milestones import Milestones
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.ledger.orphans import OrphanClassifier
from polaris_relay.ledger.outage_log import OutageLog
from polaris_relay.ledger.overdue_images import OverdueImageFinder
from polaris_relay.ledger.readout_records import ReadoutRecords
from polaris_relay.ledger.recent_batches import RecentBatchSelector
from polaris_relay.ledger.references.knowledge import ReferenceKnowledge
from polaris_relay.ledger.references.resolution import PinResolver
from polaris_relay.ledger.references.selection import ReferenceIndex
from polaris_relay.ledger.references.unreachable_files import ReferenceLossDetector
from polaris_relay.ledger.restoration import BatchRestorer
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.ledger.stage_records import StageRecords
from polaris_relay.ledger.supplements.sealing import SupplementSealer
from polaris_relay.ledger.supplements.withholding import WithheldImages
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.ledger.unsealed_exposures import UnsealedExposures
from polaris_relay.model.api import Milestone, VerifyProblem, VerifyReport
from polaris_relay.model.batch import DetectorResult, DetectorStatus
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import BatchManifest, LateFilesManifest, Manifest
from polaris_relay.model.retirement import RetirementReply
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.supplements import LOST_FILE_REASON, is_supplement_id
from polaris_relay.protocol.custody_messages import (
    ComparisonReply,
    FilesLost,
    FilesStored,
    ImageResolved,
    ManifestDelivery,
    ManifestList,
    ManifestRequest,
    OrphanQuery,
    ProcessResults,
    RelayReport,
    ShareReply,
)
from polaris_relay.protocol.flow_control import MAX_WINDOW_IMAGES
from polaris_relay.protocol.gateway_messages import RevocationQuery
from polaris_relay.protocol.ingest_messages import PipelineUpdate, UploadReport
from polaris_relay.protocol.network import Envelope, NetworkView, Outbox
from polaris_relay.protocol.publication_messages import (
    BatchAdvertisement,
    ContactProbe,
    ContactReply,
    VoterHeartbeat,
)
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.protocol.wire import MESSAGE_TYPES
from polaris_relay.publication.open_image import ImageState, OpenImage
from polaris_relay.publication.publisher import Publisher
from polaris_relay.security.generations import GenerationTable
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.catalog import Catalog
from polaris_relay.storage.register_store import RegisterStore

_MAX_USUAL_FRESH_IMAGES = 4
_MIN_BACKLOG_OBJECTS = 16
_NEWS_LIFETIME_S = 1.0
"""A ledger takes every tick for this long after a change. Then it sleeps, unless it has pending work."""
_PUBLICATION_MESSAGES = frozenset(
    [ProcessResults, *(item for item in MESSAGE_TYPES if item.__module__ == BatchAdvertisement.__module__)]
)
_PERIODIC_MESSAGES = frozenset(
    [ContactProbe, ContactReply, PipelineUpdate, RelayReport, RevocationQuery, ShareReply, VoterHeartbeat]
)
"""They are no news themselves. `_reconcile_state` notices the changes that cannot wait for the period."""


class LedgerCore:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        generations: GenerationTable,
        catalog: Catalog,
        registers: RegisterStore,
        batches: BatchStore,
        outbox: Outbox,
        rng: random.Random,
        get_wall_time: Callable[[], float],
        now: float,
    ) -> None:
        start_wall_time = get_wall_time()
        delete_obsolete_state(catalog)
        incarnation = rng.randbytes(16)
        site = config.nodes[node_name].site
        self.batches = batches
        self.publisher = Publisher(
            config, node_name, incarnation, generations, registers, batches, outbox, rng, get_wall_time
        )
        timeline = Timeline(self.publisher.camera_clock, get_wall_time)
        self.publisher.set_age_source(timeline.get_manifest_age)
        self.context = context = LedgerContext(
            config,
            node_name,
            catalog,
            outbox,
            self.publisher.replicas,
            timeline,
            rng,
            get_wall_time,
            now,
            site_clocks=self.publisher.site_clocks,
        )
        self._is_processing_site = site in config.processing_sites
        self._readout_records = ReadoutRecords(context, start_wall_time)
        self._senders = SenderFilter(config, node_name)

        # What this site and the others hold.
        self.manifests = manifests = ManifestIndex(catalog, context.sets)
        self.holdings = holdings = SiteHoldings(context, manifests, context.sets)
        self.inventories = inventories = InventoryExchange(config, node_name, incarnation, outbox)
        self.images = images = ImageTracker(context, manifests, batches)
        self.offers = offers = ManifestOffers(context, manifests, holdings, inventories)
        self.contents = contents = ContentsIndex(context, manifests, batches.find_sequence)
        self.withheld = WithheldImages(manifests, context.sets)
        self.references = references = ReferenceIndex(context, manifests, inventories)
        images.find_wait_cause = WaitDetector(context, holdings, inventories, references).find_wait_cause
        self.pipelines = pipelines = PipelineSelector(context, inventories)
        self.sequences = SequenceAllocator(context, manifests)
        self._manifest_sync = ManifestSync(context, manifests, inventories, offers)

        # Custody.
        self.bucket = bucket = BucketContents(context.sets, now)
        self.share_queries = share_queries = ShareQueryTracker(context, holdings)
        self.second_copies = second_copies = SecondCopyPlanner(
            context, manifests, images, holdings, inventories, context.sets
        )
        self.losses = losses = LossDetector(context, images, holdings, inventories)
        self._custodian = Custodian(
            context,
            manifests,
            holdings,
            inventories,
            images,
            losses,
            second_copies,
            share_queries,
            bucket,
            self._check_batches,
        )
        self.acquirer, self.verifier = self._custodian.acquirer, self._custodian.verifier
        self.pushed = self._custodian.pushed
        self.rebuild = CatalogRebuild(context, holdings, inventories, offers)
        self._unsealed = UnsealedExposures(
            lambda: self.ingest.list_unsealed_exposures() if self.ingest else ()
        )
        self._inventory_publisher = InventoryPublisher(
            context, manifests, holdings, inventories, images, losses, second_copies, bucket
        )

        # Ingest.
        self.milestones = Milestones(
            context, manifests, holdings, inventories, images, offers, contents, self._find_extended_manifests
        )
        self.ingest: IngestCore | None = None
        if context.role is SiteRole.SOURCE:
            self.ingest = IngestCore(
                context,
                manifests,
                holdings,
                inventories,
                images,
                offers,
                references,
                pipelines,
                contents,
                self.milestones,
                self.acquirer,
                losses,
                self.sequences,
                self.publisher.is_token_issuer,
            )
        self._orphans = OrphanClassifier(context, manifests, holdings, bucket, self.ingest)
        self._migration = Migration(context, manifests, holdings, contents, self.ingest)

        # Alerts.
        self._knowledge = ReferenceKnowledge(
            context, manifests, holdings, inventories, offers, generations.records
        )
        supplements = SupplementSealer(
            context,
            manifests,
            holdings,
            inventories,
            images,
            references,
            pipelines,
            contents,
            batches,
            self._knowledge,
            self.sequences,
        )
        self.supplements = supplements if self._is_processing_site else None
        self.pins = PinResolver(
            context,
            manifests,
            holdings,
            inventories,
            images,
            references,
            pipelines,
            self._knowledge,
            supplements,
        )
        self._restorer = BatchRestorer(
            context, manifests, holdings, timeline, self.publisher, batches, self.pins
        )
        self.publisher.set_withdrawal_check(references.uses_retired_reference)
        self._reference_losses = ReferenceLossDetector(
            context, manifests, holdings, inventories, images, self.publisher
        )
        self._backups = BackupScheduler(context, images, holdings, timeline, self.publisher)
        self.outages = OutageLog(config, site, catalog, get_wall_time())
        self._clock_records = ClockRecords(context)
        self.deliveries = DeliveryMonitor(context, self.outages)
        self.stages = StageRecords(context, manifests)
        self.overdue_images = OverdueImageFinder(context, manifests, images, self.stages)
        self.recent_batches = RecentBatchSelector(batches, context.catalog)
        self._unannounced_keys: deque[ObjectKey] = deque(maxlen=MAX_WINDOW_IMAGES)
        """The latest batches. The active replica may fail before it tells the relays of them."""
        self._awaited_batches: SequenceSet | None = None
        """Those that this replica lacked when it first had every manifest, and still lacks."""
        self._is_busy, self._news_time, self._period_time = True, now, now
        self._reconciled_inputs: object = None
        self._news_inputs: object = None
        self._topology: object = None
        self._unsaved, self._merge_time = EMPTY_SEQUENCES, now
        """Saved manifests whose object is not, and when they are checked again."""
        self.commit_latencies: list[tuple[float, float]] = []
        """Seconds from readout to commit, and the deadline. The driver drains this list into its metrics."""

    def handle_message(self, envelope: Envelope, now: float) -> None:
        if not self._senders.is_permitted(envelope):
            return
        source = envelope.source
        if not (type(envelope.message) in _PERIODIC_MESSAGES or envelope.message.is_heartbeat):
            self._record_news(now)
        if type(envelope.message) in _PUBLICATION_MESSAGES:
            self._handle_publication_message(envelope, now)
            return
        self._custodian.handle_message(envelope, now)
        match envelope.message:
            case message if self.ingest is not None and isinstance(message, INGEST_MESSAGES):
                self.ingest.handle_message(envelope, now)
                if isinstance(message, UploadReport):
                    self._migration.handle_report(source, message, now)
            case FilesStored(files):
                self.publisher.handle_files_stored({file.object_key for file in files})
            case ComparisonReply() as reply if self.supplements is not None:
                self.supplements.comparer.handle_reply(reply)
            case OrphanQuery() as query:
                self._orphans.handle_query(source, query, now)
            case ManifestRequest() as request:
                self._manifest_sync.handle_request(source, request, now)
            case ManifestDelivery() as delivery:
                self._manifest_sync.handle_delivery(envelope, delivery, now)
            case ManifestList() as manifest_list:
                self.offers.standby_relays.handle_list(source, manifest_list)
            case FilesLost() as loss if manifest := self.manifests.get_manifest(loss.sequence):
                self.share_queries.start_query(manifest, partial(self._fail_lost_detectors, loss))

    def handle_view(self, view: NetworkView, now: float) -> None:
        if view.has_new_route(self.context.view):
            self.inventories.expire_heartbeats()
        if (view.live_peers, view.stalled_peers, view.live_links.keys()) != self._topology:
            self._topology = view.live_peers, view.stalled_peers, view.live_links.keys()
            self._record_news(now)
        self.context.view = view
        self.holdings.handle_view(view, now)
        self.publisher.handle_view(view, now)

    @property
    def next_tick_time(self) -> float:
        """Until this time `handle_tick` does nothing, unless an event comes first."""
        if self._is_busy:
            return -math.inf
        return min(self._period_time, self.inventories.expiry_time)

    def handle_tick(self, now: float) -> None:
        if now < self.next_tick_time:
            return
        self._period_time = get_next_period_time(now, self.context.period_s)
        self._take_changes(now)
        self.images.record_known_batches(self.publisher.known_sequences)
        self.images.handle_tick(
            now, is_congested=self.publisher.is_congested, unknown=self.offers.find_unknown_manifests()
        )
        self._open_late_images(now)
        for machine in (self.ingest, self._migration, self.supplements, self._manifest_sync, self._custodian):
            if machine is not None:
                machine.handle_tick(now)
        self._restorer.handle_tick(now)
        self._reference_losses.handle_tick(now)
        if self.context.role is SiteRole.STANDBY:
            self._backups.handle_tick(self.context.view, now)
        has_majority = self.context.replicas.has_majority(self.context.site)
        self.outages.record_view(self.context.view, self.context.get_wall_time(), has_majority=has_majority)
        self._clock_records.handle_tick(now)
        self.deliveries.handle_tick(now)
        self.stages.handle_tick(now)
        self.recent_batches.handle_tick()
        self.publisher.handle_tick(now)
        self._reconciled_inputs = None
        self._is_busy = now < self._news_time + _NEWS_LIFETIME_S or self._has_pending_work(now)

    def finish_step(self, now: float) -> None:
        self._take_changes(now)
        self._custodian.finish_step(now)
        self._reconcile_state(now)
        lags, peers = self.context.lags, self.context.replicas.peers
        peers.is_busy, peers.has_queued_votes = lags.is_busy, lags.has_queued_votes
        self.publisher.finish_step(now)
        self.context.sets.write_changes()
        if self.ingest is not None:
            self.ingest.waits.finish_step(now)
            self._is_busy |= self.ingest.has_open_objects
        self._is_busy |= self.verifier.has_pending_batches

    @property
    def is_draining_backlog(self) -> bool:
        """Whether throughput matters more than latency. It is False while a usual image is on its way."""
        if fresh_count := len(self.images.fresh_manifests):
            return fresh_count > _MAX_USUAL_FRESH_IMAGES
        return len(self.acquirer.acquisitions) + len(self.images.open_images) >= _MIN_BACKLOG_OBJECTS

    def is_ready(self, now: float) -> bool:
        """Operators ask a ready replica first, so one with siblings is not ready until it has caught up."""
        has_heard_peers = bool(self.holdings.reports) and (self.ingest is None or self.ingest.is_ready(now))
        if not (has_heard_peers and self.context.replicas.siblings):
            return has_heard_peers
        if self._awaited_batches is None:
            if self.offers.find_unknown_manifests():
                return False
            self._awaited_batches = self.images.without_local_batch
        if self._awaited_batches:
            self._awaited_batches &= self.images.without_local_batch - self.images.without_known_batch
        return not self._awaited_batches

    def retire_reference(self, reference_id: str) -> Generator[None, None, RetirementReply]:
        """Retire the reference now. The generator names the images that may still be published with it."""
        self.references.retire_reference(reference_id, self.sequences)
        exposure = self.references.list_manifests(reference_id)[0].exposure
        accepted_ids = self.publisher.find_accepted_images(reference_id)

        def create_reply(backlog: SequenceSet) -> Generator[None, None, RetirementReply]:
            pending_ids = set()
            for manifest in map(self.manifests.get_manifest, backlog):
                if isinstance(manifest, BatchManifest) and manifest.exposure.is_science:
                    labels = manifest.exposure.field, manifest.exposure.band
                    if manifest.reference_id == reference_id or labels == (exposure.field, exposure.band):
                        pending_ids.add(manifest.object_id)
                yield
            return RetirementReply(reference_id, True, sorted(accepted_ids), sorted(pending_ids))

        return create_reply(self.images.without_local_batch)

    def _handle_publication_message(self, envelope: Envelope, now: float) -> None:
        if not isinstance(envelope.message, BatchAdvertisement):
            self.publisher.handle_message(envelope, now)
            self._restorer.handle_message(envelope.message, now)
            return
        instrument_count = self.publisher.camera_clock.instrument_count
        self.deliveries.record_message(envelope, now)
        self.publisher.handle_message(envelope, now)
        if self.publisher.camera_clock.instrument_count > instrument_count:
            # The ages of the images opened so far may come from this host's wall clock.
            for image in self.images.open_images.values():
                self._publish_image(image, image.resolved, now)

    def _fail_lost_detectors(self, loss: FilesLost, shares: ShareQueryResult, now: float) -> None:
        if not self.holdings.has_no_recent_absence(now):
            return
        lost_files = {entry.file for entry in shares.missing_entries}.intersection(loss.files)
        images = (image.manifest.object_id for image in self.images.open_images.values())
        collected = list(filter(None, map(self.publisher.get_results, images)))
        results = [
            (task, DetectorResult(task.detector, DetectorStatus.FAILED, LOST_FILE_REASON))
            for image_results in collected
            for task in image_results.missing_tasks
            if task.science in lost_files
        ]
        # A relay without space processes a file from memory, and may still be forwarding it.
        lost_files -= {
            task.science
            for image_results in collected
            for task, result in image_results.by_task.items()
            if result.reason != LOST_FILE_REASON
        }
        if lost_files:
            loss = FilesLost(loss.sequence, [file for file in loss.files if file in lost_files])
            for relay in self.context.config.list_nodes(self.context.site, NodeRole.RELAY):
                self.context.outbox.send(relay, loss)  # A run may be waiting for a sidecar.
            if self.context.role is SiteRole.STANDBY:
                self.losses.send_loss(SiteRole.PRIMARY, loss)
        self.publisher.handle_message(Envelope(self.context.node_name, ProcessResults(results), now), now)

    def _record_news(self, now: float) -> None:
        self._news_time, self._is_busy = now, True

    def _has_pending_work(self, now: float) -> bool:
        """Whether a timer that is shorter than the period may be running."""
        return (
            bool(self.images.open_images or self.offers.find_unknown_manifests())
            or self.holdings.has_pending_work
            or self._custodian.has_pending_work
            or self._migration.has_pending_work
            or self.publisher.has_pending_work
            or not self.is_ready(now)
        )

    def _take_changes(self, now: float) -> None:
        """Follow the new manifests and batches. The cost depends on their number alone."""
        self.inventories.update_reachability(now)
        for manifest in self.ingest.seal_due_objects(now) if self.ingest else ():
            self._manifest_sync.push_manifest(manifest, now)
        if manifests := self.manifests.take_new_manifests():
            self._record_news(now)
            for manifest in manifests:
                self._admit_manifest(manifest, now)
            images = [manifest for manifest in manifests if isinstance(manifest, BatchManifest)]
            self._readout_records.store_readouts(images, self.batches.decided | self.images.superseded, now)
        for event in self.publisher.take_events():
            key = ObjectKey(ObjectKind.IMAGE, event.image_id)
            self.context.timeline.record_stage(key, event.stage, now)
            if event.stage == "committed":
                self.images.record_batch(key)
                self._record_committed_manifest(key)
                if not self._has_only_committed_manifest(key):
                    self.contents.examine_object(key)
                if self.ingest is not None:
                    self.ingest.waits.handle_change(key)
                self._announce_batch(key)
                self._record_commit_latency(key, now)
        while self._unannounced_keys and self.context.replicas.is_active:
            self._announce_batch(self._unannounced_keys.pop())
        self.images.update_states(now)
        for image in self.images.open_fresh_images(now):
            if self.context.role is SiteRole.STANDBY:  # The summit may have withheld it.
                self.pushed.expect_no_push(image.manifest)
            self._resolve_image(image, now)

    def _reconcile_state(self, now: float) -> None:
        """Follow the reports and inventories, if any has changed or a tick has run."""
        holdings, inventories, timeline = self.holdings, self.inventories, self.context.timeline
        receipts, is_active = holdings.receipts, self.context.replicas.is_active
        inputs = holdings.revision, inventories.revision, receipts, self.manifests.references, is_active
        if inputs == self._reconciled_inputs:
            return
        self._reconciled_inputs = inputs
        if inputs != self._news_inputs:
            self._news_inputs = inputs
            self._record_news(now)
        timeline.record_pending_stage("receipt", receipts, now)
        self._knowledge.update_state(now)
        if self.context.role is SiteRole.STANDBY:
            may_seal = is_active and not self.offers.find_unmerged_references()
            self.references.order.order_new_references(self.sequences, may_seal=may_seal)
        self.rebuild.update_state(now)
        self._inventory_publisher.publish_inventory(
            self._knowledge,
            self.pipelines,
            self.references.order.unordered,
            now,
            is_rebuilding=self.rebuild.reason is not None,
            unsealed=self._unsealed.find_earliest(self.manifests.images, now),
        )
        self.pipelines.merge_peer_activations()
        for image in self.pins.list_outdated_images(now):
            self._resolve_image(image, now)
        if saved := inventories.find_saved(timeline.pending["saved"]) - self.contents.incomplete:
            merged = saved - self.contents.single_manifests
            if now >= self._merge_time:
                self._merge_time, self._unsaved = (
                    get_next_period_time(now, self.context.period_s),
                    EMPTY_SEQUENCES,
                )
            unsaved = itertools.filterfalse(self._is_object_saved, merged - self._unsaved)
            self._unsaved |= SequenceSet.from_numbers(unsaved)
            saved -= self._unsaved
            timeline.record_pending_stage("saved", saved, now)

    def _is_object_saved(self, sequence: SequenceNumber) -> bool:
        """Whether the object that `sequence` belongs to is saved."""
        manifest = self.manifests.get_manifest(sequence)
        sequences = self.contents.list_complete_sequences(manifest.object_key) if manifest else []
        return Milestone.SAVED in self.milestones.list_copy_milestones(sequences)

    def _find_extended_manifests(self) -> SequenceSet:
        return self.ingest.find_extended_manifests() if self.ingest else EMPTY_SEQUENCES

    def _has_only_committed_manifest(self, key: ObjectKey) -> bool:
        sequence = self.batches.find_sequence(key.object_id)
        is_single = sequence is not None and self.contents.has_single_complete_manifest(sequence)
        return is_single and self.manifests.list_sequences(key) == [sequence]

    def _record_committed_manifest(self, key: ObjectKey) -> None:
        sequence = self.batches.find_sequence(key.object_id)
        if sequence is not None and (batch := self.batches.get_batch(sequence)):
            if self.ingest is not None or self.manifests.list_sequences(key):
                self.manifests.add_manifest(batch.manifest)  # Without it, a rival would count as the image.
            self.manifests.record_committed_manifest(batch.manifest)
            self.withheld.admit_manifest(batch.manifest)

    def _record_commit_latency(self, key: ObjectKey, now: float) -> None:
        """Record a batch that was committed while this process waited for it, and so no repair or refill."""
        header = self.batches.find_listed_header(key.object_id)
        if header is None or header.sequence in self.batches.decided:
            return
        instrument = header.summary.exposure.instrument if header.summary.exposure else None
        age_s = self.context.timeline.get_monotonic_age(key, instrument, header.readout_time, now)
        if header.summary.commit_time and (age_s is not None or self.images.is_open(header.sequence)):
            if age_s is None:
                age_s = self.context.timeline.estimate_camera_age(instrument, header.readout_time, now)
            latency_s = header.summary.commit_time - header.readout_time
            age_s = latency_s if now - age_s + latency_s >= self.context.start_time else None
        if age_s is not None:
            self.deliveries.record_batch(header)
            exposure, outcome = header.summary.exposure, header.summary.outcome
            # A supplementary image has the readout time of its parent.
            if exposure and outcome and outcome.detector_count and not is_supplement_id(key.object_id):
                self.commit_latencies.append((age_s, self.context.config.get_deadline_s(exposure.instrument)))

    def _admit_manifest(self, manifest: Manifest, now: float) -> None:
        self.context.timeline.record_manifest(manifest, now)
        self.contents.examine_object(manifest.object_key)
        self.withheld.admit_manifest(manifest)
        self.losses.admit_manifest(manifest, now)
        self.pushed.admit_manifest(manifest, now)
        if self.ingest is not None:
            self.ingest.handle_manifest(manifest)
        if isinstance(manifest, LateFilesManifest) and manifest.replaced_sequences:
            self._record_committed_manifest(manifest.object_key)  # A bucket has it only in the batch.
        if not isinstance(manifest, BatchManifest):
            return
        match self.images.admit_manifest(manifest, now):
            case ImageState.FRESH:
                self._resolve_image(self.images.open_images[manifest.sequence], now)
            case ImageState.COMMITTED | ImageState.SUPERSEDED:
                self._record_committed_manifest(manifest.object_key)
                self._announce_batch(manifest.object_key)

    def _announce_batch(self, key: ObjectKey) -> None:
        if not self.context.replicas.is_active:
            self._unannounced_keys.append(key)
            return
        for relay in self.holdings.reports:
            self.context.outbox.send(relay, ImageResolved(key))

    def _resolve_image(self, image: OpenImage, now: float) -> None:
        resolved = self.pins.resolve_image(image, now) if self._is_processing_site else None
        self.images.update_credit(image, resolved or image.resolved, now)
        self._suspend_images()
        if resolved not in (None, image.resolved) and self.images.is_open(image.manifest.sequence):
            self._publish_image(image, resolved, now)

    def _publish_image(self, image: OpenImage, resolved: BatchManifest | None, now: float) -> None:
        if resolved is not None:
            age_s = self.context.timeline.estimate_manifest_age(image.manifest, now)
            self.publisher.publish_image(image, resolved, now - age_s, now)

    def _suspend_images(self) -> None:
        for image in self.images.take_suspended_images():
            self.publisher.suspend_image(image)

    def _open_late_images(self, now: float) -> None:
        self._suspend_images()
        if self.images.overdue:
            # Only an image whose files are here or on their way is worth a ProcessRequest.
            available = [self.holdings.receipts, SequenceSet.from_numbers(self.acquirer.acquisitions)]
            for image in self.images.open_late_images(available, now):
                self._resolve_image(image, now)

    def _check_batches(self, manifests: list[Manifest], report: VerifyReport) -> None:
        sequences = [self.batches.find_sequence(manifest.object_id) for manifest in manifests]
        held = self.batches.sequences
        intact = set(
            self.batches.verify_batches(dict.fromkeys(item for item in sequences if item and item in held))
        )
        for manifest, sequence in zip(manifests, sequences, strict=True):
            if sequence in intact:
                report.batch_count += sequence == manifest.sequence
            elif sequence is None or sequence not in held:
                report.problems.append(VerifyProblem(f"batch/{manifest.object_id}", "missing"))
            else:
                report.problems.append(VerifyProblem(f"batch/{manifest.object_id}", "corrupt"))
