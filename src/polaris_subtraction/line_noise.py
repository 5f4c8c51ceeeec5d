"""The noise of the single rows and columns that a faint peak overlaps, such as a flickering column.

It comes from fourth differences along each line, which stars barely affect.
See journal/bugs/subtraction/k204-narrow-noisy-region.md.
"""

import math

import numpy as np

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.saturation import Column

_STENCIL = np.array([1, -4, 6, -4, 1]) / math.sqrt(70)
"""It keeps the deviation of independent pixels."""
_SCREEN_SAMPLE_COUNT = 48
_SCREEN_SIGMA = 1.5
_MIN_SCREEN_COUNT = 10
"""Of the samples, 6 exceed _SCREEN_SIGMA at the sky's noise, and 12 if the central line has twice that."""
_SAMPLE_COUNT = 160
_LINE_RADIUS = 12
"""The median of this many lines on each side is the noise without the strip."""
_MIN_VARIANCE_RATIO = 1.3**2
"""The weighted noise of ordinary lines has an error of about 8%."""


@compile_loop
def _sample_line(pixels: Pixels, line: int, center: int, is_row: bool, samples: Pixels) -> None:
    """Fill `samples` with the absolute differences around `center`, with 0 at undefined pixels."""
    height, width = pixels.shape
    count, line = (width if is_row else height) - 4, min(max(line, 0), (height if is_row else width) - 1)
    start = max(min(center - samples.size // 2, count - samples.size), 0)
    for index in range(samples.size):
        first, value = start + index if start + index < count else index % count, 0.0
        for tap in range(5):
            value += _STENCIL[tap] * (pixels[line, first + tap] if is_row else pixels[first + tap, line])
        samples[index] = abs(value) if abs(value) < math.inf else 0


@compile_loop
def _measure_line(
    pixels: Pixels, line: int, center: int, is_row: bool, samples: Pixels, noise: float
) -> float:
    """Return the variance of a line over that of pixels with `noise`. `samples` is overwritten."""
    _sample_line(pixels, line, center, is_row, samples)
    return float(1.4826 * np.median(samples) / noise) ** 2


@compile_loop
def measure_line_variances(pixels: Pixels, noise: float, x: Column, y: Column, variance: float) -> Column:
    """Return the variance that noisy lines add at each position, over that of pixels with `noise`.

    `variance` is that of the image's Gaussian filter.
    """
    excesses, reach = np.zeros(x.size), min(round(1.5 * math.sqrt(variance)), _LINE_RADIUS)
    screen, samples = np.empty(_SCREEN_SAMPLE_COUNT, np.float32), np.empty(_SAMPLE_COUNT, np.float32)
    variances, limit = np.empty(2 * _LINE_RADIUS + 1), _SCREEN_SIGMA * noise
    weights, central_rows = np.empty(variances.size), range(_LINE_RADIUS - reach, _LINE_RADIUS + reach + 1)
    for index in range(x.size if min(pixels.shape) > 4 and noise > 0 else 0):
        for is_row in (False, True):
            across, along = (y[index], round(x[index])) if is_row else (x[index], round(y[index]))
            line = round(across)
            for row in range(weights.size):
                weights[row] = math.exp(-((line + row - _LINE_RADIUS - across) ** 2) / variance)
            total = weight_sum = 0.0
            for row in central_rows:
                _sample_line(pixels, line + row - _LINE_RADIUS, along, is_row, screen)
                count = 0
                for value in screen:
                    count += int(value > limit)
                total, weight_sum = total + weights[row] * count, weight_sum + weights[row]
            if total < _MIN_SCREEN_COUNT * weight_sum:
                continue
            total = 0.0
            for row in central_rows:
                variances[row] = _measure_line(
                    pixels, line + row - _LINE_RADIUS, along, is_row, samples, noise
                )
                total += weights[row] * variances[row]
            if total < _MIN_VARIANCE_RATIO * weight_sum:
                continue
            for row in range(variances.size):
                if row not in central_rows:
                    variances[row] = _measure_line(
                        pixels, line + row - _LINE_RADIUS, along, is_row, samples, noise
                    )
            baseline = max(float(np.median(variances)), 1.0)
            # Among crowded stars, which raise the baseline, the lines scatter more.
            if total > _MIN_VARIANCE_RATIO * baseline**2 * weight_sum:
                excesses[index] += total / weight_sum - baseline
    return excesses
