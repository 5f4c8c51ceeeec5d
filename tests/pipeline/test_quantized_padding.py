"""After coarse lossy compression, padding is masked, sky is searched, and an ambiguous region is flagged."""

import io
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from astropy.io import fits
from scipy import ndimage

from polaris_relay.model.alert_flags import AlertFlag
from polaris_relay.model.alert_values import get_column
from polaris_relay.pipeline import quantized_padding
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.masks import mask_non_sky_pixels
from polaris_relay.pipeline.plugin import Header, Image
from tests.pipeline.frames import (
    SIDE,
    TRANSIENT,
    assert_detections_match,
    create_task,
    get_detections,
    observe_sources,
    process_files,
    render_gaussians,
    write_pair,
)
from tests.pipeline.test_masks import PADDED_REGIONS, STARS, X

NO_DITHER, DITHER = -1, 1
QUIET_AMPLIFIER_NOISE = np.where(X < 120, 1, 30)


def create_frames(stars, noise):
    return [
        np.random.default_rng(seed).normal(200 + render_gaussians(SIDE, sources), noise).astype("f4")
        for seed, sources in enumerate(([*stars, TRANSIENT], stars))
    ]


def flag_lossy_alerts(reply):
    assert reply.result is not None, reply.reason
    return get_column(reply.result, "flags", 0) & AlertFlag.LOSSY_PIXELS > 0


def assert_only_the_transient_is_unflagged(reply, is_transient_flagged=False):
    detections, is_lossy = get_detections(reply), flag_lossy_alerts(reply)
    is_transient = np.hypot(detections["x"] - TRANSIENT[0], detections["y"] - TRANSIENT[1]) < 1
    assert_detections_match(detections[is_transient], [TRANSIENT])
    assert is_lossy[~is_transient].all() and is_lossy[is_transient].tolist() == [is_transient_flagged]


def process_with_compression(directory, frames, frame_index, step, method):
    """Return the reply and the warnings about compression, with one of `frames` quantized by `step`."""
    paths = write_pair(directory, *frames)
    hdu = fits.CompImageHDU(frames[frame_index], quantize_level=-step, quantize_method=method, dither_seed=5)
    hdu.writeto(paths[frame_index], overwrite=True)
    reply = process_files(*paths)
    return reply, [item.reason for item in reply.result.problems if "lossy" in item.reason]


@pytest.mark.parametrize("frame_index", [0, 1])
@pytest.mark.parametrize("step", [30, 60])
@pytest.mark.parametrize("region", [X < 70, (X > 170) & (X < 182), PADDED_REGIONS["rotated corners"]])
def test_dithered_padding_at_the_sky_level_gives_no_alert(tmp_path, region, step, frame_index):
    frames = create_frames(STARS, 15)
    frames[frame_index][region] = 200.3
    reply, warnings = process_with_compression(tmp_path, frames, frame_index, step, DITHER)
    assert_detections_match(get_detections(reply), [TRANSIENT])
    # At `step`, padding of 128 pixels would pass for sky anywhere in the image.
    assert flag_lossy_alerts(reply).all() and warnings == []
    hdu = fits.CompImageHDU(frames[frame_index], quantize_level=-step, quantize_method=DITHER, dither_seed=5)
    is_masked = np.isnan(read_masked_pixels(tmp_path, hdu))
    assert is_masked[region].mean() > 0.98 and is_masked[~region].mean() < 0.01


@pytest.mark.parametrize("region", [X < 70, (X > 170) & (X < 182), PADDED_REGIONS["rotated corners"]])
def test_finely_dithered_padding_at_the_sky_level_has_no_warning(tmp_path, region):
    frames = create_frames(STARS, 15)
    frames[1][region] = 200.3
    reply, warnings = process_with_compression(tmp_path, frames, 1, 4, DITHER)
    assert_detections_match(get_detections(reply), [TRANSIENT])
    assert warnings == [] and not flag_lossy_alerts(reply).any()


