"""Runs every compiled loop once, so that no job compiles one and forked workers share the machine code."""

from pathlib import Path

import cv2
import numpy as np

from polaris_relay.model.fits_header import Header
from polaris_relay.pipeline.builtin import detect_changes
from polaris_relay.pipeline.fits import rice
from polaris_relay.pipeline.plugin import Image

_SIDE_PIXELS = 128
_STAR_COUNT = 16


def load_compiled_code() -> None:
    cv2.setNumThreads(0)  # A process that forks must not start OpenCV's threads.
    heap = np.frombuffer(bytes(16), np.uint8)
    rice.decode_tiles(heap, np.array([[8, 0]]), 1, 32, 32, 0, np.empty(1, np.float32))
    # Irregular positions and a flipped reference with an undefined pixel take every path of the pipeline.
    indexes = np.arange(_STAR_COUNT)[:, None]
    rows, columns = (
        np.exp((np.arange(_SIDE_PIXELS) - 10 - centers % 107) ** 2 / -4)
        for centers in (7 * indexes, 19 * indexes**2)
    )
    stars = 1 + 100 * rows.T @ columns
    frames = np.array([stars, stars[::-1]], np.float32)
    frames[1, 0, 0] = np.nan
    science, reference = (Image(pixels, np.inf, Header({}), Path(), 0) for pixels in frames)
    with np.errstate(all="ignore"):
        detect_changes(science, reference, {})
