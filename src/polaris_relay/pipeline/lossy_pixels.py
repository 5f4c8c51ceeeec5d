"""Where lossy compression has left it unknown whether pixels are sky. Alerts there get LOSSY_PIXELS.

A decompressed file does not state its quantization step, so its padding differs from sky only by its noise,
which is uniform and lower. Such pixels are searched, unless they are far from the sky's level.
See journal/decisions/lossy-input.md.
"""

import copy
import itertools
import math
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

from polaris_relay.pipeline.morphology import Box, Mask, dilate_mask, label_components
from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop

_CELL_PIXELS = 4
_ALERT_RADIUS_CELLS = 2
_MAX_DITHER_SIGMA = 1.3
_QUIET_WINDOWS = ((4, 4, 0.55), (1, 32, 0.55), (32, 1, 0.55), (8, 8, _MAX_DITHER_SIGMA))
"""The height and width of a window, and a range of values in sigma that the sky never stays within there.

The default dither of fpack spans 0.25 sigma.
"""
_MAX_COARSE_SIGMA = 3.4
"""A step above the noise raises that noise, so no dither spans more than 3.46 sigma."""
_COARSE_WINDOW = (16, 16, _MAX_COARSE_SIGMA)
_DISC_OFFSETS = np.array(sorted(itertools.product(range(-8, 9), repeat=2), key=np.linalg.norm)[:225])
_DISC_CENTERS = np.array([(0, 0), (0, 6), (0, -6), (6, 0), (-6, 0), (3, 3), (3, -3), (-3, 3), (-3, -3)])
"""Padding too small for the windows is looked for in growing discs at these offsets from an alert."""
_MIN_DISC_PIXELS = 21
_MAX_LOG_CHANCE = math.log(1e-6)
"""That the values of a disc of sky span as little as they do."""
_RING_OFFSETS = np.array(
    [
        (dy, dx, round(math.hypot(dy, dx)), int(math.atan2(dy, dx) * 4 / math.pi + 8.5) % 8)
        for dy, dx in itertools.product(range(-11, 12), repeat=2)
        if math.hypot(dy, dx) < 11.5
    ]
)
"""The row, the column, the ring and the octant of the pixels around an alert."""
_PROBES = (np.argwhere(np.ones((24, 24))) + 0.5) / 24
_MAX_PROBE_SHARE = 0.035
"""If more of _PROBES pass for padding, some sky is quieter than measured, as in a nebula."""
_NOISE_FACTORS = 0.9 ** np.arange(40)
_MAX_COARSE_KURTOSIS = 2.1
"""Quieter sky stays within those ranges too, so each window must itself be uniform."""
_MAX_DITHER_KURTOSIS = 2.3
"""That of dither is 1.8. That of quiet sky, as beside a nebula, is 3."""
_POOL_PIXELS = 64
"""The side of the squares in which the majority of the windows decides whether they are uniform."""
_MIN_VOTE_COUNT = 8
"""Fewer quiet windows in an image, as of one small patch, cannot show that their noise is Gaussian."""
_CHUNK_PIXELS = 32
_MIN_SKY_DISTANCE_SIGMA = 5
_RUN_PIXELS = 8
_MIN_SOURCE_SIGMA = 5
_TAIL_SAMPLE_COUNT = 262_144
_MIN_TAIL_SAMPLE_COUNT = 16_384
_MAX_DITHERED_SKY_KURTOSIS = 2.93
"""Gaussian sky has 3, and 2.7 after dither with a step of 4 sigma."""
_SAMPLE_ROW_COUNT = 32
_SEGMENT_PIXELS = 128
_SKY_QUANTILE = 0.9
"""Of the noise of the sampled segments, most of which may be padding."""


