"""Measures the part of a science image in which the subtraction could report a new source."""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Image
from polaris_subtraction.difference import Difference
from polaris_subtraction.saturation import Column

_PROBES_PER_AXIS = 5
_MAX_LIMIT_RATIO = 20
"""A probe is insensitive if its detection limit is this multiple of that from the science image's noise."""
_MIN_SENSITIVE_SHARE = 0.25


class SensitivityProbes:
    """A grid of points on the science image. Create it before the subtraction fills undefined pixels."""

    def __init__(self, science: Image) -> None:
        rows, columns = (
            (2 * np.arange(_PROBES_PER_AXIS) + 1) * length // (2 * _PROBES_PER_AXIS)
            for length in science.pixels.shape
        )
        self._y, self._x = np.repeat(rows, len(columns)), np.tile(columns, len(rows))
        self._values = science.pixels[self._y, self._x]
        self._is_saturated = self._values >= science.saturation
        self._is_constant = bool(np.ptp(self._values) == 0 and np.ptp(science.pixels) == 0)

    def locate_probes(self, difference: Difference) -> tuple[Column, Column]:
        """Return x and y in `difference` of the unsaturated probes that are defined in both images."""
        x, y = self._x - int(difference.origin[0]), self._y - int(difference.origin[1])
        height, width = difference.score.shape
        is_usable: NDArray[np.bool_] = (x >= 0) & (x < width) & (y >= 0) & (y < height) & ~self._is_saturated
        if difference.is_undefined is not None:
            is_usable[is_usable] = ~difference.is_undefined[y[is_usable], x[is_usable]]
        return x[is_usable].astype(np.float64), y[is_usable].astype(np.float64)

    def describe_insensitivity(self, limits: Column, sky_limit: float) -> str | None:
        """Return why most of the image is not searched, or None. `limits` belong to `locate_probes`."""
        if self._is_constant:
            return f"no sensitivity: every pixel of the science image is {self._values[0]:g}"
        sensitive_count = (
            int(np.count_nonzero(limits <= _MAX_LIMIT_RATIO * sky_limit)) if sky_limit else len(limits)
        )
        if sensitive_count >= _MIN_SENSITIVE_SHARE * len(self._values):
            return None
        undefined_count, saturated_count = (
            int((~np.isfinite(self._values)).sum()),
            int(self._is_saturated.sum()),
        )
        counts = {
            "the science image is undefined": undefined_count,
            "the science image is saturated": saturated_count,
            "the reference does not cover the image": len(self._values)
            - len(limits)
            - undefined_count
            - saturated_count,
            f"the difference is over {_MAX_LIMIT_RATIO} times as noisy as the science image": len(limits)
            - sensitive_count,
        }
        cause = max(counts, key=counts.__getitem__)
        return f"no sensitivity in about {1 - sensitive_count / len(self._values):.0%} of the image: {cause}"
