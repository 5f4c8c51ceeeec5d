"""The complete files of a relay: installation, look-up, adoption, verification and removal.

Invariants:
- A file gets its final name only after its content is synced and has matched the file digest.
- An existing path is never overwritten, and a copy that fails its digest is quarantined, not deleted.
- Only the file digest can condemn a file. Block digests of complete files are not stored on disk: they
  are cached in memory, or recomputed in the same pass that checks the file digest.
"""

import contextlib
import errno
import logging
import os
import threading
from collections import OrderedDict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.model import durable
from polaris_relay.model.identifiers import FileKey
from polaris_relay.storage.files.counters import StoreCounters
from polaris_relay.storage.files.digests import FileDigests, hash_file
from polaris_relay.storage.files.file_index import FileIndex
from polaris_relay.storage.files.layout import StoreLayout

logger = logging.getLogger(__name__)

_DIGEST_CACHE_BYTES = 32 * 1024**2
_DIGEST_CACHE_ENTRY_BYTES = 600
"""Approximate memory of one cache entry, without its digests."""
_DIGEST_CACHE_FILES = 2048
"""Limits the cache for small files, whose digests are cheap to compute again."""
_MAX_KNOWN_DIRECTORIES = 256


class StagedFile(NamedTuple):
    file: FileKey
    source: Path
    block_digests: bytes
    is_alternate: bool = False
    """Whether other bytes occupy the primary path."""


class _BlockDigestCache:
    def __init__(self) -> None:
        self._entries: OrderedDict[FileKey, bytes] = OrderedDict()
        self._size = 0
        self._mutex = threading.Lock()

    def get_digests(self, file: FileKey) -> bytes | None:
        return self._entries.get(file)

    def put_digests(self, file: FileKey, block_digests: bytes) -> None:
        with self._mutex:
            if file not in self._entries:
                self._size += len(block_digests) + _DIGEST_CACHE_ENTRY_BYTES
            self._entries[file] = block_digests
            while self._size > _DIGEST_CACHE_BYTES or len(self._entries) > _DIGEST_CACHE_FILES:
                self._size -= len(self._entries.popitem(last=False)[1]) + _DIGEST_CACHE_ENTRY_BYTES


