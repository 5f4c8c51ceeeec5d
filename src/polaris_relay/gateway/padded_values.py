"""Byte strings as the rows of a matrix, which numpy gathers and joins without an object for each."""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray


class PaddedValues(NamedTuple):
    rows: NDArray[np.uint8]
    sizes: NDArray[Any]
    """The bytes of each row that are no padding."""

    def select_rows(self, indexes: NDArray[Any]) -> "PaddedValues":
        return PaddedValues(self.rows.take(indexes, axis=0), self.sizes.take(indexes))


def pad_values(values: list[bytes]) -> PaddedValues:
    rows = np.array(values, np.bytes_)
    sizes = np.fromiter(map(len, values), np.intp, len(values))
    return PaddedValues(rows.view(np.uint8).reshape(len(values), rows.itemsize), sizes)


@lru_cache(maxsize=128)
def _list_masks(width: int) -> NDArray[np.bool_]:
    """Row n selects the first n of `width` bytes."""
    return np.arange(width) < np.arange(width + 1)[:, None]


def join_fields(fields: Sequence[PaddedValues]) -> bytes:
    """Return the first value of each field, then the second of each, and so on."""
    rows = np.concatenate([field.rows for field in fields], axis=1)
    masks = [_list_masks(field.rows.shape[1]).take(field.sizes, axis=0) for field in fields]
    return rows.ravel()[np.concatenate(masks, axis=1).ravel()].tobytes()
