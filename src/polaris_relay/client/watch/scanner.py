"""Finds the unsaved files in a camera's output directory.

The directory is polled, because change notifications do not cover network file systems or the time when the
watcher was not running.
"""

import math
import os
import random
import re
import stat
import time
from collections.abc import Callable, Collection
from pathlib import Path, PurePath

import msgspec
from blake3 import blake3

from polaris_relay.fits.files import FITS_SUFFIX_PATTERN

FINGERPRINT_PREFIX_BYTES = 16
"""The part of a fingerprint that covers the path, size and modification time. Release 0.5 had no other."""
_UNCACHED_FILE_COUNT = 2000
"""With up to this many files, each scan reads the metadata of all."""
_RESCANNED_FILES_PER_S = 20_000
"""The rate above that count. Only a file's own metadata shows that it was overwritten in place."""
_MAX_RESCANNED_FILES_PER_SCAN = 10_000
"""Without this limit, a slow scan would make more directories due for the next one."""
_TIMESTAMP_RESOLUTION_S = 10.0
"""A directory that was modified more recently can change again without getting another timestamp."""
_MAX_WRITE_PAUSE_S = 10.0
"""After a longer one, an incomplete file may have been created when the shutter opened."""
_TEMPORARY_NAME_PATTERN = re.compile(
    r"^\.|^lost\+found$|(\.(tmp|temp|part|partial|filepart|lock)|~)$", re.IGNORECASE
)


class WatchedFile(msgspec.Struct, eq=False):
    """One state of a path. A changed file is a new WatchedFile."""

    path: Path
    relative_path: PurePath
    fingerprint: bytes
    """See `compute_fingerprint`."""
    readout_time: float
    """When it appeared, or its modification time if it was there before the first scan."""
    change_monotonic: float
    size: int
    modification_time_ns: int
    sample: bytes = b""
    """Set by `completion.read_sample`, like `has_holes`."""
    has_holes: bool = False
    resembles_saved_file: bool = False
    """Whether a saved file had the same `sample`, as after a move or a change of metadata."""
    is_truncated: bool = False
    """Set by `completion.find_delay` when it stops waiting for the rest of the file."""
    is_preallocated: bool = False
    """The same, for a file with holes or trailing zeros."""
    delay_reason: str | None = None
    """Why the last attempt did not inspect the file."""
    retry_monotonic: float = -math.inf

    def predates(self, unix_time: float) -> bool:
        return self.modification_time_ns < unix_time * 1e9


class _Directory(msgspec.Struct):
    """The last listing of a directory."""

    change_time_ns: int
    scan_time: float
    """The Unix time at which the listing started."""
    rescan_monotonic: float | None = None
    """None if the next scan lists the directory again."""
    unsaved_files: dict[bytes, WatchedFile] = {}
    saved_fingerprints: set[bytes] = set()
    subdirectories: list[str] = []

    @property
    def file_count(self) -> int:
        return len(self.unsaved_files) + len(self.saved_fingerprints)


def compute_fingerprint(path: str, metadata: os.stat_result) -> bytes:
    """Cover the path, size, modification time and change time. A writer can restore all but the last."""
    text = os.fsencode(f"{path}/{metadata.st_size}/{metadata.st_mtime_ns}")
    return blake3(text).digest(FINGERPRINT_PREFIX_BYTES) + (metadata.st_ctime_ns % 2**64).to_bytes(8)


def is_unchanged(file: WatchedFile) -> bool:
    """Returns False for a file that is absent or unreachable."""
    try:
        return compute_fingerprint(str(file.path), os.stat(file.path)) == file.fingerprint
    except OSError:
        return False


