"""Decides when the files of an open object become a manifest, and seals it.

Invariants:
- A manifest lists the files of one submission, which also has every file that was sealed before.
- Any replica may seal. They take turns only to avoid duplicate manifests, which are harmless.
- An image is sealed without a declared file only if that is abandoned, or if its camera has stopped and the
  deadline is near or `seal_timeout_s` has passed. Only the relays' reports show that a camera has stopped.
  A summit that refuses its files, and has no image to evict, counts it as stopped.
  No time counts in which the summit cannot take files, or is taking those of an earlier image.
- Of a detector's files, the first declared one is processed. A later one waits for it as for a missing file.
- A sealed image is closed only after a manifest has recorded each of its declared files.
"""

import logging
import math
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from polaris_relay.custody.relay.slow_uploads import STALL_TIMEOUT_S as STALL_TIMEOUT_S
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.ledger.ingest.keyed_files import select_versions
from polaris_relay.ledger.ingest.open_objects import OpenObject, OpenObjects
from polaris_relay.ledger.ingest.programs import copy_program, select_sealed_labels
from polaris_relay.ledger.ingest.submission import Submission, list_absent_names
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.ledger.references.order import list_replaced_ids, list_versions
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.model.identifiers import FileKey, ObjectKind
from polaris_relay.model.manifest import (
    ImageManifest,
    LateFilesManifest,
    Manifest,
    ReferenceManifest,
)
from polaris_relay.model.partner import decode_incarnations, decode_partner
from polaris_relay.protocol.adaptive_timeout import AdaptiveTimeout

logger = logging.getLogger(__name__)

DEADLINE_RESERVE_SHARE = 1 / 6
"""The share of `deadline_s` that is left for the batch of an image that is sealed without some files."""
TAKEOVER_DELAY_S = 0.5
"""Time that a replica leaves to each replica before it in the order of sealing. It grows with the load."""
_MAX_TAKEOVER_DELAY_S = 4.0
_RANK_OFFSET_S = TAKEOVER_DELAY_S / 4
_CATCH_UP_TURN_COUNT = 4
"""Further delays for a replica that is still fetching manifests, one of which may be of the same object."""
_CHECK_INTERVAL_S = 0.25
_IDLE_CHECK_INTERVAL_S = 4.0
"""For an object with nothing to seal, which can only time out. A new file makes the check due at once."""


