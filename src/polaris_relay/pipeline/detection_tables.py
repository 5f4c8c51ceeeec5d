"""Reads the table that an external program has written. Its content gives the format, not its name."""

import contextlib
import csv
import io
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet
from astropy.io import fits
from astropy.table import Table

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.extra_fields import ExtraType
from polaris_relay.pipeline.extra_columns import Declaration
from polaris_relay.plugin.interface import Detections

MAX_TABLE_BYTES = 64 * 1024**2
_REQUIRED_COLUMNS = ("x", "y", "flux", "flux_error")
_OPTIONAL_COLUMNS = (
    "reliability",
    "reference_x",
    "reference_y",
    "flux_scale",
    "flux_scale_error",
    "reference_distance",
    "reference_flux",
)
_FIELDS_BY_COLUMN = {name: name for name in (*_REQUIRED_COLUMNS, *_OPTIONAL_COLUMNS)} | {
    "alert_flags": "flags"  # Source extractors write a column FLAGS, whose bits have other meanings.
}
_BOOLEANS = dict.fromkeys(("true", "t", "1"), True) | dict.fromkeys(("false", "f", "0"), False)
_NULL_TEXTS = ("", "na", "nan", "null", "none")
_MAX_EXACT_FLOAT = 2**53


def _parse_long(text: str) -> int:
    """pandas writes `12.0` beside a null, and numpy.savetxt writes `1.2e+01`."""
    with contextlib.suppress(ValueError):
        return int(text.removesuffix(".0"))
    if not (value := float(text)).is_integer() or abs(value) > _MAX_EXACT_FLOAT:
        raise ValueError(text)
    return int(value)


_PARSERS: dict[ExtraType, Callable[[str], object]] = {
    ExtraType.BOOLEAN: lambda text: _BOOLEANS[text.lower()],
    ExtraType.LONG: _parse_long,
    ExtraType.FLOAT: float,
    ExtraType.DOUBLE: float,
}

_ColumnReader = Callable[[int, ExtraType], Any]
"""Returns the values of the column with this index, which are expected to have this type."""


def read_detections(path: Path, declaration: Declaration) -> Detections:
    """Raises InvalidInputError, whose message does not have the directory of `path`."""
    if not path.is_file():
        raise InvalidInputError(f"the program exited with status 0 and did not write its table {path.name}")
    if (size_bytes := path.stat().st_size) > MAX_TABLE_BYTES:
        raise InvalidInputError(f"the program's table is too large: {size_bytes=} limit={MAX_TABLE_BYTES}")
    content = path.read_bytes()
    open_table = {b"PAR1": _open_parquet, b"SIMP": _open_fits}.get(content[:4], _open_text)
    try:
        return _select_columns(*open_table(content), declaration)
    except MemoryError:
        raise
    except Exception as error:  # The readers of damaged files raise many types.
        raise InvalidInputError(f"the program's table is malformed: {error}") from error


def _has_required_columns(names: Sequence[str]) -> bool:
    return {name.lower() for name in names}.issuperset(_REQUIRED_COLUMNS)


def _select_columns(names: Sequence[str], read_column: _ColumnReader, declaration: Declaration) -> Detections:
    lower_names = [name.lower() for name in names]
    if missing := [name for name in _REQUIRED_COLUMNS if name not in lower_names]:
        raise ValueError(f"it has no column {', '.join(missing)}: columns={list(names)!s:.300}")

    def read_named_column(name: str, value_type: ExtraType) -> Any:
        if lower_names.count(name.lower()) > 1:
            raise ValueError(f"it has several columns named {name}")
        return read_column(lower_names.index(name.lower()), value_type)

    fields = {
        field: read_named_column(name, ExtraType.DOUBLE)
        for name, field in _FIELDS_BY_COLUMN.items()
        if name in lower_names
    }
    extras = {
        name: read_named_column(name, value_type)
        for name, value_type in declaration.items()
        if name.lower() in lower_names
    }
    return Detections(**fields, extras=extras)


