"""Seals supplementary images: automatically for late files, and on request for any detector without alerts.

Invariant: a manifest of supplementary image n covers only what the committed batches of the parent and of
supplementary images 1 to n-1 lack. Its ID follows from n, and has a write-once register like any image ID.
Whichever ledger's manifest is committed, no detector's alerts are published twice.
"""

import itertools
import logging
from typing import NamedTuple

from polaris_relay.ledger.ingest.contents import get_object_contents
from polaris_relay.ledger.ingest.pairing import has_lone_image, pair_entries
from polaris_relay.ledger.ingest.pinning import get_active_pipeline
from polaris_relay.ledger.references.knowledge import ReferenceKnowledge, list_voting_sites
from polaris_relay.ledger.references.selection import find_named_reference, find_newest_reference
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.ledger.supplements.coverage import Coverage
from polaris_relay.ledger.supplements.late_files import infer_detectors, list_late_entries
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.config import SiteRole
from polaris_relay.model.errors import ConflictError, NotFoundError, PolarisError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind, validate_identifier
from polaris_relay.model.manifest import FileEntry, Manifest, ReferenceSelection
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.supplements import (
    ReprocessReply,
    ReprocessRequest,
    ReprocessState,
    format_supplement_id,
)
from polaris_relay.storage.batch_store import BatchStore

logger = logging.getLogger(__name__)

_EXAMINED_SET = "examined-for-late-files"
_SCAN_INTERVAL_S = 0.5
_MANIFESTS_PER_SCAN = 8
_PRIMARY_DELAY_S = 2.0
"""The standby site seals first, so that two sites rarely seal the same supplementary image."""


class _Family(NamedTuple):
    """An image with its supplementary images."""

    batches: list[CommittedBatch]
    """The committed batches, the parent's first."""
    next_key: ObjectKey
    """The first image without a batch."""
    is_pending: bool
    """Whether a manifest of `next_key` exists."""


