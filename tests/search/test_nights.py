"""A sequence of nights through the real pipeline and a real gateway, with the examples of the manual."""

import csv
import io
import json
import math
import re
import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.wcs import WCS
from cdshealpix.nested import healpix_to_lonlat, lonlat_to_healpix, neighbours
from mocpy import MOC

from polaris_relay.client import Subscriber, load_config
from polaris_relay.model.times import decode_time, format_time
from polaris_relay.security.tokens import issue_token
from tests.pipeline.frames import SIDE, TANGENT_WCS, create_stars, observe_sources
from tests.polling import block_until
from tests.search.test_commands import get_access

pytestmark = pytest.mark.slow

MANUAL = (Path(__file__).parents[2] / "docs/light-curves.md").read_text()
FIRST_MJD = 61_400.25
ZERO_POINT = 27.0
NJY_PER_COUNT = 10 ** (0.4 * (31.4 - ZERO_POINT))
SKY, SIGMA = 200, 1.5
SUPERNOVA, VARIABLE_STAR = (100.3, 140.6), (180.2, 60.7)
SUPERNOVA_FLUXES = [0, 0, 1500, 2500, 4000, 6000, 8000]
VARIABLE_FLUXES = [3000, 6000, 9000, 0, -5000, 4000, 9000]
"""Added to that of the reference. The star is new and rising on the second night too."""
TRANSPARENCIES = [1, 1, 1, 0.08, 0.5, 1, 1]
UNSEARCHED_MARGIN_PIXELS = 0.5 + 1.5 + 1.5 * math.sqrt(2)
"""To the center of the outermost pixel, the unmeasured border, and the sigma of a filtered star (K636)."""
FAILED_NIGHT = 5
HEADERS = {"A": TANGENT_WCS, "B": TANGENT_WCS | {"CRPIX1": TANGENT_WCS["CRPIX1"] - SIDE - 4}}


def read_manual_filter():
    return re.search(r"polaris subscribe --filter '(.*?)'", MANUAL, re.DOTALL)[1]


def get_position(pixel, detector="A"):
    return WCS(HEADERS[detector]).all_pix2world([pixel], 0)[0].tolist()


def get_asteroid_pixel(night):
    return 30.0 + 25 * night, 205.0


def write_frames(directory, night):
    """`night` is None for the reference. The failed detector's pixels are all undefined."""
    directory.mkdir(parents=True)
    changing = [SUPERNOVA, VARIABLE_STAR, *map(get_asteroid_pixel, range(7))]
    for index, (detector, cards) in enumerate(HEADERS.items()):
        stars = create_stars(index, 16)  # Crowding would raise the limits.
        stars = stars[np.linalg.norm(stars[:, None, :2] - changing, axis=2).min(axis=1) > 14]
        sources, transparency = [*stars, (*VARIABLE_STAR, 20_000)], 1
        if night is not None:
            transparency = TRANSPARENCIES[night]
            sources += [(*SUPERNOVA, SUPERNOVA_FLUXES[night]), (*VARIABLE_STAR, VARIABLE_FLUXES[night])] * (
                detector == "A"
            )
            sources += [(*get_asteroid_pixel(night), 3000 + 1000 * night)] * (detector == "A")
        seed = index + (0 if night is None else 10 + 2 * night)
        if night is None:  # A stack of 25 exposures.
            pixels = observe_sources(np.array(sources) * (1, 1, 25), seed, 25 * SKY, SIGMA) / 25
        else:
            pixels = observe_sources(np.array(sources) * (1, 1, transparency), seed, SKY, SIGMA)
        if (night, detector) == (FAILED_NIGHT, "A"):
            pixels[:] = np.nan
        cards = cards | {
            "OBJECT": "nights",
            "FILTER": "r",
            "MAGZP": ZERO_POINT + 2.5 * math.log10(transparency),
        }
        cards |= {"MJD-AVG": FIRST_MJD + (-300 if night is None else night), "TIMESYS": "TAI"}
        fits.writeto(directory / f"{detector}.fits", pixels, fits.Header(cards))
    return directory


def ingest_night(cluster, night, image_id, *options):
    directory = write_frames(cluster.frames_directory / image_id, night)
    cluster.read_output("ingest", directory, "--image-id", image_id, "--reference-id", "stack", *options)


