"""A separable filter that blurs, moves and scales an image in one pass."""

import cv2
import numpy as np
from numpy.typing import NDArray

from polaris_relay.pipeline.plugin import Pixels

MIN_KERNEL_RADIUS = 4
_KERNEL_RADIUS_SIGMA = 3.5
_MIN_SAMPLED_VARIANCE = 0.4
"""Below this, samples of a Gaussian no longer have its mean and variance."""


def _create_kernel(variance: float, shift: float) -> NDArray[np.float64]:
    radius = max(MIN_KERNEL_RADIUS, round(_KERNEL_RADIUS_SIGMA * variance**0.5))
    if variance >= _MIN_SAMPLED_VARIANCE:
        kernel = np.exp((np.arange(-radius, radius + 1) + shift) ** 2 / (-2 * variance))
        return np.asarray(kernel / kernel.sum())
    size = 2 * radius + 1
    frequencies = np.arange(radius + 1) * (2 * np.pi / size)
    return np.fft.irfft(np.exp(frequencies * (-0.5 * variance * frequencies + 1j * (shift - radius))), size)


class GaussianFilter:
    """`variance` and `shift` hold a value for x and one for y. A shift is at most 0.5 pixels."""

    def __init__(self, variance: NDArray[np.float64], shift: NDArray[np.float64], scale: float = 1.0) -> None:
        self._kernel_x = _create_kernel(variance[0], shift[0])
        self._kernel_y = _create_kernel(variance[1], shift[1]) * scale

    def apply(self, pixels: Pixels) -> Pixels:
        """Return the filtered image. Beyond its border, `pixels` is mirrored."""
        result = cv2.sepFilter2D(pixels, -1, self._kernel_x, self._kernel_y, borderType=cv2.BORDER_REFLECT)
        return np.asarray(result, np.float32)
