import io

import numpy as np
import pytest
from astropy.io import fits
from astropy.wcs import WCS

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from polaris_relay.testbed.sky.fits_writer import encode_rice_file
from polaris_relay.testbed.sky.scoring import score_results
from tests.pipeline.frames import process_files


def test_files_depend_on_the_seed_and_not_on_threads_or_detector_subset(tmp_path):
    def read_detector(seed, exposure_index, **options):
        SyntheticSky(PROFILES["tiny"], seed).write_exposure(tmp_path, exposure_index, **options)
        return (tmp_path / "D003.fits.fz").read_bytes()

    expected = read_detector(1, 0)
    assert read_detector(1, 0, thread_count=3) == read_detector(1, 0, detectors=[3]) == expected
    assert len({expected, read_detector(2, 0), read_detector(1, 1)}) == 3


@pytest.mark.parametrize(("name", "detector_count"), [("tiny", 6), ("standin", 10), ("full", 1)])
def test_files_total_the_frame_size_of_the_profile(tmp_path, name, detector_count):
    profile = PROFILES[name]
    paths = SyntheticSky(profile, 1).write_exposure(tmp_path, 0, detectors=range(detector_count)).paths
    mean_bytes = np.mean([path.stat().st_size for path in paths])
    assert mean_bytes * profile.detector_count == pytest.approx(profile.frame_bytes, rel=0.02)


def test_astropy_accepts_the_headers(tmp_path):
    exposure = SyntheticSky(PROFILES["tiny"], 1).write_exposure(tmp_path, 1, field_index=2)
    with fits.open(exposure.paths[4]) as hdus:
        hdus.verify("exception")
        keywords = ("DETECTOR", "FIELD", "FILTER", "IMAGETYP", "DATE-OBS", "EXPTIME")
        expected = ["D004", "field-2", "r", "OBJECT", "2026-03-01T00:00:35.000", 30.0]
        assert [hdus[0].header[keyword] for keyword in keywords] == expected
        assert WCS(hdus[1].header).is_celestial


@pytest.mark.parametrize("amplitude", [1, 50, 2**14, 2**29])
def test_astropy_decodes_the_encoded_pixels(amplitude):
    pixels = np.random.default_rng(0).integers(-amplitude, amplitude, (9, 77)).astype(np.float32)
    pixels[3, 40], pixels[5] = 2**23, 7
    assert np.array_equal(fits.getdata(io.BytesIO(b"".join(encode_rice_file(pixels, {}, {})))), pixels)


def test_crowded_changes_use_as_few_detectors_as_hold_them(tmp_path):
    sky = SyntheticSky(PROFILES["tiny"], 1)
    for alert_count, expected in (141, [0, 0, 0, 0, 70, 71]), (210, [0, 0, 0, 70, 70, 70]):
        truth = sky.write_exposure(tmp_path, 0, alert_count=alert_count, crowded_detector_count=2).truth
        assert sorted(map(len, truth.values())) == expected
    with pytest.raises(InvalidInputError, match="alert_count=9999"):
        sky.write_exposure(tmp_path, 0, alert_count=9999)


@pytest.mark.parametrize("options", [{}, {"alert_count": 40_000, "crowded_detector_count": 4}])
def test_builtin_pipeline_is_99_percent_complete_and_pure_above_snr_8(tmp_path, options):
    sky = SyntheticSky(PROFILES["standin"], 7)
    results, truth = [], {}
    for exposure_index in range(10):
        detectors = range(10 * exposure_index, 10 * exposure_index + 10)
        references = sky.write_reference(tmp_path / "reference", detectors=detectors)
        exposure = sky.write_exposure(tmp_path / "science", exposure_index, detectors=detectors, **options)
        results += [reply.result for reply in map(process_files, exposure.paths, references)]
        truth |= exposure.truth
    score = score_results(results, truth)
    assert score.completeness >= 0.99
    assert score.purity >= 0.99
    assert set(np.sign(np.concatenate(list(truth.values()))["flux"])) == {-1, 1}
    assert score_results([], truth).completeness == 0
