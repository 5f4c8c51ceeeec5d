import gzip
import io
import tracemalloc
from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits
from hypothesis import given, settings
from hypothesis import strategies as st

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline import detection
from polaris_relay.pipeline.fits import reader
from polaris_relay.pipeline.fits.reader import FitsFile
from polaris_relay.pipeline.jobs import FailureKind
from tests.pipeline.frames import assert_detections_match, get_detections, process_files, render_gaussians

SOURCE = (40.0, 21.0, 5000.0)
REFERENCE, SCIENCE = np.random.default_rng(0).normal(40_000, 10, (2, 64, 64))
SCIENCE = SCIENCE + render_gaussians(64, SOURCE)


def encode_hdus(*hdus) -> bytes:
    stream = io.BytesIO()
    primary = [] if isinstance(hdus[0], fits.PrimaryHDU) else [fits.PrimaryHDU()]
    fits.HDUList([*primary, *hdus]).writeto(stream, checksum=True)
    return stream.getvalue()


def decode_pixels(data: bytes) -> np.ndarray:
    file = FitsFile(Path(), io.BytesIO(data), data)
    return file.read_image(file.science_hdus[0]).pixels


def replace_card(data: bytes, keyword: str, card: str) -> bytes:
    offset = next(
        index for index in range(0, len(data), 80) if data.startswith(f"{keyword:<8}=".encode(), index)
    )
    return data[:offset] + card.ljust(80).encode("latin-1") + data[offset + 80 :]


def process_bytes(directory: Path, science: bytes, reference: bytes):
    (directory / "science.fits").write_bytes(science)
    (directory / "reference.fits").write_bytes(reference)
    return process_files(directory / "science.fits", directory / "reference.fits")


def encode_scaled(pixels: np.ndarray) -> bytes:
    hdu = fits.PrimaryHDU(pixels.copy())
    hdu.scale("int16", bscale=0.5, bzero=39_000)
    hdu.data[3, 3] = hdu.header["BLANK"] = -32768
    return encode_hdus(hdu)


ENCODERS = {
    "float64": lambda pixels: encode_hdus(fits.PrimaryHDU(pixels)),
    "uint16": lambda pixels: encode_hdus(fits.PrimaryHDU(pixels.astype("u2"))),
    "int64": lambda pixels: encode_hdus(fits.ImageHDU(pixels.astype("i8"))),
    "scaled_with_blank": encode_scaled,
    "degenerate_axes": lambda pixels: encode_hdus(fits.PrimaryHDU(pixels[None, None])),
    "rice": lambda pixels: encode_hdus(fits.CompImageHDU(pixels.astype("u2"))),
    "rice_square_tiles": lambda pixels: encode_hdus(
        fits.CompImageHDU(pixels.astype("i4"), tile_shape=(20, 20))
    ),
    "rice_quantized": lambda pixels: encode_hdus(fits.CompImageHDU(pixels.astype("f4"), quantize_method=1)),
    "gzip_tiles": lambda pixels: encode_hdus(
        fits.CompImageHDU(pixels.astype("u2"), compression_type="GZIP_2")
    ),
    "hcompress": lambda pixels: encode_hdus(
        fits.CompImageHDU(pixels.astype("i4"), compression_type="HCOMPRESS_1")
    ),
    "gzip_file": lambda pixels: gzip.compress(ENCODERS["uint16"](pixels)),
    "invalid_card_and_stale_checksum": lambda pixels: replace_card(
        ENCODERS["uint16"](pixels), "DATASUM", "ccd temp= -110 \xb0C 'unclosed"
    ),
    "after_a_table": lambda pixels: encode_hdus(
        fits.BinTableHDU(np.zeros(500, [("a", "f8")])),
        fits.ImageHDU(pixels),
        fits.ImageHDU(pixels, name="WEIGHT"),
    ),
    "no_final_padding": lambda pixels: ENCODERS["float64"](pixels)[: 2880 + pixels.nbytes],
}


@pytest.mark.filterwarnings("ignore::astropy.utils.exceptions.AstropyWarning")
@pytest.mark.parametrize("encoding", ENCODERS)
def test_every_encoding_gives_the_same_alert(tmp_path, encoding):
    reply = process_bytes(tmp_path, ENCODERS[encoding](SCIENCE), ENCODERS["float64"](REFERENCE))
    assert_detections_match(get_detections(reply), [SOURCE], 0.2)
    assert get_detections(reply)["psfFlux"][0] == pytest.approx(SOURCE[2], rel=0.06)


