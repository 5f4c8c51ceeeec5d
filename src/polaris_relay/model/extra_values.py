"""The stored form of extra fields: arrays of a fixed width, in which one value of each type means null."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.extra_fields import MAX_TEXT_BYTES, ExtraType

DTYPES: dict[ExtraType, np.dtype[Any]] = {
    ExtraType.BOOLEAN: np.dtype("i1"),
    ExtraType.LONG: np.dtype("<i8"),
    ExtraType.FLOAT: np.dtype("<f4"),
    ExtraType.DOUBLE: np.dtype("<f8"),
    ExtraType.STRING: np.dtype(f"S{MAX_TEXT_BYTES}"),
}
"""A stored string column is only as wide as its longest UTF-8 value."""
NULLS: dict[ExtraType, Any] = {
    ExtraType.BOOLEAN: -1,
    ExtraType.LONG: -(2**63),
    ExtraType.FLOAT: np.nan,
    ExtraType.DOUBLE: np.nan,
    ExtraType.STRING: b"",
}
_TYPES_BY_DTYPE = {dtype: extra_type for extra_type, dtype in DTYPES.items()}


def get_extra_type(values: NDArray[Any]) -> ExtraType:
    return ExtraType.STRING if values.dtype.kind == "S" else _TYPES_BY_DTYPE[values.dtype]


def find_nulls(values: NDArray[Any]) -> NDArray[np.bool_]:
    is_null: NDArray[np.bool_] = (
        np.isnan(values) if values.dtype.kind == "f" else values == NULLS[get_extra_type(values)]
    )
    return is_null


def list_values(values: NDArray[Any]) -> list[Any]:
    """Return `values` as Python objects, with None for null."""
    extra_type = get_extra_type(values)
    if extra_type is ExtraType.STRING:
        return [text.decode() or None for text in values.tolist()]
    items: list[Any] = (values > 0 if extra_type is ExtraType.BOOLEAN else values).tolist()
    for index in np.flatnonzero(find_nulls(values)).tolist():
        items[index] = None
    return items
