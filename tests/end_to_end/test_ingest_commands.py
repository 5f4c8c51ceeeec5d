import json
import os
import shutil
import time

import pytest

from tests.end_to_end.cli_cluster import read_files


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


def test_watcher_survives_its_own_and_the_summits_restart_and_keeps_a_late_file(cluster, tmp_path):
    (camera_directory := tmp_path / "camera").mkdir()
    watch = ("ingest", "--watch", camera_directory, "--settle", "0.2", "--json")
    shutil.move(cluster.write_exposure(3), camera_directory / "watched-1")
    with cluster.start_command(*watch) as watcher:
        assert json.loads(watcher.stdout.readline())["image_id"] == "watched-1"
        watcher.kill()
    cluster.read_output("cluster", "kill", "summit")
    shutil.move(cluster.write_exposure(4), camera_directory / "watched-2")
    (camera_directory / "watched-1" / "late.json").write_text("{}")
    with cluster.start_command(*watch) as watcher:
        cluster.read_output("cluster", "start", "summit")
        assert cluster.wait_for_archive("watched-2")["alerts"]
        assert cluster.wait_for_archive("watched-1+2")["alerts"] == []
    cluster.read_output("fetch", "watched-1+2", "--output", tmp_path / "late")
    assert read_files(tmp_path / "late") == {"late.json": b"{}"}


def test_watcher_processes_a_late_file_whose_name_is_taken_and_joins_the_others(cluster, tmp_path):
    (camera_directory := tmp_path / "camera").mkdir()
    staged_directory = cluster.write_exposure(31)
    files = read_files(staged_directory)
    late_paths = [shutil.move(staged_directory / name, tmp_path) for name in ("D002.fits.fz", "D003.fits.fz")]
    shutil.move(staged_directory, camera_directory / "taken")
    with cluster.start_command("ingest", "--watch", camera_directory, "--settle", "0", "--json") as watcher:
        assert json.loads(watcher.stdout.readline())["image_id"] == "taken"
        other_path = cluster.write_exposure(32) / "D002.fits.fz"
        options = ("--image-id", "taken", "--journal-directory", tmp_path / "journal")
        cluster.read_output("ingest", camera_directory / "taken", other_path, *options)
        for late_path in late_paths:
            shutil.move(late_path, camera_directory / "taken")
        assert {json.loads(watcher.stdout.readline())["image_id"] for _ in late_paths} == {
            "taken",
            "taken_D002",
        }
        assert {alert["detector"] for alert in cluster.wait_for_archive("taken_D002")["alerts"]} == {"D002"}
    for image_id in ("taken", "taken_D002"):
        cluster.read_output("fetch", image_id, "--site", "summit", "--output", tmp_path / image_id)
    assert read_files(tmp_path / "taken") == files | {other_path.name: other_path.read_bytes()}
    assert read_files(tmp_path / "taken_D002") == {other_path.name: files[other_path.name]}


def test_watcher_publishes_each_exposure_once_and_archives_each_version(cluster, tmp_path):
    (camera_directory := tmp_path / "camera").mkdir()
    with cluster.start_command("ingest", "--watch", camera_directory, "--settle", "0.2", "--json") as watcher:

        def read_image_id():
            return json.loads(watcher.stdout.readline())["image_id"]

        staged_directory = cluster.write_exposure(21)
        (staged_directory / os.fsdecode(b"m\xe9t\xe9o.txt")).write_text("clear")
        shutil.move(staged_directory, night_directory := camera_directory / "night")
        assert read_image_id() == "night"
        camera_directory.rename(moved_directory := tmp_path / "moved")
        for path in cluster.write_exposure(22).iterdir():
            shutil.move(path, moved_directory / "night" / f"second_{path.name}")
        moved_directory.rename(camera_directory)
        assert read_image_id() == "night_second"
        (camera_directory / "latest").symlink_to("night")
        path = night_directory / "D000.fits.fz"
        path.write_bytes(path.read_bytes().replace(b"DATE-OBS=", b"DATE-BEG=", 1))
        edited_id = read_image_id()
    assert cluster.wait_for_archive("night")["alerts"]
    assert cluster.wait_for_archive("night_second")["alerts"]
    batch = cluster.wait_for_archive(edited_id)
    assert (batch["alerts"], batch["empty_reason"]) == ([], "the files are only archived")
    cluster.read_output("fetch", edited_id, "--output", tmp_path / "edited")
    assert read_files(tmp_path / "edited") == {path.name: path.read_bytes()}
    cluster.read_output("fetch", "night", "--output", tmp_path / "first")
    assert read_files(tmp_path / "first")["m%E9t%E9o.txt"] == b"clear"


