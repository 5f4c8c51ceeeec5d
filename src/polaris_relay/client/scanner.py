"""Finds the images in a camera's output directory, and decides when their files are completely written.

A file is complete when it has not changed for `settle_s`, no visible process has it open for writing, and,
if it is FITS, it ends at the end of an HDU. One that stays truncated for TRUNCATION_TIMEOUT_S is archived
under a separate image ID, so that its own ID and name stay free for a writer that resumes. The directory is
polled, because change notifications do not cover network file systems or the time when the watcher was not
running.
"""

import contextlib
import logging
import os
import random
import re
import stat
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from blake3 import blake3

from polaris_relay.client.fits_files import FITS_SUFFIX_PATTERN, is_truncated
from polaris_relay.model.errors import InvalidInputError

logger = logging.getLogger(__name__)

STRAGGLER_TIMEOUT_S = 10.0
"""Time after its last file became complete at which an image is submitted without its remaining files."""
TRUNCATION_TIMEOUT_S = 120.0
"""Time without a change after which a closed, truncated FITS file is submitted with _TRUNCATED_ID_SUFFIX.

It exceeds the time for which NFS hides another host's writes by default: 30 s of write-back delay plus 60 s
of attribute caching.
"""
_TRUNCATED_ID_SUFFIX = "+truncated"
_RESCAN_INTERVAL_S = 120.0
"""Upper bound on the time until a file that was rewritten in place in a saved subdirectory is noticed."""
_TEMPORARY_NAME_PATTERN = re.compile(r"^\.|(\.(tmp|temp|part|partial|filepart|lock)|~)$", re.IGNORECASE)
_MAX_IMAGE_ID_LENGTH = 120
"""Leaves room for the watcher's "+N" suffix."""


class WatchOptions(msgspec.Struct, frozen=True):
    settle_s: float = 2.0
    file_count: int = 1
    """An image with fewer files waits for STRAGGLER_TIMEOUT_S."""
    image_id_pattern: str = ".+"
    """Its first match in a subdirectory's name, or in a file's name without the suffix, is the image ID."""
    resubmit: bool = False


class WatchedFile(msgspec.Struct):
    path: Path
    image_id: str
    fingerprint: bytes
    """Digest of the path, size and modification time. A changed file is a new WatchedFile."""
    readout_time: float
    """When it appeared, or its modification time if it was there before the first scan."""
    change_time: float
    """Monotonic, like `completion_time`."""
    completion_time: float | None = None
    is_truncated: bool = False
    is_taken: bool = False
    is_saved: bool = False

    def has_changed(self) -> bool:
        return _compute_fingerprint(str(self.path), self.path.stat()) != self.fingerprint


class ReadyImage(msgspec.Struct):
    image_id: str
    complete_files: list[WatchedFile]
    incomplete_files: list[WatchedFile]

    @property
    def readout_time(self) -> float:
        return min(file.readout_time for file in self.complete_files)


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


def _compute_fingerprint(path: str, metadata: os.stat_result) -> bytes:
    return blake3(os.fsencode(f"{path}/{metadata.st_size}/{metadata.st_mtime_ns}")).digest(16)


def _list_entries(directory: str | Path) -> Iterator[tuple[str, os.stat_result]]:
    with os.scandir(directory) as entries:
        for entry in entries:
            if not _TEMPORARY_NAME_PATTERN.search(entry.name):
                with contextlib.suppress(FileNotFoundError):
                    yield entry.path, entry.stat()


def _walk_files(path: str, metadata: os.stat_result) -> Iterator[tuple[str, os.stat_result]]:
    if stat.S_ISDIR(metadata.st_mode):
        for child in _list_entries(path):
            yield from _walk_files(*child)
    elif stat.S_ISREG(metadata.st_mode):
        yield path, metadata


