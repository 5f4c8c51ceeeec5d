"""The proposer's check of the reference that the summit predicted for an image.

Invariant: a processing site proposes a batch only with the reference that its own knowledge selects. While
that knowledge may be incomplete, the batch waits. The committed value includes the resolved manifest, which
has the sequence number, the files and the placement of the sealed one.
"""

import dataclasses

from msgspec.structs import replace

from polaris_relay.ledger.ingest.pairing import has_lone_image, pair_entries
from polaris_relay.ledger.ingest.pinning import get_active_pipeline
from polaris_relay.ledger.references.knowledge import ReferenceKnowledge, has_reached_all_voters
from polaris_relay.ledger.references.selection import (
    find_named_reference,
    find_newest_reference,
    list_reference_manifests,
)
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.config import SiteRole
from polaris_relay.model.manifest import Manifest, ReferenceSelection
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet

UNKNOWN_REFERENCE_TIMEOUT_S = 600.0
"""An image waits this long for a reference that no voting site knows, which may still be uploading."""
_RETRY_INTERVAL_S = 0.25


def _apply_reference(manifest: Manifest, reference: Manifest | None) -> Manifest:
    """Return `manifest` with its files paired with those of `reference`."""
    is_lone_image = has_lone_image(manifest.entries, manifest.missing_files)
    entries = pair_entries(manifest.batch_entries, reference, is_lone_image=is_lone_image)
    manifest = replace(manifest, reference_id=reference.object_id if reference else None)
    if manifest.parent_image_id is None:
        return replace(manifest, entries=entries)
    return replace(manifest, parent_entries=entries)


def _check_band(manifest: Manifest, reference: Manifest | None) -> Manifest:
    """Set `reference_problem` if files of `manifest` pair with a `reference` of another band."""
    band, reference_band = manifest.exposure.band, reference and reference.exposure.band
    is_paired = any(entry.reference for entry in manifest.batch_entries)
    if not (is_paired and band and reference_band) or band == reference_band:
        return manifest
    problem = (
        f"reference {manifest.reference_id} has the band {reference_band!r} and the image has {band!r}, "
        "so a source's color may be reported as a change"
    )
    return replace(manifest, reference_problem=problem)


@dataclasses.dataclass
class _OpenImage:
    sealed: Manifest
    start_time: float
    resolved: Manifest | None = None
    waiting_reason: str | None = None
    inputs: SequenceSet = EMPTY_SEQUENCES
    """The manifests of the other objects whose files the batch needs."""


class PinResolver:
    def __init__(self, state: SiteState, knowledge: ReferenceKnowledge) -> None:
        self._state = state
        self._knowledge = knowledge
        self._images: dict[SequenceNumber, _OpenImage] = {}
        self._references: tuple[SequenceSet, SequenceSet] | None = None
        self._retry_time = 0.0

    def resolve_manifest(self, manifest: Manifest, now: float) -> Manifest | None:
        """Return the manifest to propose, or None if the image waits. It is tracked until it has a batch."""
        if manifest.sequence not in self._images:
            self._images[manifest.sequence] = _OpenImage(manifest, now)
            self._resolve_image(self._images[manifest.sequence], now)
        return self._images[manifest.sequence].resolved

    def take_changed_manifests(self, now: float) -> list[Manifest]:
        """Check the open images again, and return the sealed manifests whose resolution has changed."""
        state = self._state
        self._images = {
            sequence: image
            for sequence, image in self._images.items()
            if sequence in state.images.without_local_batch
        }
        if not self._images:
            return []
        references = state.manifests.references, state.distributed
        has_changed, is_retry_due = references != self._references, now >= self._retry_time
        self._references = references
        if is_retry_due:
            self._retry_time = now + _RETRY_INTERVAL_S
        changed = []
        for image in self._images.values():
            if has_changed or (is_retry_due and (image.waiting_reason or image.sealed.parent_image_id)):
                previous = image.resolved
                self._resolve_image(image, now)
                if image.resolved != previous:
                    changed.append(image.sealed)
        return changed

    def find_required_objects(self) -> SequenceSet:
        """Return the references and the parent images that this site must hold for its open images."""
        return SequenceSet.from_numbers(number for image in self._images.values() for number in image.inputs)

    def explain_wait(self, sequence: SequenceNumber) -> str | None:
        if (image := self._images.get(sequence)) is None:
            return None
        if image.waiting_reason is None and (absent := image.inputs - self._state.holdings.receipts):
            manifest = self._state.manifests.get_manifest(next(iter(absent)))
            return f"this site does not hold {manifest.object_key} yet" if manifest else None
        return image.waiting_reason

    def _resolve_image(self, image: _OpenImage, now: float) -> None:
        image.waiting_reason = self._find_waiting_reason(image, now)
        if image.waiting_reason is None:
            image.resolved = self._select_inputs(image.sealed)
            image.inputs = self._find_inputs(image.resolved)

    def _find_waiting_reason(self, image: _OpenImage, now: float) -> str | None:
        state, manifest = self._state, image.sealed
        if manifest.reference_selection is None:
            return None
        needs_history = manifest.reference_selection is ReferenceSelection.NEWEST
        if reason := self._knowledge.explain_uncertainty(now, needs_history=needs_history):
            return f"the reference cannot be checked: {reason}"
        if manifest.reference_id is None or list_reference_manifests(state, manifest.reference_id):
            return None
        if has_reached_all_voters(state) and now > image.start_time + UNKNOWN_REFERENCE_TIMEOUT_S:
            return None
        return f"reference {manifest.reference_id} is not registered at any site that answers"

    def _select_inputs(self, manifest: Manifest) -> Manifest:
        state, reference_id = self._state, manifest.reference_id
        if manifest.reference_selection is None:
            return manifest
        if manifest.reference_selection is ReferenceSelection.NEWEST or reference_id is None:
            reference = find_newest_reference(state, manifest.exposure, manifest)
        elif (reference := find_named_reference(state, reference_id)) is None:
            cause = "is retired" if list_reference_manifests(state, reference_id) else "was never registered"
            problem = f"reference {reference_id} {cause}"
            return replace(
                _apply_reference(manifest, None), reference_id=reference_id, reference_problem=problem
            )
        if reference is not None and manifest.pipeline_id is None:
            manifest = replace(manifest, pipeline_id=get_active_pipeline(state))
        return _check_band(_apply_reference(manifest, reference), reference)

    def _find_inputs(self, manifest: Manifest) -> SequenceSet:
        state = self._state
        keys = {entry.reference.object_key for entry in manifest.batch_entries if entry.reference}
        keys |= {entry.file.object_key for entry in manifest.parent_entries}
        inputs = SequenceSet.from_numbers(
            sequence for key in keys for sequence in state.catalog.list_sequences(key)
        )
        # The standby site takes back the files that it has evicted only if the primary site cannot publish.
        if state.config.get_site(SiteRole.PRIMARY) in state.inventories.reachable_sites:
            return inputs - state.holdings.evicted
        return inputs
