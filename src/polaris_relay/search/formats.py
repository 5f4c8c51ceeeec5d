"""Encodes the result table of a search as a sequence of short chunks."""

import io
import math
from collections.abc import Iterator
from typing import Any
from xml.sax.saxutils import escape, quoteattr

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from polaris_relay.gateway_api.alert_search import ResultField, ResultFormat
from polaris_relay.model.alert_fields import ALERT_FIELDS
from polaris_relay.model.alert_flags import split_flags
from polaris_relay.model.extra_fields import PREFIX, ExtraType, convert_to_json
from polaris_relay.model.times import format_time
from polaris_relay.search.results import MATCHES, WITHDRAWN_BY, ResultSet
from polaris_relay.search.tables import (
    ALERT_ID,
    ARROW_TYPES,
    EXTRA_TYPES,
    ID_PARTS,
    IMAGE_ID,
    READOUT_TIME,
    format_alert_ids,
)

_VALUES_PER_CHUNK = 80_000
_PARQUET_VALUES_PER_CHUNK = 1_000_000
_FIELDS = [
    *(ResultField(field.name, field.type.value, field.unit, field.doc) for field in ALERT_FIELDS),
    ResultField(IMAGE_ID, "string", None, "The image whose batch has the alert."),
    ResultField(READOUT_TIME, "string", None, "The readout of that image, in ISO 8601 and UTC."),
]
_WITHDRAWN_FIELD = ResultField(
    WITHDRAWN_BY, "string", None, "The image that has withdrawn the alert, if any."
)
_MATCH_FIELDS = {
    "name": ResultField("matchName", "string", None, "The nearest position of the watch list."),
    "separation_arcsec": ResultField("matchSeparation", "double", "arcsec", "The distance to that position."),
}
_UCDS = {ALERT_ID: "ID_MAIN", "ra": "POS_EQ_RA_MAIN", "dec": "POS_EQ_DEC_MAIN"}
"""Simple Cone Search 1.03 requires these in the first UCD vocabulary."""
_VOTABLE_START = '<?xml version="1.0" encoding="UTF-8"?>\n<VOTABLE version="1.3" xmlns="http://www.ivoa.net/xml/VOTable/v1.3">'


def encode_result(table: pa.Table, results: ResultSet, result_format: ResultFormat) -> Iterator[bytes]:
    fields = _FIELDS + [_WITHDRAWN_FIELD] * (WITHDRAWN_BY in table.column_names)
    fields += [
        ResultField(field.name, EXTRA_TYPES[field.type].value)
        for field in table.schema
        if field.name.startswith(PREFIX)
    ]
    if result_format is ResultFormat.JSON:
        return _encode_json(table, fields, results)
    fields += _MATCH_FIELDS.values() if MATCHES in table.column_names else []
    if result_format is ResultFormat.VOTABLE:
        return _encode_votable(table, fields, results)
    encoders = {
        ResultFormat.CSV: _encode_csv,
        ResultFormat.PARQUET: _encode_parquet,
        ResultFormat.COLUMNS: _encode_columns,
    }
    return encoders[result_format](table, fields)


def encode_votable_error(message: str) -> bytes:
    """Version 1.03 of Simple Cone Search has the first element, and later VO protocols the second."""
    error = f'<INFO ID="Error" name="Error" value={quoteattr(message)}/>'
    status = f'<INFO name="QUERY_STATUS" value="ERROR">{escape(message)}</INFO>'
    return f'{_VOTABLE_START}{error}<RESOURCE type="results">{status}</RESOURCE></VOTABLE>\n'.encode()


def _split_table(
    table: pa.Table, names: list[str], value_count: int = _VALUES_PER_CHUNK
) -> Iterator[pa.RecordBatch]:
    """Yield the columns `names`, which include the derived ones, in chunks of about `value_count` values."""
    for rows in filter(len, table.to_batches(math.ceil(value_count / len(names)))):
        times = rows[READOUT_TIME].dictionary_encode()
        columns = dict(zip(rows.column_names, rows.columns, strict=True)) | {
            ALERT_ID: format_alert_ids(*(rows[name] for name in ID_PARTS)),
            READOUT_TIME: pa.array(map(format_time, times.dictionary.to_pylist())).take(times.indices),
        }
        if MATCHES in columns:
            nearest = pc.list_element(rows[MATCHES], 0)
            columns |= {field.name: nearest.field(name) for name, field in _MATCH_FIELDS.items()}
        yield pa.record_batch({name: columns[name] for name in names})


def _create_schema(fields: list[ResultField]) -> pa.Schema:
    return pa.schema(
        pa.field(
            field.name,
            ARROW_TYPES[ExtraType(field.type)],
            metadata={"unit": field.unit} if field.unit else None,
        )
        for field in fields
    )


def _list_values(array: pa.Array) -> list[Any]:
    """A null float is NaN, which JSON also encodes as null."""
    is_plain = pa.types.is_floating(array.type) or not (array.null_count and pa.types.is_integer(array.type))
    values: list[Any] = array.to_numpy(zero_copy_only=False).tolist() if is_plain else array.to_pylist()
    return values


