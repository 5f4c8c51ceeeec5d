"""Looks up the supplementary images of an image, and the parent of a supplementary image."""

from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import get_parent_id
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.supplements import is_supplement_id


def list_supplement_ids(state: SiteState, key: ObjectKey) -> list[str]:
    return [item.object_id for item in state.manifests.list_supplement_keys(key)]


def list_parent_sequences(state: SiteState, key: ObjectKey) -> list[SequenceNumber]:
    """Return the manifests that list the files of a supplementary image. It is empty for any other object."""
    manifests = state.manifests.list_manifests(key) if is_supplement_id(key.object_id) else []
    if not manifests or (parent_id := get_parent_id(manifests[0])) is None:
        return []
    return state.catalog.list_sequences(ObjectKey(ObjectKind.IMAGE, parent_id))
