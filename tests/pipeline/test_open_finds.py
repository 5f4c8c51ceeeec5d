"""Frames that an independent tester found difficult. Each test also has a control without its trigger.

See journal/bugs/subtraction/k460-finds-after-the-variance-model.md.
"""

import math

import numpy as np
import pytest
from astropy.io import fits
from scipy import ndimage

from polaris_relay.gateway_api.stream import list_footprints
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.batch import Batch
from polaris_relay.pipeline.detection import run_pipeline
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.plugin.interface import Detections
from tests.expected_failures import parametrize_trigger
from tests.pipeline.frames import create_task, process_files, write_pair
from tests.pipeline.moffat_frames import GAIN, SIDE, SKY_ELECTRONS, add_noise, draw_stars, render_sources

ZERO_POINT = 27.0
ARCSECONDS_PER_PIXEL = 0.5
HEADER = {
    "CTYPE1": "RA---TAN",
    "CTYPE2": "DEC--TAN",
    "CRVAL1": 150.0,
    "CRVAL2": 20.0,
    "CRPIX1": 193.0,
    "CRPIX2": 193.0,
    "CDELT1": -ARCSECONDS_PER_PIXEL / 3600,
    "CDELT2": ARCSECONDS_PER_PIXEL / 3600,
    "MAGZP": ZERO_POINT,
}


def compute_magnitude(electrons):
    return ZERO_POINT - 2.5 * math.log10(electrons / GAIN)


def draw_field(rng):
    """Return stars that are over 45 pixels from (200, 200)."""
    return [star for star in draw_stars(rng, 60, 5000) if math.dist(star[:2], (200, 200)) > 45]


def observe_sources(rng, sources, depth=1):
    return add_noise(rng, render_sources(sources), depth)


def process_pair(directory, science, reference, science_cards=None, shared_cards=None):
    paths = write_pair(directory, science, reference, HEADER | (shared_cards or {}))
    for name, value in (science_cards or {}).items():
        fits.setval(paths[0], name, value=value)
    reply = process_files(*paths)
    if reply.result is None:
        pytest.fail(f"the pipeline returned no result: {reply.reason}")
    return Batch(image_id="image", results=(reply.result,))


def find_alert(batch, source):
    return next((a for a in list_alerts(batch) if math.dist((a.x, a.y), source[:2]) < 3), None)


def count_false_alerts(batch, changes):
    return sum(
        all(math.dist((alert.x, alert.y), change[:2]) > 3 for change in changes)
        for alert in list_alerts(batch)
        if not alert.flags and alert.reliability > 0.5
    )


def list_unflagged_pulls(batch, changes):
    return [
        (alert.psf_flux - change[2] / GAIN) / alert.psf_flux_err
        for change in changes
        if (alert := find_alert(batch, change)) and not alert.flags
    ]


@pytest.mark.parametrize("cloud_rms", [0.0, 0.12])
def test_constant_stars_under_cloud_give_no_unflagged_alert(tmp_path, cloud_rms):
    false_count = 0
    for seed in range(6):
        rng = np.random.default_rng([0, seed])
        field = ndimage.gaussian_filter(rng.normal(size=(SIDE, SIDE)), 50, mode="wrap")
        transparency = np.exp(cloud_rms * field / field.std())
        stars, changes = draw_stars(rng, 100, 1000), [(50 + 70 * index, 190, 3e4) for index in range(5)]
        science = add_noise(rng, transparency * render_sources(stars + changes))
        batch = process_pair(tmp_path, science, observe_sources(rng, stars, 4), {"GAIN": GAIN})
        false_count += count_false_alerts(batch, changes)
    assert false_count == 0


