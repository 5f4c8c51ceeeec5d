import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from polaris_relay.cli.main import COMMAND_SUMMARIES, main
from tests.end_to_end.cli_cluster import read_files
from tests.polling import block_until


def test_image_status_shows_the_chain_of_custody(cluster):
    status = cluster.read_json("status", "first")
    assert status["saved"]
    assert status["copies"] == dict.fromkeys(["summit", "base", "main", "archive"], "held")
    assert {"receipt", "committed"} <= {event["stage"] for event in status["events"]["base"]}
    assert status["batch"]["digest"][:16] in cluster.read_output("status", "first")


def test_listings_name_the_reference_the_image_and_the_pipeline(cluster):
    assert cluster.read_output("reference", "list").splitlines()[1].split()[:3] == ["sky", "field-0", "r"]
    assert ("first", "published") in [
        (image["image_id"], image["state"]) for image in cluster.read_json("images")
    ]
    assert "absent-1" in cluster.read_error("pipeline", "activate", "absent-1")
    rows = [line.split() for line in cluster.read_output("pipeline", "list").splitlines()]
    assert ["builtin-1", "yes", "installed", "installed"] in rows


def test_commands_answer_and_name_a_site_that_they_cannot_see(cluster):
    cluster.read_output("cluster", "pause", "archive")
    try:
        assert "archive" in cluster.read_json("status")["unreachable_sites"]
        assert "no data from site archive" in cluster.read_error("verify")
    finally:
        cluster.read_output("cluster", "resume", "archive")


def test_cut_summit_explains_the_wait_and_appears_in_the_report(cluster):
    cluster.read_output("cluster", "link", "summit-base", "--state", "down")
    try:
        assert not cluster.read_json("ingest", cluster.write_exposure(20), "--image-id", "cut")["saved"]
        block_until(lambda: "no link is up" in cluster.read_output("status", "cut"))
        assert ("summit-base", None) in [
            (outage["link"], outage["end_time"]) for outage in cluster.read_json("report")["outages"]
        ]
    finally:
        cluster.read_output("cluster", "link", "summit-base", "--state", "up")
    cluster.wait_for_archive("cut")
    assert "summit-base" in cluster.read_output("report")


def test_corrupt_copy_is_skipped_by_fetch_and_repaired_after_verify(cluster, tmp_path):
    expected = read_files(cluster.frames_directory / "0")
    data_directories = cluster.description["sites"]["main"]["data_directories"]
    (path,) = (path for directory in data_directories for path in Path(directory).rglob("first/D001.fits.fz"))
    path.chmod(0o644)
    metadata = path.stat()
    path.write_bytes(bytes(metadata.st_size))
    # Bit rot keeps the modification time. A relay would notice a changed one before it served the file.
    os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
    assert b"checksum mismatch" in cluster.run_command("fetch", "first", "--output", tmp_path).stderr
    assert read_files(tmp_path) == expected
    result = cluster.run_command("verify", "--site", "main", "--image", "first", "--json")
    assert result.returncode == 1
    problem = {"subject": "image/first", "problem": "corrupt", "file_names": [path.name], "cause": None}
    assert json.loads(result.stdout)["sites"]["main"]["problems"] == [problem]
    cluster.wait_for_archive("first")
    assert path.read_bytes() == expected[path.name]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["status", "absent"], "no image 'absent'"),
        (["verify", "--site", "mian"], "unknown site 'mian'"),
        (["ingest", __file__, "--image-id", "a", "--readout-time", "tonight"], "--readout-time 'tonight'"),
        (["ingest", __file__, "--image-id", "a", "--reference-id", "absent"], "'absent'"),
        (["ingest", __file__, "--image-id", "../a"], "invalid image ID"),
        (["subscribe", "--filter", "brightness < 20"], "brightness"),
        (["subscribe", "--cursor", "nonsense"], "cursor"),
    ],
)
def test_mistake_is_named_without_a_traceback(cluster, arguments, expected):
    assert expected in cluster.read_error(*arguments)


@pytest.mark.parametrize("name", COMMAND_SUMMARIES)
def test_every_listed_command_has_help(name, monkeypatch, capsys):
    monkeypatch.setattr(sys, "argv", ["polaris", name, "--help"])
    with pytest.raises(SystemExit, match="0"):
        main()
    assert f"Usage: polaris {name}" in capsys.readouterr().out


def test_status_and_ingest_import_no_slow_library():
    code = "import sys; from polaris_relay.cli import main, status, ingest; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"aiohttp", "astropy", "cryptography", "numpy", "rich"}.intersection(modules)
