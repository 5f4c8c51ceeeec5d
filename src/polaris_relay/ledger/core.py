"""The sans-I/O core of a ledger: custody bookkeeping joined to batch publication.

The driver works in steps. It delivers any number of events, calls `finish_step`, commits the catalog
and the registers, and only then sends the outbox and answers clients.
"""

import itertools
import random
from collections.abc import Callable
from functools import partial

from cachetools import FIFOCache

from polaris_relay.custody.relay.urgency import MAX_TRACKED_OBJECTS
from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.backup_tasks import BackupScheduler
from polaris_relay.ledger.delivery_monitor import DeliveryMonitor
from polaris_relay.ledger.eviction import Evictor
from polaris_relay.ledger.ingest.sealing import Sealer
from polaris_relay.ledger.manifest_sync import ManifestSync
from polaris_relay.ledger.outage_log import OutageLog
from polaris_relay.ledger.rebalancing import Rebalancer
from polaris_relay.ledger.restoration import BatchRestorer
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.ledger.survey import SurveyResult
from polaris_relay.ledger.verification import Scrubber, Verification, Verifier
from polaris_relay.model.api import VerifyProblem, VerifyReport
from polaris_relay.model.batch import DetectorResult, DetectorStatus
from polaris_relay.model.config import ClusterConfig, SiteRole
from polaris_relay.model.custody_messages import (
    FilesLost,
    FilesStored,
    ImageResolved,
    InventoryUpdate,
    ManifestDelivery,
    ManifestRequest,
    ProcessResults,
    RelayReport,
    ShareReply,
    UploadFailed,
    VerificationReply,
    VerificationRequest,
)
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Manifest, Stamp
from polaris_relay.model.network import Envelope, NetworkView, Outbox
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.publication.publisher import Publisher
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.catalog import Catalog
from polaris_relay.storage.register_store import RegisterStore

MAX_OPEN_LATE_IMAGES = 64
"""Unresolved images past their deadline that the publisher works on at one time."""
OPEN_IMAGE_TIMEOUT_S = 60.0
"""After this long, an unresolved image no longer counts against MAX_OPEN_LATE_IMAGES."""
MAX_TRACKED_UNSAVED = 64


