"""Assigns each declared file its detector label, reference file and placement index."""

import zlib
from collections.abc import Iterable
from pathlib import PurePath
from typing import Annotated

import msgspec

from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.keywords import DETECTOR_RANGE_SEPARATOR
from polaris_relay.model.manifest import FileEntry, Manifest

_PLACEMENT_OFFSET_COUNT = 1024
_SMALL_OBJECT_FILES = 16


class Assignment(msgspec.Struct, frozen=True, array_like=True):
    """A FileEntry before its bytes are known."""

    placement_index: Annotated[int, msgspec.Meta(ge=0)]
    detector: str | None
    reference: FileKey | None

    def create_entry(self, file: FileKey) -> FileEntry:
        return FileEntry(file, self.placement_index, self.detector, self.reference)


def _get_first_ccd(detector: str) -> str:
    """A stored reference may name a file with several CCDs by its first CCD alone."""
    return detector.partition(DETECTOR_RANGE_SEPARATOR)[0]


class _ReferenceIndex:
    """Pairs by detector header, else by file name; a lone image pairs with a lone reference image."""

    def __init__(self, reference: Manifest | None, is_lone_image: bool) -> None:
        entries = [entry for entry in reference.entries if entry.detector is not None] if reference else []
        self.files = {entry.file for entry in entries}
        self._by_detector = {entry.detector: entry for entry in entries}
        self._by_first_ccd = {_get_first_ccd(entry.detector or ""): entry for entry in entries}
        self._by_name = {entry.file.name: entry for entry in entries}
        self._lone_entry = entries[0] if is_lone_image and len(entries) == 1 else None

    def find_entry(self, detector: str | None, file_name: str) -> FileEntry | None:
        if detector is None:
            return None
        return (
            self._by_detector.get(detector)
            or self._by_name.get(file_name)
            or self._by_first_ccd.get(_get_first_ccd(detector))
            or self._lone_entry
        )


def assign_files(declaration: Declaration, reference: Manifest | None) -> dict[str, Assignment]:
    images = [file for file in declaration.files if file.is_image]
    labels = _label_detectors(images)
    reference_index = _ReferenceIndex(reference, len(images) == 1)
    offset = _choose_placement_offset(declaration)
    assignments = {}
    for index, file in enumerate(sorted(declaration.files, key=lambda file: (not file.is_image, file.name))):
        label = labels.get(file.name)
        if (paired := reference_index.find_entry(label, file.name)) is None:
            assignments[file.name] = Assignment(offset + index, label, None)
        else:
            assignments[file.name] = Assignment(paired.placement_index, label, paired.file)
    return assignments


def pair_entries(
    entries: Iterable[FileEntry], reference: Manifest | None, *, is_lone_image: bool
) -> tuple[FileEntry, ...]:
    """Pair the sealed `entries` that are not paired with `reference` yet. Their placement stays."""
    reference_index = _ReferenceIndex(reference, is_lone_image)

    def pair_entry(entry: FileEntry) -> FileEntry:
        paired = reference_index.find_entry(entry.detector, entry.file.name)
        return msgspec.structs.replace(entry, reference=paired.file if paired else None)

    return tuple(
        entry if entry.reference in reference_index.files else pair_entry(entry) for entry in entries
    )


def has_lone_image(entries: Iterable[FileEntry], missing_files: Iterable[str]) -> bool:
    """Return whether an object has one science file. A missing file with the same suffix is another."""
    names = {entry.file.name for entry in entries if entry.detector is not None}
    suffixes = {PurePath(name).suffix for name in names}
    return len(names | {name for name in missing_files if PurePath(name).suffix in suffixes}) == 1


def _label_detectors(images: list[DeclaredFile]) -> dict[str, str]:
    """Use header values if they are distinct. Some cameras write the same value into every file."""
    labels = {file.name: file.detector or file.name for file in images}
    return labels if len(set(labels.values())) == len(images) else {file.name: file.name for file in images}


def _choose_placement_offset(declaration: Declaration) -> int:
    """Spread small objects over the relays. Large ones start at 0, so a detector keeps its relay."""
    if len(declaration.files) > _SMALL_OBJECT_FILES:
        return 0
    return zlib.crc32(declaration.object_key.object_id.encode()) % _PLACEMENT_OFFSET_COUNT
