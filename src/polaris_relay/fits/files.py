"""Reads the headers and the HDU structure of local FITS files, without decoding pixels.

Ingest needs a few keywords of every file before the first byte moves, and cannot afford astropy's import
and parsing time (journal/decisions/ingest-client.md).
"""

import contextlib
import re
from collections.abc import Iterable, Iterator
from io import BufferedIOBase, BufferedReader, FileIO
from pathlib import Path

from blake3 import blake3

from polaris_relay.fits.compression import is_compressed, open_decompressor
from polaris_relay.fits.header import (
    FITS_BLOCK_BYTES,
    MAX_HEADER_BYTES,
    Header,
    parse_header,
    round_up_to_block,
)
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import MAX_FILE_BYTES

FITS_SUFFIX_PATTERN = re.compile(r"(\.(fits|fit|fts)(\.fz)?|\.fz)(\.gz|\.bz2)?$", re.IGNORECASE)

_READ_BYTES = 1024 * 1024
_BUFFER_BYTES = 10 * FITS_BLOCK_BYTES
"""Most headers take one read. During an upload, each system call costs a wait for the interpreter lock."""
_PRIMARY_SIGNATURE = b"SIMPLE  ="
_EXTENSION_SIGNATURE = b"XTENSION="
_LAST_HEADER_BLOCK_PATTERN = re.compile(rb"(?:.{80})*?END[ \0]{5}", re.DOTALL)
_FORMAT_ERRORS = (EOFError, InvalidInputError)


def read_fits_header(path: Path) -> Header | None:
    """Return the primary header, supplemented by the first extension's if the primary has no data.

    Returns None for a file that is FITS neither by content nor by name, and an empty header for one
    whose header is truncated.
    """
    header = Header({}) if FITS_SUFFIX_PATTERN.search(path.name) else None
    with contextlib.suppress(*_FORMAT_ERRORS), _open_decompressed(path) as file:
        if file.read(len(_PRIMARY_SIGNATURE)) == _PRIMARY_SIGNATURE:
            header = Header({})
            header.cards = _read_header(file, _PRIMARY_SIGNATURE).cards
            if header.data_bytes == 0:
                header.parent = _read_header(file, b"")
    return header


def read_fits_headers(paths: Iterable[Path]) -> dict[Path, Header]:
    """Return the header of each FITS file among `paths`."""
    return {path: header for path in paths if (header := read_fits_header(path)) is not None}


def read_extension_headers(path: Path) -> Iterator[Header]:
    """Yield the header of each HDU after the primary one."""
    with contextlib.suppress(*_FORMAT_ERRORS), _open_decompressed(path) as file:
        _skip_hdu(file, b"", requires_padding=True)
        while True:
            yield (header := _read_header(file, b""))
            file.seek(min(file.tell() + round_up_to_block(header.data_bytes), MAX_FILE_BYTES))


def is_truncated(path: Path, *, requires_padding: bool = True) -> bool:
    """Return whether `path` is a FITS file that ends inside an HDU, or inside its compressed stream."""
    try:
        with _open_decompressed(path) as file:
            signature = file.read(len(_PRIMARY_SIGNATURE))
            if signature != _PRIMARY_SIGNATURE:
                return FITS_SUFFIX_PATTERN.search(path.name) is not None
            data_bytes = _skip_hdu(file, signature, requires_padding)
            while (prefix := file.read(len(_EXTENSION_SIGNATURE))) and _EXTENSION_SIGNATURE.startswith(
                prefix
            ):
                data_bytes += _skip_hdu(file, prefix, requires_padding)
    except _FORMAT_ERRORS:
        return True
    return data_bytes == 0 and _announces_extension(path)


def _announces_extension(path: Path) -> bool:
    """Compressed tiles are always in an extension. EXTEND only permits one, so it is no evidence."""
    header = read_fits_header(path)
    return ".fz" in map(str.lower, path.suffixes) or bool(header and header.get_number("NEXTEND"))


def iterate_images(path: Path) -> Iterator[tuple[Header, BufferedIOBase]]:
    """Yield the header of each image that has data, and the file at that data."""
    with contextlib.suppress(*_FORMAT_ERRORS), _open_decompressed(path) as file:
        while True:
            header = _read_header(file, b"")
            end_offset = min(file.tell() + round_up_to_block(header.data_bytes), MAX_FILE_BYTES)
            is_image = header.get_text("ZIMAGE") == "T" or header.get_text("XTENSION") in (None, "IMAGE")
            if is_image and header.data_bytes:
                yield header, file
            file.seek(end_offset)


def count_images(path: Path) -> int:
    return sum(1 for _ in iterate_images(path))


def hash_image_data(path: Path) -> bytes | None:
    """Return the digest of the stored data of the images in `path`, or None if it has none."""
    hasher = None
    with contextlib.suppress(*_FORMAT_ERRORS):
        for header, file in iterate_images(path):
            hasher, data_bytes = hasher or blake3(), header.data_bytes
            for offset in range(0, data_bytes, _READ_BYTES):
                if not (block := file.read(min(_READ_BYTES, data_bytes - offset))):
                    break
                hasher.update(block)
    return hasher.digest() if hasher else None


def hash_compressed_content(path: Path) -> bytes:
    """Return the digest that `path` had before gzip or bzip2. It is empty for any other file."""
    with contextlib.suppress(*_FORMAT_ERRORS), _open_decompressed(path) as file:
        if not isinstance(file, BufferedReader):
            hasher = blake3()
            while block := file.read(_READ_BYTES):
                hasher.update(block)
            return hasher.digest()
    return b""


@contextlib.contextmanager
def _open_decompressed(path: Path) -> Iterator[BufferedIOBase]:
    with (
        BufferedReader(FileIO(path), _BUFFER_BYTES) as file,
        open_decompressor(file) if is_compressed(file.peek()) else file as decompressed,
    ):
        yield decompressed


def _read_header(file: BufferedIOBase, prefix: bytes) -> Header:
    return parse_header(_read_header_bytes(file, prefix))[0]


def _read_header_bytes(file: BufferedIOBase, prefix: bytes) -> bytes:
    """Read a header of which `prefix` is already consumed. Raises EOFError if it has no END card."""
    blocks = [prefix + file.read(FITS_BLOCK_BYTES - len(prefix))]
    while len(blocks[-1]) == FITS_BLOCK_BYTES and len(blocks) * FITS_BLOCK_BYTES <= MAX_HEADER_BYTES:
        if _LAST_HEADER_BLOCK_PATTERN.match(blocks[-1]):
            return b"".join(blocks)
        blocks.append(file.read(FITS_BLOCK_BYTES))
    raise EOFError


def _skip_hdu(file: BufferedIOBase, prefix: bytes, requires_padding: bool) -> int:
    """Seek past one HDU and return its data size. Raises EOFError if the file ends inside it."""
    if data_bytes := _read_header(file, prefix).data_bytes:
        padding_bytes = round_up_to_block(data_bytes) - data_bytes
        file.seek(min(file.tell() + data_bytes - 1, MAX_FILE_BYTES))
        if len(file.read(1 + padding_bytes)) <= (padding_bytes if requires_padding else 0):
            raise EOFError
    return data_bytes
