"""The publication state machine that each ledger embeds: results in, committed batches out.

Invariants:
- The primary site offers its result for the commit as soon as it has one.
- The standby site offers its own only after the failover policy has given a reason.
- Every ledger of a processing site collects results, but only the active one requests them.
- The driver commits the register store before it sends the outbox. It may commit the batch store later.
"""

import logging
import math
import random
from collections import Counter
from collections.abc import Callable, Collection
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.api import Stage
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import BatchManifest, scale_retry_interval
from polaris_relay.model.partner import Partner
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.protocol.batch_listing import get_batch_inputs
from polaris_relay.protocol.custody_messages import ProcessRequest, ProcessResults
from polaris_relay.protocol.network import Envelope, NetworkView, Outbox
from polaris_relay.protocol.publication_messages import (
    ResultProgress,
    VoterHeartbeat,
)
from polaris_relay.protocol.timers import RateLimit, Timers
from polaris_relay.publication.assembly import EarlyResults, ImageResults, encode_batch
from polaris_relay.publication.failover import FailoverPolicy
from polaris_relay.publication.ledger_replication import LedgerReplicator
from polaris_relay.publication.open_image import OpenImage
from polaris_relay.publication.peers import get_recheck_time
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.replication import REPLICATION_MESSAGES
from polaris_relay.publication.result_choice import Offer, count_crashes
from polaris_relay.publication.voter import Voter
from polaris_relay.publication.waits import explain_commit_wait, explain_quorum_wait
from polaris_relay.security.generations import GenerationTable
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore

logger = logging.getLogger(__name__)

_FRESH_REQUEST_INTERVAL_S = 0.5
_LATE_REQUEST_INTERVAL_S = 6.0
"""A relay remembers a request until the files arrive, so these cover lost messages and failed runs."""
_REFERENCE_REQUEST_INTERVAL_S = 1.0
"""Between the requests that the arrival of a reference's files brings forward."""
_MAX_REQUEST_INTERVAL_S = 16.0
_MAX_CREDIT_INTERVAL_S = 8.0
"""However many images are open, a lost request or result delays one that has a credit by about this long."""
_LOG_INTERVAL_S, _LOG_BURST_COUNT = 2.0, 20
_TASKS_PER_REQUEST = 24
"""The messages of a request cost as much as this many tasks, so that many open images repeat no faster."""


class PublicationEvent(NamedTuple):
    image_id: str
    stage: Stage


