"""Maps the small areas in which the stated limit does not hold: undefined patches and saturated stars."""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.difference import Difference

Mask = NDArray[np.bool_]

_MIN_CELL_PIXELS = 4
_MAX_CELLS_PER_AXIS = 512


@compile_loop
def _flag_square(cells: Mask, shape: tuple[int, int], x: int, y: int, radius: int) -> None:
    """Flag the cells within `radius` of a pixel of an image of `shape`."""
    (row_count, column_count), (height, width) = cells.shape, shape
    left, right = (
        max(x - radius, 0) * column_count // width,
        min(x + radius, width - 1) * column_count // width,
    )
    top, bottom = max(y - radius, 0) * row_count // height, min(y + radius, height - 1) * row_count // height
    for row in range(top, bottom + 1):
        for column in range(left, right + 1):
            cells[row, column] = True


@compile_loop
def _flag_patches(cells: Mask, shape: tuple[int, int], is_undefined: Mask, left: int, top: int) -> None:
    """Flag the patches of at least 4 by 4 pixels. A source remains visible beside a narrower one."""
    for y in range(1, len(is_undefined) - 1, 2):
        above, line, below = is_undefined[y - 1], is_undefined[y], is_undefined[y + 1]
        for x in range(1, line.size - 1, 2):
            if line[x] and above[x - 1] and above[x + 1] and below[x - 1] and below[x + 1]:
                _flag_square(cells, shape, left + x, top + y, 2)


@compile_loop
def _flag_pixels(cells: Mask, shape: tuple[int, int], positions: NDArray[np.int64], radius: int) -> None:
    for index in range(positions.shape[1]):
        _flag_square(cells, shape, positions[0, index], positions[1, index], radius)


def map_unsearched_cells(difference: Difference, shape: tuple[int, ...]) -> Mask:
    """Return equal cells that cover a science image of `shape`."""
    cells = np.zeros(np.clip(np.array(shape) // _MIN_CELL_PIXELS, 1, _MAX_CELLS_PER_AXIS), np.bool_)
    size, (left, top) = (shape[0], shape[1]), difference.origin.astype(int).tolist()
    if difference.is_undefined is not None:
        _flag_patches(cells, size, difference.is_undefined, left, top)
    shifts = np.zeros(2), difference.origin - difference.reference_origin
    for saturated, shift in zip(difference.saturated, shifts, strict=True):
        positions = saturated.list_positions() + shift.astype(np.int64)[:, None]
        _flag_pixels(cells, size, positions, int(3 * difference.source_sigma))
    return cells
