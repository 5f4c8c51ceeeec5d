"""What all the manifests of an object add up to, and which images still lack declared files."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import (
    AmendingManifest,
    FileEntry,
    ImageManifest,
    LateFilesManifest,
    Manifest,
    Provenance,
    SubmittedManifest,
)
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.unnamed_files import fit_placeholders

_CameraManifest = ImageManifest | LateFilesManifest


@dataclass(frozen=True)
class ObjectContents:
    manifests: list[Manifest]
    """The manifests of one exposure. The first describes the object, and is no AmendingManifest."""
    entries: dict[str, FileEntry]
    """By file name."""
    missing_names: frozenset[str]
    """Declared files that no manifest lists and that are not abandoned."""
    abandoned_names: frozenset[str]
    rivals: list[Manifest]
    """The manifests of other exposures with the same ID."""
    has_batch: bool
    """The first of `manifests` is the committed one."""

    @property
    def is_contested(self) -> bool:
        """Whether there are `rivals`, and no batch has chosen between the exposures yet."""
        return bool(self.rivals) and isinstance(self.manifests[0], ImageManifest) and not self.has_batch

    @property
    def is_sealed(self) -> bool:
        return bool(self.manifests)

    @property
    def is_complete(self) -> bool:
        """Whether `manifests` are all that the camera waits for, so that their copies decide a milestone."""
        return self.is_sealed and not self.missing_names and not self.is_contested

    @property
    def absent_names(self) -> frozenset[str]:
        return self.missing_names | self.abandoned_names

    @property
    def provenance(self) -> Provenance | None:
        first = next(iter(self.manifests), None)
        return first.provenance if isinstance(first, SubmittedManifest) else None

    @property
    def sequences(self) -> list[SequenceNumber]:
        return [manifest.sequence for manifest in self.manifests]


def find_conflict(entries: dict[str, FileEntry], files: Iterable[FileKey]) -> FileKey | None:
    """Return one of `files` whose name has other bytes in `entries`."""
    return next((file for file in files if file.name in entries and entries[file.name].file != file), None)


def _is_continuation(manifest: _CameraManifest, earlier: _CameraManifest) -> bool:
    """Return whether `manifest`, which has no science file in common with `earlier`, adds files to it."""
    provenance, is_late = manifest.provenance, isinstance(manifest, LateFilesManifest)
    is_declared = not {entry.file.name for entry in manifest.entries}.isdisjoint(earlier.missing_files)
    if provenance is None:
        # Release 0.4 did not record `adds_files`. A file without a detector header may be a renamed copy.
        has_unnamed_detector = any(entry.detector == entry.file.name for entry in manifest.entries)
        return is_declared or is_late or (earlier.provenance is None and not has_unnamed_detector)
    if provenance.adds_files or (is_late and provenance == earlier.provenance):
        return True
    return is_declared and provenance.continues(earlier.provenance)


def _is_duplicate(manifest: _CameraManifest, other: _CameraManifest) -> bool:
    """Return whether two ledgers sealed one submission. Two exposures can have equal sidecars."""
    files, other_files = ({entry.file for entry in item.entries} for item in (manifest, other))
    return files == other_files and manifest.provenance == other.provenance


def _is_same_exposure(manifest: Manifest, manifests: list[Manifest], entries: dict[str, FileEntry]) -> bool:
    """Return whether `manifest` belongs with `manifests`, whose files are `entries`."""
    if find_conflict(entries, (entry.file for entry in manifest.entries)):
        return False
    if not manifests or not isinstance(manifest, _CameraManifest):
        return True
    if any(entry.detector and entry.file.name in entries for entry in manifest.entries):
        return True
    detectors = {(entry.detector, entry.header_names) for entry in entries.values() if entry.detector}
    if any((entry.detector, entry.header_names) in detectors for entry in manifest.entries):
        return False  # An exposure has each detector once.

    def completes_subset(other: _CameraManifest) -> bool:
        # A subset without a science file fits several exposures, so only the first of them joins it.
        is_distinctive = not detectors or any(entry.detector for entry in other.entries)
        return isinstance(other, ImageManifest) and is_distinctive and _is_continuation(other, manifest)

    return any(
        _is_duplicate(manifest, other) or _is_continuation(manifest, other) or completes_subset(other)
        for other in manifests
        if isinstance(other, _CameraManifest)
    )


class ContentsIndex:
    """Remembers which manifests belong to a partial image, so that a listing need not read them all."""

    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        find_committed: Callable[[str], SequenceNumber | None],
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._find_committed = find_committed

    @property
    def incomplete(self) -> SequenceSet:
        """The first manifest of each image that has missing files."""
        return self._context.sets.incomplete

    @property
    def single_manifests(self) -> SequenceSet:
        """Every sequence number for which `has_single_complete_manifest` is true."""
        return self._context.sets.examined - self._context.sets.needing_manifest_merge

    def get_contents(self, key: ObjectKey) -> ObjectContents:
        return self.merge_manifests(key, self._find_committed(key.object_id))

    def merge_manifests(self, key: ObjectKey, committed_sequence: SequenceNumber | None) -> ObjectContents:
        """Combine the manifests of `key`. Of two exposures, choose the one with the batch, or the older.

        A lost disk can leave only late files. They yield no batch, so the object then counts as unsealed.
        """
        candidates = sorted(
            self._manifests.list_manifests(key),
            key=lambda manifest: (
                manifest.sequence != committed_sequence,
                isinstance(manifest, AmendingManifest),
            ),
        )
        if all(isinstance(manifest, AmendingManifest) for manifest in candidates):
            candidates = []
        manifests: list[Manifest] = []
        rivals: list[Manifest] = []
        entries: dict[str, FileEntry] = {}
        for manifest in candidates:
            if _is_same_exposure(manifest, manifests, entries):
                manifests.append(manifest)
                entries = {entry.file.name: entry for entry in manifest.entries} | entries
            else:
                rivals.append(manifest)
        partial = [manifest for manifest in manifests if isinstance(manifest, _CameraManifest)]
        declared_names = fit_placeholders(
            {name for m in partial for name in m.missing_files} | entries.keys()
        )
        absent_names = declared_names.difference(entries)
        abandoned_names = absent_names & {name for m in partial for name in m.abandoned_files}
        has_batch = bool(manifests) and manifests[0].sequence == committed_sequence
        return ObjectContents(
            manifests, entries, absent_names - abandoned_names, abandoned_names, rivals, has_batch
        )

    def has_single_complete_manifest(self, sequence: SequenceNumber) -> bool:
        """Whether `sequence` is known to be its object's only manifest, and to list every declared file."""
        return (
            sequence in self._context.sets.examined
            and sequence not in self._context.sets.needing_manifest_merge
        )

    def list_complete_sequences(self, key: ObjectKey) -> list[SequenceNumber]:
        """Return the manifests that make up `key`, or none while it lacks a file or is contested."""
        sequences = self._context.catalog.list_sequences(key)
        if all(map(self.has_single_complete_manifest, sequences)):
            return sequences
        if any(sequence in self.incomplete for sequence in sequences):
            return []
        contents = self.get_contents(key)
        return contents.sequences if contents.is_complete else []

    def examine_object(self, key: ObjectKey) -> None:
        """Call this when `key` has a new manifest or its batch."""
        contents, sets = self.get_contents(key), self._context.sets
        sequences = self._context.catalog.list_sequences(key)
        needs_manifest_merge = len(sequences) > 1 or bool(contents.absent_names) or not contents.is_sealed
        provenance = contents.provenance if key.kind is ObjectKind.IMAGE else None
        if provenance and (provenance.is_resubmission or provenance.adds_files):
            needs_manifest_merge = True  # Another site may have an earlier manifest of the image.
        for sequence in sequences:
            sets.examined = sets.examined.with_membership(sequence, True)
            sets.needing_manifest_merge = sets.needing_manifest_merge.with_membership(
                sequence, needs_manifest_merge
            )
            is_incomplete = bool(contents.missing_names) and sequence == contents.manifests[0].sequence
            sets.incomplete = sets.incomplete.with_membership(sequence, is_incomplete)
        if contents.has_batch:
            sets.defeated |= SequenceSet.from_numbers(rival.sequence for rival in contents.rivals)

    def list_unexamined(self) -> SequenceSet:
        return self._manifests.sequences - self._context.sets.examined
