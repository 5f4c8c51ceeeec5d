"""The built-in subtraction on frames as users make them."""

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
    get_detections,
    observe_sources,
    process_files,
    render_gaussians,
    write_pair,
)


def create_backgrounds(kind: str, side: int) -> np.ndarray:
    noise = np.random.default_rng(side).normal(1000, 5, (2, side, side))
    return {
        "zero": np.zeros_like(noise),
        "flat": np.full_like(noise, 1000),
        "same_noise": noise[[0, 0]],
        "independent_noise": noise,
        "flat_reference": np.array([noise[0], np.full((side, side), 100)]),
        "gradient": np.array([noise[0] + np.arange(side) * 0.3, noise[1]]),
    }[kind]


BACKGROUNDS = ["zero", "flat", "same_noise", "independent_noise", "flat_reference", "gradient"]


@pytest.mark.parametrize("background", BACKGROUNDS)
@pytest.mark.parametrize("dtype", ["f4", "i4"])
@pytest.mark.parametrize(
    ("side", "sigma"),
    [(16, 1), (32, 2), (32, 5), (64, 0.5), (64, 3), (64, 10), (128, 6), (256, 15), (300, 30)],
)
def test_gaussian_of_any_width_gives_one_alert(tmp_path, background, dtype, side, sigma):
    science, reference = create_backgrounds(background, side)
    source = (0.45 * side, 0.55 * side, 500 * 2 * np.pi * sigma**2)
    science += render_gaussians(side, source, sigma)
    detections = detect_in_arrays(tmp_path, science.astype(dtype), reference.astype(dtype))
    assert_detections_match(detections, [source], max(0.5, sigma / 8))


@pytest.mark.parametrize("background", BACKGROUNDS)
def test_single_pixels_of_both_signs_give_alerts(tmp_path, background):
    science, reference = create_backgrounds(background, 100)
    sources = [(10, 20, 500), (50, 50, 50_000), (80, 30, -400), (1, 97, 900), (99, 0, 900)]
    for x, y, flux in sources:
        science[y, x] += flux
    assert_detections_match(detect_in_arrays(tmp_path, science, reference), sources, 1.1)


@pytest.mark.parametrize("background", BACKGROUNDS)
@pytest.mark.parametrize("side", [1, 2, 5, 20, 200])
def test_frame_without_a_change_gives_no_alerts(tmp_path, background, side):
    assert len(detect_in_arrays(tmp_path, *create_backgrounds(background, side))) == 0


@pytest.mark.parametrize("background", BACKGROUNDS)
@pytest.mark.parametrize("factors", [(0,), (2,), (1, 0.5), (0, 2), (1, 0, 3), (1, 1, 1, 1.3), (0, 0, 0, 0)])
def test_changes_among_few_stars_are_not_taken_for_a_flux_scale(tmp_path, background, factors):
    stars = np.array([(20, 25, 2e4), (70, 30, 3e4), (40, 75, 1e4), (80, 80, 5e4)])[: len(factors)]
    changes = np.column_stack([stars[:, :2], stars[:, 2] * (np.array(factors) - 1)])
    science, reference = create_backgrounds(background, 100) + render_gaussians(100, stars)
    detections = detect_in_arrays(tmp_path, science + render_gaussians(100, changes), reference)
    assert_detections_match(detections, changes[changes[:, 2] != 0])


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("saturation", [np.inf, 8000])
@pytest.mark.parametrize(
    ("sky", "scale", "sigma", "offset"),
    [
        (200, 1, 1.5, (0, 0)),
        (900, 1, 1.5, (0, 0)),
        (200, 0.5, 1.5, (0, 0)),
        (200, 1, 2.5, (0, 0)),
        (200, 1, 1.0, (0, 0)),
        (200, 1, 1.5, (1, -1)),
        (500, 1.4, 2.0, (-0.6, 0.4)),
        (500, 0.8, 1.8, (17.3, -9.5)),
    ],
)
def test_changed_conditions_leave_only_the_transient(tmp_path, seed, saturation, sky, scale, sigma, offset):
    stars = create_stars(seed)
    science = observe_sources([*(stars * (1, 1, scale) + (*offset, 0)), TRANSIENT], seed, sky, sigma)
    frames = np.minimum([science, observe_sources(stars, seed + 100)], saturation)
    detections = detect_in_arrays(tmp_path, *frames)
    assert_detections_match(detections, [TRANSIENT])
    assert detections["psfFlux"][0] == pytest.approx(TRANSIENT[2], abs=5 * detections["psfFluxErr"].item())


@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize(
    "transform",
    [
        pytest.param(lambda pixels: 1.3 * pixels + 50, id="scale"),
        pytest.param(lambda pixels: ndimage.shift(pixels, (0.5, -1), mode="nearest"), id="shift"),
        pytest.param(lambda pixels: np.roll(pixels, 1, axis=1), id="roll"),
        pytest.param(lambda pixels: ndimage.gaussian_filter(pixels, 1.2), id="blur"),
    ],
)
def test_transformed_copy_of_the_reference_leaves_only_the_transient(tmp_path, has_noise, transform):
    stars = create_stars(5)
    reference = observe_sources(stars, 5) if has_noise else 200 + render_gaussians(SIDE, stars)
    science = transform(reference) + render_gaussians(SIDE, TRANSIENT)
    assert_detections_match(detect_in_arrays(tmp_path, science, reference), [TRANSIENT])


