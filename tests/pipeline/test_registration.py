"""References on another pixel grid than the science image."""

import io
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from astropy.io import fits
from astropy.wcs import WCS

from polaris_relay.pipeline.cutout_types import CutoutPosition
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.jobs import FailureKind
from polaris_subtraction.registration import register_reference, search
from tests.pipeline.frames import (
    TANGENT_WCS,
    assert_detections_match,
    create_task,
    detect_in_arrays,
    get_detections,
    process_files,
    render_gaussians,
    write_pair,
)

SIDE = 300
TRANSIENT = (140.3, 160.6, 4000.0)
GEOMETRIES = [
    {"angle": 0.3},
    {"angle": 4},
    {"angle": 137},
    {"angle": 180},
    {"parity": -1},
    {"angle": 250, "parity": -1, "shift": (30, -20)},
    {"scale": 1.02},
    {"angle": 20, "scale": 0.75},
    {"angle": 300, "scale": 1.6},
    {"shift": (120.4, -100.7)},
]


def create_wcs(angle=0.0, scale=1.0, parity=1, shift=(0, 0), **cards) -> fits.Header:
    cosine, sine = np.cos(np.radians(angle)) / scale, np.sin(np.radians(angle)) / scale
    matrix = {"PC1_1": cosine * parity, "PC1_2": -sine, "PC2_1": sine * parity, "PC2_2": cosine}
    return fits.Header(
        TANGENT_WCS | matrix | {"CRPIX1": SIDE / 2 + shift[0], "CRPIX2": SIDE / 2 + shift[1]} | cards
    )


def create_stars(seed: int, count: int = 70) -> np.ndarray:
    """Return stars in science coordinates, of which about `count` are inside the science image."""
    rng = np.random.default_rng(seed)
    stars = np.column_stack(
        [rng.uniform(-SIDE, 2 * SIDE, (9 * count, 2)), 10 ** rng.uniform(3.3, 5.5, 9 * count)]
    )
    return stars[np.hypot(*(stars[:, :2] - TRANSIENT[:2]).T) > 20]


def project_stars(stars: np.ndarray, science_wcs: fits.Header, reference_wcs: fits.Header) -> np.ndarray:
    world = WCS(science_wcs).pixel_to_world(stars[:, 0], stars[:, 1])
    return np.column_stack([*WCS(reference_wcs).world_to_pixel(world), stars[:, 2]])


def write_frame(path: Path, sources, header, sigma=1.5, saturation=np.inf) -> Path:
    sky = 200 + np.arange(SIDE) / 10 if path.stem == "science" else 100
    pixels = np.random.default_rng(len(path.stem)).poisson(sky + render_gaussians(SIDE, sources, sigma))
    fits.writeto(path, np.minimum(pixels, saturation).astype(np.float32), header)
    return path


def write_field(directory: Path, geometry: dict, header_kind="exact", saturation=np.inf) -> tuple[Path, Path]:
    stars, science_wcs, reference_wcs = create_stars(1), create_wcs(), create_wcs(**geometry)
    reference_stars, sigma = project_stars(stars, science_wcs, reference_wcs), 1.5 * geometry.get("scale", 1)
    header = {
        "exact": reference_wcs,
        "pointing_error": create_wcs(**geometry, CRVAL2=-30.005),
        "copied": science_wcs,
        "other_field": create_wcs(CRVAL1=10.0),
        "absent": None,
    }[header_kind]
    return (
        write_frame(
            directory / "science.fits", [*stars * (1, 1, 1.3), TRANSIENT], science_wcs, 1.9, saturation
        ),
        write_frame(directory / "reference.fits", reference_stars, header, sigma, saturation),
    )


@pytest.mark.parametrize("geometry", GEOMETRIES, ids=str)
@pytest.mark.parametrize("header_kind", ["exact", "pointing_error", "copied", "other_field", "absent"])
def test_transformed_reference_leaves_only_the_transient(tmp_path, geometry, header_kind):
    detections = get_detections(process_files(*write_field(tmp_path, geometry, header_kind)))
    assert_detections_match(detections, [TRANSIENT], 0.3)
    assert detections["psfFlux"][0] == pytest.approx(TRANSIENT[2], abs=4 * detections["psfFluxErr"].item())


@pytest.mark.parametrize("geometry", GEOMETRIES, ids=str)
def test_saturated_stars_of_a_transformed_reference_give_no_alerts(tmp_path, geometry):
    reply = process_files(*write_field(tmp_path, geometry, saturation=3000))
    assert_detections_match(get_detections(reply), [TRANSIENT])


