"""Alerts as Arrow tables, and the adapter through which a stream's filter reads such a table.

A table has the alert fields except `alertId`, the extra fields with their prefix, and the columns named here.
Its alerts all come from batches with the same extra fields, so a field has the type that it has on a stream.
"""

from collections.abc import Callable
from typing import Any

import msgspec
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
from polaris_relay.search.gaps import list_gaps

CELL = "cell"
"""The nested HEALPix index at order 29, or -1 without a position."""
READOUT_TIME = "readoutTime"
IMAGE_ID = "imageId"
PROGRAM = "program"
"""Only the table of an image with a program has this column. Check `is_visible` for each row of it."""
INDEX = "index"
"""The last part of the alert ID."""
GAP_CELL = -2
"""Marks a row that is no alert. It has a readout time, an image ID, and the circle and record of a Gap."""
GAP_RADIUS = "gapRadius"
GAP = "gap"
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


def create_table(committed: CommittedBatch) -> pa.Table:
    batch = committed.decode_batch()
    values, alert_count = collect_values(batch), batch.alert_count
    cells = np.full(alert_count, -1, np.int64)
    sorted_cells, indexes = SkyIndex(values["ra"], values["dec"]).sorted_cells
    cells[indexes] = sorted_cells
    counts = np.array(values["detector"].counts, np.int32)
    columns = {
        CELL: cells,
        READOUT_TIME: np.full(alert_count, committed.manifest.exposure.readout_time, np.float64),
        IMAGE_ID: _expand_texts(TextValues([batch.image_id], [alert_count])),
        INDEX: (np.arange(alert_count) - np.repeat(np.cumsum(counts) - counts, counts)).astype(np.int32),
    }
    for field in ALERT_FIELDS:
        if not isinstance(column := values[field.name], TextValues):
            columns[field.name] = pa.array(np.ascontiguousarray(column), from_pandas=True)  # NaN is null.
        elif field.name != ALERT_ID:
            columns[field.name] = _expand_texts(column)
    extras = ExtraColumns(batch)
    for name, data in filter(None, map(extras.get_column, extras.list_names())):
        columns[PREFIX + name] = pa.array(data, mask=find_nulls(data)).cast(ARROW_TYPES[get_extra_type(data)])
    table = pa.concat_tables(
        [pa.table(columns), _create_gap_table(committed, batch)], promote_options="default"
    )
    if (program := committed.manifest.exposure.program) is not None:
        table = table.append_column(PROGRAM, pa.repeat(program, len(table)))
    return table


def _create_gap_table(committed: CommittedBatch, batch: Batch) -> pa.Table:
    gaps = list(list_gaps(committed.manifest, batch))
    ra, dec, radii = np.array([gap.compute_circle() for gap in gaps], np.float64).reshape(-1, 3).T.copy()
    return pa.table(
        {
            CELL: np.full(len(gaps), GAP_CELL, np.int64),
            READOUT_TIME: np.full(len(gaps), committed.manifest.exposure.readout_time, np.float64),
            IMAGE_ID: pa.array([batch.image_id] * len(gaps), pa.string()),
            "ra": ra,
            "dec": dec,
            GAP_RADIUS: radii,
            GAP: pa.array(map(msgspec.msgpack.encode, gaps), pa.binary()),
        }
    )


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


class _DictionaryColumn(TextColumn):
    def __init__(self, array: pa.Array) -> None:
        array = array.dictionary_encode()
        self._codes_by_text = {text: code for code, text in enumerate(array.dictionary.to_pylist())}
        self.codes = array.indices.fill_null(-1).to_numpy()


def _convert_operand(array: pa.Array) -> Any:
    if pa.types.is_floating(array.type):
        return array.to_numpy(zero_copy_only=False)
    if pa.types.is_boolean(array.type):
        return TRUE * array.to_numpy(zero_copy_only=False)
    return _DictionaryColumn(array)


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
