"""The client's pixel samples, compared with astropy's decoder."""

import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.fits.pixel_samples import read_pixel_sample
from tests.client.fits_files import write_fits


@pytest.mark.parametrize("name", ["a.fits", "a.fits.gz", "a.fits.fz"])
@pytest.mark.parametrize("dtype", ["uint8", "int16", "uint16", "int32", "float32", "float64"])
@pytest.mark.parametrize("value_count", [1, 40, 2**32])
def test_sample_has_the_values_of_the_middle_row(tmp_path, name, dtype, value_count):
    pixels = np.random.default_rng(1).integers(0, value_count, (9, 400)).astype(dtype)
    sample, is_lossy = read_pixel_sample(path := write_fits(tmp_path / name, pixels))
    assert is_lossy == (name.endswith(".fz") and dtype.startswith("float"))
    if is_lossy and value_count == 1:
        assert sample is None  # A constant tile is not quantized, and therefore not Rice-coded.
    else:
        expected = fits.getdata(path)[4, 96:128]
        np.testing.assert_allclose(sample.values, expected, rtol=0, atol=0.501 * sample.quantization_step)


@pytest.mark.parametrize("name", ["a.fits", "a.fits.fz"])
def test_file_that_ends_before_the_sample_has_none(tmp_path, name):
    content = (path := write_fits(tmp_path / name)).read_bytes()
    for size in range(0, len(content) // 2, 97):
        path.write_bytes(content[:size])
        assert read_pixel_sample(path) == (None, False)


@pytest.mark.parametrize("codec", ["GZIP_1", "GZIP_2"])
@pytest.mark.parametrize(
    ("dtype", "quantize_level"), [("u1", 0), ("u2", 0), ("i4", 0), ("f4", 0), ("f8", 0), ("f4", 16)]
)
def test_gzip_tiles_have_the_sample_of_their_pixels(tmp_path, codec, dtype, quantize_level):
    pixels = np.random.default_rng(1).normal(100, 10, (20, 300)).astype(dtype)
    fits.CompImageHDU(pixels, compression_type=codec, quantize_level=quantize_level).writeto(
        tmp_path / "a.fz"
    )
    expected, _ = read_pixel_sample(write_fits(tmp_path / "a.fits", pixels))
    assert read_pixel_sample(tmp_path / "a.fz")[0].matches(expected)


@pytest.mark.parametrize("dither_seed", [1, 9996, 10000])
@pytest.mark.parametrize("quantize_method", [1, 2])
def test_sample_of_dithered_tiles_has_the_decoded_values(tmp_path, quantize_method, dither_seed):
    pixels = np.random.default_rng(1).normal(100, 10, (9, 400)).astype(np.float32)
    fits.CompImageHDU(pixels, quantize_method=quantize_method, dither_seed=dither_seed).writeto(
        path := tmp_path / "a.fz"
    )
    np.testing.assert_allclose(read_pixel_sample(path)[0].values, fits.getdata(path)[4, 96:128], rtol=1e-6)
