"""References of another size, and frames whose stars are too wide for the ordinary measurement."""

import io

import numpy as np
import pytest
from astropy.io import fits
from scipy import ndimage, signal

from polaris_relay.model.alert_values import get_column
from polaris_relay.pipeline.cutout_types import CutoutPosition
from polaris_relay.pipeline.detection import run_pipeline
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.plugin import Detections
from tests.pipeline.frames import (
    TANGENT_WCS,
    TRANSIENT,
    assert_detections_match,
    create_task,
    get_detections,
    process_files,
    render_gaussians,
    write_pair,
)

_rng = np.random.default_rng(0)
WIDE_STARS = np.column_stack([_rng.uniform(0, 1200, (1500, 2)), 10 ** _rng.uniform(3.3, 5.3, 1500)])
WIDE_SKY = 200 + render_gaussians(1200, WIDE_STARS)
LEFT, TOP = 710, 420


def write_frame_and_wide_reference(directory, pointing_error_pixels=None, is_transposed=False):
    """Write a frame that shows 5% of its reference. Without `pointing_error_pixels`, it has no WCS."""
    rng = np.random.default_rng(1)
    science = 0.7 * WIDE_SKY[TOP : TOP + 256, LEFT : LEFT + 300] + render_gaussians(300, TRANSIENT)[:256]
    cards = {}
    if pointing_error_pixels is not None:
        cards = {**TANGENT_WCS, "CRPIX1": 32 - LEFT + pointing_error_pixels, "CRPIX2": 30 - TOP}
    fits.writeto(directory / "science.fits", rng.poisson(science).astype("f4"), fits.Header(cards))
    reference, reference_cards = rng.poisson(WIDE_SKY).astype("f4"), {**TANGENT_WCS, "MAGZP": 25.0}
    if is_transposed:
        reference = reference.T.copy()
        reference_cards |= {"CRPIX1": 30, "CRPIX2": 32, "PC1_1": 0, "PC1_2": 1, "PC2_1": 1, "PC2_2": 0}
    fits.writeto(directory / "reference.fits", reference, fits.Header(reference_cards))
    return directory / "science.fits", directory / "reference.fits"


@pytest.mark.parametrize(
    ("pointing_error_pixels", "is_transposed"),
    [(0, False), (25, False), (400, False), (None, False), (25, True)],
)
def test_larger_reference_gives_the_position_and_magnitude(tmp_path, pointing_error_pixels, is_transposed):
    reply = process_files(*write_frame_and_wide_reference(tmp_path, pointing_error_pixels, is_transposed))
    detections = get_detections(reply)
    assert_detections_match(detections, [TRANSIENT])
    assert detections["dec"][0] == pytest.approx(-30 + 2e-4 * (TOP + TRANSIENT[1] - 29), abs=2e-4)
    expected = 25 - 2.5 * np.log10(TRANSIENT[2] / 0.7)
    assert get_column(reply.result, "magnitude")[0] == pytest.approx(expected, abs=0.1)


def test_cutouts_of_a_larger_reference_are_aligned(tmp_path):
    paths = write_frame_and_wide_reference(tmp_path, 0)
    (cutouts,) = process_files(*paths, cutout_positions=[CutoutPosition(0, 100, 140)]).cutouts
    expected = fits.getdata(paths[1])[TOP + 103 : TOP + 178, LEFT + 63 : LEFT + 138]
    assert np.array_equal(fits.getdata(io.BytesIO(cutouts.reference)), expected)


def test_plugin_receives_a_larger_reference_on_the_science_grid(tmp_path):
    def detect_changes(science, reference, parameters):
        assert np.corrcoef(science.pixels.ravel(), reference.pixels.ravel())[0, 1] > 0.98
        return Detections([1], [2], [3], [1])

    paths = write_frame_and_wide_reference(tmp_path, 0)
    with open_file_pair(create_task(*paths), *paths) as files:
        assert run_pipeline(files, detect_changes, {}).alert_count == 1


def test_smaller_reference_is_searched_where_it_overlaps(tmp_path):
    rng = np.random.default_rng(2)
    science = rng.poisson(WIDE_SKY[:256, :256] + render_gaussians(256, TRANSIENT))
    paths = write_pair(tmp_path, science.astype("f4"), rng.poisson(WIDE_SKY[30:220, 20:240]).astype("f4"))
    assert_detections_match(get_detections(process_files(*paths)), [TRANSIENT])


def test_larger_reference_of_another_field_fails(tmp_path):
    rng = np.random.default_rng(3)
    frames = (rng.poisson(pixels).astype("f4") for pixels in (WIDE_SKY[:256, :256], WIDE_SKY[300:, 300:]))
    assert "cannot register" in process_files(*write_pair(tmp_path, *frames)).reason


def observe_defocused_cluster(radius, star_seed, seed, offset=(0, 0), sources=()):
    """Return a frame whose stars are mottled rings, and whose hot pixels do not move with `offset`."""
    rng, star_rng, hot_rng = map(np.random.default_rng, (seed, star_seed, 99))
    y, x = np.mgrid[-30:31, -30:31]
    ring = (np.hypot(x, y) < radius) & (np.hypot(x, y) > 0.4 * radius)
    ring = ndimage.gaussian_filter(ring * np.exp(ndimage.gaussian_filter(rng.normal(size=x.shape), 2.5)), 1.2)
    points, hot_pixels = np.zeros((2, 600, 600))
    rows, columns = np.clip(star_rng.normal(300, 100, (2, 50)), 30, 570).astype(int)
    points[rows, columns] = radius**2 * 10 ** star_rng.uniform(2.3, 4.2, 50)
    points = np.roll(points, offset, (1, 0))
    for column, row, flux in sources:
        points[row, column] += flux
    hot_pixels[tuple(hot_rng.integers(600, size=(2, 100)))] = 10 ** hot_rng.uniform(2.3, 3.5, 100)
    sky = np.maximum(signal.fftconvolve(points, ring / ring.sum(), "same"), 0)
    return rng.poisson(500 + sky + hot_pixels).astype("f4")


@pytest.mark.parametrize("radius", [4, 8, 12, 18])
def test_defocused_frames_12_pixels_apart_leave_only_the_transient(tmp_path, radius):
    source = (520, 90, 1500 * radius**2)
    frames = (
        observe_defocused_cluster(radius, 1, 1, (11, -5), [source]),
        observe_defocused_cluster(radius, 1, 2),
    )
    reply = process_files(*write_pair(tmp_path, *frames))
    is_reliable = get_column(reply.result, "reliability") > 0.5
    assert_detections_match(get_detections(reply)[is_reliable], [source], radius / 3)


@pytest.mark.parametrize(("radius", "seed"), [(12, 1), (12, 7), (18, 0), (18, 5)])
def test_defocused_frames_of_two_clusters_fail_despite_common_hot_pixels(tmp_path, radius, seed):
    frames = observe_defocused_cluster(radius, seed, 1), observe_defocused_cluster(radius, seed + 50, 2)
    assert "cannot register" in process_files(*write_pair(tmp_path, *frames)).reason
