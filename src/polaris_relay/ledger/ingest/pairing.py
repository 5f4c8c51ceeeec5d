"""Assigns each declared file its detector label, reference file and placement index."""

import zlib
from typing import Annotated

import msgspec

from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import FileKey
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


def assign_files(declaration: Declaration, reference: Manifest | None) -> dict[str, Assignment]:
    """Pair by detector header, else by file name; a lone image pairs with a lone reference image."""
    images = [file for file in declaration.files if file.is_image]
    labels = _label_detectors(images)
    candidates = [entry for entry in reference.entries if entry.detector is not None] if reference else []
    by_detector = {entry.detector: entry for entry in candidates}
    by_name = {entry.file.name: entry for entry in candidates}
    lone_entry = candidates[0] if len(images) == len(candidates) == 1 else None
    offset = _choose_placement_offset(declaration)
    assignments = {}
    for index, file in enumerate(sorted(declaration.files, key=lambda file: (not file.is_image, file.name))):
        label = labels.get(file.name)
        paired = (by_detector.get(label) or by_name.get(file.name) or lone_entry) if file.is_image else None
        if paired is None:
            assignments[file.name] = Assignment(offset + index, label, None)
        else:
            assignments[file.name] = Assignment(paired.placement_index, label, paired.file)
    return assignments


def _label_detectors(images: list[DeclaredFile]) -> dict[str, str]:
    """Use header values if they are distinct. Some cameras write the same value into every file."""
    labels = {file.name: file.detector or file.name for file in images}
    return labels if len(set(labels.values())) == len(images) else {file.name: file.name for file in images}


def _choose_placement_offset(declaration: Declaration) -> int:
    """Spread small objects over the relays. Large ones start at 0, so a detector keeps its relay."""
    if len(declaration.files) > _SMALL_OBJECT_FILES:
        return 0
    return zlib.crc32(declaration.object_key.object_id.encode()) % _PLACEMENT_OFFSET_COUNT
