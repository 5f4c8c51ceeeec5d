"""Manifests: the immutable description of an image or reference, sealed by the summit ledger."""

from typing import Annotated, Literal

import msgspec

from polaris_relay.model.camera_clock import UnixTime
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.sequence import SequenceNumber

MAX_FILES_PER_OBJECT = 20_000
_RETRY_S_PER_FILE = 0.001

Label = Annotated[str, msgspec.Meta(max_length=200)]


class Exposure(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the camera reports about an image or reference as a whole."""

    readout_time: UnixTime
    """Unix time in seconds."""
    field: Label | None = None
    band: Label | None = None
    is_calibration: bool = False


class FileEntry(msgspec.Struct, frozen=True, array_like=True):
    file: FileKey
    placement_index: Annotated[int, msgspec.Meta(ge=0)]
    """Input of the placement function. A science file has the index of its reference file."""
    detector: Label | None = None
    """Unique in the object. None for a file that is archived but not processed, such as a JSON sidecar."""
    reference: FileKey | None = None


class DetectorTask(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    """Every input of one pipeline run. Equal tasks may share one result."""

    science: FileKey
    reference: FileKey
    detector: str
    pipeline_id: str
    exposure: Exposure


def create_task(entry: FileEntry, pipeline_id: str | None, exposure: Exposure) -> DetectorTask | None:
    """Return the pipeline run for `entry`, or None if it has nothing to subtract."""
    if entry.detector is None or entry.reference is None or pipeline_id is None:
        return None
    return DetectorTask(entry.file, entry.reference, entry.detector, pipeline_id, exposure)


def scale_retry_interval(min_interval_s: float, file_count: int) -> float:
    """Lengthen the interval of a request with `file_count`, so that repeats cost a fixed share of a core."""
    return max(min_interval_s, file_count * _RETRY_S_PER_FILE)


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """One object can have several manifests: a resubmission after a lost summit disk, or stragglers."""

    format_version: Literal[1] = 1
    sequence: SequenceNumber
    object_key: ObjectKey
    exposure: Exposure
    entries: Annotated[tuple[FileEntry, ...], msgspec.Meta(max_length=MAX_FILES_PER_OBJECT)]
    missing_files: tuple[str, ...] = ()
    """Declared files that had not arrived when the seal timeout expired."""
    reference_id: str | None = None
    """None for a reference, a calibration frame, and an image that no reference matches."""
    pipeline_id: str | None = None
    is_supplement: bool = False
    """True for stragglers of a partial image. They are archived and yield no batch."""

    @property
    def object_id(self) -> str:
        return self.object_key.object_id

    @property
    def needs_batch(self) -> bool:
        return self.object_key.kind is ObjectKind.IMAGE and not self.is_supplement

    @property
    def total_bytes(self) -> int:
        return sum(entry.file.size for entry in self.entries)

    def list_tasks(self) -> list[DetectorTask]:
        tasks = (create_task(entry, self.pipeline_id, self.exposure) for entry in self.entries)
        return [task for task in tasks if task is not None]


Stamp = dict[str, bytes]
"""Incarnation of each voter by site, as the summit knew them when a manifest first left it."""
