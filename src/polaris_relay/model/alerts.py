"""The alerts of a batch: their IDs, their values by field, and their Avro schemas and records.

A record takes at most 76 bytes plus the image ID, the band, the extension name and twice the detector name.
"""

import io
from typing import Any, NamedTuple

import fastavro
import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from polaris_relay.model.alert_fields import (
    ALERT_FIELDS,
    DTYPES,
    SCHEMA_VERSION,
    SCHEMA_VERSIONS,
    AlertField,
    define_avro_fields,
    list_fields,
)
from polaris_relay.model.alert_fields import Alert as Alert
from polaris_relay.model.avro import encode_long, encode_optional_bytes, encode_string
from polaris_relay.model.batch import DETECTION_FIELDS, Batch, Column, DetectorResult
from polaris_relay.model.errors import InvalidInputError

SCHEMA_NAMESPACE = "polaris.v1"
"""Only a change that Avro's schema resolution cannot bridge gets a new namespace."""

_CUTOUT_FIELDS: list[dict[str, Any]] = [
    {"name": name, "type": ["null", "bytes"], "doc": "A FITS file."}
    for name in ("cutoutScience", "cutoutTemplate", "cutoutDifference")
]


def define_alert_schema(schema_version: int) -> dict[str, Any]:
    fields = define_avro_fields(schema_version)
    return {"type": "record", "name": f"{SCHEMA_NAMESPACE}.Alert", "fields": fields}


def define_packet_schema(schema_version: int) -> dict[str, Any]:
    fields = define_avro_fields(schema_version) + _CUTOUT_FIELDS
    return {"type": "record", "name": f"{SCHEMA_NAMESPACE}.Packet", "fields": fields}


ALERT_SCHEMA = define_alert_schema(SCHEMA_VERSION)
PACKET_SCHEMA = define_packet_schema(SCHEMA_VERSION)
_PARSED_SCHEMAS = {
    version: fastavro.parse_schema(define_alert_schema(version)) for version in SCHEMA_VERSIONS
}
_ARRAY_SCHEMAS = {
    version: fastavro.parse_schema({"type": "array", "items": define_alert_schema(version)})
    for version in SCHEMA_VERSIONS
}
_NULL_BRANCH, _VALUE_BRANCH = encode_long(0), encode_long(1)


class Packet(Alert, frozen=True, rename="camel", gc=False):
    """An alert with its FITS cutouts. They are None when the files cannot yield a cutout."""

    cutout_science: bytes | None = None
    cutout_template: bytes | None = None
    cutout_difference: bytes | None = None


class TextValues(NamedTuple):
    """A string field in run-length encoding: `texts[i]` is the value of `counts[i]` consecutive alerts."""

    texts: list[Any]
    """Strings, and None for null."""
    counts: NDArray[np.intp]


AlertValues = dict[str, Any]
"""By field name, TextValues or an array with one number or boolean for each alert. NaN is null."""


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


def concatenate_detections(batch: Batch) -> NDArray[np.void]:
    return np.frombuffer(b"".join(result.detections for result in batch.results), DETECTION_FIELDS)


def pack_column(name: str, values: ArrayLike) -> Column:
    """Return `values` as the column of the float field `name`. NaN is null."""
    return Column(name, "<f4", np.asarray(values, "<f4").tobytes())


def get_column(result: DetectorResult, name: str) -> NDArray[Any]:
    """Return the values of the column `name`. They are all NaN if `result` has no such column."""
    for column in result.columns:
        if column.name == name:
            return np.frombuffer(column.data, column.dtype)
    return np.full(result.alert_count, np.nan, "<f4")


def _collect_extensions(results: list[DetectorResult]) -> TextValues:
    names: list[str | None] = []
    counts: list[int] = []
    for result in results:
        names += result.extension_names or [None]
        counts += (result.extension_names and result.extension_counts) or [result.alert_count]
    return TextValues(names, np.array(counts, np.intp))


