"""Keeps the bytes and the deletion time of files available after their deletion."""

import contextlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from polaris_relay.storage.files.layout import list_directory

CTIME_RESOLUTION_S = 0.01
"""The longest tick of Linux. The ctime of an inode can be this much earlier than its change."""

Snapshot = dict[str, tuple[int, os.stat_result]]
"""An open descriptor of each file, and its status after the last file was opened, by path."""


@contextlib.contextmanager
def open_snapshot(directories: Iterable[Path]) -> Iterator[Snapshot]:
    """Yield the files that were in `directories` at one instant. Reads no content."""
    descriptors: dict[str, int] = {}
    try:
        for path in (
            f"{directory}/{name}" for directory in directories for name in list_directory(directory)
        ):
            with contextlib.suppress(FileNotFoundError):
                descriptors[path] = os.open(path, os.O_RDONLY)
        yield {
            path: (descriptor, status)
            for path, descriptor in descriptors.items()
            if (status := os.fstat(descriptor)).st_nlink and os.path.exists(path)
        }
    finally:
        for descriptor in descriptors.values():
            os.close(descriptor)


def read_surviving_file(snapshot: Snapshot, until_time: float, path: Path) -> bytes | None:
    """Return None if `path` is not in `snapshot`, or was written, renamed, or deleted before `until_time`."""
    if str(path) not in snapshot:
        return None
    descriptor, initial = snapshot[str(path)]
    is_present = path.exists()  # Before the fstat, so that a concurrent deletion is not taken for a rename.
    status = os.fstat(descriptor)
    if (status.st_size, status.st_mtime_ns) != (initial.st_size, initial.st_mtime_ns):
        return None
    has_survived = is_present if status.st_nlink else status.st_ctime + CTIME_RESOLUTION_S >= until_time
    return os.pread(descriptor, status.st_size, 0) if has_survived else None
