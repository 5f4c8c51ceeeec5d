"""The errors, flags, reference sources and limit of `builtin-1`. benchmarks/subtraction_rates.py has more."""

import math
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.plugin.interface import AlertFlag, Header, Image
from polaris_subtraction import detect_changes
from tests.pipeline.frames import SIDE, TRANSIENT, create_stars, observe_sources, render_gaussians
from tests.pipeline.test_difficult_stars import X, add_noise, render_rings

STARS = create_stars(1)


def detect_in_pixels(science, reference, gain=None):
    images = (
        Image(np.array(item, "f4"), math.inf, Header({}), Path(), 0, gain=gain)
        for item in (science, reference)
    )
    return detect_changes(*images, {})


@pytest.mark.slow
def test_rates_on_a_sample_of_each_kind_of_field():
    """The benchmark exits with status 1 if the whole interval of a rate misses its target."""
    options = ["--fields=40", "--first-seed=0", "--workers=1", "--small-sample"]
    command = [sys.executable, "benchmarks/subtraction_rates.py", *options]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    result = subprocess.run(
        command, cwd=Path(__file__).parents[2], env=environment, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize(("gain", "stated_gain"), [(0.1, 0.1), (0.1, None), (4, 4), (4, None), (4, 0.004)])
def test_error_includes_the_photons_of_a_source_without_a_sky_level(gain, stated_gain):
    source = (*TRANSIENT[:2], 1500)
    frames = observe_sources([*STARS * (1, 1, 0.1), source], 1, 5), observe_sources(STARS * (1, 1, 0.1), 2, 5)
    detections = detect_in_pixels(*(np.array(frames) - 5) / gain, stated_gain)
    # The sky alone gives 17 electrons. A fit of fixed width has 4/3 of the source's photon variance.
    assert detections.flux_error * gain == pytest.approx([math.sqrt(17**2 + 1500 * 4 / 3)], rel=0.25)


def test_stated_gain_gives_the_photon_noise_without_stars():
    frames = observe_sources([(*TRANSIENT[:2], 300)], 1, 5) - 5.0, observe_sources([], 2, 5) - 5.0
    errors = [detect_in_pixels(*frames, gain).flux_error[0] for gain in (1, 0.2)]
    assert errors[1] > 1.3 * errors[0]


def test_alert_has_the_distance_and_flux_of_the_nearest_reference_source():
    x, y, _ = TRANSIENT
    stars = [*STARS[np.hypot(*(STARS[:, :2] - (30, 30)).T) > 40], (x + 6, y - 8, 5000), (x - 14, y, 5e4)]
    science = observe_sources([*np.multiply(stars, (1, 1, 0.5)), TRANSIENT, (30, 30, 2000)], 1)
    detections = detect_in_pixels(science, observe_sources(np.add(stars, (2.5, -1, 0)), 2))
    order = np.argsort(detections.x)
    assert detections.reference_distance[order] == pytest.approx([math.nan, 10], abs=0.2, nan_ok=True)
    assert detections.reference_flux[order] == pytest.approx([math.nan, 2500], rel=0.1, nan_ok=True)
    assert detections.typical_flux_scale == pytest.approx(0.5, rel=0.02)
    assert detections.reference_corners[[0, 2]].ravel() == pytest.approx([2, -1.5, 258, 254.5], abs=0.05)


def test_limit_of_a_sparse_field_is_five_times_the_error_of_a_faint_source():
    frames = add_noise([render_gaussians(SIDE, STARS[:8] * (1, 1, 0.2))] * 2, 0)
    expected = 5 * 10 * math.sqrt(2 * 4 * math.pi * 1.5**2)
    assert detect_in_pixels(*frames).limiting_flux == pytest.approx(expected, rel=0.1)


def test_each_doubt_flags_only_its_alert():
    sources = [(30, 100, 900), (136, 60, 1500), (200, 140, 3000), (255, 200, 3000)]
    stars = STARS[np.linalg.norm(STARS[:, None, :2] - np.array(sources)[:, :2], axis=2).min(axis=1) > 20]
    frames = [render_gaussians(SIDE, [*stars, *sources]), render_gaussians(SIDE, stars)]
    science, reference = add_noise(frames, 0, np.where(X // 16 == 8, 15, 5))
    science[:, 201] = np.nan
    detections = detect_in_pixels(science, reference)
    expected = [0, AlertFlag.NOISE_UNCERTAIN, AlertFlag.NEAR_MASK, AlertFlag.NEAR_MASK]
    assert detections.flags[np.argsort(detections.x)].tolist() == expected


def test_registration_without_evidence_is_refused():
    with pytest.raises(InvalidInputError, match=r"the best match removes only \d+% of its sources"):
        detect_in_pixels(*add_noise([render_rings(5, 44), render_rings(55, 44)], 5, 25))


def test_results_are_reproducible():
    frames = observe_sources([*STARS, TRANSIENT], 1, sigma=1.9), observe_sources(STARS, 2)
    first, second = (vars(detect_in_pixels(*frames)) for _ in range(2))
    np.testing.assert_equal(first, second)
