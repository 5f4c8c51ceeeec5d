"""Overscan and padding give the same alerts as NaN, and a mask hides only what is under it."""

from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits
from scipy.ndimage import gaussian_filter

from polaris_relay.model.alert_flags import AlertFlag
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.masks import mask_non_sky_pixels
from polaris_relay.pipeline.plugin import Header, Image
from tests.pipeline.frames import (
    SIDE,
    TRANSIENT,
    assert_detections_match,
    create_stars,
    create_task,
    detect_in_arrays,
    get_detections,
    get_flags,
    observe_sources,
    process_files,
    render_gaussians,
    write_pair,
)
from tests.pipeline.headers import read_header

STARS = create_stars(1)
SCIENCE = observe_sources([*STARS * (1, 1, 1.2), TRANSIENT], 1, 900, 1.8)
REFERENCE = observe_sources(STARS, 2)
Y, X = np.indices((SIDE, SIDE))
PADDED_REGIONS = {
    "strip": X < 40,
    "one column": X == SIDE - 1,
    "one row": Y == 0,
    "most of the image": np.hypot(X - 110, Y - 130) > 85,
    "rotated corners": np.abs(X - 128) + np.abs(Y - 128) > 190,
    "chip gap": (Y > 60) & (Y < 66),
}


@pytest.mark.parametrize("frame_index", [0, 1])
@pytest.mark.parametrize("region", PADDED_REGIONS)
@pytest.mark.parametrize(("fill_value", "sky_change"), [(0, 0), (0, -200.5), (-1e30, 0)])
def test_padding_gives_the_same_alerts_as_nan(tmp_path, frame_index, region, fill_value, sky_change):
    results = []
    for value in np.nan, fill_value:
        frames = np.array([SCIENCE, REFERENCE + sky_change])
        frames[frame_index][PADDED_REGIONS[region]] = value
        results.append(detect_in_arrays(tmp_path, *frames))
    assert_detections_match(results[1], [TRANSIENT])
    assert results[1].tobytes() == results[0].tobytes()


def test_bright_padding_is_masked_and_a_wide_saturated_star_is_not(tmp_path):
    science = np.minimum(
        observe_sources([*STARS, TRANSIENT], 1) + 1e9 * (np.hypot(X - 200, Y - 40) < 10), 6e4
    )
    science[:, :30] = 1e5
    detections = detect_in_arrays(tmp_path, science, REFERENCE)
    assert_detections_match(detections, [TRANSIENT, (200, 40, 1)])


@pytest.mark.parametrize(
    "cards",
    [
        {"DATASEC": "[1:224,1:256]"},
        {"DATASEC": "[224:1, 1:256]"},
        {"TRIMSEC": "[   1: 224,   1: 256]"},
        {"BIASSEC": "[225:256,1:256]"},
    ],
)
def test_overscan_gives_the_same_alerts_as_nan(tmp_path, cards):
    frames = np.array([SCIENCE, REFERENCE]) + 5000
    frames[:, :, 224:] = np.random.default_rng(0).normal(5000, 3, (2, SIDE, 32))
    frames[0, 100, 240] += 9000
    detections = detect_in_arrays(tmp_path, *frames, cards)
    frames[:, :, 224:] = np.nan
    assert_detections_match(detections, [TRANSIENT])
    assert detections.tobytes() == detect_in_arrays(tmp_path, *frames).tobytes()


@pytest.mark.parametrize("section", ["[120:300,1:256]", "[0:0,0:0]", "unknown"])
def test_section_that_does_not_describe_the_image_masks_nothing(tmp_path, section):
    assert_detections_match(detect_in_arrays(tmp_path, SCIENCE, REFERENCE, {"DATASEC": section}), [TRANSIENT])


def test_integer_image_with_little_noise_is_not_taken_for_padding(tmp_path):
    frames = np.rint(np.random.default_rng(0).normal(100, 0.4, (2, SIDE, SIDE))).astype("i2")
    sources = [(x, y, 60) for x in range(20, SIDE, 50) for y in range(20, SIDE, 50)]
    for x, y, flux in sources:
        frames[0, y, x] += flux
    assert_detections_match(detect_in_arrays(tmp_path, *frames), sources)


@pytest.mark.parametrize("masked_index", [0, 1])
@pytest.mark.parametrize("source_index", [0, 1])
@pytest.mark.parametrize("distance", [0, 1, 3])
def test_source_beside_a_masked_edge_is_reported(tmp_path, masked_index, source_index, distance):
    source = (109.5 - distance, 140.6, 6000)
    frames = [observe_sources([*STARS, *[source] * (index == source_index)], index) for index in range(2)]
    frames[masked_index][:, 110:] = np.nan
    expected = (*source[:2], 1 - 2 * source_index)
    assert_detections_match(detect_in_arrays(tmp_path, *frames), [expected], 1.6)


def test_variable_star_beside_an_undefined_pixel_is_reported(tmp_path):
    science, reference = (observe_sources([*STARS, (100, 140, flux)], int(flux)) for flux in (1.4e5, 1e5))
    science[140, 104] = np.nan
    assert_detections_match(detect_in_arrays(tmp_path, science, reference), [(100, 140, 1)])