def fetch_alerts(cluster, image_id, condition):
    block_until(lambda: cluster.run_command("fetch", image_id, "--batch").returncode == 0)
    return cluster.read_json("fetch", image_id, "--batch", "--filter", condition)["alerts"]


@pytest.fixture(scope="module")
def live_alerts(cluster):
    """Observe the nights, and return what a subscriber with the manual's filter has received meanwhile."""
    reference = write_frames(cluster.frames_directory / "stack", None)
    cluster.read_output("reference", "add", reference, "--reference-id", "stack")
    alerts, condition = {}, read_manual_filter()
    with cluster.start_command(
        "subscribe", "--start", "earliest", "--filter", condition, "--json"
    ) as process:
        assert json.loads(process.stdout.readline())["image_id"] == "first"
        for night in range(len(TRANSPARENCIES)):
            ingest_night(cluster, night, f"night-{night}")
            batch = json.loads(process.stdout.readline())
            alerts[batch["image_id"]] = batch["alerts"]
    return alerts


def test_filter_of_the_manual_selects_only_the_supernova(cluster, live_alerts):
    assert [image_id for image_id, alerts in live_alerts.items() if alerts] == ["night-4", "night-6"]
    for (alert,) in filter(None, live_alerts.values()):
        assert (alert["detector"], alert["x"], alert["y"]) == pytest.approx(("A.fits", *SUPERNOVA), abs=0.5)
    for pixel, count in (SUPERNOVA, 2), (VARIABLE_STAR, 4), (get_asteroid_pixel(6), 0):
        condition = "cone({}, {}, 0.0003) AND history.complete AND ".format(*get_position(pixel))
        assert len(fetch_alerts(cluster, "night-6", f"{condition} history.count = {count}")) == 1


def test_broker_gets_the_packets_that_a_history_selects(cluster, live_alerts):
    token = issue_token(load_config(Path(cluster.description["config"])), "broker", is_broker=True)
    options = {"start": "earliest", "follow": False, "filter": read_manual_filter()}
    with Subscriber(
        get_access(cluster)[0], token, cluster.description["ca_certificate"], **options
    ) as broker:
        alert_ids = [packet.alert_id for packet in broker.stream_packets()]
    assert alert_ids == [alert["alertId"] for alerts in live_alerts.values() for alert in alerts]


def test_light_curve_has_the_injected_fluxes_and_the_limits(cluster, live_alerts):
    points = json.loads(cluster.read_output("lightcurve", *get_position(SUPERNOVA), "--format", "json"))
    assert [point["image_id"] for point in points] == list(live_alerts)
    statuses = ["limit", "limit", "detected", "limit", "detected", "not_searched", "detected"]
    assert [point["status"] for point in points] == statuses
    assert points[FAILED_NIGHT]["reason"] == "the detector is failed"
    for night, point in enumerate(points):
        flux = NJY_PER_COUNT * SUPERNOVA_FLUXES[night]
        assert (point["midpoint_mjd_tai"], point["band"]) == (pytest.approx(FIRST_MJD + night), "r")
        if night == FAILED_NIGHT:
            assert (point["flux"], point["limiting_flux"]) == (None, None)
            continue
        limit = 5 * math.sqrt(4 * math.pi * SIGMA**2 * SKY) * NJY_PER_COUNT / TRANSPARENCIES[night]
        assert point["limiting_flux"] == pytest.approx(limit, rel=0.2)
        if point["status"] == "detected":
            assert abs(point["flux"] - flux) < 3 * point["flux_err"] < 0.2 * flux
        else:
            assert point["flux"] is None and flux < point["limiting_flux"]
    beside_detectors = get_position((SIDE + 1.5, 100))
    assert cluster.read_json("lightcurve", *beside_detectors) == []


