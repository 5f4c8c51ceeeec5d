"""Reads the unsaved files of a watched directory, the newest first and a bounded amount in each scan."""

import contextlib
import heapq
import logging
import os
import re
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from polaris_relay.client.watch.exposures import find_source
from polaris_relay.client.watch.identity import (
    HeaderIdentity,
    hash_decompressed_file,
    read_header_identity,
    read_pixel_identity,
)
from polaris_relay.client.watch.journal import FitsRecord, PendingFile, PendingImage, WatchJournal
from polaris_relay.client.watch.scanner import (
    FINGERPRINT_PREFIX_BYTES,
    DirectoryScanner,
    FileState,
    WatchedFile,
    has_fingerprint,
)
from polaris_relay.fits.files import is_header_only, read_extension_headers, read_fits_header
from polaris_relay.fits.keywords import KeywordMap
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.runtime.local_files import LocalFile

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 15.0
MAX_FILES_PER_SCAN = 512
_MAX_BYTES_PER_SCAN = 1024**3
"""A new file waits for the next scan while these are hashed."""
_HASH_THREAD_COUNT = 4
_UNRECORDED_FILES_PER_SCAN = 4


class Inspection(msgspec.Struct):
    header: HeaderIdentity | None
    """None for a sidecar."""
    record: FitsRecord | None = None
    """None unless the file is a complete FITS file with data."""
    digest: bytes = b""
    """Empty unless the file is final."""
    detector_names: tuple[str | None, ...] | None = None
    """Set only for a complete FITS file without data."""
    has_processed_preview: bool = False
    """Whether a copy of this detector's file has had the alerts as an image of its own."""
    lacks_extensions: bool = False
    """Whether a complete FITS file has fewer extensions than its NEXTEND, which may also be wrong."""
    decompressed_digest: bytes = b""
    """Set only for a gzip or bzip2 FITS file that predates the journal."""

    @property
    def digests(self) -> set[bytes]:
        """The digests under which an image may have this file."""
        return {self.digest, self.decompressed_digest} - {b""}

    def describe_file(self, file: WatchedFile, name: str = "") -> PendingFile:
        path = os.fsencode(file.path)
        return PendingFile(name, path, file.fingerprint, file.size, file.modification_time_ns, self.digest)


def get_arrival_order(file: WatchedFile) -> tuple[float, int]:
    return file.readout_time, file.modification_time_ns


