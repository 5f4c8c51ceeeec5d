"""The complete files of a relay: installation, look-up, adoption, verification and removal.

Invariants:
- A file gets its final name only after its content is synced and has matched the file digest.
- An existing path is never overwritten, and a copy that fails its digest is quarantined, not deleted.
- A file whose read has failed counts as held again only after a read that matches its digest.
- Only the file digest can prove a file corrupt. Block digests of complete files are not stored on disk: they
  are cached in memory, or recomputed in the same pass that checks the file digest.
"""

import contextlib
import errno
import logging
import os
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.runtime import durable
from polaris_relay.storage.files.counters import StoreCounters
from polaris_relay.storage.files.digests import FileDigests, hash_file
from polaris_relay.storage.files.directories import DirectoryTree
from polaris_relay.storage.files.file_index import FileIndex
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.storage.files.unindexed_files import UnindexedFiles

logger = logging.getLogger(__name__)

_DIGEST_CACHE_BYTES = 32 * 1024**2
_MIN_DIGEST_CACHE_ENTRY_BYTES = 16 * 1024
"""Limits the cache to 2,048 files. The digests of small files are cheap to compute again."""
_MTIME_INCREMENT_NS = 2 * 10**9
"""The coarsest timestamp resolution of a file system."""


class VerifiedFile(NamedTuple):
    file: FileKey
    source: str
    """The path of synced content that has the digest of `file`."""
    block_digests: bytes


def _is_absent(path: str) -> bool:
    try:
        os.stat(path)
    except FileNotFoundError:
        return True
    return False