class CompleteFiles:
    """Every method requires the lock of its file, and may raise OSError."""

    def __init__(self, layout: StoreLayout, index: FileIndex, counters: StoreCounters) -> None:
        self._layout = layout
        self._index = index
        self._counters = counters
        self._digest_cache = _BlockDigestCache()
        self._synced_directories: set[Path] = set()
        self._directory_mutex = threading.Lock()

    def find_path(self, file: FileKey) -> Path | None:
        """Return the path that holds `file`. An unindexed or modified file is read first."""
        for is_alternate in (False, True):
            path = self._layout.get_file_path(file, is_alternate)
            if self._identify_content(path, file, is_alternate) == file:
                return path
        return None

    def find_primary_content(self, file: FileKey) -> FileKey | None:
        """Return the file at the primary path of `file`, whose digest may differ."""
        return self._identify_content(self._layout.get_file_path(file), file, False)

    def get_indexed_path(self, file: FileKey) -> Path | None:
        """Return where the index lists `file`, whatever that path now holds."""
        for is_alternate in (False, True):
            entry = self._index.get_entry(file, is_alternate)
            if entry and entry.digest == file.digest:
                return self._layout.get_file_path(file, is_alternate)
        return None

    def get_block_digests(self, file: FileKey, path: Path) -> bytes | None:
        """Return None if the file had to be read for them, and was corrupt."""
        return self._digest_cache.get_digests(file) or self._check_content(file, path, from_device=False)

    def verify_file(self, file: FileKey, path: Path) -> bool:
        return self._check_content(file, path, from_device=True) is not None

    def install_file(self, file: FileKey, source: Path, block_digests: bytes) -> None:
        """Give the synced, verified content at `source` its final name. `file` must not be held yet."""
        is_alternate = self.find_primary_content(file) is not None
        self.install_files([StagedFile(file, source, block_digests, is_alternate)])

    def install_files(self, staged_files: Sequence[StagedFile]) -> None:
        """Like `install_file`, with one sync of each directory."""
        paths: list[Path] = []
        try:
            for file, source, _, is_alternate in staged_files:
                path = self._layout.get_file_path(file, is_alternate)
                self._move_file(source, path)
                paths.append(path)
            for directory in set(map(os.path.dirname, paths)):
                durable.sync_directory(Path(directory))
        except OSError:
            # The names may not be on the device, and a later sync would not say so.
            for path in paths:
                path.unlink(missing_ok=True)
            raise
        for (file, _, block_digests, is_alternate), path in zip(staged_files, paths, strict=True):
            self._index.add_entry(file, is_alternate, path.stat().st_mtime_ns)
            self._digest_cache.put_digests(file, block_digests)
            self._counters.increment("stored_files")

    def claim_primary_path(self, file: FileKey) -> None:
        """Move `file` from its alternate path to its primary path, and any bytes there to their alternate."""
        if content := self.find_primary_content(file):
            self._relocate_file(content, to_alternate=True)
        self._relocate_file(file, to_alternate=False)

    def delete_file(self, file: FileKey) -> None:
        while path := self.find_path(file):
            self._index.remove_entry(file, self._is_alternate(file, path))
            path.unlink()
            self._counters.increment("deleted_files")
            with self._directory_mutex, contextlib.suppress(OSError):
                path.parent.rmdir()
                self._synced_directories.discard(path.parent)

    def _is_alternate(self, file: FileKey, path: Path) -> bool:
        return path != self._layout.get_file_path(file)

    def _identify_content(self, path: Path, file: FileKey, is_alternate: bool) -> FileKey | None:
        """Return what `path` holds, after reconciling the index with it."""
        entry = self._index.get_entry(file, is_alternate)
        try:
            status = path.stat()
        except FileNotFoundError:
            if entry:
                logger.error(
                    "stored file is missing: %s", path, extra={"image_id": file.object_key.object_id}
                )
                self._index.remove_entry(file, is_alternate)
                self._counters.increment("lost_files")
            return None
        indexed = entry.get_file(file.object_key) if entry else None
        if entry and (entry.size, entry.mtime_ns) == (status.st_size, status.st_mtime_ns):
            return indexed
        self._sync_existing_file(path)
        actual = self._hash_file(path, from_device=True)
        content = replace(file, size=actual.size, digest=actual.digest) if actual else None
        # Unindexed bytes at a primary path may be another version of the name, so they are not condemned.
        has_expected_digest = indexed is not None or is_alternate
        if not (actual and content) or (has_expected_digest and content not in (indexed, file)):
            self._quarantine_file(file, path)
            return None
        if content != indexed:
            self._index.remove_entry(file, is_alternate)
            self._counters.increment("adopted_files")
        self._index.add_entry(content, is_alternate, status.st_mtime_ns)
        self._digest_cache.put_digests(content, actual.block_digests)
        return content

    def _sync_existing_file(self, path: Path) -> None:
        """Sync a file that a killed process or an operator may have left only in the page cache."""
        with durable.open_descriptor(path) as descriptor:
            durable.sync_file(descriptor)
        with self._directory_mutex:
            self._prepare_directory(path.parent)
        durable.sync_directory(path.parent)

    def _hash_file(self, path: Path, *, from_device: bool) -> FileDigests | None:
        """Return None for a media error. Other errors, such as EMFILE, say nothing about the file."""
        try:
            return hash_file(path, from_device=from_device)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return None

    def _check_content(self, file: FileKey, path: Path, *, from_device: bool) -> bytes | None:
        actual = self._hash_file(path, from_device=from_device)
        if actual is None or not actual.matches_file(file):
            self._quarantine_file(file, path)
            return None
        self._digest_cache.put_digests(file, actual.block_digests)
        return actual.block_digests

    def _quarantine_file(self, file: FileKey, path: Path) -> None:
        with self._index.suspend_claims([file.object_key]):
            destination = durable.quarantine_file(path, self._layout.quarantine_directory)
            self._index.remove_entry(file, self._is_alternate(file, path))
        self._counters.increment("quarantined_files")
        logger.error(
            "digest mismatch: file=%s quarantined=%s",
            *(file, destination),
            extra={"image_id": file.object_key.object_id},
        )

    def _relocate_file(self, file: FileKey, *, to_alternate: bool) -> None:
        path = self._layout.get_file_path(file, to_alternate)
        self._move_file(self._layout.get_file_path(file, not to_alternate), path)
        self._index.remove_entry(file, not to_alternate)
        durable.sync_directory(path.parent)
        self._index.add_entry(file, to_alternate, path.stat().st_mtime_ns)

    def _move_file(self, source: Path, destination: Path) -> None:
        directory = destination.parent
        with self._directory_mutex:
            self._prepare_directory(directory)
        try:
            os.rename(source, destination)
        except FileNotFoundError:  # The directory has been removed since it was synced.
            with self._directory_mutex:
                self._synced_directories.clear()
                self._prepare_directory(directory)
                os.rename(source, destination)

    def _prepare_directory(self, directory: Path) -> None:
        """Create `directory` durably. Existence is not enough: its creator may have died before the sync."""
        if directory == self._layout.root or directory in self._synced_directories:
            return
        self._prepare_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        durable.sync_directory(directory.parent)
        if len(self._synced_directories) >= _MAX_KNOWN_DIRECTORIES:
            self._synced_directories.clear()
        self._synced_directories.add(directory)
