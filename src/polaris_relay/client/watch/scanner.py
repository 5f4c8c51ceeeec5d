"""Finds the unsaved files in a camera's output directory, and decides when each is completely written.

A file is complete when it has not changed for `settle_s`, no visible process has it open for writing, and,
if it is FITS, it ends at the end of an HDU. The directory is polled, because change notifications do not
cover network file systems or the time when the watcher was not running.
"""

import contextlib
import enum
import fcntl
import logging
import os
import random
import re
import signal
import stat
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from blake3 import blake3

from polaris_relay.fits.files import is_truncated
from polaris_relay.runtime.durable import open_descriptor

logger = logging.getLogger(__name__)

TRUNCATION_TIMEOUT_S = 120.0
"""Time without a change after which a closed, truncated FITS file is submitted as it is.

It exceeds the time for which NFS hides another host's writes by default: 30 s of write-back delay plus 60 s
of attribute caching.
"""
_RESCAN_INTERVAL_S = 120.0
"""Upper bound on the time until a file that was rewritten in place in a saved directory is noticed."""
_TIMESTAMP_RESOLUTION_S = 10.0
"""A directory that was modified more recently can change again without getting another timestamp."""
_TEMPORARY_NAME_PATTERN = re.compile(r"^\.|(\.(tmp|temp|part|partial|filepart|lock)|~)$", re.IGNORECASE)


class FileState(enum.Enum):
    WRITING = enum.auto()
    CLOSED_EARLY = enum.auto()
    """A FITS file that ends inside an HDU, and whose writer may still resume."""
    TRUNCATED = enum.auto()
    """CLOSED_EARLY for TRUNCATION_TIMEOUT_S."""
    COMPLETE = enum.auto()


class WatchedFile(msgspec.Struct, eq=False):
    path: Path
    fingerprint: bytes
    """Digest of the path, size and modification time. A changed file is a new WatchedFile."""
    readout_time: float
    """When it appeared, or its modification time if it was there before the first scan."""
    change_monotonic: float
    state: FileState = FileState.WRITING

    @property
    def is_final(self) -> bool:
        return self.state in (FileState.TRUNCATED, FileState.COMPLETE)


class _Directory(msgspec.Struct):
    """The listing of a directory whose files are all saved."""

    modification_time_ns: int
    rescan_monotonic: float
    subdirectories: list[str]


def list_paths_open_for_writing() -> set[str]:
    """Return what /proc shows: every process for root, else this user's. Empty on other systems."""
    paths = set()
    for process_directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError), os.scandir(process_directory / "fd") as links:
            for link in links:
                # The mode of the link itself is the access mode of the descriptor (proc_pid_fd(5)).
                with contextlib.suppress(OSError):
                    if link.stat(follow_symlinks=False).st_mode & stat.S_IWUSR:
                        paths.add(os.readlink(link))
    return paths


