"""FITS input: finds the science images of a file, checks their sizes and decodes them to float32.

Sizes are checked against the file and the limits before anything is allocated. Integer Rice tiles of whole
rows, which cameras and fpack write, go to fits.rice. Every other compression goes to astropy.
"""

import copy
import io
import math
import mmap
import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, BinaryIO

import numpy as np
from astropy.io import fits
from numpy.typing import NDArray

from polaris_relay.fits.compression import is_compressed, open_decompressor
from polaris_relay.fits.header import Header, parse_header, round_up_to_block
from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.extensions import list_numbered_hdus, select_science_hdus
from polaris_relay.pipeline.fits import rice
from polaris_relay.pipeline.fits.gain import read_gain
from polaris_relay.pipeline.fits.world_coordinates import CelestialWcs, read_celestial_wcs
from polaris_relay.pipeline.planes import PixelSummary, summarize_pixels
from polaris_relay.plugin.interface import Image, Pixels

MAX_IMAGE_PIXELS = 2**27
"""Above the largest single CCD, 10,560 x 10,560 pixels."""
MAX_HDU_COUNT = 4096
MAX_GUNZIPPED_BYTES = 1024**3
_SCALING_KEYWORDS = ("BZERO", "BSCALE")
_COUNT_LIMITS = {"TFIELDS": 999, "GCOUNT": 1}
_PIXEL_TYPES: dict[float, str] = {8: "u1", 16: ">i2", 32: ">i4", 64: ">i8", -32: ">f4", -64: ">f8"}

Content = tuple[BinaryIO, bytes | mmap.mmap]
"""A file as a stream, and the same bytes as a buffer."""


@dataclass(frozen=True)
class Hdu:
    index: int
    header: Header
    data_offset: int

    @cached_property
    def is_compressed(self) -> bool:
        return self.header.get_text("ZIMAGE") == "T" and self.header.get_text("XTENSION") == "BINTABLE"

    @cached_property
    def data_bytes(self) -> int:
        return self.header.data_bytes

    @cached_property
    def axes(self) -> list[int]:
        """Image axis lengths in FITS order, columns first. Empty for a table."""
        if self.is_compressed:
            return self.header.get_axes("ZNAXIS")
        is_image = self.index == 0 or self.header.get_text("XTENSION") == "IMAGE"
        return self.header.get_axes("NAXIS") if is_image else []

    @cached_property
    def pixel_bits(self) -> float:
        """Negative for floating-point pixels."""
        return self.header.get_number("ZBITPIX" if self.is_compressed else "BITPIX") or 0

    @cached_property
    def name(self) -> tuple[str, str]:
        """EXTNAME and EXTVER."""
        return (self.header.get_text("EXTNAME") or "").upper(), self.header.get_text("EXTVER") or "1"


def _decompress_file(stream: BinaryIO) -> bytes:
    output = io.BytesIO()
    with open_decompressor(stream) as source:
        while output.tell() <= MAX_GUNZIPPED_BYTES and (chunk := source.read(1024**2)):
            output.write(chunk)
    if output.tell() > MAX_GUNZIPPED_BYTES:
        raise InvalidInputError(f"compressed file expands past the limit of {MAX_GUNZIPPED_BYTES} bytes")
    return output.getvalue()


def _check_table_structure(hdu: Hdu) -> None:
    """Refuse the counts that astropy would loop over or allocate for without a check."""
    for keyword, limit in _COUNT_LIMITS.items():
        if keyword in hdu.header.cards and (count := hdu.header.get_count(keyword)) > limit:
            raise InvalidInputError(f"invalid FITS header: {keyword}={count:g} exceeds {limit}")


def _list_hdus(data: bytes | mmap.mmap) -> list[Hdu]:
    if data[:6] != b"SIMPLE":
        raise InvalidInputError("not a FITS file: it does not start with a SIMPLE card")
    hdus: list[Hdu] = []
    offset = 0
    while not hdus or data[offset : offset + 8] == b"XTENSION":
        if len(hdus) == MAX_HDU_COUNT:
            raise InvalidInputError(f"FITS file exceeds the limit of {MAX_HDU_COUNT} HDUs")
        hdu = Hdu(len(hdus), *parse_header(data, offset))
        _check_table_structure(hdu)
        end = hdu.data_offset + hdu.data_bytes
        if end > len(data):
            raise InvalidInputError(
                f"truncated FITS file: HDU {hdu.index} ends at byte {min(end, 2**63)}, size={len(data)}"
            )
        hdus.append(hdu)
        offset = round_up_to_block(end)
    return hdus


