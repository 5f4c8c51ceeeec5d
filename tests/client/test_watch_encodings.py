"""Files with several extensions or with other tile codecs, which the watcher could drop or repeat."""

import os
import sys

import numpy as np
import pytest
from astropy.io import fits
from blake3 import blake3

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
        (("RICE_1", "HCOMPRESS_1"), None),
        (("PLIO_1", "RICE_1"), None),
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


@pytest.mark.parametrize(("quantize_level", "masked_rows"), [(0.5, []), (16, [10])])
def test_mosaic_is_new_if_its_first_image_is_stuck_and_its_second_has_no_usable_sample(
    watch, quantize_level, masked_rows
):
    stuck_frame, *frames = watch.generator.normal(1000, 10, (3, 20, 300)).astype(np.float32)
    watch.start()
    for minute, frame in enumerate(frames):
        frame[masked_rows] = 0
        write_tiles(path := watch.directory / "a.fits.fz", [stuck_frame], minute)
        with fits.open(path, mode="append") as hdus:
            hdus.append(fits.CompImageHDU(frame, quantize_level=quantize_level))
        os.utime(path, (minute, minute))
        assert watch.plan_changes()
    assert not watch.archive_only_ids


@pytest.mark.parametrize("codec", ["RICE_1", "GZIP_2"])
@pytest.mark.parametrize("tile_shape", [(7, 11), (60, 60)])
def test_undated_rows_that_are_encoded_again_as_other_tiles_are_only_archived(watch, tile_shape, codec):
    watch.start()
    for index, (pixels, shape) in enumerate(
        [(PIXELS, (1, 60)), (PIXELS, tile_shape), (PIXELS + 1, tile_shape)]
    ):
        write_tiles(
            path := watch.directory / "a.fits.fz", [pixels], None, compression_type=codec, tile_shape=shape
        )
        os.utime(path, (index, index))
        assert watch.plan_changes()
    assert watch.archive_only_ids == {"a+2"}


@pytest.mark.parametrize("cards", [{}, {"DATE-OBS": "2027-01-08T03:00:00"}])
def test_mosaic_waits_ten_seconds_for_each_announced_extension(watch, cards):
    watch.start()
    fits.PrimaryHDU(header=fits.Header({"NEXTEND": 7, **cards})).writeto(path := watch.directory / "a.fits")
    for _ in range(6):
        fits.append(path, watch.generator.permutation(PIXELS))
        assert watch.plan_changes() == watch.plan_after(7) == {}
    fits.append(path, watch.generator.permutation(PIXELS))
    assert watch.plan_changes() == {"a": ["a.fits"]}
    assert watch.plan_after(60) == {}


@pytest.mark.parametrize("extension_counts", [(1, 1, 1), (1, 2, 3)])
def test_file_that_is_overwritten_while_it_waits_for_an_extension_is_submitted(watch, extension_counts):
    watch.pending, digests = [], []
    watch.start()
    for index, extension_count in enumerate(extension_counts):
        hdus = [fits.ImageHDU(watch.generator.permutation(PIXELS)) for _ in range(extension_count)]
        primary = fits.PrimaryHDU(header=fits.Header({"NEXTEND": 4}))
        fits.HDUList([primary, *hdus]).writeto(path := watch.directory / "a.fits", overwrite=True)
        os.utime(path, (index, index))
        digests.append(blake3(path.read_bytes()).digest())
        for duration_s in (0, 2, 0, 1):
            watch.plan_after(duration_s)
    watch.plan_after(10)
    assert [image.files[0].digest for image in watch.pending] == digests
    assert not watch.archive_only_ids


@pytest.mark.parametrize("dtype", ["uint8", "uint16", "int32", "float32"])
@pytest.mark.parametrize(
    "options",
    [
        {"tile_shape": (16, 16)},
        {"compression_type": "HCOMPRESS_1"},
        {"compression_type": "HCOMPRESS_1", "hcomp_scale": 4},
    ],
)
def test_undated_file_that_is_compressed_in_place_with_any_tiles_is_only_archived(watch, dtype, options):
    pixels = watch.generator.normal(100, 10, (32, 300)).astype(dtype)
    watch.start()
    watch.write("a.fits", None, pixels)
    assert watch.plan_changes() == {"a": ["a.fits"]}
    write_tiles(watch.directory / "a.fits.fz", [pixels], None, **options)
    assert watch.plan_changes().keys() == watch.archive_only_ids == {"a+2"}


def test_undated_file_with_a_corrupt_tile_is_submitted(watch):
    watch.start()
    write_tiles(path := watch.directory / "a.fits.fz", [PIXELS], None, compression_type="HCOMPRESS_1")
    path.write_bytes(path.read_bytes().replace(b"\xdd\x99", bytes(2)))  # The signature of each tile.
    assert watch.plan_changes() == {"a": ["a.fits.fz"]}