def _encode_columns(table: pa.Table, fields: list[ResultField]) -> Iterator[bytes]:
    yield msgspec.json.encode(fields) + b"\n"
    for rows in _split_table(table, [field.name for field in fields]):
        yield msgspec.json.encode(list(map(_list_values, rows.columns))) + b"\n"


def _encode_json(table: pa.Table, fields: list[ResultField], results: ResultSet) -> Iterator[bytes]:
    """An alert has the form that it has on a stream, with its image and its matches."""
    names = [field.name for field in fields if not field.name.startswith(PREFIX)]
    extra_names = [field.name for field in fields[len(names) :]]
    match_names = [MATCHES] * (MATCHES in table.column_names)
    separator = b""
    yield (
        msgspec.json.encode({"truncated": results.is_truncated, "warnings": results.warnings})[:-1]
        + b',"alerts":['
    )
    for rows in _split_table(table, names + extra_names + match_names):
        columns = {name: _list_values(rows[name]) for name in names}
        columns["flags"] = list(map(split_flags, columns["flags"]))
        if extra_names:
            keys = [name.removeprefix(PREFIX) for name in extra_names]
            values = zip(*(_list_values(rows[name]) for name in extra_names), strict=True)
            columns["extras"] = [convert_to_json(dict(zip(keys, row, strict=True))) for row in values]
        columns |= {name: rows[name].to_pylist() for name in match_names}
        alerts = [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]
        yield separator + msgspec.json.encode(alerts)[1:-1]
        separator = b","
    yield b"]}\n"


class _ChunkSink(io.BytesIO):
    def take_bytes(self) -> bytes:
        data = self.getvalue()
        self.seek(0)
        self.truncate()
        return data


def _write_chunks(writer: Any, sink: _ChunkSink, chunks: Iterator[pa.RecordBatch]) -> Iterator[bytes]:
    with writer:
        for rows in chunks:
            writer.write_batch(rows)
            yield sink.take_bytes()
    yield sink.take_bytes()


def _encode_csv(table: pa.Table, fields: list[ResultField]) -> Iterator[bytes]:
    schema, sink = _create_schema(fields), _ChunkSink()
    return _write_chunks(pyarrow.csv.CSVWriter(sink, schema), sink, _split_table(table, schema.names))


def _encode_parquet(table: pa.Table, fields: list[ResultField]) -> Iterator[bytes]:
    schema, sink = _create_schema(fields), _ChunkSink()
    chunks = _split_table(table, schema.names, _PARQUET_VALUES_PER_CHUNK)
    return _write_chunks(pq.ParquetWriter(sink, schema, compression="zstd"), sink, chunks)


def _format_votable_field(field: ResultField) -> str:
    datatype = field.type if field.type != "string" else "char" if field.name == ALERT_ID else "unicodeChar"
    attributes = {
        "name": field.name,
        "datatype": datatype,
        "arraysize": "*" if field.type == "string" else None,
        "unit": field.unit,
        "ucd": _UCDS.get(field.name),
        "ref": "icrs" if field.name in ("ra", "dec") else None,
    }
    text = " ".join(f"{name}={quoteattr(value)}" for name, value in attributes.items() if value)
    return f"<FIELD {text}><DESCRIPTION>{escape(field.description or field.name)}</DESCRIPTION></FIELD>\n"


def _format_cells(array: pa.Array) -> pa.Array:
    texts = array.cast(pa.string()).fill_null("")
    if array.type == pa.string():
        for character in "&<>":
            texts = pc.replace_substring(texts, character, escape(character))
        texts = pc.replace_substring_regex(
            texts, r"[\x00-\x08\x0b\x0c\x0e-\x1f]", "\N{REPLACEMENT CHARACTER}"
        )
    return texts


def _encode_votable(table: pa.Table, fields: list[ResultField], results: ResultSet) -> Iterator[bytes]:
    """astropy's writer would need the whole table in one step."""
    status = f'<INFO name="QUERY_STATUS" value="{"OVERFLOW" if results.is_truncated else "OK"}"/>'
    status += "".join(
        f'<INFO name="warning" value={quoteattr(ascii(text)[1:-1])}/>' for text in results.warnings
    )
    yield (
        f'{_VOTABLE_START}<RESOURCE type="results">{status}<COOSYS ID="icrs" system="ICRS"/>'
        '<TABLE name="alerts">\n'
        f"{''.join(map(_format_votable_field, fields))}<DATA><TABLEDATA>\n"
    ).encode()
    for rows in _split_table(table, [field.name for field in fields]):
        lines = pc.binary_join_element_wise(*map(_format_cells, rows.columns), "</TD><TD>")
        yield "".join(f"<TR><TD>{line}</TD></TR>\n" for line in _list_values(lines)).encode()
    yield b"</TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>\n"
