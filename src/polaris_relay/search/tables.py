"""Alerts as Arrow tables, and the adapter through which a stream's filter reads such a table.

A table has the alert fields except `alertId`, the extra fields with their prefix, and the columns named here.
Its alerts all come from batches with the same extra fields, so a field has the type that it has on a stream.
"""

import itertools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polaris_relay.gateway.columns import TRUE, AlertColumns, TextColumn
from polaris_relay.gateway.extras import ExtraColumn, ExtraColumns
from polaris_relay.gateway.sky_selections.sky_index import SkyIndex
from polaris_relay.model.alert_fields import ALERT_FIELDS
from polaris_relay.model.alert_values import TextValues, collect_values
from polaris_relay.model.batch import Batch, CommittedBatch
from polaris_relay.model.extra_fields import PREFIX, ExtraType
from polaris_relay.model.extra_values import DTYPES, NULLS, find_nulls, get_extra_type
from polaris_relay.search.records import compute_footprint_cells, list_record_rows

CELL = "cell"
"""The nested HEALPix index at order 29, or -1 without a position. A row with less is no alert."""
READOUT_TIME = "readoutTime"
IMAGE_ID = "imageId"
INDEX = "index"
"""The last part of the alert ID."""
RADIUS = "radius"
RECORD = "record"
"""With RADIUS, `ra` and `dec`, the content of a row that is no alert. See search.records."""
ALERT_ID = "alertId"
ID_PARTS = [IMAGE_ID, "detector", INDEX]
ARROW_TYPES = {
    ExtraType.BOOLEAN: pa.bool_(),
    ExtraType.LONG: pa.int64(),
    ExtraType.FLOAT: pa.float32(),
    ExtraType.DOUBLE: pa.float64(),
    ExtraType.STRING: pa.string(),
}
"""The names of ExtraType include those of the alert fields' types."""
EXTRA_TYPES = {arrow_type: extra_type for extra_type, arrow_type in ARROW_TYPES.items()}


class DecodedBatch:
    def __init__(self, committed: CommittedBatch) -> None:
        self.manifest, self.batch = committed.manifest, committed.decode_batch()
        extras = ExtraColumns(self.batch)
        self.extras = {
            PREFIX + name: pa.array(data, mask=find_nulls(data)).cast(ARROW_TYPES[get_extra_type(data)])
            for name, data in filter(None, map(extras.get_column, extras.list_names()))
        }


def create_table(parts: Sequence[DecodedBatch]) -> pa.Table:
    """`parts` have the same extra fields. They are converted together, because most batches are small."""
    results = tuple(result for part in parts for result in part.batch.results)
    values = collect_values(Batch(image_id="", results=results))
    alert_counts = [part.batch.alert_count for part in parts]
    cells = np.full(sum(alert_counts), -1, np.int64)
    sorted_cells, indexes = SkyIndex(values["ra"], values["dec"]).sorted_cells
    cells[indexes] = sorted_cells
    counts = np.array(values["detector"].counts, np.int32)
    columns = {CELL: cells} | _create_image_columns(parts, alert_counts)
    columns[INDEX] = (np.arange(len(cells)) - np.repeat(np.cumsum(counts) - counts, counts)).astype(np.int32)
    for field in ALERT_FIELDS:
        if not isinstance(column := values[field.name], TextValues):
            columns[field.name] = pa.array(np.ascontiguousarray(column), from_pandas=True)  # NaN is null.
        elif field.name != ALERT_ID:
            columns[field.name] = _expand_texts(column)
    columns |= {name: pa.concat_arrays([part.extras[name] for part in parts]) for name in parts[0].extras}
    return pa.concat_tables([pa.table(columns), _create_record_table(parts)], promote_options="default")


