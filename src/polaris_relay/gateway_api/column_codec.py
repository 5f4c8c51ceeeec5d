"""The columnar form of a batch's alerts. See journal/decisions/columnar-encoding.md.

Layout: the size of the header as an Avro long, the _Header in MessagePack, and a block for every
BLOCK_ROW_COUNT alerts. An alert is a row of little-endian numbers: its index within its detector for
`alertId`, an index into the dictionary for each other text field, and NaN for a null number. A predicted
field has its residual (column_predictions, position_predictions). A block has the first varying byte of each
row, then the second, and so on.
"""

from functools import cached_property
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway_api.column_predictions import add_predictions, subtract_predictions
from polaris_relay.gateway_api.position_predictions import (
    PositionModel,
    add_positions,
    fit_positions,
    subtract_positions,
)
from polaris_relay.gateway_api.stream import MAX_SMALL_BATCH_ALERTS
from polaris_relay.model.alert_fields import ALERT_FIELDS, DTYPES, FieldType
from polaris_relay.model.alert_values import AlertValues, TextValues
from polaris_relay.model.alerts import format_alert_id
from polaris_relay.model.avro import decode_long, encode_long
from polaris_relay.model.errors import CorruptDataError

BLOCK_ROW_COUNT = 16_384
_MIN_ALERT_COUNT = 16
_MAX_FITTED_ALERTS = 150_000
"""The fit of their positions blocks a gateway's worker for about 0.1 s."""
_GAIN_BYTES = 32
"""For each alert. A selection is columnar if this gain exceeds the size of the header."""
_ALERT_ID = "alertId"
_TEXT_NAMES = [
    field.name for field in ALERT_FIELDS if field.type is FieldType.STRING and field.name != _ALERT_ID
]

_Dictionaries = dict[str, list[str | None]]


class _Header(msgspec.Struct, array_like=True):
    dictionaries: _Dictionaries
    """The values of each text field."""
    predicted_names: list[str]
    flux_scale: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
    position_model: PositionModel | None
    first_row: bytes
    varying_offsets: bytes
    """The bytes of a row that differ from `first_row` in any alert of the batch. A block omits the others."""


def _define_row(dictionaries: _Dictionaries) -> np.dtype[np.void]:
    code_types = {name: "u1" if len(dictionaries[name]) <= 256 else "<u4" for name in _TEXT_NAMES}
    code_types[_ALERT_ID] = "<u4"
    return np.dtype([(field.name, code_types.get(field.name, DTYPES[field.type])) for field in ALERT_FIELDS])


class ColumnEncoder:
    """The rows of all alerts of a batch, from which a selection is one gather and one transposition."""

    def __init__(self, values: AlertValues, *, predicts_positions: bool = False) -> None:
        """`predicts_positions` saves up to 11 bytes a row, and adds 190 to the header for each detector."""
        dictionaries = {name: list(dict.fromkeys(values[name].texts)) for name in _TEXT_NAMES}
        counts = np.array(values[_ALERT_ID].counts, np.int64)
        rows = np.empty(counts.sum(), _define_row(dictionaries))
        rows[_ALERT_ID] = np.arange(len(rows)) - np.repeat(np.cumsum(counts) - counts, counts)
        for name, texts in dictionaries.items():
            codes = {text: code for code, text in enumerate(texts)}
            rows[name] = np.repeat([codes[text] for text in values[name].texts], values[name].counts)
        for field in ALERT_FIELDS:
            if field.type is not FieldType.STRING:
                rows[field.name] = values[field.name]
        if (model := fit_positions(rows) if predicts_positions else None) is not None:
            subtract_positions(rows, model)
        predictions = subtract_predictions(rows)
        row_bytes = rows.view(np.uint8).reshape(len(rows), rows.itemsize)
        offsets = np.flatnonzero((row_bytes != row_bytes[0]).any(axis=0)).astype(np.uint8)
        header = _Header(dictionaries, *predictions, model, row_bytes[0].tobytes(), offsets.tobytes())
        self.header = encode_long(len(data := msgspec.msgpack.encode(header))) + data
        self._rows = row_bytes.take(offsets, axis=1)

    def encode_block(self, indexes: NDArray[np.intp]) -> bytes:
        """Return the block of the alerts at `indexes`, of which there are at most BLOCK_ROW_COUNT."""
        return self._rows.take(indexes, axis=0).T.tobytes()


class ColumnEncoders:
    """Chooses the form of each selection from one batch."""

    def __init__(self, values: AlertValues) -> None:
        self._values = values

    @cached_property
    def _sparse_encoder(self) -> ColumnEncoder:
        return ColumnEncoder(self._values)

    @cached_property
    def _dense_encoder(self) -> ColumnEncoder:
        return ColumnEncoder(self._values, predicts_positions=True)

    def find_encoder(self, selected_count: int) -> ColumnEncoder | None:
        """Return None if `selected_count` alerts take fewer bytes as Avro records."""
        alert_count = len(self._values["x"])
        if MAX_SMALL_BATCH_ALERTS < alert_count <= min(2 * selected_count, _MAX_FITTED_ALERTS):
            encoder = self._dense_encoder
        elif selected_count >= _MIN_ALERT_COUNT:
            encoder = self._sparse_encoder
        else:
            return None
        return encoder if selected_count * _GAIN_BYTES >= len(encoder.header) else None


def decode_columns(data: bytes, image_id: str, alert_count: int) -> AlertValues:
    """Raises CorruptDataError unless `data` holds `alert_count` alerts."""
    try:
        size, offset = decode_long(data, 0)
        header = msgspec.msgpack.decode(data[offset : offset + size], type=_Header)
        dictionaries = header.dictionaries
        rows = np.empty(alert_count, _define_row(dictionaries))
        row_bytes = rows.view(np.uint8).reshape(alert_count, rows.itemsize)
        row_bytes[:], offsets = np.frombuffer(header.first_row, np.uint8), list(header.varying_offsets)
        planes = np.frombuffer(data, np.uint8, offset=offset + size).reshape(alert_count, len(offsets))
        for start in range(0, alert_count, BLOCK_ROW_COUNT):
            block = slice(start, start + BLOCK_ROW_COUNT)
            row_bytes[block, offsets] = planes[block].reshape(len(offsets), -1).T
        add_predictions(rows, header.predicted_names, header.flux_scale)
        if header.position_model is not None:
            add_positions(rows, header.position_model)
        values: dict[str, Any] = {field.name: rows[field.name] for field in ALERT_FIELDS}
        values |= {name: _decode_texts(rows[name], dictionaries[name]) for name in _TEXT_NAMES}
    except (msgspec.DecodeError, LookupError, ValueError) as error:
        raise CorruptDataError(
            f"undecodable alert columns: image_id={image_id} alert_count={alert_count}: {error!r}"
        ) from error
    parts = zip(values["detector"].list_values(), rows[_ALERT_ID].tolist(), strict=True)
    alert_ids = [format_alert_id(image_id, detector, index) for detector, index in parts]
    return values | {_ALERT_ID: TextValues(alert_ids, [1] * alert_count)}


def _decode_texts(codes: NDArray[Any], texts: list[str | None]) -> TextValues:
    starts = np.flatnonzero(np.diff(codes.astype(np.int64), prepend=-1))
    counts = np.diff(starts, append=len(codes))
    return TextValues([texts[code] for code in codes[starts].tolist()], counts.tolist())
