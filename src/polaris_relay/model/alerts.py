"""The alert record: its Avro schema, its ID and its encodings.

A record takes at most 200 bytes when the image ID has at most 64 bytes, the detector name 28 and the band 16.
"""

import io
import struct
from collections.abc import Iterator
from typing import Any

import fastavro
import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from polaris_relay.model.avro import encode_long, encode_optional_bytes, encode_string
from polaris_relay.model.batch import DETECTION_FIELDS, Batch, Column, DetectorResult
from polaris_relay.model.errors import InvalidInputError

SCHEMA_NAMESPACE = "polaris.v1"
"""Carries the schema version. A change that old readers cannot resolve gets a new namespace."""

_ALERT_FIELDS: list[dict[str, Any]] = [
    {"name": "alertId", "type": "string", "doc": "IMAGE_ID:DETECTOR:INDEX"},
    {"name": "detector", "type": "string"},
    {"name": "x", "type": "float", "doc": "Zero-based pixel column."},
    {"name": "y", "type": "float", "doc": "Zero-based pixel row."},
    {"name": "ra", "type": ["null", "double"], "doc": "ICRS degrees. Null without a celestial WCS."},
    {"name": "dec", "type": ["null", "double"], "doc": "ICRS degrees. Null without a celestial WCS."},
    {"name": "midpointMjdTai", "type": "double", "doc": "Middle of the exposure."},
    {"name": "band", "type": ["null", "string"]},
    {"name": "psfFlux", "type": "float", "doc": "Signed flux in the difference image."},
    {"name": "psfFluxErr", "type": "float"},
    {"name": "snr", "type": "float", "doc": "Absolute signal-to-noise ratio."},
    {"name": "isNegative", "type": "boolean", "doc": "The source is fainter than in the reference."},
]
_CUTOUT_FIELDS: list[dict[str, Any]] = [
    {"name": name, "type": ["null", "bytes"], "doc": "A FITS file."}
    for name in ("cutoutScience", "cutoutTemplate", "cutoutDifference")
]
ALERT_SCHEMA: dict[str, Any] = {
    "type": "record",
    "name": f"{SCHEMA_NAMESPACE}.Alert",
    "fields": _ALERT_FIELDS,
}
PACKET_SCHEMA: dict[str, Any] = {
    "type": "record",
    "name": f"{SCHEMA_NAMESPACE}.Packet",
    "fields": _ALERT_FIELDS + _CUTOUT_FIELDS,
}
_ALERT_ARRAY_SCHEMA = fastavro.parse_schema({"type": "array", "items": ALERT_SCHEMA})
_NULL_BRANCH, _VALUE_BRANCH = encode_long(0), encode_long(1)


class Alert(msgspec.Struct, frozen=True, rename="camel", gc=False):
    """One detection. The JSON and Avro field names are the camel-case forms of these attributes."""

    alert_id: str
    detector: str
    x: float
    y: float
    ra: float | None
    dec: float | None
    midpoint_mjd_tai: float
    band: str | None
    psf_flux: float
    psf_flux_err: float
    snr: float
    is_negative: bool


class Packet(Alert, frozen=True, rename="camel", gc=False):
    """An alert with its FITS cutouts. They are None when the files cannot yield a cutout."""

    cutout_science: bytes | None
    cutout_template: bytes | None
    cutout_difference: bytes | None


def format_alert_id(image_id: str, detector: str, index: int) -> str:
    return f"{image_id}:{detector}:{index}"


def parse_alert_id(alert_id: str) -> tuple[str, str, int]:
    """Return the image ID, detector and index. A detector name may contain ':'; an image ID cannot."""
    image_id, _, remainder = alert_id.partition(":")
    detector, separator, index = remainder.rpartition(":")
    if not (separator and index.isascii() and index.isdigit() and len(index) < 10):
        raise InvalidInputError(f"invalid alert ID {alert_id[:350]!r}: expected IMAGE_ID:DETECTOR:INDEX")
    return image_id, detector, int(index)


def get_detections(result: DetectorResult) -> NDArray[np.void]:
    return np.frombuffer(result.detections, DETECTION_FIELDS)


