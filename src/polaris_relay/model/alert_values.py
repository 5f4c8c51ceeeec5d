"""The alerts of a batch as one array for each field, and their conversion to objects and Avro records."""

import functools
import itertools
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from polaris_relay.model.alert_fields import (
    ALERT_FIELDS,
    DTYPES,
    SCHEMA_VERSION,
    AlertField,
    FieldType,
    list_fields,
)
from polaris_relay.model.alert_flags import format_flags, split_flags
from polaris_relay.model.alerts import Alert, format_alert_id
from polaris_relay.model.avro import encode_long, encode_optional_bytes, encode_string
from polaris_relay.model.batch import DETECTION_FIELDS, Batch, Column, DetectorResult

_NULL_BRANCH, _VALUE_BRANCH = encode_long(0), encode_long(1)
_NULL_FLOAT = np.float32(np.nan)


class TextValues(NamedTuple):
    """A string field in run-length encoding: `texts[i]` is the value of `counts[i]` consecutive alerts."""

    texts: list[Any]
    """Strings, and None for null."""
    counts: list[int]
    is_numbered: bool = False
    """Whether each value is the text followed by the alert's index in its run, as an alert ID is."""

    def list_values(self) -> list[Any]:
        """Return the value of each alert."""
        if not self.is_numbered:
            return _expand_runs(self.texts, self.counts)
        numbers = list(map(str, range(max(self.counts, default=0))))
        runs = zip(self.texts, self.counts, strict=True)
        return [text + number for text, count in runs for number in numbers[:count]]


AlertValues = dict[str, Any]
"""By field name, TextValues or an array with one number or boolean for each alert. NaN is null."""


def get_detections(result: DetectorResult) -> NDArray[np.void]:
    return np.frombuffer(result.detections, DETECTION_FIELDS)


def concatenate_detections(batch: Batch) -> NDArray[np.void]:
    return np.frombuffer(b"".join(result.detections for result in batch.results), DETECTION_FIELDS)


def pack_column(name: str, values: ArrayLike) -> Column:
    """Return `values` as the column of the float field `name`. NaN is null."""
    return Column(name, "<f4", np.asarray(values, "<f4").tobytes())


def get_column(result: DetectorResult, name: str, default: Any = _NULL_FLOAT) -> NDArray[Any]:
    """Return the values of the column `name`. They are all `default` if `result` has no such column."""
    for column in result.columns:
        if column.name == name:
            return np.frombuffer(column.data, column.dtype)
    return np.full(result.alert_count, default)


def _collect_extensions(results: list[DetectorResult]) -> TextValues:
    names: list[str | None] = []
    counts: list[int] = []
    for result in results:
        names += result.extension_names or [None]
        counts += (result.extension_names and result.extension_counts) or [result.alert_count]
    return TextValues(names, counts)


def _collect_flags(results: list[DetectorResult]) -> TextValues:
    bits = np.concatenate([np.empty(0, np.int64), *(get_column(result, "flags", -1) for result in results)])
    starts = np.flatnonzero(np.diff(bits, prepend=-2))
    run_bits = bits[starts].tolist()
    texts = {value: None if value < 0 else format_flags(value) for value in set(run_bits)}
    return TextValues([texts[value] for value in run_bits], np.diff(starts, append=len(bits)).tolist())


def collect_values(batch: Batch) -> AlertValues:
    """Return the values of every field of ALERT_FIELDS."""
    results = [result for result in batch.results if result.detections]
    counts = [result.alert_count for result in results]
    detections = concatenate_detections(batch)
    id_prefixes = [
        format_alert_id(batch.image_id, result.detector, 0).removesuffix("0") for result in results
    ]
    times = [get_column(result, "midpointMjdTai", result.midpoint_mjd_tai) for result in results]
    is_located = np.isfinite(detections["ra"] + detections["dec"])
    values: AlertValues = {name: detections[name] for name, _ in DETECTION_FIELDS} | {
        "alertId": TextValues(id_prefixes, counts, is_numbered=True),
        "detector": TextValues([result.detector for result in results], counts),
        "ra": np.where(is_located, detections["ra"], np.nan),
        "dec": np.where(is_located, detections["dec"], np.nan),
        "midpointMjdTai": np.concatenate([np.empty(0), *times], dtype="<f8"),
        "band": TextValues([result.band for result in results], counts),
        "isNegative": detections["psfFlux"] < 0,
        "extension": _collect_extensions(results),
        "flags": _collect_flags(results),
    }
    for field in ALERT_FIELDS:
        if field.name not in values:
            parts = [get_column(result, field.name) for result in results]
            column = np.concatenate(parts or [np.empty(0)], dtype=DTYPES[field.type])
            values[field.name] = np.where(np.isfinite(column), column, np.nan)
    return values


