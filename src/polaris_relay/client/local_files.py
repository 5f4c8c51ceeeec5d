"""Reads and hashes the client's own files."""

import os
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.runtime.buffers import allocate_buffer

READ_BYTES = 1024 * 1024
_SAMPLE_BYTES = 8192
_FINGERPRINT_BYTES = 8


def read_parts(path: Path, size: int, part_bytes: int) -> Iterator[memoryview]:
    """Yield the content of `path`. Raises InvalidInputError if its size is not `size`."""
    try:
        with path.open("rb", buffering=0) as file:
            for offset in range(0, size, part_bytes):
                part = allocate_buffer(min(part_bytes, size - offset))
                read_bytes = 0
                while read_bytes < len(part) and (byte_count := file.readinto(part[read_bytes:])):
                    read_bytes += byte_count
                if (actual_size := os.fstat(file.fileno()).st_size) != size or read_bytes != len(part):
                    raise InvalidInputError(
                        f"{path} changed during ingest: expected_size={size} actual_size={actual_size}"
                    )
                yield part
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error


def compute_file_key(object_key: ObjectKey, path: Path) -> FileKey:
    size = path.stat().st_size
    hasher = blake3()
    for part in read_parts(path, size, READ_BYTES):
        hasher.update(part)
    return FileKey(object_key, path.name, size, hasher.digest())


def read_fingerprint(path: Path) -> tuple[bytes, int]:
    """Return a hash of the size, the start and the middle of `path`, and the size. The middle is noise."""
    try:
        with path.open("rb", buffering=0) as file:
            size = os.fstat(file.fileno()).st_size
            samples = [os.pread(file.fileno(), _SAMPLE_BYTES, offset) for offset in (0, size // 2)]
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error
    return blake3(b"".join([size.to_bytes(8), *samples])).digest(_FINGERPRINT_BYTES), size
