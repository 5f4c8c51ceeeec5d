"""The proposer's check of the reference that the summit predicted for an image.

Invariant: a processing site proposes a batch only with the reference that its own knowledge selects. While
that knowledge may be incomplete, the batch waits. The committed value includes the resolved manifest, which
has the sequence number, the files and the placement of the sealed one.
"""

from msgspec.structs import replace

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.pairing import has_lone_image, pair_entries
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.references.knowledge import ReferenceKnowledge
from polaris_relay.ledger.references.selection import (
    ReferenceIndex,
)
from polaris_relay.model.manifest import (
    BatchManifest,
    ReferenceManifest,
    ReferenceSelection,
    SupplementaryManifest,
)
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.publication.open_image import OpenImage

UNKNOWN_REFERENCE_TIMEOUT_S = 600.0
"""An image waits this long for a reference that no voting site knows, which may still be uploading."""
_RETRY_INTERVAL_S = 0.25


def _apply_reference(manifest: BatchManifest, reference: ReferenceManifest | None) -> BatchManifest:
    """Return `manifest` with its files paired with those of `reference`."""
    manifest = replace(manifest, reference_id=reference.object_id if reference else None)
    if isinstance(manifest, SupplementaryManifest):
        return replace(
            manifest, parent_entries=pair_entries(manifest.parent_entries, reference, is_lone_image=False)
        )
    is_lone_image = has_lone_image(manifest.entries, manifest.missing_files)
    return replace(manifest, entries=pair_entries(manifest.entries, reference, is_lone_image=is_lone_image))


def _check_band(manifest: BatchManifest, reference: ReferenceManifest | None) -> BatchManifest:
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


class PinResolver:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        images: ImageTracker,
        references: ReferenceIndex,
        pipelines: PipelineSelector,
        knowledge: ReferenceKnowledge,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._images = images
        self._references = references
        self._pipelines = pipelines
        self._knowledge = knowledge
        self._checked_references: tuple[SequenceSet, SequenceSet] | None = None
        self._retry_time = 0.0

    def resolve_image(self, image: OpenImage, now: float) -> BatchManifest | None:
        """Return the manifest to propose, or else set `image.waiting_reason`."""
        image.waiting_reason = self._find_waiting_reason(image, now)
        if image.waiting_reason is not None:
            return None
        resolved = self._select_inputs(image.manifest)
        image.inputs = self._find_inputs(resolved)
        return resolved

    def list_outdated_images(self, now: float) -> list[OpenImage]:
        """Return the open images that are due to be resolved again."""
        references = self._manifests.references, self._context.sets.distributed
        has_changed, is_retry_due = references != self._checked_references, now >= self._retry_time
        self._checked_references = references
        if is_retry_due:
            self._retry_time = now + _RETRY_INTERVAL_S
        return [
            image
            for image in self._images.open_images.values()
            if has_changed or (is_retry_due and (image.waiting_reason or image.manifest.parent_image_id))
        ]

    def explain_wait(self, sequence: SequenceNumber) -> str | None:
        if (image := self._images.open_images.get(sequence)) is None:
            return None
        if image.waiting_reason is None and (absent := image.inputs - self._holdings.receipts):
            manifest = self._manifests.get_manifest(next(iter(absent)))
            return f"this site does not hold {manifest.object_key} yet" if manifest else None
        return image.waiting_reason

    def _find_waiting_reason(self, image: OpenImage, now: float) -> str | None:
        manifest = image.manifest
        if manifest.reference_selection is None:
            return None
        needs_history = manifest.reference_selection is ReferenceSelection.NEWEST
        if reason := self._knowledge.explain_uncertainty(needs_history=needs_history, since=image.open_time):
            return f"the reference cannot be checked: {reason}"
        if manifest.reference_id is None or self._references.list_manifests(manifest.reference_id):
            return None
        if self._inventories.has_reached_all_voters() and now > image.open_time + UNKNOWN_REFERENCE_TIMEOUT_S:
            return None
        return f"reference {manifest.reference_id} is not registered at any site that answers"

    def _select_inputs(self, manifest: BatchManifest) -> BatchManifest:
        reference_id = manifest.reference_id
        if manifest.reference_selection is None:
            return manifest
        if manifest.reference_selection is ReferenceSelection.NEWEST or reference_id is None:
            reference = self._references.find_newest_reference(manifest.exposure, manifest)
        elif (reference := self._references.find_named_reference(reference_id)) is None:
            cause = "is retired" if self._references.list_manifests(reference_id) else "was never registered"
            problem = f"reference {reference_id} {cause}"
            return replace(
                _apply_reference(manifest, None), reference_id=reference_id, reference_problem=problem
            )
        if reference is not None and manifest.pipeline_id is None:
            manifest = replace(manifest, pipeline_id=self._pipelines.get_active_pipeline())
        if manifest.reference_selection is ReferenceSelection.NEWEST and self._knowledge.relies_on_summit:
            site = self._context.site
            problem = f"{site} had lost its disks, so only the summit's disks show which reference is newest"
            manifest = replace(manifest, reference_problem=problem)
        return _check_band(_apply_reference(manifest, reference), reference)

    def _find_inputs(self, manifest: BatchManifest) -> SequenceSet:
        keys = {entry.reference.object_key for entry in manifest.batch_entries if entry.reference}
        keys |= {entry.file.object_key for entry in manifest.batch_entries} - {manifest.object_key}
        inputs = SequenceSet.from_numbers(
            sequence for key in keys for sequence in self._context.catalog.list_sequences(key)
        )
        # The standby site takes back the files that it has evicted only if the primary site cannot publish.
        if self._context.config.get_site(SiteRole.PRIMARY) in self._inventories.reachable_sites:
            return inputs - self._holdings.evicted
        return inputs
