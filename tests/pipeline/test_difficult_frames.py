"""Frames with a nebula, few counts, varying seeing or scattered undefined pixels."""

import numpy as np
import pytest
from scipy import ndimage

from polaris_subtraction.stars import find_star_candidates
from tests.pipeline.frames import (
    SIDE,
    TRANSIENT,
    assert_detections_match,
    create_stars,
    detect_in_arrays,
    render_gaussians,
)
from tests.pipeline.test_difficult_stars import add_noise, create_faint_stars, integrate_gaussians

SOURCES = [(30.3, 90.6, 2e4), (100.2, 200.7, 2e4), (160.5, 50.1, 2e4), (225, 150, 2e4)]


def create_distant_stars(seed, count, max_flux):
    """Return stars that are over 15 pixels from each of SOURCES."""
    stars = create_faint_stars(seed, count, max_flux)
    return stars[np.linalg.norm(stars[:, None, :2] - np.array(SOURCES)[:, :2], axis=2).min(axis=1) > 15]


def get_fluxes(detections, sources):
    assert_detections_match(detections, sources)
    return [
        detections["psfFlux"][np.hypot(detections["x"] - x, detections["y"] - y).argmin()]
        for x, y, _ in sources
    ]


def render_nebula(seed):
    field = ndimage.gaussian_filter(np.random.default_rng(seed).standard_normal((SIDE, SIDE)), 4)
    return 200 + 15_000 * np.maximum(field / field.std(), 0)


@pytest.mark.parametrize(("seed", "sign"), [(1, 1), (1, -1), (7, 1), (0, 1), (0, -1), (5, 1)])
def test_transients_among_the_knots_of_a_nebula_are_reported(tmp_path, seed, sign):
    nebula = render_nebula(seed)
    frames = np.random.default_rng(0).poisson([nebula + render_gaussians(SIDE, SOURCES), nebula])
    detections = detect_in_arrays(tmp_path, *frames[::sign].astype("f4"))
    fluxes = get_fluxes(detections, np.multiply(SOURCES, (1, 1, sign)))
    assert fluxes == pytest.approx([sign * 2e4] * 4, rel=0.15)


@pytest.mark.parametrize("sigmas", [(1.2, 2.0), (2.0, 1.2), (1.5, 1.5)])
def test_constant_stars_among_the_knots_of_a_nebula_give_no_alert(tmp_path, sigmas):
    stars = create_faint_stars(0, 30, 1e5)
    frames = [ndimage.gaussian_filter(render_nebula(0), s) + render_gaussians(SIDE, stars, s) for s in sigmas]
    assert len(detect_in_arrays(tmp_path, *np.random.default_rng(0).poisson(frames).astype("f4"))) == 0


@pytest.mark.parametrize("sky", [0.005, 0.02, 0.05])
def test_poisson_sky_of_few_counts_gives_no_alert(tmp_path, sky):
    source = (*TRANSIENT[:2], 40)
    frames = np.random.default_rng(1).poisson(
        sky + np.array([render_gaussians(SIDE, source), np.zeros((SIDE, SIDE))])
    )
    assert_detections_match(detect_in_arrays(tmp_path, *frames.astype("f4")), [source], 1.5)


def test_stars_on_poisson_sky_of_few_counts_give_no_alert(tmp_path):
    sky = 0.05 + render_gaussians(SIDE, create_stars(0) * (1, 1, 0.02))
    frames = np.random.default_rng(0).poisson([sky, sky])
    assert len(detect_in_arrays(tmp_path, *frames.astype("f4"))) == 0


def test_scaled_poisson_sky_of_few_counts_gives_no_alert(tmp_path):
    sky = 0.005 + render_gaussians(SIDE, create_faint_stars(0, 30, 800))
    frames = 1.7 * np.random.default_rng(0).poisson([sky, sky])
    assert len(detect_in_arrays(tmp_path, *frames.astype("f4"))) == 0


@pytest.mark.parametrize("noise", [0.15, 0.2])
def test_sky_noise_below_the_rounding_step_gives_no_alert(tmp_path, noise):
    stars, source = create_faint_stars(0, 30, 2000), (*TRANSIENT[:2], 40)
    frames = add_noise([render_gaussians(SIDE, [*stars, source]), render_gaussians(SIDE, stars)], 0, noise)
    assert_detections_match(detect_in_arrays(tmp_path, *np.rint(frames).astype("i2")), [source])