@pytest.mark.parametrize("hcomp_scale", [0, 4])
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K215: no time and no sample")
def test_undated_tiles_are_only_archived_without_astropy_or_with_a_lossy_scale(
    watch, monkeypatch, hcomp_scale
):
    watch.start()
    for options in ({}, {"compression_type": "HCOMPRESS_1", "hcomp_scale": hcomp_scale}):
        write_tiles(watch.directory / "a.fits.fz", [PIXELS], None, **options)
        with monkeypatch.context() as patch:
            if not hcomp_scale:
                patch.setitem(sys.modules, "astropy.io", None)
            assert watch.plan_changes()
    assert watch.archive_only_ids == {"a+2"}


def test_undated_exposures_without_a_sample_are_processed_under_a_reused_path(watch):
    watch.start()
    for index in range(2):
        frames, path = [watch.generator.permutation(PIXELS)], watch.directory / "a.fits.fz"
        write_tiles(path, frames, None, compression_type="HCOMPRESS_1", hcomp_scale=4)
        os.utime(path, (index, index))
        assert watch.plan_changes()
    assert not watch.archive_only_ids


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("quantize_method", [-1, 1])
def test_exposures_whose_static_structure_sets_the_quantization_step_are_processed(
    watch, is_dated, quantize_method
):
    level = 40_000 * watch.generator.normal(1, 0.04, (20, 300))
    watch.start()
    for minute in range(10):
        frame = watch.generator.normal(level, 200).astype(np.float32)
        options = {"quantize_level": 4, "quantize_method": quantize_method, "dither_seed": 1}
        write_tiles(path := watch.directory / "a.fits.fz", [frame], minute if is_dated else None, **options)
        os.utime(path, (minute, minute))
        assert watch.plan_changes()
    assert not watch.archive_only_ids


@pytest.mark.parametrize("quantize_method", [-1, 1, 2])
def test_undated_file_that_is_quantized_twice_is_only_archived(watch, quantize_method):
    frame = watch.generator.normal(1000, 10, (20, 300)).astype(np.float32)
    watch.start()
    watch.write("a.fits", None, frame)
    assert watch.plan_changes() == {"a": ["a.fits"]}
    for seed in (17, 9999):
        options = {"quantize_method": quantize_method, "dither_seed": seed}
        write_tiles(path := watch.directory / "a.fits.fz", [frame], None, **options)
        os.utime(path, (seed, seed))
        assert watch.plan_changes()
        frame = fits.getdata(path)
    assert watch.archive_only_ids == {"a+2", "a+3"}


@pytest.mark.parametrize("is_dated", [False, True])
def test_next_exposure_with_the_same_static_structure_does_not_replace_a_spooled_one(watch, is_dated):
    watch.pending, digests, level = [], [], 40_000 * watch.generator.normal(1, 0.04, (20, 300))
    watch.start(file_count=2)
    for minute in range(4):
        frame = watch.generator.normal(level, 200).astype(np.float32)
        write_tiles(
            path := watch.directory / "a.fits.fz", [frame], minute if is_dated else None, quantize_level=4
        )
        os.utime(path, (minute, minute))
        digests.append(blake3(path.read_bytes()).digest())
        for duration_s in (0, 2, 0, 13):
            watch.plan_after(duration_s)
    watch.plan_after(45)
    assert [image.files[0].digest for image in watch.pending] == digests
    assert not watch.archive_only_ids


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K280: another exposure can have the same errors"
)
def test_undated_tiles_that_are_quantized_twice_between_two_scans_are_only_archived(watch):
    frame = watch.generator.normal(1000, 10, (20, 300)).astype(np.float32)
    watch.start()
    for seeds in ([1], [100, 200]):
        for seed in seeds:
            write_tiles(
                path := watch.directory / "a.fits.fz", [frame], None, quantize_method=1, dither_seed=seed
            )
            frame = fits.getdata(path)
        assert watch.plan_changes()
    assert watch.archive_only_ids == {"a+2"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K280: the samples quantize to equal values")
def test_exposure_whose_noise_is_far_below_the_quantization_step_is_processed(watch):
    level = 40_000 * watch.generator.normal(1, 0.04, (20, 300))
    watch.start()
    for minute in range(4):
        frame = watch.generator.normal(level, 0.1).astype(np.float32)
        write_tiles(path := watch.directory / "a.fits.fz", [frame], minute, quantize_level=16, dither_seed=1)
        os.utime(path, (minute, minute))
        assert watch.plan_changes()
    assert not watch.archive_only_ids


@pytest.mark.parametrize("cards", [{}, {"DATE-OBS": "2027-01-08"}, {"CCDNAME": "A"}])
@pytest.mark.parametrize("names", [("a.fits", "a.fits.fz"), ("a.fits.gz", "a.fits")])
@pytest.mark.parametrize(("prefix", "image_id"), [("", "a"), ("E/", "E")])
def test_next_undated_exposure_with_another_suffix_is_not_a_late_detector(
    watch, prefix, image_id, names, cards
):
    watch.start()
    path = watch.write(prefix + names[0], **cards)
    assert watch.plan_changes() == {image_id: [names[0]]}
    path.unlink()
    watch.write(prefix + names[1], **cards)
    ((next_id, next_names),) = watch.plan_changes().items()
    assert next_id != image_id
    assert next_names == [names[1]]
    assert not watch.archive_only_ids