@pytest.mark.parametrize("method", [DITHER, NO_DITHER])
def test_transient_on_a_quiet_amplifier_of_the_reference_is_reported(tmp_path, method):
    frames = create_frames(STARS, QUIET_AMPLIFIER_NOISE)
    reply, warnings = process_with_compression(tmp_path, frames, 1, 25, method)
    assert_detections_match(get_detections(reply), [TRANSIENT])
    assert flag_lossy_alerts(reply).all() and warnings == []


def test_region_without_noise_or_sources_is_named(tmp_path):
    frames = create_frames(STARS[STARS[:, 0] > 140], QUIET_AMPLIFIER_NOISE)
    _, warnings = process_with_compression(tmp_path, frames, 1, 25, NO_DITHER)
    assert len(warnings) == 1
    assert warnings[0].startswith("reference file reference.fits: no sensitivity in x=0..12")


@pytest.mark.parametrize("method", [NO_DITHER, DITHER, 2])
def test_zero_padding_below_the_sky_has_no_warning(tmp_path, method):
    frames = create_frames(STARS, 15)
    frames[1][X < 70] = 0
    reply, warnings = process_with_compression(tmp_path, frames, 1, 4, method)
    assert_detections_match(get_detections(reply), [TRANSIENT])
    assert warnings == [] and not flag_lossy_alerts(reply).any()


def test_sky_between_two_padded_strips_is_not_taken_for_their_noise(tmp_path):
    frames = create_frames(STARS, 15)
    frames[1][(X < 40) | ((X > 43) & (X < 70))] = 200.3
    reply, _ = process_with_compression(tmp_path, frames, 1, 4, DITHER)
    assert_detections_match(get_detections(reply), [TRANSIENT])


def test_padding_that_equals_the_sky_around_it_gives_only_flagged_alerts(tmp_path):
    frames = create_frames(STARS, QUIET_AMPLIFIER_NOISE)
    frames[1][X < 50] = 200
    reply, _ = process_with_compression(tmp_path, frames, 1, 25, NO_DITHER)
    assert_only_the_transient_is_unflagged(reply, is_transient_flagged=True)


@pytest.mark.parametrize(
    ("sky", "level", "method"), [(0.1, 4, DITHER), (0.5, 4, DITHER), (0.5, 16, NO_DITHER)]
)
def test_quantized_sky_with_few_counts_is_not_padding(tmp_path, sky, level, method):
    pixels = observe_sources(STARS / (1, 1, 100), 1, sky)
    hdu = fits.CompImageHDU(pixels, quantize_level=level, quantize_method=method, dither_seed=5)
    assert np.isfinite(read_masked_pixels(tmp_path, hdu)).all()


def read_masked_pixels(directory, hdu):
    hdu.writeto(path := directory / "sky.fits")
    with open_file_pair(create_task(path, path), path, path) as files:
        return files.read_images(0)[0].pixels


def test_chance_runs_of_coarse_sky_cause_no_search_of_the_whole_image(tmp_path):
    pixels = np.random.default_rng(0).normal(np.linspace(1000, 1030, 2048), 10, (2048, 2048)).astype("f4")
    hdu = fits.CompImageHDU(pixels, quantize_level=1, quantize_method=DITHER, dither_seed=5)
    with mock.patch.object(quantized_padding, "_find_cores", wraps=quantized_padding._find_cores) as spy:
        assert np.isfinite(read_masked_pixels(tmp_path, hdu)).all()
    assert max(call.args[0].size for call in spy.call_args_list) < pixels.size / 10


def compress_pixels(pixels, is_decompressed=False, **options):
    hdu = fits.CompImageHDU(pixels, quantize_level=4, quantize_method=DITHER, dither_seed=5, **options)
    if not is_decompressed:
        return hdu
    hdu.writeto(stream := io.BytesIO())
    return fits.PrimaryHDU(fits.getdata(io.BytesIO(stream.getvalue())))


INEXACT_REGIONS = {
    "strip": X < 70,
    "gap": (X > 170) & (X < 178),
    "corners": PADDED_REGIONS["rotated corners"],
    "diagonal": X + X.T < 190,
}
HCOMPRESS = {"compression_type": "HCOMPRESS_1", "hcomp_scale": 10}


