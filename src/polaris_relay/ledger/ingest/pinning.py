"""Chooses the reference and pipeline version of a new image, among those that both processing sites have."""

from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import ConflictError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Manifest

_ACTIVE_PIPELINE_KEY = "active-pipeline"
_RECENT_IMAGE_COUNT = 100


def choose_reference(state: SiteState, declaration: Declaration) -> Manifest | None:
    """Return the named reference, else the newest one of the image's field and band, else None."""
    exposure, reference_id = declaration.exposure, declaration.reference_id
    if declaration.object_key.kind is ObjectKind.REFERENCE:
        return None
    if reference_id is None:
        sequences = [row.sequence for row in state.catalog.find_references(exposure.field, exposure.band)]
    elif not (sequences := state.catalog.list_sequences(ObjectKey(ObjectKind.REFERENCE, reference_id))):
        raise NotFoundError(
            f"unknown reference ID {reference_id!r}: register it with `polaris reference add`"
        )
    sequence = next((sequence for sequence in sequences if sequence in state.distributed), None)
    if exposure.is_calibration or (sequence is None and reference_id is None):
        return None
    if sequence is None or (manifest := state.manifests.get_manifest(sequence)) is None:
        raise RetryableError(f"the reference of {declaration.object_key} is not yet at both processing sites")
    return manifest


def is_reference_distributed(state: SiteState, reference_id: str) -> bool:
    sequences = state.catalog.list_sequences(ObjectKey(ObjectKind.REFERENCE, reference_id))
    return any(sequence in state.distributed for sequence in sequences)


def get_active_pipeline(state: SiteState) -> str:
    """Return the activated version. Without a record of one, as after a lost disk, the newest image's."""
    if stored := state.catalog.list_state(_ACTIVE_PIPELINE_KEY):
        return stored[_ACTIVE_PIPELINE_KEY].decode()
    for row in state.catalog.list_objects(ObjectKind.IMAGE, None, None, _RECENT_IMAGE_COUNT):
        if (manifest := state.manifests.get_manifest(row.sequence)) and manifest.pipeline_id:
            return manifest.pipeline_id
    return state.config.cluster.pipeline_id


def activate_pipeline(state: SiteState, pipeline_id: str) -> None:
    for site in state.config.processing_sites:
        if site not in state.inventories.reachable_sites:
            raise ConflictError(f"cannot activate pipeline {pipeline_id!r}: site {site} is not answering")
        if pipeline_id not in (installed := state.inventories.get_inventory(site).pipeline_ids):
            raise ConflictError(
                f"cannot activate pipeline {pipeline_id!r}: not every relay of site {site} has it "
                f"(installed: {', '.join(installed) or 'none'})"
            )
    state.catalog.put_state(_ACTIVE_PIPELINE_KEY, pipeline_id.encode())