@pytest.mark.parametrize("seed", range(6))
def test_stars_that_a_mask_cuts_give_no_alerts(tmp_path, seed):
    stars = create_stars(seed, 120)
    frames = [
        observe_sources(stars * (1, 1, 1.2) + (0.4, 0.3, 0), 1, 400, [1.9, 1.2][seed % 2]),
        observe_sources(stars, 2),
    ]
    frames[seed // 3][(X >= 110) | (X == 50) | (np.abs(Y - 75) < 15)] = np.nan
    assert len(detect_in_arrays(tmp_path, *frames)) == 0


def list_sensitivity_warnings(directory, science, reference, header=None) -> list[str]:
    problems = process_files(*write_pair(directory, science, reference, header)).result.problems
    return [problem.reason for problem in problems if problem.reason.startswith("no sensitivity")]


@pytest.mark.parametrize(
    ("science", "reference", "cause"),
    [
        (np.where(Y < 20, SCIENCE, np.nan), REFERENCE, "the science image is undefined"),
        (SCIENCE, np.where(Y < 20, REFERENCE, 0), "the reference does not cover"),
        (np.full((SIDE, SIDE), 7.0), observe_sources([], 1), "every pixel of the science image is 7"),
        (observe_sources([], 1, 70_000), observe_sources([], 2), "saturated"),
        (observe_sources([], 1), 100 * observe_sources([], 2), "times as noisy"),
    ],
)
def test_pair_without_sensitivity_names_the_cause(tmp_path, science, reference, cause):
    (warning,) = list_sensitivity_warnings(tmp_path, science, reference, {"SATURATE": 60_000})
    assert cause in warning


def test_ordinary_pair_with_padding_has_no_sensitivity_warning(tmp_path):
    assert list_sensitivity_warnings(tmp_path, SCIENCE, np.where(X < 100, 0, REFERENCE)) == []


def test_reference_without_sources_is_named(tmp_path):
    fits.writeto(tmp_path / "science.fits", SCIENCE)
    fits.writeto(tmp_path / "reference.fits", observe_sources([], 2))
    reply = process_files(tmp_path / "science.fits", tmp_path / "reference.fits")
    assert len(get_detections(reply)) > 20
    assert any("the reference shows no source" in problem.reason for problem in reply.result.problems)


@pytest.mark.parametrize("distance", [0, 1, 2, 4])
@pytest.mark.parametrize("mask_name", ["edge", "column", "corner"])
def test_source_beside_a_mask_has_its_whole_flux_and_a_larger_error(tmp_path, mask_name, distance):
    x, y, flux = source = 100.0, 140.0, 30_000.0
    is_right, is_above = x + distance < X, y + distance < Y
    mask = {"edge": is_right, "column": x + distance + 1 == X, "corner": is_right & is_above}[mask_name]
    science = observe_sources([*STARS, source], 1)
    (unmasked,) = detect_in_arrays(tmp_path, science, REFERENCE)
    detections = detect_in_arrays(tmp_path, np.where(mask, np.nan, science), REFERENCE)
    assert_detections_match(detections, [source], 0.2)
    assert detections["psfFlux"][0] == pytest.approx(flux, rel=0.05)
    if distance < (1 if mask_name == "corner" else 2):
        assert detections["psfFluxErr"][0] > 1.02 * unmasked["psfFluxErr"]


@pytest.mark.parametrize(("change", "alert_count", "reason_count"), [(0, 0, 0), (0.03, 0, 1), (0.1, 1, 0)])
def test_change_below_the_configured_minimum_is_named(tmp_path, change, alert_count, reason_count):
    frames = (
        observe_sources([*STARS, (*TRANSIENT[:2], 3e5 * factor)], seed)
        for seed, factor in enumerate((1 + change, 1))
    )
    result = process_files(*write_pair(tmp_path, *frames)).result
    reasons = [problem.reason for problem in result.problems if "min_relative_change=0.05" in problem.reason]
    assert (result.alert_count, len(reasons)) == (alert_count, reason_count)
    assert all("count=1, the largest at x=100." in reason for reason in reasons)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("sigma", [1.5, 3.4])
def test_flux_is_right_in_a_field_that_has_hot_pixels_and_no_stars(tmp_path, sigma, sign):
    source, hot_pixels = (
        (*TRANSIENT[:2], 50_000),
        render_gaussians(SIDE, STARS[:10] * (1, 1, 0) + (0, 0, 5e3), 0.5),
    )
    frames = observe_sources([source], 1, sigma=sigma) + hot_pixels, observe_sources([], 2) + hot_pixels
    (detection,) = detect_in_arrays(tmp_path, *frames[::sign])
    assert detection["psfFlux"] == pytest.approx(sign * source[2], rel=0.05)


@pytest.mark.parametrize(("halo_fraction", "expected"), [(0, 0), (3, AlertFlag.PSF_UNCERTAIN)])
def test_profile_that_the_aperture_correction_cannot_follow_is_flagged(tmp_path, halo_fraction, expected):
    halos = render_gaussians(SIDE, STARS * (1, 1, halo_fraction), 6)
    halo = render_gaussians(SIDE, np.multiply(TRANSIENT, (1, 1, halo_fraction)), 6)
    frames = observe_sources([*STARS, TRANSIENT], 1) + halos + halo, observe_sources(STARS, 2) + halos
    assert get_flags(process_files(*write_pair(tmp_path, *frames))) == [expected]


@pytest.mark.parametrize("region", [np.s_[49:63], np.s_[70:72, 21:37], np.s_[21:37, 70:72]], ids=str)
def test_padding_is_masked_at_any_position(region):
    image = Image(REFERENCE - 200.5, np.inf, Header({}), Path(), 0)
    image.pixels[region] = 0
    expected = image.pixels == 0
    mask_non_sky_pixels(image)
    assert np.array_equal(np.isnan(image.pixels), expected)


@pytest.mark.parametrize(("method", "level"), [(1, 4), (1, 16), (-1, 4)])
@pytest.mark.parametrize("region", [X < 70, (X > 170) & (X < 182), PADDED_REGIONS["rotated corners"]])
def test_quantized_padding_gives_no_alert(tmp_path, region, method, level):
    paths = write_pair(tmp_path, SCIENCE, REFERENCE)
    pixels = np.where(region, np.float32(200.3), REFERENCE)
    hdu = fits.CompImageHDU(pixels, quantize_level=level, quantize_method=method, dither_seed=5)
    hdu.writeto(paths[1], overwrite=True)
    assert_detections_match(get_detections(process_files(*paths)), [TRANSIENT])


@pytest.mark.parametrize("level", [0.25, 0.5, 1, 2, 4])
def test_coarsely_quantized_sky_is_not_padding(tmp_path, level):
    pixels = np.random.default_rng(0).normal(0, 10, (1024, 1024)).astype("f4")
    hdu = fits.CompImageHDU(pixels, quantize_level=level, quantize_method=1, dither_seed=5)
    hdu.writeto(path := tmp_path / "sky.fits")
    with open_file_pair(create_task(path, path), path, path) as files:
        assert np.isfinite(files.read_images(0)[0].pixels).all()


@pytest.mark.parametrize("cards", [{"DATASEC": "[1:224,*]"}, {"BIASSEC": "[225:256,-*]"}], ids=str)
def test_section_with_a_wildcard(cards):
    image = Image(REFERENCE.copy(), np.inf, read_header(cards), Path(), 0)
    mask_non_sky_pixels(image)
    assert np.array_equal(np.isnan(image.pixels), X >= 224)


@pytest.mark.parametrize(("level", "tile_shape"), [(4, (100, 100)), (1, None), (2, None)])
def test_quiet_sky_beside_a_noisy_galaxy_is_not_padding(tmp_path, level, tile_shape):
    mean = 20 + 3e4 * np.exp(-np.hypot(*np.indices((1024, 1024)) - 512) / 60)
    pixels = np.random.default_rng(0).normal(mean, np.sqrt(mean + 25)).astype("f4")
    options = {"quantize_level": level, "tile_shape": tile_shape, "quantize_method": 1, "dither_seed": 5}
    fits.CompImageHDU(pixels, **options).writeto(path := tmp_path / "sky.fits")
    with open_file_pair(create_task(path, path), path, path) as files:
        assert np.isfinite(files.read_images(0)[0].pixels).all()


def test_coarsely_quantized_padding_at_the_sky_level_gives_no_alert(tmp_path):
    test_quantized_padding_gives_no_alert(tmp_path, X < 70, 1, 0.5)


def test_amplifier_whose_noise_is_far_below_the_quantization_step_is_not_padding(tmp_path):
    pixels = (
        np.random.default_rng(0).normal(100, np.where(np.indices((1024, 1024))[1] < 200, 1, 30)).astype("f4")
    )
    hdu = fits.CompImageHDU(pixels, quantize_level=1, quantize_method=1, dither_seed=5)
    hdu.writeto(path := tmp_path / "sky.fits")
    with open_file_pair(create_task(path, path), path, path) as files:
        assert np.isfinite(files.read_images(0)[0].pixels).all()


def test_padding_is_masked_in_an_integer_image_with_correlated_noise():
    noise = gaussian_filter(np.random.default_rng(0).normal(0, 60, (SIDE, SIDE)), 2.2)
    image = Image(np.rint(200 + noise).astype("f4") * (X >= 64), np.inf, Header({}), Path(), 0)
    mask_non_sky_pixels(image)
    assert np.array_equal(np.isnan(image.pixels), X < 64)


def test_padded_image_with_replicated_pixels_keeps_its_sky():
    pixels = np.kron(np.random.default_rng(0).normal(200, 5, (SIDE // 2, SIDE // 2)), np.ones((2, 2)))
    image = Image(pixels.astype("f4") * (X >= 64), np.inf, Header({}), Path(), 0)
    mask_non_sky_pixels(image)
    assert np.isfinite(image.pixels[X >= 64]).all()
