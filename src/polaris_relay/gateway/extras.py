"""The extra fields of one batch, for filters and for the requests that ask for them.

Nothing here runs for a request that names no extra field. Encoding covers only the selected alerts.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.scheduler import Steps
from polaris_relay.model.avro import encode_long, encode_string, encode_varint
from polaris_relay.model.batch import Batch, Column
from polaris_relay.model.extra_fields import ALL_FIELDS, PREFIX, ExtraType, convert_to_json
from polaris_relay.model.extra_values import NULLS, find_nulls, get_extra_type, list_values

MAX_EXTRAS_BYTES = 2 * 1024**3
"""In one response. Only the nulls of detectors that lack a field can make a batch's fields larger."""
_VALUES_PER_STEP = 16_384
_MAX_ALERTS_PER_STEP = 2048
_BRANCHES = {extra_type: encode_long(index) for index, extra_type in enumerate(ExtraType, 1)}


class ExtraColumn(NamedTuple):
    name: str
    """As the plug-in declared it."""
    values: NDArray[Any]


class ExtraColumns:
    def __init__(self, batch: Batch) -> None:
        self._alert_count = batch.alert_count
        self._parts: defaultdict[str, list[tuple[int, Column]]] = defaultdict(list)
        """By lowercase name, each detector's column with the index of its first alert."""
        self._columns: dict[str, ExtraColumn] = {}
        offset = 0
        for result in batch.results:
            for column in result.columns:
                if column.name.startswith(PREFIX):
                    self._parts[column.name.removeprefix(PREFIX).lower()].append((offset, column))
            offset += result.alert_count

    def list_names(self) -> list[str]:
        return list(self._parts)

    def get_column(self, name: str) -> ExtraColumn | None:
        """A detector that lacks the field, or has it with another type than the first, has nulls."""
        if name in self._parts and name not in self._columns:
            parts = [(offset, np.frombuffer(part.data, part.dtype)) for offset, part in self._parts[name]]
            extra_type = get_extra_type(parts[0][1])
            parts = [(offset, values) for offset, values in parts if get_extra_type(values) is extra_type]
            dtype = max((values.dtype for _, values in parts), key=lambda dtype: dtype.itemsize)
            merged = np.full(self._alert_count, NULLS[extra_type], dtype)
            for offset, values in parts:
                merged[offset : offset + len(values)] = values
            self._columns[name] = ExtraColumn(self._parts[name][0][1].name.removeprefix(PREFIX), merged)
        return self._columns.get(name)

    def select_columns(self, names: tuple[str, ...]) -> Steps[list[ExtraColumn]]:
        columns = []
        for name in self.list_names() if names == (ALL_FIELDS,) else names:
            yield
            columns.append(self.get_column(name))
        return [column for column in columns if column is not None]


def count_deliverable_columns(columns: list[ExtraColumn], alert_count: int) -> int:
    """Return how many of `columns` fit in MAX_EXTRAS_BYTES. Each alert repeats the names."""
    sizes = np.cumsum([len(encode_string(name)) + 1 + values.itemsize for name, values in columns])
    return int(np.count_nonzero(sizes * alert_count <= MAX_EXTRAS_BYTES))


def encode_avro_maps(columns: list[ExtraColumn], indexes: NDArray[np.intp]) -> Steps[list[bytes]]:
    """Return the Avro map of each alert at `indexes`."""

    def encode_chunk(chunk: NDArray[np.intp]) -> Iterable[bytes]:
        counts = [encode_long(len(columns)) if columns else b""] * len(chunk)
        entries = (_encode_entries(name, values[chunk]) for name, values in columns)
        return map(b"".join, zip(counts, *entries, [encode_long(0)] * len(chunk), strict=True))

    return _encode_in_steps(encode_chunk, indexes, len(columns))


def encode_json_objects(columns: list[ExtraColumn], indexes: NDArray[np.intp]) -> Steps[list[bytes]]:
    """Return the JSON object of each alert at `indexes`."""
    names = [column.name for column in columns]
    has_longs = any(get_extra_type(column.values) is ExtraType.LONG for column in columns)

    def encode_chunk(chunk: NDArray[np.intp]) -> Iterable[bytes]:
        rows = zip(*(list_values(column.values[chunk]) for column in columns), chunk, strict=True)
        objects = (dict(zip(names, row, strict=False)) for row in rows)
        return map(msgspec.json.encode, map(convert_to_json, objects) if has_longs else objects)

    return _encode_in_steps(encode_chunk, indexes, len(columns))


def _encode_in_steps(
    encode_chunk: Callable[[NDArray[np.intp]], Iterable[bytes]], indexes: NDArray[np.intp], column_count: int
) -> Steps[list[bytes]]:
    chunk_size = min(_VALUES_PER_STEP // max(1, column_count), _MAX_ALERTS_PER_STEP)
    encoded: list[bytes] = []
    for start in range(0, len(indexes), chunk_size):
        yield
        encoded += encode_chunk(indexes[start : start + chunk_size])
    return encoded


def _encode_entries(name: str, values: NDArray[Any]) -> list[bytes]:
    """Return the key and the union value of each of `values`."""
    extra_type = get_extra_type(values)
    prefix = encode_string(name) + _BRANCHES[extra_type]
    if extra_type is ExtraType.STRING:
        entries = [prefix + encode_long(len(text)) + text for text in values.tolist()]
    elif extra_type is ExtraType.LONG:
        entries = [prefix + encode_varint(number << 1 ^ number >> 63) for number in values.tolist()]
    else:  # The stored bytes of the other types are those of Avro.
        entries = [prefix + data for data in values.view(f"V{values.itemsize}").tolist()]
    null_entry = encode_string(name) + encode_long(0)
    for index in np.flatnonzero(find_nulls(values)).tolist():
        entries[index] = null_entry
    return entries
