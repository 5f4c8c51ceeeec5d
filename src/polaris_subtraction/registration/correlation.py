"""Finds the translation between two images of any shapes by cross-correlation."""

import math

import numpy as np

from polaris_relay.plugin.interface import Image, Pixels
from polaris_subtraction.background import flatten_image
from polaris_subtraction.gaussian_filter import GaussianFilter
from polaris_subtraction.neighborhoods import filter_median
from polaris_subtraction.registration.binning import bin_pixels

_MAX_SIDE_BINS = 1024
_TRANSFORM_STEP = 64
"""A multiple of this has only small prime factors, which keeps its Fourier transform fast."""
_BLUR_VARIANCE = 19.0
_CLIP_SIGMA = (2.0, 10.0)
"""Noise does not contribute, and a bright star counts no more than several faint ones."""


def _compute_significance(pixels: Pixels, factor: int) -> Pixels:
    bins = bin_pixels(pixels, factor)
    is_undefined = ~np.isfinite(bins)
    bins[is_undefined] = np.median(bins[~is_undefined]) if not is_undefined.all() else 0
    # Hot pixels do not move with the sky, so they would make a peak at no offset.
    bins = filter_median(bins)
    noise = max(float(flatten_image(bins, is_undefined)[0].min()), 1e-4 * float(bins.max()), 1e-30)
    return np.asarray(np.clip(bins / noise, *_CLIP_SIGMA) - _CLIP_SIGMA[0], np.float32)


def correlate_images(science: Image, reference: Image) -> complex:
    """Return science position minus reference position at the highest correlation, which may be chance."""
    lengths = science.pixels.shape + reference.pixels.shape
    factor = min(math.ceil(max(lengths) / _MAX_SIDE_BINS), *lengths)
    first, second = (_compute_significance(image.pixels, factor) for image in (science, reference))
    shape = [sum(pair) + -sum(pair) % _TRANSFORM_STEP for pair in zip(first.shape, second.shape, strict=True)]
    spectrum = np.fft.rfft2(first, shape, (0, 1)) * np.fft.rfft2(second, shape, (0, 1)).conj()
    correlation = np.fft.irfft2(spectrum, shape, (0, 1)).astype(np.float32)
    # The center of a cluster correlates at any small offset, so only the narrow part of a peak counts.
    blur = GaussianFilter(np.full(2, _BLUR_VARIANCE), np.zeros(2))
    correlation -= np.fft.ifftshift(blur.apply(np.fft.fftshift(correlation)))
    y, x = (
        int(index) if index < length else int(index) - period
        for index, length, period in zip(
            np.unravel_index(correlation.argmax(), shape), first.shape, shape, strict=True
        )
    )
    return complex(factor * x, factor * y)
