"""The partial files on a relay's disk: creation, recovery on first use, and garbage collection."""

import contextlib
import os
import threading
import time

from polaris_relay.model.identifiers import FileKey
from polaris_relay.runtime.durable import (
    TEMPORARY_SUFFIX,
    sync_directory,
)
from polaris_relay.storage.files.chunk_cache import ChunkCache
from polaris_relay.storage.files.layout import StoreLayout, create_file, format_partial_name
from polaris_relay.storage.files.locks import FileLocks
from polaris_relay.storage.files.partial_file import PartialFile

IDLE_TIMEOUT_S = 600.0
"""A partial file unused for this long leaves memory. Its blocks are recovered from disk on the next use."""


class PartialStore:
    """A method that takes a file requires that file's lock."""

    def __init__(self, layout: StoreLayout, locks: FileLocks, reorder_cache: ChunkCache) -> None:
        self.total_bytes = 0
        """The final size of the files in progress."""
        self._total_mutex = threading.Lock()
        self._layout = layout
        self._locks = locks
        self._reorder_cache = reorder_cache
        self._partials: dict[FileKey, PartialFile] = {}
        for path in layout.partial_directory.glob(f"*{TEMPORARY_SUFFIX}"):
            path.unlink()
        self._unloaded_names = {path.name for path in layout.partial_directory.glob("*")}
        """The partial files that may be on disk without being in `_partials`."""

    def may_exist(self, file: FileKey) -> bool:
        """Return False if `file` has no partial file. It needs no lock and no system call."""
        return file in self._partials or (
            bool(self._unloaded_names) and format_partial_name(file) in self._unloaded_names
        )

    def get_loaded(self, file: FileKey) -> PartialFile | None:
        return self._partials.get(file)

    def find_partial(self, file: FileKey) -> PartialFile | None:
        partial = self._partials.get(file)
        path = partial.path if partial else self._layout.get_partial_path(file)
        if not path.exists():
            self.unload_partial(file)
            return None
        if partial is None:
            partial = PartialFile(
                file, path, self._locks.get_lock(file), self._reorder_cache, is_durable=True
            )
            partial.recover_blocks()
            sync_directory(path.parent)
            self._add_partial(partial)
        return partial

    def create_partial(self, file: FileKey) -> PartialFile:
        path = self._layout.get_partial_path(file)
        os.close(create_file(path))
        sync_directory(self._layout.partial_directory)
        return self._add_partial(
            PartialFile(file, path, self._locks.get_lock(file), self._reorder_cache, is_durable=True)
        )

    def _add_partial(self, partial: PartialFile) -> PartialFile:
        self._partials[partial.file] = partial
        self._unloaded_names.discard(partial.path.name)
        with self._total_mutex:
            self.total_bytes += partial.file.size
        return partial

    def unload_partial(self, file: FileKey) -> None:
        if partial := self._partials.pop(file, None):
            partial.is_closed = True
            self._reorder_cache.remove_keys([partial])
            with self._total_mutex:
                self.total_bytes -= file.size

    def delete_partial(self, file: FileKey) -> None:
        self.unload_partial(file)
        self._layout.get_partial_path(file).unlink(missing_ok=True)

    def collect_abandoned(self, retention_s: float) -> None:
        """Unload idle files, and delete the unloaded ones that were last written over `retention_s` ago.

        No receipt counts a partial file, so its sender still holds the complete one.
        """
        for partial in self._partials.copy().values():
            with partial.lock:
                if not partial.is_closed and time.monotonic() - partial.last_use_time > IDLE_TIMEOUT_S:
                    self._unloaded_names.add(partial.path.name)
                    self.unload_partial(partial.file)
        loaded_paths = {partial.path for partial in self._partials.copy().values()}
        for path in self._layout.partial_directory.glob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path not in loaded_paths and time.time() - path.stat().st_mtime > retention_s:
                    path.unlink()
                    self._unloaded_names.discard(path.name)