def collect_values(batch: Batch) -> AlertValues:
    """Return the values of every field of ALERT_FIELDS."""
    results = [result for result in batch.results if result.detections]
    counts = np.array([result.alert_count for result in results], np.intp)
    detections = concatenate_detections(batch)
    alert_ids = [
        format_alert_id(batch.image_id, result.detector, index)
        for result in results
        for index in range(result.alert_count)
    ]
    is_located = np.isfinite(detections["ra"] + detections["dec"])
    values: AlertValues = {name: detections[name] for name, _ in DETECTION_FIELDS} | {
        "alertId": TextValues(alert_ids, np.ones(len(alert_ids), np.intp)),
        "detector": TextValues([result.detector for result in results], counts),
        "ra": np.where(is_located, detections["ra"], np.nan),
        "dec": np.where(is_located, detections["dec"], np.nan),
        "midpointMjdTai": np.repeat(np.array([result.midpoint_mjd_tai for result in results], "<f8"), counts),
        "band": TextValues([result.band for result in results], counts),
        "isNegative": detections["psfFlux"] < 0,
        "extension": _collect_extensions(results),
    }
    for field in ALERT_FIELDS:
        if field.name not in values:
            parts = [get_column(result, field.name) for result in results]
            column = np.concatenate(parts or [np.empty(0)], dtype=DTYPES[field.type])
            values[field.name] = np.where(np.isfinite(column), column, np.nan)
    return values


def _expand_runs(items: list[Any], counts: NDArray[np.intp]) -> list[Any]:
    expanded: list[Any] = np.repeat(np.array(items, object), counts).tolist()
    return expanded


def _replace_nulls(items: list[Any], field: AlertField, values: NDArray[Any], null: object) -> list[Any]:
    for index in np.flatnonzero(np.isnan(values)).tolist() if field.is_nullable else ():
        items[index] = null
    return items


def _list_field(field: AlertField, values: TextValues | NDArray[Any]) -> list[Any]:
    if isinstance(values, TextValues):
        return _expand_runs(*values)
    return _replace_nulls(values.tolist(), field, values, None)


def _encode_field(field: AlertField, values: TextValues | NDArray[Any]) -> list[bytes]:
    """Return the Avro encoding of each alert's value of `field`."""
    if isinstance(values, TextValues):
        if not field.is_nullable:
            return _expand_runs(list(map(encode_string, values.texts)), values.counts)
        texts = [encode_optional_bytes(None if text is None else text.encode()) for text in values.texts]
        return _expand_runs(texts, values.counts)
    table = np.empty(len(values), [("branch", "S1")] * field.is_nullable + [("value", DTYPES[field.type])])
    table["value"] = values
    if field.is_nullable:
        table["branch"] = _VALUE_BRANCH
    return _replace_nulls(table.view(f"V{table.itemsize}").tolist(), field, values, _NULL_BRANCH)


def create_alerts(values: AlertValues) -> list[Alert]:
    return list(map(Alert, *(_list_field(field, values[field.name]) for field in ALERT_FIELDS)))


def encode_records(values: AlertValues, schema_version: int) -> list[bytes]:
    """Return the Avro record of each alert."""
    fields = (_encode_field(field, values[field.name]) for field in list_fields(schema_version))
    return list(map(b"".join, zip(*fields, strict=True)))


def list_alerts(batch: Batch) -> list[Alert]:
    return create_alerts(collect_values(batch))


def encode_alerts(batch: Batch, schema_version: int = SCHEMA_VERSION) -> list[bytes]:
    """Return the Avro record of each alert, in the order of `list_alerts`."""
    return encode_records(collect_values(batch), schema_version)


def decode_alerts(records: bytes, alert_count: int, schema_version: int = SCHEMA_VERSION) -> list[Alert]:
    """Decode `alert_count` concatenated Avro records. Fields that `schema_version` lacks are None."""
    array = io.BytesIO(encode_long(alert_count) + records + encode_long(0))
    return msgspec.convert(
        fastavro.schemaless_reader(array, _ARRAY_SCHEMAS[schema_version], None), list[Alert]
    )


def split_records(records: bytes, alert_count: int, schema_version: int) -> list[tuple[str, bytes]]:
    """Return the alert ID and the ALERT_SCHEMA record of each of the concatenated `records`."""
    source, pairs = io.BytesIO(records), []
    nulls = _NULL_BRANCH * (len(ALERT_FIELDS) - len(list_fields(schema_version)))
    for _ in range(alert_count):
        offset = source.tell()
        fields = fastavro.schemaless_reader(source, _PARSED_SCHEMAS[schema_version], None)
        assert isinstance(fields, dict)
        pairs.append((fields["alertId"], records[offset : source.tell()] + nulls))
    return pairs
