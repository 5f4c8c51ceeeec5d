"""K1054: the stars under a cloud can widen the subtraction's tolerance so much that they get no alerts."""

import numpy as np
import pytest
from astropy.io import fits

from tests.pipeline.frames import TANGENT_WCS, process_files, render_gaussians, write_pair

SIDE = 384


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("transparency", [1.0, 0.2])
def test_cloud_over_stars_without_alerts_is_not_searched(tmp_path, seed, transparency):
    stars = np.random.default_rng(1).uniform((20, 20, 5e3), (SIDE - 20, SIDE - 20, 6e4), (80, 3))
    sky, (y, x) = render_gaussians(SIDE, stars, 1.6), np.mgrid[:SIDE, :SIDE]
    clouded = sky * np.where(np.hypot(x - 160, y - 170) < 80, transparency, 1)
    science, reference = (
        (pixels + np.random.default_rng(offset + seed).normal(1000, 10, sky.shape)).astype(np.float32)
        for pixels, offset in ((clouded, 10), (sky, 20))
    )
    reply = process_files(*write_pair(tmp_path, science, reference, fits.Header(TANGENT_WCS)))
    assert bool(reply.result.footprints[0].unsearched_areas) == (transparency < 1)
