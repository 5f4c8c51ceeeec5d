"""The publication state machine that each ledger embeds: results in, committed batches out.

Invariants:
- The primary site proposes whenever it has a result, and prepares while it is still processing.
- The standby site proposes its own result only after the failover policy has given a reason.
- Every replica of a processing site collects results, but only the designated one requests and proposes them.
- The driver commits the register store before it sends the outbox. It may commit the batch store later.
"""

import dataclasses
import logging
import math
import random
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.model.api import Stage
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.config import ClusterConfig, NodeRole, SiteRole
from polaris_relay.model.custody_messages import ProcessRequest, ProcessResults, Urgency
from polaris_relay.model.manifest import Manifest, Stamp, scale_retry_interval
from polaris_relay.model.network import Envelope, NetworkView, Outbox
from polaris_relay.model.records import encode_record
from polaris_relay.model.scheduling import SchedulingKey, is_within_deadline
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.publication.assembly import EarlyResults, ImageResults, assemble_batch
from polaris_relay.publication.failover import FailoverPolicy, FailoverReason
from polaris_relay.publication.peers import select_priority
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.replication import BatchReplicator
from polaris_relay.publication.stamps import create_token_stamp, derive_supplementary_stamp
from polaris_relay.publication.voter import Voter
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore

logger = logging.getLogger(__name__)

_FRESH_REQUEST_INTERVAL_S = 0.5
_LATE_REQUEST_INTERVAL_S = 2.0
_STAMP_REQUEST_INTERVAL_S = 0.5
_STAMP_REFRESH_INTERVAL_S = 2.0
_MAX_COMMITTED_STAMPS = 1024


class PublicationEvent(NamedTuple):
    image_id: str
    stage: Stage


@dataclasses.dataclass
class _PendingImage:
    manifest: Manifest
    image_bytes: int
    readout_monotonic: float
    results: ImageResults
    failover_deadline: float | None
    """None once this site may propose its own result."""
    failover_reason: FailoverReason | None = None
    request_time: float = -math.inf
    result_time: float | None = None
    """When this site first had every result."""
    stamp_request_time: float = -math.inf
    stages: set[Stage] = dataclasses.field(default_factory=set)


