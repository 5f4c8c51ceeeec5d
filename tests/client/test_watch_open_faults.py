"""Exposures that the watcher can confuse with each other."""

import os
import shutil
from unittest.mock import AsyncMock

import msgspec
import numpy as np
from astropy.io import fits

from tests.client import test_watch_delivery, test_watch_planner
from tests.client.test_watch_delivery import wait_until

camera = test_watch_delivery.camera
watch = test_watch_planner.watch


def test_simultaneous_exposures_in_two_bands_with_lossless_tiles_are_both_processed(watch):
    watch.start()
    for band in "rg":
        pixels = watch.generator.normal(1000, 10, (20, 300)).astype(np.float32)
        hdu = fits.CompImageHDU(pixels, compression_type="GZIP_1", quantize_level=0)
        hdu.header.update({"DATE-OBS": "2027-01-08T03:00:00", "FILTER": band})
        (watch.directory / band).mkdir()
        hdu.writeto(watch.directory / band / "a.fits.fz")
        assert watch.plan_changes() == {band: ["a.fits.fz"]}
    assert not watch.archive_only_ids


def test_preview_copy_of_one_detector_is_not_processed(watch):
    names = ["a_detector.fits", "b_detector.fits"]
    watch.start(names)
    paths = [watch.write(f"E/{name}", 0, CCDNUM=index) for index, name in enumerate(names)]
    shutil.copy(paths[0], watch.directory / "latest.fits")
    images = watch.plan_changes()
    assert images.keys() - watch.archive_only_ids == {"E"}


def test_incomplete_exposures_that_reuse_their_paths_are_submitted(watch):
    watch.start(["a.fits", "b.fits", "c.fits"])
    images = {}
    for index in range(5):
        for name in "ab":
            path = watch.write(f"E/{name}.fits", 10 * index)
            os.utime(path, (index, index))
        images |= watch.plan_after(0) | watch.plan_after(2) | watch.plan_after(33)
    assert len(images) >= 4


def test_coarsely_quantized_exposure_with_a_new_time_under_a_reused_path_is_processed(watch):
    watch.start()
    for index in range(8):
        pixels = watch.generator.normal(1000, 10, (20, 300)).astype(np.float32)
        pixels[:, 110] += 100
        hdu = fits.CompImageHDU(pixels, quantize_level=1)
        hdu.header["DATE-OBS"] = f"2027-01-08T03:0{index}:00"
        hdu.writeto(path := watch.directory / "a.fits.fz", overwrite=True)
        os.utime(path, (index, index))
        assert watch.plan_changes()
    assert not watch.archive_only_ids


async def test_notice_of_a_moved_file_names_its_rival_image(camera):
    summit, path = camera.summit, await camera.hold_exposure("E")
    for table in (summit.exposures, summit.camera_ids, summit.declared, summit.stored):
        table["E+rival1"] = table["E"]
    summit.stored["E"] = {"a.fits": msgspec.structs.replace(summit.stored["E"]["a.fits"], digest=bytes(32))}
    summit.rival_ids["E"], summit.is_linked = ["E+rival1"], True
    await wait_until(lambda: camera.has_notice(path))
    moved_path = path.parent.rename(camera.directory / "done") / path.name
    await wait_until(lambda: camera.has_notice(moved_path))
    assert {notice["image_id"] for notice in camera.read_notices()} == {"E+rival1"}


async def test_watcher_without_its_journal_recognizes_the_moved_files_of_a_rival_image(camera):
    summit, path = camera.summit, await camera.hold_exposure("E")
    await camera.stop_watchers()
    for table in (summit.exposures, summit.camera_ids, summit.declared, summit.stored):
        table["E+rival1"] = table["E"]
    summit.stored["E"] = {"a.fits": msgspec.structs.replace(summit.stored["E"]["a.fits"], digest=bytes(32))}
    summit.rival_ids["E"], summit.camera_ids["E"], summit.is_linked = ["E+rival1"], "winner", True
    summit.find_image_ids = AsyncMock(return_value=["E"])  # A ledger indexes the declared ID.
    summit.journal.path = camera.root / "other.sqlite"
    moved_path = path.parent.rename(camera.directory / "done") / path.name
    camera.start_watcher()
    await wait_until(lambda: camera.has_notice(moved_path))
    assert {notice["image_id"] for notice in camera.read_notices()} == {"E+rival1"}