class SupplementSealer:
    def __init__(
        self,
        state: SiteState,
        batches: BatchStore,
        knowledge: ReferenceKnowledge,
        sequences: SequenceAllocator,
    ) -> None:
        self._state = state
        self._batches = batches
        self._knowledge = knowledge
        self._sequences = sequences
        self._scan_time = 0.0
        self._unscanned = EMPTY_SEQUENCES
        self._due_times: dict[SequenceNumber, float] = {}

    def handle_tick(self, now: float) -> None:
        """Examine the image manifests that have no batch of their own: late files and resubmissions."""
        if now < self._scan_time or not self._state.replicas.is_active:
            return
        self._scan_time = now + _SCAN_INTERVAL_S
        state = self._state
        candidates = state.manifests.sequences - state.manifests.references - self._batches.decided
        candidates = candidates - state.images.without_local_batch - state.sets[_EXAMINED_SET]
        queue = self._unscanned & candidates or candidates
        sequences = list(itertools.islice(reversed(queue), _MANIFESTS_PER_SCAN))
        self._unscanned = queue - SequenceSet.from_numbers(sequences)
        delay_s = _PRIMARY_DELAY_S if state.role is SiteRole.PRIMARY else 0.0
        for sequence in sequences:
            if now >= self._due_times.setdefault(sequence, now + delay_s):
                del self._due_times[sequence]
                self._examine_manifest(sequence, now)

    def reprocess_image(self, image_id: str, request: ReprocessRequest, now: float) -> ReprocessReply:
        """Seal a supplementary image for every detector of the image that has no alerts yet."""
        state = self._state
        if not (manifests := state.manifests.list_manifests(ObjectKey(ObjectKind.IMAGE, image_id))):
            raise NotFoundError(f"site {state.site} knows no image {image_id!r}")
        parent_id = manifests[0].parent_image_id or image_id
        family = self._load_family(parent_id)
        if family.is_pending:
            return ReprocessReply(ReprocessState.PENDING, family.next_key.object_id)
        parent, coverage = family.batches[0].manifest, Coverage(family.batches)
        if parent.exposure.is_calibration:
            raise ConflictError(f"image {parent_id} is a calibration frame, which yields no alerts")
        entries = [
            *coverage.attempted.values(),
            *self._list_late_entries(parent, coverage, request.detectors),
        ]
        entries = [entry for entry in entries if entry.detector and coverage.lacks_alerts(entry.detector)]
        if not entries:
            return ReprocessReply(ReprocessState.COMPLETE, parent_id)
        self._check_preconditions(now)
        pipeline_id = request.pipeline_id or get_active_pipeline(state)
        if pipeline_id not in state.inventories.get_inventory(state.site).pipeline_ids:
            raise ConflictError(f"not every relay of site {state.site} has pipeline {pipeline_id!r}")
        reference = self._select_reference(parent, request.reference_id)
        self._seal_supplement(family, coverage, entries, reference, pipeline_id)
        detectors = sorted(entry.detector for entry in entries if entry.detector)
        return ReprocessReply(ReprocessState.CREATED, family.next_key.object_id, detectors)

    def _examine_manifest(self, sequence: SequenceNumber, now: float) -> None:
        """Mark the manifest as examined only when the committed batches cover all of its science files."""
        if (manifest := self._state.manifests.get_manifest(sequence)) is None:
            return
        try:
            if manifest.parent_image_id is None and not self._publish_late_files(manifest.object_id, now):
                return
        except RetryableError:
            return
        except PolarisError as error:
            logger.warning("late files have no alerts: %s", error, extra={"image_id": manifest.object_id})
        self._state.sets.set_membership(_EXAMINED_SET, sequence, True)

    def _publish_late_files(self, image_id: str, now: float) -> bool:
        """Seal a supplementary image if one is needed. Returns whether nothing remains to be done."""
        state = self._state
        if (
            self._batches.find_sequence(image_id) is None
            or (family := self._load_family(image_id)).is_pending
        ):
            return False
        parent, coverage = family.batches[0].manifest, Coverage(family.batches)
        manifests = state.manifests.list_manifests(parent.object_key)
        names = {entry.file.name for manifest in manifests for entry in manifest.entries}
        if parent.exposure.is_calibration or names <= coverage.attempted.keys():
            return True
        self._check_preconditions(now)
        entries = self._list_late_entries(parent, coverage, {})
        if entries := [
            entry for entry in entries if entry.detector and coverage.lacks_alerts(entry.detector)
        ]:
            pinned = find_named_reference(state, parent.reference_id) if parent.reference_id else None
            pipeline_id = parent.pipeline_id or get_active_pipeline(state)
            reference = pinned or self._select_reference(parent, None)
            self._seal_supplement(family, coverage, entries, reference, pipeline_id)
        return not entries

    def _load_family(self, parent_id: str) -> _Family:
        batches: list[CommittedBatch] = []
        numbers, image_id = itertools.count(1), parent_id
        while (sequence := self._batches.find_sequence(image_id)) is not None:
            if (batch := self._batches.get_batch(sequence)) is None:
                raise RetryableError(f"the batch of image {image_id} is being repaired")
            # A camera of release 0.3.0 may have used the ID for an image with files of its own.
            if image_id == parent_id or not batch.manifest.entries:
                batches.append(batch)
            image_id = format_supplement_id(parent_id, next(numbers))
        key = ObjectKey(ObjectKind.IMAGE, image_id)
        return _Family(batches, key, not batches or bool(self._state.manifests.list_manifests(key)))

    def _list_late_entries(
        self, parent: Manifest, coverage: Coverage, detectors: dict[str, str]
    ) -> list[FileEntry]:
        state = self._state
        if parent.reference_id and (reference := find_named_reference(state, parent.reference_id)):
            detectors = infer_detectors(parent, reference) | detectors
        # A ledger can hold the batch before the manifest, and other bytes under the same ID must not mix in.
        state.manifests.add_manifest(parent)
        manifests = get_object_contents(state, parent.object_key, parent.sequence).manifests
        return list_late_entries(parent, manifests, coverage.attempted, detectors)

    def _check_preconditions(self, now: float) -> None:
        state = self._state
        for site in set(list_voting_sites(state)).intersection(state.inventories.reachable_sites):
            if state.inventories.get_inventory(site).has_reference_history is None:
                raise RetryableError(f"site {site} runs release 0.3.0, which has no supplementary images")
        if reason := self._knowledge.explain_uncertainty(now):
            raise RetryableError(f"cannot select a reference: {reason}")

    def _select_reference(self, parent: Manifest, reference_id: str | None) -> Manifest:
        state, exposure = self._state, parent.exposure
        if reference_id is not None:
            validate_identifier(reference_id, "reference ID")
            if (reference := find_named_reference(state, reference_id)) is None:
                raise NotFoundError(f"reference {reference_id!r} is retired, or unknown at site {state.site}")
            return reference
        pinned = find_named_reference(state, parent.reference_id) if parent.reference_id else None
        if pinned is not None and parent.reference_selection is ReferenceSelection.NAMED:
            return pinned
        if (reference := find_newest_reference(state, exposure) or pinned) is None:
            raise NotFoundError(
                f"no reference matches field={exposure.field!r} band={exposure.band!r} of image "
                f"{parent.object_id}: add one, or name one with `polaris reprocess --reference-id`"
            )
        return reference

    def _seal_supplement(
        self,
        family: _Family,
        coverage: Coverage,
        entries: list[FileEntry],
        reference: Manifest,
        pipeline_id: str,
    ) -> None:
        parent = family.batches[0].manifest
        extensions = {e.detector: coverage.list_retried_extensions(e.detector) for e in entries if e.detector}
        is_lone_image = has_lone_image([*coverage.attempted.values(), *entries], parent.missing_files)
        manifest = Manifest(
            sequence=self._sequences.create_sequence(needs_batch=True),
            object_key=family.next_key,
            exposure=parent.exposure,
            entries=(),
            reference_id=reference.object_id,
            pipeline_id=pipeline_id,
            reference_selection=ReferenceSelection.NAMED,
            parent_image_id=parent.object_id,
            parent_entries=pair_entries(entries, reference, is_lone_image=is_lone_image),
            retried_extensions={detector: names for detector, names in extensions.items() if names},
            partner=parent.partner,  # That of the committed manifest, which is the same at every ledger.
        )
        self._state.manifests.add_manifest(manifest)
        extra = {"image_id": parent.object_id}
        logger.warning("sealed %s: detector_count=%d", family.next_key, len(entries), extra=extra)