@pytest.mark.parametrize("region", INEXACT_REGIONS)
@pytest.mark.parametrize(
    ("fill_value", "data_type", "options"),
    [
        (200.3, "f4", {"is_decompressed": True}),
        (0, "f4", {"is_decompressed": True, "tile_shape": (100, 100)}),
        (0, "f4", HCOMPRESS),
        (0, "i4", HCOMPRESS | {"hcomp_scale": 40}),
    ],
)
@pytest.mark.parametrize("frame_index", [0, 1])
def test_padding_with_an_unknown_compression_error_gives_only_flagged_alerts(
    tmp_path, region, fill_value, data_type, options, frame_index
):
    frames = np.array(create_frames(STARS, 15))
    frames[frame_index][INEXACT_REGIONS[region]] = fill_value
    paths = write_pair(tmp_path, *frames)
    compress_pixels(frames[frame_index].astype(data_type), **options).writeto(
        paths[frame_index], overwrite=True
    )
    assert_only_the_transient_is_unflagged(process_files(*paths), "hcomp_scale" in options)


@pytest.mark.parametrize("region", INEXACT_REGIONS)
@pytest.mark.parametrize("tile_shape", [(1, SIDE), (100, 100)])
@pytest.mark.parametrize("fill_value", [0, -99.7])
def test_decompressed_padding_far_from_the_sky_is_masked(tmp_path, region, tile_shape, fill_value):
    is_padding = INEXACT_REGIONS[region]
    hdu = compress_pixels(
        np.where(is_padding, fill_value, create_frames(STARS, 15)[1]),
        is_decompressed=True,
        tile_shape=tile_shape,
    )
    is_masked = np.isnan(read_masked_pixels(tmp_path, hdu))
    assert is_masked[is_padding].mean() > 0.995 and is_masked[~is_padding].mean() < 0.003


def test_decompressed_bright_padding_at_the_border_is_masked(tmp_path):
    hdu = compress_pixels(np.where(X < 70, 9999, create_frames(STARS, 15)[1]), is_decompressed=True)
    assert np.mean(np.isnan(read_masked_pixels(tmp_path, hdu)) == (X < 70)) > 0.997


@pytest.mark.parametrize("sky", [0, 200])
@pytest.mark.parametrize("peak", [1000, 15_000])
def test_quiet_sky_between_the_knots_of_a_nebula_is_not_masked_and_rarely_flagged(sky, peak):
    field = ndimage.gaussian_filter(np.random.default_rng(1).standard_normal((SIDE, SIDE)), 4)
    pixels = np.random.default_rng(0).poisson(200 + peak * np.maximum(field / field.std(), 0)) - 200 + sky
    image = Image(pixels.astype("f4"), np.inf, Header({}), Path(), 0)
    regions = mask_non_sky_pixels(image).lossy_regions
    assert np.isfinite(image.pixels).all()
    assert regions.flag_positions(X.ravel(), X.T.ravel(), np.ones(X.size, bool)).mean() < 0.05


UNPADDED_SKIES = {
    "quiet amplifier": create_frames(STARS, QUIET_AMPLIFIER_NOISE)[1],
    "starless quiet amplifier": create_frames([], np.where(X < 100, 2, 30))[1],
    "amplifier without noise": create_frames(STARS, np.where(X < 100, 0.01, 30))[1],
    "amplifier at zero": create_frames(STARS, 15)[1] - 200 * (X < 100),
    "few counts": observe_sources(STARS / (1, 1, 100), 1, 0.1),
    "saturated star": np.minimum(create_frames(STARS, 15)[1] + 1e5 * (np.hypot(X - 99, X.T - 99) < 40), 6e4),
}


@pytest.mark.parametrize("sky", UNPADDED_SKIES)
def test_decompressed_sky_is_not_padding(tmp_path, sky):
    hdu = compress_pixels(UNPADDED_SKIES[sky].astype("f4"), is_decompressed=True)
    assert np.isfinite(read_masked_pixels(tmp_path, hdu)).all()


@pytest.mark.parametrize("levels", [200 * (X > 110), np.clip(10 * (X - 50), 0, 200)], ids=["step", "slope"])
def test_sky_near_the_value_of_adjacent_padding_is_not_its_fringe(tmp_path, levels):
    pixels = (create_frames(STARS, 15)[1] - 200 + levels) * (X >= 50)
    assert np.array_equal(np.isnan(read_masked_pixels(tmp_path, fits.PrimaryHDU(pixels))), X < 50)