def _create_image_columns(parts: Sequence[DecodedBatch], row_counts: list[int]) -> dict[str, Any]:
    times = np.array([part.manifest.exposure.readout_time for part in parts], np.float64)
    image_ids = _expand_texts(TextValues([part.batch.image_id for part in parts], row_counts))
    return {READOUT_TIME: np.repeat(times, row_counts), IMAGE_ID: image_ids}


def _create_record_table(parts: Sequence[DecodedBatch]) -> pa.Table:
    rows = [list(list_record_rows(part.manifest, part.batch)) for part in parts]
    row_cells, circles, records = zip(*itertools.chain.from_iterable(rows), strict=True)
    ra, dec, radii = np.array(circles, np.float64).T.copy()
    cells = np.array([cell or 0 for cell in row_cells], np.int64)
    if (is_footprint := cells == 0).any():
        cells[is_footprint] = compute_footprint_cells(
            ra[is_footprint], dec[is_footprint], radii[is_footprint]
        )
    columns = {CELL: cells, "ra": ra, "dec": dec, RADIUS: radii, RECORD: pa.array(records, pa.binary())}
    return pa.table(columns | _create_image_columns(parts, list(map(len, rows))))


def _expand_texts(values: TextValues) -> pa.Array:
    runs = np.repeat(np.arange(len(values.texts)), np.array(values.counts, np.intp))
    return pa.array(values.texts, pa.string()).take(runs)


def format_alert_ids(image_ids: pa.Array, detectors: pa.Array, indexes: pa.Array) -> pa.Array:
    return pc.binary_join_element_wise(
        *(part.cast(pa.string()) for part in (image_ids, detectors, indexes)), ":"
    )


class _LoadingDict(dict[str, Any]):
    def __init__(self, load: Callable[[str], Any]) -> None:
        self._load = load

    def __missing__(self, name: str) -> Any:
        return self.setdefault(name, self._load(name))


class DictionaryColumn(TextColumn):
    def __init__(self, array: pa.Array) -> None:
        array = array.dictionary_encode()
        self._codes_by_text = {text: code for code, text in enumerate(array.dictionary.to_pylist())}
        self.codes = array.indices.fill_null(-1).to_numpy()


def _convert_operand(array: pa.Array) -> Any:
    if pa.types.is_floating(array.type):
        return array.to_numpy(zero_copy_only=False)
    if pa.types.is_boolean(array.type):
        return TRUE * array.to_numpy(zero_copy_only=False)
    return DictionaryColumn(array)


class _TableExtras(ExtraColumns):
    def __init__(self, names: list[str], read_column: Callable[[str], pa.Array]) -> None:
        self._names = {name.removeprefix(PREFIX).lower(): name for name in names if name.startswith(PREFIX)}
        self._read_column = read_column

    def list_names(self) -> list[str]:
        return list(self._names)

    def get_column(self, name: str) -> ExtraColumn | None:
        if name not in self._names:
            return None
        array = self._read_column(self._names[name])
        extra_type = EXTRA_TYPES.get(array.type, ExtraType.STRING)
        values: NDArray[Any]
        if extra_type is ExtraType.STRING:
            values = array.cast(pa.string()).cast(pa.binary()).fill_null(b"").to_numpy(False).astype("S")
        else:
            values = (
                array.cast(pa.from_numpy_dtype(DTYPES[extra_type])).fill_null(NULLS[extra_type]).to_numpy()
            )
        return ExtraColumn(self._names[name].removeprefix(PREFIX), values)


class TableColumns(AlertColumns):
    """The columns `names` of `alert_count` alerts. `read_column` is called when a filter first needs one."""

    def __init__(self, alert_count: int, names: list[str], read_column: Callable[[str], pa.Array]) -> None:
        self.alert_count = alert_count
        self.extras = _TableExtras(names, read_column)

        def load_operand(name: str) -> Any:
            is_id = name == ALERT_ID
            return _convert_operand(
                format_alert_ids(*map(read_column, ID_PARTS)) if is_id else read_column(name)
            )

        self.operands = self.numbers = _LoadingDict(load_operand)