def create_gains(step):
    gains = np.ones((SIDE, SIDE), np.float32)
    gains[: SIDE // 2, : SIDE // 4] += step
    return gains


@pytest.mark.parametrize(("step", "scales_sky"), [(0.0, False), (0.1, False), (0.1, True), (-0.1, True)])
def test_gain_step_of_a_small_amplifier_gives_no_unflagged_alert(tmp_path, step, scales_sky):
    gains, false_count = create_gains(step), 0
    for seed in range(20):
        rng = np.random.default_rng([1, seed])
        stars = draw_stars(rng, 60, 1000)
        electrons = render_sources(stars)
        science = gains * add_noise(rng, electrons) if scales_sky else add_noise(rng, gains * electrons)
        batch = process_pair(tmp_path, science, observe_sources(rng, stars, 4), {"GAIN": GAIN})
        false_count += count_false_alerts(batch, [])
    assert false_count == 0


def test_calibrated_errors_cover_the_gain_step_of_a_small_amplifier(tmp_path):
    pulls, changes = [], [(30, 40, 1e5), (70, 150, 1e5)]
    for seed in range(8):
        rng = np.random.default_rng([2, seed])
        stars = draw_stars(rng, 60, 1000)
        science = create_gains(0.1) * observe_sources(rng, stars + changes)
        batch = process_pair(tmp_path, science, observe_sources(rng, stars, 4), {"GAIN": GAIN})
        for change in changes:
            alert = find_alert(batch, change)
            pulls.append((alert.magnitude - compute_magnitude(change[2])) / alert.magnitude_err)
    assert 0.5 < np.sqrt(np.mean(np.square(pulls))) < 2


@parametrize_trigger(
    "star_count", 2, 1, "K480: one star behind a gain step has the pixels of a variable star"
)
def test_errors_cover_a_gain_step_that_only_distant_stars_show(tmp_path, star_count):
    """No sky shows the step, and the same quadrant of the change has both stars."""
    rng, change = np.random.default_rng(0), (20, 20, 1e5)
    stars = [(50, 90, 5e4), (70, 160, 2e4)][:star_count]
    stars += [
        star for star in draw_stars(rng, 60, 5000) if star[0] > SIDE / 4 + 10 or star[1] > SIDE / 2 + 10
    ]
    science = create_gains(0.1) * (observe_sources(rng, [*stars, change]) - SKY_ELECTRONS / GAIN)
    alert = find_alert(
        process_pair(tmp_path, science, observe_sources(rng, stars, 4), {"GAIN": GAIN}), change
    )
    assert abs(alert.magnitude - compute_magnitude(change[2])) < 2 * alert.magnitude_err


@pytest.mark.parametrize("seed", [1, 68, 199], ids=["distant_pair", "blended_change", "blended_star"])
@parametrize_trigger("step", 0.0, 0.1, "K480: the stars that show the step are far apart or in a blend")
def test_errors_cover_a_gain_step_that_two_bright_stars_show(tmp_path, step, seed):
    """These are frames in which a search of 200 seeds found a magnitude that is wrong by over 4 sigma."""
    rng, changes = np.random.default_rng([2, seed]), [(30, 40, 1e5), (70, 150, 1e5)]
    stars = draw_stars(rng, 60, 1000)
    science = create_gains(step) * (observe_sources(rng, stars + changes) - SKY_ELECTRONS / GAIN)
    batch = process_pair(tmp_path, science, observe_sources(rng, stars, 4), {"GAIN": GAIN})
    for change in changes:
        alert = find_alert(batch, change)
        assert alert.flags or abs(alert.magnitude - compute_magnitude(change[2])) < 4 * alert.magnitude_err


@pytest.mark.parametrize("field", ["psf_flux", "magnitude"])
@pytest.mark.parametrize("flux", [1e4, 1e6])
def test_errors_of_a_bright_source_cover_its_residuals(tmp_path, flux, field):
    pulls, changes = [], [(30, 40, flux), (70, 150, flux), (200.3, 220.6, flux), (300.5, 100.2, flux)]
    expected = flux / GAIN if field == "psf_flux" else compute_magnitude(flux)
    for seed in range(10):
        rng = np.random.default_rng([2, seed])
        stars = draw_stars(rng, 60, 1000)
        science = observe_sources(rng, stars + changes)
        batch = process_pair(tmp_path, science, observe_sources(rng, stars, 4), {"GAIN": GAIN})
        alerts = [alert for change in changes if (alert := find_alert(batch, change)) and not alert.flags]
        pulls += [(getattr(alert, field) - expected) / getattr(alert, f"{field}_err") for alert in alerts]
    assert np.sqrt(np.mean(np.square(pulls))) <= 1.25


def test_small_change_is_unflagged_only_between_constant_stars(tmp_path):
    rng = np.random.default_rng(0)
    stars = [
        (x + rng.uniform(-9, 9), y + rng.uniform(-9, 9), 1e5)
        for x, y in 50 + 70 * np.argwhere(np.ones((5, 5)))
    ]
    changes = [(*stars[index][:2], 1.5e4) for index in (0, 12)]
    batch = process_pair(tmp_path, observe_sources(rng, stars + changes), observe_sources(rng, stars, 4))
    assert [bool(find_alert(batch, change).flags) for change in changes] == [True, False]


def compress_and_decompress(directory, pixels, quantize_level, is_dithered=True):
    fits.CompImageHDU(
        pixels, quantize_level=quantize_level, quantize_method=1 if is_dithered else -1, dither_seed=1
    ).writeto(directory / "packed.fits", overwrite=True)
    return fits.getdata(directory / "packed.fits")


@pytest.mark.parametrize(
    ("radius", "quantize_level"),
    [(0, 0.25), (4, 0.25), (4, 0.5), (6, None), (6, 1), (9, 0.25), (13, 0.5), (13, 0.25)],
)
def test_stars_behind_small_patches_give_no_unflagged_alert(tmp_path, radius, quantize_level):
    rows, columns = np.indices((SIDE, SIDE))
    changes = [(180 + 45 * index, 60 + 80 * index, flux) for index, flux in enumerate((2500, 5000, 2e4, 1e5))]
    unflagged_count = 0
    for seed in range(3):
        rng = np.random.default_rng(seed)
        stars = draw_stars(rng, 150, 2000)
        images = np.array([observe_sources(rng, stars + changes), observe_sources(rng, stars, 4)])
        images -= SKY_ELECTRONS / GAIN
        for x, y, _ in sorted(stars, key=lambda star: -star[2])[:5]:
            images[0, np.hypot(columns - x, rows - y) < radius] = 0
        if quantize_level:
            images = [compress_and_decompress(tmp_path, pixels, quantize_level) for pixels in images]
        batch = process_pair(tmp_path, *images)
        alerts = [find_alert(batch, change) for change in changes]
        assert all(alert in alerts for alert in list_alerts(batch) if not alert.flags)
        unflagged_count += sum(not alert.flags for alert in alerts if alert)
    assert unflagged_count >= 11


@pytest.mark.parametrize("flux", [1e5, 3000])
def test_star_behind_a_coarsely_dithered_patch_gives_no_unflagged_alert(tmp_path, flux):
    rng, (rows, columns) = np.random.default_rng(0), np.indices((SIDE, SIDE))
    stars = [*draw_field(rng), (200, 200, flux)]
    images = np.array([observe_sources(rng, stars), observe_sources(rng, stars, 4)]) - SKY_ELECTRONS / GAIN
    images[0, np.hypot(columns - 200, rows - 200) < 4] = 0
    batch = process_pair(tmp_path, *(compress_and_decompress(tmp_path, pixels, 0.25) for pixels in images))
    assert count_false_alerts(batch, []) == 0


@parametrize_trigger("image_index", 0, 1, "K490: a padded faint star of the reference is a new source")
def test_faint_stars_behind_dithered_patches_give_no_unflagged_alert(tmp_path, image_index):
    rng, (rows, columns) = np.random.default_rng(0), np.indices((SIDE, SIDE))
    faint_stars = [(x, y, 3000) for x in (175, 200, 225) for y in (175, 200, 225)]
    stars = draw_field(rng) + faint_stars
    images = np.array([observe_sources(rng, stars), observe_sources(rng, stars)]) - SKY_ELECTRONS / GAIN
    for x, y, _ in faint_stars:
        images[image_index, np.hypot(columns - x, rows - y) < 4] = 0
    batch = process_pair(tmp_path, *(compress_and_decompress(tmp_path, pixels, 0.25) for pixels in images))
    assert all(find_alert(batch, star).flags for star in faint_stars)


@pytest.mark.parametrize("is_dithered", [False, True])
@pytest.mark.parametrize("is_coarse", [False, True])
def test_stars_behind_funpacked_padding_give_no_unflagged_alert(tmp_path, is_coarse, is_dithered):
    def quantize_pixels(pixels):
        level = (0.25 if is_dithered else 0.5) if is_coarse else 4
        return compress_and_decompress(tmp_path, pixels, level, is_dithered)

    rows, columns = np.indices((SIDE, SIDE))
    subtracted_sky = 0 if is_dithered else SKY_ELECTRONS / GAIN
    changes = [(180 + 45 * index, 60 + 80 * index, flux) for index, flux in enumerate((2500, 5000, 2e4, 1e5))]
    false_count = 0
    for seed in range(3):
        rng = np.random.default_rng(seed)
        stars = draw_stars(rng, 150, 2000)
        science = observe_sources(rng, stars + changes) - subtracted_sky
        science[columns + 0.2 * rows < 120] = 0
        reference = observe_sources(rng, stars, 4) - subtracted_sky
        batch = process_pair(tmp_path, quantize_pixels(science), quantize_pixels(reference))
        false_count += count_false_alerts(batch, changes)
    assert false_count == 0


@pytest.mark.parametrize("saturation", [1e9, 3e4])
def test_magnitude_of_a_bright_neighbor_is_correct_null_or_flagged(tmp_path, saturation):
    rng, neighbor, change = np.random.default_rng(0), (225, 200, 1e7), (200, 200, 3e5)
    stars = [*draw_field(rng), neighbor]
    images = np.minimum([observe_sources(rng, [*stars, change]), observe_sources(rng, stars, 4)], saturation)
    alert = find_alert(process_pair(tmp_path, *images, shared_cards={"SATURATE": saturation}), change)
    expected = pytest.approx(compute_magnitude(neighbor[2]), abs=0.3)
    assert alert.flags or alert.reference_magnitude in (None, expected)


@pytest.mark.parametrize("transparency", [1.0, 0.1])
def test_reference_distance_is_that_of_the_host(tmp_path, transparency):
    rng, change = np.random.default_rng(0), (200, 200, 2e5)
    stars = [*draw_field(rng), (203, 200, 500), (200, 220, 2e4)]
    science = add_noise(rng, transparency * render_sources([*stars, change]))
    cards = {"MAGZP": ZERO_POINT + 2.5 * math.log10(transparency)}
    alert = find_alert(process_pair(tmp_path, science, observe_sources(rng, stars, 25), cards), change)
    assert alert.reference_distance == pytest.approx(3 * ARCSECONDS_PER_PIXEL, abs=0.5)


@pytest.mark.parametrize("separation", [30, 7])
def test_flux_beside_another_change_is_correct_or_flagged(tmp_path, separation):
    pulls = []
    for seed in range(3):
        rng, change = np.random.default_rng(seed), (200, 200, 3e4)
        stars = draw_field(rng)
        science = observe_sources(rng, [*stars, change, (200 + separation, 200, 9e4)])
        batch = process_pair(tmp_path, science, observe_sources(rng, stars, 4), {"GAIN": GAIN})
        alert = find_alert(batch, change)
        pulls.append(0 if alert.flags else (alert.psf_flux - change[2] / GAIN) / alert.psf_flux_err)
    assert abs(np.mean(pulls)) < 3


@pytest.mark.parametrize("is_variable", [False, True])
def test_flux_errors_in_varying_seeing_cover_the_residuals(tmp_path, is_variable):
    pulls = []
    for seed in range(40):
        rng = np.random.default_rng([seed, 60])
        fwhm, stars = rng.uniform(2.8, 4), draw_stars(rng, 60, 8000, 5e5, slope=0.3)
        inner_stars = [star for star in stars if min(star[:2]) > 15 and max(star[:2]) < SIDE - 15]
        x, y, flux = sorted(inner_stars, key=lambda star: -star[2])[rng.integers(3)]
        flux *= rng.uniform(0.15, 0.6) * rng.choice([-1, 1])
        change = (x, y, flux) if is_variable else (*rng.uniform(30, SIDE - 30, 2), abs(flux))
        science = add_noise(rng, render_sources([*stars, change], fwhm, fwhm_gradient=0.15))
        batch = process_pair(tmp_path, science, observe_sources(rng, stars, 4), {"GAIN": GAIN})
        pulls += list_unflagged_pulls(batch, [change])
    assert np.sqrt(np.mean(np.square(pulls))) <= 1.25


@pytest.mark.parametrize("jump_fraction", [0.0, 0.4])
def test_fluxes_of_doubled_stars_are_unbiased_or_flagged(tmp_path, jump_fraction):
    pulls, changes = [], [(100.3, 120.6, 3e4), (280.7, 250.2, 3e4)]
    for seed in range(8):
        rng = np.random.default_rng([seed, 60])
        fwhm, stars = rng.uniform(2.8, 4), draw_stars(rng, 60, 8000, 5e5, slope=0.3)
        electrons = render_sources(stars + changes, fwhm)
        electrons = (1 - jump_fraction) * electrons + jump_fraction * np.roll(electrons, (3, 4), (0, 1))
        batch = process_pair(
            tmp_path, add_noise(rng, electrons), observe_sources(rng, stars, 4), {"GAIN": GAIN}
        )
        alerts = [(find_alert(batch, change), change[2] / GAIN) for change in changes]
        pulls += [0 if a.flags else (a.psf_flux - flux) / a.psf_flux_err for a, flux in alerts if a]
    assert abs(np.mean(pulls)) < 1.25


@parametrize_trigger("member_count", 0, 400, "K468: a star cluster makes the whole detector's limit shallow")
def test_limiting_magnitude_is_that_of_a_typical_position(tmp_path, member_count):
    rng, flux = np.random.default_rng(0), 1800
    stars = draw_stars(rng, 60, 1000)
    stars += [(*rng.normal(190, 25, 2), star[2]) for star in draw_stars(rng, member_count, 5000)]
    changes = [(40 + 75 * column, 45 + 75 * row, flux) for row in range(5) for column in range(5)]
    batch = process_pair(tmp_path, observe_sources(rng, stars + changes), observe_sources(rng, stars, 4))
    if sum(find_alert(batch, change) is not None for change in changes) < 20:
        pytest.fail("fewer than 20 of the 25 changes were detected")
    (footprint,) = list_footprints(batch.results)
    assert footprint.limiting_magnitude > compute_magnitude(flux)


@pytest.mark.parametrize("flare_count", [2, 30])
@pytest.mark.parametrize("fwhm", [3.2, 9.0])
def test_reference_distance_does_not_depend_on_the_science_seeing(tmp_path, fwhm, flare_count):
    rng = np.random.default_rng(0)
    faint = [(50.3 + 56 * x, 50 + 70 * y, 600) for x in range(6) for y in range(5)][:flare_count]
    stars = [s for s in draw_stars(rng, 80, 3e4) if all(math.dist(s[:2], f[:2]) > 20 for f in faint)]
    science = add_noise(rng, render_sources(stars + [(x, y, 1e5) for x, y, _ in faint], fwhm))
    batch = process_pair(tmp_path, science, observe_sources(rng, stars + faint, 4))
    for star in faint:
        alert = find_alert(batch, star)
        assert alert.reference_distance < 1.5 * ARCSECONDS_PER_PIXEL
        assert alert.reference_magnitude == pytest.approx(compute_magnitude(star[2]), abs=0.6)


@pytest.mark.parametrize("card_error", [0.0, 0.08, -0.08])
def test_magnitude_error_covers_a_slightly_wrong_zero_point(tmp_path, card_error):
    rng, change = np.random.default_rng(0), (200, 200, 3e5)
    stars = draw_field(rng)
    frames = observe_sources(rng, [*stars, change]), observe_sources(rng, stars, 4)
    alert = find_alert(process_pair(tmp_path, *frames, {"MAGZP": ZERO_POINT + card_error}), change)
    assert abs(alert.magnitude - compute_magnitude(change[2])) < 2 * alert.magnitude_err
    assert alert.magnitude_err < 0.02 + abs(card_error)


def test_plugin_that_overwrites_its_pixels_keeps_the_flag_of_a_padded_patch(tmp_path):
    def overwrite_pixels(science, reference, parameters):
        science.pixels[:] = np.random.default_rng(0).normal(200, 10, science.pixels.shape)
        return Detections([200], [200], [-5000], [100])

    rng = np.random.default_rng(0)
    stars = [*draw_field(rng), (200, 200, 1e4)]
    science = observe_sources(rng, stars)
    science[195:206, 195:206] = SKY_ELECTRONS / GAIN
    paths = write_pair(tmp_path, science, observe_sources(rng, stars, 4), HEADER)
    with open_file_pair(create_task(*paths), *paths) as files, np.errstate(all="ignore"):
        (alert,) = list_alerts(Batch(image_id="image", results=(run_pipeline(files, overwrite_pixels, {}),)))
    assert alert.flags == ["lossy_pixels"]
