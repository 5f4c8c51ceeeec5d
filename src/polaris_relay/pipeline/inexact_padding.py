"""Masks padding that lossy compression has changed by an error that the file does not state.

A decompressed file keeps its dither and loses its quantization step. Dither is uniform and uncorrelated,
which the noise of sky is not. HCOMPRESS with a scale also changes the padding's pixels near its edge.
See journal/bugs/subtraction/k239-padding-with-unknown-error.md.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from polaris_relay.pipeline.morphology import Mask, dilate_mask, erode_mask, label_components
from polaris_relay.plugin.interface import Pixels

_SEGMENT_PIXELS = 32
_BAND_COUNT = 8
_MIN_SEGMENT_COUNT = 12
_MAX_TESTED_SEGMENT_COUNT = 256
_MAX_VALUE_COUNT = 16
_SKY_PERCENTILE = 90
_MIN_SKY_RANGE_RATIO = 3
"""A segment of sky spans about 4 sigma, so this admits a quantization step of up to 1.3 sigma."""
_MAX_UNIFORM_DISTANCE = 0.1
"""The Kolmogorov-Smirnov statistic of `_is_dither`. That of Gaussian noise is 0.27."""
_MAX_CORRELATION = 0.2
_MAX_EXTENT_RATIO = 0.75
"""A segment's largest offset over the bound on its row's error."""
_SAMPLE_ROW_COUNT = 128
_MIN_SKY_DISTANCE_SIGMA = 4
_MAX_FRINGE_ERROR_SIGMA = 6
_MIN_FRINGE_EXCESS = 3
"""The share of pixels in the fringe's range beside a mask, over that share in the whole image."""
_MAX_FRINGE_BIAS_RATIO = 0.15
_MAX_FRINGE_RADIUS = 16
_EDGE_ERROR_FACTOR = 1.5
_MAX_GRADUAL_EDGE_SHARE = 0.25


