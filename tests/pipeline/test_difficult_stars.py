"""Stars that are undersampled, faint, winged or far out of focus, and regions with their own noise."""

import numpy as np
import pytest
from scipy import ndimage, signal
from scipy.special import erf

from polaris_relay.model.alert_values import get_column
from tests.pipeline.frames import (
    SIDE,
    TRANSIENT,
    assert_detections_match,
    create_stars,
    detect_in_arrays,
    get_detections,
    process_files,
    render_gaussians,
    write_pair,
)

Y, X = np.indices((SIDE, SIDE))


def add_noise(frames, seed, noise=10):
    return np.random.default_rng(seed).normal(1000 + np.array(frames), noise).astype("f4")


def integrate_gaussians(sources, sigma):
    """Like `render_gaussians`, with each pixel's integral instead of the value at its center."""
    x, y, flux = np.reshape(sources, (-1, 3)).T
    edges = np.arange(SIDE + 1) - 0.5
    columns, rows = (np.diff(erf((edges - center[:, None]) / (sigma * 2**0.5))) / 2 for center in (x, y))
    return (rows.T * flux) @ columns


def create_faint_stars(seed, count, max_flux):
    stars = create_stars(seed, count)
    stars[:, 2] = max_flux * 8 ** np.random.default_rng(seed).uniform(-1, 0, len(stars))
    return stars


def process_undersampled_stars(directory, seed, sigma=0.35):
    stars = create_faint_stars(seed, 150, 20_000)
    frames = [
        integrate_gaussians(sources, sigma)
        for sources in ([*stars, TRANSIENT], np.add(stars, (7.3, -3.65, 0)))
    ]
    return process_files(*write_pair(directory, *add_noise(frames, seed)))


def measure_magnitude_error(directory, seed, transparency=1.0):
    """Return the measured minus the true magnitude, and the stated error."""
    stars, source = create_faint_stars(seed, 30, 800), (*TRANSIENT[:2], 10_000)
    frames = transparency * render_gaussians(SIDE, [*stars, source], 0.7), render_gaussians(SIDE, stars, 0.7)
    reply = process_files(*write_pair(directory, *add_noise(frames, seed), {"MAGZP": 30.0}))
    return get_column(reply.result, "magnitude")[0] - 20, get_column(reply.result, "magnitudeErr")[0]


def render_winged_stars(sources, sigma):
    return 0.75 * render_gaussians(SIDE, sources, sigma) + 0.25 * render_gaussians(SIDE, sources, 2.5 * sigma)


def render_rings(seed, radius, offset=(0, 0)):
    rng, distances = np.random.default_rng(seed), np.hypot(*np.mgrid[-50:51, -50:51])
    points = np.zeros((600, 600))
    rows, columns = np.clip(rng.normal(300, 100, (2, 50)) + np.c_[list(offset)], 30, 570).astype(int)
    points[rows, columns] = 10 ** rng.uniform(1.9, 3.8, 50)
    return signal.fftconvolve(points, (distances < radius) & (distances > 0.4 * radius), "same")


@pytest.mark.parametrize("seed", [2, 3, 11])
def test_shifted_undersampled_stars_give_no_alert(tmp_path, seed):
    assert_detections_match(get_detections(process_undersampled_stars(tmp_path, seed)), [TRANSIENT])


def test_shifted_stars_as_narrow_as_hot_pixels_are_refused_or_give_no_alert(tmp_path):
    replies = [process_undersampled_stars(tmp_path, seed, 0.3) for seed in range(20)]
    assert replies[16].result and sum(bool(reply.result) for reply in replies) >= 6
    for reply in replies:
        if reply.result:
            assert_detections_match(get_detections(reply), [TRANSIENT])
        else:
            assert "cannot register" in reply.reason


@pytest.mark.parametrize(("sigma", "change"), [(0.35, 0.5), (0.5, 0.15), (0.7, 0.08)])
def test_change_of_a_shifted_undersampled_star_is_reported(tmp_path, sigma, change):
    stars = create_faint_stars(0, 150, 20_000)
    science = integrate_gaussians([*stars, (*TRANSIENT[:2], 5e4 * (1 + change))], sigma)
    reference = integrate_gaussians(np.add([*stars, (*TRANSIENT[:2], 5e4)], (7.3, -3.65, 0)), sigma)
    assert_detections_match(detect_in_arrays(tmp_path, *add_noise([science, reference], 0)), [TRANSIENT])


@pytest.mark.parametrize("seed", [8, 10, 19])
def test_faint_stars_that_agree_by_chance_do_not_change_a_magnitude(tmp_path, seed):
    assert abs(measure_magnitude_error(tmp_path, seed)[0]) < 0.1