def _expand_runs(items: list[Any], counts: list[int]) -> list[Any]:
    return list(itertools.chain.from_iterable(map(itertools.repeat, items, counts)))


def _list_field(field: AlertField, values: TextValues | NDArray[Any]) -> list[Any]:
    if isinstance(values, TextValues):
        return list(map(split_flags, values.list_values())) if field.is_list else values.list_values()
    items: list[Any] = values.tolist()
    for index in np.flatnonzero(np.isnan(values)).tolist() if field.is_nullable else ():
        items[index] = None
    return items


@functools.lru_cache(maxsize=256)
def _encode_flags(text: str | None) -> bytes:
    if (names := split_flags(text)) is None:
        return _NULL_BRANCH
    block = [encode_long(len(names)), *map(encode_string, names)] if names else []
    return b"".join([_VALUE_BRANCH, *block, encode_long(0)])


def _encode_texts(field: AlertField, values: TextValues) -> Iterator[list[bytes]]:
    """Yield the parts of the Avro encoding of a string field, each with one item for each alert."""
    if field.is_list:
        yield _expand_runs(list(map(_encode_flags, values.texts)), values.counts)
        return
    texts = [None if text is None else text.encode() for text in values.texts]
    if not values.is_numbered:
        encoded = map(encode_optional_bytes, texts) if field.is_nullable else map(encode_string, values.texts)
        yield _expand_runs(list(encoded), values.counts)
        return
    numbers = [b"%d" % index for index in range(max(values.counts, default=0))]
    prefixes: list[bytes] = []
    for text, count in zip(map(str.encode, values.texts), values.counts, strict=True):
        for digit_count, group in itertools.groupby(numbers[:count], len):
            prefixes += [encode_long(len(text) + digit_count) + text] * len(list(group))
    yield prefixes
    yield list(itertools.chain.from_iterable(numbers[:count] for count in values.counts))


def _encode_numbers(fields: list[AlertField], values: AlertValues) -> list[bytes]:
    """Return the Avro encoding of adjacent `fields`. Alerts with the same nulls share one numpy layout."""
    null_masks = np.zeros(len(values[fields[0].name]), np.int64)
    for bit, field in enumerate(fields):
        if field.is_nullable:
            null_masks[np.isnan(values[field.name])] |= 1 << bit
    rows = np.empty(len(null_masks), object)
    for null_mask in np.unique(null_masks):
        indexes = np.flatnonzero(null_masks == null_mask)
        parts: list[Any] = []
        for bit, field in enumerate(fields):
            is_null = null_mask >> bit & 1
            parts += [np.void(_NULL_BRANCH if is_null else _VALUE_BRANCH)] * field.is_nullable
            parts += [] if is_null else [values[field.name][indexes]]
        table = np.empty(len(indexes), [(f"f{index}", part.dtype) for index, part in enumerate(parts)])
        for index, part in enumerate(parts):
            table[f"f{index}"] = part
        rows[indexes] = table.view(f"V{table.itemsize}").astype(object)
    encoded: list[bytes] = rows.tolist()
    return encoded


def create_alerts(values: AlertValues) -> list[Alert]:
    return list(map(Alert, *(_list_field(field, values[field.name]) for field in ALERT_FIELDS)))


def encode_records(values: AlertValues, schema_version: int) -> list[bytes]:
    """Return the Avro record of each alert."""
    parts: list[list[bytes]] = []
    groups = itertools.groupby(list_fields(schema_version), lambda field: field.type is FieldType.STRING)
    for is_text, fields in groups:
        if is_text:
            parts += [part for field in fields for part in _encode_texts(field, values[field.name])]
        else:
            parts.append(_encode_numbers(list(fields), values))
    return list(map(b"".join, zip(*parts, strict=True)))


def list_alerts(batch: Batch) -> list[Alert]:
    return create_alerts(collect_values(batch))


def encode_alerts(batch: Batch) -> list[bytes]:
    """Return the Avro record of each alert, in the order of `list_alerts`."""
    return encode_records(collect_values(batch), SCHEMA_VERSION)
