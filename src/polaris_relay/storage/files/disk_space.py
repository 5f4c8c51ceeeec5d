"""Free space accounting and admission control of a relay."""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.storage.space import get_reserved_bytes, is_needed_for_alerts

_MAX_METADATA_BYTES = 256 * 1024**2
"""Image files leave this much of the file system, or 2% if that is less, to catalogs and batches."""


class SpaceUsage(NamedTuple):
    free_bytes: int
    capacity_bytes: int
    """Stored bytes plus free bytes: other programs' files on the file system do not count."""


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
        return self._compute_usage(self.measure_available_bytes())

    @contextmanager
    def admit_file(
        self, file: FileKey, urgency: Urgency, available_bytes: int | None = None
    ) -> Iterator[None]:
        """Count `file` against the limit while the context is active, or raise StorageFullError.

        The files of a batch may share one `available_bytes` from `measure_available_bytes`.
        """
        if available_bytes is None:
            available_bytes = self.measure_available_bytes()
        with self._mutex:
            free_bytes, capacity_bytes = self._compute_usage(available_bytes)
            reserved_bytes = 0 if is_needed_for_alerts(urgency) else get_reserved_bytes(capacity_bytes)
            if file.size > free_bytes - reserved_bytes:
                raise StorageFullError(
                    f"no space for {file}: size={file.size} free_bytes={free_bytes} "
                    f"reserved_bytes={reserved_bytes}"
                )
            self._admitted_bytes += file.size
        try:
            yield
        finally:
            with self._mutex:
                self._admitted_bytes -= file.size

    def measure_available_bytes(self) -> int:
        """Return the file system's space for image files, whatever `limit_bytes` is."""
        try:
            status = os.statvfs(self._directory)
        except OSError:
            return 0
        metadata_bytes = min(status.f_blocks * status.f_frsize // 50, _MAX_METADATA_BYTES)
        return max(status.f_bavail * status.f_frsize - metadata_bytes, 0)

    def _compute_usage(self, available_bytes: int) -> SpaceUsage:
        used_bytes = self.used_bytes
        capacity_bytes = used_bytes + available_bytes
        if self._limit_bytes is not None:
            capacity_bytes = min(capacity_bytes, self._limit_bytes)
        return SpaceUsage(max(capacity_bytes - used_bytes, 0), capacity_bytes)
