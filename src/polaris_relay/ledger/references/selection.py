"""Selects a reference among those that one ledger knows. The summit and the proposers apply the same rule.

An image takes a reference of its field and band: one of its own instrument, or else one that states none. An
image that states no instrument then takes one of the only instrument that has any.

An image's alerts derive from its reference, so one of another program with private alerts must be named.
"""

from collections.abc import Iterator
from itertools import islice

from msgspec.structs import replace

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.references.order import ReferenceOrder, find_refused_references
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.model.errors import NotFoundError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import (
    BatchManifest,
    Exposure,
    Manifest,
    ReferenceManifest,
    RetirementManifest,
)
from polaris_relay.model.programs import PRIVATE_REFERENCE_ID
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.batch_listing import get_batch_inputs
from polaris_relay.security.access import PUBLIC, is_reference_visible

_MAX_CACHED_LOOK_UPS = 16_384


class ReferenceIndex:
    def __init__(
        self, context: LedgerContext, manifests: ManifestIndex, inventories: InventoryExchange
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._inventories = inventories
        self.order = ReferenceOrder(context, manifests)
        self._cached_version = manifests.reference_version
        self._retirements: dict[str, bool] = {}
        self._instruments: dict[tuple[str | None, str | None], list[str]] = {}

    def list_manifests(self, reference_id: str) -> list[Manifest]:
        return self._manifests.list_manifests(ObjectKey(ObjectKind.REFERENCE, reference_id))

    def is_retired(self, reference_id: str) -> bool:
        self._validate_caches()
        if (is_retired := self._retirements.get(reference_id)) is None:
            is_retired = any(
                isinstance(item, RetirementManifest) for item in self.list_manifests(reference_id)
            )
            self._retirements[reference_id] = is_retired
        return is_retired

    def is_delivered(self, sequence: SequenceNumber) -> bool:
        """Return whether a processing site holds the reference, so that no image waits for its files."""
        inventories = map(self._inventories.get_inventory, self._context.config.processing_sites)
        if sequence in self._context.sets.distributed or sequence in self._context.sets.recovered_references:
            return True
        return any(sequence in inventory.receipts for inventory in inventories)

    def find_named_reference(self, reference_id: str) -> ReferenceManifest | None:
        """Return the reference, or None if it is unknown or retired. It may have several manifests."""
        manifests = self.list_manifests(reference_id)
        if any(isinstance(manifest, RetirementManifest) for manifest in manifests):
            return None
        key = ObjectKey(ObjectKind.REFERENCE, reference_id)
        refused = find_refused_references(self._context, self._manifests, key)
        references = (
            item for item in manifests if isinstance(item, ReferenceManifest) and item.sequence not in refused
        )
        return max(references, key=lambda manifest: self.is_delivered(manifest.sequence), default=None)

    def find_newest_reference(
        self, exposure: Exposure, image: BatchManifest | None = None
    ) -> ReferenceManifest | None:
        """Return the newest delivered reference for `exposure` that precedes the sealing of `image`.

        The reference that the summit predicted for `image` counts as such. If there is none, any other
        reference is better than an empty batch, although the batch may have to wait for its files. If the
        reference of `image` is retired, a later one may take its place.
        """
        fallback, has_retired_choice = None, False
        for reference in self._iterate_references(exposure):
            is_predicted = image is not None and reference.object_id == image.reference_id
            is_later = image is not None and image.sequence in reference.preceding_images
            is_chosen = is_predicted or (not is_later and self.is_delivered(reference.sequence))
            if self.is_retired(reference.object_id):
                has_retired_choice |= is_chosen and image is not None
            elif is_chosen:
                return (self.find_newest_reference(exposure) if has_retired_choice else None) or reference
            else:
                fallback = fallback or reference
        return fallback

    def explain_unstated_instrument(
        self, exposure: Exposure, reference: ReferenceManifest | None
    ) -> str | None:
        """Return why an image without an instrument may be meant to have another `reference`, or None."""
        if exposure.instrument is not None or not (names := self._list_instruments(exposure)):
            return None
        if reference is None:
            return f"the image states no instrument, and {' and '.join(names)} each have one"
        newest = self.order.list_versions(replace(exposure, instrument=names[0]))[0]
        if len(names) > 1 or reference.exposure.instrument or min(newest.sequences) < reference.sequence:
            return None
        programs = {item.exposure.program for item in self.list_manifests(newest.reference_id)}
        name = newest.reference_id if programs <= {None, exposure.program} else PRIVATE_REFERENCE_ID
        return f"the image states no instrument, and the newer reference {name} is for {names[0]}"

    def uses_retired_reference(self, manifest: BatchManifest) -> bool:
        reference_id = get_batch_inputs(manifest).reference_id
        return reference_id is not None and self.is_retired(reference_id)

    def retire_reference(self, reference_id: str, sequences: SequenceAllocator) -> None:
        """Any ledger may do this, any number of times. The files stay, because older alerts need cutouts."""
        if not (manifests := self.list_manifests(reference_id)):
            raise NotFoundError(f"site {self._context.site} knows no reference {reference_id!r}")
        if not self.is_retired(reference_id):
            sequence, reference = sequences.create_sequence(None, needs_batch=False), manifests[0]
            self._manifests.add_manifest(
                RetirementManifest(
                    sequence=sequence, object_key=reference.object_key, exposure=reference.exposure
                )
            )

    def _iterate_references(self, exposure: Exposure) -> Iterator[ReferenceManifest]:
        """Yield the references that may serve `exposure`, best first, including retired ones."""
        for instrument in self._iterate_serving_instruments(exposure):
            yield from self._iterate_versions(exposure, instrument)

    def _iterate_versions(self, exposure: Exposure, instrument: str | None) -> Iterator[ReferenceManifest]:
        for version in self.order.list_versions(replace(exposure, instrument=instrument)):
            for manifest in map(self._manifests.get_manifest, reversed(version.sequences)):
                if isinstance(manifest, ReferenceManifest) and is_reference_visible(
                    self._context.config, PUBLIC, exposure, manifest.exposure
                ):
                    yield manifest

    def _iterate_serving_instruments(self, exposure: Exposure) -> Iterator[str | None]:
        yield exposure.instrument
        if exposure.instrument is not None:
            yield None
        elif len(instruments := self._list_instruments(exposure)) == 1:
            yield instruments[0]

    def _list_instruments(self, exposure: Exposure) -> list[str]:
        """Return at most two instruments with a reference of the field and band that is not retired."""

        def has_reference(instrument: str) -> bool:
            references = self._iterate_versions(exposure, instrument)
            return not all(self.is_retired(reference.object_id) for reference in references)

        self._validate_caches()
        if (labels := (exposure.field, exposure.band)) not in self._instruments:
            self._instruments[labels] = self._context.catalog.list_reference_instruments(*labels)
        return list(islice(filter(has_reference, self._instruments[labels]), 2))

    def _validate_caches(self) -> None:
        is_full = len(self._retirements) + len(self._instruments) > _MAX_CACHED_LOOK_UPS
        if is_full or self._cached_version != self._manifests.reference_version:
            self._cached_version = self._manifests.reference_version
            self._retirements.clear()
            self._instruments.clear()
