"""What all the manifests of an object add up to, and which images still lack declared files."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace

from msgspec import structs

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest import keyed_files
from polaris_relay.ledger.ingest.stored_grouping import CameraManifest, find_completion, joins_manifests
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.references.order import find_refused_references
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import (
    AmendingManifest,
    FileEntry,
    ImageManifest,
    LateFilesManifest,
    Manifest,
    Provenance,
    SubmittedManifest,
    SupplementaryManifest,
)
from polaris_relay.model.rival_ids import is_rival_id
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.submissions import get_provenance, is_same_submission
from polaris_relay.model.unnamed_files import fit_placeholders


def _get_replaced_sequences(manifest: Manifest) -> tuple[SequenceNumber, ...]:
    if isinstance(manifest, LateFilesManifest) and isinstance(manifest.replaced_sequences, tuple):
        return manifest.replaced_sequences
    return ()


@dataclass(frozen=True)
class ObjectContents:
    manifests: list[Manifest]
    """The manifests of one exposure. The first describes the object, and is no AmendingManifest."""
    entries: dict[str, FileEntry]
    """By label, which is the file name unless the image is keyed. See `keyed_files.get_label`."""
    missing_names: frozenset[str]
    """Declared files that no manifest lists and that are not abandoned."""
    abandoned_names: frozenset[str]
    rivals: list[Manifest]
    """The manifests of other exposures with the same ID."""
    has_batch: bool
    """The first of `manifests` is the committed one."""
    dropped_files: frozenset[FileKey] = frozenset()
    """Sealed files that were lost and then abandoned. The `entries` of `manifests` omit them."""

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
    def is_keyed(self) -> bool:
        return self.is_sealed and self.manifests[0].exposure.key is not None

    @property
    def files(self) -> set[FileKey]:
        return {entry.file for entry in self.entries.values()}

    def list_provenances(self) -> list[Provenance]:
        """Each has a `submission_id`. Equal fingerprints can join manifests that have different ones."""
        return [get_provenance(item) for item in self.manifests if isinstance(item, SubmittedManifest)]

    def find_exposure(self, submission_id: bytes) -> "ObjectContents | None":
        """Return these contents or the complete rival in them that was sealed from `submission_id`."""
        for exposure in (self, *self.list_complete_rivals()):
            if any(item.submission_id == submission_id for item in exposure.list_provenances()):
                return exposure
        return None

    @property
    def provenance(self) -> Provenance | None:
        return next((item.provenance for item in self.manifests if isinstance(item, SubmittedManifest)), None)

    @property
    def sequences(self) -> list[SequenceNumber]:
        """The manifests whose copies decide the milestones."""
        replaced = self.replaced_sequences
        return [manifest.sequence for manifest in self.manifests if manifest.sequence not in replaced]

    @property
    def replaced_sequences(self) -> set[SequenceNumber]:
        return {sequence for item in self.manifests for sequence in _get_replaced_sequences(item)}

    def list_complete_rivals(self) -> list["ObjectContents"]:
        """Return each other image in `rivals` that is keyed or has had all its files, and so may be held."""
        exposures, rival = [], self
        while rival.rivals and (rival := _merge_manifests(rival.rivals, None)).is_sealed:
            stages = [item for item in rival.manifests if isinstance(item, CameraManifest)]
            was_complete = any(len(item.missing_files) == len(item.abandoned_files) for item in stages)
            if stages and (was_complete or rival.is_keyed or not rival.missing_names):
                exposures.append(rival)
        return exposures

    def is_described_by(self, rival_image: SupplementaryManifest) -> bool:
        """Whether `rival_image` was sealed from some of these manifests."""
        files = {entry.file for entry in rival_image.parent_entries}
        return not find_conflict(self.entries, files) and any(
            isinstance(item, ImageManifest)
            and item.exposure == rival_image.exposure
            and files.issuperset(entry.file for entry in item.entries)
            for item in self.manifests
        )


def find_conflict(entries: dict[str, FileEntry], files: Iterable[FileKey]) -> FileKey | None:
    """Return one of `files` whose name has other bytes in `entries`."""
    return next((file for file in files if file.name in entries and entries[file.name].file != file), None)


def _has_submission_id(manifest: Manifest) -> bool:
    provenance = manifest.provenance if isinstance(manifest, SubmittedManifest) else None
    return provenance is not None and bool(provenance.submission_id)


def _is_whole_image(manifest: Manifest) -> bool:
    """Whether `manifest` alone needs no merging, which is the usual case."""
    return (
        isinstance(manifest, ImageManifest) and not manifest.missing_files and manifest.exposure.key is None
    )


def _belongs_with(manifest: CameraManifest, manifests: list[Manifest], entries: dict[str, FileEntry]) -> bool:
    """Return whether `manifest` is of the submission of `manifests`, whose files are `entries`."""
    provenance = get_provenance(manifest)
    others = [get_provenance(item) for item in manifests if isinstance(item, SubmittedManifest)]
    has_equal_science_file = any(entry.detector and entry.file.name in entries for entry in manifest.entries)
    return is_same_submission(provenance, others) or (
        has_equal_science_file
        and manifest.exposure.key is None
        and not any(map(provenance.has_other_files, others))
    )


def _omit_dropped_files(known: list[Manifest]) -> list[Manifest]:
    """Return `known`, in which each replaced manifest has only the files that its replacement lists."""
    manifests = {item.sequence: item for item in known}
    for item in known:
        if sequences := _get_replaced_sequences(item):
            files = {entry.file for entry in item.entries}
            for replaced in filter(None, map(manifests.get, sequences)):
                entries = tuple(entry for entry in replaced.entries if entry.file in files)
                manifests[replaced.sequence] = structs.replace(replaced, entries=entries)
    return list(manifests.values())


def _merge_manifests(known: list[Manifest], committed_sequence: SequenceNumber | None) -> ObjectContents:
    """Combine manifests of one ID. Of two exposures, choose the one with the batch, or the older.

    A lost disk can leave only late files. They yield no batch, so the object then counts as unsealed.
    """
    candidates = sorted(
        known,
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
        if find_conflict(entries, (entry.file for entry in manifest.entries)):
            is_member = False
        elif not manifests or not isinstance(manifest, CameraManifest):
            is_member = True
        elif _has_submission_id(manifest) or manifests[0].exposure.key is not None:
            is_member = _belongs_with(manifest, manifests, entries)
        else:
            is_member = joins_manifests(manifest, manifests, entries, rivals)
        (manifests if is_member else rivals).append(manifest)
        for entry in manifest.entries if is_member else ():
            entries.setdefault(keyed_files.get_label(entry.file, manifests[0].exposure), entry)
    if manifests and not _has_submission_id(manifests[0]) and (whole := find_completion(manifests, rivals)):
        rest = _merge_manifests(rivals, whole.sequence)
        manifests, entries, rivals = manifests + rest.manifests, rest.entries | entries, rest.rivals
    partial = [manifest for manifest in manifests if isinstance(manifest, CameraManifest)]
    missing_names, present = {name for m in partial for name in m.missing_files}, set(entries)
    if manifests and manifests[0].exposure.key is not None:
        entries = dict(zip(entries, keyed_files.classify_entries(entries.values()), strict=True))
        missing_names -= {entry.file.name for entry in entries.values()}
        present = keyed_files.list_counted_labels(entries.values())
    absent_names = fit_placeholders(missing_names | present) - present
    abandoned_names = absent_names & {name for m in partial for name in m.abandoned_files}
    has_batch = bool(manifests) and manifests[0].sequence == committed_sequence
    return ObjectContents(
        manifests, entries, absent_names - abandoned_names, abandoned_names, rivals, has_batch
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

    def list_sequences(self, key: ObjectKey) -> list[SequenceNumber]:
        """Return the manifests of every exposure with the ID."""
        return self._manifests.list_sequences(key)

    def get_contents(self, key: ObjectKey) -> ObjectContents:
        is_known = bool(self._manifests.list_sequences(key))
        return self.merge_manifests(key, self._find_committed(key.object_id) if is_known else None)

    def merge_manifests(self, key: ObjectKey, committed_sequence: SequenceNumber | None) -> ObjectContents:
        known = self._manifests.list_manifests(key)
        if not known:
            return ObjectContents([], {}, frozenset(), frozenset(), [], has_batch=False)
        if len(known) == 1 and _is_whole_image(first_known := known[0]):
            entries = {entry.file.name: entry for entry in first_known.entries}
            has_batch = first_known.sequence == committed_sequence
            return ObjectContents([first_known], entries, frozenset(), frozenset(), [], has_batch)
        if key.kind is ObjectKind.REFERENCE:
            refused = find_refused_references(self._context, self._manifests, key)
            contents = _merge_manifests([item for item in known if item.sequence not in refused], None)
            return replace(contents, rivals=[item for item in known if item.sequence in refused])
        contents = _merge_manifests(_omit_dropped_files(known), committed_sequence)
        if dropped_files := self._find_dropped_files(contents):
            contents = replace(contents, dropped_files=dropped_files)
        first = next(iter(contents.manifests), None)
        if not (isinstance(first, SupplementaryManifest) and is_rival_id(key.object_id)):
            return contents
        stored = self.get_contents(ObjectKey(key.kind, first.parent_image_id))
        # A ledger that lacks the batch of the original ID may still take this exposure for the winner.
        for exposure in (*stored.list_complete_rivals(), stored):
            if exposure.is_described_by(first):
                dropped_files = self._find_dropped_files(exposure)
                kept_entries = tuple(
                    entry for entry in first.parent_entries if entry.file not in dropped_files
                )
                return replace(
                    contents,
                    manifests=[structs.replace(first, parent_entries=kept_entries), *exposure.manifests],
                    dropped_files=dropped_files,
                    entries=exposure.entries,
                    abandoned_names=exposure.absent_names,
                )
        return replace(contents, missing_names=frozenset(entry.file.name for entry in first.parent_entries))

    def _find_dropped_files(self, contents: ObjectContents) -> frozenset[FileKey]:
        replaced = filter(None, map(self._manifests.get_manifest, contents.replaced_sequences))
        files = frozenset(entry.file for item in replaced for entry in item.entries)
        return files and files - contents.files

    def find_rival_id(self, rival: ObjectContents) -> str | None:
        """Return the committed rival image of `rival`, which is from `list_complete_rivals`."""
        for key in self._manifests.list_rival_keys(rival.manifests[0].object_key):
            contents = self.get_contents(key)
            if contents.has_batch and rival.sequences[0] in contents.sequences:
                return key.object_id
        return None

    def find_rival_manifests(self, sequence: SequenceNumber) -> SequenceSet:
        """Return the manifests of the complete rivals of the image that `sequence` belongs to."""
        if self.has_single_complete_manifest(sequence) or not (
            first := self._manifests.get_manifest(sequence)
        ):
            return EMPTY_SEQUENCES
        rivals = self.get_contents(first.object_key).list_complete_rivals()
        return SequenceSet.from_numbers(item for rival in rivals for item in rival.sequences)

    def has_single_complete_manifest(self, sequence: SequenceNumber) -> bool:
        """Whether `sequence` is known to be its object's only manifest, and to list every declared file."""
        return (
            sequence in self._context.sets.examined
            and sequence not in self._context.sets.needing_manifest_merge
        )

    def list_complete_sequences(self, key: ObjectKey) -> list[SequenceNumber]:
        """Return the manifests that make up `key`, or none while it lacks a file or is contested."""
        sequences = self._manifests.list_sequences(key)
        if all(map(self.has_single_complete_manifest, sequences)):
            return sequences
        if any(sequence in self.incomplete for sequence in sequences):
            return []
        contents = self.get_contents(key)
        return contents.sequences if contents.is_complete else []

    def examine_object(self, key: ObjectKey) -> None:
        """Call this when `key` has a new manifest or its batch."""
        contents, sets = self.get_contents(key), self._context.sets
        sequences = self._manifests.list_sequences(key)
        needs_manifest_merge = len(sequences) > 1 or bool(contents.absent_names) or not contents.is_sealed
        needs_manifest_merge |= is_rival_id(key.object_id)
        provenance = contents.provenance if key.kind is ObjectKind.IMAGE else None
        if provenance and (provenance.is_resubmission or provenance.adds_files):
            needs_manifest_merge = True  # Another site may have an earlier manifest of the image.
        for sequence in sequences:
            sets.examined = sets.examined.with_membership(sequence, True)
            sets.needing_manifest_merge = sets.needing_manifest_merge.with_membership(
                sequence, needs_manifest_merge
            )
            first = contents.manifests[0] if contents.missing_names else None
            is_incomplete = isinstance(first, ImageManifest) and sequence == first.sequence
            sets.incomplete = sets.incomplete.with_membership(sequence, is_incomplete)
        if contents.has_batch and (needs_manifest_merge or sets.defeated or sets.complete_rivals):
            rivals = SequenceSet.from_numbers(rival.sequence for rival in contents.rivals)
            complete = rivals and self.find_rival_manifests(contents.sequences[0])
            examined = SequenceSet.from_numbers(sequences)
            replacements = map(_get_replaced_sequences, (*contents.manifests, *contents.rivals))
            replaced = SequenceSet.from_numbers(item for items in replacements for item in items)
            sets.defeated = (sets.defeated - examined) | (rivals - complete) | replaced
            sets.replaced = (sets.replaced - examined) | replaced
            sets.complete_rivals = (sets.complete_rivals - examined) | complete

    def list_unexamined(self) -> SequenceSet:
        return self._manifests.sequences - self._context.sets.examined
