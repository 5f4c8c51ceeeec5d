"""Selects a reference among those that one ledger knows. The summit and the proposers apply the same rule."""

from collections.abc import Iterator

from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import (
    BatchManifest,
    Exposure,
    Manifest,
    ReferenceManifest,
    RetirementManifest,
)
from polaris_relay.model.sequence import SequenceNumber

RECOVERED_SET = "recovered-references"
"""The references that this ledger had lost, and has read back from its relays."""


def list_reference_manifests(state: SiteState, reference_id: str) -> list[Manifest]:
    return state.manifests.list_manifests(ObjectKey(ObjectKind.REFERENCE, reference_id))


def is_retired(state: SiteState, reference_id: str) -> bool:
    return any(
        isinstance(manifest, RetirementManifest) for manifest in list_reference_manifests(state, reference_id)
    )


def is_delivered(state: SiteState, sequence: SequenceNumber) -> bool:
    """Return whether a processing site holds the reference, so that an image need not wait for its files."""
    inventories = map(state.inventories.get_inventory, state.config.processing_sites)
    if sequence in state.distributed or sequence in state.sets[RECOVERED_SET]:
        return True
    return any(sequence in inventory.receipts for inventory in inventories)


def find_named_reference(state: SiteState, reference_id: str) -> ReferenceManifest | None:
    """Return the reference, or None if it is unknown or retired. A resubmitted one has several manifests."""
    manifests = list_reference_manifests(state, reference_id)
    if any(isinstance(manifest, RetirementManifest) for manifest in manifests):
        return None
    references = (manifest for manifest in manifests if isinstance(manifest, ReferenceManifest))
    return max(references, key=lambda manifest: is_delivered(state, manifest.sequence), default=None)


def find_newest_reference(
    state: SiteState, exposure: Exposure, image: BatchManifest | None = None
) -> ReferenceManifest | None:
    """Return the newest delivered reference of the field and band that was added before `image` was sealed.

    The reference that the summit predicted for `image` counts as such. If there is none, any other reference
    is better than an empty batch, although the batch may have to wait for its files.
    """
    fallback = None
    for reference in _iterate_references(state, exposure):
        if image is not None and reference.object_id == image.reference_id:
            return reference
        is_later = image is not None and image.sequence in reference.preceding_images
        if not is_later and is_delivered(state, reference.sequence):
            return reference
        fallback = fallback or reference
    return fallback


def _iterate_references(state: SiteState, exposure: Exposure) -> Iterator[ReferenceManifest]:
    """Yield the references of the field and band that are not retired, newest first."""
    for row in state.catalog.find_references(exposure.field, exposure.band):
        if not is_retired(state, row.object_key.object_id) and isinstance(
            manifest := state.manifests.get_manifest(row.sequence), ReferenceManifest
        ):
            yield manifest
