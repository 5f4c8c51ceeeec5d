"""Whole-file compression of FITS files: gzip and bzip2, recognized by content."""

import bz2
import contextlib
import gzip
import zlib
from collections.abc import Iterator
from io import BufferedIOBase
from typing import BinaryIO

from polaris_relay.model.errors import InvalidInputError

_GZIP_SIGNATURE = b"\x1f\x8b"
_BZIP2_SIGNATURE = b"BZh"


def is_compressed(first_bytes: bytes) -> bool:
    return first_bytes.startswith((_GZIP_SIGNATURE, _BZIP2_SIGNATURE))


@contextlib.contextmanager
def open_decompressor(stream: BinaryIO) -> Iterator[BufferedIOBase]:
    """Yield the content of the compressed file `stream`. A read of invalid data raises InvalidInputError."""
    is_gzip = stream.read(len(_GZIP_SIGNATURE)) == _GZIP_SIGNATURE
    stream.seek(0)
    try:
        with gzip.GzipFile(fileobj=stream, mode="rb") if is_gzip else bz2.BZ2File(stream) as content:
            yield content
    except (EOFError, OSError, zlib.error) as error:
        # Both modules report invalid data as an OSError without an errno.
        if isinstance(error, OSError) and error.errno is not None:
            raise
        name = "gzip" if is_gzip else "bzip2"
        raise InvalidInputError(f"truncated or invalid {name} file: {error}") from error