@pytest.mark.parametrize("frame_index", [0, 1])
@pytest.mark.parametrize("region", [np.s_[:, 115:], np.s_[:, 60], np.s_[::7, ::9], np.s_[20:90, 30:200]])
def test_undefined_pixels_give_no_alerts_and_hide_none(tmp_path, frame_index, region):
    stars = create_stars(1)
    frames = [observe_sources([*stars * (1, 1, 1.2), TRANSIENT], 1, 400, 1.8), observe_sources(stars, 2)]
    frames[frame_index][region] = np.nan
    frames[frame_index][5, 5] = np.inf
    assert_detections_match(detect_in_arrays(tmp_path, *frames), [TRANSIENT])


@pytest.mark.parametrize("unit", [1e-20, 1e-3, 1e12])
def test_significance_does_not_depend_on_the_flux_unit(tmp_path, unit):
    stars = create_stars(1)
    frames = np.array([observe_sources([*stars, TRANSIENT], 1), observe_sources(stars, 2)], np.float64)
    expected = detect_in_arrays(tmp_path, *frames)["snr"]
    assert detect_in_arrays(tmp_path, *frames * unit)["snr"] == pytest.approx(expected, rel=1e-3)


def test_noisier_amplifier_gives_no_alerts(tmp_path):
    frames = np.random.default_rng(0).normal(0, 5, (2, 512, 512))
    frames[:, :, 300:] *= 3
    assert len(detect_in_arrays(tmp_path, *frames)) == 0


def test_parameters_set_the_threshold_and_a_misspelled_one_is_named(tmp_path):
    paths = write_pair(tmp_path, observe_sources([TRANSIENT], 1), observe_sources([], 2))
    assert len(get_detections(process_files(*paths, parameters={"threshold_sigma": 10}))) == 1
    assert len(get_detections(process_files(*paths, parameters={"threshold_sigma": 100}))) == 0
    assert "treshold" in process_files(*paths, parameters={"treshold": 5}).reason


def test_star_candidates_from_a_sample_of_a_large_image_are_on_stars():
    pixels = np.zeros((2500, 2500), np.float32)
    pixels[tuple(np.random.default_rng(0).integers(2500, size=(2, 900)))] = 100
    x, y = find_star_candidates(pixels, pixel_noise=1).astype(int).T
    assert 100 <= len(x) < 450
    assert (pixels[y, x] == 100).all()


@pytest.mark.parametrize(
    "transparency",
    [lambda x, y: 1 + 0.2 * x, lambda x, y: 1 - 0.2 * (x * x + y * y)],
    ids=["cloud", "vignetting"],
)
def test_flux_scale_that_varies_across_the_image_leaves_only_the_transient(tmp_path, transparency):
    stars = create_stars(3, 80)
    dimmed = np.column_stack([stars[:, :2], stars[:, 2] * transparency(*(2 * stars[:, :2].T / SIDE - 1))])
    frames = observe_sources([*dimmed, TRANSIENT], 1), observe_sources(stars, 2)
    assert_detections_match(detect_in_arrays(tmp_path, *frames), [TRANSIENT])


def test_long_exposure_that_saturates_the_bright_stars_gives_no_alerts(tmp_path):
    stars = create_stars(4, 90)
    frames = np.minimum([observe_sources(stars * (1, 1, 40), 1, 8000), observe_sources(stars, 2)], 60_000)
    assert len(detect_in_arrays(tmp_path, *frames)) == 0


def test_mostly_undefined_reference_and_a_sky_gradient_leave_only_the_transient(tmp_path):
    science, reference = observe_sources([TRANSIENT], 1) + np.arange(SIDE) / 2, observe_sources([], 2)
    reference[np.hypot(*(np.indices(reference.shape) - 120)) > 70] = np.nan
    assert_detections_match(detect_in_arrays(tmp_path, science, reference), [TRANSIENT])


@pytest.mark.parametrize(
    "position", [(0.3, 100), (1.4, 100), (2.6, 100), (100, 253.8), (1.2, 1.5), (254, 254.6)]
)
def test_source_at_the_border_has_its_position_and_flux(tmp_path, position):
    stars = [(40 + 25 * index, 40 + 67 * index % 170, 5e4) for index in range(8)]
    source = (*position, 5e4)
    detections = detect_in_arrays(tmp_path, observe_sources([*stars, source], 1), observe_sources(stars, 2))
    assert_detections_match(detections, [source], 0.15)
    assert detections["psfFlux"][0] == pytest.approx(source[2], rel=0.04)


@pytest.mark.parametrize("seed", range(12))
def test_flux_scale_from_a_few_faint_stars_gives_no_alert_on_a_bright_one(tmp_path, seed):
    stars = [(40, 50, 3e5), (200, 60, 2000), (90, 190, 2000), (180, 210, 2000), (130, 110, 2000)]
    assert (
        len(detect_in_arrays(tmp_path, observe_sources(stars, seed), observe_sources(stars, seed + 100))) == 0
    )
