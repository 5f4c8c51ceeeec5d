"""Reads and hashes files that no store manages, such as a camera's."""

import contextlib
import os
from collections import deque
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.runtime.buffers import allocate_buffer
from polaris_relay.runtime.durable import open_descriptor

READ_BYTES = 1024 * 1024


class LocalFile:
    """A file that is hashed by whichever call reads it first. Methods block.

    They raise InvalidInputError if the file is unreadable, or has been modified since construction.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        with self._convert_errors():
            status = os.stat(path)
        self.size, self._mtime_ns = status.st_size, status.st_mtime_ns
        self.digest: bytes | None = None

    def read_content(self, buffer: memoryview) -> bytes:
        """Fill `buffer`, which has the file's size, and return the digest."""
        with self._convert_errors(), open_descriptor(self.path) as descriptor:
            self._read_part(descriptor, buffer, 0)
        return self._record_digest(blake3(buffer).digest())

    def read_parts(self, part_bytes: int) -> Iterator[memoryview]:
        """Yield the content in one reused buffer. `digest` is set before the last part is yielded."""
        hasher, buffer = blake3(), allocate_buffer(min(part_bytes, self.size))
        with self._convert_errors(), open_descriptor(self.path) as descriptor:
            for offset in range(0, max(self.size, 1), part_bytes):
                part = buffer[: self.size - offset]
                self._read_part(descriptor, part, offset)
                hasher.update(part)
                if offset + len(part) == self.size:
                    self._record_digest(hasher.digest())
                yield part

    def compute_digest(self) -> bytes:
        if self.digest is None:
            deque(self.read_parts(READ_BYTES), maxlen=0)
        assert self.digest is not None
        return self.digest

    def _read_part(self, descriptor: int, part: memoryview, offset: int) -> None:
        read_bytes = 0
        while read_bytes < len(part) and (
            count := os.preadv(descriptor, [part[read_bytes:]], offset + read_bytes)
        ):
            read_bytes += count
        if read_bytes < len(part) or offset + len(part) == self.size:
            status = os.fstat(descriptor)
            if read_bytes < len(part) or (status.st_size, status.st_mtime_ns) != (self.size, self._mtime_ns):
                raise InvalidInputError(
                    f"{self.path} changed during ingest: "
                    f"expected_size={self.size} actual_size={status.st_size}"
                )

    def _record_digest(self, digest: bytes) -> bytes:
        if self.digest not in (None, digest):
            raise InvalidInputError(f"{self.path} changed during ingest: two reads gave different digests")
        self.digest = digest
        return digest

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise InvalidInputError(f"cannot read {self.path}: {error.strerror}") from error


def compute_file_key(object_key: ObjectKey, path: Path) -> FileKey:
    file = LocalFile(path)
    return FileKey(object_key, path.name, file.size, file.compute_digest())