def test_magnitude_error_includes_the_noise_of_faint_stars(tmp_path):
    deviations, errors = np.transpose([measure_magnitude_error(tmp_path, seed) for seed in range(60)])
    assert 0.8 < np.sqrt(np.mean((deviations / errors) ** 2)) < 1.25
    assert np.sqrt(np.mean(deviations**2)) < 0.06


def test_star_near_the_border_does_not_cancel_the_aperture_correction(tmp_path):
    stars, source = [(60, 60, 2e5), (190, 200, 2e5), (18, 200, 2e5)], (*TRANSIENT[:2], 1e5)
    frames = render_winged_stars([*stars, source], 2.0), render_winged_stars(stars, 1.2)
    assert detect_in_arrays(tmp_path, *add_noise(frames, 0))["psfFlux"] == pytest.approx([1e5], rel=0.05)


@pytest.mark.parametrize(
    ("radius", "seeds"),
    [
        (30, (0, 0)),
        (44, (2, 2)),
        (30, (5, 55)),
        (44, (5, 55)),
    ],
)
def test_wide_rings_that_cannot_be_registered_are_refused(tmp_path, radius, seeds):
    frames = render_rings(seeds[0], radius, (11, -5)), render_rings(seeds[1], radius)
    reply = process_files(*write_pair(tmp_path, *add_noise(frames, seeds[0], 25)))
    assert reply.result is None and "cannot register" in reply.reason


def test_wide_rings_on_one_pixel_grid_give_no_alert(tmp_path):
    assert len(detect_in_arrays(tmp_path, *add_noise([render_rings(0, 30)] * 2, 0, 25))) == 0


