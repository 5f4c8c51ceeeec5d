"""K820 and K450: a light curve follows curved edges, and states no limit at undefined or saturated pixels."""

import msgspec
import numpy as np
import pytest
from astropy import units
from astropy.coordinates import Latitude, Longitude
from astropy.io import fits
from astropy.wcs import WCS
from cdshealpix.nested import lonlat_to_healpix
from msgspec.structs import replace

from polaris_relay.client.selections.coverage import compute_probabilities
from polaris_relay.client.selections.region_files import WeightedRanges
from polaris_relay.gateway_api.light_curves import ExposureCoverage
from polaris_relay.gateway_api.sky_selections import MAX_ORDER
from polaris_relay.gateway_api.stream import list_footprints
from polaris_relay.model.batch import Batch, DetectorResult, DetectorStatus, Footprint
from polaris_relay.model.detector_maps import encode_mask, is_masked
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.search.coverage import create_polygon
from polaris_relay.search.gaps import list_gaps
from polaris_relay.testbed.gateway_batches import create_committed_batch
from tests.expected_failures import parametrize_trigger
from tests.pipeline.frames import process_files, render_gaussians, write_pair
from tests.search.test_light_curves import create_result, find_points

SIDE = 512
STARS = np.random.default_rng(0).uniform((20, 20, 5e3), (SIDE - 20, SIDE - 20, 5e4), (120, 3))


def create_header(projection, width_degrees):
    cards = {"CTYPE1": f"RA---{projection}", "CTYPE2": f"DEC--{projection}", "CRVAL1": 359.0, "CRVAL2": 60.0}
    cards |= {"CRPIX1": 256.5, "CRPIX2": 256.5, "CD1_1": -width_degrees / SIDE, "CD2_2": width_degrees / SIDE}
    if projection == "TAN-SIP":
        cards |= {"A_ORDER": 3, "B_ORDER": 3} | dict.fromkeys(("A_3_0", "A_1_2", "B_0_3", "B_2_1"), -5e-7)
    return fits.Header(cards | {"MAGZP": 25.0})


def observe_stars(stars, seed):
    return np.random.default_rng(seed).poisson(200 + render_gaussians(SIDE, stars)).astype("f4")


def list_statuses(directory, paths, header, pixels):
    batches, statuses = [Batch(image_id="image", results=(process_files(*paths).result,))], []
    for index, position in enumerate(WCS(header).all_pix2world(pixels, 0)):
        (index_directory := directory / str(index)).mkdir()
        points, _ = find_points(index_directory, batches, *position)
        statuses.append(points[0].status if points else None)
    return statuses


@pytest.mark.parametrize(("projection", "width_degrees"), [("TAN", 30), ("ARC", 50), ("TAN-SIP", 12)])
def test_light_curve_follows_the_edge_of_the_detector(tmp_path, projection, width_degrees):
    header = create_header(projection, width_degrees)
    paths = write_pair(tmp_path, observe_stars(STARS, 1), observe_stars(STARS, 2), header)
    pixels = [(256, -2), (256, 1), (256, 5), (505.5, 200), (513, 200), (6, 6)]
    expected = [None, "not_searched", "limit", "limit", None, "limit"]
    assert list_statuses(tmp_path, paths, header, pixels) == expected


def process_distorted_pair(directory, header):
    frames = observe_stars(STARS, 1), observe_stars(STARS, 2)
    return process_files(*write_pair(directory, *frames, header)).result


def test_gap_of_a_failed_detector_follows_its_edge(tmp_path):
    result = process_distorted_pair(tmp_path, header := create_header("TAN-SIP", 12))
    batch = Batch(image_id="image", results=(replace(result, status=DetectorStatus.FAILED),))
    (gap,) = list_gaps(create_committed_batch(batch, SequenceNumber(1, 0), 0).manifest, batch)
    ra, dec = WCS(header).all_pix2world([(256, 2), (256, -12)], 0).T * units.deg
    assert create_polygon(gap.corners).contains_lonlat(ra, dec).tolist() == [True, False]