class DirectoryScanner:
    def __init__(
        self, directory: Path, settle_s: float, find_saved: Callable[[Collection[bytes]], set[bytes]]
    ) -> None:
        """`directory` is an absolute path without symbolic links. `find_saved` filters fingerprints."""
        self._directory = directory
        self._settle_s = settle_s
        self._find_saved = find_saved
        self._listings: dict[str, _Directory] = {}
        self._file_count = 0
        self.errors: dict[str, str | None] = {}
        """By path, why the last scan could not read it."""
        self._last_scan_time: float | None = None
        """The Unix time at which the last complete scan started."""

    def list_unsaved_files(self, now: float) -> list[WatchedFile]:
        """Return each file that `find_saved` did not know when its directory was last listed.

        One in an unreadable directory is left out.
        """
        self.errors, listings, start_time = {}, dict[str, _Directory](), time.time()
        self._expire_listings(now)
        self._walk_directory(str(self._directory), frozenset(), listings, now)
        if str(self._directory) not in self.errors:
            self._listings, self._last_scan_time = listings, start_time
            self._file_count = sum(listing.file_count for listing in listings.values())
        return [file for listing in listings.values() for file in listing.unsaved_files.values()]

    def _expire_listings(self, now: float) -> None:
        file_count = 0
        for listing in sorted(self._listings.values(), key=lambda listing: listing.rescan_monotonic or 0.0):
            is_due = listing.rescan_monotonic is not None and listing.rescan_monotonic <= now
            if is_due and file_count < _MAX_RESCANNED_FILES_PER_SCAN:
                listing.rescan_monotonic = None
                file_count += listing.file_count

    def _walk_directory(
        self, path: str, ancestors: frozenset[tuple[int, int]], listings: dict[str, _Directory], now: float
    ) -> None:
        try:
            metadata = os.stat(path)
            if (inode := (metadata.st_dev, metadata.st_ino)) in ancestors:
                return
            listing = self._listings.get(path)
            is_current = listing and listing.change_time_ns == metadata.st_ctime_ns
            if not (listing and is_current and listing.rescan_monotonic is not None):
                listing = self._list_directory(path, metadata, now)
        except OSError as error:
            self.errors[path] = error.strerror
            return
        listings[path] = listing
        for subdirectory in listing.subdirectories:
            self._walk_directory(subdirectory, ancestors | {inode}, listings, now)

    def _list_directory(self, path: str, directory_metadata: os.stat_result, now: float) -> _Directory:
        earlier = self._listings.get(path) or _Directory(0, self._last_scan_time or 0.0)
        listing = _Directory(directory_metadata.st_ctime_ns, time.time())
        change_time, files = directory_metadata.st_ctime, dict[bytes, tuple[str, os.stat_result]]()
        with os.scandir(path) as entries:
            for entry in entries:
                if _TEMPORARY_NAME_PATTERN.search(entry.name) or self._is_internal_link(entry):
                    continue
                try:
                    if entry.is_dir():
                        listing.subdirectories.append(entry.path)
                        continue
                    metadata = entry.stat()
                except FileNotFoundError:
                    continue
                except OSError as error:
                    self.errors[entry.path] = error.strerror
                    continue
                if stat.S_ISREG(metadata.st_mode):
                    files[compute_fingerprint(entry.path, metadata)] = entry.path, metadata
                    change_time = max(change_time, metadata.st_ctime)
        listing.saved_fingerprints = earlier.saved_fingerprints.intersection(files)
        listing.saved_fingerprints |= self._find_saved(files.keys() - listing.saved_fingerprints)
        previous_states = {str(file.path): file for file in earlier.unsaved_files.values()}
        for fingerprint, (file_path, metadata) in files.items():
            if fingerprint not in listing.saved_fingerprints:
                listing.unsaved_files[fingerprint] = earlier.unsaved_files.get(fingerprint) or WatchedFile(
                    *(
                        Path(file_path),
                        PurePath(file_path[len(str(self._directory)) :].lstrip("/")),
                        fingerprint,
                    ),
                    _get_write_start_time(previous_states.get(file_path), metadata, now)
                    or self._estimate_readout(metadata, earlier),
                    *(now, metadata.st_size, metadata.st_mtime_ns),
                )
        if abs(listing.scan_time - change_time) > _TIMESTAMP_RESOLUTION_S + self._settle_s:
            # A small directory beside large ones gets an equal share of the rate, and so a short interval.
            file_count = min(self._file_count, listing.file_count * len(self._listings))
            interval_s = (file_count - _UNCACHED_FILE_COUNT) / _RESCANNED_FILES_PER_S
            if interval_s > 0:
                listing.rescan_monotonic = now + interval_s * random.uniform(0.5, 1.0)
        return listing

    def _estimate_readout(self, metadata: os.stat_result, earlier: _Directory) -> float:
        """The file appeared after the `earlier` listing, whatever the clock of a file server says."""
        if self._last_scan_time is None:
            return min(max(metadata.st_mtime, 0.0), time.time())
        return min(max(metadata.st_ctime, earlier.scan_time), time.time())

    def _is_internal_link(self, entry: os.DirEntry[str]) -> bool:
        """Whether `entry` is a symbolic link to something that the scan finds under its own name."""
        if not entry.is_symlink():
            return False
        target = Path(os.path.realpath(entry.path))
        return target.is_relative_to(self._directory) and not any(
            map(_TEMPORARY_NAME_PATTERN.search, target.relative_to(self._directory).parts)
        )


def _get_write_start_time(earlier: WatchedFile | None, metadata: os.stat_result, now: float) -> float | None:
    """Return the `readout_time` of the path's `earlier` state, if the file has grown continuously since."""
    if earlier is None or not FITS_SUFFIX_PATTERN.search(earlier.path.name):
        return None
    is_incomplete = not earlier.sample or earlier.delay_reason is not None
    is_continued = earlier.size <= metadata.st_size and now - earlier.change_monotonic <= _MAX_WRITE_PAUSE_S
    return earlier.readout_time if is_incomplete and is_continued else None