def _has_integer_rice_rows(hdu: Hdu) -> bool:
    header = hdu.header
    return (
        hdu.is_compressed
        and header.get_text("ZCMPTYPE") == "RICE_1"
        and header.get_count("TFIELDS") == 1
        and header.get_count("NAXIS1") == 8
        and header.get_count("ZTILE1", hdu.axes[0]) == hdu.axes[0]
        and (header.get_text("ZNAME1"), header.get_text("ZNAME2")) == ("BLOCKSIZE", "BYTEPIX")
        and header.get_number("ZVAL1") in (16, 32)
        and (header.get_number("ZBITPIX"), header.get_number("ZVAL2")) in ((8, 1), (16, 2), (32, 4))
        and header.get_number("BSCALE") in (None, 1)
        and header.get_number("BZERO") in (None, 0, 2**15, 2**31)
        and not header.cards.keys() & {"BLANK", "ZBLANK", "ZSCALE", "THEAP"}
    )


def has_hcompress_scale(header: Header) -> bool:
    """Return whether the compression has moved pixels by more than the file states."""
    return header.get_text("ZCMPTYPE") == "HCOMPRESS_1" and bool(header.get_number("ZVAL1"))


def _find_undefined_marker(hdu: Hdu) -> str | None:
    """Return the card or column by which the compressed `hdu` marks undefined pixels."""
    columns = {
        hdu.header.get_text(f"TTYPE{index + 1}") for index in range(hdu.header.get_count("TFIELDS", 0))
    }
    if "ZBLANK" in columns or hdu.header.get_text("ZBLANK"):
        return "ZBLANK"
    return None if _read_blank(hdu) is None else "BLANK"


def _get_saturation(hdu: Hdu, header: Header) -> float:
    """Return SATURATE, or the largest value of an integer pixel type if that is lower."""
    limit = math.inf
    if hdu.pixel_bits in (8, 16):
        scale, zero = hdu.header.get_number("BSCALE") or 1, hdu.header.get_number("BZERO") or 0
        limit = (255 if hdu.pixel_bits == 8 else 32767) * abs(scale) + zero
    declared = header.get_number("SATURATE") or 0
    return float(min(declared, limit) if declared > 0 else limit)


def _read_blank(hdu: Hdu) -> int | None:
    """Return BLANK, which applies only to integer pixels."""
    if hdu.pixel_bits < 0 or (number := hdu.header.get_checked_number("BLANK")) is None:
        return None
    if not number.is_integer():
        raise InvalidInputError(f"{hdu.header.describe_card('BLANK')} is not an integer")
    text = hdu.header.get_text("BLANK") or ""
    return int(text if text.lstrip("+-").isdigit() else number)  # A float has only 53 bits.


def _scale_pixels(stored: Any, header: Header, blank: int | None) -> Pixels:
    """Apply BSCALE, BZERO and `blank`. astropy would round a 64-bit integer before it adds BZERO."""
    scale, zero = header.get_number("BSCALE"), header.get_number("BZERO") or 0
    if header.get_text("ZCMPTYPE") == "PLIO_1" and stored.itemsize == 2 and zero == 2**15:
        stored = stored ^ np.int16(-(2**15))  # PLIO has no negative numbers, so CFITSIO omits the offset.
    values = stored
    if stored.dtype.kind == "i" and stored.itemsize == 8 and zero == 2**63 and scale in (None, 1):
        values, zero = stored.astype(np.uint64) + np.uint64(2**63), 0
    if scale in (None, 1) and zero == 0:
        pixels = np.array(values, np.float32, order="C")
    else:
        values = np.array(values, np.result_type(values.dtype, np.float32), order="C")
        values *= 1 if scale is None else scale
        values += zero
        pixels = values.astype(np.float32, copy=False)
    if blank is not None and stored.dtype.kind != "f":
        pixels[stored == blank] = np.nan
    return pixels