@settings(deadline=None, max_examples=150)
@given(
    dtype=st.sampled_from(["u1", "i2", "u2", "i4", "u4"]),
    shape=st.tuples(st.integers(1, 6), st.integers(1, 130)),
    tile_rows=st.integers(1, 6),
    noise_bits=st.integers(0, 32),
    seed=st.integers(0, 2**32),
)
def test_rice_decoder_returns_the_pixels_that_astropy_encoded(dtype, shape, tile_rows, noise_bits, seed):
    rng = np.random.default_rng(seed)
    outliers = (rng.random(shape) < 0.02) * rng.integers(2 ** rng.integers(33))
    pixels = (rng.integers(2**32) + rng.integers(0, 2**noise_bits, shape) + outliers).astype(dtype)
    data = encode_hdus(fits.CompImageHDU(pixels, tile_shape=(tile_rows, shape[1])))
    # The stream is empty, so astropy cannot be the decoder.
    file = FitsFile(Path(), io.BytesIO(), data)
    assert np.array_equal(file.read_image(file.science_hdus[0]).pixels, pixels.astype(np.float32))


@pytest.mark.parametrize("filler", [b"\0", b"\x10\0\0\0\0\0\0\0\0\0\0", b"\xff", b"\x5a\x03"])
@pytest.mark.parametrize("offset", [0, 64 * 8 + 5])
def test_overwritten_rice_tiles_are_refused(filler, offset):
    data = ENCODERS["rice"](SCIENCE)
    with pytest.raises(InvalidInputError, match="cannot decode HDU 1"):
        decode_pixels((data[: 2 * 2880 + offset] + filler * len(data))[: len(data)])


@pytest.mark.parametrize("encoding", ["uint16", "rice", "gzip_tiles", "gzip_file"])
@pytest.mark.parametrize("fraction", [0.01, 0.3, 0.6])
def test_truncated_file_is_named(tmp_path, encoding, fraction):
    data = ENCODERS[encoding](SCIENCE)
    reply = process_bytes(tmp_path, data[: int(fraction * len(data))], data)
    assert reply.failure is FailureKind.INVALID_INPUT
    assert "science.fits" in reply.reason
    assert "truncated" in reply.reason
    assert str(tmp_path) not in reply.reason


@pytest.mark.parametrize(
    ("science", "expected"),
    [
        (b"", "not a FITS file"),
        (b'{"airmass": 1.2}', "not a FITS file"),
        (encode_hdus(fits.PrimaryHDU(np.zeros((3, 64, 64)))), "no two-dimensional image"),
    ],
    ids=["empty", "json", "cube"],
)
def test_unusable_file_gives_a_reason(tmp_path, science, expected):
    reply = process_bytes(tmp_path, science, ENCODERS["float64"](REFERENCE))
    assert reply.failure is FailureKind.INVALID_INPUT
    assert expected in reply.reason


@pytest.mark.parametrize("encoding", ["rice", "rice_quantized"])
@pytest.mark.parametrize(
    "keyword", ["NAXIS", "NAXIS2", "PCOUNT", "GCOUNT", "TFIELDS", "ZNAXIS", "ZNAXIS1", "ZNAXIS2"]
)
@pytest.mark.parametrize("value", ["2000000000", "1E300", "-5", "'many'"])
def test_absurd_size_is_refused_without_allocation(encoding, keyword, value):
    data = replace_card(ENCODERS[encoding](SCIENCE), keyword, f"{keyword:<8}= {value}")
    tracemalloc.start()
    try:
        with pytest.raises(InvalidInputError):
            decode_pixels(data)
        assert tracemalloc.get_traced_memory()[1] < 1024**2
    finally:
        tracemalloc.stop()


def test_gzip_file_past_the_limit_is_refused(monkeypatch):
    monkeypatch.setattr(reader, "MAX_GUNZIPPED_BYTES", 10_000)
    with pytest.raises(InvalidInputError, match="limit of 10000 bytes"):
        decode_pixels(ENCODERS["gzip_file"](SCIENCE))


def encode_extensions(**frames) -> bytes:
    return encode_hdus(*(fits.ImageHDU(pixels, name=name) for name, pixels in frames.items()))


def test_extensions_pair_by_name(tmp_path):
    science = encode_extensions(CCD1=SCIENCE.T, CCD2=SCIENCE, DQ=np.zeros((2, 2)))
    reply = process_bytes(tmp_path, science, encode_extensions(CCD2=REFERENCE, CCD1=SCIENCE.T))
    assert reply.result.extension_counts == (0, 1)
    assert_detections_match(get_detections(reply), [SOURCE])


def test_detector_past_the_alert_limit_keeps_the_most_significant(tmp_path, monkeypatch):
    monkeypatch.setattr(detection, "MAX_ALERTS_PER_DETECTOR", 2)
    faint, bright = (15, 15, 2000), (15, 45, 9000)
    science = encode_extensions(
        A=SCIENCE + render_gaussians(64, faint), B=REFERENCE.T + render_gaussians(64, bright)
    )
    reply = process_bytes(tmp_path, science, encode_extensions(A=REFERENCE, B=REFERENCE))
    assert (reply.result.status, reply.result.extension_counts) == (DetectorStatus.TRUNCATED, (1, 1))
    assert_detections_match(get_detections(reply), [SOURCE, bright])
