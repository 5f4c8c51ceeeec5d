"""Filters over the 3 x 3 pixels around each pixel. The border pixels repeat, and no pixel may be NaN."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop


@compile_loop
def _select_median(first: np.float32, second: np.float32, third: np.float32) -> np.float32:
    return max(min(first, second), min(max(first, second), third))


@compile_loop
def filter_median(pixels: Pixels) -> Pixels:
    height, width = pixels.shape
    result, columns = np.empty_like(pixels), np.empty((3, width + 2), np.float32)
    lows, middles, highs = columns[0], columns[1], columns[2]
    for row in range(height):
        above, center, below = pixels[max(row - 1, 0)], pixels[row], pixels[min(row + 1, height - 1)]
        for x in range(width):
            values = above[x], center[x], below[x]
            lows[x + 1], middles[x + 1], highs[x + 1] = min(values), _select_median(*values), max(values)
        for line in columns:
            line[0], line[-1] = line[1], line[-2]
        for x in range(width):
            result[row, x] = _select_median(
                max(lows[x], lows[x + 1], lows[x + 2]),
                _select_median(middles[x], middles[x + 1], middles[x + 2]),
                min(highs[x], highs[x + 1], highs[x + 2]),
            )
    return result


def filter_maximum(values: NDArray[Any]) -> NDArray[Any]:
    for _ in range(2):
        result = values.copy("K")
        np.maximum(result[1:], values[:-1], out=result[1:])
        np.maximum(result[:-1], values[1:], out=result[:-1])
        values = result.T
    return values