class FileInspector:
    def __init__(
        self,
        directory: Path,
        settle_s: float,
        id_pattern: re.Pattern[str],
        keywords: KeywordMap,
        journal: WatchJournal,
        moved_files: dict[bytes, PendingFile],
        has_copy: Callable[[bytes], bool],
    ) -> None:
        """`moved_files` receives the new location of each pending file, by its journaled fingerprint."""
        self._directory, self._settle_s, self._id_pattern = directory, settle_s, id_pattern
        self._keywords, self._journal, self._moved_files = keywords, journal, moved_files
        self._has_copy = has_copy
        self._scanner = DirectoryScanner(directory, settle_s, journal.find_saved_fingerprints)
        self._inspections: dict[tuple[WatchedFile, FileState], Inspection] = {}
        self._retry_times: dict[bytes, float] = {}
        self._unrecorded_files: list[WatchedFile] | None = None
        self._vanished_files: dict[bytes, list[PendingFile]] = {}
        """By digest, the pending files that the last scan did not find."""
        self._unread_times_ns: dict[str, int] = {}
        """By source, the latest modification time of the files that the last scan left unread."""

    def inspect_new_files(
        self, pending: Collection[PendingImage], now: float
    ) -> dict[WatchedFile, Inspection]:
        """Scan the directory. Return the files that have been read, and are neither saved nor `pending`."""
        self._record_saved_files(now)
        files = {file.fingerprint: file for file in self._scanner.list_unsaved_files(now)}
        self._report_vanished_files(files)
        self._remove_pending_files(files, pending)
        self._retry_times = {key: time for key, time in self._retry_times.items() if now < time}
        selected = self._select_newest_files(
            [file for key, file in files.items() if key not in self._retry_times], now
        )
        self._scanner.update_states(selected, now)
        return {
            file: inspection
            for file, inspection in self._inspect_files(selected, now).items()
            if not self.record_move(file, inspection, requires_same_time=True)
        }

    def restore_files(self, files: Iterable[WatchedFile]) -> None:
        self._scanner.restore_files(files)

    def postpone_files(self, files: Iterable[WatchedFile], now: float) -> None:
        """Ignore `files` for RETRY_DELAY_S, and then read them again."""
        self._retry_times |= {file.fingerprint: now + RETRY_DELAY_S for file in files}

    def has_unread_neighbor(self, file: WatchedFile, interval_s: float) -> bool:
        """Whether its source has an unread file that is at most `interval_s` older than `file`."""
        unread_time_ns = self._unread_times_ns.get(file.source)
        return unread_time_ns is not None and file.modification_time_ns - unread_time_ns <= interval_s * 1e9

    def record_move(self, file: WatchedFile, inspection: Inspection, *, requires_same_time: bool) -> bool:
        """Let `file` replace a vanished pending file with its bytes. Return whether there is one."""
        for earlier in (candidates := self._vanished_files.get(inspection.digest, [])):
            if not requires_same_time or earlier.modification_time_ns == file.modification_time_ns:
                self._moved_files[earlier.fingerprint] = inspection.describe_file(file, earlier.name)
                candidates.remove(earlier)
                return True
        return False

    def _remove_pending_files(
        self, files: dict[bytes, WatchedFile], pending: Collection[PendingImage]
    ) -> None:
        self._vanished_files, prefixes = {}, set()
        for file in (file for image in pending for file in image.files):
            fingerprint = self._moved_files.get(file.fingerprint, file).fingerprint
            if files.pop(fingerprint, None) is not None:
                continue
            if len(fingerprint) == FINGERPRINT_PREFIX_BYTES and has_fingerprint(file.path, fingerprint):
                prefixes.add(fingerprint)
            elif file.digest:
                self._vanished_files.setdefault(file.digest, []).append(file)
        for key in [key for key in files if key[:FINGERPRINT_PREFIX_BYTES] in prefixes] if prefixes else ():
            del files[key]

    def _report_vanished_files(self, files: dict[bytes, WatchedFile]) -> None:
        for (file, _), inspection in self._inspections.items():
            is_lost = file.fingerprint not in files and not self._has_copy(inspection.digest)
            if is_lost and inspection.record and not self._journal.list_versions(inspection.record):
                report_vanished_file(file.path)

    def _select_newest_files(self, files: list[WatchedFile], now: float) -> list[WatchedFile]:
        """Return the `files` that were read before, and the newest others. Record the rest as unread."""
        unread = [file for file in files if not file.is_checked]
        changing = [file for file in unread if now - file.change_monotonic < self._settle_s]
        settled = [file for file in unread if now - file.change_monotonic >= self._settle_s]
        # Only the header of a changing file is read.
        selected, total_bytes = set(heapq.nlargest(MAX_FILES_PER_SCAN, changing, get_arrival_order)), 0
        for file in heapq.nlargest(MAX_FILES_PER_SCAN, settled, get_arrival_order):
            if total_bytes < _MAX_BYTES_PER_SCAN:
                selected.add(file)
                total_bytes += file.size
        self._unread_times_ns = times_ns = dict[str, int]()
        for file in files:
            if not file.source:
                file.source = find_source(file.path.parts[len(self._directory.parts) :], self._id_pattern)
            if file.is_checked:
                selected.add(file)
            elif file not in selected and file.modification_time_ns >= times_ns.get(file.source, 0):
                times_ns[file.source] = file.modification_time_ns
        return list(selected)

    def _record_saved_files(self, now: float) -> None:
        """Hash the next files that release 0.3.0 saved, so that their later versions are recognized."""
        if self._unrecorded_files is None:
            prefixes = self._journal.list_unrecorded_prefixes()

            def find_other_files(fingerprints: Collection[bytes]) -> set[bytes]:
                return {key for key in fingerprints if key[:FINGERPRINT_PREFIX_BYTES] not in prefixes}

            scanner = DirectoryScanner(self._directory, 0.0, find_other_files)
            files = scanner.list_unsaved_files(now) if prefixes else []
            self._unrecorded_files = sorted(files, key=get_arrival_order)
        for file in self._unrecorded_files[-_UNRECORDED_FILES_PER_SCAN:]:
            self._scanner.update_states([file], now + self._settle_s + 1)
            with contextlib.suppress(OSError, InvalidInputError):
                if record := self._inspect_file(file).record:
                    self._journal.add_saved_aliases([], [msgspec.structs.replace(record, has_digest=False)])
        del self._unrecorded_files[-_UNRECORDED_FILES_PER_SCAN:]

    def _inspect_files(self, files: list[WatchedFile], now: float) -> dict[WatchedFile, Inspection]:
        known = self._inspections
        new_files = {file for file in files if (file, file.state) not in known}
        saved_fingerprints = self._journal.find_saved_fingerprints([file.fingerprint for file in new_files])
        saved_files = {file for file in new_files if file.fingerprint in saved_fingerprints}
        self.postpone_files(saved_files, now)  # They were saved after their directory was listed.
        with ThreadPoolExecutor(_HASH_THREAD_COUNT) as executor:
            futures = {file: executor.submit(self._inspect_file, file) for file in new_files - saved_files}
        for file, future in futures.items():
            if file.is_final and not has_fingerprint(file.path, file.fingerprint):
                report_vanished_file(file.path)
                self.postpone_files([file], now)
            elif error := future.exception():
                logger.error("cannot inspect %s: %s; retrying in %g s", file.path, error, RETRY_DELAY_S)
                self.postpone_files([file], now)
            else:
                known[file, file.state] = future.result()
        self._inspections = {key: known[key] for file in files if (key := (file, file.state)) in known}
        return {file: inspection for (file, _), inspection in self._inspections.items()}

    def _inspect_file(self, file: WatchedFile) -> Inspection:
        header = read_header_identity(file.path, self._keywords)
        digest = LocalFile(file.path).compute_digest() if file.is_final else b""
        if header is None or file.state is not FileState.COMPLETE:
            return Inspection(header, None, digest)
        if is_header_only(file.path):
            return Inspection(None, None, digest, header.detector_names)
        pixels = read_pixel_identity(file.path, needs_samples=not header.has_time_of_day)
        record = FitsRecord(file.fingerprint, os.fsencode(file.path), header, pixels, has_digest=True)
        inspection = Inspection(header, record, digest, lacks_extensions=_lacks_extensions(file.path))
        if file.readout_time < self._journal.start_time:
            inspection.decompressed_digest = hash_decompressed_file(file.path)
        return inspection


def _lacks_extensions(path: Path) -> bool:
    announced_count = header.get_number("NEXTEND") if (header := read_fits_header(path)) else None
    return announced_count is not None and announced_count > sum(1 for _ in read_extension_headers(path))


def report_vanished_file(path: Path) -> None:
    logger.error("%s changed or vanished before it was archived; that version is lost unless it moved", path)
