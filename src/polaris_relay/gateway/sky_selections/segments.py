"""Turns a part of an uploaded document into a *segment*: arrays that are matched without further decoding.

Segments are independent of each other, so building or matching one is a short step whatever the size of the
selection, and a stored selection is used directly from a memory map.
"""

import itertools
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.columns import compute_unit_vectors
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.sky_index import MAX_RADII, ORDERS, Integers, compute_cells
from polaris_relay.gateway_api.sky_selections import (
    MAX_NAME_BYTES,
    MAX_ORDER,
    RegionRow,
    SelectionKind,
    WatchlistRow,
)
from polaris_relay.model.errors import InvalidInputError

_LINES_PER_STEP = 2048
_ALIGNMENT_BYTES = 8
_CHORD_TOLERANCE = 1e-15
"""Includes the boundary of a circle despite rounding, as the filter function `cone` does."""
_DECODERS: dict[SelectionKind, msgspec.json.Decoder[Any]] = {
    SelectionKind.WATCHLIST: msgspec.json.Decoder(WatchlistRow),
    SelectionKind.REGION: msgspec.json.Decoder(RegionRow),
}
_ROW_FORMATS = {
    SelectionKind.WATCHLIST: '["NAME", RA, DEC, RADIUS] in degrees',
    SelectionKind.REGION: "[ORDER, FIRST_CELL, LAST_CELL]",
}


class WatchlistSegment:
    """Positions, sorted by the order that suits their radius and then by their cell at that order.

    Consecutive positions thus use nearby cells of an AlertGrid.
    """

    def __init__(self, data: memoryview) -> None:
        words = np.frombuffer(data, np.int64)
        bounds = words[: len(ORDERS) + 1].tolist()
        self.row_count: int = bounds[-1]
        self.row_ranges: list[tuple[int, int, int]] = [
            (order, start, stop)
            for order, (start, stop) in zip(ORDERS.tolist(), itertools.pairwise(bounds), strict=True)
            if start < stop
        ]
        """Each order in use, with the start and stop of its rows."""
        self.cells, circles, self._name_spans, names = np.split(
            words[len(bounds) :], np.cumsum([1, 4, 1]) * self.row_count
        )
        self.circles = circles.view(np.float64).reshape(-1, 4)
        """The unit vector of each position, and the squared chord of its radius."""
        self._names = names.view(np.uint8)

    def locate_names(self, rows: Integers) -> tuple[NDArray[np.uint8], NDArray[np.int32]]:
        return self._names, self._name_spans.take(rows).view(np.int32).reshape(-1, 2)

    def list_encoded_names(self, rows: Integers) -> list[bytes]:
        spans = self._name_spans.take(rows).view(np.int32).tolist()
        names = self._names.tobytes()  # Slices of it are five times faster than those of a memoryview.
        return [names[start:stop] for start, stop in zip(spans[::2], spans[1::2], strict=True)]


class RegionSegment:
    def __init__(self, data: memoryview) -> None:
        self.ranges = np.frombuffer(data, np.int64).reshape(2, -1)
        """The starts and the exclusive stops of ranges of cells at MAX_ORDER."""


def encode_segment(kind: SelectionKind, lines: Sequence[bytes], first_line: int) -> Steps[tuple[bytes, int]]:
    """Return the segment of `lines` and its row count. `first_line` is the one-based number of the first."""
    rows: list[Any] = []
    for line_number, line in enumerate(lines, first_line):
        try:
            if line.strip():
                rows.append(_decode_row(kind, line))
        except (msgspec.DecodeError, ValueError) as error:
            raise InvalidInputError(
                f"invalid {kind} at line {line_number}: expected {_ROW_FORMATS[kind]}: {error}"
            ) from error
        if line_number % _LINES_PER_STEP == 0:
            yield
    if not rows:
        return b"", 0
    if kind is SelectionKind.REGION:
        return _encode_ranges(rows), len(rows)
    segment = yield from _encode_positions(rows)
    return segment, len(rows)


def _decode_row(kind: SelectionKind, line: bytes) -> Any:
    row = _DECODERS[kind].decode(line)
    if kind is SelectionKind.REGION:
        if not row[1] <= row[2] < 12 * 4 ** row[0]:
            raise ValueError(f"the range is reversed, or exceeds the {12 * 4 ** row[0]} cells of its order")
    elif len(row[0].encode()) > MAX_NAME_BYTES:
        raise ValueError(f"the name exceeds {MAX_NAME_BYTES} bytes")
    return row


def _encode_ranges(rows: list[RegionRow]) -> bytes:
    orders, firsts, lasts = np.array(rows, np.int64).T
    ranges: Integers = np.array([firsts, lasts + 1]) << 2 * (MAX_ORDER - orders)
    return ranges.tobytes()


def _encode_positions(rows: list[WatchlistRow]) -> Steps[bytes]:
    ra, dec, radii = (np.array([row[column] for row in rows]) for column in (1, 2, 3))
    names = [row[0].encode() for row in rows]
    yield
    order_indexes = np.searchsorted(MAX_RADII, radii)
    cells = compute_cells(ra, dec) >> 2 * (MAX_ORDER - ORDERS[order_indexes])
    yield
    permutation = np.lexsort((cells, order_indexes))
    yield
    bounds = np.searchsorted(order_indexes[permutation], np.arange(len(ORDERS) + 1)).astype(np.int64)
    squared_chords = (2 * np.sin(np.radians(radii) / 2) + _CHORD_TOLERANCE) ** 2
    circles = np.column_stack((*compute_unit_vectors(ra, dec), squared_chords))
    offsets = np.cumsum([0, *map(len, names)], dtype=np.int32)
    name_spans = np.column_stack((offsets[:-1], offsets[1:]))
    arrays = bounds, cells[permutation], circles[permutation], name_spans[permutation]
    padding = bytes(-int(offsets[-1]) % _ALIGNMENT_BYTES)
    return b"".join((*(array.tobytes() for array in arrays), *names, padding))
