"""Predicts the reference of a new image, and pins its pipeline version.

Invariant: the prediction only lets processing start before the image is sealed. The proposer checks it
(`ledger.references.resolution`), so the summit takes an image whatever it knows about references.
"""

from collections.abc import Container
from typing import NamedTuple

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.ledger.references.selection import (
    ReferenceIndex,
)
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import ReferenceManifest, ReferenceSelection
from polaris_relay.model.supplements import is_supplement_id


class Pin(NamedTuple):
    reference: ReferenceManifest | None = None
    """None if the summit knows no suitable reference."""
    reference_id: str | None = None
    pipeline_id: str | None = None
    selection: ReferenceSelection | None = None


class Pinner:
    def __init__(
        self,
        context: LedgerContext,
        inventories: InventoryExchange,
        offers: ManifestOffers,
        references: ReferenceIndex,
        pipelines: PipelineSelector,
    ) -> None:
        self._context = context
        self._inventories = inventories
        self._offers = offers
        self._references = references
        self._pipelines = pipelines

    def validate_declaration(self, declaration: Declaration) -> None:
        key = declaration.object_key
        if key.kind is ObjectKind.IMAGE and is_supplement_id(key.object_id):
            raise InvalidInputError(
                f"invalid image ID {key.object_id!r}: the suffix +suppN is reserved for supplementary images"
            )
        if key.kind is ObjectKind.REFERENCE and (declaration.adds_files or declaration.file_count):
            raise InvalidInputError(
                f"{key} must declare all of its files: adds_files and file_count are for images"
            )
        if key.kind is ObjectKind.REFERENCE and self._references.is_retired(key.object_id):
            raise ConflictError(
                f"reference {key.object_id} is retired: add the files under a new reference ID"
            )

    def pin_declaration(self, declaration: Declaration, open_keys: Container[ObjectKey]) -> Pin:
        """`open_keys` are the objects that are declared and not yet sealed."""
        if declaration.object_key.kind is ObjectKind.REFERENCE or not declaration.exposure.is_science:
            return Pin()
        instrument = declaration.exposure.instrument
        # A summit that has lost its disk may lack an activation. The proposer then pins one.
        pipeline_id = self._pipelines.get_active_pipeline(instrument) if self._pipelines.is_current else None
        if (reference_id := declaration.reference_id) is None:
            reference = self._references.find_newest_reference(declaration.exposure)
            if reference is None:
                return Pin(pipeline_id=pipeline_id, selection=ReferenceSelection.NEWEST)
            return Pin(reference, reference.object_id, pipeline_id, ReferenceSelection.NEWEST)
        is_unknown = not self._references.list_manifests(reference_id)
        is_declared = ObjectKey(ObjectKind.REFERENCE, reference_id) in open_keys
        if (
            is_unknown
            and not is_declared
            and self._inventories.has_reached_all_voters()
            and not self._offers.find_unmerged_references()
        ):
            raise NotFoundError(
                f"unknown reference ID {reference_id!r}: register it with `polaris reference add`"
            )
        return Pin(
            self._references.find_named_reference(reference_id),
            reference_id,
            pipeline_id,
            ReferenceSelection.NAMED,
        )