def test_formats_and_the_example_of_the_manual(cluster, live_alerts, tmp_path, monkeypatch):
    position = get_position(SUPERNOVA)
    lines = cluster.read_output("lightcurve", *position).splitlines()
    assert [line.split()[3] for line in lines[:4]] == ["STATUS", "limit", "limit", "detected"]
    rows = list(csv.DictReader(io.StringIO(cluster.read_output("lightcurve", *position, "--format", "csv"))))
    assert (len(rows), rows[0]["status"], rows[0]["flux"]) == (7, "limit", "")
    cluster.read_output("lightcurve", *position, "--output", tmp_path / "curve.png")
    assert (tmp_path / "curve.png").read_bytes().startswith(b"\x89PNG")
    assert "needs --output" in cluster.read_error("lightcurve", *position, "--format", "plot")
    assert "invalid dec '-91'" in cluster.read_error("lightcurve", 10, -91)
    assert "--typo" in cluster.read_error("lightcurve", *position, "--typo")
    monkeypatch.chdir(tmp_path)
    shutil.copy(cluster.description["ca_certificate"], "ca.pem")
    names = dict(zip(("URL", "TOKEN", "RA", "DEC"), (*get_access(cluster), *position), strict=True))
    exec(re.search(r"```python\n(.*?)```", MANUAL, re.DOTALL)[1], names)
    (axes,) = names["figure"].axes
    assert axes.containers[0][0].get_ydata().tolist() == names["curve"]["flux"].compressed().tolist()
    assert set(axes.get_legend_handles_labels()[1]) == {
        "r: detected",
        "r: limit (5 sigma)",
        "r: not searched",
    }


def test_position_may_be_sexagesimal_or_have_a_unicode_minus(cluster, live_alerts):
    position = SkyCoord(*get_position(SUPERNOVA), unit="deg")
    decimal_texts = position.to_string(precision=7).replace("-", "\N{MINUS SIGN}").split()
    for texts in position.to_string("hmsdms", sep=":", precision=3).split(), decimal_texts:
        assert cluster.read_json("lightcurve", *texts)[-1]["status"] == "detected"
    assert b"invalid ra '10:99'" in cluster.run_command("lightcurve", "10:99", "0").stderr


def test_light_curve_of_one_night(cluster, live_alerts):
    position = list(map(str, get_position(SUPERNOVA)))
    points = cluster.read_json("lightcurve", *position)
    nights = [format_time(decode_time(point["readout_time"]) - 12 * 3600)[:10] for point in points]
    expected = [point for point, night in zip(points, nights, strict=True) if night == nights[-1]]
    assert cluster.read_json("lightcurve", *position, "--night", nights[-1]) == expected
    assert cluster.read_json("lightcurve", *position, "--night", "2001-01-01") == []


def test_covered_probability_omits_the_failed_detector(cluster, live_alerts, tmp_path):
    """The sky map is a Gaussian that straddles both detectors, and the edge of each."""
    ra, dec = get_position((SIDE - 20, 40))
    center = lonlat_to_healpix(ra * units.deg, dec * units.deg, 8)[0]
    cells = (neighbours(center, 8).ravel()[:, None] * 4**8 + np.arange(4**8)).ravel()
    positions = np.column_stack([angle.deg for angle in healpix_to_lonlat(cells, 16)])
    pixels = WCS(HEADERS["A"]).all_world2pix(positions, 0)
    weights = np.exp(-0.5 * ((pixels - (SIDE - 20, 40)) ** 2).sum(axis=1) / 50**2)
    columns = [
        fits.Column("UNIQ", "K", array=cells + 4**17),
        fits.Column("PROBDENSITY", "D", array=weights / weights.sum() / (np.pi / 3 / 4**16)),
    ]
    fits.BinTableHDU.from_columns(columns).writeto(path := tmp_path / "map.fits")

    def integrate(start, center):
        edges = start + UNSEARCHED_MARGIN_PIXELS, start + SIDE - UNSEARCHED_MARGIN_PIXELS
        bounds = ((edge - 0.5 - center) / 50 / math.sqrt(2) for edge in edges)
        return abs(np.diff(list(map(math.erf, bounds)))[0]) / 2

    first, second = (integrate(start, SIDE - 20) * integrate(0, 40) for start in (0, SIDE + 4))
    images = cluster.read_json("images", "--region", path)
    assert [image["image_id"] for image in images] == list(live_alerts)
    expected = [second + first * (night != FAILED_NIGHT) for night in range(7)]
    assert [image["probability"] for image in images] == pytest.approx(expected, abs=0.003)
    assert images[-1]["cumulative_probability"] == pytest.approx(first + second, abs=0.003)
    output = cluster.read_output("images", "--region", path, "--problems", "failed")
    assert float(re.search(r"Covered probability: (.*)%", output)[1]) == pytest.approx(100 * second, abs=0.3)


