"""An instrument with its own keywords, from the ingest commands to the alerts."""

import numpy as np
import pytest
from astropy.io import fits
from astropy.time import Time
from astropy.wcs import WCS

from tests.end_to_end.cli_cluster import CliCluster
from tests.pipeline.frames import TANGENT_WCS, render_gaussians
from tests.polling import block_until

pytestmark = pytest.mark.slow

TOPOLOGY = """
[keywords]
field = "TILE"
band = ["WHEELA", "WHEELB"]
band_names = { "g SDSS c0001" = "g" }
detector = "SENSOR"
time = "SHUTCLOS"
time_marks = "end"
exposure = "ITIME"
zero_point = "CALIB"
"""
CARDS = {"TILE": 17, "WHEELA": "open", "WHEELB": "g SDSS c0001", "SENSOR": "north"}
CARDS |= {"OBJECT": "decoy", "FILTER": "decoy"}
TIME_CARDS = {"SHUTCLOS": "2024-12-20T03:10:00", "ITIME": 600}
SOURCE, ZERO_POINT, TRANSPARENCY = (100.0, 28.0, 1e5), 28.0, 0.3


def write_frame(path, cards, sources=(), transparency=1.0):
    generator = np.random.default_rng(1)
    stars = np.column_stack([*generator.uniform(45, 190, (2, 25)), generator.uniform(2e4, 2e5, 25)])
    pixels = transparency * render_gaussians(200, [*stars, *sources])
    pixels += np.random.default_rng(len(sources)).normal(1000, 10, pixels.shape)
    path.parent.mkdir(parents=True, exist_ok=True)
    fits.writeto(path, pixels.astype("f4"), fits.Header(cards))
    return path


def test_mapped_keywords_select_the_reference_and_calibrate_the_alerts(tmp_path):
    cli = CliCluster(tmp_path)
    (topology_path := tmp_path / "topology.toml").write_text(TOPOLOGY)
    options = ("--profile", "tiny", "--network", "proxy", "--relays-per-site", 1, "--topology", topology_path)
    with cli.start_command("cluster", "up", *options) as process:
        block_until(lambda: (cli.directory / "cluster.json").exists() or process.poll() is not None)
        for band in "gr":
            cards = CARDS | TANGENT_WCS | {"WHEELB": band, "CALIB": ZERO_POINT, "PV2_1": 0.0, "PV2_2": 0.0}
            cli.read_output(
                "reference", "add", write_frame(tmp_path / f"{band}.fits", cards), "--reference-id", band
            )

        # The science images have neither a WCS nor a zero point, and are taken through cloud.
        path = write_frame(tmp_path / "timed.fits", CARDS | TIME_CARDS, [SOURCE], TRANSPARENCY)
        assert cli.read_json("ingest", path, "--image-id", "timed")["pinned_reference_id"] == "g"
        cli.read_output("ingest", path, "--image-id", "mismatched", "--reference-id", "r")
        write_frame(tmp_path / "watched" / "untimed.fits", CARDS, [SOURCE], TRANSPARENCY)
        with cli.start_command(
            "ingest", "--watch", tmp_path / "watched", "--settle", 0, "--image-id-pattern", ".+"
        ):
            timed, untimed, mismatched = map(cli.wait_for_archive, ("timed", "untimed", "mismatched"))

    for batch in (timed, untimed):
        (alert,) = batch["alerts"]
        expected_position = WCS(fits.Header(TANGENT_WCS)).all_pix2world([SOURCE[:2]], 0)[0]
        assert (alert["ra"], alert["dec"]) == pytest.approx(expected_position, abs=2e-5)
        assert (alert["detector"], alert["band"]) == ("north", "g")
        assert alert["magnitude"] == pytest.approx(ZERO_POINT - 2.5 * np.log10(SOURCE[2]), abs=0.05)
    expected_mjd = Time("2024-12-20T03:05:00").tai.mjd
    assert timed["alerts"][0]["midpointMjdTai"] == pytest.approx(expected_mjd, abs=1e-8, rel=0)
    assert timed["detector_problems"] == []
    assert (timed["time_source"], untimed["time_source"]) == ("header", "readout")
    (problem,) = untimed["detector_problems"]
    assert "SHUTCLOS" in problem["reason"] and "readout time" in problem["reason"]
    (problem,) = mismatched["detector_problems"]
    assert problem["status"] == "ok" and len(mismatched["alerts"]) == 1
    assert "reference r has the band 'r' and the image has 'g'" in problem["reason"]
