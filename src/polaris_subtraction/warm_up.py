"""Runs every compiled loop of this package once."""

from pathlib import Path

import numpy as np

from polaris_relay.plugin.interface import Header, Image
from polaris_subtraction.background import SkyLevel
from polaris_subtraction.clouds import find_cell_peaks
from polaris_subtraction.detection import detect_changes
from polaris_subtraction.local_noise import measure_noise_ratios
from polaris_subtraction.refinement import subtract_stencil
from polaris_subtraction.samples import get_window

_SIDE_PIXELS = 128
_STAR_COUNT = 16


def compile_loops() -> None:
    # These references call nearly every loop. The rows of either image's overlap may not be contiguous.
    indexes = np.arange(_STAR_COUNT)[:, None]
    rows, columns = (
        np.exp((np.arange(_SIDE_PIXELS) - 10 - centers % 107) ** 2 / -4)
        for centers in (7 * indexes, 19 * indexes**2)
    )
    stars = 1 + 100 * rows.T @ columns + np.sin(np.arange(_SIDE_PIXELS**2) ** 2).reshape(_SIDE_PIXELS, -1)
    for science_pixels, reference_pixels in (
        (stars, stars[::-1]),
        (stars, np.roll(stars, 1, axis=1)),
        (stars, stars[:, :-1]),
        (stars[:, :-1], stars),
    ):
        frames = [pixels.astype(np.float32, "C") for pixels in (science_pixels, reference_pixels)]
        frames[0][60:63, 60:63], frames[1][5, 5] = 1000 + stars[60:63, 60:63], np.nan
        science, reference = (Image(pixels, np.inf, Header({}), Path(), 0) for pixels in frames)
        detect_changes(science, reference, {})
    subtract_stencil(frames[0], frames[1], (np.float32(0),) * 9, np.zeros(2), 1, np.zeros((3, 3)))
    for pixels in frames[0], frames[0][:, 1:]:
        measure_noise_ratios(pixels, SkyLevel(0, 1), *np.ones((3, 1)))
    find_cell_peaks(frames[0])
    get_window(frames[0], 0.0, 0.0, 1)