class LedgerCore:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        catalog: Catalog,
        registers: RegisterStore,
        batches: BatchStore,
        outbox: Outbox,
        rng: random.Random,
        get_wall_time: Callable[[], float],
        now: float,
    ) -> None:
        incarnation = rng.randbytes(16)
        site = config.nodes[node_name].site
        self.batches = batches
        self.publisher = Publisher(
            config, node_name, incarnation, registers, batches, outbox, rng, get_wall_time
        )
        camera_clock = self.publisher.camera_clock
        self.state = SiteState(
            config, site, incarnation, catalog, outbox, rng, camera_clock, get_wall_time, now
        )
        self.outages = OutageLog(config, site, catalog, get_wall_time())
        self.deliveries = DeliveryMonitor(self.state, self.outages)
        self.acquirer = Acquirer(self.state)
        self.verifier = Verifier(self.state, self._check_batch)
        self.sealer = Sealer(self.state, self.acquirer) if self.state.role is SiteRole.SOURCE else None
        self._manifest_sync = ManifestSync(self.state, self.publisher.get_stamp)
        self._evictor = Evictor(self.state)
        self._rebalancer = Rebalancer(self.state)
        self._scrubber = Scrubber(self.state, self.verifier)
        self._restorer = BatchRestorer(self.state, self.publisher, batches)
        self._backups = BackupScheduler(self.state, self.publisher)
        self._is_processing_site = site in config.processing_sites
        self._open_times: dict[SequenceNumber, float] = {}
        """When each unresolved image was given to the publisher."""
        self.commit_latencies: list[float] = []
        """Seconds from readout to commit. The driver drains this list into its metrics."""
        self._stamps: FIFOCache[SequenceNumber, Stamp] = FIFOCache(MAX_TRACKED_OBJECTS)
        self._unsaved: FIFOCache[SequenceNumber, ObjectKey] = FIFOCache(MAX_TRACKED_UNSAVED)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        state = self.state
        source_site = state.config.nodes[envelope.source].site
        self.deliveries.record_message(envelope.source, now)
        match envelope.message:
            case RelayReport() as report:
                state.surveyor.handle_report(envelope.source, report)
            case ShareReply() as reply:
                state.surveyor.handle_reply(envelope.source, reply)
            case FilesStored() as stored:
                self._handle_files_stored(stored, now)
            case UploadFailed(object_key) if self.sealer is not None:
                self.sealer.restart_timeout(object_key, now)
            case InventoryUpdate() as update:
                self.publisher.record_incarnation(source_site, update.incarnation)
                state.inventories.handle_update(source_site, update, now)
            case ManifestRequest() as request:
                self._manifest_sync.handle_request(source_site, request, now)
            case ManifestDelivery() as delivery:
                self._handle_manifest(delivery, envelope.sent_time, now)
            case VerificationRequest(request_id, sequences):
                callback = partial(self._send_verification, envelope.source, request_id)
                self.verifier.start_verification(sequences & state.holdings.receipts, callback, now)
            case VerificationReply() as verification_reply:
                self._evictor.handle_reply(source_site, verification_reply, now)
            case FilesLost() as loss if manifest := state.manifests.get_manifest(loss.sequence):
                state.surveyor.start_survey(manifest, partial(self._fail_lost_detectors, loss))
            case _:
                self._handle_publication_message(envelope, now)

    def handle_view(self, view: NetworkView, now: float) -> None:
        self.state.view = view
        self.state.holdings.handle_view(view, now)
        self.publisher.handle_view(view, now)

    def handle_tick(self, now: float) -> None:
        self._update_state(now)
        unresolved = self.state.unresolved
        self.state.unprocessed = unresolved - self.publisher.known_sequences if unresolved else unresolved
        self._open_late_images(now)
        for machine in (self.sealer, self._manifest_sync, self.acquirer, self._evictor, self._rebalancer):
            if machine is not None:
                machine.handle_tick(now)
        self._scrubber.handle_tick(now)
        self._restorer.handle_tick(now)
        if self.state.role is SiteRole.STANDBY:
            self._backups.handle_tick(now)
        self.outages.record_view(self.state.view, self.state.get_wall_time())
        self.deliveries.handle_tick(now)
        self.publisher.handle_tick(now)

    def finish_step(self, now: float) -> None:
        self.state.surveyor.advance_surveys(now)
        self._update_state(now)
        self.state.sets.write_changes()

    def is_ready(self, now: float) -> bool:
        return bool(self.state.holdings.reports) and (self.sealer is None or self.sealer.is_ready(now))

    def _handle_publication_message(self, envelope: Envelope, now: float) -> None:
        was_clock_known = self.publisher.camera_clock.is_known
        self.publisher.handle_message(envelope, now)
        self._restorer.handle_message(envelope.message, now)
        if self.publisher.camera_clock.is_known and not was_clock_known:
            # The ages of the images opened so far may come from this host's wall clock.
            for manifest in filter(None, map(self.state.manifests.get_manifest, self._open_times)):
                self._open_image(manifest, now)

    def _handle_files_stored(self, stored: FilesStored, now: float) -> None:
        for key in dict.fromkeys(file.object_key for file in stored.files):
            self.state.timeline.record_file_arrival(key, now)
        self.acquirer.handle_files_stored(stored.files, now)
        if self.sealer is not None:
            self.sealer.handle_files_stored(stored.files, now)

    def _handle_manifest(self, delivery: ManifestDelivery, sent_time: float, now: float) -> None:
        manifest = delivery.manifest
        if delivery.age_s is not None:
            self.state.timeline.record_readout(manifest.object_key, sent_time - delivery.age_s)
        self.state.manifests.add_manifest(manifest)
        if delivery.stamp is not None:
            self._stamps[manifest.sequence] = delivery.stamp
            if manifest.sequence in self._open_times:
                self._open_image(manifest, now)

    def _send_verification(
        self, ledger: str, request_id: int, verification: Verification, now: float
    ) -> None:
        self.state.outbox.send(ledger, VerificationReply(request_id, verification.verified))

    def _fail_lost_detectors(self, loss: FilesLost, survey: SurveyResult, now: float) -> None:
        if not self.state.holdings.has_all_relays:
            return
        lost_files = {entry.file for entry in survey.missing_entries}.intersection(loss.files)
        results = [
            (task, DetectorResult(task.detector, DetectorStatus.FAILED, "the only copy of the file was lost"))
            for task in survey.manifest.list_tasks()
            if task.science in lost_files
        ]
        ledger = self.state.config.get_ledger(self.state.site)
        self.publisher.handle_message(Envelope(ledger, ProcessResults(results), now), now)

    def _update_state(self, now: float) -> None:
        state = self.state
        for manifest, token in self.sealer.take_sealed() if self.sealer else ():
            if manifest.needs_batch:
                self.publisher.register_token(manifest, token)
            for site in state.inventories.reachable_sites:
                self._manifest_sync.send_manifest(site, manifest, now)
        for manifest in state.manifests.take_new_manifests():
            self._admit_manifest(manifest, now)
        for event in self.publisher.take_events():
            key = ObjectKey(ObjectKind.IMAGE, event.image_id)
            state.timeline.record_stage(key, event.stage, now)
            if event.stage == "committed":
                self._resolve_image(key)
                self._record_commit_latency(key, now)
        state.unresolved = state.manifests.images - self.batches.decided - state.sets["superseded"]
        state.fresh_manifests = {
            sequence: manifest
            for sequence, manifest in state.fresh_manifests.items()
            if sequence in state.unresolved and state.is_fresh(manifest, now)
        }
        state.publish_inventory(now)
        for sequence in [sequence for sequence in self._unsaved if state.is_saved(sequence)]:
            state.timeline.record_stage(self._unsaved.pop(sequence), "saved", now)

    def _record_commit_latency(self, key: ObjectKey, now: float) -> None:
        """Record a batch that this process waited for. A repair or the refill of a disk is no new commit."""
        header = self.batches.find_listed_header(key.object_id)
        if header is None or header.sequence in self.batches.decided:
            return
        age_s = self.state.timeline.get_monotonic_age(key, now)
        if header.summary.commit_time and (age_s is not None or header.sequence in self._open_times):
            age_s = header.summary.commit_time - header.readout_time
        if age_s is not None:
            self.commit_latencies.append(age_s)
            self.deliveries.record_batch(header)

    def _admit_manifest(self, manifest: Manifest, now: float) -> None:
        self.state.timeline.record_stage(manifest.object_key, "manifest", now)
        self._unsaved[manifest.sequence] = manifest.object_key
        if not manifest.needs_batch:
            return
        if self.batches.find_sequence(manifest.object_id) is not None:
            self._resolve_image(manifest.object_key)
        elif self.state.is_fresh(manifest, now):
            self.state.fresh_manifests[manifest.sequence] = manifest
            self._open_image(manifest, now)

    def _resolve_image(self, key: ObjectKey) -> None:
        """A resubmitted image has several manifests, and the batch of any one resolves the others."""
        committed_sequence = self.batches.find_sequence(key.object_id)
        for sequence in self.state.catalog.list_sequences(key):
            if sequence != committed_sequence and sequence in self.state.manifests.images:
                self.state.sets.set_membership("superseded", sequence, True)
        for relay in self.state.holdings.reports:
            self.state.outbox.send(relay, ImageResolved(key))

    def _open_image(self, manifest: Manifest, now: float) -> None:
        if self._is_processing_site:
            self._open_times.setdefault(manifest.sequence, now)
            stamp = self._stamps.get(manifest.sequence)
            self.publisher.add_image(manifest, now - self.state.estimate_age(manifest, now), stamp, now)

    def _open_late_images(self, now: float) -> None:
        if not self._is_processing_site:
            return
        unresolved = self.state.unresolved
        self._open_times = {
            sequence: time for sequence, time in self._open_times.items() if sequence in unresolved
        }
        open_count = sum(now < time + OPEN_IMAGE_TIMEOUT_S for time in self._open_times.values())
        # Only an image whose files are here or on their way is worth a ProcessRequest.
        candidates = itertools.chain(unresolved & self.state.holdings.receipts, self.acquirer.acquisitions)
        unopened = (
            sequence for sequence in candidates if sequence in unresolved and sequence not in self._open_times
        )
        for sequence in itertools.islice(unopened, max(0, MAX_OPEN_LATE_IMAGES - open_count)):
            if (manifest := self.state.manifests.get_manifest(sequence)) is not None:
                self._open_image(manifest, now)

    def _check_batch(self, manifest: Manifest, report: VerifyReport) -> None:
        sequence = self.batches.find_sequence(manifest.object_id)
        if sequence is None or sequence not in self.batches.sequences:
            report.problems.append(VerifyProblem(f"batch/{manifest.object_id}", "missing"))
        elif not self.batches.verify_batch(sequence):
            report.problems.append(VerifyProblem(f"batch/{manifest.object_id}", "corrupt"))
        else:
            report.batch_count += 1
