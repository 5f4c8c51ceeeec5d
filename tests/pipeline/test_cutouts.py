import io

import cv2
import numpy as np
import pytest
from astropy.io import fits
from astropy.wcs import WCS

from polaris_relay.pipeline.cutout_format import encode_cutout, render_png
from polaris_relay.pipeline.cutout_types import CutoutPosition
from polaris_relay.pipeline.jobs import FailureKind
from tests.pipeline.frames import (
    TANGENT_WCS,
    TRANSIENT,
    create_stars,
    observe_sources,
    process_files,
    render_gaussians,
    write_pair,
)

STARS = np.array([(20, 20, 5e4), (60, 30, 9e4), (100, 90, 7e4), (30, 100, 6e4)])
REFERENCE = 100 + render_gaussians(128, STARS)
SCIENCE = 300 + render_gaussians(128, [*(STARS * (1, 1, 1.2) + (0.7, -0.4, 0)), (45, 50, 2e4)], 1.9)


def request_cutouts(directory, *positions):
    paths = write_pair(directory, SCIENCE, REFERENCE, TANGENT_WCS)
    return process_files(*paths, cutout_positions=[CutoutPosition(*position) for position in positions])


def test_cutouts_are_centered_and_the_difference_shows_only_the_change(tmp_path):
    (cutouts,) = request_cutouts(tmp_path, (0, 45.2, 49.9)).cutouts
    science, header = fits.getdata(io.BytesIO(cutouts.science), header=True)
    assert np.array_equal(science, SCIENCE[13:88, 8:83].astype(np.float32))
    expected = WCS(fits.Header(TANGENT_WCS)).pixel_to_world(8 - 0.7, 13 + 0.4)
    assert WCS(header).pixel_to_world(0, 0).separation(expected).arcsec < 0.001
    residual = fits.getdata(io.BytesIO(cutouts.difference)) - render_gaussians(75, (37, 37, 2e4), 1.9)
    assert np.abs(residual).max() < 0.01 * science.max()


def test_cutout_does_not_depend_on_the_other_positions(tmp_path):
    corner, center = request_cutouts(tmp_path, (0, 0, 0), (0, 45, 50)).cutouts
    assert [center] == request_cutouts(tmp_path, (0, 45, 50)).cutouts
    assert np.isfinite(fits.getdata(io.BytesIO(corner.science))).sum() == 38 * 38


@pytest.mark.parametrize("position", [(1, 5, 5), (-1, 5, 5), (0, 1e9, 5), (0, 5, float("nan"))])
def test_position_outside_the_file_is_refused(tmp_path, position):
    assert request_cutouts(tmp_path, position).failure is FailureKind.INVALID_INPUT


@pytest.mark.parametrize(("fill_value", "expected"), [(7.0, 128), (np.nan, 0)])
def test_png_has_y_pointing_up(fill_value, expected):
    pixels = np.full((5, 6), 7, np.float32)
    pixels[0, 1], pixels[4, 0] = 100, fill_value
    image = cv2.imdecode(np.frombuffer(render_png(encode_cutout(pixels, {})), np.uint8), cv2.IMREAD_UNCHANGED)
    assert (image.shape, image[4, 1], image[0, 0]) == ((5, 6), 255, expected)


@pytest.mark.parametrize("science_cards", [{}, *(TANGENT_WCS | {"CRVAL2": dec} for dec in (-30.01, -30.001))])
def test_cutout_has_the_references_wcs_if_the_science_wcs_is_absent_or_wrong(tmp_path, science_cards):
    paths = write_pair(tmp_path, SCIENCE, REFERENCE, TANGENT_WCS)
    fits.writeto(paths[0], SCIENCE, fits.Header(science_cards), overwrite=True)
    (cutouts,) = process_files(*paths, cutout_positions=[CutoutPosition(0, 45, 50)]).cutouts
    expected = WCS(fits.Header(TANGENT_WCS)).pixel_to_world(45 - 0.7, 50 + 0.4)
    assert (
        WCS(fits.getheader(io.BytesIO(cutouts.science))).pixel_to_world(37, 37).separation(expected).arcsec
        < 0.05
    )


def test_cutout_at_the_reference_point_does_not_keep_a_wrong_rotation(tmp_path):
    paths = write_pair(tmp_path, SCIENCE, REFERENCE, TANGENT_WCS)
    fits.setval(paths[0], "CROTA2", value=90.0)
    (cutouts,) = process_files(*paths, cutout_positions=[CutoutPosition(0, 31, 29)]).cutouts
    expected = WCS(fits.Header(TANGENT_WCS)).pixel_to_world(31 - 37.7, 29 - 36.6)
    actual = WCS(fits.getheader(io.BytesIO(cutouts.science))).pixel_to_world(0, 0)
    assert actual.separation(expected).arcsec < 0.05


def test_pair_that_cannot_be_registered_has_cutouts(tmp_path):
    science, reference = observe_sources([TRANSIENT], 1), observe_sources(create_stars(1), 2)
    paths = write_pair(tmp_path, science, reference, TANGENT_WCS)
    assert "cannot register" in process_files(*paths).reason
    (cutouts,) = process_files(*paths, cutout_positions=[CutoutPosition(0, 100, 140)]).cutouts
    assert np.array_equal(fits.getdata(io.BytesIO(cutouts.science)), science[103:178, 63:138])
    assert np.array_equal(fits.getdata(io.BytesIO(cutouts.reference)), reference[103:178, 63:138])
    assert fits.getdata(io.BytesIO(cutouts.difference))[37, 37] > 100
