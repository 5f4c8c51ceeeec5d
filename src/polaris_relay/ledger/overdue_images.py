"""Finds the science images that are past their deadline without a batch."""

import itertools

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.stage_records import StageRecords
from polaris_relay.model.batch_outcome import has_detectors
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.supplements import is_supplement_id

_MAX_EXAMINED_IMAGES = 128
"""For each call. A waiting image that is not FRESH counts as overdue until a call has examined it."""


class OverdueImageFinder:
    def __init__(
        self, context: LedgerContext, manifests: ManifestIndex, images: ImageTracker, stages: StageRecords
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._images = images
        self._stages = stages
        self._overdue = self._without_deadline = EMPTY_SEQUENCES

    def find_overdue_images(self, now: float) -> SequenceSet:
        # `without_known_batch` is as old as the last tick, and may include images that have a batch by now.
        waiting = self._images.without_known_batch & self._images.without_local_batch
        self._overdue &= waiting
        self._without_deadline &= waiting
        waiting -= self._images.fresh | self._without_deadline
        newest = itertools.islice(reversed(waiting - self._overdue), _MAX_EXAMINED_IMAGES)
        for manifest in filter(None, map(self._manifests.get_manifest, newest)):
            if not (manifest.exposure.is_science and has_detectors(manifest)):
                self._without_deadline = self._without_deadline.with_number(manifest.sequence)
            elif self._is_overdue(manifest, now):
                self._overdue = self._overdue.with_number(manifest.sequence)
                continue
            waiting = waiting.without_number(manifest.sequence)
        return waiting

    def _is_overdue(self, manifest: Manifest, now: float) -> bool:
        """A supplementary image has its parent's readout time, so its deadline runs from its manifest."""
        age_s = self._context.timeline.estimate_manifest_age(manifest, now)
        if is_supplement_id(manifest.object_id):
            events = self._stages.list_events(manifest.object_key, manifest.exposure, now)
            age_s -= next((event.age_s for event in events if event.stage == "manifest"), 0.0)
        return age_s >= self._context.config.get_deadline_s(manifest.exposure.instrument)
