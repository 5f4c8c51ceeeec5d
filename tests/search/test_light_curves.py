"""Light curves of exposures whose detectors lack corners, a result or a zero point."""

import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

from polaris_relay.client import plot_light_curve
from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.batch import Batch, Column, DetectorResult, DetectorStatus, Footprint
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.manifest import SupplementaryManifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.search.exposure_coverage import _read_footprints
from polaris_relay.search.index import MIN_BATCHES_PER_FILE, AlertIndex
from polaris_relay.search.light_curves import LightCurveSearch, parse_light_curve_query
from polaris_relay.search.sources import SourceReader
from polaris_relay.storage.batch_files import get_batch_path
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from tests.search.visits import compute_corners, create_wcs


def create_result(side_arcsec=100, status=DetectorStatus.OK, depth=(30.0, 500.0)):
    """The detector is centered on (10, 20)."""
    corners = compute_corners(create_wcs((10, 20)), (-side_arcsec / 2,) * 2, side_arcsec)
    footprints = (Footprint(None, corners, *depth),)
    return DetectorResult("D0", status, midpoint_mjd_tai=61_000.0, footprints=footprints)


def find_points(directory, batches, ra, dec):
    with contextlib.closing(FileBatchStore(directory)) as store:
        for index, batch in enumerate(batches):
            store.put_batch(create_committed_batch(batch, SequenceNumber(1, index), index))
        store.commit()
        query = parse_light_curve_query(
            {"ra": str(ra), "dec": str(dec), "radius_arcsec": "1"}, BatchSelection()
        )
        search = LightCurveSearch(SourceReader(directory, AlertIndex(directory)), query)
        return run_steps(search.find_points(store.durable))


@pytest.mark.parametrize("side_arcsec", [1, 100, 10_000, 200_000])
def test_detector_of_any_size_covers_only_the_inside_of_its_corners(tmp_path, side_arcsec):
    batches, wcs = [Batch(image_id="image", results=(create_result(side_arcsec),))], create_wcs((10, 20))
    for index, (fraction, count) in enumerate([(0.49, 1), (-0.49, 1), (0.51, 0)]):
        (directory := tmp_path / str(index)).mkdir()
        position = wcs.all_pix2world([(fraction * side_arcsec, 0.49 * side_arcsec)], 0)[0]
        assert len(find_points(directory, batches, *position)[0]) == count


@pytest.mark.parametrize(
    ("dec", "expected"),
    [(20, [None]), (20.02, ["the detector is missing, and its corners are unknown"]), (21, [])],
)
def test_missing_detector_may_cover_only_the_surroundings_of_the_others(tmp_path, dec, expected):
    results = create_result(), DetectorResult("D1", DetectorStatus.MISSING)
    points, _ = find_points(tmp_path, [Batch(image_id="image", results=results)], 10, dec)
    assert [point.reason for point in points] == expected


def test_exposure_without_corners_is_a_detection_or_a_warning(tmp_path):
    batches = [create_random_batch(f"image-{seed}", 10, seed, 1) for seed in range(3)]
    alert = list_alerts(batches[1])[0]
    (point,), warnings = find_points(tmp_path, batches, alert.ra, alert.dec)
    assert (point.alert_id, point.flux, point.limiting_flux) == (alert.alert_id, alert.calibrated_flux, None)
    assert warnings == ["exposures without known corners are listed only with a detection: omitted_count=2"]


def test_alert_of_release_0_6_has_the_flux_of_its_magnitude(tmp_path):
    """K641."""
    batch = create_random_batch("image", 10, 0, 1)
    values = {"magnitude": 21.4, "magnitudeErr": 0.1086}
    columns = tuple(
        Column(name, "<f4", np.full(10, value, "<f4").tobytes()) for name, value in values.items()
    )
    batch = replace(batch, results=(replace(batch.results[0], columns=columns),))
    for index, alert in enumerate(list_alerts(batch)):
        (directory := tmp_path / str(index)).mkdir()
        (point,), _ = find_points(directory, [batch], alert.ra, alert.dec)
        assert (point.flux, point.flux_err) == pytest.approx((1e4 * np.sign(alert.psf_flux), 1e3), rel=1e-3)