def _open_parquet(content: bytes) -> tuple[list[str], _ColumnReader]:
    table = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(content)).read(use_threads=False)
    return table.column_names, lambda index, _: table.column(index).to_pylist()


def _open_fits(content: bytes) -> tuple[list[str], _ColumnReader]:
    hdus = [
        hdu for hdu in fits.open(io.BytesIO(content)) if isinstance(hdu, fits.BinTableHDU | fits.TableHDU)
    ]
    matching = [hdu for hdu in hdus if _has_required_columns(hdu.columns.names)]
    if len(matching) > 1 or not hdus:
        raise ValueError(f"the FITS file has {len(matching)} tables of detections: expected 1")
    table = Table.read(hdu := (matching or hdus)[-1], unit_parse_strict="silent", character_as_bytes=False)

    def read_column(index: int, value_type: ExtraType) -> Any:
        column = np.ma.asarray(table.columns[index].data)
        if column.dtype.kind == "b":  # astropy reads the null, a zero byte, as false (FITS 4.0, 7.3.3.1).
            stored = hdu.data.view(np.ndarray)[hdu.data.dtype.names[index]]
            return np.ma.masked_where(stored == 0, column) if hdu.columns[index].format[-1] == "L" else column
        return [text and text.rstrip() for text in column.tolist()] if column.dtype.kind in "SU" else column

    return table.colnames, read_column


def _split_lines(lines: Sequence[str], delimiter: str) -> Iterator[list[str]]:
    if delimiter == " ":
        lines = [line.strip() for line in lines]
    return csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)


def _parse_header(line: str) -> tuple[list[str], str]:
    delimiter = next((character for character in ",;\t" if character in line), " ")
    return [
        name.strip().strip('"') for name in line.lstrip("# ").split(delimiter.strip(" ") or None)
    ], delimiter


def _is_comment(line: str, names: Sequence[str], delimiter: str) -> bool:
    """A line that starts with `#` is a row if it has every column, with numbers in the required ones."""
    if line[0] != "#":
        return False
    try:
        for name, text in zip(names, next(_split_lines([line], delimiter)), strict=True):
            if name.lower() in _REQUIRED_COLUMNS:
                float(text)
    except (csv.Error, ValueError):
        return True
    return False


def _open_text(content: bytes) -> tuple[list[str], _ColumnReader]:
    """The header is the first line that is no comment, or else a comment, as numpy.savetxt writes it."""
    lines = [line for line in io.StringIO(content.decode("utf-8-sig"), newline=None) if line.strip()]
    if not lines:
        raise ValueError("it is empty; without detections, write only the column names")
    first_index = next((index for index, line in enumerate(lines) if line[0] != "#"), len(lines) - 1)
    header_index = next(
        (
            index
            for index in range(first_index, -1, -1)
            if _has_required_columns(_parse_header(lines[index])[0])
        ),
        first_index,
    )
    names, delimiter = _parse_header(lines[header_index])
    if not _has_required_columns(names):
        return names, lambda index, value_type: []
    body = [line for line in lines[header_index + 1 :] if not _is_comment(line, names, delimiter)]
    rows = list(_split_lines(body, delimiter))
    for number, row in enumerate(rows, 1):
        if len(row) != len(names):
            raise ValueError(f"row {number} has {len(row)} values and the header has {len(names)}")

    def read_column(index: int, value_type: ExtraType) -> list[object]:
        texts = [row[index].strip() for row in rows]
        if (parse_value := _PARSERS.get(value_type)) is None:
            return [*texts]
        values: list[object] = []
        try:
            for text in texts:
                values.append(None if text.lower() in _NULL_TEXTS else parse_value(text))
        except (KeyError, ValueError):
            raise ValueError(
                f"row {len(values) + 1} has {names[index]}={text!r:.60}: expected a {value_type} value"
            ) from None
        return values

    return names, read_column
