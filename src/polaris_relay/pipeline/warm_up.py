"""Runs every compiled loop once, so that no job compiles one and forked workers share the machine code."""

from pathlib import Path

import numpy as np

from polaris_relay.pipeline.builtin import compile_loops
from polaris_relay.pipeline.fits import rice
from polaris_relay.pipeline.fits.exposure_time import load_leap_seconds
from polaris_relay.pipeline.lossy_pixels import compile_dither_test
from polaris_relay.pipeline.masks import mask_non_sky_pixels
from polaris_relay.pipeline.morphology import label_components
from polaris_relay.plugin.interface import Header, Image


def load_compiled_code() -> None:
    heap = np.frombuffer(bytes(16), np.uint8)
    rice.decode_tiles(heap, np.array([[8, 0]]), 1, 32, 32, 0, np.empty(1, np.float32), np.empty(1, np.bool_))
    padded_noise = np.sin(np.arange(1024, dtype=np.float32) ** 2).reshape(32, 32)
    padded_noise[0] = 0
    doubts = mask_non_sky_pixels(Image(padded_noise, np.inf, Header({}), Path(), 0))
    doubts.lossy_regions.flag_positions(np.ones(2), np.ones(2), np.ones(2, np.bool_))
    compile_dither_test()
    label_components(np.isnan(padded_noise))
    load_leap_seconds()
    compile_loops()