class DirectoryScanner:
    def __init__(self, directory: Path, options: WatchOptions, is_saved: Callable[[bytes], bool]) -> None:
        self._directory = directory.resolve()
        self._options = options
        self._is_saved = is_saved
        try:
            self._image_id_pattern = re.compile(options.image_id_pattern)
        except re.error as error:
            raise InvalidInputError(
                f"invalid image ID pattern {options.image_id_pattern!r}: {error}"
            ) from error
        self._files: dict[bytes, WatchedFile] = {}
        """The unsaved files, by fingerprint."""
        self._rescan_times: dict[tuple[str, int, int], float] = {}
        """By path, size and modification time, for each top-level entry whose files are all saved."""
        self._is_first_scan = True

    def find_ready_images(self, now: float) -> list[ReadyImage]:
        """Return the images to submit, newest first. The caller sets `is_taken` on the files it submits."""
        self._refresh_files(now)
        self._mark_complete_files(now)
        images: dict[str, ReadyImage] = {}
        for file in self._files.values():
            if not file.is_taken:
                image = images.setdefault(file.image_id, ReadyImage(file.image_id, [], []))
                (image.incomplete_files if file.completion_time is None else image.complete_files).append(
                    file
                )
        ready_images = [image for image in images.values() if self._is_ready(image, now)]
        return sorted(ready_images, key=lambda image: image.readout_time, reverse=True)

    def _is_ready(self, image: ReadyImage, now: float) -> bool:
        if not image.complete_files:
            return False
        if not image.incomplete_files and len(image.complete_files) >= self._options.file_count:
            return True
        return now > max(file.completion_time or 0.0 for file in image.complete_files) + STRAGGLER_TIMEOUT_S

    def _refresh_files(self, now: float) -> None:
        files: dict[bytes, WatchedFile] = {}
        rescan_times = {}
        for path, metadata in _list_entries(self._directory):
            version = (path, metadata.st_size, metadata.st_mtime_ns)
            if self._rescan_times.get(version, now) > now:
                rescan_times[version] = self._rescan_times[version]
                continue
            try:
                unsaved_files = {
                    file.fingerprint: file for file in self._list_unsaved_files(path, metadata, now)
                }
            except OSError as error:
                logger.warning("cannot scan %s: %s", path, error.strerror)
                unsaved_files = {}
            files |= unsaved_files
            # Timestamps are coarse, so a recently modified directory can change again with the same time.
            if not unsaved_files and abs(time.time() - metadata.st_mtime) > STRAGGLER_TIMEOUT_S:
                rescan_times[version] = now + _RESCAN_INTERVAL_S * random.uniform(0.5, 1.0)
        self._files, self._rescan_times, self._is_first_scan = files, rescan_times, False

    def _list_unsaved_files(
        self, root: str, root_metadata: os.stat_result, now: float
    ) -> Iterator[WatchedFile]:
        image_id = self._derive_image_id(Path(root), stat.S_ISDIR(root_metadata.st_mode))
        for path, metadata in _walk_files(root, root_metadata):
            fingerprint = _compute_fingerprint(path, metadata)
            if fingerprint in self._files and not self._files[fingerprint].is_saved:
                yield self._files[fingerprint]
            elif not self._is_saved(fingerprint):
                readout_time = min(metadata.st_mtime, time.time()) if self._is_first_scan else time.time()
                yield WatchedFile(Path(path), image_id, fingerprint, readout_time, now)

    def _derive_image_id(self, path: Path, is_directory: bool) -> str:
        name = path.name if is_directory else Path(FITS_SUFFIX_PATTERN.sub(".fits", path.name)).stem
        name = FITS_SUFFIX_PATTERN.sub("", name)  # The sidecar NAME.fits.json belongs to NAME.fits.
        match = self._image_id_pattern.search(name)
        image_id = re.sub(r"[^A-Za-z0-9._+-]", "_", match[0] if match and match[0] else name)
        return (image_id if image_id[:1].isalnum() else f"image{image_id}")[:_MAX_IMAGE_ID_LENGTH]

    def _mark_complete_files(self, now: float) -> None:
        settle_s = self._options.settle_s
        candidates = [
            file
            for file in self._files.values()
            if file.completion_time is None
            and now - file.change_time >= (TRUNCATION_TIMEOUT_S if file.is_truncated else settle_s)
        ]
        open_paths = list_paths_open_for_writing() if candidates else set()
        for file in candidates:
            if os.path.realpath(file.path) not in open_paths:
                _check_closed_file(file, now)


def _check_closed_file(file: WatchedFile, now: float) -> None:
    has_timed_out = now - file.change_time >= TRUNCATION_TIMEOUT_S
    # An unreadable file counts as complete, so that its submission reports the error.
    with contextlib.suppress(OSError):
        # Some writers never pad the last block.
        file.is_truncated = is_truncated(file.path, requires_padding=not has_timed_out)
    truncated_id = file.image_id[: _MAX_IMAGE_ID_LENGTH - len(_TRUNCATED_ID_SUFFIX)] + _TRUNCATED_ID_SUFFIX
    if not file.is_truncated:
        file.completion_time = now
    elif has_timed_out:
        file.image_id, file.completion_time = truncated_id, now
    else:
        message = "%s is a truncated FITS file; after %g s without a change it is archived as image %s"
        logger.warning(
            message, file.path, TRUNCATION_TIMEOUT_S, truncated_id, extra={"image_id": file.image_id}
        )
