"""The order of the references of one instrument, field and band.

Sequence numbers alone do not give it: a ledger may seal a duplicate of an old reference, or seal a new one
without knowing its predecessors and with a slow clock. So each manifest lists the IDs that it replaces.

Invariant: a new reference counts as distributed only when it replaces each distributed one that does not
replace it. Distribution always needs the standby site, which seals a manifest with the missing IDs.
"""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Exposure, ReferenceManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet


class ReferenceVersion(NamedTuple):
    """The manifests of one reference ID."""

    reference_id: str
    sequences: SequenceSet = EMPTY_SEQUENCES
    replaced_ids: frozenset[str] = frozenset()


def find_refused_references(context: LedgerContext, manifests: ManifestIndex, key: ObjectKey) -> SequenceSet:
    """Return the manifests of a reference whose files differ from those of its first distributed one.

    A summit that has lost its disks can seal them. Until one is distributed, the first manifest decides.
    """
    references = [item for item in manifests.list_manifests(key) if isinstance(item, ReferenceManifest)]
    if len(references) < 2:
        return EMPTY_SEQUENCES
    references.sort(key=lambda item: (item.sequence not in context.sets.distributed, item.sequence))
    files = {entry.file for entry in references[0].entries}
    return SequenceSet.from_numbers(
        item.sequence for item in references if {entry.file for entry in item.entries} != files
    )


def list_versions(
    context: LedgerContext, manifests: ManifestIndex, exposure: Exposure
) -> list[ReferenceVersion]:
    """Return the references of the instrument, field and band, newest first, including retired ones."""
    versions: dict[str, ReferenceVersion] = {}
    for row in context.catalog.find_references(exposure.field, exposure.band, exposure.instrument):
        if isinstance(manifest := manifests.get_manifest(row.sequence), ReferenceManifest):
            if row.sequence in find_refused_references(context, manifests, manifest.object_key):
                continue
            key, sequences, replaced_ids = versions.get(
                manifest.object_id, ReferenceVersion(manifest.object_id)
            )
            # A manifest that lists its own ID is a duplicate, whose sealer knew a successor of the original.
            if manifest.replaced_ids and key not in manifest.replaced_ids:
                replaced_ids = replaced_ids.union(manifest.replaced_ids)
            versions[key] = ReferenceVersion(key, sequences.with_number(row.sequence), replaced_ids)
    remaining = sorted(versions.values(), key=lambda version: min(version.sequences), reverse=True)
    successor_counts = Counter(key for version in remaining for key in version.replaced_ids)
    ordered = []
    while remaining:
        ordered.append(
            newest := min(remaining, key=lambda version: successor_counts[version.reference_id] > 0)
        )
        remaining.remove(newest)
        successor_counts.subtract(newest.replaced_ids)
    return ordered


def list_replaced_ids(predecessors: Iterable[ReferenceVersion]) -> tuple[str, ...]:
    return tuple(sorted({key for item in predecessors for key in (item.reference_id, *item.replaced_ids)}))


class ReferenceOrder:
    def __init__(self, context: LedgerContext, manifests: ManifestIndex) -> None:
        self._context = context
        self._manifests = manifests
        self._cached_references = EMPTY_SEQUENCES, EMPTY_SEQUENCES
        self._versions: dict[tuple[str | None, ...], list[ReferenceVersion]] = {}
        self._checked_inputs: object = None
        self.unordered = EMPTY_SEQUENCES
        """At the standby site, the manifests that must not count as distributed yet."""

    def list_versions(self, exposure: Exposure) -> list[ReferenceVersion]:
        references = self._manifests.references & self._manifests.sequences, self._context.sets.distributed
        if references != self._cached_references:
            self._cached_references, self._versions = references, {}
        if (key := (exposure.field, exposure.band, exposure.instrument)) not in self._versions:
            if not (versions := list_versions(self._context, self._manifests, exposure)):
                return []
            self._versions[key] = versions
        return self._versions[key]

    def order_new_references(self, sequences: SequenceAllocator, *, may_seal: bool) -> None:
        """Update `unordered` and, if `may_seal`, seal the manifests that order those references."""
        distributed = self._context.sets.distributed
        if (inputs := (self._manifests.references, distributed, may_seal)) == self._checked_inputs:
            return
        self._checked_inputs, self.unordered = inputs, EMPTY_SEQUENCES
        for manifest in map(self._manifests.get_manifest, self._manifests.references - distributed):
            if not isinstance(manifest, ReferenceManifest) or manifest.replaced_ids is None:
                continue
            versions = self.list_versions(manifest.exposure)
            own = next((item for item in versions if item.reference_id == manifest.object_id), None)
            if own is None or manifest.sequence not in own.sequences or own.sequences & distributed:
                continue
            required_ids = list_replaced_ids(
                item
                for item in versions
                if item.sequences & distributed and own.reference_id not in item.replaced_ids
            )
            if not set(manifest.replaced_ids).issuperset(required_ids):
                self.unordered = self.unordered.with_number(manifest.sequence)
            if may_seal and not self._has_manifest_with_ids(own, required_ids):
                replaced_ids = tuple(sorted(own.replaced_ids.union(required_ids)))
                sequence = sequences.create_sequence(None, needs_batch=False)
                self._manifests.add_manifest(replace(manifest, sequence=sequence, replaced_ids=replaced_ids))

    def _has_manifest_with_ids(self, version: ReferenceVersion, required_ids: tuple[str, ...]) -> bool:
        return any(
            isinstance(manifest, ReferenceManifest)
            and set(manifest.replaced_ids or ()).issuperset(required_ids)
            for manifest in map(self._manifests.get_manifest, version.sequences)
        )
