"""Messages between a relay and its worker processes: length-prefixed MessagePack on a socket pair.

A call is a list of jobs, which the worker answers with one list of replies. That list may be shorter: a call
ends after MAX_CALL_DURATION_S, a failure, a mosaic, or a job that leaves processes. Before each job but the
first, the worker writes one byte to its progress pipe. The relay does not poll that pipe, and counts the
bytes to find the job that crashed or hung. Before each extension of a mosaic, the worker sends its index.

A map has the ID of a pipeline to import and its parameters to validate, and is answered like one job.
An integer is a number of bytes to prefault, and bytes are the digest of a reference to remove from the
cache. Neither has a reply.
"""

import enum
import struct

import msgspec

from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.batch import DetectorResult, Footprint
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.model.pipeline_tables import PipelineTable
from polaris_relay.model.supplements import Comparison
from polaris_relay.pipeline.cutout_types import CutoutPosition, Cutouts

FRAME_LENGTH = struct.Struct("<I")
MAX_CALL_DURATION_S = 0.04
"""A worker starts no further job of a call after this time, which bounds the delay of a finished result."""
REFERENCE_TTL_S = 120.0
"""A cached reference expires this long after its last use. Above the cadence of a camera."""

ImportRequest = dict[str, PipelineTable]


class CorruptInputError(CorruptDataError):
    """The stored copy of `file` is absent or does not match its digest. The task can run after a repair."""

    def __init__(self, file: FileKey) -> None:
        super().__init__(f"pipeline input is absent or fails its digest: file={file}")
        self.file = file


class Job(msgspec.Struct, frozen=True, array_like=True):
    task: DetectorTask
    science_path: str
    reference_path: str
    parameters: PipelineTable = {}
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
    is_preparation: bool = False
    """Adds the reference to the worker's cache. The science file is not read."""
    keeps_reference: bool = False
    """The reference recurs, so the worker caches it. Otherwise the job consumes a cached one."""
    sidecar_paths: list[tuple[FileKey, str | None]] = []
    """The path of a lost sidecar is None."""

    @property
    def runs_pipeline(self) -> bool:
        return self.cutout_positions is None and not (
            self.is_comparison or self.is_footprint_only or self.is_preparation
        )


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
    midpoint_mjd_tai: float = 0.0
    """With `footprints`, the time in the science file's header. 0 if it has none."""
    has_leftover_processes: bool = False
    """Whether processes of the job may still run. The replacement of the worker kills them."""
    is_reference_cached: bool = False
    """The run found its reference in the cache, or the preparation left it there."""


def encode_frame(message: list[Job] | list[Reply] | int | bytes | ImportRequest) -> bytearray:
    frame = bytearray()
    msgspec.msgpack.Encoder().encode_into(message, frame, FRAME_LENGTH.size)
    FRAME_LENGTH.pack_into(frame, 0, len(frame) - FRAME_LENGTH.size)
    return frame
