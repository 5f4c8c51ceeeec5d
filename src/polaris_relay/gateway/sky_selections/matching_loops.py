"""The compiled loops that match a watch list. Importing it loads numba.

Invariant: no value of a segment is used as an unchecked index, because its mapped file can become corrupt.
"""

import math
from typing import Any

import numpy as np

from polaris_relay.gateway_api.sky_selections import MAX_MATCHES_PER_ALERT, MAX_NAME_BYTES
from polaris_relay.plugin.jit import compile_loop

_MARGIN = 1e-6
"""In cells. It exceeds the rounding error of a projection."""
_PART_OFFSET, _PART_MARGIN = 2.0**24, 1e-4
"""The first makes every coordinate positive, so that int() rounds down. The second covers its error."""
_MAX_VARINT_BYTES, _DOUBLE_BYTES = 2, 8


@compile_loop
def mark_parts(points: Any, side: int, masks: Any) -> None:
    """Fill `AlertGrid.masks`. `points` has a row of cell coordinates for each alert."""
    for index in range(len(points)):
        u, v = 4 * points[index, 0], 4 * points[index, 1]  # The largest radius is below two parts.
        for first in range(math.floor(u - 2), math.floor(u + 2) + 1):
            for second in range(math.floor(v - 2), math.floor(v + 2) + 1):
                squared_gap = (
                    max(first - u, u - first - 1, 0.0) ** 2 + max(second - v, v - second - 1, 0.0) ** 2
                )
                cell = (first >> 2 & side - 1) * side + (second >> 2 & side - 1)
                for level in range(int(2 * max(math.sqrt(squared_gap) - _PART_MARGIN, 0.0)), 4):
                    masks[level, cell] |= 1 << (first & 3) * 4 + (second & 3)


@compile_loop
def find_candidates(circles: Any, start: int, stop: int, grid: Any, rows: Any) -> int:
    """Write to `rows` those from `start` to `stop` that the masks admit, and return their number.

    Only the bounds need a branch, so the processor overlaps the cache misses of consecutive rows.
    """
    axes, bounds, scale, side, masks = grid[:5]
    count = 0
    for row in range(start, stop):
        x, y, z = circles[row, 0], circles[row, 1], circles[row, 2]
        u, v = axes[0] * x + axes[1] * y + axes[2] * z, axes[3] * x + axes[4] * y + axes[5] * z
        if bounds[0] <= u <= bounds[1] and bounds[2] <= v <= bounds[3]:
            first, second = int(4 * u + _PART_OFFSET), int(4 * v + _PART_OFFSET)
            squared_level = circles[row, 3] * (8 * scale) ** 2
            level = (squared_level >= 1) + (squared_level >= 4) + (squared_level >= 9)
            cell = (first >> 2 & side - 1) * side + (second >> 2 & side - 1)
            rows[count] = row
            count += masks[level, cell] >> (first & 3) * 4 + (second & 3) & 1
    return count


@compile_loop
def match_rows(
    circles: Any,
    rows: Any,
    start: int,
    stop: int,
    first_id: int,
    grid: Any,
    is_eligible: Any,
    nearest: Any,
    max_tests: int,
) -> int:
    """Add the matches of `rows[start:stop]` to `nearest`. Return the index at which `max_tests` ran out."""
    axes, bounds, scale, side, _, offsets, vectors, alert_indexes = grid
    slots, position_ids, squared_chords = nearest
    mask = side - 1
    for index in range(start, stop):
        if max_tests <= 0:
            return index
        row = rows[index]
        x, y, z, limit = circles[row, 0], circles[row, 1], circles[row, 2], circles[row, 3]
        u, v = axes[0] * x + axes[1] * y + axes[2] * z, axes[3] * x + axes[4] * y + axes[5] * z
        if not (bounds[0] <= u <= bounds[1] and bounds[2] <= v <= bounds[3] and 0 <= limit <= 4):
            continue
        radius = min(math.sqrt(limit) * scale + _MARGIN, 0.5)
        for first in range(math.floor(u - radius), math.floor(u + radius) + 1):
            for second in range(math.floor(v - radius), math.floor(v + radius) + 1):
                cell = (first & mask) * side + (second & mask)
                for member in range(offsets[cell], offsets[cell + 1]):
                    max_tests -= 1
                    chord = (
                        (vectors[member, 0] - x) ** 2
                        + (vectors[member, 1] - y) ** 2
                        + (vectors[member, 2] - z) ** 2
                    )
                    if chord > limit or not is_eligible[alert_indexes[member]]:
                        continue
                    alert = alert_indexes[member]
                    if not slots[alert]:
                        slots[-1] += 1
                        slots[alert] = slots[-1]
                        squared_chords[slots[-1]] = np.inf
                    slot, rank = slots[alert], MAX_MATCHES_PER_ALERT
                    while rank and chord < squared_chords[slot, rank - 1]:
                        rank -= 1
                        squared_chords[slot, rank + 1] = squared_chords[slot, rank]
                        position_ids[slot, rank + 1] = position_ids[slot, rank]
                    squared_chords[slot, rank], position_ids[slot, rank] = chord, first_id + row
    return stop


@compile_loop
def list_pairs(nearest: Any, alert_indexes: Any, pair_ids: Any, pair_chords: Any) -> int:
    """Write the pairs of `nearest` to the other arrays, by ascending alert. Return their number."""
    slots, position_ids, squared_chords = nearest
    count = 0
    for alert in range(len(slots) - 1):
        slot = slots[alert]
        if slot:
            for rank in range(MAX_MATCHES_PER_ALERT):
                if squared_chords[slot, rank] < np.inf:
                    alert_indexes[count], pair_ids[count] = alert, position_ids[slot, rank]
                    pair_chords[count] = squared_chords[slot, rank]
                    count += 1
    return count


@compile_loop
def write_matches(ids: Any, id_spans: Any, names: Any, name_spans: Any, separations: Any, output: Any) -> int:
    """Write the Avro record of each match to `output`, and return their size.

    `ids` has Avro strings, `names` UTF-8 and `separations` the bytes of doubles.
    A span is a start and a stop.
    """
    size = 0
    for index in range(len(id_spans)):
        for offset in range(id_spans[index, 0], id_spans[index, 1]):
            output[size], size = ids[offset], size + 1
        name = names[name_spans[index, 0] : name_spans[index, 1]][:MAX_NAME_BYTES]
        length = 2 * len(name)
        if length > 0x7F:
            output[size], size, length = length & 0x7F | 0x80, size + 1, length >> 7
        output[size], size = length, size + 1
        for value in name:
            output[size], size = value, size + 1
        for offset in range(_DOUBLE_BYTES * index, _DOUBLE_BYTES * (index + 1)):
            output[size], size = separations[offset], size + 1
    return size


def encode_matches(ids: Any, id_spans: Any, names: Any, name_spans: Any, separations: Any) -> bytes:
    max_bytes = len(id_spans) * (_MAX_VARINT_BYTES + MAX_NAME_BYTES + _DOUBLE_BYTES)
    output = np.empty(max_bytes + id_spans[:, 1].sum() - id_spans[:, 0].sum(), np.uint8)
    size = write_matches(ids, id_spans, names, name_spans, separations.view(np.uint8), output)
    return output[:size].tobytes()