def _may_be_open_for_writing(path: Path) -> bool:
    """Linux grants the owner a read lease only without a writer. That takes no search of every process."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError), open_descriptor(path, os.O_RDONLY | os.O_NONBLOCK) as descriptor:
            fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)  # SIGIO would end this process.
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            return False
    return True


def compute_fingerprint(path: str, metadata: os.stat_result) -> bytes:
    return blake3(os.fsencode(f"{path}/{metadata.st_size}/{metadata.st_mtime_ns}")).digest(16)


class DirectoryScanner:
    def __init__(self, directory: Path, settle_s: float, is_saved: Callable[[bytes], bool]) -> None:
        """`directory` is an absolute path without symbolic links."""
        self._directory = directory
        self._settle_s = settle_s
        self._is_saved = is_saved
        self._files: dict[bytes, WatchedFile] = {}
        self._saved_directories: dict[str, _Directory] = {}
        self._errors: dict[str, str | None] = {}
        self._last_scan_time: float | None = None
        """The Unix time at which the last complete scan started."""

    def list_unsaved_files(self, now: float) -> list[WatchedFile]:
        """Return each file that `is_saved` does not know. One in an unreadable directory is left out."""
        known_directories, known_errors = self._saved_directories, self._errors
        self._saved_directories, self._errors, start_time = {}, {}, time.time()
        files = list(self._walk_directory(str(self._directory), frozenset(), known_directories, now))
        for path in self._errors.keys() - known_errors.keys():
            logger.warning("cannot scan %s: %s; retrying", path, self._errors[path])
        if str(self._directory) not in self._errors:
            self._files, self._last_scan_time = {file.fingerprint: file for file in files}, start_time
        self._update_states(files, now)
        return files

    def _walk_directory(
        self, path: str, ancestors: frozenset[tuple[int, int]], known: dict[str, _Directory], now: float
    ) -> Iterator[WatchedFile]:
        try:
            metadata = os.stat(path)
            if (inode := (metadata.st_dev, metadata.st_ino)) in ancestors:
                return
            listing, files = known.get(path), list[WatchedFile]()
            is_current = listing and listing.modification_time_ns == metadata.st_mtime_ns
            if not (listing and is_current and now < listing.rescan_monotonic):
                files, subdirectories = self._list_directory(path, now)
                rescan_monotonic = now + _RESCAN_INTERVAL_S * random.uniform(0.5, 1.0)
                listing = _Directory(metadata.st_mtime_ns, rescan_monotonic, subdirectories)
        except OSError as error:
            self._errors[path] = error.strerror
            return
        if not files and abs(time.time() - metadata.st_mtime) > _TIMESTAMP_RESOLUTION_S:
            self._saved_directories[path] = listing
        yield from files
        for subdirectory in listing.subdirectories:
            yield from self._walk_directory(subdirectory, ancestors | {inode}, known, now)

    def _list_directory(self, path: str, now: float) -> tuple[list[WatchedFile], list[str]]:
        """Return the unsaved files and the subdirectories."""
        files, subdirectories = [], []
        with os.scandir(path) as entries:
            for entry in entries:
                if _TEMPORARY_NAME_PATTERN.search(entry.name) or self._is_internal_link(entry):
                    continue
                try:
                    metadata = entry.stat()
                except OSError as error:
                    self._errors[entry.path] = error.strerror
                    continue
                if stat.S_ISDIR(metadata.st_mode):
                    subdirectories.append(entry.path)
                elif stat.S_ISREG(metadata.st_mode):
                    fingerprint = compute_fingerprint(entry.path, metadata)
                    if not self._is_saved(fingerprint):
                        file = WatchedFile(
                            Path(entry.path), fingerprint, self._estimate_readout(metadata), now
                        )
                        files.append(self._files.get(fingerprint, file))
        return files, subdirectories

    def _estimate_readout(self, metadata: os.stat_result) -> float:
        """The file appeared after the last scan, whatever the clock of a file server says."""
        if self._last_scan_time is None:
            return min(metadata.st_mtime, time.time())
        return min(max(metadata.st_ctime, self._last_scan_time), time.time())

    def _is_internal_link(self, entry: os.DirEntry[str]) -> bool:
        """Whether `entry` is a symbolic link to something that the scan finds under its own name."""
        if not entry.is_symlink():
            return False
        target = Path(os.path.realpath(entry.path))
        return target.is_relative_to(self._directory) and not any(
            map(_TEMPORARY_NAME_PATTERN.search, target.relative_to(self._directory).parts)
        )

    def _update_states(self, files: list[WatchedFile], now: float) -> None:
        timeouts_s = {FileState.WRITING: self._settle_s, FileState.CLOSED_EARLY: TRUNCATION_TIMEOUT_S}
        candidates = [
            file
            for file in files
            if not file.is_final and now - file.change_monotonic >= timeouts_s[file.state]
        ]
        open_paths = (
            list_paths_open_for_writing()
            if any(_may_be_open_for_writing(file.path) for file in candidates)
            else set()
        )
        for file in candidates:
            if os.path.realpath(file.path) not in open_paths:
                file.state = _check_closed_file(file.path, now - file.change_monotonic)


def _check_closed_file(path: Path, unchanged_s: float) -> FileState:
    has_timed_out = unchanged_s >= TRUNCATION_TIMEOUT_S
    try:
        # Some writers never pad the last block.
        if not is_truncated(path, requires_padding=not has_timed_out):
            return FileState.COMPLETE
    except OSError:
        return FileState.COMPLETE  # The next reader reports the error.
    if has_timed_out:
        return FileState.TRUNCATED
    message = "%s is a truncated FITS file; it is archived as it is after %g s without a change"
    logger.warning(message, path, TRUNCATION_TIMEOUT_S)
    return FileState.CLOSED_EARLY
