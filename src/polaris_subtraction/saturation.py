"""Records the few pixels of an image that can be saturated, so that the image itself can be overwritten."""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.pipeline.jit import compile_loop
from polaris_relay.pipeline.plugin import Image, Pixels
from polaris_subtraction.background import SkyLevel

Column = NDArray[np.float64]

_SEGMENT_PIXELS = 512


@compile_loop
def _list_bright_pixels(flat_pixels: Pixels, limit: np.float32) -> tuple[NDArray[np.int32], bool]:
    """Return the indexes of the finite pixels at or above `limit`, and whether any pixel is not finite."""
    indexes, count, has_undefined = np.empty(_SEGMENT_PIXELS, np.int32), 0, False
    for start in range(0, flat_pixels.size, _SEGMENT_PIXELS):
        segment, is_ordinary = flat_pixels[start : start + _SEGMENT_PIXELS], True
        for index in range(segment.size):  # No branch, so that the compiler vectorizes it.
            is_ordinary &= (segment[index] < limit) & (segment[index] > np.float32(-math.inf))
        if is_ordinary:
            continue
        if count + segment.size > indexes.size:
            indexes = np.concatenate((indexes, indexes))
        for index in range(segment.size):
            if not math.isfinite(segment[index]):
                has_undefined = True
            elif segment[index] >= limit:
                indexes[count] = start + index
                count += 1
    return indexes[:count], has_undefined


@compile_loop
def _measure_maxima(
    indexes: NDArray[np.int32], values: Pixels, width: int, x: Column, y: Column, radius: int
) -> NDArray[np.float64]:
    """Return the maximum of the listed pixels around each position, and the number of them that equal it."""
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
        self._width, self._saturation, self._sky = image.pixels.shape[1], image.saturation, sky
        flat_pixels, limit = image.pixels.ravel(), np.float32(min(sky.bright_level, image.saturation))
        self._indexes, self.has_undefined = _list_bright_pixels(flat_pixels, limit)
        self._values = flat_pixels[self._indexes]

    def flag_saturated(self, x: Column, y: Column, radius: int) -> NDArray[np.bool_]:
        """Flag the positions within `radius` of saturated pixels. A flat top is saturated at any value."""
        maxima, counts = _measure_maxima(self._indexes, self._values, self._width, x, y, radius)
        is_flat = (counts >= self._sky.min_plateau_pixels) & (maxima > self._sky.bright_level)
        return np.asarray(is_flat | (maxima >= self._saturation))
