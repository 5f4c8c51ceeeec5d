"""Messages between a relay and its worker processes: length-prefixed MessagePack on a socket pair.

A worker sends one reply for each job. An integer from the relay is a number of bytes to prefault, and has no
reply. A map has the ID of a pipeline to import and its parameters to validate, and has a reply.
Before each extension of a mosaic, a worker sends the index of that extension.
"""

import enum
import struct

import msgspec

from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.batch import DetectorResult, Footprint
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.model.supplements import Comparison
from polaris_relay.pipeline.cutout_types import CutoutPosition, Cutouts

FRAME_LENGTH = struct.Struct("<I")

ImportRequest = dict[str, dict[str, bool | int | float | str]]


class CorruptInputError(CorruptDataError):
    """The stored copy of `file` is absent or does not match its digest. The task can run after a repair."""

    def __init__(self, file: FileKey) -> None:
        super().__init__(f"pipeline input is absent or fails its digest: file={file}")
        self.file = file


class Job(msgspec.Struct, frozen=True, array_like=True):
    task: DetectorTask
    science_path: str
    reference_path: str
    parameters: dict[str, bool | int | float | str] = {}
    cutout_positions: list[CutoutPosition] | None = None
    """None runs the pipeline."""
    keywords: KeywordMap = COMMON_KEYWORDS
    failed_extensions: dict[int, str] = {}
    """By index, the reason for each extension that crashed an earlier attempt and is not run again."""
    science_copy_path: str | None = None
    """The relay's verified copy of the science file in memory, which the worker uses without hashing it."""
    is_comparison: bool = False
    """Compares the pixels of the two files, and runs no pipeline."""
    is_footprint_only: bool = False
    """The detector has failed or has no reference, so the reply has only `footprints`."""

    @property
    def runs_pipeline(self) -> bool:
        return self.cutout_positions is None and not (self.is_comparison or self.is_footprint_only)


class FailureKind(enum.Enum):
    INVALID_INPUT = enum.auto()
    """Every attempt at any site would fail."""
    UNAVAILABLE = enum.auto()
    """This relay cannot run the job now. The files are not at fault."""
    CRASH = enum.auto()
    """An unexpected exception, the death of the worker or a timeout. Another attempt may succeed."""
    STARVED = enum.auto()
    """A timeout while the worker waited for a processor or the disk. The files are not at fault."""


class Reply(msgspec.Struct, frozen=True, array_like=True):
    result: DetectorResult | None = None
    cutouts: list[Cutouts] = []
    corrupt_file: FileKey | None = None
    failure: FailureKind | None = None
    reason: str = ""
    extension_index: int | None = None
    """With a failure, the extension of a mosaic that the worker had started last."""
    comparison: Comparison | None = None
    footprints: tuple[Footprint, ...] = ()
    has_leftover_processes: bool = False
    """Whether processes of the job may still run. The replacement of the worker kills them."""


def encode_frame(message: Job | Reply | int | ImportRequest) -> bytearray:
    frame = bytearray()
    msgspec.msgpack.Encoder().encode_into(message, frame, FRAME_LENGTH.size)
    FRAME_LENGTH.pack_into(frame, 0, len(frame) - FRAME_LENGTH.size)
    return frame