@pytest.mark.parametrize(("fill_value", "sky_change"), [(0, -200), (-99.7, 0)])
def test_padding_that_hcompress_mixes_with_sky_or_dither_gives_only_flagged_alerts(
    tmp_path, fill_value, sky_change
):
    frames = np.array(create_frames(STARS, 15)) + sky_change
    frames[1][(X < 70) | INEXACT_REGIONS["gap"]] = fill_value
    paths = write_pair(tmp_path, *frames)
    compress_pixels(frames[1], **HCOMPRESS).writeto(paths[1], overwrite=True)
    assert_only_the_transient_is_unflagged(process_files(*paths), is_transient_flagged=True)


@pytest.mark.parametrize("method", [DITHER, NO_DITHER])
def test_star_behind_a_small_patch_of_padding_at_the_sky_level_is_flagged(tmp_path, method):
    frames = create_frames([*STARS, (161.5, 70, 4000)], 15)
    frames[1][60:80, 160:164] = 200.3
    reply, _ = process_with_compression(tmp_path, frames, 1, 4, method)
    assert reply.result.alert_count > 1
    assert_only_the_transient_is_unflagged(reply)


@pytest.mark.parametrize("scale", [2.5, 128])
@pytest.mark.parametrize(
    ("dtype", "blank", "marker"), [("f4", np.nan, "ZBLANK"), ("i2", 0, "BLANK"), ("i4", -32768, "BLANK")]
)
@pytest.mark.parametrize("frame_index", [0, 1])
def test_undefined_pixels_with_an_hcompress_scale_are_refused(
    tmp_path, dtype, blank, marker, scale, frame_index
):
    frames = np.array(create_frames(STARS, 15)).clip(max=32_000).astype(dtype)
    paths = write_pair(tmp_path, *frames)
    frames[frame_index][:, 160] = blank
    header = fits.Header({} if dtype == "f4" else {"BLANK": blank})

    def process_with_scale(hcomp_scale):
        hdu = fits.CompImageHDU(
            frames[frame_index], header, compression_type="HCOMPRESS_1", hcomp_scale=hcomp_scale
        )
        hdu.writeto(paths[frame_index], overwrite=True)
        return process_files(*paths)

    reply = process_with_scale(scale)
    assert reply.result is None
    assert (
        f"{paths[frame_index].name}: HDU 1 has an HCOMPRESS scale" in reply.reason and marker in reply.reason
    )
    assert_only_the_transient_is_unflagged(process_with_scale(0))


def test_sky_that_hcompress_has_flattened_is_not_masked_silently(tmp_path):
    frames = create_frames(STARS, np.where(np.hypot(X - 128, X.T - 128) < 110, 1, 10))
    paths = write_pair(tmp_path, *np.subtract(frames, 200))
    compress_pixels(frames[1] - 200, **HCOMPRESS).writeto(paths[1], overwrite=True)
    doubts = []
    with open_file_pair(create_task(*paths), *paths) as files:
        pixels = files.read_images(0, doubts)[1].pixels
    assert np.isfinite(pixels).all() or "no sensitivity" in doubts[1].warning


@pytest.mark.parametrize(
    ("level", "options"), [(20, None), (20, HCOMPRESS), (20, {"is_decompressed": True}), (0, None)]
)
def test_dim_sky_beside_padding_is_not_masked(tmp_path, level, options):
    pixels = (create_frames(STARS, 10)[1] - np.where(X < 74, 200 - level, 80)).astype("f4") * (X >= 50)
    hdu = fits.PrimaryHDU(pixels) if options is None else compress_pixels(pixels, **options)
    assert np.isfinite(read_masked_pixels(tmp_path, hdu)[:, 54:]).all()


def test_dark_lane_is_not_masked_after_hcompress(tmp_path):
    pixels = (create_frames(STARS, 10)[1] - 200 * (X // 24 == 3)).astype("f4")
    assert np.isfinite(read_masked_pixels(tmp_path, compress_pixels(pixels, **HCOMPRESS))).all()