def test_watcher_without_its_journal_recognizes_renamed_and_edited_files(cluster, tmp_path):
    (camera_directory := tmp_path / "camera").mkdir()
    directory = shutil.move(cluster.write_exposure(41), camera_directory / "original")
    watch = ("ingest", "--watch", camera_directory, "--settle", "0.2", "--json", "--journal-directory")
    with cluster.start_command(*watch, tmp_path / "lost-journal"):
        assert cluster.wait_for_archive("original")["alerts"]
    for index, path in enumerate(sorted(directory.iterdir())):
        os.renames(path, new_path := camera_directory / "moved" / f"{index}.fits.fz")
    new_path.write_bytes(new_path.read_bytes().replace(b"DATE-OBS=", b"DATE-BEG=", 1))
    with cluster.start_command(*watch, tmp_path / "new-journal") as watcher:
        assert json.loads(watcher.stdout.readline())["image_id"] == "original"
        version = json.loads(watcher.stdout.readline())
    assert version["file_count"] == 1
    assert cluster.wait_for_archive(version["image_id"])["empty_reason"] == "the files are only archived"


def test_detector_that_the_watcher_did_not_expect_joins_its_image(cluster, tmp_path):
    (camera_directory := tmp_path / "camera").mkdir()
    staged_directory = cluster.write_exposure(23)
    expected_files = read_files(staged_directory)
    late_path = (staged_directory / "D000.fits.fz").rename(tmp_path / "D000.fits.fz")
    shutil.move(staged_directory, camera_directory / "short")
    with cluster.start_command("ingest", "--watch", camera_directory, "--settle", "0", "--json") as watcher:
        assert json.loads(watcher.stdout.readline())["file_count"] == len(expected_files) - 1
        cluster.wait_for_archive("short")
        shutil.move(late_path, camera_directory / "short")
        assert json.loads(watcher.stdout.readline())["file_count"] == len(expected_files)
    supplement = cluster.wait_for_archive("short+supp1")
    assert supplement["parent_image_id"] == "short"
    assert {alert["detector"] for alert in supplement["alerts"]} == {"D000"}
    cluster.read_output("fetch", "short", "--output", tmp_path / "fetched")
    assert read_files(tmp_path / "fetched") == expected_files


@pytest.mark.parametrize("prefix", ["", "renamed-"])
def test_watcher_leaves_an_incomplete_image_partial_until_its_last_file_appears(cluster, tmp_path, prefix):
    index, image_id = 24 + 2 * bool(prefix), f"{prefix}incomplete"
    (camera_directory := tmp_path / "camera").mkdir()
    staged_directory = cluster.write_exposure(index)
    for path in list(staged_directory.iterdir()):
        path.rename(path.with_name(prefix + path.name))
    expected_files = read_files(staged_directory)
    late_path = (staged_directory / f"{prefix}D000.fits.fz").rename(tmp_path / f"{prefix}D000.fits.fz")
    for path in staged_directory.iterdir():
        os.utime(path, (time.time() - 40,) * 2)  # Shortens the wait for the deadline.
    shutil.move(staged_directory, camera_directory / image_id)
    options = ["--settle", "0.2", "--json", *(["--file-count", len(expected_files)] if prefix else [])]
    with cluster.start_command("ingest", "--watch", camera_directory, *options) as watcher:
        report = json.loads(watcher.stdout.readline())
        assert (report["partial"], report["saved"], report["abandoned_files"]) == (True, False, [])
        shutil.move(cluster.write_exposure(index + 1), camera_directory / f"{prefix}next")
        assert json.loads(watcher.stdout.readline())["image_id"] == f"{prefix}next"
        assert cluster.wait_for_archive(f"{prefix}next")["alerts"]
        assert cluster.run_command("verify", "--image", image_id).returncode == 1
        shutil.move(late_path, camera_directory / image_id)
        assert json.loads(watcher.stdout.readline())["file_count"] == len(expected_files)
    cluster.wait_for_archive(image_id)
    cluster.read_output("fetch", image_id, "--output", tmp_path / "fetched")
    assert read_files(tmp_path / "fetched") == expected_files
