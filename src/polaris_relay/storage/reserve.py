"""A preallocated file that is deleted when the disk fills, so that small, essential writes still succeed."""

import logging
import os
from pathlib import Path

from polaris_relay.runtime.durable import create_directory

logger = logging.getLogger(__name__)

_ALLOCATION_FACTOR = 3
"""The reserve is allocated only if this many times its size is free, so it does not oscillate."""


class SpaceReserve:
    def __init__(self, directory: Path, size_bytes: int) -> None:
        self._directory = directory
        self._path = directory / "space.reserve"
        self._size_bytes = size_bytes

    def maintain(self) -> None:
        """Release the reserve below `size_bytes` of free space, and allocate it when space returns.

        Call it periodically and after a write fails. It never raises.
        """
        try:
            create_directory(self._directory)
            usage = os.statvfs(self._directory)
            free_bytes = usage.f_bavail * usage.f_frsize
            if free_bytes < self._size_bytes:
                self._path.unlink(missing_ok=True)
            elif free_bytes >= _ALLOCATION_FACTOR * self._size_bytes and not self._is_allocated():
                self._allocate_file()
        except OSError as error:
            logger.warning("cannot maintain space reserve: path=%s: %s", self._path, error)

    def _is_allocated(self) -> bool:
        return self._path.exists() and self._path.stat().st_size >= self._size_bytes

    def _allocate_file(self) -> None:
        with self._path.open("wb") as stream:
            if hasattr(os, "posix_fallocate"):
                os.posix_fallocate(stream.fileno(), 0, self._size_bytes)
            else:
                stream.write(bytes(self._size_bytes))