class Sealer:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        images: ImageTracker,
        offers: ManifestOffers,
        open_objects: OpenObjects,
        sequences: SequenceAllocator,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._images = images
        self._offers = offers
        self._open_objects = open_objects
        self._sequences = sequences
        self._ledgers = context.config.list_ledgers(context.site)
        self._step_time, self._was_idle = context.start_time, True
        self._resume_time = context.start_time
        """When this process started or last resumed from a pause."""
        self._takeover_delay = AdaptiveTimeout(_MAX_TAKEOVER_DELAY_S)
        self._queue_times: WeakKeyDictionary[OpenObject, float] = WeakKeyDictionary()
        """When the files of each image last may have been queued behind those of an earlier image."""

    def seal_due_objects(self, now: float) -> list[Manifest]:
        """Return the new manifests. Call this in every step."""
        # A ledger without an open object may sleep for a period.
        step_end_time = self._step_time + 2 * self._context.lags.step_s  # A slow ledger is not paused.
        if now > step_end_time + TAKEOVER_DELAY_S + self._context.period_s * self._was_idle:
            self._resume_time = now
        was_paused = now > self._step_time + STALL_TIMEOUT_S
        self._step_time, self._was_idle = now, not self._open_objects.objects
        for open_object in self._open_objects.objects.values() if was_paused else ():
            open_object.progress_time, open_object.due_time = now, None
        sealed = []
        for open_object in self._open_objects.checks.take_due_items(now):
            if submission := self._choose_submission(open_object, now):
                sealed.append(self._seal_submission(open_object, submission))
        return sealed

    def record_sibling_manifest(self, open_object: OpenObject) -> None:
        if open_object.due_time is not None:
            self._takeover_delay.record_reply(open_object.due_time, self._step_time)

    def seal_replacement(self, contents: ObjectContents, lost_files: set[FileKey]) -> None:
        """Abandon `lost_files`, with a manifest of the other files of each manifest that lists one."""
        first, names = contents.manifests[0], {file.name for file in lost_files}
        replaced = [item for item in contents.manifests if any(e.file in lost_files for e in item.entries)]
        kept = {e.file: e for item in reversed(replaced) for e in item.entries if e.file not in lost_files}
        manifest = LateFilesManifest(
            sequence=self._sequences.create_sequence(first.exposure, needs_batch=False),
            object_key=replaced[0].object_key,  # For a rival image, it is the original ID.
            exposure=first.exposure,
            entries=tuple(kept[file] for file in sorted(kept)),
            missing_files=tuple(sorted(contents.absent_names | names)),
            abandoned_files=tuple(sorted(contents.abandoned_names | names)),
            provenance=contents.provenance,
            replaced_sequences=tuple(item.sequence for item in replaced),
        )
        extra = {"image_id": first.object_id}
        logger.warning("abandoning %d lost files of %s", len(names), first.object_key, extra=extra)
        self._manifests.add_manifest(manifest)
        self._open_objects.refresh_contents(first.object_key)

    def _choose_submission(self, open_object: OpenObject, now: float) -> Submission | None:
        """Return the submission to seal now. Close the object if it has timed out with nothing to seal."""
        submission = open_object.find_leading_submission()
        if submission and self._is_upload_blocked(submission):
            open_object.progress_time = now
        idle_s, timeout_s = now - open_object.progress_time, self._context.config.settings.seal_timeout_s
        contents, checks = open_object.contents, self._open_objects.checks
        has_new_files = submission is not None and len(submission.files) > len(contents.entries)
        is_idle = not has_new_files and (not contents.is_sealed or open_object.is_fully_recorded())
        interval_s = min(_IDLE_CHECK_INTERVAL_S, timeout_s - idle_s) if is_idle else 0.0
        checks.schedule_item(open_object, now + max(interval_s, _CHECK_INTERVAL_S))
        if submission is None or not self._is_manifest_due(open_object, submission, idle_s, now):
            open_object.due_time = None
            if idle_s >= timeout_s and not self._awaits_first_manifest(open_object):
                # An empty image or a partial reference is useless, and a later declaration opens it again.
                self._open_objects.close_object(open_object)
            return None
        open_object.due_time = now if open_object.due_time is None else open_object.due_time
        if now < (turn_time := self._compute_turn_time(open_object, submission, open_object.due_time)):
            checks.schedule_item(open_object, turn_time)
            return None
        if self._open_objects.refresh_contents(open_object.key):
            return None  # Another replica's manifest has arrived in this step.
        return submission

    def _awaits_first_manifest(self, open_object: OpenObject) -> bool:
        leading = None if open_object.contents.is_sealed else open_object.find_leading_submission()
        return bool(leading and leading.files) and open_object.key.kind is ObjectKind.IMAGE

    def _is_manifest_due(
        self, open_object: OpenObject, submission: Submission, idle_s: float, now: float
    ) -> bool:
        contents, settings = open_object.contents, self._context.config.settings
        has_new_files = len(submission.files) > len(contents.entries)
        deadline_s = self._context.config.get_deadline_s(submission.exposure.instrument)
        max_idle_s = min(deadline_s * (1 - DEADLINE_RESERVE_SHARE), settings.seal_timeout_s)
        if has_new_files and idle_s < max_idle_s and submission.awaits_original(contents):
            # Like a missing file, the original may not cost a deadline that can still be met.
            age_s = self._context.timeline.estimate_age(open_object.key, submission.exposure, now)
            is_deadline_near = deadline_s * (1 - DEADLINE_RESERVE_SHARE) <= age_s < deadline_s
            if not (is_deadline_near and self._has_camera_stopped(open_object, submission, now)):
                return False
        if has_new_files and submission.has_every_file(contents):
            return True
        is_stalled = idle_s >= min(STALL_TIMEOUT_S, settings.seal_timeout_s)
        if not is_stalled or open_object.key.kind is ObjectKind.REFERENCE:
            return False
        if contents.is_sealed:
            new_names = submission.list_absent_names(contents) - contents.absent_names
            return (
                has_new_files
                or not submission.abandoned_names.isdisjoint(contents.missing_names)
                or (bool(new_names) and idle_s >= min(deadline_s, settings.seal_timeout_s))
            )
        if not has_new_files:
            return False
        if not (awaited_names := submission.list_awaited_names(contents)):
            return True
        # Without a stored image, only the eviction of this one can free the space for its other files.
        stored_images = self._holdings.stored - self._manifests.references
        needs_eviction = open_object.refusing_relays and not stored_images
        if not needs_eviction and not self._has_camera_stopped(open_object, submission, now):
            return False
        age_s = self._context.timeline.estimate_age(open_object.key, submission.exposure, now)
        # After an outage that outlasted the deadline, a camera gets that long again to send most files.
        is_resuming = age_s >= deadline_s and len(submission.files) <= len(awaited_names)
        waited_s = idle_s if is_resuming or submission.was_declared_late else age_s
        unqueued_s = now - self._queue_times.get(open_object, -math.inf)
        is_deadline_near = min(waited_s, unqueued_s) >= deadline_s * (1 - DEADLINE_RESERVE_SHARE)
        return is_deadline_near or min(idle_s, unqueued_s) >= settings.seal_timeout_s

    def _has_camera_stopped(self, open_object: OpenObject, submission: Submission, now: float) -> bool:
        """Whether every relay has reported, after the stall, that it takes no file of this or an older image.

        A client uploads its oldest image first. One that has every file may serve several instruments.
        """
        holdings, exposure, has_stopped = self._holdings, submission.exposure, True
        for upload in (upload for report in holdings.reports.values() for upload in report.slow_uploads):
            if upload.object_key == submission.storage_key:
                has_stopped = False
            elif upload.readout_time <= exposure.readout_time and (
                submission.is_single_host or upload.instrument == exposure.instrument
            ):
                has_stopped, self._queue_times[open_object] = False, now
        stall_s = min(STALL_TIMEOUT_S, self._context.config.settings.seal_timeout_s)
        report_times = (holdings.report_times.get(relay, -math.inf) for relay in holdings.reports)
        return (
            has_stopped
            and holdings.has_no_recent_absence(now)
            and min(report_times) >= open_object.progress_time + stall_s
        )

    def _compute_turn_time(self, open_object: OpenObject, submission: Submission, due_time: float) -> float:
        """After a start or a pause, this replica waits in case another has sealed an older object."""
        node_name, peers = self._context.node_name, self._context.view.responsive_peers
        ranking = sorted(self._ledgers, key=lambda name: name != submission.declaring_ledger)
        ledgers = [name for name in ranking if name == node_name or name in peers]
        has_just_resumed = len(self._ledgers) > 1 and self._resume_time > due_time - STALL_TIMEOUT_S
        is_declared_since = open_object.declaration_time > self._resume_time
        turn_count = ledgers.index(node_name) + (has_just_resumed and not is_declared_since)
        if (turn_count or not is_declared_since) and self._offers.find_unknown_manifests():
            turn_count += _CATCH_UP_TURN_COUNT
        # Replicas that disagree on which others respond can count the same turn. Their ranks never agree.
        offset_s = _RANK_OFFSET_S * ranking.index(node_name) if turn_count else 0.0
        if ledgers[0] != node_name:  # That replica's manifest may be in the queue.
            offset_s += self._context.lags.intake_lag_s
        delay_s = self._takeover_delay.get_timeout_s(TAKEOVER_DELAY_S, self._step_time)
        return due_time + (delay_s + self._context.lags.reply_lag_s) * turn_count + offset_s

    def _is_upload_blocked(self, submission: Submission) -> bool:
        """Whether no relay answers, or none has space for another file until a stored image is evicted."""
        holdings = self._holdings
        if not holdings.reports:
            return True
        file_bytes = next((file.size for file in submission.files.values()), 0)
        is_full = all(report.free_bytes < file_bytes for report in holdings.reports.values())
        awaited_names = submission.assignments.keys() - submission.files.keys() - submission.abandoned_names
        return is_full and bool(awaited_names and holdings.stored - self._manifests.references)

    def _seal_submission(self, open_object: OpenObject, submission: Submission) -> Manifest:
        key, contents = open_object.key, open_object.contents
        unsealed = submission.files.keys() - contents.entries.keys()
        labels, own_exposure = select_sealed_labels(
            self._context.config,
            submission,
            [label for label in submission.assignments if label in unsealed],
            is_sealed=contents.is_sealed,
        )
        # A manifest has each name once. A further version of a name follows in the next one.
        versions = select_versions({label: submission.assignments[label] for label in labels})
        files = {
            label: file
            for label, file in submission.files.items()
            if label in contents.entries or versions.get(file.name) == label
        }
        submission = replace(submission, files=files)
        missing_names, abandoned_names = list_absent_names(contents, submission)
        absent_names = tuple(sorted([*missing_names, *abandoned_names]))
        entries = submission.create_entries(contents)
        is_image = key.kind is ObjectKind.IMAGE
        # With another exposure than that of the image, late files would be a rival.
        exposure = contents.manifests[0].exposure if contents.is_sealed else submission.exposure
        exposure = copy_program(exposure, own_exposure) if own_exposure else exposure
        sequence = self._sequences.create_sequence(
            exposure if is_image else None, needs_batch=is_image and not contents.is_sealed, entries=entries
        )
        manifest: Manifest
        if not is_image:
            manifest = ReferenceManifest(
                sequence=sequence,
                object_key=key,
                exposure=submission.exposure,
                entries=entries,
                preceding_images=self._images.without_local_batch,
                replaced_ids=list_replaced_ids(
                    list_versions(self._context, self._manifests, submission.exposure)
                ),
                provenance=submission.provenance,
            )
        elif contents.is_sealed:
            manifest = LateFilesManifest(
                sequence=sequence,
                object_key=submission.storage_key,
                exposure=exposure,
                entries=entries,
                missing_files=absent_names,
                abandoned_files=tuple(abandoned_names),
                provenance=contents.provenance,
            )
        else:
            manifest = ImageManifest(
                sequence=sequence,
                object_key=key,
                exposure=exposure,
                entries=entries,
                missing_files=absent_names,
                abandoned_files=tuple(abandoned_names),
                provenance=submission.provenance,
                reference_id=submission.reference_id,
                reference_selection=submission.reference_selection,
                pipeline_id=submission.pipeline_id,
                partner=decode_partner(submission.token),
                incarnations=decode_incarnations(submission.token),
            )
        if absent_names:
            extra = {"image_id": key.object_id}
            logger.warning("sealing %s without %d files", key, len(absent_names), extra=extra)
        self._manifests.add_manifest(manifest)
        self._open_objects.refresh_contents(key)
        return manifest
