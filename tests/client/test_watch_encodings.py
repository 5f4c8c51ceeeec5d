"""Files with several extensions or with other tile codecs, which the watcher could drop or repeat."""

import os

import numpy as np
import pytest
from astropy.io import fits

from tests.client import test_watch_planner
from tests.client.fits_files import PIXELS

watch = test_watch_planner.watch


def write_tiles(path, frames, minute, **options):
    primary = fits.PrimaryHDU()
    if minute is not None:
        primary.header["DATE-OBS"] = f"2027-01-08T03:0{minute}:00"
    fits.HDUList([primary, *(fits.CompImageHDU(frame, **options) for frame in frames)]).writeto(
        path, overwrite=True
    )


@pytest.mark.parametrize(
    ("frame_count", "is_dated"), [(2, False), (2, True), (3, False), (8, False), (8, True)]
)
def test_mosaic_is_new_if_only_its_second_extension_has_new_pixels(watch, frame_count, is_dated):
    frames = watch.generator.normal(1000, 10, (frame_count, 20, 300)).astype(np.float32)
    watch.start()
    for index in range(2):
        frames[1] = watch.generator.normal(1000, 10, (20, 300))
        write_tiles(path := watch.directory / "a.fits.fz", frames, index if is_dated else None)
        os.utime(path, (index, index))
        assert watch.plan_changes()
    fits.setval(path, "AIRMASS", value=1.2, ext=1)
    assert watch.plan_changes().keys() == watch.archive_only_ids == {"a+3"}


@pytest.mark.parametrize(("frame_count", "weight_map_count"), [(4, 0), (16, 0), (1, 1), (4, 4)])
def test_quantized_mosaic_with_an_edited_time_is_only_archived(watch, frame_count, weight_map_count):
    frames = [*watch.generator.normal(1000, 10, (frame_count, 20, 300)).astype(np.float32)]
    frames += [np.ones((20, 300), np.float32)] * weight_map_count
    watch.start()
    for minute in range(2):
        write_tiles(path := watch.directory / "a.fits.fz", frames, minute, quantize_level=16 - minute)
        os.utime(path, (minute, minute))
        assert watch.plan_changes()
        frames = [fits.getdata(path, index + 1) for index in range(len(frames))]
    assert watch.archive_only_ids == {"a+2"}


@pytest.mark.parametrize(
    ("codecs", "minute"),
    [
        (("RICE_1", "GZIP_2"), 0),
        (("GZIP_1", "RICE_1"), None),
        (("GZIP_2", "GZIP_1"), None),
        (("RICE_1", "HCOMPRESS_1"), 0),
        pytest.param(
            ("RICE_1", "HCOMPRESS_1"),
            None,
            marks=pytest.mark.xfail(strict=True, reason="K215: no time and no sample"),
        ),
    ],
)
def test_integer_tiles_that_are_encoded_again_are_only_archived(watch, codecs, minute):
    watch.start()
    for codec in codecs:
        write_tiles(watch.directory / "a.fits.fz", [PIXELS], minute, compression_type=codec)
        assert watch.plan_changes()
    write_tiles(
        watch.directory / "a.fits.fz", [PIXELS + 1], None if minute is None else 1, compression_type=codec
    )
    assert watch.plan_changes()
    assert watch.archive_only_ids == {"a+2"}


@pytest.mark.parametrize(
    ("cards", "pause_s"),
    [
        pytest.param(
            {"NEXTEND": 3}, 20, marks=pytest.mark.xfail(strict=True, reason="K216: NEXTEND may be wrong")
        ),
        pytest.param(
            {"NEXTEND": 3}, 40, marks=pytest.mark.xfail(strict=True, reason="K216: NEXTEND may be wrong")
        ),
        pytest.param(
            {}, 2, marks=pytest.mark.xfail(strict=True, reason="K216: the file announces no extension")
        ),
    ],
)
def test_mosaic_whose_extensions_are_appended_is_submitted_once(watch, cards, pause_s):
    watch.start()
    fits.PrimaryHDU(header=fits.Header(cards)).writeto(path := watch.directory / "a.fits")
    for _ in range(3):
        fits.append(path, watch.generator.permutation(PIXELS))
        images = watch.plan_changes()
        watch.plan_after(pause_s)
    assert images == {"a": ["a.fits"]}


def test_mosaic_that_never_gets_its_last_extension_is_submitted_before_its_deadline(watch):
    watch.start()
    fits.PrimaryHDU(header=fits.Header({"NEXTEND": 2})).writeto(path := watch.directory / "a.fits")
    fits.append(path, PIXELS)
    assert watch.plan_changes() | watch.plan_after(30) == {"a": ["a.fits"]}


def test_constant_weight_map_does_not_make_a_coarsely_quantized_exposure_a_version(watch):
    watch.start()
    for minute in range(2):
        frame = watch.generator.normal(1000, 10, (60, 60)).astype(np.float32)
        write_tiles(path := watch.directory / "a.fits.fz", [frame, PIXELS], minute, quantize_level=0.5)
        os.utime(path, (minute, minute))
        assert watch.plan_changes()
    assert not watch.archive_only_ids


def test_file_with_a_larger_nextend_is_submitted_before_its_path_is_reused(watch):
    watch.start()
    for index, image_id in enumerate(["a", "a+2", "a+3"]):
        primary = fits.PrimaryHDU(header=fits.Header({"NEXTEND": 3}))
        hdus = fits.HDUList([primary, fits.ImageHDU(watch.generator.permutation(PIXELS))])
        hdus.writeto(path := watch.directory / "a.fits", overwrite=True)
        os.utime(path, (index, index))
        assert watch.plan_changes() | watch.plan_after(18) == {image_id: ["a.fits"]}
    assert not watch.archive_only_ids
