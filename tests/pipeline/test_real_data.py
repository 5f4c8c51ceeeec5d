"""Checks on public telescope files that the repository does not include. docs/pipelines.md lists them."""

import os
from pathlib import Path

import fastavro
import numpy as np
import pytest
from astropy.io import fits
from astropy.wcs import WCS
from scipy import ndimage

from polaris_relay.model.alert_values import get_column
from tests.pipeline.frames import assert_detections_match, get_detections, process_files, render_gaussians
from tests.pipeline.injections import assert_reliability_separates

SAMPLES = Path(os.environ.get("POLARIS_SAMPLES", ""))
DECAM = ["DEC-OBS04a.mini.fits", "DEC-OBS18a.mini.fits"]
JWST = [
    "jw02561001002-02561-o001_t003_nircam_clear-f200w_i2d_stamp.fits",
    "jw01324001001-01324-o001_t001_nircam_clear-f200w_i2d_stamp.fits",
]
OTHERS = ["sfft_diff4check.fits.fz", "m13_rice.fits", "m13_gzip.fits", "a8280271.fits", "o4sp040b0_raw.fits"]

pytestmark = [
    pytest.mark.skipif("POLARIS_SAMPLES" not in os.environ, reason="POLARIS_SAMPLES is not set"),
    pytest.mark.filterwarnings("ignore::astropy.utils.exceptions.AstropyWarning"),
]


@pytest.mark.parametrize("name", [*DECAM, *JWST, *OTHERS])
def test_image_minus_itself_gives_no_alerts(name):
    assert len(get_detections(process_files(SAMPLES / name, SAMPLES / name))) == 0


def test_rice_and_gzip_copies_of_one_image_give_no_alerts():
    assert len(get_detections(process_files(SAMPLES / "m13_rice.fits", SAMPLES / "m13_gzip.fits"))) == 0


@pytest.mark.parametrize("name", [*DECAM, *JWST, *OTHERS])
def test_injected_source_is_found_at_its_sky_position(tmp_path, name):
    with fits.open(SAMPLES / name) as hdus:
        index = next(index for index, hdu in enumerate(hdus) if hdu.data is not None)
        pixels, header = hdus[index].data.astype(np.float64), hdus[index].header
        height, width = pixels.shape
        source = (0.3 * width, 0.7 * height, 300 * np.ptp(np.nanpercentile(pixels, [25, 75])))
        pixels += render_gaussians(max(height, width), source)[:height, :width]
        hdus[index] = (fits.ImageHDU if index else fits.PrimaryHDU)(pixels, header)
        hdus.writeto(tmp_path / "science.fits", output_verify="ignore")
    detections = get_detections(process_files(tmp_path / "science.fits", SAMPLES / name))
    assert_detections_match(detections, [source])
    if header.get("CTYPE1", "").startswith("RA"):
        expected = WCS(header).pixel_to_world(detections["x"], detections["y"]).icrs
        assert detections["ra"] == pytest.approx(expected.ra.deg, abs=1e-8)
        assert detections["dec"] == pytest.approx(expected.dec.deg, abs=1e-8)


def test_faint_defocused_frames_of_a_cluster_are_subtracted():
    reply = process_files(SAMPLES / "M13_blue_0002.fits", SAMPLES / "M13_blue_0001.fits")
    assert len(get_detections(reply)) == 0


def test_ztf_detection_is_the_most_significant_alert(tmp_path):
    with (SAMPLES / "1127495406315015005.avro").open("rb") as stream:
        packet = next(fastavro.reader(stream))
    for name in "cutoutScience", "cutoutTemplate":
        (tmp_path / name).write_bytes(packet[name]["stampData"])
    detections = get_detections(process_files(tmp_path / "cutoutScience", tmp_path / "cutoutTemplate"))
    assert_detections_match(detections[:1], [(31, 31, 1)])


@pytest.mark.parametrize("names", [DECAM, DECAM[::-1], JWST, JWST[::-1]])
def test_bright_sources_of_real_pairs_give_no_alerts(names):
    science, reference = (SAMPLES / name for name in names)
    detections = get_detections(process_files(science, reference))
    smoothed = ndimage.gaussian_filter(np.nan_to_num(fits.getdata(reference)), 1)
    is_bright = smoothed > 0.1 * smoothed.max()
    assert ndimage.label(is_bright)[1] >= 3
    distances = ndimage.distance_transform_edt(~is_bright)
    assert len(detections) < 10
    assert (distances[np.rint(detections["y"]).astype(int), np.rint(detections["x"]).astype(int)] > 10).all()


@pytest.mark.parametrize("names", [DECAM, JWST, ["m13_rice.fits", "m13_gzip.fits"]])
@pytest.mark.parametrize(("angle", "parity"), [(0.8, 1), (49, 1), (166, -1), (283, 1)])
def test_rotated_reference_without_a_wcs_gives_few_alerts(tmp_path, names, angle, parity):
    pixels = np.nan_to_num(fits.getdata(SAMPLES / names[1]).astype(np.float64))[::parity]
    fits.writeto(tmp_path / "reference.fits", ndimage.rotate(pixels, angle, reshape=False, cval=np.nan))
    assert len(get_detections(process_files(SAMPLES / names[0], tmp_path / "reference.fits"))) < 10


@pytest.mark.parametrize("angle", [0.05, 0.13, 0.3, 1.7, 211])
def test_rotated_copy_of_a_frame_with_undersampled_sources_gives_no_alerts(tmp_path, angle):
    pixels = fits.getdata(path := SAMPLES / "a8280271.fits").astype(np.float64)
    fits.writeto(tmp_path / "reference.fits", ndimage.rotate(pixels, angle, reshape=False, cval=np.nan))
    assert len(get_detections(process_files(path, tmp_path / "reference.fits"))) == 0


@pytest.mark.parametrize(
    ("names", "fwhms", "round_count"),
    [(DECAM, (5.2, 3.9), 20), (DECAM[::-1], (3.9, 5.2), 20), (JWST, (2.4, 2.4), 4)],
)
def test_reliability_separates_injections_in_real_pairs(tmp_path, names, fwhms, round_count):
    frames = (fits.getdata(SAMPLES / name).astype(np.float32) for name in names)
    assert_reliability_separates(tmp_path, *frames, fwhms, round_count)


@pytest.mark.parametrize(("names", "sign"), [(DECAM, 1), (DECAM[::-1], -1)])
def test_decam_pair_gives_one_reliable_alert_at_its_center(names, sign):
    reply = process_files(*(SAMPLES / name for name in names))
    assert_detections_match(get_detections(reply), [(128.4, 127.5, sign)])
    assert get_column(reply.result, "reliability")[0] > 0.5
