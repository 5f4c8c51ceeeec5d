"""Predicts the reference of a new image, and pins its pipeline version.

Invariant: the prediction only lets processing start before the image is sealed. The proposer checks it
(`ledger.references.resolution`), so the summit takes an image whatever it knows about references.
"""

from collections.abc import Container
from typing import NamedTuple

from polaris_relay.ledger.references.knowledge import find_unmerged_references, has_reached_all_voters
from polaris_relay.ledger.references.selection import (
    find_named_reference,
    find_newest_reference,
    is_retired,
    list_reference_manifests,
)
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import BatchManifest, ReferenceManifest, ReferenceSelection
from polaris_relay.model.supplements import is_supplement_id

ACTIVE_PIPELINE_KEY = "active-pipeline"
_RECENT_IMAGE_COUNT = 100


class Pin(NamedTuple):
    reference: ReferenceManifest | None = None
    """None if the summit knows no suitable reference."""
    reference_id: str | None = None
    pipeline_id: str | None = None
    selection: ReferenceSelection | None = None


def validate_declaration(state: SiteState, declaration: Declaration) -> None:
    key = declaration.object_key
    if key.kind is ObjectKind.IMAGE and is_supplement_id(key.object_id):
        raise InvalidInputError(
            f"invalid image ID {key.object_id!r}: the suffix +suppN is reserved for supplementary images"
        )
    if key.kind is ObjectKind.REFERENCE and (declaration.adds_files or declaration.file_count):
        raise InvalidInputError(
            f"{key} must declare all of its files: adds_files and file_count are for images"
        )
    if key.kind is ObjectKind.REFERENCE and is_retired(state, key.object_id):
        raise ConflictError(f"reference {key.object_id} is retired: add the files under a new reference ID")


def pin_declaration(state: SiteState, declaration: Declaration, open_keys: Container[ObjectKey]) -> Pin:
    """`open_keys` are the objects that are declared and not yet sealed."""
    if declaration.object_key.kind is ObjectKind.REFERENCE or declaration.exposure.is_calibration:
        return Pin()
    # A summit that has lost its disk may have forgotten an activation. The proposer then pins the version.
    has_history = state.inventories.get_inventory(state.site).has_reference_history
    pipeline_id = get_active_pipeline(state) if has_history else _find_active_pipeline(state)
    if (reference_id := declaration.reference_id) is None:
        reference = find_newest_reference(state, declaration.exposure)
        if reference is None:
            return Pin(selection=ReferenceSelection.NEWEST)
        return Pin(reference, reference.object_id, pipeline_id, ReferenceSelection.NEWEST)
    is_unknown = not list_reference_manifests(state, reference_id)
    is_declared = ObjectKey(ObjectKind.REFERENCE, reference_id) in open_keys
    if (
        is_unknown
        and not is_declared
        and has_reached_all_voters(state)
        and not find_unmerged_references(state)
    ):
        raise NotFoundError(
            f"unknown reference ID {reference_id!r}: register it with `polaris reference add`"
        )
    return Pin(find_named_reference(state, reference_id), reference_id, pipeline_id, ReferenceSelection.NAMED)


def get_active_pipeline(state: SiteState) -> str:
    return _find_active_pipeline(state) or state.config.cluster.pipeline_id


def _find_active_pipeline(state: SiteState) -> str | None:
    """Return the activated version. Without a record of one, as after a lost disk, the newest image's."""
    if stored := state.catalog.list_state(ACTIVE_PIPELINE_KEY):
        return stored[ACTIVE_PIPELINE_KEY].decode()
    for row in state.catalog.list_objects(ObjectKind.IMAGE, None, None, _RECENT_IMAGE_COUNT):
        manifest = state.manifests.get_manifest(row.sequence)
        if isinstance(manifest, BatchManifest) and manifest.pipeline_id:
            return manifest.pipeline_id
    return None


def activate_pipeline(state: SiteState, pipeline_id: str) -> None:
    for site in state.config.processing_sites:
        if site not in state.inventories.reachable_sites:
            raise ConflictError(f"cannot activate pipeline {pipeline_id!r}: site {site} is not answering")
        if pipeline_id not in (installed := state.inventories.get_inventory(site).pipeline_ids):
            raise ConflictError(
                f"cannot activate pipeline {pipeline_id!r}: not every relay of site {site} has it "
                f"(installed: {', '.join(installed) or 'none'})"
            )
    state.catalog.put_state(ACTIVE_PIPELINE_KEY, pipeline_id.encode())