@pytest.mark.parametrize(
    "region", [X // 16 == 8, X < 24, X + Y < 70, Y // 32 == 3], ids=["strip", "edge", "corner", "rows"]
)
def test_narrow_noisy_region_gives_only_its_transient(tmp_path, region):
    stars = create_stars(1) * (1, 1, 0.1)
    sources = [(*TRANSIENT[:2], 500), (np.median(X[region]), np.median(Y[region]), 5000)]
    frames = render_gaussians(SIDE, [*stars, *sources]), render_gaussians(SIDE, stars)
    detections = detect_in_arrays(tmp_path, *add_noise(frames, 0, np.where(region, 25, 5)))
    assert_detections_match(detections, sources)


def test_photon_noise_of_a_galaxy_gives_no_alert(tmp_path):
    sky = 300 + 3000 * np.exp(-np.hypot(X - 120, Y - 130) / 30)
    frames = np.random.default_rng(0).poisson([sky + render_gaussians(SIDE, [(30, 30, 5000)]), sky])
    assert_detections_match(detect_in_arrays(tmp_path, *frames.astype("f4")), [(30, 30, 1)])


def test_noisy_strip_of_8_columns_gives_no_alert(tmp_path):
    frames = add_noise([render_gaussians(SIDE, create_stars(1))] * 2, 0, np.where(X // 8 == 17, 25, 5))
    assert len(detect_in_arrays(tmp_path, *frames)) == 0


def test_starless_frame_with_a_very_noisy_strip_is_not_refused(tmp_path):
    frames = add_noise(np.zeros((2, SIDE, SIDE)), 0, np.where(X // 32 == 4, 25, 5))
    assert len(detect_in_arrays(tmp_path, *frames)) == 0


def test_faint_transient_in_a_cluster_with_another_seeing_is_reported(tmp_path):
    rng, source = np.random.default_rng(1), (128.3, 127.6, 3500)
    stars = np.column_stack([rng.normal(128, 25, (1000, 2)), 10 ** rng.uniform(3.5, 5, 1000)])
    stars = np.vstack([stars[np.hypot(*(stars[:, :2] - source[:2]).T) > 4], create_stars(1)])
    frames = integrate_gaussians([*stars, source], 1.2), integrate_gaussians(np.add(stars, (0.3, 0, 0)), 0.8)
    assert_detections_match(detect_in_arrays(tmp_path, *add_noise(frames, 0, 40)), [source])


def test_bright_variable_among_faint_stars_is_reported(tmp_path):
    missed_seeds = []
    for seed in range(8):
        stars = [*create_faint_stars(seed, 8, 800) * (1, 1, 0) + (0, 0, 700), (200, 60, 1e5)]
        frames = [render_gaussians(SIDE, [*stars, (*TRANSIENT[:2], flux)]) for flux in (144_000, 120_000)]
        detections = detect_in_arrays(tmp_path, *add_noise(frames, seed))
        if not (np.hypot(detections["x"] - TRANSIENT[0], detections["y"] - TRANSIENT[1]) < 1).any():
            missed_seeds.append(seed)
    assert missed_seeds == []


def process_bright_variable(directory, seed, constant_count, change, transparency=1.0):
    stars = [*create_faint_stars(seed, 12, 800) * (1, 1, 0) + (0, 0, 700)]
    stars += [(200, 60, 1e5), (40, 210, 6e4)][:constant_count]
    science, reference = (
        render_gaussians(SIDE, [*stars, (*TRANSIENT[:2], 1.2e5 * factor)]) for factor in (1 + change, 1)
    )
    return process_files(*write_pair(directory, *add_noise([transparency * science, reference], seed)))


def has_scale_warning(reply):
    return any("changes of bright stars below" in problem.reason for problem in reply.result.problems)


def test_two_bright_stars_among_faint_stars_determine_the_flux_scale(tmp_path):
    for seed in range(6):
        reply = process_bright_variable(tmp_path, seed, 2, 0.12, transparency=0.8)
        assert_detections_match(get_detections(reply), [TRANSIENT])
        assert not has_scale_warning(reply)


@pytest.mark.parametrize(("constant_count", "transparency"), [(0, 1.0), (1, 1.0), (1, 1 / 1.2), (1, 0.7)])
def test_undetermined_flux_scale_of_bright_stars_is_named(tmp_path, constant_count, transparency):
    for seed in range(4):
        reply = process_bright_variable(tmp_path, seed, constant_count, 0.2, transparency)
        assert has_scale_warning(reply)


@pytest.mark.parametrize(("sigmas", "distance"), [((1.5, 0.4), 1), ((0.4, 1.5), 1), ((0.4, 1.5), 5)])
def test_transient_on_a_galaxy_among_undersampled_stars_is_reported(tmp_path, sigmas, distance):
    stars, host = create_faint_stars(0, 80, 60_000), (TRANSIENT[0] - distance, TRANSIENT[1], 1.2e5)
    frames = [
        integrate_gaussians(np.add(stars, shift), sigma)
        + integrate_gaussians(np.add(host, shift), np.hypot(sigma, 3))
        for sigma, shift in zip(sigmas, (0, (0.5, -0.25, 0)), strict=True)
    ]
    frames[0] += integrate_gaussians(TRANSIENT, sigmas[0])
    detections = detect_in_arrays(tmp_path, *add_noise(frames, 0))
    assert (np.hypot(detections["x"] - TRANSIENT[0], detections["y"] - TRANSIENT[1]) < 1).any()


def test_knots_of_a_nebula_do_not_bias_fluxes(tmp_path):
    rng = np.random.default_rng(0)
    field = ndimage.gaussian_filter(rng.standard_normal((400, 400)), 12)
    nebula = 200 + 1500 * np.maximum(field / field.std(), 0)
    sources = [(310.3, 90.6, 2e4), (200.2, 200.7, 2e4), (250.5, 320.1, 2e4), (90, 250, 2e4)]
    frames = rng.poisson([nebula + render_gaussians(400, sources), nebula]).astype("f4")
    assert detect_in_arrays(tmp_path, *frames)["psfFlux"] == pytest.approx([2e4] * 4, rel=0.15)


@pytest.mark.parametrize(("flux", "min_count"), [(130_000, 26), (134_400, 40), (144_000, 40)])
def test_small_change_of_the_only_bright_star_is_reported_or_named_in_most_fields(tmp_path, flux, min_count):
    count = 0
    for seed in range(40):
        stars = [*create_faint_stars(seed, 12, 800) * (1, 1, 0) + (0, 0, 1800)]
        frames = [render_gaussians(SIDE, [*stars, (*TRANSIENT[:2], value)]) for value in (flux, 120_000)]
        result = (reply := process_files(*write_pair(tmp_path, *add_noise(frames, seed)))).result
        if result.alert_count:
            assert_detections_match(get_detections(reply), [TRANSIENT], 2)
        count += result.alert_count == 1 or any("changes of" in item.reason for item in result.problems)
    assert count >= min_count


@pytest.mark.parametrize("is_row", [False, True])
@pytest.mark.parametrize("width", [1, 2, 4])
def test_noisy_lines_give_only_the_transient(tmp_path, width, is_row):
    noise = np.where(X // width == 136 // width, 25, 5) + np.zeros((SIDE, SIDE))
    stars, source = create_stars(1), (60.3, 60.6, 600)
    signals = [render_gaussians(SIDE, [*stars, source]), render_gaussians(SIDE, stars)]
    frames = add_noise(signals, 0, noise.T if is_row else noise)
    assert_detections_match(detect_in_arrays(tmp_path, *frames), [source])
