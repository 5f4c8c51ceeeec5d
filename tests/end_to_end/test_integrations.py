"""The arrivals feed, external pipelines and the manual's recipes, with real programs on one cluster."""

import hashlib
import json
import os
import re
import shutil
import socket
import sqlite3
import subprocess
import sys
import zlib
from pathlib import Path

import botocore.config
import botocore.session
import pytest
from blake3 import blake3

from polaris_relay.client import ArrivalFeed, InvalidInputError, RetryableError, load_config
from tests.end_to_end.cli_cluster import TIMEOUT_S, CliCluster, read_files
from tests.polling import block_until

ROOT = Path(__file__).parents[2]
SIDECAR_SCRIPT = 'cat "${1%%.fits*}.csv" > "$2" && test -f "${1%/*}/weather.txt"'


def has_rclone_s3_server():
    command = ["rclone", "serve", "s3", "--help"]
    return shutil.which("rclone") and b"--auth-key" in subprocess.run(command, capture_output=True).stdout


def read_manual_block(page, language, index=0):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)[index]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Has two relays and three ledgers at each site, and the image "first"."""
    cli = CliCluster(tmp_path_factory.mktemp("integrations"))
    example = read_manual_block("external-pipelines.md", "toml")
    command = json.dumps(["sh", "-c", SIDECAR_SCRIPT, "sh", "{science}", "{output}"])
    (topology_path := cli.directory.with_name("topology.toml")).write_text(
        example.replace("/opt/pipelines", str(ROOT / "examples" / "source-extractor"))
        + f"[pipelines.sidecar-1]\ncommand = {command}\n"
    )
    options = "--profile", "tiny", "--network", "proxy", "--relays-per-site", 2, "--ledgers-per-site", 3
    with cli.start_command("cluster", "up", *options, "--topology", topology_path) as process:
        cli.sky.write_reference(cli.frames_directory / "sky")
        block_until(lambda: (cli.directory / "cluster.json").exists() or process.poll() is not None)
        cli.read_output("reference", "add", cli.frames_directory / "sky", "--reference-id", "sky")
        cli.read_output("ingest", cli.write_exposure(0), "--image-id", "first", "--wait", "saved")
        cli.wait_for_archive("first")
        yield cli


def read_arrivals(cluster, *options, site="main"):
    output = cluster.read_output("arrivals", "--site", site, "--no-follow", *options)
    return [json.loads(line) for line in output.splitlines()]


def ingest_notes(cluster, image_id, *options):
    (path := cluster.frames_directory / f"{image_id}.txt").write_text(image_id)
    cluster.read_output("ingest", path, "--image-id", image_id, "--archive-only", "--wait", "saved", *options)


def test_partial_archive_has_verified_files_and_the_locations_have_the_same_bytes(cluster, tmp_path):
    (directory := tmp_path / "archive" / "first").mkdir(parents=True)
    (directory / "D001.fits.fz").write_bytes(b"another file")
    options = "--fetch", directory.parent, "--checksums", "md5,adler32", "--cursor-file", tmp_path / "cursor"
    arrival = read_arrivals(cluster, "--start", "earliest", "--frame-type", "science", *options)[0]
    expected = read_files(cluster.frames_directory / "0")
    assert (arrival["image_id"], arrival["is_complete"]) == ("first", True)
    assert [file["name"] for file in arrival["files"]] == sorted(expected)
    for file in arrival["files"]:
        content = expected[file["name"]]
        assert (file["size"], file["blake3"]) == (len(content), blake3(content).hexdigest())
        assert (file["md5"], int(file["adler32"], 16)) == (
            hashlib.md5(content).hexdigest(),
            zlib.adler32(content),
        )
        assert (
            Path(file["local_path"]).read_bytes()
            == Path(file["locations"][0]["path"]).read_bytes()
            == content
        )
    assert (directory / "D001.fits.fz").read_bytes() == b"another file"
    assert read_arrivals(cluster, "--frame-type", "science", *options) == []
    error = cluster.read_error("arrivals", "--site", "main", *options)
    assert 'belongs to the selection {"frame_type":"science"}' in error


def test_python_feed_repeats_only_an_unfinished_arrival_and_names_bad_input(cluster, tmp_path):
    config_path, options = (
        cluster.description["config"],
        {"instrument": "notes", "cursor_file": tmp_path / "cursor"},
    )
    for image_id in ("notes-1", "notes-2"):
        ingest_notes(cluster, image_id, "--instrument", "notes")
    with ArrivalFeed(config_path, "summit", start="earliest", **options) as feed:
        image_ids = [feed.read_arrival().image_id for _ in range(2)]
        with (
            pytest.raises(RetryableError, match="in use"),
            ArrivalFeed(config_path, "summit", **options) as other,
        ):
            other.read_arrival()
    assert sorted(image_ids) == ["notes-1", "notes-2"]
    with ArrivalFeed(config_path, "summit", follow=False, **options) as feed:
        assert [arrival.image_id for arrival in feed] == image_ids[1:]
    for site, arguments, message in (
        ("mian", {}, "did you mean 'main'"),
        ("main", {"since": "yesterday"}, "invalid since 'yesterday'"),
        ("main", {"filter": "r"}, "unknown field `filter`"),
        ("main", {"checksums": ["md5"]}, "they need fetch"),
        ("main", {"checksums": ["sha1"], "fetch": tmp_path}, "invalid checksums"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            ArrivalFeed(config_path, site, **arguments)


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_examples_of_the_manual_list_and_register_the_image(cluster, tmp_path):
    def run_program(*command):
        return subprocess.run(
            command, cwd=cluster.directory, capture_output=True, check=True, timeout=TIMEOUT_S
        ).stdout

    address = load_config(cluster.description["config"]).nodes["main-ledger"].url.removeprefix("https://")
    curl_command = read_manual_block("arrivals.md", "sh", 1).replace("LEDGER", address)
    page = json.loads(run_program("sh", "-c", curl_command))
    assert page["arrivals"][0]["image_id"] == "first"
    assert run_program(sys.executable, "-c", read_manual_block("arrivals.md", "python")).startswith(
        b"first ['D000"
    )
    example = ROOT / "examples" / "arrivals" / "register_files.py"
    run_program(sys.executable, example, "polaris.toml", "archive", tmp_path, "--no-follow")
    query = "SELECT name, md5 FROM replicas WHERE image_id = 'first'"
    rows = (catalog := sqlite3.connect(tmp_path / "catalog.sqlite")).execute(query).fetchall()
    catalog.close()
    files = read_files(cluster.frames_directory / "0")
    assert dict(rows) == {name: hashlib.md5(content).hexdigest() for name, content in files.items()}


@pytest.mark.skipif(not shutil.which("source-extractor"), reason="needs source-extractor")
def test_source_extractor_finds_most_alerts_of_the_built_in_pipeline(cluster):
    cluster.read_output("pipeline", "activate", "source-extractor-1")
    cluster.read_output(
        "ingest", cluster.frames_directory / "0", "--image-id", "extracted", "--wait", "saved"
    )
    actual, expected = (cluster.wait_for_archive(image_id) for image_id in ("extracted", "first"))
    assert actual["pipeline_id"] == "source-extractor-1"
    assert len(actual["alerts"]) >= 0.7 * len(expected["alerts"]) > 0
    for alert in actual["alerts"]:
        separations = (
            abs(alert["ra"] - item["ra"]) + abs(alert["dec"] - item["dec"]) for item in expected["alerts"]
        )
        assert min(separations) < 0.003  # Under three pixels.


@pytest.mark.skipif(not has_rclone_s3_server(), reason="needs rclone with `serve s3`")
def test_s3_puts_reach_the_feed_and_their_sidecars_reach_the_command(cluster, tmp_path, monkeypatch):
    cluster.read_output("pipeline", "activate", "sidecar-1")
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    client = botocore.session.Session().create_client(
        "s3",
        "us-east-1",
        endpoint_url=f"http://{address}",
        aws_access_key_id="camera",
        aws_secret_access_key="SECRET",
        config=botocore.config.Config(s3={"addressing_style": "path"}, proxies={}),
    )
    frames = read_files(cluster.write_exposure(1))
    tables = {f"{name[:4]}.csv": f"x,y,flux,flux_error\n{name[3]},9,50,2\n".encode() for name in frames}
    contents = {"weather.txt": b"clear", **tables, **frames}
    (directory := tmp_path / "incoming" / "raw").mkdir(parents=True)
    environment = os.environ | {"RCLONE_AUTH_KEY": '"camera,SECRET"', "RCLONE_CONFIG": os.devnull}
    with subprocess.Popen(
        ["rclone", "serve", "s3", "--addr", address, directory.parent], env=environment
    ) as rclone:
        try:
            block_until(lambda: is_listening(address))
            for name, content in contents.items():
                client.put_object(Bucket="raw", Key=f"night 1/E17/{name}", Body=content)
        finally:
            rclone.terminate()
    options = "--image-id-pattern", r"E\d+", "--saved-directory", tmp_path / "saved", "--instrument", "s3"
    with cluster.start_command("ingest", "--watch", directory.parent, *options):
        digests = {}
        with ArrivalFeed(cluster.description["config"], "main", start="earliest", instrument="s3") as feed:
            while len(digests) < len(contents):
                arrival = feed.read_arrival()
                digests |= {file.camera_path: file.blake3 for file in arrival.files}
        block_until(lambda: list((tmp_path / "saved").glob("*.json")))
    assert digests == {f"raw/night 1/E17/{name}": blake3(data).hexdigest() for name, data in contents.items()}
    batch = cluster.wait_for_archive(arrival.image_id)
    assert [alert["x"] for alert in batch["alerts"]] == list(range(len(frames))), batch["detector_problems"]


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", int(address.partition(":")[2]))) == 0


def test_follower_skips_nothing_while_ledgers_pause_die_and_lose_their_disks(cluster, tmp_path):
    ledgers = load_config(cluster.description["config"]).list_ledgers("archive")
    options = "--site", "archive", "--instrument", "faults", "--cursor-file", tmp_path / "cursor"
    with cluster.start_command("arrivals", *options) as follower:
        block_until((tmp_path / "cursor").exists)
        cluster.read_output("cluster", "pause", ledgers[0])
        ingest_notes(cluster, "paused", "--instrument", "faults")
        assert json.loads(follower.stdout.readline())["image_id"] == "paused"
        for ledger in ledgers:
            cluster.read_output("cluster", "kill", ledger)
            shutil.rmtree(cluster.directory / "data" / ledger)
        ingest_notes(cluster, "emptied", "--instrument", "faults")
        for ledger in ledgers:
            cluster.read_output("cluster", "start", ledger)
        assert json.loads(follower.stdout.readline())["image_id"] == "emptied"
    assert follower.returncode == 0
    ingest_notes(cluster, "resumed", "--instrument", "faults")
    assert json.loads(cluster.read_output("arrivals", *options, "--count", 1))["image_id"] == "resumed"
