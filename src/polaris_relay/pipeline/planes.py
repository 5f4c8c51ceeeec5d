"""Tells from the pixels whether an unlabelled HDU is a mask or variance map of another, or shows other sky.

See journal/decisions/extension-selection.md.
"""

from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels

_SAMPLE_ROW_COUNT = 64
_MIN_NOISY_SHARE = 0.25
"""A sky image differs from the next pixel at least this often. A mask or a constant map does not."""
_MIN_DERIVED_CORRELATION = 0.5
_BIN_PIXELS = 4
_MAX_SAMPLE_SIDE = 2048
_SOURCE_SIGMA = 6.0
_COUNTERPART_SIGMA = 3.0


@dataclass(frozen=True)
class PixelSummary:
    noise_signs: NDArray[np.int8]
    """The sign of the step to the next pixel in some rows. A monotonic function keeps or flips it."""
    source_indexes: NDArray[np.intp]
    """Flat indexes of the bins that differ from their surroundings by _SOURCE_SIGMA."""
    has_counterpart: NDArray[np.bool_]
    """For each bin, whether it differs from its surroundings by _COUNTERPART_SIGMA."""

    @property
    def has_noise(self) -> bool:
        return bool(np.count_nonzero(self.noise_signs) > _MIN_NOISY_SHARE * self.noise_signs.size)


def summarize_pixels(pixels: Pixels) -> PixelSummary:
    signs = np.nan_to_num(np.sign(np.diff(pixels[:: max(len(pixels) // _SAMPLE_ROW_COUNT, 1)])))
    sample = pixels[:_MAX_SAMPLE_SIDE, :_MAX_SAMPLE_SIDE]
    height, width = (min(length, _BIN_PIXELS) for length in sample.shape)
    sample = sample[: len(sample) // height * height, : sample.shape[1] // width * width]
    rows = sample.reshape(-1, height, sample.shape[1]).sum(axis=1)
    bins = np.sum([rows[:, start::width] for start in range(width)], axis=0)
    is_finite = np.isfinite(bins)
    bins[~is_finite] = np.median(bins[is_finite]) if is_finite.any() else 0
    # The CCDs of one camera share their overscan columns and rows, which must not count as common sources.
    bins -= np.median(bins, axis=0)
    bins -= np.median(bins, axis=1, keepdims=True)
    surroundings = sliding_window_view(np.pad(bins, 2, "edge"), (5, 5)).reshape(bins.size, -1)
    deviations = np.abs(bins.ravel() - np.sort(surroundings)[:, 12])
    sigma = 1.4826 * np.median(deviations)
    return PixelSummary(
        signs.astype(np.int8),
        np.flatnonzero(deviations > _SOURCE_SIGMA * sigma),
        deviations > _COUNTERPART_SIGMA * sigma,
    )


def find_plane_evidence(plane: PixelSummary, image: PixelSummary) -> str | None:
    """Return why `plane` shows no other sky than `image`, which has the same shape, or None if it does."""
    if image.has_noise:
        if not plane.has_noise:
            return "has no noise"
        correlation = abs(int((plane.noise_signs * image.noise_signs).sum()))
        if correlation > _MIN_DERIVED_CORRELATION * np.count_nonzero(plane.noise_signs):
            return "repeats its noise"
    if plane.source_indexes.size == 0:
        return "shows no source" if image.source_indexes.size else None
    # The limit is halfway between the share of chance coincidences and 1.
    shared_share, chance_share = (
        image.has_counterpart[plane.source_indexes].mean(),
        image.has_counterpart.mean(),
    )
    return "repeats its sources" if 2 * shared_share > 1 + chance_share else None
