"""Alert batches and their delivery envelope. This module does not import numpy; see model.alerts."""

import enum
from typing import Literal

import msgspec
from blake3 import blake3

from polaris_relay.model.manifest import Manifest
from polaris_relay.model.records import decode_record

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


class DetectorStatus(enum.StrEnum):
    OK = "ok"
    TRUNCATED = "truncated"
    """Only the most significant detections are included."""
    FAILED = "failed"
    NO_REFERENCE = "no_reference"
    MISSING = "missing"
    """The file was declared and had not arrived when the image was sealed."""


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

    @property
    def alert_count(self) -> int:
        return len(self.detections) // DETECTION_BYTES


class Batch(msgspec.Struct, frozen=True, kw_only=True):
    """The alerts of one image. It holds no site name, publication time or late flag."""

    format_version: Literal[1] = 1
    image_id: str
    results: tuple[DetectorResult, ...]
    """Sorted by detector."""
    empty_reason: str | None = None
    """Why nothing was subtracted: a calibration frame, or no matching reference."""

    @property
    def alert_count(self) -> int:
        return sum(result.alert_count for result in self.results)


class CommittedBatch(msgspec.Struct, frozen=True):
    """The value of an image's register, with the envelope fields of the site that proposed it."""

    manifest: Manifest
    data: bytes
    """`encode_record(Batch)`, passed on unchanged."""
    processing_site: str
    publication_time: float

    @property
    def digest(self) -> str:
        return blake3(self.data).hexdigest()

    def decode_batch(self) -> Batch:
        return decode_record(self.data, Batch)
