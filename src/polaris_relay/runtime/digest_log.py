"""A durable, append-only set of strings, which keeps only their digests. A collision is a false positive.

The file is a header, with the size and the CRC-32 of the digests, followed by the digests. An append syncs
its digests before it updates the header. A torn append is therefore ignored, while truncation and corruption
are detected. Space is preallocated, so that appends continue on a full disk.

The digests are indexed in memory until the owner no longer needs the old ones. A thread reads those of a
large file, so opening takes constant time. Appends need only the header, whose checksum they extend: if the
earlier digests are corrupt, the whole file remains so.
"""

import contextlib
import logging
import os
import struct
import sys
import threading
import zlib
from array import array
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import BinaryIO, Protocol, TypeVar

from blake3 import blake3

from polaris_relay.model.errors import CorruptDataError
from polaris_relay.runtime import durable

logger = logging.getLogger(__name__)

T = TypeVar("T")

_HEADER = struct.Struct("<8sQQ")
_MARKER = b"PLRSET\x00\x01"
"""Ends with the format version."""
_DIGEST_BYTES = 8
_BUCKET_COUNT = 4096
MAX_INDEXED_BYTES = 512 * 1024
_PREALLOCATED_BYTES = 256 * 1024
_READ_BYTES = 32 * 1024
"""Indexing this much holds the interpreter lock for about a millisecond."""


class DigestLog(Protocol):
    write_error: str | None
    """Why the last append failed, or None if it succeeded."""
    loss_count: int
    """How often the log has started empty again, because a file without a complete index was damaged."""

    def poll_index(self) -> bool:
        """Return whether the file has been read. Until then, the log answers as after `limit_index`."""

    def __contains__(self, key: str) -> bool: ...

    def add_keys(self, keys: Iterable[str]) -> bool:
        """Return whether all of `keys` are durable."""

    def had_key_when_opened(self, key: str) -> bool: ...

    def limit_index(self) -> None:
        """Permit the log to forget which keys its file has. Call this only after `poll_index` has succeeded.

        `in` may then be False, and `had_key_when_opened` True, for any key, and a key may be stored twice.
        """


def _compute_digest(key: str) -> bytes:
    return blake3(key.encode()).digest(_DIGEST_BYTES)


def _get_bucket_index(digest: bytes) -> int:
    return int.from_bytes(digest[:2], sys.byteorder) % _BUCKET_COUNT


def _create_buckets() -> list[bytearray]:
    return [bytearray() for _ in range(_BUCKET_COUNT)]


