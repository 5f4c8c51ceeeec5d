import asyncio
import json
import os
import shutil
from pathlib import Path

from astropy.io import fits

from polaris_relay.client import AsyncOperatorClient, load_config
from tests.end_to_end.cli_cluster import read_files
from tests.polling import block_until


def test_fetched_files_equal_the_ingested_files(cluster, tmp_path):
    cluster.read_output("fetch", "first", "--site", "archive", "--output", tmp_path)
    assert read_files(tmp_path) == read_files(cluster.frames_directory / "0")


def test_fetch_does_not_overwrite_a_different_local_file(cluster, tmp_path):
    (path := tmp_path / "D000.fits.fz").write_text("my work")
    assert "exists and differs" in cluster.read_error("fetch", "first", "--output", tmp_path)
    assert path.read_text() == "my work"


def test_repeated_ingest_succeeds_and_other_bytes_are_refused(cluster, tmp_path):
    original = cluster.frames_directory / "0"
    assert cluster.read_json("ingest", original, "--image-id", "first")["pinned_reference_id"] == "sky"
    assert "other bytes" in cluster.read_error("ingest", cluster.write_exposure(1), "--image-id", "first")
    cluster.read_output("fetch", "first", "--site", "summit", "--output", tmp_path)
    assert read_files(tmp_path) == read_files(original)


def test_truncated_file_is_archived_and_named_and_sidecars_are_only_archived(cluster, tmp_path):
    directory = cluster.write_exposure(2)
    (path := directory / "D002.fits.fz").write_bytes(path.read_bytes()[:20_000])
    (directory / "météo #1?%2F{}.json").write_text("{}")
    (directory / "empty").touch()
    cluster.read_output("ingest", directory, "--image-id", "damaged")
    batch = cluster.wait_for_archive("damaged")
    assert [(problem["detector"], problem["status"]) for problem in batch["detector_problems"]] == [
        ("D002", "failed")
    ]
    cluster.read_output("fetch", "damaged", "--output", tmp_path)
    assert read_files(tmp_path) == read_files(directory)


