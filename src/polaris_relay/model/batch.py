"""Alert batches and their delivery envelope. This module does not import numpy; see model.alerts.

Invariant: a node of release 0.6.0 can decode every batch. It skips trailing fields of a DetectorResult and
unknown fields of a Batch, and it rejects another DetectorStatus or `format_version`.
"""

import enum
import re
from typing import Literal

import msgspec
from blake3 import blake3

from polaris_relay.model.manifest import BatchManifest, DecodedBatchManifest, convert_record
from polaris_relay.model.records import decode_record
from polaris_relay.model.withdrawals import Withdrawal

DETECTION_FIELDS = [
    ("x", "<f4"),
    ("y", "<f4"),
    ("ra", "<f8"),
    ("dec", "<f8"),
    ("psfFlux", "<f4"),
    ("psfFluxErr", "<f4"),
    ("snr", "<f4"),
]
"""numpy dtype of one detection. `ra` and `dec` are NaN without a celestial WCS.

`psfFlux` is signed and gives `isNegative`; `snr` is the absolute significance.
"""
DETECTION_BYTES = 36
_FAILED_ATTEMPT_PATTERN = re.compile(r"attempt \d+ of \d+ failed")


def describe_failed_attempt(attempt: int, max_attempts: int) -> str:
    """Return the part of a reason by which `Problem.is_crash` recognizes it."""
    return f"attempt {attempt} of {max_attempts} failed"


class DetectorStatus(enum.StrEnum):
    OK = "ok"
    TRUNCATED = "truncated"
    """Only the most significant detections are included."""
    FAILED = "failed"
    NO_REFERENCE = "no_reference"
    MISSING = "missing"
    """The file was declared and had not arrived when the image was sealed."""


class TimeSource(enum.StrEnum):
    """The origins of an exposure's time, from the best to the worst."""

    HEADER = "header"
    DATE = "date"
    """The header has only a date, so the exposure is taken to start at 00:00 of that day."""
    READOUT = "readout"
    """The header has no usable time, so the midpoint derives from the readout time of the ingest."""


class Problem(msgspec.Struct, frozen=True, array_like=True):
    """A fault in a part of a detector's result. The remaining alerts and values are valid."""

    status: DetectorStatus
    """OK if no alert is lost, for example when positions are null. Otherwise, the status of `extension`."""
    reason: str
    extension: str | None = None
    """The name of the image extension, or None if the problem concerns the whole file."""

    @property
    def is_crash(self) -> bool:
        """Whether the pipeline raised an exception, died or timed out, and did not reject its input."""
        return self.status is DetectorStatus.FAILED and bool(_FAILED_ATTEMPT_PATTERN.search(self.reason))


class Column(msgspec.Struct, frozen=True, array_like=True):
    """One value for each detection of a result, in the same order. `pack_column` creates it."""

    name: str
    """The name of the alert field."""
    dtype: str
    """The numpy type of `data`, such as "<f4". NaN is null."""
    data: bytes


Corners = tuple[tuple[float, float], ...]
"""ICRS (ra, dec) in degrees of an image's four outer corners, from pixel (0, 0) and first along x."""


class CellMask(msgspec.Struct, frozen=True, array_like=True):
    """Equal cells that cover an image."""

    row_count: int
    column_count: int
    data: bytes
    """One bit for each cell, row by row and from the most significant bit, compressed with zlib."""


class Footprint(msgspec.Struct, frozen=True, array_like=True):
    """Where one image extension lies, and how deep it was searched. None is unknown."""

    extension: str | None = None
    """None for a file with one image, or for a whole file whose extensions are unknown."""
    corners: Corners | None = None
    zero_point: float | None = None
    """The magnitude of a `psfFlux` of 1."""
    limiting_flux: float | None = None
    """The `psfFlux` of a point source at 5 sigma."""
    unsearched_areas: tuple[Corners, ...] = ()
    """Quadrilaterals that contain the large parts in which the pipeline cannot detect a change."""
    limiting_host_fraction: float | None = None
    """On a source of the reference, this fraction of that source's flux adds to `limiting_flux`."""
    searched_box: tuple[float, ...] | None = None
    """(x_min, y_min, x_max, y_max) without the unsearched margins, in fractions of the width and height."""
    sky_lattice: Corners | None = None
    """See `detector_maps`. None if `corners` locate each pixel within one pixel."""
    unsearched_mask: CellMask | None = None
    """The small parts in which `limiting_flux` does not hold."""


