"""Which files the directory watcher takes, on a virtual clock."""

import sys

import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.client.scanner import (
    STRAGGLER_TIMEOUT_S,
    TRUNCATION_TIMEOUT_S,
    DirectoryScanner,
    WatchOptions,
)
from tests.client.fits_files import write_fits


def create_scanner(directory, saved_fingerprints=(), **options) -> DirectoryScanner:
    """Return a scanner with settle_s=2 that has scanned once, at time 0."""
    scanner = DirectoryScanner(
        directory, WatchOptions(settle_s=2, **options), saved_fingerprints.__contains__
    )
    assert scanner.find_ready_images(0) == []
    return scanner


def list_ready_names(scanner: DirectoryScanner, now: float) -> dict[str, list[str]]:
    images = scanner.find_ready_images(now)
    return {image.image_id: sorted(file.path.name for file in image.complete_files) for image in images}


def test_subdirectories_and_file_stems_become_images(tmp_path):
    for name in [
        "one/a.fits",
        "one/b.fits",
        "one/c.fits.tmp",
        "one/.d.fits",
        "M 31.fits.fz",
        "two.part/a.fits",
    ]:
        write_fits(tmp_path / name)
    (tmp_path / "M 31.json").write_text("{}")
    expected = {"one": ["a.fits", "b.fits"], "M_31": ["M 31.fits.fz", "M 31.json"]}
    assert list_ready_names(create_scanner(tmp_path), 2) == expected


def test_pattern_groups_the_files_of_a_flat_directory(tmp_path):
    for name in ["E1_R01.fits", "E1_R02.fits", "E2_R01.fits"]:
        write_fits(tmp_path / name)
    expected = {"E1": ["E1_R01.fits", "E1_R02.fits"], "E2": ["E2_R01.fits"]}
    assert list_ready_names(create_scanner(tmp_path, image_id_pattern=r"E\d+"), 2) == expected


def test_new_file_delays_its_whole_image(tmp_path):
    write_fits(tmp_path / "one/a.fits")
    scanner = create_scanner(tmp_path)
    write_fits(tmp_path / "one/b.fits")
    assert list_ready_names(scanner, 2) == {}
    assert list_ready_names(scanner, 4) == {"one": ["a.fits", "b.fits"]}


def test_image_with_too_few_files_waits_for_the_straggler_timeout(tmp_path):
    write_fits(tmp_path / "one/a.fits")
    scanner = create_scanner(tmp_path, file_count=2)
    assert list_ready_names(scanner, 2) == {}
    assert list_ready_names(scanner, 3 + STRAGGLER_TIMEOUT_S) == {"one": ["a.fits"]}


def test_half_written_fits_file_is_not_taken_and_does_not_block_the_others(tmp_path):
    content = write_fits(tmp_path / "one/a.fits").read_bytes()
    (tmp_path / "one/b.fits").write_bytes(content[: 2 * 2880])
    scanner = create_scanner(tmp_path)
    assert list_ready_names(scanner, 2) == {}
    assert list_ready_names(scanner, TRUNCATION_TIMEOUT_S - 1) == {"one": ["a.fits"]}
    (tmp_path / "one/b.fits").write_bytes(content)
    scanner.find_ready_images(100_001)
    assert list_ready_names(scanner, 100_003) == {"one": ["a.fits", "b.fits"]}


def test_file_that_stays_truncated_is_archived_separately_and_its_completion_keeps_the_image_id(tmp_path):
    content = (path := write_fits(tmp_path / "a.fits")).read_bytes()
    path.write_bytes(content[:4000])
    scanner = create_scanner(tmp_path)
    assert list_ready_names(scanner, 2) == {}
    path.write_bytes(content[:5000])
    change_time = 2 * TRUNCATION_TIMEOUT_S
    assert list_ready_names(scanner, change_time) == {}
    assert list_ready_names(scanner, change_time + TRUNCATION_TIMEOUT_S - 1) == {}
    assert list_ready_names(scanner, change_time + TRUNCATION_TIMEOUT_S) == {"a+truncated": ["a.fits"]}
    path.write_bytes(content)
    assert list_ready_names(scanner, 1000) == {}
    assert list_ready_names(scanner, 1002) == {"a": ["a.fits"]}


def test_file_that_lacks_only_padding_keeps_its_image_id(tmp_path):
    fits.writeto(path := tmp_path / "a.fits", np.zeros((10, 10), np.int16))
    path.write_bytes(path.read_bytes()[: 2880 + 200])
    scanner = create_scanner(tmp_path)
    assert list_ready_names(scanner, 2) == {}
    assert list_ready_names(scanner, TRUNCATION_TIMEOUT_S) == {"a": ["a.fits"]}


@pytest.mark.skipif(sys.platform != "linux", reason="open files are found through /proc")
def test_half_written_fits_file_is_never_taken_while_it_is_open_for_writing(tmp_path):
    (path := write_fits(tmp_path / "a.fits")).write_bytes(path.read_bytes()[:4000])
    scanner = create_scanner(tmp_path)
    assert list_ready_names(scanner, 2) == {}
    with path.open("ab"):
        assert list_ready_names(scanner, 100_000) == {}


@pytest.mark.skipif(sys.platform != "linux", reason="open files are found through /proc")
def test_file_that_is_open_for_writing_is_not_taken(tmp_path):
    with (tmp_path / "log.txt").open("w"):
        scanner = create_scanner(tmp_path)
        assert list_ready_names(scanner, 1000) == {}
    assert list_ready_names(scanner, 1001) == {"log": ["log.txt"]}


def test_saved_file_is_skipped_until_it_changes(tmp_path):
    (path := tmp_path / "log.txt").write_text("first")
    fingerprint = create_scanner(tmp_path).find_ready_images(2)[0].complete_files[0].fingerprint
    scanner = create_scanner(tmp_path, {fingerprint})
    assert list_ready_names(scanner, 2) == {}
    path.write_text("second")
    scanner.find_ready_images(3)
    assert list_ready_names(scanner, 5) == {"log": ["log.txt"]}
