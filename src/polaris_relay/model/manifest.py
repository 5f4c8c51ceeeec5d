"""Manifests: the immutable description of an image or reference, sealed by the summit ledger."""

import enum
from typing import Annotated, Literal

import msgspec

from polaris_relay.model.camera_clock import UnixTime
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.partner import Partner
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet

MAX_FILES_PER_OBJECT = 20_000
_RETRY_S_PER_FILE = 0.003

Label = Annotated[str, msgspec.Meta(max_length=200)]
HeaderNames = Annotated[tuple[Label | None, ...], msgspec.Meta(max_length=16)]
"""The value of each FITS keyword that can name a detector, in the order of `list_detector_names`."""
Fingerprint = Annotated[bytes, msgspec.Meta(max_length=32)]
"""A digest of a file's size and of samples of its bytes. It is known before the file is hashed."""


class Exposure(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the camera reports about an image or reference as a whole."""

    readout_time: UnixTime
    """Unix time in seconds."""
    field: Label | None = None
    band: Label | None = None
    is_calibration: bool = False


class Provenance(msgspec.Struct, frozen=True, omit_defaults=True):
    """The part of a declaration that distinguishes one exposure from another with the same ID."""

    camera_id: str | None = None
    fingerprints: dict[str, Fingerprint] = {}
    """By file name, also of files that have not arrived."""
    adds_files: bool = False
    """The camera has stated that the files belong to the existing image."""
    is_resubmission: bool = False
    """The client lacks the camera's journal, and its operator has stated that the image is the same."""

    def continues(self, earlier: "Provenance | None") -> bool:
        """Return whether the files belong to the exposure of `earlier`, which is None before release 0.5."""
        if earlier is None or self.adds_files:
            return True
        if shared_names := self.fingerprints.keys() & earlier.fingerprints.keys():
            return all(self.fingerprints[name] == earlier.fingerprints[name] for name in shared_names)
        return self.is_resubmission or (self.camera_id is not None and self.camera_id == earlier.camera_id)


class FileEntry(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    file: FileKey
    placement_index: Annotated[int, msgspec.Meta(ge=0)]
    """Input of the placement function. A science file has the index of its reference file."""
    detector: Label | None = None
    """Unique in the object. None for a file that is archived but not processed, such as a JSON sidecar."""
    reference: FileKey | None = None
    header_names: HeaderNames = ()


class DetectorTask(msgspec.Struct, frozen=True, array_like=True, cache_hash=True, omit_defaults=True):
    """Every input of one pipeline run. Equal tasks may share one result."""

    science: FileKey
    reference: FileKey
    detector: str
    pipeline_id: str
    exposure: Exposure
    supplement_key: ObjectKey | None = None
    """Set if the result belongs to a supplementary image, so that no earlier failure is reused."""

    @property
    def image_key(self) -> ObjectKey:
        """The image whose batch waits for the result."""
        return self.supplement_key or self.science.object_key


def create_task(
    entry: FileEntry, pipeline_id: str | None, exposure: Exposure, supplement_key: ObjectKey | None = None
) -> DetectorTask | None:
    """Return the pipeline run for `entry`, or None if it has nothing to subtract."""
    if entry.detector is None or entry.reference is None or pipeline_id is None:
        return None
    return DetectorTask(entry.file, entry.reference, entry.detector, pipeline_id, exposure, supplement_key)


def scale_retry_interval(min_interval_s: float, file_count: int) -> float:
    """Lengthen the interval of a request with `file_count`, so that repeats cost a fixed share of a core."""
    return max(min_interval_s, file_count * _RETRY_S_PER_FILE)


class ReferenceSelection(enum.StrEnum):
    """How an image's reference is chosen."""

    NAMED = "named"
    """The client gave `reference_id`."""
    NEWEST = "newest"
    """The newest reference of the image's field and band."""


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """One object can have several manifests: a resubmission after a lost summit disk, or stragglers."""

    format_version: Literal[1] = 1
    sequence: SequenceNumber
    object_key: ObjectKey
    exposure: Exposure
    entries: Annotated[tuple[FileEntry, ...], msgspec.Meta(max_length=MAX_FILES_PER_OBJECT)]
    missing_files: tuple[str, ...] = ()
    """Declared files that had not arrived when this manifest was sealed. See also `model.unnamed_files`."""
    abandoned_files: tuple[str, ...] = ()
    """Missing files that the camera has given up. The image can be saved without them."""
    reference_id: str | None = None
    """None for a reference, a calibration frame, and an image that no reference matches."""
    pipeline_id: str | None = None
    is_supplement: bool = False
    """True for stragglers of a partial image. They are archived and yield no batch.

    A reference has no stragglers. Such a manifest of a reference has no entries, and retires it.
    """
    reference_selection: ReferenceSelection | None = None
    """If set, `reference_id` and the pairing are a prediction, which the proposer checks and may replace."""
    reference_problem: str | None = None
    """Why the proposer could not use `reference_id` or, if files pair with it, a warning for each of them."""
    preceding_images: SequenceSet = EMPTY_SEQUENCES
    """For a reference, the images that had no batch yet when it was sealed. They keep their reference."""
    parent_image_id: str | None = None
    """Set for a supplementary image, whose batch holds alerts that the batch of this image lacks."""
    parent_entries: Annotated[tuple[FileEntry, ...], msgspec.Meta(max_length=MAX_FILES_PER_OBJECT)] = ()
    """The parent's files that a supplementary image processes. It has no `entries`, and stores no file."""
    retried_extensions: dict[str, tuple[str, ...]] = {}
    """By detector, the only extensions that a supplementary image publishes. The others have their alerts."""
    partner: Partner | None = None
    """The site that commits the image with the summit. It may be dropped, but never changed, for an image ID.

    An image without a partner needs the votes of all three sites. See docs/commit.md.
    """
    provenance: Provenance | None = None

    @property
    def object_id(self) -> str:
        return self.object_key.object_id

    @property
    def needs_batch(self) -> bool:
        return self.object_key.kind is ObjectKind.IMAGE and not self.is_supplement

    @property
    def is_retirement(self) -> bool:
        return self.object_key.kind is ObjectKind.REFERENCE and self.is_supplement

    @property
    def batch_entries(self) -> tuple[FileEntry, ...]:
        """The files that the batch of this manifest is computed from."""
        return self.parent_entries or self.entries

    @property
    def total_bytes(self) -> int:
        return sum(entry.file.size for entry in self.entries)

    def list_tasks(self) -> list[DetectorTask]:
        key = self.object_key if self.parent_image_id else None
        tasks = (create_task(entry, self.pipeline_id, self.exposure, key) for entry in self.batch_entries)
        return [task for task in tasks if task is not None]