def test_no_limit_is_invented_without_a_zero_point_or_for_a_truncated_detector(tmp_path):
    results = create_result(depth=(None, 500.0)), create_result(status=DetectorStatus.TRUNCATED)
    batches = [
        Batch(image_id=f"image-{index}", results=(replace(result, band="$r"),))
        for index, result in enumerate(results)
    ]
    points, _ = find_points(tmp_path, batches, 10, 20)
    assert [(point.status, point.limiting_flux) for point in points] == [
        ("limit", None),
        ("not_searched", None),
    ]
    (figure := plot_light_curve(points)).savefig(tmp_path / "curve.svg")
    assert figure.axes[0].get_legend_handles_labels()[1] == [
        r"\$r: limit, depth unknown",
        r"\$r: not searched",
    ]


def test_supplementary_image_with_another_readout_is_another_exposure(tmp_path):
    """K741: a released file has reused the key. `find_points` gives each batch its own readout."""
    batches = [
        Batch(image_id="image", results=(create_result(),)),
        Batch(image_id="image+supp1", parent_image_id="image", results=(create_result(),)),
    ]
    points, _ = find_points(tmp_path, batches, 10, 20)
    assert [point.image_id for point in points] == ["image", "image"]
    assert points[0].readout_time < points[1].readout_time
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        sources = SourceReader(tmp_path, AlertIndex(tmp_path)).list_sources(store.durable)
        assert len({key for source in sources for key in source.images.exposure_keys}) == 2


@pytest.mark.parametrize("is_indexed", [False, True])
def test_released_exposure_with_the_readout_time_of_the_first_has_its_own_point(tmp_path, is_indexed):
    """K741."""
    index = AlertIndex(tmp_path)
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        for number in range(MIN_BATCHES_PER_FILE):
            batch = Batch(image_id=f"image+supp{number}" if number else "image", results=(create_result(),))
            committed = create_committed_batch(batch, SequenceNumber(1, number), 5)
            fields = {
                name: getattr(committed.manifest, name) for name in ("sequence", "object_key", "exposure")
            }
            supplement = SupplementaryManifest(
                **fields, parent_image_id="image", parent_entries=(), exposure_index=number // 3
            )
            store.put_batch(replace(committed, manifest=supplement) if number else committed)
        store.commit()
        assert not is_indexed or index.update_files(store.durable)
        query = parse_light_curve_query({"ra": "10", "dec": "20", "radius_arcsec": "1"}, BatchSelection())
        sources = SourceReader(tmp_path, index)
        assert len(run_steps(LightCurveSearch(sources, query).find_points(store.durable))[0]) == 3
    assert [_read_footprints(sources, f"image+supp{number}")[0] for number in (2, 3)] == [
        "image",
        "image+supp3",
    ]


def test_coverage_reports_a_corrupt_batch_for_its_repair(tmp_path):
    """K853."""
    sequence, sources = SequenceNumber(1, 0), SourceReader(tmp_path, AlertIndex(tmp_path))
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        store.put_batch(
            create_committed_batch(Batch(image_id="image", results=(create_result(),)), sequence, 5)
        )
        store.commit()
    get_batch_path(tmp_path, sequence).write_bytes(b"corrupt")
    with pytest.raises(RetryableError):
        _read_footprints(sources, "image")
    assert list(sources.index.take_unreadable()) == [sequence]


@pytest.mark.parametrize(("readout_time", "expected_id"), [(5, "image"), (9, "image+supp1")])
def test_coverage_lists_a_released_exposure_under_its_own_id(tmp_path, readout_time, expected_id):
    """K741: a client omits an exposure whose ID is not among the images of its time range."""
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        for index, (image_id, time_s) in enumerate([("image", 5), ("image+supp1", readout_time)]):
            batch = Batch(image_id=image_id, results=(create_result(),))
            store.put_batch(create_committed_batch(batch, SequenceNumber(1, index), time_s))
        store.commit()
    assert _read_footprints(SourceReader(tmp_path, AlertIndex(tmp_path)), "image+supp1")[0] == expected_id