class Publisher:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        incarnation: bytes,
        registers: RegisterStore,
        batches: BatchStore,
        outbox: Outbox,
        rng: random.Random,
        get_wall_time: Callable[[], float],
    ) -> None:
        self._config = config
        self._registers = registers
        self._batches = batches
        self._outbox = outbox
        self._get_wall_time = get_wall_time
        self._site = config.nodes[node_name].site
        self._role = config.sites[self._site].role
        self._relays = config.list_nodes(self._site, NodeRole.RELAY)
        self._result_sources = {node_name, *self._relays}
        self._live_relays: list[str] = []
        self.replicas = ReplicaMonitor(config, node_name, incarnation, outbox)
        self._replicator = BatchReplicator(config, node_name, batches, outbox, self.replicas)
        self.camera_clock = self._replicator.camera_clock
        self._policy = FailoverPolicy(config, self.replicas)
        self._committed_stamps: FIFOCache[str, Stamp] = FIFOCache(_MAX_COMMITTED_STAMPS)
        """The stamps of recent images, for their supplementary images."""
        self._early_results = EarlyResults()
        self._images: dict[str, _PendingImage] = {}
        self._has_resumed = False
        self._events: list[PublicationEvent] = []
        self.counters: Counter[str] = self._replicator.counters
        self.counters.update(differing_results=0, conflicting_batches=0)
        self._voter: Voter | None = None
        if self._role is not SiteRole.ARCHIVE:
            self._voter = Voter(
                config,
                self.replicas,
                registers=registers,
                batches=batches,
                replicator=self._replicator,
                outbox=outbox,
                rng=rng,
                get_readout_monotonic=self._get_readout_monotonic,
            )
        self._releaser = self._voter.releaser if self._voter else None

    @property
    def is_recovered(self) -> bool:
        return self._voter is None or self._voter.acceptor.is_recovered

    @property
    def known_sequences(self) -> SequenceSet:
        """The committed batches that this ledger holds or that a peer has advertised."""
        return self._replicator.known_sequences

    def handle_message(self, envelope: Envelope, now: float) -> None:
        if isinstance(envelope.message, ProcessResults):
            if envelope.source in self._result_sources:
                self._handle_results(envelope.message, now)
            return
        self.replicas.handle_message(envelope, now)
        self._replicator.handle_message(envelope, now)
        image_id = self._voter.handle_message(envelope, now) if self._voter else None
        self._resolve_images()
        if image_id in self._images:
            self._advance_image(self._images[image_id], now)

    def handle_tick(self, now: float) -> None:
        self.replicas.is_recovered, self.replicas.is_writable = self.is_recovered, self._batches.is_writable
        self.replicas.handle_tick(now)
        if self._voter:
            self._voter.handle_tick(now)
        self._replicator.handle_tick(now)
        self._policy.handle_tick(now)
        self._resolve_images()
        if self.is_recovered and not self._has_resumed:
            self._resume_accepted_images(now)
        for image in self._images.values():
            self._advance_image(image, now)

    def handle_view(self, view: NetworkView, now: float) -> None:
        live_relays = [relay for relay in self._relays if relay in view.live_peers]
        if live_relays != self._live_relays:
            self._live_relays = live_relays
            for image in self._images.values():
                image.request_time = now
        self._replicator.monitor.update_view(view)
        self.handle_tick(now)

    def add_image(self, manifest: Manifest, readout_monotonic: float, now: float) -> None:
        """Work on `manifest` until its image has a committed batch.

        The first sequence number of an image stands. Its manifest may change, to pin another reference.
        """
        image_id = manifest.object_id
        if not manifest.needs_batch or self._role not in (SiteRole.PRIMARY, SiteRole.STANDBY):
            return
        if image_id not in self._images:
            if self._batches.find_header(image_id):
                return
            results = self._early_results.take_results(image_id) or ImageResults(now)
            results.expect_tasks(manifest.list_tasks())
            deadline = None
            if self._role is SiteRole.STANDBY:
                deadline = self._policy.compute_deadline(
                    readout_monotonic, results.start_time, now, manifest.total_bytes
                )
            image = _PendingImage(manifest, manifest.total_bytes, readout_monotonic, results, deadline)
            self._images[image_id] = image
        image = self._images[image_id]
        image.readout_monotonic = readout_monotonic
        if manifest.sequence == image.manifest.sequence and manifest != image.manifest:
            image.manifest, image.request_time = manifest, now
            image.results.expect_tasks(manifest.list_tasks())
        if manifest.parent_image_id is not None:
            parent_stamp = self._committed_stamps.get(manifest.parent_image_id, {})
            self.record_stamp(manifest, derive_supplementary_stamp(parent_stamp))
        self._advance_image(image, now)

    def create_incarnation_token(self) -> bytes:
        """Return the opaque token that an ingest client journals before it first submits an image."""
        return self._releaser.create_token() if self._releaser else self.replicas.incarnation

    def issue_incarnation_token(self, now: float) -> bytes:
        """Return a token for a client. Raises RetryableError while the summit's siblings are starting."""
        if self._releaser:
            self._releaser.check_token_readiness(now)
        return self.create_incarnation_token()

    def is_token_issuer(self, incarnation_token: bytes | None) -> bool:
        """Return whether this very process created `incarnation_token`."""
        return (incarnation_token or b"").startswith(self.replicas.incarnation)

    def register_token(self, manifest: Manifest, incarnation_token: bytes | None) -> None:
        """Record the ingest client's token for `manifest`, which this summit ledger has just sealed."""
        self.record_stamp(manifest, create_token_stamp(incarnation_token) or None)

    def record_stamp(self, manifest: Manifest, stamp: Stamp | None) -> None:
        """Store the `stamp` that came with `manifest`."""
        if self._voter and manifest.needs_batch:
            self._voter.acceptor.merge_stamp(manifest.object_id, stamp)

    def get_stamp(self, manifest: Manifest) -> Stamp | None:
        """Return the stamp to send with `manifest`."""
        if self._voter is None or not manifest.needs_batch:
            return None
        return self._voter.acceptor.get_stamp(manifest.object_id) or None

    def request_release(self, manifest: Manifest, now: float) -> bool:
        """Return whether `manifest` may go to another site now. If not, `take_releases` returns it later."""
        if self._releaser is None or not manifest.needs_batch or manifest.parent_image_id is not None:
            return True
        return self._releaser.request_release(manifest, now)

    def take_releases(self) -> list[Manifest]:
        return self._releaser.take_releases() if self._releaser else []

    def get_results(self, image_id: str) -> ImageResults | None:
        """Return the results collected so far, or None unless this site is working on the image."""
        return self._images[image_id].results if image_id in self._images else None

    def restore_batch(self, batch: CommittedBatch, now: float) -> None:
        """Store `batch`, which must be the value that a quarantined batch's header identifies."""
        summary = self._batches.get_summary(batch.manifest.object_id)
        failover_reason = summary.failover_reason if summary else None
        self._replicator.add_batch(replace(batch, failover_reason=failover_reason), None, now)

    def take_events(self) -> list[PublicationEvent]:
        events, self._events = self._events, []
        return events

    def _get_readout_monotonic(self, image_id: str) -> float | None:
        return self._images[image_id].readout_monotonic if image_id in self._images else None

    def _resume_accepted_images(self, now: float) -> None:
        """Work on each accepted value, because after a disk loss it may hold the only copy of a manifest."""
        self._has_resumed = True
        for register in list(self._registers.registers.values()):
            if register.value and register.image_id not in self._images:
                readout_time = register.value.manifest.exposure.readout_time
                age_s = self.camera_clock.estimate_age(readout_time, self._get_wall_time(), now)
                self.add_image(register.value.manifest, now - age_s, now)

    def _handle_results(self, message: ProcessResults, now: float) -> None:
        for task, result in message.results:
            image_id = task.image_key.object_id
            if image := self._images.get(image_id):
                image.results.add_result(task, result)
                if not image.results.missing_tasks:
                    self._advance_image(image, now)
            elif image_id in self._early_results or not self._batches.find_header(image_id):
                self._early_results.add_result(image_id, task, result, now)

    def _advance_image(self, image: _PendingImage, now: float) -> None:
        voter, image_id = self._voter, image.manifest.object_id
        if voter is None:
            return
        self._apply_failover_policy(image, now)
        is_designated = voter.is_designated_proposer(image_id)
        is_hot = image.failover_deadline is None or self._config.cluster.standby_mode == "hot"
        if not image.results.missing_tasks:
            self._record_stage(image, "processed")
        elif is_designated and is_hot:
            self._request_results(image, now)
        self._request_stamp(voter, image, now)
        if self._should_propose(voter, image, is_designated=is_designated):
            proposer = voter.get_proposer(image_id)
            create_value = None if image.results.missing_tasks else lambda: self._create_value(image)
            proposer.advance_ballot(
                create_value, select_priority(self._config, now - image.readout_monotonic), now
            )
            if proposer.is_accepting:
                self._record_stage(image, "proposed")

    def _request_stamp(self, voter: Voter, image: _PendingImage, now: float) -> None:
        """Ask for the rest of the stamp if this replica needs it, or if another voter seems to."""
        if now < image.stamp_request_time:
            return
        image_id = image.manifest.object_id
        if voter.lacks_stamp(image_id):
            image.stamp_request_time = now + _STAMP_REQUEST_INTERVAL_S
            voter.request_stamp(image_id)
        elif self.replicas.is_active and voter.get_proposer(image_id).is_unanswered:
            image.stamp_request_time = now + _STAMP_REFRESH_INTERVAL_S
            voter.request_stamp(image_id)

    def _apply_failover_policy(self, image: _PendingImage, now: float) -> None:
        if image.failover_deadline is None:
            return
        start_time = image.results.start_time
        if image.result_time is None and not image.results.missing_tasks:
            image.result_time = now
        deadline = self._policy.extend_deadline(
            image.failover_deadline, image.image_bytes, start_time, image.result_time
        )
        if reason := self._policy.find_reason(image.image_bytes, start_time, deadline, now):
            image.failover_deadline, image.failover_reason = None, reason
            if self.replicas.is_active:
                self.counters[f"failovers_{reason}"] += 1
                logger.info("failing over: reason=%s", reason, extra={"image_id": image.manifest.object_id})

    def _should_propose(self, voter: Voter, image: _PendingImage, *, is_designated: bool) -> bool:
        """Return whether this replica runs a ballot for `image`.

        Before failover, the standby runs one only for a value that its site has accepted from the primary.
        That value is already chosen, and a ballot with the summit confirms it one ocean round trip before
        the primary's notice would.
        """
        if image.failover_deadline is None:
            return is_designated and voter.can_site_vote(image.manifest.object_id)
        is_summit_live = self.replicas.has_majority(self._config.get_site(SiteRole.SOURCE))
        image_id = image.manifest.object_id
        return is_summit_live and image_id in voter.accepted_ids and voter.can_site_vote(image_id)

    def _request_results(self, image: _PendingImage, now: float) -> None:
        if now < image.request_time:
            return
        age_s = now - image.readout_monotonic
        is_fresh = is_within_deadline(age_s, self._config.cluster)
        interval_s = _FRESH_REQUEST_INTERVAL_S if is_fresh else _LATE_REQUEST_INTERVAL_S
        image.request_time = now + scale_retry_interval(interval_s, self._count_queued_tasks(image, now))
        request = ProcessRequest(list(image.results.missing_tasks), age_s)
        for relay in self._live_relays:
            self._outbox.send(relay, request)

    def _count_queued_tasks(self, image: _PendingImage, now: float) -> int:
        """Count the missing results of `image` and of the images that the relays process before it."""

        def get_order(pending: _PendingImage) -> SchedulingKey:
            return SchedulingKey(Urgency.FRESH, pending.readout_monotonic).apply_deadline(
                self._config.cluster, now
            )

        preceding = (other for other in self._images.values() if get_order(other) <= get_order(image))
        return sum(len(other.results.missing_tasks) for other in preceding)

    def _create_value(self, image: _PendingImage) -> CommittedBatch:
        data = encode_record(assemble_batch(image.manifest, image.results.by_task))
        reason = self._policy.update_reason(image.failover_reason) if image.failover_reason else None
        return CommittedBatch(image.manifest, data, self._site, self._get_wall_time(), reason)

    def _record_stage(self, image: _PendingImage, stage: Stage) -> None:
        if stage not in image.stages:
            image.stages.add(stage)
            self._events.append(PublicationEvent(image.manifest.object_id, stage))

    def _resolve_images(self) -> None:
        """Discard the working state of each image whose batch has just been stored."""
        for batch, _ in self._replicator.take_new_batches():
            image_id = batch.manifest.object_id
            self._events.append(PublicationEvent(image_id, "committed"))
            if self._voter:
                if stamp := self._voter.acceptor.get_stamp(image_id):
                    self._committed_stamps[image_id] = stamp
                self._voter.remove_proposer(image_id)
            image = self._images.pop(image_id, None)
            results = image.results if image else self._early_results.take_results(image_id)
            is_compared = self.replicas.is_active and batch.processing_site != self._site
            if results and is_compared and results.differs_from(batch.decode_batch()):
                self.counters["differing_results"] += 1
                logger.warning(
                    "local results differ from the committed batch: processing_site=%s",
                    batch.processing_site,
                    extra={"image_id": image_id},
                )