class CompleteFiles:
    """Every method requires the lock of its file, and may raise OSError."""

    def __init__(
        self, layout: StoreLayout, index: FileIndex, unindexed: UnindexedFiles, counters: StoreCounters
    ) -> None:
        self._layout = layout
        self._index = index
        self._unindexed = unindexed
        self._counters = counters
        self._digest_cache = FIFOCache[FileKey, bytes](
            _DIGEST_CACHE_BYTES, lambda digests: max(len(digests), _MIN_DIGEST_CACHE_ENTRY_BYTES)
        )
        self._digest_cache_mutex = threading.Lock()
        self._directories = DirectoryTree(layout.root)

    @contextlib.contextmanager
    def invalidate_on_error(self, file: FileKey) -> Iterator[None]:
        """End the claims on `file` if reading it, or moving it to the quarantine, raises OSError."""
        try:
            yield
        except OSError:
            for entry in self._index.invalidate_file(file):
                # If the catalog is unwritable, a restart loads `entry` again, so its mtime must not match.
                with contextlib.suppress(OSError):
                    path = self._layout.get_file_path(file, entry.is_alternate)
                    os.utime(path, ns=(entry.mtime_ns, entry.mtime_ns + _MTIME_INCREMENT_NS))
            raise

    def find_path(self, file: FileKey) -> Path | None:
        """Return the path that holds `file`. An unindexed or modified file is read first."""
        with self.invalidate_on_error(file):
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
        with self._digest_cache_mutex:
            block_digests = self._digest_cache.get(file)
        return block_digests or self._check_content(file, path, from_device=False)

    def verify_file(self, file: FileKey, path: Path) -> bool:
        return self._check_content(file, path, from_device=True) is not None

    def install_files(self, verified_files: Sequence[VerifiedFile]) -> list[VerifiedFile]:
        """Give each file its final name, with one sync of each directory. Returns the new ones."""
        moves: dict[FileKey, tuple[VerifiedFile, str, bool]] = {}
        primary_paths: set[str] = set()
        indexed_files = self._index.find_indexed_names([item.file for item in verified_files])
        try:
            for item in verified_files:
                file, is_alternate = item.file, False
                path = primary_path = f"{self._layout.format_object_directory(file.object_key)}/{file.name}"
                is_name_moved = path in primary_paths
                if is_name_moved or file in indexed_files or not _is_absent(path):
                    is_alternate = is_name_moved or self.find_primary_content(file) is not None
                    if file in moves or self._is_held(file, skips_primary=is_name_moved):
                        continue
                    path = str(self._layout.get_file_path(file, is_alternate))
                self._directories.move_file(item.source, path)
                moves[file] = item, path, is_alternate
                primary_paths.add(primary_path)
            self._directories.sync_names(path for _, path, _ in moves.values())
        except (OSError, RetryableError):
            # The names may not be on the device, and a later sync would not say so.
            for _, path, _ in moves.values():
                Path(path).unlink(missing_ok=True)
            raise
        self._index.add_entries(
            [
                (item.file, is_alternate, os.stat(path).st_mtime_ns)
                for item, path, is_alternate in moves.values()
            ]
        )
        for item, _, _ in moves.values():
            if item.file.size > BLOCK_BYTES:  # A smaller file is hashed whenever it is read.
                self._cache_digests(item.file, item.block_digests)
        self._counters.increment("stored_files", len(moves))
        return [item for item, _, _ in moves.values()]

    def claim_primary_path(self, file: FileKey) -> None:
        """Move `file` from its alternate path to its primary path, and any bytes there to their alternate."""
        self.clear_primary_path(file)
        self._relocate_file(file, to_alternate=False)

    def clear_primary_path(self, file: FileKey) -> None:
        """Move any bytes at the primary path of `file` to their alternate path."""
        if content := self.find_primary_content(file):
            self._relocate_file(content, to_alternate=True)

    def delete_file(self, file: FileKey) -> None:
        while path := self.find_path(file):
            self._index.remove_entry(file, self._is_alternate(file, path))
            path.unlink()
            self._counters.increment("deleted_files")
            self._directories.remove_if_empty(str(path.parent))

    def _is_held(self, file: FileKey, *, skips_primary: bool) -> bool:
        """With `skips_primary`, the primary path has another file of the batch, which is not indexed yet."""
        if skips_primary:
            return self._identify_content(self._layout.get_file_path(file, True), file, True) == file
        return self.find_path(file) is not None

    def _cache_digests(self, file: FileKey, block_digests: bytes) -> None:
        with self._digest_cache_mutex:
            self._digest_cache[file] = block_digests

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
                self._index.remove_entry(file, is_alternate, is_lost=True)
                self._counters.increment("lost_files")
            return None
        indexed = entry.get_file(file.object_key) if entry else None
        if entry and (entry.size, entry.mtime_ns) == (status.st_size, status.st_mtime_ns):
            return indexed
        self._sync_existing_file(path)
        actual = self._hash_file(path, from_device=True)
        content = replace(file, size=actual.size, digest=actual.digest) if actual else None
        # Unindexed bytes at a primary path may be another version of the name, so they are not quarantined.
        has_expected_digest = indexed is not None or is_alternate
        if not (actual and content) or (has_expected_digest and content not in (indexed, file)):
            self._quarantine_file(file, path)
            return None
        if content != indexed:
            self._index.remove_entry(file, is_alternate)
            self._counters.increment("adopted_files")
        self._index.add_entries([(content, is_alternate, status.st_mtime_ns)])
        if entry is None:
            self._unindexed.record_adoption(content)
        self._cache_digests(content, actual.block_digests)
        return content

    def _sync_existing_file(self, path: Path) -> None:
        """Sync a file that a killed process or an operator may have left only in the page cache."""
        with durable.open_descriptor(path) as descriptor:
            durable.sync_file(descriptor)
        self._directories.sync_names([str(path)])

    def _hash_file(self, path: Path, *, from_device: bool) -> FileDigests | None:
        """Return None for a media error. Other errors, such as EMFILE, say nothing about the file."""
        try:
            return hash_file(path, from_device=from_device)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return None

    def _check_content(self, file: FileKey, path: Path, *, from_device: bool) -> bytes | None:
        with self.invalidate_on_error(file):
            actual = self._hash_file(path, from_device=from_device)
            if actual is None or not actual.matches_file(file):
                self._quarantine_file(file, path)
                return None
        self._cache_digests(file, actual.block_digests)
        return actual.block_digests

    def _quarantine_file(self, file: FileKey, path: Path) -> None:
        with self._index.suspend_claims([file.object_key]):
            destination = durable.quarantine_file(path, self._layout.quarantine_directory)
            self._index.remove_entry(file, self._is_alternate(file, path), is_lost=True)
        self._counters.increment("quarantined_files")
        logger.error(
            "digest mismatch: file=%s quarantined=%s",
            *(file, destination),
            extra={"image_id": file.object_key.object_id},
        )

    def _relocate_file(self, file: FileKey, *, to_alternate: bool) -> None:
        path = self._layout.get_file_path(file, to_alternate)
        self._directories.move_file(str(self._layout.get_file_path(file, not to_alternate)), str(path))
        self._index.remove_entry(file, not to_alternate)
        self._directories.sync_names([str(path)])
        self._index.add_entries([(file, to_alternate, path.stat().st_mtime_ns)])
