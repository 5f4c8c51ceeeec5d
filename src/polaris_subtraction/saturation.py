"""Finds saturated pixels near given positions, also after the image has been overwritten."""

import math
from functools import partial

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Image, Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import SkyLevel

Column = NDArray[np.float64]

_SCAN_PIXELS = 128


@compile_loop
def is_plateau(pixels: Pixels, x: int, y: int, min_count: int) -> bool:
    """Whether no neighbor exceeds the pixel (`x`, `y`), and `min_count` of these 3 x 3 pixels equal it."""
    count = 0
    for row in range(max(y - 1, 0), min(y + 2, pixels.shape[0])):
        for column in range(max(x - 1, 0), min(x + 2, pixels.shape[1])):
            if pixels[row, column] > pixels[y, x]:
                return False
            count += pixels[row, column] == pixels[y, x]
    return count >= min_count


@compile_loop
def _list_pixels(
    pixels: Pixels, limit: np.float32, saturation: float, min_count: int, x: Column, y: Column, radius: int
) -> NDArray[np.int64]:
    """Return the flat indexes of the saturated pixels within `radius` of each position."""
    indexes, (height, width) = [], pixels.shape
    for index in range(x.size):
        left, top = max(round(x[index]) - radius, 0), max(round(y[index]) - radius, 0)
        for row in range(top, min(round(y[index]) + radius + 1, height)):
            right = min(round(x[index]) + radius + 1, width)
            for start in range(left, right, _SCAN_PIXELS):
                stop, has_bright = min(start + _SCAN_PIXELS, right), False
                for column in range(start, stop):  # No branch, so that the compiler vectorizes it.
                    has_bright |= pixels[np.uint64(row), np.uint64(column)] >= limit
                for column in range(start, stop if has_bright else 0):
                    if limit <= pixels[row, column] < math.inf and (
                        pixels[row, column] >= saturation or is_plateau(pixels, column, row, min_count)
                    ):
                        indexes.append(row * width + column)
    return np.array(indexes, np.int64)


class SaturatedPixels:
    """A flat top is saturated at any value."""

    def __init__(self, image: Image, sky: SkyLevel) -> None:
        limit = min(np.nextafter(np.float32(sky.bright_level), np.inf), np.float32(image.saturation))
        self._list_pixels = partial(
            _list_pixels, image.pixels, limit, float(image.saturation), sky.min_plateau_pixels
        )
        self._shape = image.pixels.shape
        self._recorded: NDArray[np.int64] | None = None

    def record_pixels(self) -> NDArray[np.int64]:
        """Return the flat indexes of all saturated pixels. Call this before the image is overwritten."""
        if self._recorded is None:
            self._recorded = self._list_pixels(np.zeros(1), np.zeros(1), max(self._shape))
        return self._recorded

    def list_positions(self) -> NDArray[np.int64]:
        """Return the rows x and y of all saturated pixels."""
        return np.array(np.divmod(self.record_pixels(), self._shape[1])[::-1])

    def flag_nearby(self, x: Column, y: Column, radius: int) -> NDArray[np.bool_]:
        """Flag the positions within `radius` of a saturated pixel along both axes."""
        indexes = np.sort(self._list_pixels(x, y, radius)) if self._recorded is None else self._recorded
        if indexes.size == 0:
            return np.zeros(len(x), np.bool_)
        starts = (np.rint(y)[:, None] + np.arange(-radius, radius + 1)) * self._shape[1]
        first, end = (np.clip(np.rint(x) + dx, 0, self._shape[1])[:, None] for dx in (-radius, radius + 1))
        ranks = indexes.searchsorted(np.array([starts + first, starts + end], np.int64))
        return np.asarray((ranks[0] < ranks[1]).any(axis=1))
