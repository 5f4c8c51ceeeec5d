"""The directory in which a gateway caches sky selections, shared by its workers. Every call here blocks.

A file is a sequence of segments, each after its 8-byte length, and then a checksum of them and of its name.

Invariants:
- A file that is being written or is mapped holds a shared lock, and only unlocked files are evicted. The
  quotas therefore cover the files of open streams too.
- Files are not synced. One that fails its checksum is deleted, and its client uploads it again.
"""

import contextlib
import fcntl
import mmap
import os
import secrets
import shutil
from collections.abc import Iterable
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.durable import TEMPORARY_SUFFIX, open_descriptor
from polaris_relay.model.errors import LimitExceededError, StorageFullError
from polaris_relay.model.tokens import DEFAULT_MAX_STREAMS, TokenClaims

QUOTA_BYTES_PER_STREAM = 16 * 1024**2
MIN_CHARGED_BYTES = 256 * 1024
"""A smaller file counts as this size, which bounds the number of files."""
_MAX_DISK_SHARE = 0.1
_SWEEP_INTERVAL_BYTES = 64 * 1024**2
"""A worker checks the total of all tokens each time it has stored this much."""
_FORMAT = b"polaris-relay sky selection v1"
_LENGTH_BYTES = 8
_CHECKSUM_BYTES = 32


class PartialFile:
    """A selection whose upload is in progress."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.path = directory / f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}"
        self.size_bytes = 0
        self._checksum = blake3(_FORMAT)
        self._stream = self.path.open("xb")
        fcntl.flock(self._stream, fcntl.LOCK_SH)

    def append_segment(self, segment: bytes) -> None:
        for data in (len(segment).to_bytes(_LENGTH_BYTES), segment):
            self._checksum.update(data)
            self.size_bytes += self._stream.write(data)

    def write_checksum(self, name: str) -> None:
        self._stream.write(self._checksum.update(name.encode()).digest())
        self._stream.flush()

    def close(self) -> None:
        self.path.unlink(missing_ok=True)
        self._stream.close()


class SelectionDirectory:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._unswept_bytes = _SWEEP_INTERVAL_BYTES

    def create_file(self, claims: TokenClaims) -> PartialFile:
        return PartialFile(self._path / claims.token_id)

    def commit_file(self, claims: TokenClaims, file: PartialFile, name: str) -> None:
        """Give `file` its name, after evicting the least recently opened files that exceed a quota."""
        directory = file.path.parent
        file.write_checksum(name)
        with open_descriptor(directory) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            if (directory / name).exists():
                return
            quota_bytes = QUOTA_BYTES_PER_STREAM * max(claims.max_streams, DEFAULT_MAX_STREAMS)
            if not _evict_files(directory.iterdir(), quota_bytes):
                raise LimitExceededError(
                    f"the watch lists and regions that token {claims.token_id} has in use would exceed "
                    f"its quota of {quota_bytes >> 20} MiB"
                )
            self._unswept_bytes += max(file.size_bytes, MIN_CHARGED_BYTES)
            if self._unswept_bytes >= _SWEEP_INTERVAL_BYTES:
                capacity_bytes = int(shutil.disk_usage(self._path).total * _MAX_DISK_SHARE)
                if not _evict_files(self._path.glob("*/*"), capacity_bytes):
                    raise StorageFullError(f"watch lists and regions in use exceed {capacity_bytes=}")
                self._unswept_bytes = 0
            file.path.rename(directory / name)

    def map_segments(self, claims: TokenClaims, name: str) -> list[memoryview] | None:
        """Return the segments of a file, or None if it is absent or corrupt. They keep it locked."""
        path = self._path / claims.token_id / name
        try:
            with open_descriptor(path) as descriptor:
                fcntl.flock(descriptor, fcntl.LOCK_SH)
                os.utime(path)
                is_empty = os.fstat(descriptor).st_size == 0
                data = memoryview(b"" if is_empty else mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ))
        except FileNotFoundError:
            return None
        data, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
        if blake3(_FORMAT).update(data).update(name.encode()).digest() != checksum:
            path.unlink(missing_ok=True)
            return None
        segments = []
        while data:
            stop = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES])
            segments.append(data[_LENGTH_BYTES:stop])
            data = data[stop:]
        return segments


def _evict_files(paths: Iterable[Path], capacity_bytes: int) -> bool:
    """Delete the oldest unlocked `paths` until the rest fit in `capacity_bytes`. Return whether they do."""
    entries = []
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            status = path.stat()
            entries.append((status.st_mtime_ns, max(status.st_size, MIN_CHARGED_BYTES), path))
    total_bytes = sum(size for _, size, _ in entries)
    for _, size, path in sorted(entries):
        if total_bytes <= capacity_bytes:
            break
        with contextlib.suppress(BlockingIOError):
            with contextlib.suppress(FileNotFoundError), open_descriptor(path) as descriptor:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                path.unlink()
            total_bytes -= size
    return total_bytes <= capacity_bytes
