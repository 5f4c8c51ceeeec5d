"""The proposer's check of the reference that the summit predicted for an image.

Invariant: a processing site proposes a batch only with the reference that its own knowledge selects. While
that knowledge may be incomplete, the batch waits. The committed value includes the resolved manifest, which
has the sequence number, the files and the placement of the sealed one.
"""

import contextlib

from msgspec import UNSET
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.pairing import has_lone_image, is_ignored, pair_entries
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.ingest.published_files import (
    find_published_files,
    find_readout_interval,
    withhold_entries,
)
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.references.knowledge import ReferenceKnowledge
from polaris_relay.ledger.references.selection import (
    ReferenceIndex,
)
from polaris_relay.ledger.supplements.sealing import SupplementSealer
from polaris_relay.ledger.supplements.slots import pair_sealed_files
from polaris_relay.model.api import BatchInputs
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.manifest import (
    BatchManifest,
    ImageManifest,
    ReferenceManifest,
    ReferenceSelection,
    SupplementaryManifest,
)
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.batch_listing import get_batch_inputs
from polaris_relay.publication.open_image import OpenImage

UNKNOWN_REFERENCE_TIMEOUT_S = 600.0
"""An image waits this long for a reference that no voting site knows, which may still be uploading."""
_RETRY_INTERVAL_S = 0.25


def _add_warning(manifest: BatchManifest, warning: str) -> BatchManifest:
    return replace(manifest, reference_problem="; ".join(filter(None, (manifest.reference_problem, warning))))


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
    return _add_warning(manifest, problem)


def cancel_empty_supersession(manifest: BatchManifest) -> BatchManifest:
    """A superseding image that has nothing to subtract is committed without its withdrawal and its files."""
    if not (isinstance(manifest, SupplementaryManifest) and manifest.withdrawal and manifest.parent_entries):
        return manifest
    if any(entry.reference for entry in manifest.parent_entries):
        return manifest
    problem = manifest.reference_problem or "no file pairs with a reference"
    problem += f", so image {manifest.withdrawal.image_id} is not superseded"
    return replace(
        manifest, withdrawal=UNSET, parent_entries=(), retried_extensions={}, reference_problem=problem
    )


