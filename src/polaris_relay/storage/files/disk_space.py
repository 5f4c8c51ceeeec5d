"""Free space accounting and admission control of a relay."""

import os
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.storage.space import get_reserved_bytes, is_needed_for_alerts

_MAX_METADATA_BYTES = 256 * 1024**2
"""Image files leave this much of the file system, or 2% if that is less, to catalogs and batches."""
_MAX_METADATA_INODES = 4096


class SpaceUsage(NamedTuple):
    free_bytes: int
    capacity_bytes: int
    """Stored bytes plus free bytes: other programs' files on the file system do not count."""


class FileSystemSpace(NamedTuple):
    """What a file system has left for image files."""

    available_bytes: int
    free_inode_fraction: float
    """A relay counts at most this fraction of its disk as free, so every limit applies to inodes too."""


def measure_file_system(directory: Path) -> FileSystemSpace:
    status = os.statvfs(directory)
    metadata_bytes = min(status.f_blocks * status.f_frsize // 50, _MAX_METADATA_BYTES)
    free_inode_count = max(status.f_favail - min(status.f_files // 50, _MAX_METADATA_INODES), 0)
    return FileSystemSpace(
        max(status.f_bavail * status.f_frsize - metadata_bytes, 0),
        free_inode_count / status.f_files if status.f_files else 1.0,  # Btrfs has no inode table.
    )


class DiskSpace:
    def __init__(self, directory: Path, limit_bytes: int | None, get_used_bytes: Callable[[], int]) -> None:
        self._directory = directory
        self._limit_bytes = limit_bytes
        self._get_used_bytes = get_used_bytes
        self._admitted_bytes = 0
        self._mutex = threading.Lock()

    @property
    def used_bytes(self) -> int:
        return self._get_used_bytes() + self._admitted_bytes

    def measure_usage(self) -> SpaceUsage:
        return self._compute_usage(self.measure_file_system())

    @contextmanager
    def admit_file(self, file: FileKey, urgency: Urgency) -> Iterator[None]:
        """Count `file` against the limit while the context is active, or raise StorageFullError."""
        with self.admit_files([(file, urgency)]) as errors:
            if errors:
                raise errors[0]
            yield

    @contextmanager
    def admit_files(self, files: Iterable[tuple[FileKey, Urgency]]) -> Iterator[dict[int, StorageFullError]]:
        """Count the files that fit while the context is active. Yields the errors of the others, by index."""
        file_system, errors, admitted_bytes = self.measure_file_system(), {}, 0
        with self._mutex:
            free_bytes, capacity_bytes = self._compute_usage(file_system)
            bulk_reserved_bytes = get_reserved_bytes(capacity_bytes)
            for index, (file, urgency) in enumerate(files):
                reserved_bytes = 0 if is_needed_for_alerts(urgency) else bulk_reserved_bytes
                if file.size <= free_bytes - admitted_bytes - reserved_bytes:
                    admitted_bytes += file.size
                else:
                    errors[index] = StorageFullError(
                        f"no space for {file}: size={file.size} free_bytes={free_bytes - admitted_bytes} "
                        f"reserved_bytes={reserved_bytes}"
                    )
            self._admitted_bytes += admitted_bytes
        try:
            yield errors
        finally:
            with self._mutex:
                self._admitted_bytes -= admitted_bytes

    def measure_file_system(self) -> FileSystemSpace:
        try:
            return measure_file_system(self._directory)
        except OSError:
            return FileSystemSpace(0, 0.0)

    def _compute_usage(self, file_system: FileSystemSpace) -> SpaceUsage:
        used_bytes = self.used_bytes
        disk_bytes = used_bytes + file_system.available_bytes
        capacity_bytes = disk_bytes if self._limit_bytes is None else min(disk_bytes, self._limit_bytes)
        free_bytes = min(capacity_bytes - used_bytes, int(file_system.free_inode_fraction * disk_bytes))
        return SpaceUsage(max(free_bytes, 0), capacity_bytes)
