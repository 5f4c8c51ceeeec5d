"""Finds the undefined pixels whose marker HCOMPRESS with a scale has changed like any other value.

See journal/bugs/subtraction/k322-hcompress-undefined-pixels.md.
"""

import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_relay.fits.header import Header
from polaris_relay.pipeline.morphology import Mask, label_components

_SCALE_OFFSET = 10
"""Of a 4-byte integer in each compressed tile. The header's value may be relative to the noise."""
_MAX_ERROR_PER_SKY_DISTANCE = 0.4
"""A value that is farther from the marker than this share of the sky's distance may be sky."""
_MIN_SATURATED_EDGE_SHARE = 0.1
"""The mean of the pixels around a saturated core, from 0 at the sky's level to 1 at the largest integer."""
_MAX_BLOCK_ERROR_PER_SCALE = 0.05
"""The interior of a block of markers decodes to within this share of the scale."""
_MAX_NEAR_SKY_DISTANCE_PER_SCALE = 4.0


def _is_sky_near_marker(offsets: NDArray[np.float64], scale: int) -> bool:
    """Whether the sky's noise, to two interquartile ranges, is within `scale` of an integer tile's marker."""
    lower, upper = np.percentile(np.abs(offsets), [25, 75])
    is_sky = lower > _MAX_BLOCK_ERROR_PER_SCALE * scale and upper <= _MAX_NEAR_SKY_DISTANCE_PER_SCALE * scale
    return bool(is_sky and lower - 2 * (upper - lower) <= scale)


def _flag_tile(offsets: NDArray[np.float64], rounding_errors: Any, scale: int, period: int) -> Any:
    """`offsets` are the stored integers minus the marker. They overflow modulo `period`."""
    overflows = period * np.rint(offsets / period)
    errors = np.abs(offsets - overflows) - rounding_errors
    is_near = errors <= scale
    if not is_near.any() or (others := offsets[~is_near & np.isfinite(offsets)]).size == 0:
        return is_near
    return is_near & ((overflows != 0) | (errors <= _MAX_ERROR_PER_SKY_DISTANCE * abs(np.median(others))))


def _flag_saturated_cores(stored: NDArray[Any], is_near_marker: Mask) -> Mask:
    """Flag the high values among bright pixels. A marker that overflows equals a saturated pixel."""
    sky = np.median(stored[~is_near_marker])
    labels, _ = label_components(is_near_marker)
    sums, counts = np.zeros((2, labels.max() + 1))
    for first, second in (np.s_[1:], np.s_[:-1]), (np.s_[:, 1:], np.s_[:, :-1]):
        for inner, outer in (first, second), (second, first):
            is_edge = is_near_marker[inner] & ~is_near_marker[outer]
            sums += np.bincount(labels[inner][is_edge], stored[outer][is_edge] - sky, len(sums))
            counts += np.bincount(labels[inner][is_edge], minlength=len(sums))
    is_core = sums > _MIN_SATURATED_EDGE_SHARE * (np.iinfo(stored.dtype).max - sky) * counts
    return np.asarray(is_core[labels] & (stored > sky))


def flag_altered_blanks(
    stored: NDArray[Any], header: Header, table: Any, heap: NDArray[np.uint8], blank: int | None
) -> NDArray[np.bool_]:
    """Flag the decoded, unscaled pixels `stored` of the tiles in `table`. `blank` applies to integers."""

    def get_tile_value(name: str, index: int) -> float | None:
        return float(table[name][index]) if name in table.names else header.get_number(name)

    is_blank, (height, width) = np.zeros(stored.shape, np.bool_), stored.shape
    tile_height, tile_width = header.get_count("ZTILE2", 1), header.get_count("ZTILE1", width)
    origins = itertools.product(range(0, height, tile_height), range(0, width, tile_width))
    is_quantized = stored.dtype.kind == "f"
    descriptors = np.asarray(table)["COMPRESSED_DATA"].tolist()
    for index, ((top, left), (length, offset)) in enumerate(zip(origins, descriptors, strict=False)):
        scale = int.from_bytes(heap[offset : offset + length][_SCALE_OFFSET : _SCALE_OFFSET + 4].tobytes())
        marker = get_tile_value("ZBLANK", index) if is_quantized else blank
        if marker is None or scale <= 1:
            continue
        tile = np.s_[top : top + tile_height, left : left + tile_width]
        values = stored[tile].astype(np.float64)
        if not is_quantized:
            offsets = values - marker
            is_blank[tile] = _flag_tile(offsets, 0, scale, 256**stored.itemsize)
            if is_blank[tile].any() and _is_sky_near_marker(offsets, scale):
                is_blank[tile] &= (offsets == 0) | (np.abs(offsets) > scale)  # Exact or overflowed.
        elif step := get_tile_value("ZSCALE", index):
            offsets = (values - (get_tile_value("ZZERO", index) or 0)) / step - marker
            rounding_errors = np.finfo(stored.dtype).eps * np.abs(values / step)
            is_blank[tile] = _flag_tile(offsets, rounding_errors, scale, 2**32)
    if not is_quantized and is_blank.any() and not is_blank.all():
        is_blank &= ~_flag_saturated_cores(stored, is_blank)
    return is_blank