class Publisher:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        incarnation: bytes,
        generations: GenerationTable,
        registers: RegisterStore,
        batches: BatchStore,
        outbox: Outbox,
        rng: random.Random,
        get_wall_time: Callable[[], float],
    ) -> None:
        self._config = config
        self._batches = batches
        self._outbox = outbox
        self._get_wall_time = get_wall_time
        self._site = config.nodes[node_name].site
        self._role = config.sites[self._site].role
        self._relays = config.list_nodes(self._site, NodeRole.RELAY)
        self._result_sources = {node_name, *self._relays}
        self._live_relays: list[str] = []
        self.replicas = ReplicaMonitor(config, node_name, incarnation, outbox)
        self._replicator = LedgerReplicator(config, node_name, batches, outbox, self.replicas)
        self.camera_clock = self._replicator.camera_clock
        self.site_clocks = self._replicator.site_clocks
        self._policy = FailoverPolicy(config, self.replicas, outbox)
        self._early_results = EarlyResults()
        self._images: dict[str, OpenImage] = {}
        """By image ID, the open image whose results are collected. Of rivals, it is the first."""
        self._timers: Timers[str] = Timers()
        self._conditions: object = None
        """What every open image depends on, as of the last tick."""
        self.is_catalog_writable = True
        """Set by the driver, so that a sibling becomes active while the catalog cannot be committed."""
        self._result_time = -math.inf
        """When a relay last reported a result."""
        self._finished_request_time = -math.inf
        """When the image that last got all its results had been requested."""
        self._events: list[PublicationEvent] = []
        self._log_limit = RateLimit(_LOG_INTERVAL_S, _LOG_BURST_COUNT)
        self.counters: Counter[str] = self._replicator.counters
        self.counters.update(differing_results=0, conflicting_batches=0)
        self._voter: Voter | None = None
        if self._role is not SiteRole.ARCHIVE:
            self._voter = Voter(
                config,
                self.replicas,
                generations=generations,
                registers=registers,
                batches=batches,
                replicator=self._replicator,
                outbox=outbox,
                rng=rng,
                find_own_batch=self._find_own_batch,
            )
        self._catch_ups = self._voter.catch_ups if self._voter else {}
        self.vote_log = self._voter.vote_log if self._voter else None
        self._record = self._replicator.evidence.record = self._voter.batch_record if self._voter else None

    @property
    def unrecovered_sites(self) -> list[str]:
        """The sites toward which this ledger would still have a loss if it had started on an empty disk."""
        return [site for site, catch_up in self._catch_ups.items() if not catch_up.is_recovered]

    @property
    def unsynchronized_sites(self) -> list[str]:
        return [site for site, catch_up in self._catch_ups.items() if not catch_up.is_synchronized]

    @property
    def unjoined_sites(self) -> list[str]:
        return [site for site, catch_up in self._catch_ups.items() if catch_up.is_joining]

    @property
    def is_recovered(self) -> bool:
        return not self.unrecovered_sites

    @property
    def has_pending_work(self) -> bool:
        """Whether it needs every tick, even without an open image."""
        return not self.is_recovered or (self.vote_log is not None and self.vote_log.is_rebuilding)

    @property
    def is_congested(self) -> bool:
        """Whether further open images would only wait for their ballots."""
        return self._voter is not None and self._voter.slots.is_congested

    @property
    def known_sequences(self) -> SequenceSet:
        """The committed batches that this ledger holds or that a peer has advertised."""
        return self._replicator.known_sequences

    @property
    def has_old_peer(self) -> bool:
        return self._replicator.has_old_peer

    def handle_message(self, envelope: Envelope, now: float) -> None:
        message = envelope.message
        if isinstance(message, ProcessResults):
            if envelope.source in self._result_sources:
                self._handle_results(message, now)
        elif isinstance(message, ResultProgress):
            self._policy.handle_report(message, now)
        elif isinstance(message, VoterHeartbeat):
            self.replicas.handle_message(envelope, now)
        elif isinstance(message, REPLICATION_MESSAGES):
            self._replicator.handle_message(envelope, now)
        elif self._voter:
            self._voter.handle_message(envelope, now)
        self._resolve_images()

    def handle_tick(self, now: float) -> None:
        self.replicas.is_recovered = self.is_recovered
        self.replicas.is_writable = self._batches.is_writable and self.is_catalog_writable
        self.replicas.is_abstaining = self._record is not None and self._record.is_stale
        self.replicas.handle_tick(now)
        if self._voter:
            self._voter.handle_tick(now)
        if self._record:
            self._record.handle_tick(now)
        self._replicator.handle_tick(now)
        self._policy.send_reports()
        self._resolve_images()
        due_ids = self._timers.take_due_items(now)
        conditions = self.replicas.revision, self._live_relays, self.replicas.peers.view.live_links.keys()
        if conditions != self._conditions:
            self._conditions, due_ids = conditions, list(self._images)
        for image_id in due_ids:
            self._advance_image(self._images[image_id], now)

    def finish_step(self, now: float) -> None:
        """Cast the step's votes, and advance the ballots that it has changed."""
        if self._voter:
            self._voter.finish_step(now)
            self._voter.batch_record.finish_step(now)

    def handle_view(self, view: NetworkView, now: float) -> None:
        live_relays = [relay for relay in self._relays if relay in view.live_peers]
        if live_relays != self._live_relays:
            self._live_relays = live_relays
            for image in self._images.values():
                image.request_time = -math.inf
        if self._voter and view.exclude_stalled_links().has_new_route(self.replicas.peers.view):
            self._voter.reset_backoffs()
        self._replicator.monitor.update_view(view)
        self._policy.handle_view(view, now)
        self.handle_tick(now)

    def publish_image(
        self, image: OpenImage, resolved: BatchManifest, readout_monotonic: float, now: float
    ) -> None:
        """Work on `image` until it has a committed batch. A later call may pin another reference or age."""
        previous, image.resolved, image_id = image.resolved, resolved, resolved.object_id
        if self._voter is None or self._role is SiteRole.SOURCE:
            return
        if image_id not in self._images:
            if self._batches.find_header(image_id):
                return
            image.results = self._early_results.take_results(image_id) or ImageResults(now)
            image.results.expect_tasks(resolved.list_required_tasks())
            image.resolution_time, self._images[image_id] = now, image
        elif self._images[image_id] is image and resolved != previous:
            image.request_time, image.is_offered, image.batch_data = -math.inf, False, None
            image.results.expect_tasks(resolved.list_required_tasks())
            self._voter.offer_result(resolved, None)
        self._images[image_id].readout_monotonic = readout_monotonic
        self._voter.open_image(resolved, readout_monotonic)
        self._advance_image(self._images[image_id], now)

    def suspend_image(self, image: OpenImage) -> None:
        """Forget the work on `image`, as a restart would. A register with a value opens its ballot again."""
        if self._voter and self._images.get(image_id := image.manifest.object_id) is image:
            del self._images[image_id]
            self._voter.close_image(image_id)
            self._policy.close_image(image_id)
            self._timers.cancel_item(image_id)

    def set_withdrawal_check(self, is_withdrawn: Callable[[BatchManifest], bool]) -> None:
        """Propose no result for whose manifest `is_withdrawn` is true, unless a ledger has accepted it."""
        if self._voter:
            self._voter.is_withdrawn = is_withdrawn

    def set_age_source(self, find_age_s: Callable[[BatchManifest, float], float | None]) -> None:
        """See `BatchReplicator.find_age_s`."""
        self._replicator.find_age_s = find_age_s

    def find_accepted_images(self, reference_id: str) -> set[str]:
        """Return the images without a batch here whose accepted or proposed value uses the reference."""
        return {
            manifest.object_id
            for manifest in (self._voter.list_accepted_manifests() if self._voter else ())
            if get_batch_inputs(manifest).reference_id == reference_id
            and not self._batches.find_header(manifest.object_id)
        }

    def attest_disks(self) -> list[str]:
        """See `Voter.attest_disks`. A ledger that does not vote waits for no site."""
        return self._voter.attest_disks() if self._voter else []

    def attest_new_ids(self) -> None:
        if self.vote_log is None:
            raise InvalidInputError(f"only a summit ledger has a vote log: site={self._site}")
        self.vote_log.attest_new_ids()

    def issue_token(self, now: float) -> bytes:
        """Return the opaque token that an ingest client journals before it first submits an image."""
        return self._voter.issue_token(now) if self._voter else self.replicas.incarnation

    def is_token_issuer(self, incarnation_token: bytes | None) -> bool:
        """Return whether this very process created `incarnation_token`."""
        return (incarnation_token or b"").startswith(self.replicas.incarnation)

    def may_vote(self, partner: Partner | None) -> bool:
        return self._voter is not None and self._voter.may_vote(partner)

    def explain_quorum_wait(self, manifest: BatchManifest) -> str | None:
        """Return why the quorum of `manifest` cannot vote now, and how to end the wait. None if it can."""
        return explain_commit_wait(self._config, self.replicas, self._catch_ups, self.vote_log, manifest)

    @property
    def can_all_quorums_vote(self) -> bool:
        reasons = (
            explain_quorum_wait(self._config, self.replicas, self._catch_ups, item) for item in Partner
        )
        has_abstentions = any(map(self.replicas.list_abstaining_ledgers, self._config.sites))
        return not (any(reasons) or has_abstentions or (self.vote_log and self.vote_log.may_abstain))

    def get_results(self, image_id: str) -> ImageResults | None:
        """Return the results collected so far, or None unless this site is working on the image."""
        return self._images[image_id].results if image_id in self._images else None

    def handle_backup_tasks(self, image_id: str, now: float) -> None:
        if image_id in self._images:
            self._policy.record_backups(image_id, now)
            self._timers.schedule_item(image_id, now)

    def handle_files_stored(self, keys: Collection[ObjectKey]) -> None:
        """Request the results again whose runs may have failed for lack of a reference among `keys`."""
        reference_ids = {key.object_id for key in keys if key.kind is ObjectKind.REFERENCE}
        for image in self._images.values() if reference_ids else ():
            if image.batch_manifest.reference_id in reference_ids:
                image.has_new_inputs = True
                self._timers.schedule_item(image.manifest.object_id, -math.inf)

    def restore_batch(self, batch: CommittedBatch, now: float, commit_time: float | None = None) -> None:
        """Store a committed `batch` that was recomputed, or that the site's object store has kept."""
        if summary := self._batches.get_summary(batch.manifest.object_id):
            batch = replace(batch, failover_reason=summary.failover_reason)
        self._replicator.add_batch(batch, None, now, commit_time, delivery=None)

    def take_events(self) -> list[PublicationEvent]:
        events, self._events = self._events, []
        return events

    def _handle_results(self, message: ProcessResults, now: float) -> None:
        results_by_image: dict[str, ImageResults] = {}
        for task, result in message.results:
            image_id = task.image_key.object_id
            if image := self._images.get(image_id):
                result_count = len(image.results.by_task)
                image.results.add_result(task, result)
                image.batch_data = image.batch_data if len(image.results.by_task) == result_count else None
                results_by_image[image_id] = image.results
            elif image_id in self._early_results or not self._batches.find_header(image_id):
                results_by_image[image_id] = self._early_results.add_result(image_id, task, result, now)
        for image_id, results in results_by_image.items():
            is_complete = image_id in self._images and not results.missing_tasks
            # The offer of a lone result says more than a report of it.
            if not (is_complete and self._role is SiteRole.PRIMARY and len(results.by_task) == 1):
                self._policy.record_results(image_id, len(results.by_task), now)
            self._result_time = now
            if is_complete:
                self._finished_request_time = self._images[image_id].request_time
                self._advance_image(self._images[image_id], now)

    def _is_waiting_for_primary(self, image: OpenImage) -> bool:
        return self._role is SiteRole.STANDBY and image.failover_reason is None

    def _advance_image(self, image: OpenImage, now: float) -> None:
        if not image.is_offered:
            self._timers.schedule_item(image.manifest.object_id, get_recheck_time(len(self._images), now))
        is_hot = self._config.settings.standby_mode == "hot"
        if self._is_waiting_for_primary(image) and not (is_hot and image.results.missing_tasks):
            self._apply_failover_policy(image, now)
        may_offer = not self._is_waiting_for_primary(image)
        if image.results.missing_tasks:
            if self.replicas.is_active and (may_offer or is_hot):
                self._request_results(image, now)
            return
        self._record_stage(image, "processed")
        if self._voter and not may_offer:
            self._voter.send_preview(image.batch_manifest, now)
        if self._voter and may_offer and not image.is_offered:
            image.is_offered = True
            self._record_stage(image, "proposed")
            crash_counts = count_crashes(
                image.results.by_task[task] for task in image.batch_manifest.list_tasks()
            )
            offer = Offer(image.batch_manifest, lambda: self._create_value(image), crash_counts)
            self._voter.offer_result(image.batch_manifest, offer)

    def _apply_failover_policy(self, image: OpenImage, now: float) -> None:
        reason = self._policy.find_reason(
            image.manifest.object_id,
            instrument=image.manifest.exposure.instrument,
            task_count=len(image.results.by_task) + len(image.results.missing_tasks),
            image_bytes=image.total_bytes,
            manifest_time=image.resolution_time,
            now=now,
        )
        if reason is None:
            image_id = image.manifest.object_id
            self._timers.schedule_item(image_id, self._policy.get_timeout_time(image_id))
        else:
            image.failover_reason = reason
            if self.replicas.is_active:
                self.counters[f"failovers_{reason}"] += 1
                level = logging.INFO if self._log_limit.admit_event(now) else logging.DEBUG
                logger.log(
                    level, "failing over: reason=%s", reason, extra={"image_id": image.manifest.object_id}
                )

    def _request_results(self, image: OpenImage, now: float) -> None:
        age_s = now - image.readout_monotonic
        if self._is_request_due(image, age_s, now):
            image.request_time, image.has_new_inputs = now, False
            request = ProcessRequest(list(image.results.missing_tasks), age_s)
            for relay in self._live_relays:
                self._outbox.send(relay, request)

    def _is_request_due(self, image: OpenImage, age_s: float, now: float) -> bool:
        """Repeat a request if the relays have fallen silent, or have finished an image requested later."""
        task_count, waited_s = len(image.results.missing_tasks), now - image.request_time
        if image.has_new_inputs and waited_s >= scale_retry_interval(
            _REFERENCE_REQUEST_INTERVAL_S, task_count
        ):
            return True
        is_fresh = age_s < self._config.get_deadline_s(image.manifest.exposure.instrument)
        interval_s = self.replicas.peers.reply_lag_s + scale_retry_interval(
            _FRESH_REQUEST_INTERVAL_S if is_fresh else _LATE_REQUEST_INTERVAL_S,
            task_count + _TASKS_PER_REQUEST * (len(self._images) - 1),
        )
        if image.wait_cause is None:  # It holds a credit.
            interval_s = min(interval_s, self.replicas.peers.reply_lag_s + _MAX_CREDIT_INTERVAL_S)
        if waited_s < interval_s:
            return False
        is_overtaken = self._finished_request_time >= image.request_time + interval_s
        return is_overtaken or now >= self._result_time + interval_s or waited_s >= _MAX_REQUEST_INTERVAL_S

    def _find_own_batch(self, image_id: str) -> CommittedBatch | None:
        image = self._images.get(image_id)
        return self._create_value(image) if image and not image.results.missing_tasks else None

    def _create_value(self, image: OpenImage) -> CommittedBatch:
        if image.batch_data is None:
            image.batch_data = encode_batch(image.batch_manifest, image.results.by_task)
        reason = self._policy.update_reason(image.failover_reason) if image.failover_reason else None
        return CommittedBatch(
            image.batch_manifest, image.batch_data, self._site, self._get_wall_time(), reason
        )

    def _record_stage(self, image: OpenImage, stage: Stage) -> None:
        if stage not in image.stages:
            image.stages.add(stage)
            self._events.append(PublicationEvent(image.manifest.object_id, stage))

    def _resolve_images(self) -> None:
        """Discard the working state of each image whose batch has just been stored."""
        if not (new_batches := self._replicator.take_new_batches()):
            return
        batches = [new.batch for new in new_batches]
        if self._record:
            self._record.record_batches(batch.manifest for batch in batches)
        for batch in batches:
            image_id = batch.manifest.object_id
            self._events.append(PublicationEvent(image_id, "committed"))
            if self._voter:
                self._voter.close_image(image_id)
            self._policy.close_image(image_id)
            self._timers.cancel_item(image_id)
            image = self._images.pop(image_id, None)
            results = image.results if image else self._early_results.take_results(image_id)
            is_compared = self.replicas.is_active and batch.processing_site != self._site
            is_equal = image is not None and image.batch_data == batch.data
            if results and is_compared and not is_equal and results.differs_from(batch.decode_batch()):
                self.counters["differing_results"] += 1
                logger.warning(
                    "local results differ from the committed batch: processing_site=%s",
                    batch.processing_site,
                    extra={"image_id": image_id},
                )
