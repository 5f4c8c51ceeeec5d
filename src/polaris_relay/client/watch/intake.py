"""Turns the files of the watched directory into assignments, the newest first and a bounded amount a scan."""

import contextlib
import math
import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from polaris_relay.client.watch.assignment import Assignment, FileAssigner, assign_attachment
from polaris_relay.client.watch.backlog import BacklogIndex, get_arrival_order
from polaris_relay.client.watch.completion import find_delay, read_sample
from polaris_relay.client.watch.inspection import Inspection, WatchOptions, find_file_key, inspect_file
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.scanner import DirectoryScanner, WatchedFile, is_unchanged
from polaris_relay.client.watch.unkeyed_journal import UnkeyedHistory
from polaris_relay.client.watch.writers import find_writable_files
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.fits.exposure_key import ExposureKey
from polaris_relay.fits.files import FITS_SUFFIX_PATTERN, read_fits_header
from polaris_relay.fits.header import Header

MAX_BYTES_PER_SCAN = 512 * 1024**2
"""A new file waits for the next scan while these are hashed."""
_MAX_FILES_PER_SCAN = 512
_MAX_INDEXING_S = 5.0
"""After this time a scan leaves the remaining samples and headers to the next, so that notices continue."""
_INDEXING_BATCH_SIZE = 256
_FRESH_AGE_S = 300.0
_RECENT_FILE_COUNT = 8192
"""A file that was modified within _FRESH_AGE_S waits only until this many older files are indexed."""
_RECHECK_SHARE = 8
"""Files that resemble saved ones get this fraction of the limits, and only when no other file is ready."""
_HASH_THREAD_COUNT = 4
_MIN_THREADED_FILE_BYTES = 2 * 1024**2
"""The inspection of a smaller file mostly holds the interpreter lock, so further threads only slow it."""
_MAX_WRITER_POLL_S = 1.0
_ERROR_RETRY_S = 5.0
SIDECAR_TIMEOUT_S = 15.0
"""How long a sidecar waits for an image whose key its path may contain."""
_MAX_COPIED_BYTES = 16 * 1024**2
OPEN_FILE_REASON = "a process has it open or mapped for writing"


class PendingFile(msgspec.Struct, eq=False):
    """An inspected file that has not had its notice."""

    file: WatchedFile
    inspection: Inspection
    """Without its header and pixel sample, because a backlog can have 100,000 files."""
    inspection_monotonic: float
    assignment: Assignment
    copy_path: Path | None = None
    """Keeps the bytes of a waiting sidecar, whose path the camera may write again."""
    vanish_monotonic: float | None = None
    """Since when the scans have not found `file`."""

    @property
    def digest(self) -> bytes:
        assert self.inspection.declared.digest is not None
        return self.inspection.declared.digest

    @property
    def is_readable(self) -> bool:
        return self.vanish_monotonic is None or self.copy_path is not None


