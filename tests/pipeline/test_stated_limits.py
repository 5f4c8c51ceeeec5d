"""K302, K359 and K461: a footprint or a flag names what the pipeline cannot determine."""

import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.model.alert_flags import AlertFlag
from tests.pipeline.frames import (
    SIDE,
    TRANSIENT,
    assert_detections_match,
    create_stars,
    get_detections,
    get_flags,
    observe_sources,
    process_files,
    render_gaussians,
    write_pair,
)
from tests.pipeline.test_difficult_stars import add_noise, create_faint_stars

STAR_FLUX, GALAXY_FLUX = 120_000, 15_000


def process_change(directory, sky, flux, seed):
    """Return whether the change has an alert, and the footprint."""
    frames = add_noise([sky + render_gaussians(SIDE, (*TRANSIENT[:2], flux)), sky], seed)
    reply = process_files(*write_pair(directory, *frames))
    detections = get_detections(reply)
    distances = np.hypot(detections["x"] - TRANSIENT[0], detections["y"] - TRANSIENT[1])
    return (distances < 3).any(), reply.result.footprints[0]


def render_bright_star(seed, count, flux):
    stars = create_faint_stars(seed, count, 800) * (1, 1, 0) + (0, 0, flux)
    return render_gaussians(SIDE, [*stars, (*TRANSIENT[:2], STAR_FLUX)])


def render_galaxy(seed):
    galaxy = render_gaussians(SIDE, (TRANSIENT[0] + 2, TRANSIENT[1], GALAXY_FLUX), 2.5)
    return galaxy + render_gaussians(SIDE, create_faint_stars(seed, 10, 7500))


@pytest.mark.parametrize(
    ("render_sky", "host_flux", "change"),
    [
        (lambda seed: render_bright_star(seed, 12, 1800), STAR_FLUX, 14_400),
        (lambda seed: render_bright_star(seed, 8, 700), STAR_FLUX, -24_000),
        (render_galaxy, GALAXY_FLUX, 750),
    ],
    ids=["star", "star-among-fainter-stars", "galaxy"],
)
def test_missed_change_on_a_known_source_is_below_the_stated_limit(tmp_path, render_sky, host_flux, change):
    outcomes = [process_change(tmp_path, render_sky(seed), change, seed) for seed in range(20)]
    footprints = [footprint for is_found, footprint in outcomes if not is_found]
    assert footprints
    for footprint in footprints:
        host_limit = footprint.limiting_host_fraction * host_flux
        assert footprint.limiting_flux < abs(change) < footprint.limiting_flux + host_limit


def test_host_fraction_among_bright_stars_is_near_min_relative_change(tmp_path):
    is_found, footprint = process_change(tmp_path, render_bright_star(0, 20, 30_000), 10_000, 0)
    assert is_found and 0.05 < footprint.limiting_host_fraction < 0.06


def quantize_pixels(directory, pixels, level, method):
    hdu = fits.CompImageHDU(pixels, quantize_level=level, quantize_method=method, dither_seed=1)
    hdu.writeto(directory / "packed.fits", overwrite=True)
    return fits.getdata(directory / "packed.fits")


@pytest.mark.parametrize(("level", "method"), [(0.5, 1), (0.25, 1), (0.25, -1)])
def test_star_behind_a_decompressed_patch_is_flagged(tmp_path, level, method):
    science, reference = (observe_sources([*create_stars(0), (100, 140, 2e4)], seed) - 200 for seed in (1, 2))
    science[132:149, 92:109] = 0
    reply = process_files(*write_pair(tmp_path, quantize_pixels(tmp_path, science, level, method), reference))
    assert_detections_match(get_detections(reply), [(100, 140, -2e4)])
    assert AlertFlag.LOSSY_PIXELS in get_flags(reply)[0]


def test_sky_with_the_uniform_noise_of_a_coarse_dither_is_searched(tmp_path):
    stars, change = create_stars(0), (*TRANSIENT[:2], 5e4)
    science = quantize_pixels(tmp_path, observe_sources([*stars, change], 1), 0.1, 1)
    reply = process_files(*write_pair(tmp_path, science, observe_sources(stars, 2)))
    assert_detections_match(get_detections(reply), [change])


def test_only_stars_behind_the_padding_of_a_sky_of_few_counts_are_flagged(tmp_path):
    stars = create_stars(0) * (1, 1, 0.02)
    science = observe_sources([*stars, (*TRANSIENT[:2], 500)], 1, sky=0.4)
    science[:, :60] = 0
    reply = process_files(*write_pair(tmp_path, science, observe_sources(stars, 2, sky=0.4)))
    is_flagged = np.array([AlertFlag.LOSSY_PIXELS in flags for flags in get_flags(reply)])
    assert is_flagged.any()
    assert_detections_match(get_detections(reply)[~is_flagged], [TRANSIENT])
