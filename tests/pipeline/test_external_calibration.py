"""The relay's registration, flux scale and searched area apply to the results of every pipeline."""

import shutil

import numpy as np
import pytest
from astropy.io import fits
from astropy.wcs import WCS

from polaris_relay.pipeline.relation import unite_masks
from tests.pipeline.frames import (
    SIDE,
    TANGENT_WCS,
    assert_detections_match,
    create_stars,
    get_column,
    get_detections,
    observe_sources,
    write_pair,
)
from tests.pipeline.test_external_command import EXAMPLE_PATH, HEADER, create_script_table, run_table

CARDS = TANGENT_WCS | {"MAGZP": 27.0}
SHIFT = np.array([6.3, -4.1, 0])
"""Reference minus science position. Both headers have one WCS, so the science image has a pointing error."""
TRANSPARENCY = 0.6
X, Y, FLUX = 60.0, 70.0, 9000.0


def write_shifted_pair(directory, shift=SHIFT, undefined_columns=0, changes=(), sigma=1.5):
    stars = create_stars(1)
    science = observe_sources(np.vstack([stars, *changes]) * [1, 1, TRANSPARENCY], 2, sigma=sigma)
    science[:, SIDE - undefined_columns :] = np.nan
    return write_pair(directory, science, observe_sources(stars + shift, 3), fits.Header(CARDS))


def assert_true_values(reply, x, y, flux, tolerance_pixels, tolerance_mag):
    """`flux` is that of a clear night."""
    detections = get_detections(reply)
    index = np.hypot(detections["x"] - x, detections["y"] - y).argmin()
    position = WCS(CARDS).world_to_pixel_values(detections["ra"][index], detections["dec"][index])
    assert np.array(position) == pytest.approx(np.add(SHIFT[:2], (x, y)), abs=tolerance_pixels)
    magnitude = get_column(reply.result, "magnitude", np.nan)[index]
    assert magnitude == pytest.approx(27 - 2.5 * np.log10(flux), abs=tolerance_mag)


@pytest.mark.parametrize(
    ("placeholder", "reference_position"),
    [
        ("{reference_image}", None),
        ("{reference}", None),
        ("{reference_image}", (X, Y)),
        ("{reference}", np.add(SHIFT[:2], (X, Y))),
    ],
)
def test_position_and_magnitude_follow_the_reference(tmp_path, placeholder, reference_position):
    columns = {"x": X, "y": Y, "flux": TRANSPARENCY * FLUX, "flux_error": 50}
    if reference_position is not None:
        columns["reference_x"], columns["reference_y"] = reference_position
    script = f"printf '{','.join(columns)}\n{','.join(map(str, columns.values()))}\n' > \"$1\""
    reply = run_table(write_shifted_pair(tmp_path), create_script_table(script, placeholder))
    assert_true_values(reply, X, Y, FLUX, 0.1, 0.03)
    (footprint,) = reply.result.footprints
    assert footprint.zero_point == pytest.approx(27 + 2.5 * np.log10(TRANSPARENCY), abs=0.03)
    corner = WCS(CARDS).world_to_pixel_values(*footprint.corners[0])
    assert np.array(corner) == pytest.approx(SHIFT[:2] - 0.5, abs=0.1)


@pytest.mark.parametrize("options", [{"undefined_columns": 100}, {"shift": np.array([100, 0, 0])}])
def test_sky_without_pixels_of_both_images_is_not_searched(tmp_path, options):
    table = create_script_table(f"printf '{HEADER}' > \"$1\"", "{reference_image}")
    (footprint,) = run_table(write_shifted_pair(tmp_path, **options), table).result.footprints
    assert len(footprint.unsearched_areas) == 1
    assert 0.55 < footprint.searched_box[2] <= (SIDE - 100) / SIDE