def pack_column(name: str, values: ArrayLike) -> Column:
    """Return `values` as the column of the float field `name`. NaN is null."""
    return Column(name, "<f4", np.asarray(values, "<f4").tobytes())


def get_column(result: DetectorResult, name: str) -> NDArray[Any]:
    """Return the values of the column `name`. They are all NaN if `result` has no such column."""
    for column in result.columns:
        if column.name == name:
            return np.frombuffer(column.data, column.dtype)
    return np.full(result.alert_count, np.nan, "<f4")


def _find_unlocated(detections: NDArray[np.void]) -> list[int]:
    """Return the indexes of the detections without sky coordinates."""
    indexes: list[int] = np.flatnonzero(~np.isfinite(detections["ra"] + detections["dec"])).tolist()
    return indexes


def list_alerts(batch: Batch) -> list[Alert]:
    alerts = []
    for result in batch.results:
        detections, detector = get_detections(result), result.detector
        unlocated = set(_find_unlocated(detections))
        midpoint, band = result.midpoint_mjd_tai, result.band
        for index, (x, y, ra, dec, flux, flux_error, snr) in enumerate(detections.tolist()):
            if index in unlocated:
                ra = dec = None
            alert_id = format_alert_id(batch.image_id, detector, index)
            alerts.append(
                Alert(alert_id, detector, x, y, ra, dec, midpoint, band, flux, flux_error, snr, flux < 0)
            )
    return alerts


def concatenate_detections(batch: Batch) -> NDArray[np.void]:
    return np.frombuffer(b"".join(result.detections for result in batch.results), DETECTION_FIELDS)


def _pack_rows(*columns: Any) -> list[bytes]:
    """Return the bytes of each row. Avro floats and booleans have the layout of their numpy types."""
    table = np.empty(len(columns[0]), [("", column.dtype) for column in columns])
    for index, column in enumerate(columns):
        table[f"f{index}"] = column
    rows: list[bytes] = table.view(f"V{table.itemsize}").tolist()
    return rows


def _encode_measurements(batch: Batch) -> Iterator[tuple[bytes, bytes]]:
    """Yield each alert's encoded fields from `x` to `dec`, and from `psfFlux` to `isNegative`."""
    detections, value_branch = concatenate_detections(batch), np.void(_VALUE_BRANCH)
    x, y, ra, dec, flux, flux_error, snr = (detections[name] for name, _ in DETECTION_FIELDS)
    positions = _pack_rows(x, y, value_branch, ra, value_branch, dec)
    for index in _find_unlocated(detections):
        positions[index] = positions[index][: x.itemsize + y.itemsize] + 2 * _NULL_BRANCH
    return zip(positions, _pack_rows(flux, flux_error, snr, flux < 0), strict=True)


def encode_alerts(batch: Batch) -> list[bytes]:
    """Return the Avro record of each alert, in the order of `list_alerts`."""
    measurements, records = _encode_measurements(batch), []
    indexes = [
        b"%d" % index for index in range(max((result.alert_count for result in batch.results), default=0))
    ]
    for result in batch.results:
        id_prefix = format_alert_id(batch.image_id, result.detector, 0).encode().removesuffix(b"0")
        detector = encode_string(result.detector)
        band = None if result.band is None else result.band.encode()
        exposure = struct.pack("<d", result.midpoint_mjd_tai) + encode_optional_bytes(band)
        records += [
            b"".join(
                (
                    encode_long(len(id_prefix) + len(index)),
                    id_prefix,
                    index,
                    detector,
                    position,
                    exposure,
                    photometry,
                )
            )
            for index, (position, photometry) in zip(
                indexes[: result.alert_count], measurements, strict=False
            )
        ]
    return records


def decode_alerts(records: bytes, alert_count: int) -> list[Alert]:
    """Decode `alert_count` concatenated Avro records."""
    array = io.BytesIO(encode_long(alert_count) + records + encode_long(0))
    return msgspec.convert(fastavro.schemaless_reader(array, _ALERT_ARRAY_SCHEMA, None), list[Alert])
