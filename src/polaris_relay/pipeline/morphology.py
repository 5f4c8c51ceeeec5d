"""Binary morphology with rectangular windows, and connected components."""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.jit import compile_loop

Mask = NDArray[np.bool_]
Box = tuple[int, int, int, int]
"""The first and last row, and the first and last column."""


def _reduce_windows(mask: Mask, shape: tuple[int, int], operation: np.ufunc) -> Mask:
    """Return one value for each window of `shape` that fits into `mask`."""
    for length in shape:
        covered_count = 1
        while covered_count < length:
            shift = min(covered_count, length - covered_count)
            mask, covered_count = operation(mask[shift:], mask[:-shift]), covered_count + shift
        mask = mask.T
    return mask


def open_mask(mask: Mask, shape: tuple[int, int]) -> Mask:
    """Return the union of the rectangles of `shape` in which every pixel is set."""
    corners = _reduce_windows(mask, shape, np.logical_and)
    if not corners.any():
        return np.zeros_like(mask)
    return _reduce_windows(np.pad(corners, [(length - 1,) * 2 for length in shape]), shape, np.logical_or)


def erode_mask(mask: Mask, radius: int) -> Mask:
    """Pixels outside the image count as unset."""
    return _reduce_windows(np.pad(mask, radius), (2 * radius + 1,) * 2, np.logical_and)


def dilate_mask(mask: Mask, radius: int) -> Mask:
    return _reduce_windows(np.pad(mask, radius), (2 * radius + 1,) * 2, np.logical_or)


def flag_enclosed_pixels(mask: Mask) -> Mask:
    """Return the pixels whose eight neighbors are set."""
    padded = np.pad(mask, 1)
    triples = _reduce_windows(padded, (1, 3), np.logical_and)
    return triples[:-2] & triples[2:] & padded[1:-1, :-2] & padded[1:-1, 2:]


def close_mask(mask: Mask, radius: int) -> Mask:
    """Fill the gaps that are at most twice `radius` wide."""
    shape = (2 * radius + 1,) * 2
    dilated = _reduce_windows(np.pad(mask, 2 * radius), shape, np.logical_or)
    return _reduce_windows(dilated, shape, np.logical_and)


@compile_loop
def label_components(mask: Mask) -> tuple[NDArray[np.int32], list[Box]]:
    """Return each pixel's component index or -1, and each component's bounding box."""
    height, width = mask.shape
    labels, boxes = np.full(mask.shape, -1, np.int32), [(0, 0, 0, 0)][:0]
    for top, start in np.ndindex(height, width):
        if not mask[top, start] or labels[top, start] >= 0:
            continue
        pending, bottom, left, right = [(top, start)], top, start, start
        labels[top, start] = len(boxes)
        while pending:
            row, column = pending.pop()
            bottom, left, right = max(bottom, row), min(left, column), max(right, column)
            for y, x in ((row - 1, column), (row + 1, column), (row, column - 1), (row, column + 1)):
                if 0 <= y < height and 0 <= x < width and mask[y, x] and labels[y, x] < 0:
                    labels[y, x] = len(boxes)
                    pending.append((y, x))
        boxes.append((top, bottom, left, right))
    return labels, boxes