def test_history_is_incomplete_while_an_earlier_image_is_pending(cluster, live_alerts):
    condition = "cone({}, {}, 0.0003) AND history.complete".format(*get_position(SUPERNOVA))
    relays = [f"{site}-relay-{index}" for site in ("base", "main") for index in range(2)]
    for name in relays:
        cluster.read_output("cluster", "pause", name)
    try:
        ingest_night(cluster, 2, "delayed", "--readout-time", format_time(time.time() - 3600))
        block_until(lambda: not fetch_alerts(cluster, "night-6", condition))
        assert fetch_alerts(cluster, "night-6", f"{condition} IS FALSE AND history.count = 2")
    finally:
        for name in relays:
            cluster.read_output("cluster", "resume", name)
    block_until(lambda: fetch_alerts(cluster, "night-6", condition))
    assert fetch_alerts(cluster, "night-6", f"{condition} AND history.count = 3")


def test_repeated_download_follows_histories_and_withdrawals(cluster, live_alerts, tmp_path):
    """K638 and K639. The history of night 6 changes, and its batch does not."""

    def download_packets(*selection):
        condition = "cone({}, {}, 0.0003) AND history.count > 3".format(*get_position(SUPERNOVA))
        options = "--packets", "--filter", condition, "--output", tmp_path
        results = cluster.read_json("fetch", *selection, *options)
        return {item["image_id"]: (item["state"], item["alert_count"]) for item in results}

    assert download_packets("--field", "nights")["night-6"] == ("downloaded", 0)
    assert download_packets("--field", "nights")["night-6"] == ("present", 0)
    ingest_night(cluster, 4, "backlog")
    block_until(lambda: download_packets("night-6")["night-6"][1] == 1)
    cluster.read_output("withdraw", "backlog", "--reason", "test")
    block_until(lambda: download_packets("--field", "nights")["night-6"] == ("downloaded", 0))
    assert download_packets("backlog")["backlog"][0] == "withdrawn"
    assert [path.name for path in tmp_path.glob("backlog.*")] == ["backlog.packets.avro.withdrawn"]


def test_exposure_without_a_reference_has_its_time(cluster, live_alerts):
    directory = write_frames(cluster.frames_directory / "unreferenced", 1)
    for path in directory.iterdir():
        fits.setval(path, "OBJECT", value="other")
        fits.setval(path, "FILTER", value="z")
    cluster.read_output("ingest", directory, "--image-id", "unreferenced")
    fetch_alerts(cluster, "unreferenced", "snr > 0")

    def find_point():
        points = cluster.read_json("lightcurve", *map(str, get_position(SUPERNOVA)))
        return next((point for point in points if point["image_id"] == "unreferenced"), None)

    block_until(find_point)
    assert (find_point()["status"], find_point()["midpoint_mjd_tai"]) == ("not_searched", FIRST_MJD + 1)


def test_coverage_lists_the_replacement_of_a_superseded_exposure(cluster, live_alerts, tmp_path):
    reference = write_frames(cluster.frames_directory / "stack-2", None)
    cluster.read_output("reference", "add", reference, "--reference-id", "stack-2")
    cluster.read_output("reprocess", "night-0", "--supersede", "--reference-id", "stack-2")
    fetch_alerts(cluster, "night-0+supp1", "snr > 0")
    ra, dec = get_position(SUPERNOVA) * units.deg
    MOC.from_cone(lon=ra, lat=dec, radius=5 * units.arcsec, max_depth=18).save(path := tmp_path / "moc.fits")
    (image,) = (
        item for item in cluster.read_json("images", "--region", path) if item["image_id"] == "night-0"
    )
    assert (image["superseded_by"], image["reference_id"]) == ("night-0+supp1", "stack-2")
    assert (image.get("withdrawn_by"), image["probability"]) == (None, 1)