class DetectorResult(msgspec.Struct, frozen=True, array_like=True):
    detector: str
    status: DetectorStatus
    reason: str | None = None
    midpoint_mjd_tai: float = 0.0
    band: str | None = None
    detections: bytes = b""
    """Packed DETECTION_FIELDS records. The position of a record is the index in its alert ID."""
    extension_counts: tuple[int, ...] = ()
    """Detections in each image extension, in order. Empty when the file has one image."""
    extension_names: tuple[str, ...] = ()
    """The `extension` field of the alerts, for each of `extension_counts`. If empty, that field is null."""
    columns: tuple[Column, ...] = ()
    """Alert fields beyond DETECTION_FIELDS. A field that has no column is null."""
    problems: tuple[Problem, ...] = ()
    time_source: TimeSource | None = None
    """The origin of `midpoint_mjd_tai`. None without a pipeline run, and in batches of release 0.3.0."""
    footprints: tuple[Footprint, ...] = ()
    """One for each extension, also without a result. Empty if no file was read, and before release 0.7.0."""

    @property
    def alert_count(self) -> int:
        return len(self.detections) // DETECTION_BYTES

    @property
    def size_bytes(self) -> int:
        return len(self.detections) + sum(len(column.data) for column in self.columns)

    def list_problems(self) -> list[Problem]:
        """Return the result's own status unless it is OK, followed by `problems`."""
        if self.status is DetectorStatus.OK:
            return list(self.problems)
        return [Problem(self.status, self.reason or self.status), *self.problems]


class Batch(msgspec.Struct, frozen=True, kw_only=True):
    """The alerts of one image. It holds no site name, publication time or late flag."""

    format_version: Literal[1] = 1
    image_id: str
    results: tuple[DetectorResult, ...]
    """Sorted by detector."""
    empty_reason: str | None = None
    """Why nothing was subtracted: a calibration frame, or no matching reference."""
    parent_image_id: str | None = None
    """The image whose batch lacks the alerts of this supplementary image."""
    withdrawal: Withdrawal | msgspec.UnsetType = msgspec.UNSET

    @property
    def alert_count(self) -> int:
        return sum(result.alert_count for result in self.results)

    def omit_absent_maps(self) -> object:
        """Return the value to encode. Without maps its bytes are those of 0.7.0, as a restoration needs."""

        def shorten_footprint(item: Footprint) -> object:
            return item if item.sky_lattice or item.unsearched_mask else msgspec.structs.astuple(item)[:-2]

        results = tuple(
            msgspec.structs.replace(result, footprints=tuple(map(shorten_footprint, result.footprints)))
            for result in self.results
        )
        return msgspec.structs.replace(self, results=results)


class CommittedBatch(msgspec.Struct, frozen=True):
    """The value of an image's register, with the envelope fields of the site that proposed it."""

    manifest: DecodedBatchManifest
    data: bytes
    """`encode_record(Batch)`, passed on unchanged."""
    processing_site: str
    publication_time: float
    failover_reason: str | None = None
    """Why the standby site proposed the batch. It is only reported, and no part of the value's identity."""

    def __post_init__(self) -> None:
        if not isinstance(manifest := convert_record(self.manifest), BatchManifest):
            raise ValueError(f"manifest {manifest.sequence} of {manifest.object_key} yields no batch")
        msgspec.structs.force_setattr(self, "manifest", manifest)

    @property
    def digest(self) -> str:
        return blake3(self.data).hexdigest()

    def decode_batch(self) -> Batch:
        return decode_record(self.data, Batch)
