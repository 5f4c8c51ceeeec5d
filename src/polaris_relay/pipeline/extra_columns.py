"""Checks the extra fields that a plug-in declares and returns, and converts them to their stored form."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from polaris_relay.model.batch import Column, DetectorStatus, Problem
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.extra_fields import (
    MAX_DETECTOR_BYTES,
    MAX_TEXT_BYTES,
    PREFIX,
    ExtraType,
)
from polaris_relay.model.extra_values import DTYPES, NULLS

Declaration = Mapping[str, ExtraType]
_ACCEPTED_KINDS = {ExtraType.BOOLEAN: "b", ExtraType.LONG: "iu", ExtraType.STRING: "US"}
"""The numpy kinds that convert to each type without a loss. Floating-point types accept any number."""


def list_row_fields(declaration: Declaration) -> list[tuple[str, np.dtype[Any]]]:
    return [(PREFIX + name, DTYPES[extra_type]) for name, extra_type in declaration.items()]


def convert_extras(
    declaration: Declaration, extras: Mapping[str, ArrayLike], row_count: int
) -> dict[str, NDArray[Any]]:
    """Return the stored form of every declared field, by its prefixed name. An omitted field is null."""
    if undeclared_names := extras.keys() - declaration.keys():
        raise InvalidInputError(f"the pipeline returned the undeclared extra field {min(undeclared_names)!r}")
    return {
        PREFIX + name: _convert_column(name, extra_type, extras.get(name), row_count)
        for name, extra_type in declaration.items()
    }


def _is_null(value: object) -> bool:
    return value is None or (isinstance(value, float | np.floating) and not np.isfinite(value))


def _convert_column(name: str, extra_type: ExtraType, values: Any, row_count: int) -> NDArray[Any]:
    column = np.full(row_count, NULLS[extra_type], DTYPES[extra_type])
    if values is None:
        return column
    # As objects, integers beside a None keep all their digits.
    array = np.ma.asarray(values) if hasattr(values, "dtype") else np.ma.array(values, object)
    if array.shape != (row_count,):
        raise InvalidInputError(f"extra field {name!r} has shape={array.shape}: expected {row_count} values")
    is_present, data = ~np.ma.getmaskarray(array), np.asarray(array)
    if data.dtype.kind == "f":
        is_present &= np.isfinite(data)
    if data.dtype == object:
        is_present &= np.array([not _is_null(value) for value in data], bool)
        data = np.array(data[is_present].tolist())
    else:
        data = data[is_present]
    if not len(data):
        return column
    if data.dtype.kind not in _ACCEPTED_KINDS.get(extra_type, "fiu"):
        raise InvalidInputError(f"extra field {name!r} has dtype={data.dtype}: expected {extra_type} values")
    if extra_type is ExtraType.STRING:
        data = np.char.encode(np.char.decode(data, errors="replace") if data.dtype.kind == "S" else data)
        if np.char.str_len(data).max() > MAX_TEXT_BYTES:
            raise InvalidInputError(f"extra field {name!r} has a value of over {MAX_TEXT_BYTES} bytes")
    elif extra_type is ExtraType.LONG and max(int(data.max()), -int(data.min())) >= 2**63:
        raise InvalidInputError(f"extra field {name!r} has a value whose magnitude is 2**63 or more")
    with np.errstate(over="ignore"):
        column[is_present] = data
    return np.where(np.isinf(column), np.nan, column) if column.dtype.kind == "f" else column


def pack_extras(declaration: Declaration, rows: NDArray[np.void]) -> tuple[list[Column], list[Problem]]:
    """Return the columns of `rows`, or a warning if they exceed MAX_DETECTOR_BYTES."""
    columns = []
    for name, _ in list_row_fields(declaration) if len(rows) else ():
        values = rows[name]
        if values.dtype.kind == "S":
            values = values.astype(f"S{max(1, np.char.str_len(values).max())}")
        columns.append(Column(name, values.dtype.str, values.tobytes()))
    if (size_bytes := sum(len(column.data) for column in columns)) > MAX_DETECTOR_BYTES:
        reason = f"the extra fields are omitted: {size_bytes=} limit={MAX_DETECTOR_BYTES}"
        return [], [Problem(DetectorStatus.OK, reason)]
    return columns, []