@parametrize_trigger("projection", "TAN", "ARC", "K820: the footprints that clients get have straight edges")
def test_position_beyond_the_edge_is_not_covered(tmp_path, projection):
    result = process_distorted_pair(tmp_path, header := create_header(projection, 50))
    ra, dec = WCS(header).all_pix2world([(256, -2)], 0).T * units.deg
    cell = lonlat_to_healpix(Longitude(ra), Latitude(dec), MAX_ORDER).astype(np.int64)
    exposure = ExposureCoverage("image", "", list(list_footprints([result])))
    ranges = WeightedRanges(cell, np.ones(1, np.int64), np.ones(1))
    assert compute_probabilities(ranges, [exposure]) == [(0, 0)]


@parametrize_trigger("dec", 20.02, 20.15, "K400: a missing detector is assumed to lie beside the others")
def test_position_on_a_missing_detector_is_listed(tmp_path, dec):
    results = create_result(), DetectorResult("D1", DetectorStatus.MISSING)
    points, warnings = find_points(tmp_path, [Batch(image_id="image", results=results)], 10, dec)
    assert points or warnings


def test_edge_is_curved_if_only_the_science_image_is_distorted(tmp_path):
    header, reference_header = create_header("TAN-SIP", 1), create_header("TAN", 1.2)
    positions = WCS(reference_header).all_world2pix(WCS(header).all_pix2world(STARS[:, :2], 0), 0)
    reference = observe_stars(np.column_stack([positions, STARS[:, 2]]), 2)
    paths = write_pair(tmp_path, observe_stars(STARS, 1), reference, header)
    fits.writeto(paths[1], reference, reference_header, overwrite=True)
    assert list_statuses(tmp_path, paths, header, [(256, -2), (256, 6)]) == [None, "limit"]


@pytest.mark.parametrize("image_index", [0, 1])
@pytest.mark.parametrize("defect", ["undefined", "saturated"])
def test_small_defect_has_no_limit(tmp_path, defect, image_index):
    header, shift = create_header("TAN", 0.05), np.array([9, -14, 0])
    stars = STARS[np.hypot(*(STARS[:, :2] - (300, 100)).T) > 30]
    frames = [observe_stars(stars, 1), observe_stars(stars + shift, 2)]
    x, y, _ = np.array([300, 100, 0]) + image_index * shift
    if defect == "undefined":
        frames[image_index][y - 3 : y + 4, x - 3 : x + 4] = np.nan
    else:
        for frame, offset, flux in zip(frames, (0, shift), np.roll((5e5, 4e5), image_index), strict=True):
            frame += render_gaussians(SIDE, np.array([300, 100, flux]) + offset)
        frames, header["SATURATE"] = np.minimum(frames, 30_000), 30_000
    paths = write_pair(tmp_path, *frames, header)
    statuses = list_statuses(tmp_path, paths, header, np.array([(300, 100), (320, 100)]) + shift[:2])
    assert statuses == ["not_searched", "limit"]


def test_large_mask_is_coarsened_without_losing_a_cell():
    is_flagged = np.random.default_rng(0).random((501, 333)) < 0.02
    is_flagged[:100] = False
    mask = encode_mask(is_flagged)
    assert mask.row_count < 501
    assert not is_masked(mask, 0.5 + 0.1j)
    for y, x in np.argwhere(is_flagged)[::7]:
        assert all(is_masked(mask, complex((x + part) / 333, (y + part) / 501)) for part in (0.01, 0.99))


def test_footprint_without_maps_has_the_fields_of_release_0_7():
    result = DetectorResult("D0", DetectorStatus.OK, footprints=(Footprint("A"),))
    data = msgspec.msgpack.encode(Batch(image_id="image", results=(result,)).omit_absent_maps())
    assert msgspec.msgpack.decode(data)["results"][0][-1] == [["A", None, None, None, [], None, None]]


@parametrize_trigger("added_noise", 0, 70, "K450: the map of the noise omits an area of one cell")
def test_source_in_a_small_noisy_area_is_not_brighter_than_the_limit(tmp_path, added_noise):
    header, rng = create_header("TAN", 0.05), np.random.default_rng(0)
    stars = STARS[np.hypot(*(STARS[:, :2] - (288, 96)).T) > 40]
    frames = np.array([observe_stars([*stars, (288, 96, 1400)], 1), observe_stars(stars, 2)])
    frames[0, 72:120, 264:312] += rng.normal(0, added_noise, (48, 48))
    assert list_statuses(tmp_path, write_pair(tmp_path, *frames, header), header, [(288, 96)]) != ["limit"]
