"""Cards that govern how pixels are decoded."""

import bz2
import io
from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.fits.reader import FitsFile
from tests.pipeline.test_fits_input import encode_hdus, replace_card

PIXELS = np.random.default_rng(0).normal(1000, 10, (40, 64))


def decode_last_image(data: bytes) -> np.ndarray:
    file = FitsFile(Path(), io.BytesIO(data), data)
    return file.read_image(file.hdus[-1]).pixels


@pytest.mark.parametrize("dtype", ["i2", "u2", "i4", "f4"])
@pytest.mark.parametrize("compression_type", ["RICE_1", "GZIP_1"])
def test_tiles_default_to_rows_without_ztile_cards(dtype, compression_type):
    data = encode_hdus(fits.CompImageHDU(PIXELS.astype(dtype), compression_type=compression_type))
    expected = fits.getdata(io.BytesIO(data))
    for keyword in ("ZTILE1", "ZTILE2"):
        data = replace_card(data, keyword, "COMMENT")
    np.testing.assert_array_equal(decode_last_image(data), expected)


@pytest.mark.parametrize("hdu_type", [fits.PrimaryHDU, fits.CompImageHDU])
def test_blank_value_of_zero_marks_undefined_pixels(hdu_type):
    hdu = hdu_type(PIXELS.astype("i2"))
    hdu.data[3, 5] = hdu.header["BLANK"] = 0
    assert np.argwhere(np.isnan(decode_last_image(encode_hdus(hdu)))).tolist() == [[3, 5]]


@pytest.mark.parametrize("hdu_type", [fits.PrimaryHDU, fits.CompImageHDU])
def test_malformed_scaling_card_is_named(hdu_type):
    data = replace_card(encode_hdus(hdu_type(PIXELS.astype("u2"))), "BZERO", "BZERO   = 32768,0")
    with pytest.raises(InvalidInputError, match="BZERO='32768,0'"):
        decode_last_image(data)


def test_bzip2_file_is_decoded_or_named_as_truncated():
    data = bz2.compress(encode_hdus(fits.PrimaryHDU(PIXELS.astype("f4"))))
    np.testing.assert_array_equal(decode_last_image(data), PIXELS.astype("f4"))
    for damaged in (data[:-20], data[:100] + bytes(50) + data[150:]):
        with pytest.raises(InvalidInputError, match="truncated or invalid bzip2"):
            decode_last_image(damaged)


def test_unsigned_64_bit_pixels_are_exact():
    pixels = PIXELS.astype("u8")
    np.testing.assert_array_equal(decode_last_image(encode_hdus(fits.PrimaryHDU(pixels))), PIXELS.astype(int))


@pytest.mark.parametrize("hdu_type", [fits.PrimaryHDU, fits.CompImageHDU])
@pytest.mark.parametrize("text", ["-99.0", "-9.9D1", "'-99'"])
def test_blank_in_any_spelling_marks_undefined_pixels(hdu_type, text):
    hdu = hdu_type(PIXELS.astype("i2"))
    hdu.data[3, 5] = hdu.header["BLANK"] = -99
    data = replace_card(encode_hdus(hdu), "BLANK", f"BLANK   = {text}")
    assert np.argwhere(np.isnan(decode_last_image(data))).tolist() == [[3, 5]]


@pytest.mark.parametrize("hdu_type", [fits.PrimaryHDU, fits.CompImageHDU])
def test_blank_does_not_apply_to_floating_point_pixels(hdu_type):
    data = encode_hdus(hdu_type(PIXELS.astype("f4"), fits.Header({"SPARE": 1})))
    actual = decode_last_image(replace_card(data, "SPARE", "BLANK   = 'NaN'"))
    np.testing.assert_array_equal(actual, fits.getdata(io.BytesIO(data)))


def test_unsigned_plio_tiles_hold_the_pixel_values_themselves():
    """CFITSIO writes this layout, because PLIO cannot store negative numbers."""
    hdu = fits.CompImageHDU(PIXELS.astype("i4"), fits.Header({"SPARE": 1}), compression_type="PLIO_1")
    hdu.data[3, 5] = 60_000
    data = replace_card(encode_hdus(hdu), "SPARE", "BZERO   = 32768")
    np.testing.assert_array_equal(decode_last_image(replace_card(data, "ZBITPIX", "ZBITPIX = 16")), hdu.data)