def _list_bands(lines: Pixels) -> list[tuple[int, Pixels]]:
    """Return evenly spaced groups of `lines`, including both borders, each with its first index."""
    count = min(len(lines) // _SEGMENT_PIXELS, _BAND_COUNT)
    firsts = np.linspace(0, len(lines) - _SEGMENT_PIXELS, count).astype(int).tolist()
    return [(first, lines[first : first + _SEGMENT_PIXELS]) for first in firsts]


def _sample_segments(pixels: Pixels) -> tuple[Pixels, NDArray[np.int64]]:
    """Return parts of every row and column, one in each column of the result, and a flat index in each."""
    segments, starts, width = [], [], pixels.shape[1]
    for lines, step, line_step in ((pixels, width, 1), (pixels.T, 1, width)):
        for first, band in _list_bands(lines):
            segments.append(band)
            starts.append(first * step + np.arange(lines.shape[1]) * line_step)
    return np.hstack(segments), np.concatenate(starts)


def _is_dither(offsets: Pixels) -> bool:
    """Return whether each column of `offsets` is uniform around 0. Each tile has a step of its own."""
    ratios = offsets / np.abs(offsets).max(axis=0)
    ordered = np.sort(np.abs(ratios), axis=None)
    distance = np.abs(ordered - np.linspace(0, 1, ordered.size)).max()
    correlation = np.mean(ratios[1:] * ratios[:-1]) / np.mean(ratios**2)
    return bool(distance < _MAX_UNIFORM_DISTANCE and abs(correlation) < _MAX_CORRELATION)


def _bound_row_errors(pixels: Pixels, value: float, error: float, max_error: float) -> Pixels:
    """Return `error` for each row, or more for a row whose stars have coarsened its quantization."""
    errors, row_indexes = np.full(len(pixels), error, np.float32), np.arange(len(pixels))
    if not (bands := [band for _, band in _list_bands(pixels.T)]):
        return errors
    offsets = np.array(bands) - np.float32(value)
    extents = np.nan_to_num(np.abs(offsets).max(axis=1), nan=np.inf)
    offsets, extents = offsets[extents.argmin(axis=0), :, row_indexes], extents.min(axis=0)
    rows = np.flatnonzero((extents > _MAX_EXTENT_RATIO * error) & (extents < max_error))
    if rows.size and _is_dither(offsets[rows].T):
        errors[rows] = extents[rows] / _MAX_EXTENT_RATIO
    return errors


def find_dithered_values(pixels: Pixels) -> Iterator[tuple[float, Pixels, NDArray[np.int64]]]:
    """Yield each value that has only dither, each row's largest error, and flat indexes of its segments."""
    if max(pixels.shape) < _SEGMENT_PIXELS:
        return
    segments, starts = _sample_segments(pixels)
    lows, highs = segments.min(axis=0).astype(np.float64), segments.max(axis=0).astype(np.float64)
    is_pending = np.isfinite(lows) & np.isfinite(highs) & (highs > lows)
    if not is_pending.any():
        return
    lows[~is_pending] = highs[~is_pending] = np.nan
    ranges, centers = highs - lows, (highs + lows) / 2
    max_range = np.percentile(ranges[is_pending], _SKY_PERCENTILE) / _MIN_SKY_RANGE_RATIO
    for _ in range(_MAX_VALUE_COUNT):
        if not (is_pending & (ranges < max_range)).any():
            return
        indexes = np.where(is_pending, ranges, np.inf).argmin(axis=0, keepdims=True)
        # The quietest segment understates the typical range.
        for _ in range(3):
            value, error = float(np.median(centers[indexes])), float(np.median(ranges[indexes]))
            indexes = np.flatnonzero(is_pending & (lows >= value - error) & (highs <= value + error))
            if indexes.size == 0:
                return
        is_pending[indexes] = False
        if indexes.size < _MIN_SEGMENT_COUNT:
            continue
        tested = segments[:, indexes[:: indexes.size // _MAX_TESTED_SEGMENT_COUNT + 1]]
        if error >= max_range or not _is_dither(tested - np.float32(value)):
            return
        row_errors = _bound_row_errors(pixels, value, error, max_range)
        yield value, row_errors, np.random.default_rng(0).permutation(starts[indexes])


def _flag_range(pixels: Pixels, value: float, error: float) -> Mask:
    return (pixels >= value - error) & (pixels <= value + error)


def _find_fringe(pixels: Pixels, value: float, error: float, is_seed: Mask) -> Mask | None:
    """Return the pixels within `error` of `value` that are connected to `is_seed`, unless they may be sky."""
    labels, _ = label_components(_flag_range(pixels, value, error))
    fringe = np.isin(labels, np.unique(labels[is_seed]))
    # Sky that falls toward `value`, as under vignetting, has no step at the edge. An amplifier is wide.
    edge = pixels[dilate_mask(fringe, 1) & ~fringe & np.isfinite(pixels)]
    gradual_count = np.count_nonzero(_flag_range(edge, value, _EDGE_ERROR_FACTOR * error))
    is_sharp = gradual_count < _MAX_GRADUAL_EDGE_SHARE * edge.size
    return fringe if is_sharp and not erode_mask(fringe, _MAX_FRINGE_RADIUS).any() else None


def mask_padding_fringe(
    pixels: Pixels,
    fill_values: list[float],
    *,
    max_error_sigma: float = _MAX_FRINGE_ERROR_SIGMA,
) -> None:
    """Mask the narrow bands of pixels near one of `fill_values`, if that value is far from the sky."""
    if not fill_values:
        return
    rows = pixels[:: max(len(pixels) // _SAMPLE_ROW_COUNT, 1)]
    rows = np.where(np.isfinite(rows), rows, np.nan).astype(np.float64)
    if not ((differences := np.abs(np.diff(rows))) > 0).any():
        return
    sample, noise = rows[~np.isnan(rows)], np.median(differences[differences > 0])
    level = np.median(sample)
    for value in fill_values:
        if abs(level - value) < _MIN_SKY_DISTANCE_SIGMA * noise:
            continue
        error = float(min(abs(level - value) / 2, max_error_sigma * noise))
        is_in_range = _flag_range(pixels, value, error)
        is_adjacent = dilate_mask(np.isnan(pixels), 1) & np.isfinite(pixels)
        is_seed = is_in_range & is_adjacent
        chance_count = np.mean(np.abs(sample - value) <= error) * np.count_nonzero(is_adjacent)
        if np.count_nonzero(is_seed) <= _MIN_FRINGE_EXCESS * chance_count:
            continue
        fringe = _find_fringe(pixels, value, error, is_seed)
        # Compression errors scatter around the padding's value. Dim sky has a level of its own.
        if fringe is not None and abs(np.median(pixels[fringe]) - value) < _MAX_FRINGE_BIAS_RATIO * error:
            pixels[fringe] = np.nan