def render_tilted_frame(sources):
    return sum(render_gaussians(SIDE, source, 1.2 + 0.8 * source[0] / SIDE) for source in sources)


def test_fluxes_follow_varying_seeing_with_few_stars(tmp_path):
    stars = create_distant_stars(0, 50, 6e4)[:8]
    frames = add_noise([render_tilted_frame([*stars, *SOURCES]), render_tilted_frame(stars)], 0)
    assert get_fluxes(detect_in_arrays(tmp_path, *frames), SOURCES) == pytest.approx([2e4] * 4, rel=0.07)


@pytest.mark.parametrize(
    ("sign", "is_other_seeing_uniform"),
    [(1, False), (-1, False), (1, True), (-1, True)],
)
def test_fluxes_follow_seeing_that_varies_over_the_frame(tmp_path, sign, is_other_seeing_uniform):
    stars = create_distant_stars(0, 50, 6e4)
    other = render_gaussians(SIDE, stars, 1.4) if is_other_seeing_uniform else render_tilted_frame(stars)
    detections = detect_in_arrays(
        tmp_path, *add_noise([render_tilted_frame([*stars, *SOURCES]), other], 0)[::sign]
    )
    fluxes = get_fluxes(detections, np.multiply(SOURCES, (1, 1, sign)))
    assert fluxes == pytest.approx([sign * 2e4] * 4, rel=0.07)


def test_transient_on_a_bright_galaxy_in_two_undersampled_images_is_reported(tmp_path):
    stars, host = create_faint_stars(0, 80, 60_000), (TRANSIENT[0] - 1, TRANSIENT[1], 1.4e5)
    frames = [
        integrate_gaussians(np.add(stars, shift), 0.4) + integrate_gaussians(np.add(host, shift), 3)
        for shift in (0, (0.5, -0.25, 0))
    ]
    frames[0] += integrate_gaussians(TRANSIENT, 0.4)
    assert_detections_match(detect_in_arrays(tmp_path, *add_noise(frames, 0)), [TRANSIENT])


def test_scattered_undefined_pixels_do_not_bias_fluxes(tmp_path):
    stars = create_distant_stars(0, 30, 3e4)
    frames = add_noise([render_gaussians(SIDE, [*stars, *SOURCES]), render_gaussians(SIDE, stars)], 0)
    frames[np.random.default_rng(0).random(frames.shape) < 0.02] = np.nan
    assert get_fluxes(detect_in_arrays(tmp_path, *frames), SOURCES) == pytest.approx([2e4] * 4, rel=0.04)


def test_isolated_undefined_pixels_do_not_exclude_star_candidates():
    pixels = add_noise(render_gaussians(SIDE, create_faint_stars(0, 30, 3e4)), 0)
    expected_count = len(find_star_candidates(pixels, 10))
    pixels[np.random.default_rng(0).random(pixels.shape) < 0.008] = np.nan
    assert len(find_star_candidates(pixels, 10)) >= 0.85 * expected_count > 20


def detect_on_galaxy_among_faint_stars(directory, seed):
    source, host = (*TRANSIENT[:2], 1500), (TRANSIENT[0] + 2, TRANSIENT[1], 15_000)
    sky = render_gaussians(SIDE, host, 2.5) + render_gaussians(SIDE, create_faint_stars(seed, 10, 7500))
    return detect_in_arrays(directory, *add_noise([sky + render_gaussians(SIDE, source), sky], seed))


@pytest.mark.parametrize("seed", [3, 15, 16])
def test_transient_on_a_galaxy_among_faint_stars_is_reported(tmp_path, seed):
    assert_detections_match(detect_on_galaxy_among_faint_stars(tmp_path, seed), [TRANSIENT], 2)


def test_transient_on_a_galaxy_among_faint_stars_is_rarely_missed_and_has_no_false_alert(tmp_path):
    results = [detect_on_galaxy_among_faint_stars(tmp_path, seed) for seed in range(60)]
    assert sum(len(detections) == 0 for detections in results) <= 1
    for detections in filter(len, results):
        assert_detections_match(detections, [TRANSIENT], 2)
