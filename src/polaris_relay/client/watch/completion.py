"""Decides whether a file that has stopped changing, and has no writer, is completely written."""

import os
from typing import NamedTuple

from blake3 import blake3

from polaris_relay.client.watch.scanner import WatchedFile
from polaris_relay.fits.files import count_images, is_truncated, read_extension_headers, read_fits_header
from polaris_relay.fits.header import FITS_BLOCK_BYTES, Header
from polaris_relay.runtime.durable import open_descriptor

TRUNCATION_TIMEOUT_S = 120.0
"""Time without a change after which a FITS file that lacks bytes is submitted as it is.

It exceeds the time for which NFS hides another host's writes by default: 30 s of write-back delay plus 60 s
of attribute caching.
"""
PAUSE_TIMEOUT_S = 15.0
"""The same for weaker evidence, which a complete file can show too."""
_SAMPLE_BYTES = 8192


class Delay(NamedTuple):
    reason: str
    timeout_s: float
    """Counted from the file's last change."""


def read_sample(file: WatchedFile) -> None:
    """Set `has_holes`, and `sample`, which is a digest of the size, the start and the middle."""
    with open_descriptor(file.path) as descriptor:
        # This comes first, because a read makes an unwritten extent count as data while it is cached.
        file.has_holes = (
            file.size > 0 and os.lseek(descriptor, 0, os.SEEK_HOLE) < file.size - FITS_BLOCK_BYTES
        )
        parts = [os.pread(descriptor, _SAMPLE_BYTES, offset) for offset in (0, file.size // 2)]
    file.sample = blake3(b"".join([file.size.to_bytes(8), *parts])).digest(8)


def _has_zeros(file: WatchedFile, offset: int) -> bool:
    with open_descriptor(file.path) as descriptor:
        return os.pread(descriptor, _SAMPLE_BYTES, max(offset, 0)) == bytes(_SAMPLE_BYTES)


def _ends_with_zeros(file: WatchedFile) -> bool:
    return _has_zeros(file, file.size - _SAMPLE_BYTES)


def _lacks_extensions(file: WatchedFile, header: Header) -> bool:
    count = header.get_number("NEXTEND")
    return bool(count and count > sum(1 for _ in read_extension_headers(file.path)))


def _looks_preallocated(file: WatchedFile, header: Header) -> bool:
    """The zeros of a file's further image may be an empty mask, and those of its last rows padding."""
    if file.has_holes or not _ends_with_zeros(file):
        return file.has_holes
    is_half_empty = _has_zeros(file, min(file.size // 2, file.size - _SAMPLE_BYTES))
    return (is_half_empty and count_images(file.path) == 1) or _lacks_extensions(file, header)


def find_delay(file: WatchedFile, unchanged_s: float, *, is_renamed: bool) -> Delay | None:
    """Return None if the file is to be submitted. `is_renamed` states that it got its name when complete."""
    if (header := read_fits_header(file.path)) is None:
        return None
    file.is_preallocated = not is_renamed and _looks_preallocated(file, header)
    if unchanged_s >= TRUNCATION_TIMEOUT_S:
        file.is_truncated = is_truncated(file.path, requires_padding=False)  # Some writers never pad.
        return None
    if is_truncated(file.path):
        return Delay("it is a truncated FITS file", TRUNCATION_TIMEOUT_S)
    if is_renamed:
        return None
    if file.has_holes:
        return Delay("it is sparse, like a preallocated file", TRUNCATION_TIMEOUT_S)
    if unchanged_s >= PAUSE_TIMEOUT_S:
        return None
    if _lacks_extensions(file, header):
        return Delay("it has fewer extensions than NEXTEND", PAUSE_TIMEOUT_S)
    if _ends_with_zeros(file) and count_images(file.path) == 1:
        return Delay("it ends with zeros, like a preallocated file", PAUSE_TIMEOUT_S)
    return None