def _read_buckets(stream: BinaryIO, size_bytes: int, checksum: int, expected: int) -> list[bytearray]:
    """Index the next `size_bytes`, which must extend `checksum` to `expected`, and close `stream`."""
    arrays = [array("Q") for _ in range(_BUCKET_COUNT)]
    arrays_by_prefix = arrays * (2**16 // _BUCKET_COUNT)
    with stream:
        for offset in range(0, size_bytes, _READ_BYTES):
            view = memoryview(stream.read(read_bytes := min(_READ_BYTES, size_bytes - offset)))
            if len(view) != read_bytes or read_bytes % _DIGEST_BYTES:
                raise CorruptDataError(f"the log is truncated: size_bytes={size_bytes} offset={offset}")
            checksum, prefixes = zlib.crc32(view, checksum), view.cast("H")[:: _DIGEST_BYTES // 2]
            # No Python code runs for each digest.
            deque(map(array.append, map(arrays_by_prefix.__getitem__, prefixes), view.cast("Q")), maxlen=0)
    if checksum != expected:
        raise CorruptDataError(f"the header does not match the digests: size_bytes={size_bytes}")
    return [bytearray(arrays.pop(0)) for _ in range(_BUCKET_COUNT)]


def _call_on_daemon_thread(function: Callable[[], T]) -> Future[T]:
    """The thread of an executor would delay the exit of the process."""
    future: Future[T] = Future()

    def call_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=call_function, name="digest-log", daemon=True).start()
    return future


class FileDigestLog:
    """The DigestLog at `path`. It starts empty if the file is absent, unreadable, corrupt or renamed."""

    def __init__(self, path: Path) -> None:
        self.write_error: str | None = None
        self.loss_count = 0
        self._path = path
        self._reading: Future[list[bytearray]] | None = None
        self._size_bytes = self._unindexed_bytes = self._checksum = 0
        self._clear_state()
        try:
            self._start_reading()
        except FileNotFoundError:
            pass
        except (OSError, struct.error, CorruptDataError) as error:
            logger.error("discarding an unreadable log: path=%s: %s", path, error)

    def poll_index(self) -> bool:
        if (reading := self._reading) and reading.done():
            self._reading = None
            try:
                self._add_initial_buckets(reading.result())
            except (OSError, CorruptDataError) as error:
                logger.error("discarding an unreadable log: path=%s: %s", self._path, error)
                self.loss_count += 1
                self._clear_state()
        return self._reading is None

    def __contains__(self, key: str) -> bool:
        return self._has_digest(_compute_digest(key))

    def add_keys(self, keys: Iterable[str]) -> bool:
        requested = list(map(_compute_digest, keys))
        if all(map(self._has_digest, requested)):
            return True
        try:
            if not self._has_current_header():
                self._rewrite_file()
            digests = b"".join(digest for digest in requested if not self._has_digest(digest))
            self._append_digests(digests)
        except OSError as error:
            if self.write_error is None:
                logger.error("cannot append to a log: path=%s: %s", self._path, error)
            self.write_error = f"cannot write {self._path}: {error.strerror}"
            return False
        self.write_error = None
        self._index_digests(digests)
        return True

    def had_key_when_opened(self, key: str) -> bool:
        digest = _compute_digest(key)
        index = _get_bucket_index(digest)
        is_forgotten = bool(self._unindexed_bytes or self.loss_count)
        return is_forgotten or self._buckets[index].find(digest, 0, self._initial_sizes[index]) >= 0

    def limit_index(self) -> None:
        if self._size_bytes - self._unindexed_bytes > MAX_INDEXED_BYTES:
            self._buckets = _create_buckets()
            self._unindexed_bytes = self._size_bytes

    def _has_digest(self, digest: bytes) -> bool:
        return digest in self._buckets[_get_bucket_index(digest)]

    def _compute_checksum(self, digests: bytes) -> int:
        return zlib.crc32(digests, zlib.crc32(self._path.name.encode()))

    def _encode_header(self, appended: bytes = b"") -> bytes:
        return _HEADER.pack(_MARKER, self._size_bytes + len(appended), zlib.crc32(appended, self._checksum))

    def _index_digests(self, digests: bytes) -> None:
        for offset in range(0, len(digests), _DIGEST_BYTES):
            digest = digests[offset : offset + _DIGEST_BYTES]
            self._buckets[_get_bucket_index(digest)].extend(digest)
        self._size_bytes += len(digests)
        self._checksum = zlib.crc32(digests, self._checksum)

    def _clear_state(self) -> None:
        self._buckets, self._reading = _create_buckets(), None
        """The digests by their first bytes. A set would take ten times the memory."""
        self._initial_sizes = [0] * _BUCKET_COUNT
        self._size_bytes, self._unindexed_bytes, self._checksum = 0, 0, self._compute_checksum(b"")

    def _start_reading(self) -> None:
        with contextlib.ExitStack() as stack:
            stream = stack.enter_context(self._path.open("rb"))
            # The last process may have crashed before its sync, or after a failed one.
            durable.sync_file(stream.fileno())
            durable.sync_directory(self._path.parent)
            durable.drop_cached_pages(stream.fileno())
            marker, size_bytes, checksum = _HEADER.unpack(stream.read(_HEADER.size))
            if marker != _MARKER or _HEADER.size + size_bytes > os.fstat(stream.fileno()).st_size:
                raise CorruptDataError(f"invalid header: marker={marker!r} size_bytes={size_bytes}")
            stack.pop_all()
        read_buckets = partial(_read_buckets, stream, size_bytes, self._checksum, checksum)
        if size_bytes <= MAX_INDEXED_BYTES:
            self._add_initial_buckets(read_buckets())
        else:
            self._reading, self._unindexed_bytes = _call_on_daemon_thread(read_buckets), size_bytes
        self._size_bytes, self._checksum = size_bytes, checksum

    def _add_initial_buckets(self, buckets: list[bytearray]) -> None:
        self._initial_sizes = list(map(len, buckets))
        for bucket, appended in zip(buckets, self._buckets, strict=True):
            bucket.extend(appended)
        self._buckets, self._unindexed_bytes = buckets, 0

    def _has_current_header(self) -> bool:
        """Return False if the file was deleted or replaced, or if a failed append has changed its header."""
        try:
            with durable.open_descriptor(self._path, os.O_RDWR) as descriptor:
                return os.pread(descriptor, _HEADER.size, 0) == self._encode_header()
        except (FileNotFoundError, PermissionError):
            return False

    def _rewrite_file(self) -> None:
        digests = self._recover_digests() if self._unindexed_bytes else b"".join(self._buckets)
        checksum = self._compute_checksum(digests)
        durable.write_atomically(self._path, _HEADER.pack(_MARKER, len(digests), checksum) + digests)
        self._checksum = checksum

    def _recover_digests(self) -> bytes:
        """Return the digests of the file, whatever its header says. If they are damaged, empty the log."""
        try:
            digests = self._path.read_bytes()[_HEADER.size : _HEADER.size + self._size_bytes]
        except FileNotFoundError:
            digests = b""
        if (len(digests), self._compute_checksum(digests)) == (self._size_bytes, self._checksum):
            return digests
        logger.error("discarding a log that was deleted or replaced: path=%s", self._path)
        self.loss_count += 1
        self._clear_state()
        return b""

    def _append_digests(self, digests: bytes) -> None:
        offset = _HEADER.size + self._size_bytes
        if self.write_error:  # A rewrite may have failed after its rename.
            durable.sync_directory(self._path.parent)
        with durable.open_descriptor(self._path, os.O_RDWR) as descriptor:
            if hasattr(os, "posix_fallocate") and os.fstat(descriptor).st_size < offset + _PREALLOCATED_BYTES:
                with contextlib.suppress(OSError):
                    os.posix_fallocate(descriptor, offset, 2 * _PREALLOCATED_BYTES)
            durable.write_at_offset(descriptor, digests, offset)
            durable.sync_file(descriptor)
            durable.write_at_offset(descriptor, self._encode_header(digests), 0)
            durable.sync_file(descriptor)
