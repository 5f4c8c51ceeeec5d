"""K635 to K637: a light curve states a limit only where it holds, and has the time of every exposure."""

import numpy as np
import pytest
from astropy.wcs import WCS
from msgspec.structs import replace

from polaris_relay.model.batch import Batch, DetectorStatus
from tests.pipeline.frames import SIDE, TANGENT_WCS, get_flags, observe_sources, process_files, write_pair
from tests.search.test_light_curves import create_result, find_points

HEADER = TANGENT_WCS | {"MAGZP": 31.4}
"""A count is 1 nJy."""
CLOUD_CENTER = (60, 60)


def create_star_grid():
    rng = np.random.default_rng(0)
    positions = np.reshape(np.mgrid[40:SIDE:40, 40:SIDE:40].T, (-1, 2)) + rng.uniform(-5, 5, (36, 2))
    return np.column_stack([positions, 10 ** rng.uniform(4, 5, len(positions))])


def find_point(directory, science_sources, reference_sources, pixel):
    frames = observe_sources(science_sources, 1), observe_sources(reference_sources, 2)
    result = process_files(*write_pair(directory, *frames, HEADER)).result
    position = WCS(HEADER).all_pix2world([pixel], 0)[0]
    (point,), _ = find_points(directory, [Batch(image_id="image", results=(result,))], *position)
    return point


def apply_cloud(sources, extinction_magnitudes, sigma_pixels):
    profile = np.exp(-0.5 * ((sources[:, :2] - CLOUD_CENTER) ** 2).sum(axis=1) / sigma_pixels**2)
    return np.column_stack([sources[:, :2], sources[:, 2] * 10 ** (-0.4 * extinction_magnitudes * profile)])


SMALL_CLOUD = pytest.param(
    (3, 10), marks=pytest.mark.xfail(strict=True, reason="K645: a fainter source gives the same pixels")
)


@pytest.mark.parametrize("cloud", [(3.5, 45), (2, 45), (5, 25), (4, 80), SMALL_CLOUD])
def test_source_under_a_cloud_is_not_brighter_than_the_limit(tmp_path, cloud):
    stars, flux = create_star_grid(), 3000
    sources = apply_cloud(np.array([*stars, (*CLOUD_CENTER, flux)]), *cloud)
    point = find_point(tmp_path, sources, stars, CLOUD_CENTER)
    assert point.status != "limit" or point.limiting_flux > flux


def test_source_under_a_cloud_over_two_stars_has_no_limit(tmp_path):
    stars = np.array([(45, 60, 5e4), (75, 60, 5e4), *(s for s in create_star_grid() if max(s[:2]) > 100)])
    sources = apply_cloud(np.array([*stars, (*CLOUD_CENTER, 3000)]), 3, 14)
    assert find_point(tmp_path, sources, stars, CLOUD_CENTER).status == "not_searched"


def test_clear_part_of_a_cloudy_detector_has_a_limit(tmp_path):
    stars = create_star_grid()
    assert find_point(tmp_path, apply_cloud(stars, 3.5, 30), stars, (220, 220)).status == "limit"


def test_isolated_stars_that_vanish_are_no_cloud(tmp_path):
    stars = create_star_grid()
    point = find_point(tmp_path, np.delete(stars, [0, 3, 15, 30, 35], axis=0), stars, CLOUD_CENTER)
    assert point.status == "limit" and point.limiting_flux < 1000


@pytest.mark.parametrize("offset", [(0.4, 0.3), (3.4, 0.3), (-0.4, 0.3)])
@pytest.mark.parametrize("x", [0.6, 1.6, 2.6, 3.6, 4.6, 6.6, SIDE - 1.6])
def test_bright_source_near_the_border_has_no_limit(tmp_path, x, offset):
    stars = create_star_grid()
    sources = [*stars + np.array([*offset, 0]), (x, 100, 10_000)]
    # The reference's WCS locates the detector.
    point = find_point(tmp_path, sources, stars, np.subtract((x, 100), offset))
    assert point.status != "limit"


def test_position_ten_pixels_inside_the_border_has_a_limit(tmp_path):
    assert find_point(tmp_path, create_star_grid(), create_star_grid(), (10, SIDE - 11)).status == "limit"


def test_exposure_without_a_time_does_not_reorder_the_others(tmp_path):
    results = [replace(create_result(), midpoint_mjd_tai=mjd) for mjd in (50_002.0, 50_001.0, 0.0)]
    results[2] = replace(results[2], status=DetectorStatus.FAILED)
    batches = [Batch(image_id=f"image-{index}", results=(item,)) for index, item in enumerate(results)]
    points, _ = find_points(tmp_path, batches, 10, 20)
    assert list(filter(None, (point.midpoint_mjd_tai for point in points))) == [50_001, 50_002]


@pytest.mark.parametrize("cloud", [(3.5, 45), (2, 45), (5, 25), (4, 80)])
def test_stars_under_a_cloud_give_no_unflagged_alert(tmp_path, cloud):
    stars = create_star_grid()
    frames = observe_sources(apply_cloud(stars, *cloud), 1), observe_sources(stars, 2)
    assert all(get_flags(process_files(*write_pair(tmp_path, *frames, HEADER))))
