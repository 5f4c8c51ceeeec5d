"""Retires a reference with a manifest that has no entries, which every ledger and relay then stores."""

from polaris_relay.ledger.references.selection import list_reference_manifests
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.errors import NotFoundError
from polaris_relay.model.manifest import RetirementManifest


def retire_reference(state: SiteState, sequences: SequenceAllocator, reference_id: str) -> None:
    """Any ledger may do this, any number of times. The files stay, because older alerts need cutouts."""
    manifests = list_reference_manifests(state, reference_id)
    if not manifests:
        raise NotFoundError(f"site {state.site} knows no reference {reference_id!r}")
    if not any(isinstance(manifest, RetirementManifest) for manifest in manifests):
        retirement = RetirementManifest(
            sequence=sequences.create_sequence(needs_batch=False),
            object_key=manifests[0].object_key,
            exposure=manifests[0].exposure,
        )
        state.manifests.add_manifest(retirement)
