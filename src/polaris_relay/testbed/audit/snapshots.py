"""Keeps the bytes and the deletion time of files available after their deletion."""

import contextlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from polaris_relay.storage.files.layout import list_directory

CTIME_RESOLUTION_S = 0.01
"""The longest tick of Linux. The ctime of an inode can be this much earlier than its change."""

Snapshot = dict[str, int]
"""An open descriptor of each file, by path."""


@contextlib.contextmanager
def open_snapshot(directories: Iterable[Path]) -> Iterator[Snapshot]:
    """Open every file in `directories`, which need not exist. Reads no content."""
    snapshot: Snapshot = {}
    try:
        for path in (
            f"{directory}/{name}" for directory in directories for name in list_directory(directory)
        ):
            with contextlib.suppress(FileNotFoundError):
                snapshot[path] = os.open(path, os.O_RDONLY)
        yield snapshot
    finally:
        for descriptor in snapshot.values():
            os.close(descriptor)


def read_surviving_file(snapshot: Snapshot, until_time: float, path: Path) -> bytes | None:
    """Return None if `snapshot` lacks `path`, or the file was renamed, or deleted before `until_time`."""
    if (descriptor := snapshot.get(str(path))) is None:
        return None
    is_present = path.exists()  # Before the fstat, so that a concurrent deletion is not taken for a rename.
    status = os.fstat(descriptor)
    has_survived = is_present if status.st_nlink else status.st_ctime + CTIME_RESOLUTION_S >= until_time
    return os.pread(descriptor, status.st_size, 0) if has_survived else None
