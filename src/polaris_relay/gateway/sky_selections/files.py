"""The directory in which a gateway caches sky selections, shared by its workers. Every call here blocks.

A file is a sequence of segments, each after its 8-byte length, and then a checksum of them and of its name.

Invariants:
- A file that is being written or is mapped holds a shared lock, and only unlocked files are evicted. The
  quotas therefore cover the files of open streams too.
- Files are not synced. One that fails its checksum is deleted, and its client uploads it again.
"""

import contextlib
import errno
import fcntl
import mmap
import os
import secrets
import shutil
import stat
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.errors import LimitExceededError, StorageFullError
from polaris_relay.runtime.durable import TEMPORARY_SUFFIX, open_descriptor
from polaris_relay.security.tokens import DEFAULT_MAX_STREAMS, TokenClaims

QUOTA_BYTES_PER_STREAM = 16 * 1024**2
MIN_CHARGED_BYTES = 256 * 1024
"""A smaller file counts as this size, which bounds the number of files."""
_MAX_DISK_SHARE = 0.1
_SWEEP_INTERVAL_BYTES = 64 * 1024**2
"""A worker checks the total of all tokens each time it has stored this much."""
_RAM_DISK_PATH = Path("/dev/shm")
_FORMAT = b"polaris-relay sky selection v1"
_LENGTH_BYTES = 8
_CHECKSUM_BYTES = 32


class PartialSelection:
    """A selection whose upload is in progress."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.path = directory / f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}"
        self.size_bytes = 0
        self._checksum = blake3(_FORMAT)
        self._segment_sizes: list[int] = []
        self._stream = self.path.open("xb+", buffering=0)
        fcntl.flock(self._stream, fcntl.LOCK_SH)

    def append_segment(self, segment: bytes) -> None:
        """After an error, `copy_segments` still has the earlier segments."""
        self._write_bytes(data := len(segment).to_bytes(_LENGTH_BYTES) + segment)
        self._checksum.update(data)
        self.size_bytes += len(data)
        self._segment_sizes.append(len(segment))

    def copy_segments(self, destination: "PartialSelection") -> None:
        self._stream.seek(0)
        for size in self._segment_sizes:
            destination.append_segment(self._stream.read(_LENGTH_BYTES + size)[_LENGTH_BYTES:])

    def write_checksum(self, name: str) -> None:
        self._write_bytes(self._checksum.update(name.encode()).digest())

    def close(self) -> None:
        with self._stream, contextlib.suppress(OSError):
            self.path.unlink()

    def _write_bytes(self, data: bytes) -> None:
        while data:
            data = data[self._stream.write(data) :]


class SelectionDirectory:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._unswept_bytes = _SWEEP_INTERVAL_BYTES

    def create_file(self, claims: TokenClaims) -> PartialSelection:
        return PartialSelection(self._path / claims.token_id)

    def commit_file(self, claims: TokenClaims, file: PartialSelection, name: str) -> None:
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


class MemoryDirectory(SelectionDirectory):
    """A directory on the host's RAM disk, for the time in which the gateway's own disk takes no file."""

    def __init__(self, data_directory: Path) -> None:
        parent = _RAM_DISK_PATH if _RAM_DISK_PATH.is_dir() else Path(tempfile.gettempdir())
        super().__init__(parent / f"polaris-selections-{blake3(bytes(data_directory)).hexdigest(8)}")

    def create_file(self, claims: TokenClaims) -> PartialSelection:
        self._path.mkdir(0o700, exist_ok=True)
        if not self._is_private():
            raise PermissionError(errno.EACCES, "the directory is not private", str(self._path))
        return super().create_file(claims)

    def map_segments(self, claims: TokenClaims, name: str) -> list[memoryview] | None:
        return super().map_segments(claims, name) if self._is_private() else None

    def delete_files(self) -> None:
        shutil.rmtree(self._path, ignore_errors=True)

    def _is_private(self) -> bool:
        """Every user can create a name in the parent directory."""
        try:
            status = self._path.lstat()
        except FileNotFoundError:
            return False
        return (status.st_uid, status.st_mode & ~stat.S_ISGID) == (os.geteuid(), stat.S_IFDIR | 0o700)


class SelectionWriter:
    """Writes to `directory`, and continues in `fallback` after the first error there."""

    def __init__(
        self, claims: TokenClaims, directory: SelectionDirectory, fallback: SelectionDirectory
    ) -> None:
        self._claims = claims
        self._directory = directory
        self._fallback = fallback
        self._file: PartialSelection | None = None

    def append_segment(self, segment: bytes) -> None:
        self._write_file(lambda file: file.append_segment(segment))

    def commit_file(self, name: str) -> None:
        self._write_file(lambda file: self._directory.commit_file(self._claims, file, name))

    def close(self) -> None:
        if self._file is not None:
            self._file.close()

    def _write_file(self, write: Callable[[PartialSelection], None]) -> None:
        try:
            self._file = self._file or self._directory.create_file(self._claims)
            write(self._file)
        except (OSError, StorageFullError):
            if self._directory is self._fallback:
                raise
            previous_file, self._directory = self._file, self._fallback
            self._file = self._directory.create_file(self._claims)
            if previous_file is not None:
                with contextlib.closing(previous_file):
                    previous_file.copy_segments(self._file)
            write(self._file)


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
