"""Reads keyword values and the HDU structure of FITS files (FITS Standard 4.0, sections 3 and 4).

Ingest needs a few keywords of every file before the first byte moves, and cannot afford astropy's import
and parsing time (journal/ingest-client.md). This module never reads pixels.
"""

import gzip
import math
import re
import zlib
from io import BufferedIOBase
from pathlib import Path

FITS_SUFFIX_PATTERN = re.compile(r"(\.(fits|fit|fts)(\.fz)?|\.fz)(\.gz)?$", re.IGNORECASE)

_BLOCK_BYTES = 2880
_CARD_BYTES = 80
_MAX_HEADER_BLOCKS = 1000
_PRIMARY_SIGNATURE = b"SIMPLE  ="
_EXTENSION_SIGNATURE = b"XTENSION="
_GZIP_SIGNATURE = b"\x1f\x8b"
_GZIP_ERRORS = (EOFError, gzip.BadGzipFile, zlib.error)
_STRING_VALUE_PATTERN = re.compile(r"\s*'((?:[^']|'')*)'")


class FitsHeader:
    """Unparsed value fields by keyword. The first card with a keyword takes precedence."""

    def __init__(self, value_fields: dict[str, str]) -> None:
        self.value_fields = value_fields

    def get_text(self, keyword: str) -> str | None:
        """Return the value of `keyword` as text, or None if it is absent or blank."""
        field = self.value_fields.get(keyword, "")
        match = _STRING_VALUE_PATTERN.match(field)
        value = match[1].replace("''", "'") if match else field.partition("/")[0]
        return value.strip() or None

    def get_integer(self, keyword: str, default: int = 0) -> int:
        try:
            return int(self.get_text(keyword) or default)
        except ValueError:
            return default

    @property
    def data_bytes(self) -> int:
        """Size of the data unit without its padding (equation 2 of the standard)."""
        axis_count = min(self.get_integer("NAXIS"), 999)
        if axis_count <= 0:
            return 0
        element_count = math.prod(self.get_integer(f"NAXIS{axis + 1}") for axis in range(axis_count))
        value_count = self.get_integer("GCOUNT", 1) * (self.get_integer("PCOUNT") + element_count)
        return abs(self.get_integer("BITPIX") * value_count) // 8


def read_fits_header(path: Path) -> FitsHeader | None:
    """Return the primary header, supplemented by the first extension's if the primary has no data.

    Returns None for a file that is FITS neither by content nor by name, and an empty header for one
    whose header is truncated.
    """
    header = FitsHeader({})
    is_fits = FITS_SUFFIX_PATTERN.search(path.name) is not None
    try:
        with _open_decompressed(path) as file:
            if file.read(len(_PRIMARY_SIGNATURE)) == _PRIMARY_SIGNATURE:
                is_fits = True
                header = _read_header(file, _PRIMARY_SIGNATURE)
                if header.data_bytes == 0:
                    header = FitsHeader(_read_header(file, b"").value_fields | header.value_fields)
    except _GZIP_ERRORS:
        pass
    return header if is_fits else None


def is_truncated(path: Path) -> bool:
    """Return whether `path` is a FITS file that ends inside an HDU, or a gzipped one without its trailer."""
    try:
        with _open_decompressed(path) as file:
            signature = file.read(len(_PRIMARY_SIGNATURE))
            if signature != _PRIMARY_SIGNATURE:
                return FITS_SUFFIX_PATTERN.search(path.name) is not None
            data_bytes = 0
            while signature == _PRIMARY_SIGNATURE or (
                signature and _EXTENSION_SIGNATURE.startswith(signature)
            ):
                header = _read_header(file, signature)
                data_bytes += header.data_bytes
                _skip_data_unit(file, header)
                signature = file.read(len(_EXTENSION_SIGNATURE))
    except _GZIP_ERRORS:
        return True
    # A file without any data ends between its primary header and its first extension.
    return data_bytes == 0


def _open_decompressed(path: Path) -> BufferedIOBase:
    with path.open("rb") as file:
        is_gzip = file.read(len(_GZIP_SIGNATURE)) == _GZIP_SIGNATURE
    return gzip.open(path) if is_gzip else path.open("rb")


def _read_header(file: BufferedIOBase, prefix: bytes) -> FitsHeader:
    """Read a header of which `prefix` is already consumed. Raises EOFError if it has no END card."""
    value_fields: dict[str, str] = {}
    for _ in range(_MAX_HEADER_BLOCKS):
        block = (prefix + file.read(_BLOCK_BYTES - len(prefix))).decode("latin-1")
        prefix = b""
        if len(block) < _BLOCK_BYTES:
            break
        for offset in range(0, _BLOCK_BYTES, _CARD_BYTES):
            keyword = block[offset : offset + 8].rstrip().upper()
            if block[offset + 8] == "=":
                value_fields.setdefault(keyword, block[offset + 9 : offset + _CARD_BYTES])
            elif keyword == "END":
                return FitsHeader(value_fields)
    raise EOFError


def _skip_data_unit(file: BufferedIOBase, header: FitsHeader) -> None:
    """Seek past the padded data unit of `header`. Raises EOFError if the file ends before that."""
    padded_bytes = -(-header.data_bytes // _BLOCK_BYTES) * _BLOCK_BYTES
    if padded_bytes:
        file.seek(min(file.tell() + padded_bytes - 1, 2**40))
        if not file.read(1):
            raise EOFError
