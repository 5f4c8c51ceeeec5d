"""Selecting images in listings and downloads, and the read-only certificate."""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.end_to_end.cli_cluster import POLARIS, TIMEOUT_S, read_files


@pytest.fixture(scope="module")
def images(cluster):
    """Adds an image without a reference and a calibration frame, both of the field "other"."""
    for image_id, options in (("unpaired", ("--band", "z")), ("bias", ("--calibration",))):
        directory = cluster.frames_directory / "0"
        cluster.read_output("ingest", directory, "--image-id", image_id, "--field", "other", *options)
        cluster.wait_for_archive(image_id)
    return {image["image_id"]: image for image in cluster.read_json("images")}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--field other", {"unpaired", "bias"}),
        ("--field other --band z", {"unpaired"}),
        ("--frame-type calibration", {"bias"}),
        ("--problems no_reference", {"unpaired"}),
        ("--problems none", {"first", "bias"}),
        ("--min-mjd {before} --max-mjd {after}", {"first"}),
        ("--max-mjd {before}", set()),
    ],
)
def test_listing_is_selected(cluster, images, options, expected):
    mjd = images["first"]["midpoint_mjd_tai"]
    listed = cluster.read_json("images", *options.format(before=mjd - 1e-6, after=mjd + 1e-6).split())
    assert {image["image_id"] for image in listed} & {"first", "unpaired", "bias"} == expected


def test_reader_fetches_a_selection_and_can_do_nothing_else(cluster, images, tmp_path):
    config_path = Path(cluster.description["config"])
    (tmp_path / "credentials").mkdir()
    shutil.copy(config_path, tmp_path)
    for name in ("ca.pem", "reader.pem", "reader.key"):
        shutil.copy(config_path.parent / "credentials" / name, tmp_path / "credentials")

    def run_as_reader(*arguments):
        command = [*POLARIS, *arguments, "--config", config_path.name]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_S)

    token = cluster.description["subscriber_token"]
    assert run_as_reader("fetch", "--field", "other", "--output", "out", "--token", token).returncode == 0
    fetched = {path.name: read_files(path) for path in (tmp_path / "out").iterdir()}
    assert fetched == dict.fromkeys(["unpaired", "bias"], read_files(cluster.frames_directory / "0"))
    for arguments in (["verify"], ["reference", "retire", "sky"], ["reprocess", "unpaired"]):
        result = run_as_reader(*arguments)
        assert result.returncode != 0
        assert "role=reader" in result.stdout + result.stderr


def test_fetch_needs_an_id_or_a_selection_that_matches(cluster):
    assert "either an ID" in cluster.read_error("fetch")
    assert "either an ID" in cluster.read_error("fetch", "first", "--band", "r")
    assert "no image matches" in cluster.read_error("fetch", "--band", "absent")
