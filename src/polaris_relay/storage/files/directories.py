"""Moves files into directories, and makes the new names durable with the fewest syncs.

Invariants:
- A name is durable once its directory is synced, and each ancestor's name has been synced in its parent.
- Existence proves nothing, because the creator may have died before its sync. A directory counts as durable
  only after this process has synced its parent while the directory held a locked file.
"""

import contextlib
import os
import threading
from collections.abc import Iterable
from pathlib import Path

from polaris_relay.runtime import durable

_MAX_KNOWN_DIRECTORIES = 16_384
"""Enough for the 4,096 shards and many objects between two resets."""


def _get_parent(path: str) -> str:
    return path.rpartition("/")[0]


class DirectoryTree:
    """Thread-safe. Paths are strings below `root`, and the caller holds the lock of each file."""

    def __init__(self, root: Path) -> None:
        self._root = str(root)
        self._durable_directories: set[str] = set()
        self._mutex = threading.Lock()
        """Keeps a directory from being removed between its creation and a move into it."""

    def move_file(self, source: str, destination: str) -> None:
        """Rename `source`, and create the missing directories. Nothing is durable before `sync_names`."""
        if (directory := _get_parent(destination)) in self._durable_directories:
            with contextlib.suppress(FileNotFoundError):  # The directory has been removed.
                os.rename(source, destination)
                return
        with self._mutex:
            self._create_directory(directory)
            os.rename(source, destination)

    def sync_names(self, paths: Iterable[str]) -> None:
        directories = set(map(_get_parent, paths))
        new_directories = set()
        for directory in directories:
            while directory != self._root and directory not in self._durable_directories:
                new_directories.add(directory)
                directory = _get_parent(directory)
        for directory in sorted(directories.union(map(_get_parent, new_directories)), reverse=True):
            durable.sync_directory(directory)
        if len(self._durable_directories) >= _MAX_KNOWN_DIRECTORIES:
            self._durable_directories.clear()
        self._durable_directories |= new_directories

    def remove_if_empty(self, directory: str) -> None:
        with self._mutex, contextlib.suppress(OSError):
            os.rmdir(directory)
            self._durable_directories.discard(directory)

    def _create_directory(self, directory: str) -> None:
        self._durable_directories.discard(directory)
        try:
            os.mkdir(directory)
        except FileExistsError:
            pass
        except FileNotFoundError:
            if (parent := _get_parent(directory)) == self._root:
                raise
            self._create_directory(parent)
            os.mkdir(directory)