class FitsFile:
    """The file open as `stream`, whose bytes are `data`. Methods raise InvalidInputError for bad content."""

    def __init__(
        self,
        path: os.PathLike[str],
        stream: BinaryIO,
        data: bytes | mmap.mmap,
        keywords: KeywordMap = COMMON_KEYWORDS,
    ) -> None:
        self.path, self.keywords = path, keywords
        self._open_content: Callable[[], Content] = lambda: (stream, data)
        self.hdus = _list_hdus(self._content[1])
        self._wcs_by_index: dict[int, CelestialWcs] = {}
        self._summaries: dict[int, PixelSummary] = {}
        self.rows_with_repeats: dict[int, NDArray[np.bool_]] = {}
        """By index of a decoded Rice image, whether each row may have a run of 16 equal pixels."""
        self.numbered_hdus = list_numbered_hdus(self.hdus)
        self.numbers = {hdu.index: number for number, hdu in enumerate(self.numbered_hdus)}
        """By HDU index, the position in `numbered_hdus`."""
        selected, self.skip_reasons = select_science_hdus(self)
        self.science_hdus = sorted(selected, key=lambda hdu: self.numbers[hdu.index])

    def reopen(self, path: os.PathLike[str], open_content: Callable[[], Content]) -> "FitsFile":
        """Return a file with these headers and WCS, which calls `open_content` only if it needs the bytes."""
        file = copy.copy(self)
        file.path, file._open_content = path, open_content
        for name in ("_content", "astropy_hdus"):
            vars(file).pop(name, None)
        return file

    @cached_property
    def _content(self) -> Content:
        stream, data = self._open_content()
        if is_compressed(data[:8]):
            data = _decompress_file(stream)
            stream = io.BytesIO(data)
        return stream, data

    @cached_property
    def astropy_hdus(self) -> Any:
        """The HDUList, in which pixels are unscaled and a compressed image is still a table."""
        return fits.open(
            self._content[0],
            memmap=False,
            do_not_scale_image_data=True,
            ignore_missing_simple=True,
            disable_image_compression=True,
        )

    def get_header(self, hdu: Hdu) -> Header:
        """Return the header of `hdu`, which inherits from the primary header."""
        return hdu.header.inherit_from(self.hdus[0].header if hdu.index else None)

    def read_wcs(self, hdu: Hdu) -> CelestialWcs:
        """Raises CardError unless `hdu` has a complete and valid celestial WCS."""
        if hdu.index not in self._wcs_by_index:
            self._wcs_by_index[hdu.index] = read_celestial_wcs(
                self.get_header(hdu), lambda: self.astropy_hdus
            )
        return self._wcs_by_index[hdu.index]

    def read_image(self, hdu: Hdu) -> Image:
        width, height = hdu.axes[:2]
        if math.prod(hdu.axes) != width * height:
            raise InvalidInputError(
                f"no two-dimensional image: HDU {hdu.index} is a cube with axes={hdu.axes[:4]}"
            )
        if width * height > MAX_IMAGE_PIXELS:
            raise InvalidInputError(
                f"HDU {hdu.index} has {height} x {width} pixels, above the limit of {MAX_IMAGE_PIXELS}"
            )
        if has_hcompress_scale(hdu.header) and (marker := _find_undefined_marker(hdu)):
            raise InvalidInputError(
                f"HDU {hdu.index} has an HCOMPRESS scale, which alters the {marker} value of undefined "
                "pixels like any other: compress it with Rice, or with a scale of 0"
            )
        for keyword in _SCALING_KEYWORDS:
            hdu.header.get_checked_number(keyword)
        if not hdu.is_compressed:
            pixels = self._decode_uncompressed(hdu)
        else:
            pixels = self._decode_rice(hdu) if _has_integer_rice_rows(hdu) else self._decode_with_astropy(hdu)
        header = self.get_header(hdu)
        saturation, gain = _get_saturation(hdu, header), read_gain(header, self.keywords)
        return Image(pixels.reshape(height, width), saturation, header, self.path, hdu.index, gain=gain)

    def read_quantization_errors(self, hdu: Hdu, pixels: Pixels) -> Pixels | None:
        """Return the largest error of lossy compression in each of the `pixels` that `read_image` gave."""
        if not hdu.is_compressed or hdu.pixel_bits > 0:
            return None
        table, (height, width) = self.astropy_hdus[hdu.index].data, pixels.shape
        steps = table["ZSCALE"] if "ZSCALE" in table.names else hdu.header.get_number("ZSCALE") or 0
        # A tile that cannot be quantized is in another column.
        steps = np.where(np.asarray(table)["COMPRESSED_DATA"][:, 0] > 0, np.abs(steps), 0)
        if not steps.any():
            return None
        rows = np.arange(height) // min(hdu.header.get_count("ZTILE2", 1), height)
        columns = np.arange(width) // min(hdu.header.get_count("ZTILE1", width), width)
        steps = np.resize(steps, (rows[-1] + 1, columns[-1] + 1)) * abs(hdu.header.get_number("BSCALE") or 1)
        errors: Pixels = (steps / 2).astype(np.float32).take(columns, 1).take(rows, 0)
        # The decoded value is rounded to float32.
        np.add(errors, np.finfo(np.float32).eps * np.abs(pixels), out=errors, where=errors > 0)
        if hdu.header.get_text("ZQUANTIZ") == "SUBTRACTIVE_DITHER_2":
            errors[pixels == 0] = 0
        return errors

    def summarize_image(self, hdu: Hdu) -> PixelSummary:
        if hdu.index not in self._summaries:
            self._summaries[hdu.index] = summarize_pixels(self.read_image(hdu).pixels)
        return self._summaries[hdu.index]

    def _decode_uncompressed(self, hdu: Hdu) -> Pixels:
        pixel_count, pixel_type = math.prod(hdu.axes), _PIXEL_TYPES.get(hdu.pixel_bits)
        if pixel_type is None or 8 * hdu.data_bytes < pixel_count * abs(hdu.pixel_bits):
            raise InvalidInputError(
                f"cannot decode HDU {hdu.index}: {hdu.data_bytes} bytes for {pixel_count} pixels "
                f"of BITPIX={hdu.pixel_bits:g}"
            )
        stored = np.frombuffer(self._content[1], pixel_type, pixel_count, hdu.data_offset)
        return _scale_pixels(stored, hdu.header, _read_blank(hdu))

    def _decode_with_astropy(self, hdu: Hdu) -> Pixels:
        try:
            astropy_hdu = self.astropy_hdus[hdu.index]
            blank = _read_blank(hdu)
            # astropy requires ZTILEn, whose default is one row for each tile, and an integer in BLANK.
            for axis, length in enumerate(hdu.axes, 1):
                astropy_hdu.header.setdefault(f"ZTILE{axis}", length if axis == 1 else 1)
            astropy_hdu.header.remove("BLANK", ignore_missing=True, remove_all=True)
            if blank is not None:
                astropy_hdu.header["BLANK"] = blank
            astropy_hdu = fits.CompImageHDU(bintable=astropy_hdu, do_not_scale_image_data=True)
            blank = astropy_hdu.header.get("BLANK")  # ZBLANK may supply it.
            pixels = _scale_pixels(astropy_hdu.data, hdu.header, blank).reshape(math.prod(hdu.axes))
            del astropy_hdu.data
        except MemoryError:
            raise
        except Exception as error:  # astropy and its codecs have no common exception type.
            raise InvalidInputError(f"cannot decode HDU {hdu.index}: {error}") from error
        return pixels

    def _decode_rice(self, hdu: Hdu) -> Pixels:
        header, data = hdu.header, self._content[1]
        width, height = hdu.axes[:2]
        tile_rows, tile_count = min(header.get_count("ZTILE2", 1), height), header.get_count("NAXIS2")
        if tile_rows == 0 or tile_count != -(-height // tile_rows) or hdu.data_bytes < 8 * tile_count:
            raise InvalidInputError(
                f"cannot decode HDU {hdu.index}: {tile_count} tiles of {tile_rows} rows for {height} rows"
            )
        table = np.frombuffer(data, ">u4", 2 * tile_count, hdu.data_offset)
        descriptors = table.astype(np.int64).reshape(tile_count, 2)
        heap_bytes = hdu.data_bytes - table.nbytes
        if descriptors.sum(axis=1).max() > heap_bytes:
            raise InvalidInputError(f"cannot decode HDU {hdu.index}: a tile ends past PCOUNT={heap_bytes}")
        heap = np.frombuffer(data, np.uint8)[hdu.data_offset + table.nbytes :]
        if heap.size < heap_bytes + rice.PADDING_BYTES:
            heap = np.frombuffer(heap.tobytes() + bytes(rice.PADDING_BYTES), np.uint8)
        pixels = np.empty(width * height, np.float32)
        pixel_bits, block_size = header.get_count("ZBITPIX"), header.get_count("ZVAL1")
        zero = int(header.get_number("BZERO") or 0)
        has_repeats = np.empty(tile_count, np.bool_)
        bad_tile = rice.decode_tiles(
            heap, descriptors, tile_rows * width, pixel_bits, block_size, zero, pixels, has_repeats
        )
        self.rows_with_repeats[hdu.index] = has_repeats.repeat(tile_rows)
        if bad_tile >= 0:
            raise InvalidInputError(
                f"cannot decode HDU {hdu.index}: Rice tile {bad_tile} is truncated or corrupt"
            )
        return pixels
