"""Alerts and errors where the flux scale varies faster than a polynomial (K460)."""

import numpy as np
import pytest
from scipy import ndimage

from polaris_relay.plugin.interface import AlertFlag
from tests.pipeline.moffat_frames import GAIN, SIDE, add_noise, draw_stars, render_sources
from tests.pipeline.test_variance_model import detect_in_pixels

ROWS, COLUMNS = np.indices((SIDE, SIDE))
NEW_SOURCES = [(50 + 70 * index, 150, 3e4) for index in range(5)]


def detect_with_scale(rng, stars, changes, scale):
    """Return the detections, and the index of each change's detection."""
    science = add_noise(rng, scale * render_sources(stars + changes))
    detections = detect_in_pixels(science, add_noise(rng, render_sources(stars), 4), GAIN)
    distances = np.array([np.hypot(detections.x - x, detections.y - y) for x, y, _ in changes])
    assert (distances.min(axis=1) < 3).all()
    return detections, distances.argmin(axis=1)


def draw_isolated_stars(rng):
    return [star for star in draw_stars(rng, 100, 5000) if abs(star[1] - 150) > 12]


@pytest.mark.parametrize("first_row", [0, SIDE // 2], ids=["half", "quadrant"])
def test_alerts_on_constant_stars_behind_a_gain_step_are_flagged(first_row):
    false_count, scale = 0, 1 + 0.1 * ((SIDE // 2 <= COLUMNS) & (first_row <= ROWS))
    for seed in range(10):
        rng = np.random.default_rng(seed)
        detections, indexes = detect_with_scale(rng, draw_isolated_stars(rng), NEW_SOURCES, scale)
        assert not detections.flags[indexes].any()
        false_count += np.count_nonzero(detections.flags == 0) - len(indexes)
    assert false_count <= 2  # A star on the boundary has a residual that no neighbor shares.


def test_error_of_the_flux_scale_covers_patchy_cloud():
    pulls = []
    for seed in range(10):
        rng = np.random.default_rng(seed)
        field = ndimage.gaussian_filter(rng.normal(size=(SIDE, SIDE)), 30, mode="wrap")
        scale = np.exp(0.12 * field / field.std())
        detections, indexes = detect_with_scale(rng, draw_isolated_stars(rng), NEW_SOURCES, scale)
        residuals = np.log([scale[y, x] for x, y, _ in NEW_SOURCES] / detections.flux_scale[indexes])
        pulls += list(residuals / detections.flux_scale_error[indexes])
    assert 0.6 < np.sqrt(np.mean(np.square(pulls))) < 1.5


@pytest.mark.parametrize("are_adjacent", [False, True])
def test_many_variable_stars_do_not_raise_the_threshold(are_adjacent):
    """Adjacent stars that have all faded give the pixels of a cloud."""
    rng = np.random.default_rng(0)
    stars = [(40 + 60 * column, 40 + 60 * row, 1e5) for row in range(6) for column in range(6)]
    variables = (
        stars[:9] if are_adjacent else [star for star in stars if star[0] % 120 == star[1] % 120 == 40]
    )
    changes = [(x, y, -flux * rng.uniform(0.3, 0.8)) for x, y, flux in variables]
    detections, _ = detect_with_scale(rng, stars, changes, 1.0)
    assert list(detections.flags) == [AlertFlag.SCALE_UNMEASURED * are_adjacent] * 9
