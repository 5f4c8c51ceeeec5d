"""Finds saturated pixels near given positions, also after the image has been overwritten."""

import math
from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Image, Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import SkyLevel

Column = NDArray[np.float64]

_SEGMENT_PIXELS = 512


@compile_loop
def _list_bright_pixels(flat_pixels: Pixels, limit: np.float32) -> NDArray[np.int32]:
    """Return the indexes of the finite pixels at or above `limit`."""
    indexes, count = np.empty(_SEGMENT_PIXELS, np.int32), 0
    for start in range(0, flat_pixels.size, _SEGMENT_PIXELS):
        segment, has_bright = flat_pixels[start : start + _SEGMENT_PIXELS], False
        for index in range(segment.size):  # No branch, so that the compiler vectorizes it.
            has_bright |= segment[index] >= limit
        if not has_bright:
            continue
        if count + segment.size > indexes.size:
            indexes = np.concatenate((indexes, indexes))
        for index in range(segment.size):
            if limit <= segment[index] < math.inf:
                indexes[count] = start + index
                count += 1
    return indexes[:count]


@compile_loop
def _measure_maxima(pixels: Pixels, x: Column, y: Column, radius: int) -> NDArray[np.float64]:
    """Return the maximum of the finite `pixels` around each position, and the number that equal it."""
    results, (height, width) = np.empty((2, x.size)), pixels.shape
    for position in range(x.size):
        center_x, center_y, maximum, count = round(x[position]), round(y[position]), np.float32(-math.inf), 0
        for row in range(max(center_y - radius, 0), min(center_y + radius + 1, height)):
            for column in range(max(center_x - radius, 0), min(center_x + radius + 1, width)):
                value = pixels[row, np.uint64(column)]
                if maximum <= value < math.inf:
                    maximum, count = value, count + 1 if value == maximum else 1
        results[0, position], results[1, position] = maximum, count
    return results


@compile_loop
def _measure_listed_maxima(
    indexes: NDArray[np.int32], values: Pixels, width: int, x: Column, y: Column, radius: int
) -> NDArray[np.float64]:
    """Like `_measure_maxima`, for an image of which only the pixels at the flat `indexes` are known."""
    results = np.empty((2, x.size))
    for position in range(x.size):
        center_x, center_y, maximum, count = round(x[position]), round(y[position]), -math.inf, 0
        index = np.searchsorted(indexes, (center_y - radius) * width)
        for row in range(center_y - radius, center_y + radius + 1):
            start, stop = (
                row * width + max(center_x - radius, 0),
                row * width + min(center_x + radius + 1, width),
            )
            if index < indexes.size and indexes[index] < start:
                index += np.searchsorted(indexes[index : index + 2 * width], start)
            while index < indexes.size and indexes[index] < stop:
                if values[index] >= maximum:
                    maximum, count = values[index], count + 1 if values[index] == maximum else 1
                index += 1
        results[0, position], results[1, position] = maximum, count
    return results


class BrightPixels:
    def __init__(self, image: Image, sky: SkyLevel) -> None:
        self._pixels, self._saturation, self._sky = image.pixels, image.saturation, sky
        self._find_maxima: Callable[..., NDArray[np.float64]] = partial(_measure_maxima, image.pixels)
        self._is_recorded = False

    def record_pixels(self) -> None:
        """Call this before the image is overwritten. It lists the few pixels that can be saturated."""
        if not self._is_recorded:
            flat_pixels, limit = (
                self._pixels.ravel(),
                np.float32(min(self._sky.bright_level, self._saturation)),
            )
            indexes, width = _list_bright_pixels(flat_pixels, limit), self._pixels.shape[1]
            self._find_maxima = partial(_measure_listed_maxima, indexes, flat_pixels[indexes], width)
            self._is_recorded = True

    def flag_saturated(self, x: Column, y: Column, radius: int) -> NDArray[np.bool_]:
        """Flag the positions within `radius` of saturated pixels. A flat top is saturated at any value."""
        maxima, counts = self._find_maxima(x, y, radius)
        is_flat = (counts >= self._sky.min_plateau_pixels) & (maxima > self._sky.bright_level)
        return np.asarray(is_flat | (maxima >= self._saturation))
