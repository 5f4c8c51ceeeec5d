"""Assigns each declared file its detector name, reference file and placement index.

Invariant: a file that is submitted alone gets the name that it would have had among all files of its image.
The reference shows which header keyword names the detectors, and so do the image's other files.
"""

import zlib
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import PurePath
from typing import Annotated

import msgspec

from polaris_relay.fits.keywords import DETECTOR_RANGE_SEPARATOR
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import FileEntry, HeaderNames, ReferenceManifest

_PLACEMENT_OFFSET_COUNT = 1024
_SMALL_OBJECT_FILES = 16


class Assignment(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """A FileEntry before its bytes are known."""

    placement_index: Annotated[int, msgspec.Meta(ge=0)]
    detector: str | None
    reference: FileKey | None
    header_names: HeaderNames = ()

    @classmethod
    def from_entry(cls, entry: FileEntry) -> "Assignment":
        return cls(entry.placement_index, entry.detector, entry.reference, entry.header_names)

    def create_entry(self, file: FileKey) -> FileEntry:
        return FileEntry(file, self.placement_index, self.detector, self.reference, self.header_names)


def _get_first_ccd(detector: str) -> str:
    """A stored reference may name a file with several CCDs by its first CCD alone."""
    return detector.partition(DETECTOR_RANGE_SEPARATOR)[0]


def _has_same_keyword_values(file: DeclaredFile, entry: FileEntry) -> bool:
    """Return whether `file` agrees with `entry` in the keywords that give `entry` its detector name."""
    pairs = zip(file.header_names, entry.header_names, strict=False)
    values = {value for value, other in pairs if value and other == entry.detector}
    return set(map(_get_first_ccd, values)) == {_get_first_ccd(entry.detector or "")}


class _ReferenceIndex:
    """Pairs by detector header, else by file name; a lone image pairs with a lone reference image."""

    def __init__(self, reference: ReferenceManifest | None, is_lone_image: bool) -> None:
        entries = [entry for entry in reference.entries if entry.detector is not None] if reference else []
        self.files = {entry.file: entry for entry in entries}
        self._by_detector = {entry.detector: entry for entry in entries}
        self._by_first_ccd = {_get_first_ccd(entry.detector or ""): entry for entry in entries}
        self._by_name = {entry.file.name: entry for entry in entries}
        self._lone_entry = entries[0] if is_lone_image and len(entries) == 1 else None

    def pair_file(
        self, file: DeclaredFile, label: str, is_label_unique: bool, candidates: Iterable[str]
    ) -> tuple[str, FileEntry | None]:
        """Return the detector name and the reference file of `file`.

        `is_label_unique` means that `label` is known to distinguish `file` from the image's other files.
        `candidates` are the header values that may name its detector.
        """
        for name in () if _has_explicit_name(file) else candidates:
            entry = self._by_detector.get(name) or self._by_first_ccd.get(_get_first_ccd(name))
            # A reference from before release 0.5 does not record which keyword its names come from.
            if entry and (
                _has_same_keyword_values(file, entry) if entry.header_names else not is_label_unique
            ):
                return name, entry
        if entry := self._by_detector.get(label):
            return label, entry
        if entry := self._by_name.get(file.name):
            is_shared_value = entry.detector == file.name and label in entry.header_names
            return file.name if is_shared_value else label, entry
        return label, self._by_first_ccd.get(_get_first_ccd(label)) or self._lone_entry


def _has_explicit_name(file: DeclaredFile) -> bool:
    return file.detector not in (None, file.name, *file.header_names)


def _describe_assignment(name: str, assignment: Assignment | FileEntry) -> DeclaredFile:
    return DeclaredFile(name, assignment.detector is not None, assignment.detector, assignment.header_names)


def _pair_files(
    files: Sequence[DeclaredFile], others: Sequence[DeclaredFile], index: _ReferenceIndex
) -> dict[str, tuple[str, FileEntry | None]]:
    """Return the detector name and the reference file of each science file. `others` keep their names."""
    described = [file for file in (*files, *others) if file.header_names]
    value_counts = Counter(item for file in described for item in enumerate(file.header_names))
    has_siblings = len(described) > 1

    def choose_label(file: DeclaredFile) -> str:
        if not (has_siblings and file.header_names) or _has_explicit_name(file):
            return file.detector or file.name
        values = (item[1] for item in enumerate(file.header_names) if value_counts[item] == 1)
        return next(filter(None, values), file.name)

    # One earlier file with the same headers is the same detector under another file name, if those headers
    # distinguish the reference's files. A reference of one file cannot show that, and an earlier file that is
    # named by its file name shows the opposite.
    earlier_headers = {
        file.header_names for file in others if len(index.files) > 1 and file.detector != file.name
    }
    repeated = {file.header_names for file in files} & earlier_headers
    detector_counts = value_counts - Counter(item for names in repeated for item in enumerate(names))
    labels = {file.name: choose_label(file) for file in files}
    label_counts = Counter([*labels.values(), *(file.detector for file in others)])
    used_names = {file.detector for file in others}
    pairs = {}
    for file in sorted(files, key=lambda file: file.name):
        # Some cameras write the same value into every file.
        label = labels[file.name] if label_counts[labels[file.name]] == 1 else file.name
        values = (item[1] for item in enumerate(file.header_names) if detector_counts[item] == 1)
        name, entry = index.pair_file(file, label, has_siblings, filter(None, values))
        name = next((item for item in (name, label) if item not in used_names), file.name)
        used_names.add(name)
        pairs[file.name] = name, entry
    return pairs


def assign_files(
    declaration: Declaration,
    reference: ReferenceManifest | None,
    earlier: Mapping[str, Assignment] | None = None,
) -> dict[str, Assignment]:
    """Return the `earlier` assignments of the object, and one for each further file of `declaration`."""
    assignments = dict(earlier or {})
    others = [_describe_assignment(name, assignment) for name, assignment in assignments.items()]
    new_files = [file for file in declaration.files if file.name not in assignments]
    files = sorted([*others, *new_files], key=lambda file: (not file.is_image, file.name))
    index = _ReferenceIndex(reference, sum(file.is_image for file in files) == 1)
    pairs = _pair_files([file for file in new_files if file.is_image], others, index)
    for placement_index, file in enumerate(
        files, _choose_placement_offset(declaration.object_key, len(files))
    ):
        label, paired = pairs.get(file.name, (None, None))
        if paired is not None:
            assignments[file.name] = Assignment(paired.placement_index, label, paired.file, file.header_names)
        elif file.name not in assignments:
            assignments[file.name] = Assignment(placement_index, label, None, file.header_names)
    return assignments


def pair_entries(
    entries: Sequence[FileEntry],
    reference: ReferenceManifest | None,
    *,
    is_lone_image: bool,
    published: Sequence[FileEntry] = (),
) -> tuple[FileEntry, ...]:
    """Pair the sealed `entries` that are not paired with `reference` yet. Their placement stays.

    `published` are the image's files that have alerts. Such a file keeps its detector name.
    """
    index = _ReferenceIndex(reference, is_lone_image)
    fixed = {
        entry.file.name: entry for entry in entries if entry.reference in index.files or not entry.detector
    }
    if len(fixed) == len(entries) and not published:
        return tuple(entries)
    published_entries = {entry.file.name: entry for entry in published}
    published_names = {entry.detector for entry in published_entries.values()}
    fixed = {name: entry for name, entry in fixed.items() if entry.detector not in published_names}
    unpaired = {entry.file.name: entry for entry in entries if entry.file.name not in fixed}
    others = {name: entry for name, entry in (published_entries | fixed).items() if name not in unpaired}
    pairs = _pair_files(
        [_describe_assignment(name, entry) for name, entry in unpaired.items()],
        [_describe_assignment(name, entry) for name, entry in others.items()],
        index,
    )

    def pair_entry(entry: FileEntry) -> FileEntry:
        label, paired = pairs[entry.file.name]
        detector = entry.detector if entry.file.name in published_entries else label
        return msgspec.structs.replace(entry, detector=detector, reference=paired.file if paired else None)

    results = [pair_entry(entry) if entry.file.name in pairs else entry for entry in entries]
    return _unpair_other_keywords(results, published, index)


def _find_keyword_indexes(entry: FileEntry) -> set[int]:
    """Return the indexes of `header_names` that give `entry` its detector name."""
    return {index for index, name in enumerate(entry.header_names) if name and name == entry.detector}


def _unpair_other_keywords(
    entries: Sequence[FileEntry], published: Sequence[FileEntry], index: _ReferenceIndex
) -> tuple[FileEntry, ...]:
    """Unpair each entry whose detector keyword is neither its reference file's nor a `published` file's.

    Its client had another `keywords.detector` than they had, so equal names can denote different detectors.
    """
    published_indexes = {item for entry in published for item in _find_keyword_indexes(entry)}

    def has_other_keyword(entry: FileEntry) -> bool:
        paired = index.files.get(entry.reference) if entry.reference else None
        if not published_indexes or paired is None or paired.file.name == entry.file.name:
            return False
        indexes, paired_indexes = _find_keyword_indexes(entry), _find_keyword_indexes(paired)
        return bool(indexes and paired_indexes) and indexes.isdisjoint(paired_indexes | published_indexes)

    return tuple(
        msgspec.structs.replace(entry, reference=None) if has_other_keyword(entry) else entry
        for entry in entries
    )


def has_lone_image(entries: Iterable[FileEntry], missing_files: Iterable[str]) -> bool:
    """Return whether an object has one science file. A missing file with the same suffix is another."""
    names = {entry.file.name for entry in entries if entry.detector is not None}
    if len(names) != 1:
        return False
    suffixes = {PurePath(name).suffix for name in names}
    return len(names | {name for name in missing_files if PurePath(name).suffix in suffixes}) == 1


def _choose_placement_offset(key: ObjectKey, file_count: int) -> int:
    """Spread small objects over the relays. Large ones start at 0, so a detector keeps its relay."""
    if file_count > _SMALL_OBJECT_FILES:
        return 0
    return zlib.crc32(key.object_id.encode()) % _PLACEMENT_OFFSET_COUNT
