"""The noise around a faint peak, which shows a noisy region that is narrower than a cell of the noise map.

It comes from the second difference along y of the second differences along x, which sources barely affect.
See journal/bugs/subtraction/k204-narrow-noisy-region.md.
"""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import SkyLevel, compute_median
from polaris_subtraction.difference import Difference
from polaris_subtraction.line_noise import measure_line_variances
from polaris_subtraction.matching import Match
from polaris_subtraction.samples import get_window
from polaris_subtraction.saturation import Column

_SQUARE, _STRIP = np.mgrid[-7:8, -7:8].reshape(2, -1), np.mgrid[-1:2, -37:38].reshape(2, -1)
_WINDOWS = np.array(
    [_SQUARE, *_SQUARE + np.reshape([-5, 0, 5, 0, 0, -5, 0, 5], (4, 2, 1)), _STRIP, _STRIP[::-1]]
)
"""Offsets in x and y. A peak at the edge of a noisy region or in a strip has one window mostly inside it."""
_FIRST_WINDOWS = _WINDOWS[:1, :, ::2].copy()
_MIN_NOISE_RATIO = 1.5
"""One window's estimate has an error of 12%."""
_MIN_LINE_NOISE_RATIO = 1.1
"""A smaller excess, as beside the photon noise of a bright star, does not count."""
_MAX_TESTED_SNR = 60


@compile_loop
def _sample_curvatures(pixels: Pixels, x: Column, y: Column, windows: NDArray[np.int64]) -> Pixels:
    """Return the samples of each window at each position. They are 0 at undefined pixels."""
    (height, width), samples = pixels.shape, np.zeros((x.size, len(windows), windows.shape[2]), np.float32)
    for index in range(x.size if min(height, width) > 2 else 0):
        left, top = int(x[index] + 0.5) - 1, int(y[index] + 0.5) - 1
        for window in range(len(windows)):
            for sample in range(windows.shape[2]):
                # Unsigned indexes need no check for a negative value.
                column = np.uint64(min(max(left + windows[window, 0, sample], 0), width - 3))
                row, total = min(max(top + windows[window, 1, sample], 0), height - 3), 0.0
                for dy in range(3):
                    line = np.uint64(row + dy)
                    sides = pixels[line, column] + pixels[line, column + np.uint64(2)]
                    total += (sides - 2.0 * pixels[line, column + np.uint64(1)]) * (-2 if dy == 1 else 1)
                samples[index, window, sample] = abs(total) if total == total else 0
    return samples


def measure_noise_ratios(pixels: Pixels, sky: SkyLevel, x: Column, y: Column, snrs: Column) -> Column:
    """Return the noise around each peak over that of `sky`, or 1 unless it is significantly higher."""
    ratios, median_curvature = np.ones(x.size), max(sky.threshold_noise, 1e-30) * 6 / 1.4826
    tested = np.flatnonzero((snrs > 0) & (snrs < _MAX_TESTED_SNR))
    for rows in (tested[start : start + 4096] for start in range(0, len(tested), 4096)):  # Bounds the memory.
        for windows, limit in ((_FIRST_WINDOWS, _MIN_NOISE_RATIO**0.5), (_WINDOWS, _MIN_NOISE_RATIO)):
            values = compute_median(_sample_curvatures(pixels, x[rows], y[rows], windows)).max(axis=1)
            rows, values = rows[is_higher := values > limit * median_curvature], values[is_higher]
            if len(rows) == 0:
                break
        ratios[rows] = values / median_curvature
    return ratios


def measure_local_noise(
    difference: Difference, match: Match, points: Column, noise: Column, lowest: float
) -> Column:
    """Return the noise of the peaks (x, y, score), or 0 unless above `noise`. The sky's is `lowest`."""
    x, y, scores = points
    images = (difference.science, match.science_sky), (difference.reference, match.reference_sky)
    ratios = [measure_noise_ratios(pixels, sky, x, y, np.abs(scores) / noise) for pixels, sky in images]
    raised = lowest * np.sqrt(difference.noise_shares @ np.square(ratios))
    raised[raised < 1.01 * noise] = 0
    # In the unfiltered images, crowded stars pass for noise, so the score must scatter too.
    for index in np.flatnonzero(raised):
        nearby = np.sort(np.abs(get_window(difference.score, x[index], y[index], 10)), None)
        raised[index] *= nearby[len(nearby) * 4 // 5] ** 2 > raised[index] * noise[index]
    rows, excesses = (
        np.flatnonzero((scores != 0) & (np.abs(scores) < _MAX_TESTED_SNR * noise)),
        np.zeros(x.size),
    )
    for (pixels, sky), share, variance in zip(
        images, difference.noise_shares, difference.filter_variances, strict=True
    ):
        excesses[rows] += share * measure_line_variances(
            pixels, sky.threshold_noise, x[rows], y[rows], variance
        )
    line_noise = np.sqrt(noise**2 + lowest**2 * excesses)
    return np.asarray(np.maximum(raised, line_noise * (line_noise > _MIN_LINE_NOISE_RATIO * noise)))