def test_reference_of_another_field_is_named(tmp_path):
    science, reference = (observe_sources(create_stars(seed), seed) for seed in (1, 2))
    pair = write_pair(tmp_path, science, reference, fits.Header(CARDS))
    reply = run_table(pair, create_script_table(f"printf '{HEADER}3,4,50,2\n' > \"$1\"", "{reference}"))
    assert len(get_detections(reply)) == 1
    assert sum("follow the science header" in problem.reason for problem in reply.result.problems) == 1


def test_each_run_gets_the_stored_bytes(tmp_path):
    pair = tmp_path / "science.fits", tmp_path / "reference.fits"
    for seed, path in enumerate(pair):
        hdus = [fits.ImageHDU(observe_sources(create_stars(n), seed), name=f"CCD{n}") for n in (1, 2)]
        fits.HDUList([fits.PrimaryHDU(), *hdus]).writeto(path)
    script = f'printf "{HEADER}3,4,$(wc -c < "$2"),2\n" > "$1"; echo >> "$2"'
    reply = run_table(pair, create_script_table(script, "{science}", "{science_hdu}"))
    assert get_detections(reply)["psfFlux"].tolist() == [pair[0].stat().st_size] * 2


@pytest.mark.skipif(not shutil.which("source-extractor"), reason="needs source-extractor")
@pytest.mark.parametrize("sigma", [1.2, 1.5, 2.0])
def test_example_measures_isolated_and_blended_sources(tmp_path, sigma):
    stars = create_stars(1)
    neighbor = stars[np.abs(stars[:, :2] - SIDE / 2).max(axis=1) < 100][0]
    changes = [(X, Y, 30_000), (neighbor[0] + 8, neighbor[1], 3 * neighbor[2] + 30_000)]
    table = {"command": [str(EXAMPLE_PATH), "{science_image}", "{reference_image}", "{output}"]}
    reply = run_table(write_shifted_pair(tmp_path, changes=changes, sigma=sigma), table)
    assert len(get_detections(reply)) == len(changes)
    for change in changes:
        assert_true_values(reply, *change, 0.5, 0.1)


def find_footprint(directory, science):
    pair = write_pair(directory, science, observe_sources(create_stars(1), 3, sky=1000), fits.Header(CARDS))
    (footprint,) = run_table(pair, create_script_table(f"printf '{HEADER}' > \"$1\"")).result.footprints
    return footprint


@pytest.mark.parametrize("sky", [100, 400, 3000])
def test_only_a_cloud_and_not_the_sky_level_limits_the_searched_area(tmp_path, sky):
    stars = create_stars(1)
    assert not find_footprint(tmp_path, observe_sources(stars, 2, sky=sky)).unsearched_areas
    stars[stars[:, 0] < SIDE / 3, 2] *= 0.2
    (directory := tmp_path / "cloud").mkdir()
    assert find_footprint(directory, observe_sources(stars, 2, sky=sky)).unsearched_areas


def test_image_without_the_stars_of_its_reference_is_not_searched(tmp_path):
    footprint = find_footprint(tmp_path, observe_sources([], 2))
    assert footprint.unsearched_areas == (footprint.corners,)


def test_masks_of_the_pipeline_and_of_the_relay_are_united():
    stated, measured = np.zeros((2, 2), bool), np.zeros((4, 3), bool)
    stated[0, 0] = measured[3, 2] = True
    assert unite_masks(stated, measured).tolist() == [[1, 1, 0], [1, 1, 0], [0, 0, 0], [0, 0, 1]]


@pytest.mark.skipif(not shutil.which("source-extractor"), reason="needs source-extractor")
def test_example_finds_a_source_near_a_brighter_star(tmp_path):
    """K1055"""
    stars, source = np.vstack([create_stars(1), (X + 12, Y, 15 * FLUX)]), (X, Y, 2 * FLUX)
    pair = write_pair(tmp_path, observe_sources(np.vstack([stars, source]), 2), observe_sources(stars, 3))
    table = {"command": [str(EXAMPLE_PATH), "{science_image}", "{reference_image}", "{output}"]}
    assert_detections_match(get_detections(run_table(pair, table)), [source])
