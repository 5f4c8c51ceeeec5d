"""Cutouts as FITS and PNG files. Gateways use this module, so it does not import astropy."""

import struct
import zlib
from collections.abc import Mapping

import numpy as np

from polaris_relay.fits.header import CardValue, format_hdu, parse_header
from polaris_relay.plugin.interface import Pixels

CUTOUT_SIDE_PIXELS = 75
"""Three FITS files of this size total 77,760 bytes, about the size of a Rubin alert packet."""


def encode_cutout(pixels: Pixels, cards: Mapping[str, CardValue]) -> bytes:
    height, width = pixels.shape
    structure = {"SIMPLE": True, "BITPIX": -32, "NAXIS": 2, "NAXIS1": width, "NAXIS2": height}
    return format_hdu({**structure, **cards}, pixels.astype(">f4").tobytes())


def _format_png_chunk(chunk_type: bytes, data: bytes) -> bytes:
    return struct.pack(">I", len(data)) + chunk_type + data + struct.pack(">I", zlib.crc32(chunk_type + data))


def render_png(fits_bytes: bytes) -> bytes:
    """Render a cutout in 8-bit gray with an asinh stretch: the median is mid-gray, and y points up."""
    header, data_offset = parse_header(fits_bytes)
    width, height = header.get_count("NAXIS1"), header.get_count("NAXIS2")
    pixels = np.frombuffer(fits_bytes, ">f4", width * height, data_offset).reshape(height, width)[::-1]
    is_finite = np.isfinite(pixels)
    scanlines = np.zeros((height, 1 + width), np.uint8)  # Each starts with its filter type, 0.
    if is_finite.any():
        values = pixels[is_finite].astype(np.float64)
        values -= np.median(values)
        softening = max(3 * np.median(np.abs(values)), 1e-3 * np.abs(values).max()) or 1.0
        stretched = np.arcsinh(values / softening)
        scanlines[:, 1:][is_finite] = np.rint(128 + 127 * stretched / max(np.abs(stretched).max(), 1.0))
    return (
        b"\x89PNG\r\n\x1a\n"
        + _format_png_chunk(b"IHDR", struct.pack(">IIBBBBB", width, height, 8, 0, 0, 0, 0))
        + _format_png_chunk(b"IDAT", zlib.compress(scanlines.tobytes()))
        + _format_png_chunk(b"IEND", b"")
    )