def _name_absent_detectors(
    manifest: BatchManifest, reference: ReferenceManifest | None, config: ClusterConfig
) -> BatchManifest:
    """Only `reference` shows what a keyed image lacks, or a resubmitted one, whose declaration is lost."""
    if not isinstance(manifest, ImageManifest) or reference is None:
        return manifest
    if manifest.missing_files and manifest.exposure.key is None:
        return manifest
    paired_files = {entry.reference for entry in manifest.entries}
    ignored = config.get_instrument(manifest.exposure.instrument).ignored_detectors
    unpaired = (entry for entry in reference.entries if entry.file not in paired_files)
    absent = {
        entry.detector for entry in unpaired if not is_ignored(entry.file.name, entry.detector, ignored)
    }
    present = {entry.detector or entry.archived_detector for entry in manifest.entries}
    detectors = sorted(filter(None, absent - present))
    if manifest.missing_files:  # With another number of placeholders, the reference cannot name them.
        is_named = len(detectors) == len(manifest.missing_files)
        return replace(manifest, absent_detectors=tuple(detectors)) if is_named else manifest
    is_resubmission = manifest.provenance is not None and manifest.provenance.is_resubmission
    return replace(manifest, absent_detectors=tuple(detectors)) if detectors and is_resubmission else manifest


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
        supplements: SupplementSealer,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._images = images
        self._references = references
        self._pipelines = pipelines
        self._knowledge = knowledge
        self._supplements = supplements
        self._checked_references: tuple[SequenceSet, SequenceSet] | None = None
        self._retry_time = 0.0

    def resolve_image(self, image: OpenImage, now: float) -> BatchManifest | None:
        """Return the manifest to propose, or else set `image.waiting_reason`."""
        image.waiting_reason = self._find_waiting_reason(image, now)
        if image.waiting_reason is not None:
            return None
        try:
            resolved = self._select_inputs(self._withhold_published_files(image.manifest))
            resolved = cancel_empty_supersession(resolved)
        except RetryableError as error:
            image.waiting_reason = str(error)
            return None
        self._images.record_inputs(image, self._find_inputs(resolved))
        return resolved

    def restore_inputs(self, manifest: BatchManifest, inputs: BatchInputs) -> BatchManifest | None:
        """Return `manifest` with the `inputs` of its committed batch, or None if they are not known here."""
        if get_batch_inputs(manifest) == inputs:
            return manifest
        if inputs.reference_id is None:
            return self._apply_reference(manifest, None)
        manifest = replace(manifest, pipeline_id=inputs.pipeline_id)
        candidates = self._references.list_manifests(inputs.reference_id)
        with contextlib.suppress(RetryableError):
            for reference in (item for item in candidates if isinstance(item, ReferenceManifest)):
                restored = _check_band(self._apply_reference(manifest, reference), reference)
                if get_batch_inputs(restored) == inputs:
                    return _name_absent_detectors(restored, reference, self._context.config)
        return None

    def record_reference_program(self, manifest: BatchManifest, reference_id: str | None) -> BatchManifest:
        references = self._references.list_manifests(reference_id) if reference_id else []
        if exposure := next((item.exposure for item in references if item.exposure.program), None):
            return replace(manifest, reference_exposure=exposure, format_version=2)
        return replace(manifest, reference_exposure=UNSET) if manifest.reference_exposure else manifest

    def list_outdated_images(self, now: float) -> list[OpenImage]:
        """Return the open images that are due to be resolved again."""
        references = self._manifests.references, self._context.sets.distributed
        has_changed, is_retry_due = references != self._checked_references, now >= self._retry_time
        self._checked_references = references
        if is_retry_due:
            self._retry_time = now + _RETRY_INTERVAL_S
        if (
            not (has_changed or is_retry_due)
            or self._context.site not in self._context.config.processing_sites
        ):
            return []
        return [
            image for image in self._images.open_images.values() if has_changed or self._needs_retry(image)
        ]

    def explain_wait(self, sequence: SequenceNumber) -> str | None:
        if (image := self._images.open_images.get(sequence)) is None:
            return None
        if image.waiting_reason is None and (absent := image.inputs - self._holdings.receipts):
            manifest = self._manifests.get_manifest(next(iter(absent)))
            return f"this site does not hold {manifest.object_key} yet" if manifest else None
        return image.waiting_reason

    def _withhold_published_files(self, manifest: BatchManifest) -> BatchManifest:
        """Raises RetryableError while this ledger is fetching manifests that may be of the same exposure."""
        if not isinstance(manifest, ImageManifest) or manifest.exposure.key is None:
            return manifest
        if find_readout_interval((entry.origin for entry in manifest.entries), manifest.exposure):
            for peer in self._inventories.list_peer_inventories():
                if (
                    next(iter(peer.manifests - self._manifests.sequences), manifest.sequence)
                    < manifest.sequence
                ):
                    raise RetryableError(
                        "this ledger is fetching older manifests, which may be of this exposure"
                    )
        reasons = find_published_files(self._context.catalog, manifest.exposure, manifest.entries)
        return withhold_entries(manifest, reasons)

    def _needs_retry(self, image: OpenImage) -> bool:
        if image.waiting_reason or image.manifest.parent_image_id:
            return True
        resolved = image.batch_manifest
        expected_id = self._pipelines.select_pipeline(image.manifest)
        return resolved.reference_id is not None and resolved.pipeline_id != expected_id

    def _apply_reference(self, manifest: BatchManifest, reference: ReferenceManifest | None) -> BatchManifest:
        """Return `manifest` with its files paired with those of `reference`."""
        reference_id = reference.object_id if reference else None
        manifest = self.record_reference_program(manifest, reference_id)
        if not isinstance(manifest, SupplementaryManifest):
            is_lone_image = has_lone_image(manifest.entries, manifest.missing_files)
            pair_files = pair_sealed_files if manifest.exposure.key else pair_entries
            entries = pair_files(manifest.entries, reference, is_lone_image=is_lone_image)
            return replace(manifest, reference_id=reference_id, entries=entries)
        entries = manifest.parent_entries
        if reference is None:
            entries = tuple(replace(entry, reference=None) for entry in entries)
        else:
            files = {None, *(entry.file for entry in reference.entries)}
            if reference_id != manifest.reference_id or any(item.reference not in files for item in entries):
                entries = self._supplements.pair_supplement(manifest, reference)
        return replace(manifest, reference_id=reference_id, parent_entries=entries)

    def _is_reference_fixed(self, manifest: BatchManifest) -> bool:
        """The sealer of a supplementary image had the history, so only a retirement changes its choice."""
        if manifest.reference_id is None:
            return False
        return manifest.reference_selection is not ReferenceSelection.NEWEST or (
            isinstance(manifest, SupplementaryManifest)
            and not self._references.is_retired(manifest.reference_id)
        )

    def _find_waiting_reason(self, image: OpenImage, now: float) -> str | None:
        manifest = image.manifest
        if manifest.reference_selection is None:
            return None
        if manifest.pipeline_id is None and not self._pipelines.is_current:
            return "the pipeline cannot be selected: no other voting site has answered since the start"
        needs_history = not self._is_reference_fixed(manifest)
        if reason := self._knowledge.explain_uncertainty(needs_history=needs_history, since=image.open_time):
            return f"the reference cannot be checked: {reason}"
        if manifest.reference_id is None or self._references.list_manifests(manifest.reference_id):
            return None
        waited_s = now - min(image.open_time, image.suspension_time)
        if self._inventories.has_reached_all_voters() and waited_s > UNKNOWN_REFERENCE_TIMEOUT_S:
            return None
        return f"reference {manifest.reference_id} is not registered at any site that answers"

    def _select_inputs(self, manifest: BatchManifest) -> BatchManifest:
        reference_id, is_fixed = manifest.reference_id, self._is_reference_fixed(manifest)
        # Release 0.3.0 did not record whether the camera named the reference, so it counts as named.
        if manifest.reference_selection is None and not self._references.uses_retired_reference(manifest):
            return manifest
        if reference_id is None or not is_fixed:
            reference = self._references.find_newest_reference(manifest.exposure, manifest)
            if doubt := self._references.explain_unstated_instrument(manifest.exposure, reference):
                manifest = _add_warning(manifest, doubt)
        elif (reference := self._references.find_named_reference(reference_id)) is None:
            cause = "is retired" if self._references.list_manifests(reference_id) else "was never registered"
            problem = f"reference {reference_id} {cause}"
            manifest = self.record_reference_program(self._apply_reference(manifest, None), reference_id)
            return replace(manifest, reference_id=reference_id, reference_problem=problem)
        pinned_id, pipeline_id = manifest.pipeline_id, self._pipelines.select_pipeline(manifest)
        if reference is not None and pipeline_id != pinned_id:
            manifest = replace(manifest, pipeline_id=pipeline_id)
            if pinned_id is not None:
                warning = f"the image was sealed with pipeline {pinned_id}, which no site has installed now"
                manifest = _add_warning(manifest, warning)
        if not is_fixed and self._knowledge.relies_on_summit:
            site = self._context.site
            problem = f"{site} had lost its disks, so only the summit's disks show which reference is newest"
            manifest = _add_warning(manifest, problem)
        manifest = _check_band(self._apply_reference(manifest, reference), reference)
        return _name_absent_detectors(manifest, reference, self._context.config)

    def _find_inputs(self, manifest: BatchManifest) -> SequenceSet:
        keys = {entry.reference.object_key for entry in manifest.batch_entries if entry.reference}
        keys |= {entry.file.object_key for entry in manifest.batch_entries} - {manifest.object_key}
        inputs = SequenceSet.from_numbers(
            sequence for key in keys for sequence in self._manifests.list_sequences(key)
        )
        # The standby site takes back the files that it has evicted only if the primary site cannot publish.
        if self._context.config.get_site(SiteRole.PRIMARY) in self._inventories.reachable_sites:
            return inputs - self._holdings.evicted
        return inputs