@pytest.mark.parametrize("transform", [np.rot90, np.fliplr, np.transpose])
@pytest.mark.parametrize("noise", [0, 10])
def test_transformed_copy_of_the_science_image_leaves_only_the_transient(tmp_path, transform, noise):
    pixels = np.random.default_rng(0).normal(100, noise, (SIDE, SIDE)) + render_gaussians(
        SIDE, create_stars(2)
    )
    detections = detect_in_arrays(tmp_path, pixels + render_gaussians(SIDE, TRANSIENT), transform(pixels))
    assert_detections_match(detections, [TRANSIENT])


@pytest.mark.parametrize(
    ("science_cards", "reference_cards"),
    [
        ({"CRVAL1": 0.001}, {"CRVAL1": 359.999}),
        ({"CRVAL2": 89.999}, {"CRVAL1": 20.0, "CRVAL2": 89.998}),
        (
            {"CRVAL1": 266.405, "CRVAL2": -28.936},
            {"CTYPE1": "GLON-TAN", "CTYPE2": "GLAT-TAN", "CRVAL1": 0, "CRVAL2": 0},
        ),
        (
            {},
            {
                "CTYPE1": "RA---TAN-SIP",
                "CTYPE2": "DEC--TAN-SIP",
                "A_ORDER": 3,
                "B_ORDER": 3,
                "A_2_0": 3e-4,
                "B_0_3": 2e-6,
            },
        ),
    ],
    ids=["ra_zero", "pole", "galactic", "distortion"],
)
def test_wcs_alone_registers_a_field_of_two_stars(tmp_path, science_cards, reference_cards):
    stars = np.array([(70, 90, 5e4), (230, 200, 8e4)])
    science_wcs, reference_wcs = create_wcs(**science_cards), create_wcs(angle=71, **reference_cards)
    science = write_frame(tmp_path / "science.fits", [*stars, TRANSIENT], science_wcs)
    reference = write_frame(
        tmp_path / "reference.fits", project_stars(stars, science_wcs, reference_wcs), reference_wcs
    )
    assert_detections_match(get_detections(process_files(science, reference)), [TRANSIENT])


@pytest.mark.parametrize(
    ("science_stars", "header", "expected"),
    [
        (
            create_stars(2),
            create_wcs(CRVAL2=-33.0),
            "does not overlap the science image: their WCS centers are 3 degrees",
        ),
        (create_stars(2), create_wcs(CRVAL1=330.0, CRVAL2=30.0), "180 degrees apart"),
        (create_stars(2), create_wcs(), "another field"),
        (create_stars(2), None, "another field"),
        (create_stars(2, 900), None, "another field"),
        ([], create_wcs(), "an exposure without stars"),
    ],
)
def test_reference_that_cannot_be_registered_fails_with_the_cause(tmp_path, science_stars, header, expected):
    science = write_frame(tmp_path / "science.fits", science_stars, create_wcs())
    reply = process_files(science, write_frame(tmp_path / "reference.fits", create_stars(3), header))
    assert reply.failure is FailureKind.INVALID_INPUT
    assert expected in reply.reason


@pytest.mark.parametrize("vanished_sources", [[], [TRANSIENT]], ids=["empty", "vanished source"])
def test_subframe_without_sources_is_subtracted(tmp_path, vanished_sources):
    science, reference = np.random.default_rng(1).normal(200, 5, (2, SIDE, SIDE))
    reference += render_gaussians(SIDE, vanished_sources)
    detections = detect_in_arrays(tmp_path, science[:200], reference)
    assert_detections_match(detections, [(x, y, -flux) for x, y, flux in vanished_sources])


def test_subframe_without_the_stars_of_the_reference_fails_with_the_cause(tmp_path):
    science, reference = np.random.default_rng(1).normal(200, 5, (2, SIDE, SIDE))
    reference += render_gaussians(SIDE, create_stars(3))
    reply = process_files(*write_pair(tmp_path, science[:200], reference))
    assert reply.failure is FailureKind.INVALID_INPUT
    assert "an exposure without stars" in reply.reason


def test_cutouts_show_the_registered_reference(tmp_path):
    paths = write_field(tmp_path, {"angle": 58, "parity": -1})
    (cutouts,) = process_files(*paths, cutout_positions=[CutoutPosition(0, *TRANSIENT[:2])]).cutouts
    reference, difference = (
        fits.getdata(io.BytesIO(data)) for data in (cutouts.reference, cutouts.difference)
    )
    stars, transient = (
        render_gaussians(SIDE, *item)[124:199, 103:178] for item in ((create_stars(1),), (TRANSIENT, 1.9))
    )
    max_photon_noise = 5 * np.sqrt(stars.max())
    assert np.abs(reference - 100 - stars).max() < max_photon_noise
    assert np.abs(difference - transient).max() < max_photon_noise


