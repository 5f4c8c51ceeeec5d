"""A durable, append-only set of strings, which keeps only their digests. A collision is a false positive.

The file is a header, with the size and the CRC-32 of the digests, followed by the digests. An append syncs
its digests before it updates the header. A torn append is therefore ignored, while truncation and corruption
are detected. Space is preallocated, so that appends continue on a full disk.

The digests are indexed in memory until the owner no longer needs the old ones.
"""

import contextlib
import logging
import os
import struct
import sys
import zlib
from array import array
from collections import deque
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol

from blake3 import blake3

from polaris_relay.model.errors import CorruptDataError
from polaris_relay.runtime import durable

logger = logging.getLogger(__name__)

_HEADER = struct.Struct("<8sQQ")
_MARKER = b"PLRSET\x00\x01"
"""Ends with the format version."""
_DIGEST_BYTES = 8
_BUCKET_COUNT = 4096
MAX_INDEXED_BYTES = 512 * 1024
_PREALLOCATED_BYTES = 256 * 1024


class DigestLog(Protocol):
    write_error: str | None
    """Why the last append failed, or None if it succeeded."""
    loss_count: int
    """How often the log has started empty again, because its file was damaged after `limit_index`."""

    def __contains__(self, key: str) -> bool: ...

    def add_keys(self, keys: Iterable[str]) -> bool:
        """Return whether all of `keys` are durable."""

    def had_key_when_opened(self, key: str) -> bool: ...

    def limit_index(self) -> None:
        """Permit the log to forget which keys its file has.

        `in` may then be False, and `had_key_when_opened` True, for any key, and a key may be stored twice.
        """


def _compute_digest(key: str) -> bytes:
    return blake3(key.encode()).digest(_DIGEST_BYTES)


def _get_bucket_index(digest: bytes) -> int:
    return int.from_bytes(digest[:2], sys.byteorder) % _BUCKET_COUNT


def _create_buckets(digests: bytes) -> list[bytearray]:
    """No Python code runs for each digest, because a start waits for millions of them."""
    view, arrays = memoryview(digests), [array("Q") for _ in range(_BUCKET_COUNT)]
    arrays_by_prefix = arrays * (2**16 // _BUCKET_COUNT)
    prefixes = view.cast("H")[:: _DIGEST_BYTES // 2]
    deque(map(array.append, map(arrays_by_prefix.__getitem__, prefixes), view.cast("Q")), maxlen=0)
    return [bytearray(arrays.pop(0)) for _ in range(_BUCKET_COUNT)]


class FileDigestLog:
    """The DigestLog at `path`. It starts empty if the file is absent, unreadable, corrupt or renamed."""

    def __init__(self, path: Path) -> None:
        self.write_error: str | None = None
        self.loss_count = 0
        self._path = path
        self._unindexed_bytes = 0
        digests = b""
        try:
            digests = self._read_digests()
        except FileNotFoundError:
            pass
        except (OSError, struct.error, CorruptDataError) as error:
            logger.error("discarding an unreadable log: path=%s: %s", path, error)
        self._buckets = _create_buckets(digests)
        """The digests by their first bytes. A set would take ten times the memory."""
        self._size_bytes, self._checksum = len(digests), self._compute_checksum(digests)
        self._initial_sizes = list(map(len, self._buckets))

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
            self._buckets = _create_buckets(b"")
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

    def _read_digests(self) -> bytes:
        with self._path.open("rb") as stream:
            # The last process may have crashed before its sync, or after a failed one.
            durable.sync_file(stream.fileno())
            durable.sync_directory(self._path.parent)
            durable.drop_cached_pages(stream.fileno())
            marker, size_bytes, checksum = _HEADER.unpack(stream.read(_HEADER.size))
            digests = stream.read()[:size_bytes]
        if (marker, size_bytes, checksum) != (_MARKER, len(digests), self._compute_checksum(digests)):
            raise CorruptDataError(f"the header does not match the digests: size_bytes={size_bytes}")
        return digests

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
        self._buckets = _create_buckets(b"")
        self._size_bytes, self._unindexed_bytes, self._checksum = 0, 0, self._compute_checksum(b"")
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