@compile_loop
def _flag_quiet_windows(pixels: Pixels, height: int, width: int, max_range: float) -> Mask:
    """Divide `pixels` into windows, and return whether the values of each span less than `max_range`."""
    is_quiet = np.empty((pixels.shape[0] // height, pixels.shape[1] // width), np.bool_)
    for row in range(len(is_quiet)):
        top, flags = row * height, is_quiet[row]
        # Four pixels reject nearly every window of sky, in a loop without branches.
        first, second = pixels[top], pixels[top + min(height - 1, 1), width // 4 :]
        third, fourth = pixels[top + height // 2, width // 2 :], pixels[top + height - 1, width - 1 :]
        for index in range(len(flags)):
            left = np.uint64(index * width)
            a, b, c, d = first[left], second[left], third[left], fourth[left]
            flags[index] = max(max(a, b), max(c, d)) - min(min(a, b), min(c, d)) < max_range
        for column in np.flatnonzero(flags):
            low = high = first[column * width]
            for dy, dx in np.ndindex(height, width):
                value = pixels[top + dy, column * width + dx]
                low, high = min(low, value), max(high, value)
                if np.isnan(value) or not high - low < max_range:
                    flags[column] = False
                    break
    return is_quiet


@compile_loop
def _is_padding_disc(values: Pixels, noise: float) -> bool:
    """Return whether some prefix of `values` is too quiet for the sky, and is uniform or far quieter."""
    low, high, best_count, best_chance = values[0], values[0], 0, _MAX_LOG_CHANCE
    for count in range(1, len(values) + 1):
        value = values[count] if count < len(values) else np.float32(math.nan)
        if count >= _MIN_DISC_PIXELS and not low <= value <= high:
            if low == high:
                return bool(value > low)  # A plateau above all its neighbors is a saturated star.
            chance = math.log(count) + (count - 1) * math.log(math.erf((high - low) / (8**0.5 * noise)))
            if chance < best_chance:
                best_count, best_chance = count, chance
        if low < high and value in (low, high):  # Dither does not repeat a value, unlike a few counts.
            break
        low, high = min(low, value), max(high, value)
        if math.isnan(value) or not high - low < _MAX_COARSE_SIGMA * noise:
            break
    if best_count == 0 or np.ptp(values[:best_count]) < _MAX_DITHER_SIGMA * noise:
        return best_count > 0
    squares = (values[:best_count] - values[:best_count].astype(np.float64).mean()) ** 2
    return bool((squares**2).mean() < _MAX_DITHER_KURTOSIS * squares.mean() ** 2)


@compile_loop
def _flag_padding_discs(pixels: Pixels, positions: NDArray[np.intp], noise: float) -> Mask:
    """Return whether a disc at one of _DISC_CENTERS from each (row, column) is padding."""
    is_flagged, values = np.zeros(len(positions), np.bool_), np.empty(len(_DISC_OFFSETS), np.float32)
    for index, center in np.ndindex(len(positions), len(_DISC_CENTERS)):
        low, high, count = np.float32(math.inf), np.float32(-math.inf), 0
        while count < len(values) and not high - low > _MAX_COARSE_SIGMA * noise:
            y = positions[index, 0] + _DISC_CENTERS[center, 0] + _DISC_OFFSETS[count, 0]
            x = positions[index, 1] + _DISC_CENTERS[center, 1] + _DISC_OFFSETS[count, 1]
            is_inside = 0 <= y < pixels.shape[0] and 0 <= x < pixels.shape[1]
            values[count] = value = pixels[np.uint64(y), np.uint64(x)] if is_inside else np.float32(math.inf)
            low, high, count = min(low, value), max(high, value), count + 1
        is_flagged[index] |= count > _MIN_DISC_PIXELS and _is_padding_disc(values[:count], noise)
    return is_flagged


@compile_loop
def _flag_covered_stars(pixels: Pixels, positions: NDArray[np.intp], noise: float) -> Mask:
    """Return whether a ring around each (row, column) exceeds both its inside and its outside in 7 octants.

    That is the wing of a star whose core is padding, however coarse the dither is.
    """
    is_flagged, sums, counts = np.zeros(len(positions), np.bool_), np.empty((12, 8)), np.empty((12, 8))
    for index in range(len(positions)):
        sums[:], counts[:] = 0, 1e-9
        for offset in _RING_OFFSETS:
            y, x = positions[index, 0] + offset[0], positions[index, 1] + offset[1]
            if 0 <= y < pixels.shape[0] and 0 <= x < pixels.shape[1] and math.isfinite(pixels[y, x]):
                sums[offset[2], offset[3]] += pixels[y, x]
                counts[offset[2], offset[3]] += 1
        for ring in range(3, 8):
            inside, brighter_count = sums[: ring - 1].sum() / counts[: ring - 1].sum(), 0
            for octant in range(8):
                count = counts[ring, octant] + counts[ring + 1, octant]
                level = (sums[ring, octant] + sums[ring + 1, octant]) / count - noise / math.sqrt(count)
                outside = sums[ring + 3, octant] + sums[ring + 4, octant]
                outside /= counts[ring + 3, octant] + counts[ring + 4, octant]
                brighter_count += level > max(inside, outside)
            is_flagged[index] |= brighter_count >= 7
    return is_flagged


def _flag_small_padding(pixels: Pixels, positions: NDArray[np.intp], noise: float) -> Mask:
    is_flagged = _flag_padding_discs(pixels, positions, noise)
    if is_flagged.any():
        probes = (_PROBES * pixels.shape).astype(np.intp, order="C")
        for factor in _NOISE_FACTORS:
            probes = probes[_flag_padding_discs(pixels, probes, factor * noise)]
            if len(probes) <= _MAX_PROBE_SHARE * len(_PROBES):
                break
        is_flagged[is_flagged.copy()] = _flag_padding_discs(pixels, positions[is_flagged], factor * noise)
    return is_flagged


def _sample_rows(pixels: Pixels) -> Pixels:
    return pixels[:: max(len(pixels) // _SAMPLE_ROW_COUNT, 1)]


def _split_chunks(values: Pixels, size: int) -> Pixels:
    return values[: len(values) - len(values) % size].reshape(-1, size)


def _measure_sky_noise(pixels: Pixels) -> float:
    steps = np.abs(np.diff(_sample_rows(pixels)))
    segments = np.sort(_split_chunks(steps[np.isfinite(steps)], _SEGMENT_PIXELS))
    # The median difference of two Gaussian pixels is 0.95 sigma.
    medians = np.sort(segments[:, _SEGMENT_PIXELS // 2])
    return float(medians[round(_SKY_QUANTILE * (len(medians) - 1))]) if len(medians) else 0


@compile_loop
def _is_coarsely_dithered(pixels: Pixels, noise: float) -> bool:
    """Return whether the sky's noise has the short tails that uniform dither of over 3 sigma gives."""
    count, second, fourth = 0, 0.0, 0.0
    means, limit = np.empty(pixels.shape[1] // _RUN_PIXELS), (_MIN_SOURCE_SIGMA * noise) ** 2
    for row in range(0, len(pixels), max(pixels.size // _TAIL_SAMPLE_COUNT, 1)):
        line = pixels[row]
        for run in range(means.size):
            total = 0.0
            for index in range(_RUN_PIXELS):
                total += line[np.uint64(run * _RUN_PIXELS + index)]
            means[run] = total / _RUN_PIXELS
        for run in range(means.size - means.size % 8):
            darker_count = 0
            for other in range(run - run % 8, run - run % 8 + 8):
                darker_count += means[other] < means[run]
            if darker_count < 4 and math.isfinite(means[run]):  # The darker half has no wings of stars.
                squares = powers = 0.0
                for index in range(_RUN_PIXELS):
                    square = (line[np.uint64(run * _RUN_PIXELS + index)] - means[run]) ** 2
                    squares, powers = squares + square, powers + square * square
                if powers < limit * limit:
                    count, second, fourth = count + _RUN_PIXELS, second + squares, fourth + powers
    return count >= _MIN_TAIL_SAMPLE_COUNT and fourth * count < _MAX_DITHERED_SKY_KURTOSIS * second**2


def _measure_kurtosis(rows: Pixels) -> Pixels:
    """Return that of each of `rows`, or NaN for a constant one."""
    offsets = rows - rows[:, :1]
    offsets /= np.abs(offsets).max(axis=1, keepdims=True)
    squares = np.square(offsets - offsets.mean(axis=1, keepdims=True))
    return np.asarray(np.square(squares).mean(axis=1) / squares.mean(axis=1) ** 2)


def _take_windows(pixels: Pixels, is_taken: Mask, height: int, width: int) -> Pixels:
    """Return the pixels of each window for which `is_taken` is set, as one row."""
    (row_count, column_count), (rows, columns) = is_taken.shape, np.nonzero(is_taken)
    windows = pixels[: row_count * height, : column_count * width].reshape(row_count, height, -1, width)
    return windows[rows, :, columns].reshape(len(rows), -1)


def _flag_uniform_windows(pixels: Pixels, height: int, width: int, max_range: float) -> Mask:
    is_quiet = _flag_quiet_windows(pixels, height, width, max_range)
    # Equal values have no dither. They are the data's own, such as those of a saturated star.
    votes = np.nan_to_num(
        np.sign(_MAX_DITHER_KURTOSIS - _measure_kurtosis(_take_windows(pixels, is_quiet, height, width)))
    )
    rows, columns = np.nonzero(is_quiet)
    pools = rows * height // _POOL_PIXELS * pixels.shape[1] + columns * width // _POOL_PIXELS
    is_quiet[rows, columns] = (votes != 0) & (
        (np.bincount(pools, votes) > 0)[pools] | (len(votes) < _MIN_VOTE_COUNT)
    )
    return is_quiet


def _flag_dither(pixels: Pixels, noise: float, errors: Pixels | None, coarse_margin: int = 0) -> Mask:
    """Return the cells whose pixels may have been one value. `errors` are those of a known quantization.

    `coarse_margin` adds that many windows around each _COARSE_WINDOW, which cannot follow an edge.
    """
    cells = _create_cells(pixels.shape)
    for height, width, max_sigma in _QUIET_WINDOWS + (_COARSE_WINDOW,) * (errors is None):
        is_dither = _flag_quiet_windows(pixels, height, width, max_sigma * noise)
        if not is_dither.any():
            continue
        if max_sigma == _MAX_COARSE_SIGMA:
            kurtosis = _measure_kurtosis(_take_windows(pixels, is_dither, height, width))
            is_dither[is_dither.copy()] = kurtosis < _MAX_COARSE_KURTOSIS
            is_dither = dilate_mask(is_dither, coarse_margin)
        elif errors is None:
            # The same limit would select those windows of quiet sky that happen to look uniform.
            is_dither &= _flag_uniform_windows(pixels, height, width, 2 * max_sigma * noise)
        else:
            values, bounds = (_take_windows(array, is_dither, height, width) for array in (pixels, errors))
            is_dither[is_dither.copy()] = (values - bounds).max(axis=1) <= (values + bounds).min(axis=1)
        rows, columns = np.nonzero(is_dither)
        for dy, dx in itertools.product(range(0, height, _CELL_PIXELS), range(0, width, _CELL_PIXELS)):
            cells[(rows * height + dy) // _CELL_PIXELS, (columns * width + dx) // _CELL_PIXELS] = True
    return cells


def _mask_dither(pixels: Pixels, noise: float, cells: Mask) -> None:
    """Mask the dither that is connected to `cells`, if no sky is near its value."""
    is_seed = cells.repeat(_CELL_PIXELS, 0).repeat(_CELL_PIXELS, 1)[: len(pixels), : pixels.shape[1]]
    offsets = pixels - np.nanmedian(pixels[is_seed])
    # The step differs between tiles. The median distance of uniform values is a quarter of the step.
    max_offset = max(_MAX_DITHER_SIGMA * noise, 3 * float(np.nanmedian(np.abs(offsets[is_seed]))))
    is_near, sample = np.abs(offsets) < max_offset, _sample_rows(offsets)
    sky = sample[np.abs(sample) >= max_offset]
    if sky.size == 0 or abs(sky_offset := np.median(sky)) < _MIN_SKY_DISTANCE_SIGMA * noise:
        return
    # The coarsest dither makes the sky uniform too. The other pixels are then sources, which share no level.
    is_coarse = max_offset > _MAX_DITHER_SIGMA * noise
    if is_coarse and abs(sky_offset) < _MIN_SKY_DISTANCE_SIGMA * np.median(np.abs(sky - sky_offset)):
        return
    labels, _ = label_components(is_near)
    is_padding = (np.bincount(labels[is_seed & is_near], minlength=labels.max() + 2) > 0)[labels]
    # A bright plateau is a saturated star, unless it lines the border.
    if sky_offset < 0 and is_padding.sum() - is_padding[1:-1, 1:-1].sum() < min(pixels.shape) / 2:
        return
    chunks = _split_chunks(offsets[is_padding], _CHUNK_PIXELS)
    if chunks.size == 0 or not np.median(_measure_kurtosis(chunks)) < _MAX_DITHER_KURTOSIS:
        return
    pixels[is_padding] = np.nan


def _create_cells(shape: tuple[int, ...]) -> Mask:
    return np.zeros([-(-length // _CELL_PIXELS) for length in shape], np.bool_)


def compile_dither_test() -> None:
    _is_coarsely_dithered(np.zeros((1, 1), np.float32), 1.0)


class LossyRegions:
    """The doubtful pixels of one image, in cells of _CELL_PIXELS a side."""

    def __init__(self, pixels: Pixels, has_noise: Callable[[Pixels], bool]) -> None:
        """`has_noise` tells noise from the gradients of a simulated image, and is called only if needed.

        `flag_positions` reads `pixels`, which a pipeline may have overwritten by then.
        """
        self._cells = _create_cells(pixels.shape)
        self._pixels, self._has_noise = pixels, has_noise
        self._noise = 0.0

    def bind_pixels(self, pixels: Pixels) -> "LossyRegions":
        """Return these regions for `pixels`, which is a copy of their image."""
        regions = copy.copy(self)
        regions._pixels = pixels
        return regions

    def add_pixels(self, is_doubtful: Mask) -> None:
        rows, columns = np.nonzero(is_doubtful)
        self._cells[rows // _CELL_PIXELS, columns // _CELL_PIXELS] = True

    def add_boxes(self, boxes: Iterable[Box]) -> None:
        for box in boxes:
            top, bottom, left, right = (bound // _CELL_PIXELS for bound in box)
            self._cells[top : bottom + 1, left : right + 1] = True

    def __bool__(self) -> bool:
        return bool(self._cells.any())

    def add_dithered_regions(self, errors: Pixels | None, is_floating_point: bool) -> None:
        """Add the unmasked pixels that may be padding, and mask those that are. Integers have no dither."""
        pixels = self._pixels
        self._noise = noise = _measure_sky_noise(pixels)
        if not (noise and is_floating_point):
            return
        with np.errstate(all="ignore"):
            if (cells := _flag_dither(pixels, noise, errors)).any() and self._has_noise(pixels):
                if errors is None:
                    _mask_dither(pixels, noise, cells)
                    cells = _flag_dither(pixels, noise, errors, coarse_margin=1)
                self._cells |= cells

    def flag_vanished_stars(self, x: NDArray[np.float64], y: NDArray[np.float64]) -> Mask:
        """Return whether each position is as flat as padding, if coarse dither makes that resemble sky."""
        offsets = _DISC_OFFSETS[:_MIN_DISC_PIXELS]
        rows, columns = (
            (np.rint(values).astype(np.intp)[:, None] + offsets[:, axis]).clip(
                0, self._pixels.shape[axis] - 1
            )
            for axis, values in enumerate((y, x))
        )
        is_flat = np.ptp(self._pixels[rows, columns], axis=1) < _MAX_COARSE_SIGMA * self._noise
        if (
            is_flat.any()
            and _is_coarsely_dithered(self._pixels, self._noise)
            and self._has_noise(self._pixels)
        ):
            return np.asarray(is_flat)
        return np.zeros(len(x), np.bool_)

    def flag_positions(self, x: NDArray[np.float64], y: NDArray[np.float64], is_fainter: Mask) -> Mask:
        """Return whether each alert overlaps a doubtful pixel. `is_fainter` compares with the other image."""
        is_flagged = np.zeros(len(x), np.bool_)
        if len(x) and self._noise:
            positions = np.column_stack([y, x]).clip(0, self._pixels.shape).round().astype(np.intp)
            is_flagged = _flag_small_padding(self._pixels, positions, self._noise)
            # In the brighter image, such a ring is a defocused source.
            is_flagged[is_fainter] |= _flag_covered_stars(self._pixels, positions[is_fainter], self._noise)
            is_flagged &= is_flagged.any() and self._has_noise(self._pixels)
        if not (len(x) and self):
            return is_flagged
        rows, columns = (
            np.clip(values // _CELL_PIXELS, 0, length - 1).astype(np.intp)
            for values, length in zip((y, x), self._cells.shape, strict=True)
        )
        return is_flagged | np.asarray(dilate_mask(self._cells, _ALERT_RADIUS_CELLS)[rows, columns])
