"""Runs every compiled loop of this package once."""

from pathlib import Path

import numpy as np

from polaris_relay.plugin.interface import Header, Image
from polaris_subtraction.background import match_background
from polaris_subtraction.detection import detect_changes
from polaris_subtraction.local_noise import measure_image_noise

_SIDE_PIXELS = 128
_STAR_COUNT = 16


def compile_loops() -> None:
    # An equal reference, and a flipped one with an undefined pixel, call every loop of the pipeline.
    indexes = np.arange(_STAR_COUNT)[:, None]
    rows, columns = (
        np.exp((np.arange(_SIDE_PIXELS) - 10 - centers % 107) ** 2 / -4)
        for centers in (7 * indexes, 19 * indexes**2)
    )
    stars = 1 + 100 * rows.T @ columns
    for reference_pixels in stars[::-1], stars:
        frames = np.array([stars, reference_pixels], np.float32)
        if reference_pixels is not stars:
            frames[1, 0, 0] = np.nan
        science, reference = (Image(pixels, np.inf, Header({}), Path(), 0) for pixels in frames)
        with np.errstate(all="ignore"):
            detect_changes(science, reference, {})
    measure_image_noise(frames[0], np.ones((4, 1)), 1.0, 1.0)
    # The overlap with a reference that is shifted in x is a view whose rows are not contiguous.
    science_overlap, reference_overlap = np.ones((2, _SIDE_PIXELS, _SIDE_PIXELS), np.float32)[:, :, 1:]
    match_background(science_overlap, reference_overlap, 1.0)
