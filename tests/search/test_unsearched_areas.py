"""A search names the images in which the pipeline could not search its position (K450)."""

import contextlib

import numpy as np
import pytest
from astropy.io import fits
from astropy.wcs import WCS

from polaris_relay.model.batch import Batch
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.search.alert_query import parse_alert_query
from polaris_relay.search.index import AlertIndex
from polaris_relay.search.results import ResultSet
from polaris_relay.search.scan import AlertScanner
from polaris_relay.search.sources import SourceReader
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch
from tests.pipeline.frames import TANGENT_WCS, create_stars, observe_sources, process_files, write_pair


def process_frame(directory, offset=0, dead_region=np.s_[:0], value=np.nan):
    stars = create_stars(1, 80)
    science = observe_sources(stars + np.array([offset, offset, 0]), 1)
    science[dead_region] = value
    paths = write_pair(directory, science, observe_sources(stars, 2), TANGENT_WCS)
    header = fits.Header(TANGENT_WCS | {name: TANGENT_WCS[name] + offset for name in ("CRPIX1", "CRPIX2")})
    fits.writeto(paths[0], science, header, overwrite=True)
    return process_files(*paths).result, WCS(header)


def list_search_warnings(directory, results, wcs, positions):
    with contextlib.closing(FileBatchStore(directory)) as store:
        batch = Batch(image_id="image", results=results)
        store.put_batch(create_committed_batch(batch, SequenceNumber(1, 0), 0))
        store.commit()
        scanner, warnings = AlertScanner(SourceReader(directory, AlertIndex(directory))), []
        for ra, dec in wcs.all_pix2world(positions, 0):
            query = parse_alert_query({"filter": f"cone({ra}, {dec}, 0.0002)", "format": "json"})
            found = ResultSet(None, False, set())
            list(scanner.find_alerts(query, None, None, store.durable, found))
            warnings.append(found.warnings)
        return warnings


@pytest.mark.parametrize(
    ("options", "unsearched_positions"),
    [
        ({"dead_region": np.s_[:, :128], "value": 0}, [(60, 200), (127, 5)]),
        ({"dead_region": np.s_[:, :128]}, [(60, 200), (127, 5)]),
        ({"dead_region": np.s_[:, :205]}, [(200, 100)]),
        ({"dead_region": np.s_[40:70, 100:130]}, [(100, 40), (129, 69)]),
        ({"dead_region": np.indices((256, 256)).sum(axis=0) < 220}, [(5, 213), (109, 109), (213, 5)]),
        ({"offset": 70}, [(60, 200), (200, 60)]),
    ],
    ids=["zero-amplifier", "nan-amplifier", "mostly-nan", "small-region", "triangle", "pointing-offset"],
)
def test_search_warns_only_in_an_unsearched_area(tmp_path, options, unsearched_positions):
    result, wcs = process_frame(tmp_path, **options)
    *warnings, elsewhere = list_search_warnings(tmp_path, (result,), wcs, [*unsearched_positions, (235, 200)])
    expected = "alerts may be absent, because a part of a detector was not searched, in 1 image: image"
    assert warnings == [[f"{expected} (detector science)"]] * len(unsearched_positions)
    assert elsewhere == []


def test_small_offset_and_bad_column_cause_no_warning(tmp_path):
    result, wcs = process_frame(tmp_path, offset=2, dead_region=np.s_[:, 101:103])
    assert list_search_warnings(tmp_path, (result,), wcs, [(4, 4), (106, 100)]) == [[], []]
    assert result.footprints[0].unsearched_areas == ()
