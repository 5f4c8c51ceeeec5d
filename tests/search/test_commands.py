"""Listings and searches on a running cluster, through the commands, HTTP and Python."""

import math
import re
import shutil
import time
from pathlib import Path

import duckdb
import pytest
from astropy.io import fits
from astropy.table import Table

from polaris_relay.model.times import format_time
from tests.end_to_end.cli_cluster import read_files

ROOT = Path(__file__).parents[2]
TRANSPARENCY = 0.35


def test_reprocessed_exposure_of_three_days_ago(cluster, tmp_path):
    """It is listed by its MJD alone, names its reference and pipeline, and is fetched once."""
    directory, readout_time = cluster.frames_directory / "0", format_time(time.time() - 3 * 86_400)
    options = ("--image-id", "old", "--field", "repaired", "--readout-time", readout_time)
    cluster.read_output("ingest", directory, *options)
    cluster.wait_for_archive("old")
    cluster.read_output("reprocess", "old", "--reference-id", "sky")
    mjd = cluster.wait_for_archive("old+supp1")["alerts"][0]["midpointMjdTai"]
    selection = ("--field", "repaired", "--min-mjd", mjd - 1e-6)
    (image,) = cluster.read_json("images", *selection)
    names = ("image_id", "parent_image_id", "reference_id", "pipeline_id", "field")
    assert [image[name] for name in names] == ["old+supp1", "old", "sky", "builtin-1", "repaired"]
    assert {"sky", "builtin-1"} <= set(cluster.read_output("images", *selection).split())
    for index, options in enumerate([selection, ("--field", "repaired", "--since", "2000-01-01")]):
        cluster.read_output("fetch", *options, "--output", output_directory := tmp_path / str(index))
        fetched = {path.name: read_files(path) for path in output_directory.iterdir()}
        assert fetched == {"old": read_files(directory)}


def get_access(cluster):
    description = cluster.description
    return description["sites"]["main"]["gateway_urls"][0], description["subscriber_token"]


def test_alerts_command_gives_the_alerts_of_the_batch(cluster, tmp_path):
    alerts = cluster.read_json("fetch", "first", "--batch", "--filter", "snr > 10")["alerts"]
    expected_ids = [alert["alertId"] for alert in alerts]
    assert expected_ids
    search = ("alerts", "--filter", "snr > 10 AND alertId LIKE 'first:%'", "--since", "2000-01-01")
    assert [line.split()[0] for line in cluster.read_output(*search).splitlines()[1:]] == expected_ids
    assert (
        Table.read(cluster.read_output(*search, "--format", "csv"), format="ascii.csv")["alertId"].tolist()
        == expected_ids
    )
    cluster.read_output(*search, "--output", tmp_path / "alerts.parquet")
    with duckdb.connect() as connection:
        rows = connection.read_parquet(str(tmp_path / "alerts.parquet"))["alertId"].fetchall()
    assert rows == list(zip(expected_ids))
    footprints = cluster.read_json("fetch", "first", "--batch", "--footprints")["footprints"]
    assert footprints and all(len(item["corners"]) == 4 for item in footprints)
    (found,) = cluster.read_json("alerts", expected_ids[0])["alerts"]
    assert found.items() > alerts[0].items()
    assert "has no alert" in cluster.read_error("alerts", "first:D000:99999")
    assert "lacks extras.typo" in cluster.run_command("alerts", "--filter", "extras.typo > 1").stderr.decode()


def test_documented_example_plots_a_light_curve(cluster, tmp_path, monkeypatch):
    """The second visit shows the same sky through cloud, with a correct zero point."""
    for image_id, transparency in ("clear", 1), ("cloudy", TRANSPARENCY):
        (directory := tmp_path / image_id).mkdir()
        for path in (cluster.frames_directory / "0").iterdir():
            pixels, header = fits.getdata(path, header=True)
            header.extend(fits.getheader(path, 0))
            header["MAGZP"] = 28.9 + 2.5 * math.log10(transparency)
            fits.writeto(directory / path.stem, (transparency * pixels).astype("f4"), header)
        cluster.read_output("ingest", directory, "--image-id", image_id)
    cluster.wait_for_archive("cloudy")
    target = max(cluster.wait_for_archive("clear")["alerts"], key=lambda alert: alert["snr"])
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MPLBACKEND", "agg")
    Path("targets.csv").write_text(
        f"name,ra,dec,radius_arcsec\nSN 2027a,{target['ra']},{target['dec']},0.5\n"
    )
    shutil.copy(cluster.description["ca_certificate"], "ca.pem")
    example = re.search(r"```python\n(.*?)```", (ROOT / "docs/search.md").read_text(), re.DOTALL)[1]
    names = dict(zip(("URL", "TOKEN"), get_access(cluster), strict=True))
    exec(example, names)
    assert names["alerts"]["imageId"].tolist() == ["clear", "cloudy"]
    (curve,) = names["plt"].gca().containers
    assert curve.get_label() == "SN 2027a (r)"
    assert curve[0].get_ydata().tolist() == pytest.approx([10 * target["psfFlux"]] * 2, rel=0.02)
    assert names["alerts"]["psfFlux"][1] == pytest.approx(TRANSPARENCY * target["psfFlux"], rel=0.02)
    assert Path("light-curves.png").read_bytes().startswith(b"\x89PNG")
