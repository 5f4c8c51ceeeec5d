"""Reads and hashes the client's own files."""

import os
from collections.abc import Iterator
from io import DEFAULT_BUFFER_SIZE
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import FileKey, ObjectKey

READ_BYTES = 1024 * 1024


def read_blocks(path: Path, size: int) -> Iterator[bytes]:
    """Yield the content of `path`. Raises InvalidInputError if its size is not `size`."""
    try:
        # An explicit buffer size saves the system call that tests for a terminal.
        with path.open("rb", buffering=DEFAULT_BUFFER_SIZE) as file:
            for offset in range(0, size, READ_BYTES):
                block = file.read(min(READ_BYTES, size - offset))
                if (actual_size := os.fstat(file.fileno()).st_size) != size:
                    raise InvalidInputError(
                        f"{path} changed during ingest: expected_size={size} actual_size={actual_size}"
                    )
                yield block
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error


def compute_file_key(object_key: ObjectKey, path: Path) -> FileKey:
    size = path.stat().st_size
    hasher = blake3()
    for block in read_blocks(path, size):
        hasher.update(block)
    return FileKey(object_key, path.name, size, hasher.digest())
