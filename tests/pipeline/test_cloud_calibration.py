"""The calibrated flux of a single alert under uneven cloud, or with a nominal zero point (K451)."""

import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.model.alert_values import get_column
from tests.pipeline.frames import SIDE, create_stars, observe_sources, process_files, write_pair

SOURCE = (230.3, 100.6, 1e5)
ZERO_POINT = 27.0


@pytest.mark.parametrize(
    ("left", "right", "is_nominal"), [(1.0, 0.5, False), (1.0, 0.82, False), (0.92, 0.92, True)]
)
def test_calibrated_flux_follows_the_transparency(tmp_path, left, right, is_nominal):
    stars = create_stars(1, 80)
    stars = stars[np.hypot(*(stars[:, :2] - SOURCE[:2]).T) > 15]
    sources = np.array([*stars, SOURCE])
    sources[:, 2] *= left + (right - left) * sources[:, 0] / SIDE
    images = observe_sources(sources, 1), observe_sources(stars, 2)
    paths = write_pair(tmp_path, *images, {"MAGZP": ZERO_POINT})
    if not is_nominal:
        fits.setval(paths[0], "MAGZP", value=ZERO_POINT + 2.5 * np.log10((left + right) / 2))
    (flux,) = get_column(process_files(*paths).result, "calibratedFlux")
    assert flux == pytest.approx(SOURCE[2] * 10 ** (0.4 * (31.4 - ZERO_POINT)), rel=0.025)