def _limit_files(files: list[WatchedFile], share: int) -> list[WatchedFile]:
    """Return the first of `files`, within 1/`share` of the limits of a scan."""
    selected, total_bytes = [], 0
    for file in files[: _MAX_FILES_PER_SCAN // share]:
        if total_bytes < MAX_BYTES_PER_SCAN // share:
            selected.append(file)
            total_bytes += file.size
    return selected


def _list_new_files(files: list[WatchedFile]) -> list[WatchedFile]:
    return [file for file in files if file.sample and not file.resembles_saved_file]


def _process_batches(
    process: Callable[[list[WatchedFile], float], None],
    files: list[WatchedFile],
    now: float,
    end_monotonic: float,
) -> bool:
    """Return whether `process` has had all of `files`. Only the first batch starts after `end_monotonic`."""
    for start in range(0, len(files), _INDEXING_BATCH_SIZE):
        if start and time.monotonic() >= end_monotonic:
            return False
        process(files[start : start + _INDEXING_BATCH_SIZE], now)
    return True


def _is_fits_file(file: WatchedFile) -> bool:
    """Only these count as delayed while they are open, because a camera keeps its logs open."""
    with contextlib.suppress(OSError):
        return bool(FITS_SUFFIX_PATTERN.search(file.path.name)) or read_fits_header(file.path) is not None
    return False


class FileIntake:
    """Its methods block, and one thread at a time may call them."""

    def __init__(
        self,
        directory: Path,
        options: WatchOptions,
        config: ClusterConfig,
        journal: WatchJournal,
        history: UnkeyedHistory | None,
        copy_directory: Path,
    ) -> None:
        self._link, self._options, self._config, self._journal = (
            Path(os.path.abspath(directory)),
            options,
            config,
            journal,
        )
        self._assigner = FileAssigner(options, config, journal, history)
        self._spool_directories = (
            [history.spool_directory] if history and history.spool_directory.is_dir() else []
        )
        self._scanners: dict[Path, DirectoryScanner] = {}
        self._backlog: BacklogIndex | None = None
        self._copy_directory = copy_directory
        self._waiting_sidecars: list[PendingFile] = []
        self.due_monotonic = math.inf
        """When the next of the last scan's unsettled files is due."""
        self.pending: dict[bytes, PendingFile] = {}
        """By fingerprint."""
        self.delayed_files: list[WatchedFile] = []
        """Those with a `delay_reason`."""

    @property
    def scan_errors(self) -> dict[str, str | None]:
        """Those of the present target, because the operator may have removed the previous one."""
        return next((scanner.errors for scanner in self._scanners.values()), {})

    def scan_directory(self, now: float) -> list[PendingFile]:
        """Return the files that have got their assignment. After an exception, a later scan returns them."""
        self.due_monotonic = math.inf
        self._update_scanners()
        unsaved = {path: scanner.list_unsaved_files(now) for path, scanner in self._scanners.items()}
        self._remove_finished_targets(unsaved)
        found = {file.fingerprint: file for files in unsaved.values() for file in files}
        for fingerprint, item in self.pending.items():
            item.vanish_monotonic = None if fingerprint in found else item.vanish_monotonic or now
        files = [file for fingerprint, file in found.items() if fingerprint not in self.pending]
        self.delayed_files = [file for file in files if file.delay_reason]
        settled_monotonic = now - self._options.settle_s
        change_times = (file.change_monotonic for file in files if file.change_monotonic > settled_monotonic)
        self.due_monotonic = min(change_times, default=math.inf) + self._options.settle_s
        due = [
            file
            for file in files
            if file.change_monotonic <= settled_monotonic and file.retry_monotonic <= now
        ]
        return self._assign_files(self._inspect_files(self._select_files(due, now), now), now)

    def is_spooled(self, file: WatchedFile) -> bool:
        """Whether `file` is a copy that a release without keys has made, and none of the camera's."""
        return file.path.parent in self._spool_directories

    def release_file(self, item: PendingFile, retry_monotonic: float) -> None:
        """End `item`. If it is not saved, a scan after `retry_monotonic` inspects it again."""
        item.file.retry_monotonic = retry_monotonic
        self.pending.pop(item.file.fingerprint, None)
        if item.copy_path:
            item.copy_path.unlink(missing_ok=True)

    def _update_scanners(self) -> None:
        """A symbolic link's earlier targets may still have unsaved files."""
        target = Path(os.path.realpath(self._link))
        if self._scanners and (target == next(iter(self._scanners)) or not os.path.isdir(target)):
            return
        targets = self._journal.record_link_target(self._link, target)
        self._scanners = {
            path: self._scanners.get(path)
            or DirectoryScanner(path, self._options.settle_s, self._journal.find_saved_fingerprints)
            for path in [*targets, *self._spool_directories]
        }

    def _remove_finished_targets(self, unsaved: dict[Path, list[WatchedFile]]) -> None:
        """The camera may still be writing to the previous target, so only older ones are removed."""
        for path in list(unsaved)[2:]:
            is_known = not self._scanners[path].errors or not os.path.lexists(path)
            if is_known and not unsaved[path] and path not in self._spool_directories:
                self._journal.remove_link_target(self._link, path)
                del self._scanners[path]

    def _delay_file(self, file: WatchedFile, reason: str | None, retry_monotonic: float) -> None:
        file.delay_reason, file.retry_monotonic = reason, retry_monotonic

    def _select_files(self, files: list[WatchedFile], now: float) -> list[WatchedFile]:
        """Return the first of `files` without a writer, within the limits of one scan.

        Any file may be another's original. So return only fresh files and their originals until each file
        is sampled and, in a backlog, indexed.
        """
        end_monotonic, fresh_time = time.monotonic() + _MAX_INDEXING_S, time.time() - _FRESH_AGE_S
        files = sorted(files, key=get_arrival_order, reverse=True)
        fresh = {file for file in files if not file.predates(fresh_time)}
        if fresh and len(recent := files[: len(fresh) + _RECENT_FILE_COUNT]) < len(files):
            if (backlog := self._index_backlog(recent, now, end_monotonic)) is None:
                return []
            # The other files advance by one batch, so that a stream of fresh ones cannot starve them.
            if any(file in backlog for file in fresh) and not self._index_backlog(files, now, -math.inf):
                ordered = backlog.order_files(_list_new_files(files))
                count = max((index + 1 for index, file in enumerate(ordered) if file in fresh), default=0)
                return self._remove_open_files(_limit_files(ordered[:count], 1), now)
        if not _process_batches(self._sample_files, [f for f in files if not f.sample], now, end_monotonic):
            return []
        new_files = _list_new_files(files)
        if len(_limit_files(new_files, 1)) == len(new_files):
            self.close_backlog()
            rechecked = _limit_files([file for file in files if file.sample], _RECHECK_SHARE)
            return self._remove_open_files(sorted(new_files, key=get_arrival_order) or rechecked, now)
        if (backlog := self._index_backlog(new_files, now, end_monotonic)) is None:
            return []
        return self._remove_open_files(_limit_files(backlog.order_files(new_files), 1), now)

    def _index_backlog(
        self, files: list[WatchedFile], now: float, end_monotonic: float
    ) -> BacklogIndex | None:
        """Return the index if it has all the new ones of `files` that can be read."""
        if not _process_batches(self._sample_files, [f for f in files if not f.sample], now, end_monotonic):
            return None
        backlog = self._backlog = self._backlog or BacklogIndex(self._find_key)
        unindexed = [file for file in _list_new_files(files) if file not in backlog]
        is_complete = _process_batches(partial(self._index_files, backlog), unindexed, now, end_monotonic)
        return backlog if is_complete else None

    def _sample_files(self, files: list[WatchedFile], now: float) -> None:
        for file in self._remove_open_files(files, now):
            try:
                read_sample(file)
            except OSError as error:
                self._delay_file(file, f"it cannot be read: {error.strerror}", now + _ERROR_RETRY_S)
        saved_samples = self._journal.find_saved_samples({file.sample for file in files})
        for file in files:
            file.resembles_saved_file = file.sample in saved_samples

    def _index_files(self, backlog: BacklogIndex, files: list[WatchedFile], now: float) -> None:
        for file in files:
            try:
                backlog.add_file(file)
            except Exception as error:  # Whatever one file contains, the others are submitted.
                self._delay_file(file, f"it cannot be read: {error}", now + _ERROR_RETRY_S)

    def _find_key(self, file: WatchedFile, header: Header) -> ExposureKey | None:
        return find_file_key(file.relative_path, header, self._options, self._config)

    def close_backlog(self) -> None:
        if self._backlog:
            self._backlog.close()
        self._backlog = None

    def _remove_open_files(self, files: list[WatchedFile], now: float) -> list[WatchedFile]:
        open_paths = find_writable_files(file.path for file in files)
        for file in (file for file in files if file.path in open_paths):
            file.sample = b""  # A store through a mapping need not change the fingerprint.
            poll_s = min((now - file.change_monotonic) / 10, _MAX_WRITER_POLL_S)
            self._delay_file(file, OPEN_FILE_REASON if _is_fits_file(file) else None, now + poll_s)
        return [file for file in files if file.path not in open_paths]

    def _inspect_files(self, files: list[WatchedFile], now: float) -> dict[WatchedFile, Inspection]:
        def inspect_complete_file(file: WatchedFile) -> Inspection | None:
            try:
                if delay := find_delay(
                    file, now - file.change_monotonic, is_renamed=not self._options.settle_s
                ):
                    self._delay_file(file, delay.reason, file.change_monotonic + delay.timeout_s)
                    return None
                inspection, file.delay_reason = inspect_file(file, self._options, self._config), None
            except Exception as error:  # Whatever one file contains, the others are submitted.
                self._delay_file(file, f"it cannot be read: {error}", now + _ERROR_RETRY_S)
                return None
            return inspection if is_unchanged(file) else None

        # A listing can be older than the notice of one of its files.
        saved_fingerprints = self._journal.find_saved_fingerprints([file.fingerprint for file in files])
        for file in (file for file in files if file.fingerprint in saved_fingerprints):
            file.retry_monotonic = math.inf
        files = [file for file in files if file.fingerprint not in saved_fingerprints]
        is_threaded = any(file.size >= _MIN_THREADED_FILE_BYTES for file in files)
        with ThreadPoolExecutor(_HASH_THREAD_COUNT) as executor:
            results = zip(
                files, (executor.map if is_threaded else map)(inspect_complete_file, files), strict=True
            )
            return {file: inspection for file, inspection in results if inspection}

    def _assign_files(self, inspections: dict[WatchedFile, Inspection], now: float) -> list[PendingFile]:
        assigner, sidecars = self._assigner, list(self._waiting_sidecars)
        inspections = assigner.first_programs.restore_programs(inspections)
        ready, waiting = list[PendingFile](), list[PendingFile]()
        science = {
            file: inspection for file, inspection in inspections.items() if inspection.declared.is_image
        }
        assignments = assigner.assign_science_files(science) if science else {}
        for file, inspection in inspections.items():
            default = assignments.get(file) or assign_attachment(file, inspection)
            earlier = assigner.find_earlier_assignment(file, inspection, default)
            (ready if earlier or file in science else sidecars).append(
                PendingFile(
                    file, replace(inspection, header=None, pixel_sample=None), now, earlier or default
                )
            )
        with self._journal.group_writes():
            joined = {
                item: assigner.assign_sidecar(item.file, item.inspection)
                for item in sidecars
                if science or item.file in inspections
            }
        for item in sidecars:
            if assignment := joined.get(item):
                item.assignment = assignment
                ready.append(item)
            else:
                (waiting if self._can_wait(item, now) else ready).append(item)
        self._waiting_sidecars = waiting
        self.pending |= {item.file.fingerprint: item for item in (*ready, *waiting)}
        return ready

    def _can_wait(self, sidecar: PendingFile, now: float) -> bool:
        has_key = self._assigner.find_stated_key(sidecar.file, sidecar.inspection) is not None
        timeout_s = (
            self._config.settings.seal_timeout_s if has_key and self._options.settle_s else SIDECAR_TIMEOUT_S
        )
        is_due = now - sidecar.inspection_monotonic >= timeout_s or sidecar.vanish_monotonic is not None
        return not is_due and (sidecar.copy_path is not None or self._copy_file(sidecar))

    def _copy_file(self, item: PendingFile) -> bool:
        """Return whether the sidecar can wait without the risk that its bytes are lost."""
        path = self._copy_directory / item.file.fingerprint.hex()
        with contextlib.suppress(OSError):
            if (
                item.file.size <= _MAX_COPIED_BYTES
                and shutil.copyfile(item.file.path, path)
                and is_unchanged(item.file)
            ):
                item.copy_path = path
        return item.copy_path is not None
