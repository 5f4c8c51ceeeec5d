"""Magnitudes from pixels to results, for stars with and without wings."""

import numpy as np
import pytest
from astropy.io import fits
from astropy.modeling.models import Moffat2D

from polaris_relay.model.alert_flags import AlertFlag
from polaris_relay.model.alert_values import get_column
from tests.pipeline.frames import (
    TANGENT_WCS,
    get_detections,
    get_flags,
    process_files,
    render_gaussians,
    write_pair,
)

SIDE, ZERO_POINT, MAGNITUDE = 320, 28.0, 16.0
SOURCE = (160.3, 151.7, 10 ** (0.4 * (ZERO_POINT - MAGNITUDE)))


def write_field(path, sources, fwhm, beta, transparency, zero_point):
    generator = np.random.default_rng(1)
    stars = np.column_stack([*generator.uniform(0, SIDE, (2, 40)), 10 ** generator.uniform(3.5, 5.5, 40)])
    stars = stars[np.hypot(*(stars[:, :2] - SOURCE[:2]).T) > 20]
    core_width, (y, x) = fwhm / (2 * np.sqrt(2 ** (1 / beta) - 1)), np.mgrid[:SIDE, :SIDE]
    pixels = sum(
        Moffat2D.evaluate(x, y, flux * (beta - 1) / (np.pi * core_width**2), *center, core_width, beta)
        for *center, flux in [*stars, *sources]
    )
    counts = np.random.default_rng(len(sources)).poisson(1000 + transparency * pixels).astype("f4")
    fits.writeto(path, counts, fits.Header({"MAGZP": zero_point} if zero_point else {}))
    return path


@pytest.mark.parametrize("has_science_zero_point", [True, False])
@pytest.mark.parametrize(
    ("fwhm", "beta", "reference_beta", "transparency"),
    [
        (3.5, 50, 50, 0.2),
        (2.5, 4.5, 4.5, 1.0),
        (3.5, 2.5, 2.5, 0.4),
        (5.0, 2.5, 5.0, 0.7),
        (3.0, 5.0, 2.5, 2.0),
    ],
)
def test_magnitude_is_within_a_tenth(
    tmp_path, fwhm, beta, reference_beta, transparency, has_science_zero_point
):
    zero_point = ZERO_POINT + 2.5 * np.log10(transparency) if has_science_zero_point else None
    reply = process_files(
        write_field(tmp_path / "science.fits", [SOURCE], fwhm, beta, transparency, zero_point),
        write_field(tmp_path / "reference.fits", [], 3.0, reference_beta, 1.0, ZERO_POINT),
    )
    detections = get_detections(reply)
    distances = np.hypot(detections["x"] - SOURCE[0], detections["y"] - SOURCE[1])
    assert distances.min() < 0.5
    assert get_column(reply.result, "magnitude")[distances.argmin()] == pytest.approx(MAGNITUDE, abs=0.1)
    assert not [problem for problem in reply.result.problems if "zero point" in problem.reason]


def process_field(directory, source_count, source_sigma, change):
    """Return the reply for constant Gaussian sources of `source_sigma`, plus the pixels `change`."""
    sources = [
        (30 + 40 * (index % 6), 30 + 45 * (index // 6), (2500 + 600 * index) * source_sigma**2)
        for index in range(source_count)
    ]
    science, reference = (
        render_gaussians(SIDE, sources, source_sigma)
        + np.random.default_rng(seed).normal(700, 9, change.shape)
        for seed in (1, 2)
    )
    images = science + change.clip(min=0), reference - change.clip(max=0)
    return process_files(*write_pair(directory, *images, TANGENT_WCS | {"MJD-AVG": 60000.5}))


@pytest.mark.parametrize(
    ("source_count", "source_sigma", "flux", "is_flagged"),
    [
        (10, 3.0, 8000, True),
        (10, 3.0, -8000, True),
        (10, 1.8, 8000, True),
        (10, 2.0, 1000, None),
        (1, 3.0, 2500, True),
        (2, 2.0, 800, None),
        (2, 1.7, 800, None),
        (10, 1.5, 1000, False),
        (10, 1.5, 8000, False),
        (1, 1.5, 8000, True),
    ],
)
def test_flux_among_galaxies_is_right_and_flagged(tmp_path, source_count, source_sigma, flux, is_flagged):
    """Faint alerts among slightly wider sources (None) may confirm their profile."""
    reply = process_field(tmp_path, source_count, source_sigma, render_gaussians(SIDE, [(150.3, 200, flux)]))
    (detection,), (flags,) = get_detections(reply), get_flags(reply)
    tolerance = 0.1 * abs(flux)
    if is_flagged is None and flags != AlertFlag.PSF_UNCERTAIN:
        assert flags == 0 and detection["psfFluxErr"] < 110
        tolerance = 2 * float(detection["psfFluxErr"])
    assert detection["psfFlux"] == pytest.approx(flux, abs=tolerance) and not reply.result.problems
    assert is_flagged is None or flags == AlertFlag.PSF_UNCERTAIN * is_flagged


@pytest.mark.parametrize(
    "track", [np.ones((1, 1)), np.ones((2, 2)), np.eye(4)], ids=("1x1", "2x2", "diagonal")
)
def test_cosmic_ray_does_not_discredit_the_profile(tmp_path, track):
    change = np.zeros((SIDE, SIDE))
    change[200 : 200 + len(track), 150 : 150 + len(track)] = 3000 * track
    reply = process_field(tmp_path, 10, 2.0, change)
    assert len(get_detections(reply)) == 1 and get_flags(reply) == [0]


def test_three_stars_give_the_profile_among_slightly_wider_galaxies(tmp_path):
    stars = render_gaussians(SIDE, [(40 + 50 * index, 260, 20_000) for index in range(3)])
    galaxies = render_gaussians(SIDE, [(30 + 25 * index, 60, 40_000) for index in range(10)], 1.8)
    science, reference = (
        stars + galaxies + np.random.default_rng(seed).normal(700, 9, stars.shape) for seed in (1, 2)
    )
    science += render_gaussians(SIDE, [(150.3, 200, 4000)])
    (detection,) = get_detections(process_files(*write_pair(tmp_path, science, reference)))
    assert detection["psfFlux"] == pytest.approx(4000, rel=0.06)


@pytest.mark.parametrize(("x_factor", "y_factor"), [(2, 1), (1, 2)])
def test_magnitude_of_a_frame_that_is_binned_along_one_axis(tmp_path, x_factor, y_factor):
    paths = (
        write_field(tmp_path / "science.fits", [SOURCE], 6.0, 50, 1.0, None),
        write_field(tmp_path / "reference.fits", [], 6.0, 50, 1.0, ZERO_POINT),
    )
    for path, factors in zip(paths, [(x_factor, y_factor), (1, 1)], strict=True):
        pixels, header = fits.getdata(path, header=True)
        header.update(TANGENT_WCS)
        for axis, factor in enumerate(factors, 1):
            header[f"CDELT{axis}"] *= factor
            header[f"CRPIX{axis}"] = 0.5
        binned = pixels.reshape(-1, factors[1], SIDE // factors[0], factors[0]).sum(axis=(1, 3))
        fits.writeto(path, binned, header, overwrite=True)
    assert get_column(process_files(*paths).result, "magnitude") == pytest.approx([MAGNITUDE], abs=0.1)