def test_plugins_can_register_the_reference(tmp_path):
    paths = write_field(tmp_path, {"angle": 45})
    with open_file_pair(create_task(*paths), *paths) as files:
        pixels = register_reference(*files.read_images(0)).pixels
    expected = render_gaussians(SIDE, create_stars(1))
    assert np.isnan(pixels[0, 0])
    assert np.abs(pixels - 100 - expected)[60:-60, 60:-60].max() < 0.05 * expected.max()


def test_warm_up_starts_no_thread_and_leaves_nothing_to_compile(tmp_path):
    program = """
import gc, sys, numba
from pathlib import Path
from polaris_relay.pipeline.warm_up import load_compiled_code
from tests.pipeline.frames import process_files
loops = [item for item in gc.get_objects() if type(item) is numba.core.registry.CPUDispatcher]
load_compiled_code()
expected = [loop.signatures for loop in loops]
assert process_files(*map(Path, sys.argv[1:])).result
assert [loop.signatures for loop in loops] == expected
assert len(list(Path("/proc/self/task").iterdir())) == 1
"""
    paths = write_field(tmp_path, {"angle": 30, "scale": 1.6}, "absent")
    command = ["env", "OPENBLAS_NUM_THREADS=1", sys.executable, "-c", program, *paths]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


def test_five_stars_register_a_reference_without_a_wcs(tmp_path):
    stars = np.array([(70, 90, 5e4), (230, 200, 8e4), (110, 240, 2e4), (190, 60, 3e4), (60, 170, 4e4)])
    science = write_frame(tmp_path / "science.fits", [*stars, TRANSIENT], None)
    reference = write_frame(
        tmp_path / "reference.fits", project_stars(stars, create_wcs(), create_wcs(angle=99)), None
    )
    assert_detections_match(get_detections(process_files(science, reference)), [TRANSIENT])


def test_rotated_wcs_that_none_of_three_stars_confirms_fails(tmp_path):
    stars = np.array([(70, 90, 5e4), (230, 200, 8e4), (110, 240, 2e4)])
    science = write_frame(tmp_path / "science.fits", stars, create_wcs())
    reference = write_frame(tmp_path / "reference.fits", stars * (0.5, 1, 1), create_wcs(angle=90))
    assert "another field" in process_files(science, reference).reason


@pytest.mark.parametrize("sigma", [0.45, 0.7, 1.0, 1.5])
@pytest.mark.parametrize("angle", [0.05, 0.13, 0.3, 7])
def test_rotation_gives_no_alert_on_undersampled_stars_or_at_the_border(tmp_path, sigma, angle):
    stars = create_stars(1)
    science = write_frame(tmp_path / "science.fits", [*stars, TRANSIENT], None, sigma)
    reference_stars = project_stars(stars, create_wcs(), create_wcs(angle))
    reference = write_frame(tmp_path / "reference.fits", reference_stars, None, sigma)
    assert_detections_match(get_detections(process_files(science, reference)), [TRANSIENT])


@pytest.mark.parametrize(("angle", "expected_search_count"), [(0, 0), (0.3, 1)])
def test_three_aligned_stars_need_no_search(tmp_path, monkeypatch, angle, expected_search_count):
    find_registration = Mock(wraps=search.find_registration)
    monkeypatch.setattr("polaris_subtraction.registration.find_registration", find_registration)
    stars, reference_wcs = np.array([(70, 90, 5e4), (230, 200, 8e4), (110, 240, 2e4)]), create_wcs(angle)
    science = write_frame(tmp_path / "science.fits", [*stars, TRANSIENT], create_wcs())
    reference_stars = project_stars(stars, create_wcs(), reference_wcs)
    reference = write_frame(tmp_path / "reference.fits", reference_stars, reference_wcs)
    assert_detections_match(get_detections(process_files(science, reference)), [TRANSIENT])
    assert find_registration.call_count == expected_search_count


def test_search_ends_with_the_first_fit_that_pairs_every_source(tmp_path, monkeypatch):
    monkeypatch.setattr(search, "fit_surface", fit_surface := Mock(wraps=search.fit_surface))
    stars = [(70, 90, 5e4), (230, 200, 8e4)]
    science = write_frame(tmp_path / "science.fits", [*stars, TRANSIENT], create_wcs())
    reference = write_frame(tmp_path / "reference.fits", stars, create_wcs())
    assert_detections_match(get_detections(process_files(science, reference)), [TRANSIENT])
    assert fit_surface.call_count == 1