def read_tree(directory):
    return sorted(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def read_report(watcher):
    return json.loads(watcher.stdout.readline())


def test_watcher_survives_its_own_and_the_summits_restart_and_attaches_a_late_sidecar(cluster, tmp_path):
    (camera_directory := tmp_path / "camera").mkdir()
    watch = ("ingest", "--watch", camera_directory, "--settle", "0.2", "--image-id-pattern", ".+", "--json")
    directory = shutil.move(cluster.write_exposure(3), camera_directory / "watched-1")
    expected_files = read_files(directory) | {"m%E9t%E9o.txt": b"clear"}
    with cluster.start_command(*watch) as watcher:
        assert read_report(watcher)["image_id"] == "watched-1"
        watcher.kill()
    cluster.read_output("cluster", "kill", "summit")
    shutil.move(cluster.write_exposure(4), camera_directory / "watched-2")
    (directory / os.fsdecode(b"m\xe9t\xe9o.txt")).write_text("clear")
    with cluster.start_command(*watch) as watcher:
        cluster.read_output("cluster", "start", "summit")
        assert cluster.wait_for_archive("watched-2")["alerts"]
        while read_report(watcher)["file_count"] < len(expected_files):
            pass
    cluster.wait_for_archive("watched-1")
    cluster.read_output("fetch", "watched-1", "--output", tmp_path / "fetched")
    assert read_files(tmp_path / "fetched") == expected_files


def test_watcher_without_its_journal_archives_versions_and_publishes_only_the_late_detector(
    cluster, tmp_path
):
    (camera_directory := tmp_path / "camera").mkdir()
    directory = cluster.write_exposure(41)
    contents = read_tree(directory)
    late_path = (directory / "D000.fits.fz").rename(tmp_path / "D000.fits.fz")
    directory = shutil.move(directory, camera_directory / "original")
    watch = (
        "ingest",
        "--watch",
        camera_directory,
        "--settle",
        "0",
        "--file-count",
        len(contents) - 1,
        "--json",
    )
    with cluster.start_command(*watch, "--journal-directory", tmp_path / "lost-journal") as watcher:
        image_id = read_report(watcher)["image_id"]
        assert cluster.wait_for_archive(image_id)["alerts"]
    directory = directory.rename(camera_directory / "moved")
    with fits.open(directory / "D001.fits.fz") as hdus:
        hdus[1] = fits.ImageHDU(hdus[1].data, hdus[1].header)
        hdus.writeto(version_path := directory / "uncompressed.fits")
    shutil.move(late_path, directory)
    with cluster.start_command(*watch, "--journal-directory", tmp_path / "new-journal"):
        supplement = cluster.wait_for_archive(f"{image_id}+supp1")
    assert {alert["detector"] for alert in supplement["alerts"]} == {"D000"}
    assert "already has its alerts" in cluster.read_output("reprocess", image_id)
    assert cluster.read_json("status", image_id)["withheld_files"] == []
    cluster.read_output("fetch", image_id, "--output", tmp_path / "fetched")
    assert read_tree(tmp_path / "fetched") == sorted([*contents, version_path.read_bytes()])


def test_withheld_files_are_named_and_released_by_one_command(cluster, tmp_path):
    """The camera's clock has stopped, and another of its IDs belongs to an image without a key."""
    (camera_directory := tmp_path / "camera").mkdir()
    directory = shutil.move(cluster.write_exposure(21), camera_directory / "stopped")
    other_path = cluster.write_exposure(22) / "D001.fits.fz"
    fits.setval(other_path, "DATE-OBS", value=fits.getval(directory / other_path.name, "DATE-OBS"))
    watch = ("ingest", "--watch", camera_directory, "--settle", "0", "--image-id-pattern", ".+", "--json")
    with cluster.start_command(*watch) as watcher:
        assert read_report(watcher)["image_id"] == "stopped"
        other_path.replace(directory / other_path.name)
        assert read_report(watcher)["image_id"] == "stopped"
        shutil.move(cluster.write_exposure(23), camera_directory / "first")
        refused_id = read_report(watcher)["image_id"]
        assert refused_id.startswith("first+")
        cluster.wait_for_archive(refused_id)
    block_until(
        lambda: cluster.read_json("status", "stopped")["withheld_files"] == ["D001.fits.fz (key_reused)"]
    )
    block_until(lambda: "stopped (1 key_reused)" in cluster.run_command("status").stdout.decode())
    cluster.read_output("reprocess", "--withheld", "release")
    assert {alert["detector"] for alert in cluster.wait_for_archive("stopped+supp1")["alerts"]} == {"D001"}
    assert cluster.wait_for_archive(f"{refused_id}+supp1")["alerts"]
    block_until(lambda: "without alerts" not in cluster.run_command("status").stdout.decode())


def test_announced_field_is_prepared_at_both_sites_before_its_image(cluster, tmp_path):
    async def fetch_statuses():
        async with AsyncOperatorClient(load_config(Path(cluster.description["config"]))) as client:
            return [await client.get_site_status(site) for site in ("base", "main")]

    def count_events(name):
        statuses = asyncio.run(fetch_statuses())
        return [sum(node.counters.get(name, 0) for node in status.nodes) for status in statuses]

    arguments = ("ingest", "--announce", "--field", "field-9", "--band", "r")
    assert cluster.read_output(*arguments) == "no matching reference\n"
    file_count = len(cluster.sky.write_reference(tmp_path / "reference", field_index=9))
    cluster.read_output("reference", "add", tmp_path / "reference", "--reference-id", "next")
    assert cluster.read_json(*arguments) == {"reference_id": "next"}
    block_until(lambda: count_events("prepared_references") == [file_count] * 2)
    hit_count = sum(count_events("reference_cache_hits"))
    cluster.sky.write_exposure(tmp_path / "science", 9, field_index=9)
    cluster.read_output("ingest", tmp_path / "science", "--image-id", "announced")
    assert cluster.wait_for_archive("announced")["reference_id"] == "next"
    block_until(lambda: sum(count_events("reference_cache_hits")) > hit_count)
    assert "excludes PATH" in cluster.read_error("ingest", "--announce", tmp_path)
