"""Magnitudes from pixels to results, for stars with and without wings."""

import numpy as np
import pytest
from astropy.io import fits
from astropy.modeling.models import Moffat2D

from polaris_relay.model.alert_values import get_column
from tests.pipeline.frames import get_detections, process_files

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
