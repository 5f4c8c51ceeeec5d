"""After coarse lossy compression, padding is masked, sky is searched, and an ambiguous region is named."""

import numpy as np
import pytest
from astropy.io import fits

from tests.pipeline.frames import (
    SIDE,
    TRANSIENT,
    assert_detections_match,
    get_detections,
    process_files,
    render_gaussians,
    write_pair,
)
from tests.pipeline.test_masks import PADDED_REGIONS, STARS, X

NO_DITHER, DITHER = -1, 1
QUIET_AMPLIFIER_NOISE = np.where(X < 120, 1, 30)


def create_frames(stars, noise):
    return [
        np.random.default_rng(seed).normal(200 + render_gaussians(SIDE, sources), noise).astype("f4")
        for seed, sources in enumerate(([*stars, TRANSIENT], stars))
    ]


def process_with_compression(directory, frames, frame_index, step, method):
    """Return the detections and the warnings about compression, with one of `frames` quantized by `step`."""
    paths = write_pair(directory, *frames)
    hdu = fits.CompImageHDU(frames[frame_index], quantize_level=-step, quantize_method=method, dither_seed=5)
    hdu.writeto(paths[frame_index], overwrite=True)
    reply = process_files(*paths)
    return get_detections(reply), [item.reason for item in reply.result.problems if "lossy" in item.reason]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K95")
@pytest.mark.parametrize("frame_index", [0, 1])
@pytest.mark.parametrize("step", [30, 60])
@pytest.mark.parametrize("region", [X < 70, (X > 170) & (X < 182), PADDED_REGIONS["rotated corners"]])
def test_dithered_padding_at_the_sky_level_gives_no_alert(tmp_path, region, step, frame_index):
    frames = create_frames(STARS, 15)
    frames[frame_index][region] = 200.3
    detections, warnings = process_with_compression(tmp_path, frames, frame_index, step, DITHER)
    assert_detections_match(detections, [TRANSIENT])
    assert warnings == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K178")
@pytest.mark.parametrize(("method", "warning_count"), [(DITHER, 0), (NO_DITHER, 1)])
def test_transient_on_a_quiet_amplifier_of_the_reference_is_reported(tmp_path, method, warning_count):
    frames = create_frames(STARS, QUIET_AMPLIFIER_NOISE)
    detections, warnings = process_with_compression(tmp_path, frames, 1, 25, method)
    assert_detections_match(detections, [TRANSIENT])
    assert ["searched as sky" in warning for warning in warnings] == [True] * warning_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K178")
def test_region_without_noise_or_sources_is_named(tmp_path):
    frames = create_frames(STARS[STARS[:, 0] > 140], QUIET_AMPLIFIER_NOISE)
    _, warnings = process_with_compression(tmp_path, frames, 1, 25, NO_DITHER)
    assert len(warnings) == 1
    assert warnings[0].startswith("reference file reference.fits: no sensitivity in x=0..12")
