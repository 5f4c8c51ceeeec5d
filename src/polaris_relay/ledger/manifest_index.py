"""The manifests that a ledger holds."""

import heapq
import itertools
import math
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator

from cachetools import LRUCache

from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import BatchManifest, Manifest, get_parent_id
from polaris_relay.model.rival_ids import format_rival_id
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.supplements import format_supplement_id, is_supplement_id
from polaris_relay.storage.catalog import Catalog

MAX_CACHED_ENTRIES = 65_536
_MIN_ENTRIES_PER_MANIFEST = 32
"""At most 2,048 manifests are cached. An acquisition or a share query holds its own manifest."""
_MAX_CACHED_KEYS = 4096


def _count_cache_entries(manifest: Manifest) -> int:
    return max(len(manifest.entries), _MIN_ENTRIES_PER_MANIFEST)


class ManifestIndex:
    def __init__(self, catalog: Catalog, sets: DurableSets) -> None:
        self._catalog = catalog
        self._sets = sets
        self._cache: LRUCache[SequenceNumber, Manifest] = LRUCache(MAX_CACHED_ENTRIES, _count_cache_entries)
        self._sequences_by_key: OrderedDict[ObjectKey, tuple[SequenceNumber, ...]] = OrderedDict()
        """The recently used keys, also those without a manifest."""
        self._new_manifests: list[Manifest] = []
        self.reference_version = 0
        """Rises with each manifest that adds or retires a reference."""

    @property
    def sequences(self) -> SequenceSet:
        return self._sets.manifests

    @property
    def images(self) -> SequenceSet:
        """Manifests that need a batch."""
        return self._sets.images

    @property
    def references(self) -> SequenceSet:
        return self._sets.references

    def add_manifest(self, manifest: Manifest) -> None:
        sequence = manifest.sequence
        if sequence not in self.sequences:
            sequences = {sequence, *self.list_sequences(manifest.object_key)}
            self._sequences_by_key[manifest.object_key] = tuple(sorted(sequences))
            self._catalog.put_manifest(manifest)
            self._sets.manifests = self._sets.manifests.with_membership(sequence, True)
            self._sets.images = self._sets.images.with_membership(
                sequence, isinstance(manifest, BatchManifest)
            )
            if get_parent_id(manifest) and is_supplement_id(manifest.object_id):
                self._sets.supplements = self._sets.supplements.with_number(sequence)
            self._sets.references = self._sets.references.with_membership(
                sequence, manifest.object_key.kind is ObjectKind.REFERENCE
            )
            self.reference_version += manifest.object_key.kind is ObjectKind.REFERENCE
            self._new_manifests.append(self._cache_manifest(manifest))

    def record_committed_manifest(self, manifest: Manifest) -> None:
        """Replace the summit's prediction of the reference by the one that the batch was computed with."""
        if manifest.sequence in self.sequences and self.get_manifest(manifest.sequence) != manifest:
            self._catalog.put_manifest(self._cache_manifest(manifest))

    def get_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        """A manifest whose row is corrupt leaves `sequences`, so reconciliation fetches it again."""
        try:
            return self._cache[sequence]
        except KeyError:
            pass
        if (manifest := self._catalog.get_manifest(sequence)) is not None:
            return self._cache_manifest(manifest)
        self._sets.manifests = self._sets.manifests.with_membership(sequence, False)
        return None

    def list_sequences(self, key: ObjectKey) -> list[SequenceNumber]:
        if (sequences := self._sequences_by_key.get(key)) is None:
            sequences = self._sequences_by_key[key] = tuple(self._catalog.list_sequences(key))
            if len(self._sequences_by_key) > _MAX_CACHED_KEYS:
                self._sequences_by_key.popitem(last=False)
        return list(sequences)

    def list_manifests(self, key: ObjectKey) -> list[Manifest]:
        manifests = map(self.get_manifest, self.list_sequences(key))
        return [manifest for manifest in manifests if manifest is not None]

    def iterate_by_readout(self, sequences: SequenceSet, wall_time: float) -> Iterable[Manifest]:
        """Load the manifests lazily, oldest first. The epochs of several ledgers overlap in time."""
        epochs = [self._iterate_epoch(sequences.select_epochs([e]), wall_time) for e in sequences.epochs]
        return (manifest for _, manifest in heapq.merge(*epochs, key=lambda item: item[0]))

    def _iterate_epoch(self, sequences: SequenceSet, wall_time: float) -> Iterator[tuple[float, Manifest]]:
        """Yield each manifest with its merge key.

        A readout time after both `wall_time` and that of the last manifest is wrong, and must not delay
        the manifests that follow it.
        """
        for manifest in filter(None, map(self.get_manifest, sequences)):
            readout_time = manifest.exposure.readout_time
            if readout_time > wall_time:
                last = self.get_manifest(next(reversed(sequences)))
                if last and readout_time > last.exposure.readout_time:
                    readout_time = -math.inf
            yield readout_time, manifest

    def list_overlapping(self, manifest: Manifest) -> list[Manifest]:
        """Return the other manifests that list a file of `manifest`, in sequence order."""
        sequences = sorted(set(self.list_sequences(manifest.object_key)) - {manifest.sequence})
        files = {entry.file for entry in manifest.entries} if sequences else set()
        others = filter(None, map(self.get_manifest, sequences))
        return [other for other in others if any(entry.file in files for entry in other.entries)]

    def list_supplement_keys(self, key: ObjectKey) -> list[ObjectKey]:
        """Return the supplementary images of `key`, in order."""
        return self._list_derived_keys(key, format_supplement_id)

    def list_rival_keys(self, key: ObjectKey) -> list[ObjectKey]:
        return self._list_derived_keys(key, format_rival_id)

    def _list_derived_keys(self, key: ObjectKey, format_id: Callable[[str, int], str]) -> list[ObjectKey]:
        if key.kind is not ObjectKind.IMAGE:
            return []
        keys = (ObjectKey(key.kind, format_id(key.object_id, number)) for number in itertools.count(1))
        return list(itertools.takewhile(self.list_sequences, keys))

    def list_supplement_ids(self, key: ObjectKey) -> list[str]:
        return [item.object_id for item in self.list_supplement_keys(key)]

    def list_parent_sequences(self, key: ObjectKey) -> list[SequenceNumber]:
        """Return the manifests that list the files of a supplementary image, or none for any other object."""
        manifests = self.list_manifests(key) if is_supplement_id(key.object_id) else []
        if not manifests or (parent_id := get_parent_id(manifests[0])) is None:
            return []
        return self.list_sequences(ObjectKey(ObjectKind.IMAGE, parent_id))

    def take_new_manifests(self) -> list[Manifest]:
        manifests, self._new_manifests = self._new_manifests, []
        return manifests

    def _cache_manifest(self, manifest: Manifest) -> Manifest:
        self._cache[manifest.sequence] = manifest
        return manifest
