"""Copies of the exposures that wait for a missing file, because the camera may reuse their paths meanwhile.

Invariants:
- An exposure waits as one snapshot, so no file of the next exposure can replace one of its files.
- A snapshot is in the journal, so a restart continues its wait. Its copies are durable before that.
- A copy is deleted once the summit holds its image.
"""

import contextlib
import logging
import os
import shutil
import time
from collections.abc import Collection
from pathlib import Path

import msgspec

from polaris_relay.client.watch.exposures import get_stem
from polaris_relay.client.watch.identity import HeaderIdentity
from polaris_relay.client.watch.inspector import Inspection, report_vanished_file
from polaris_relay.client.watch.journal import FitsRecord, PendingFile, WatchJournal
from polaris_relay.client.watch.scanner import (
    FINGERPRINT_PREFIX_BYTES,
    FileState,
    WatchedFile,
    has_fingerprint,
)
from polaris_relay.model.errors import PolarisError
from polaris_relay.runtime.durable import create_directory, open_descriptor, sync_directory, sync_file

logger = logging.getLogger(__name__)

_MIN_FREE_BYTES = 256 * 1024**2
"""Copies leave this much space for the journal."""
_VERSION_TIMEOUT_S = 2.0
"""The time, beyond `settle_s`, in which a scan must find a later version of a vanished file."""


def get_spool_directory(journal_path: Path) -> Path:
    """Return the directory in which each copy is named by its hexadecimal digest."""
    return journal_path.with_suffix(".spool")


class ExposureSnapshot(msgspec.Struct, eq=False):
    """The complete files of a waiting exposure."""

    source: str
    files: dict[WatchedFile, Inspection]
    timeout_monotonic: float
    """When the exposure stops waiting for its missing files."""
    loss_times: dict[WatchedFile, float] = {}
    """The monotonic time since which each file has been absent."""
    due_monotonic: float | None = None
    """When to submit the copies. None while the directory has a version of every file."""

    @property
    def images(self) -> set[WatchedFile]:
        return {file for file, inspection in self.files.items() if inspection.header}


class _SpooledFile(msgspec.Struct):
    file: PendingFile
    readout_time: float
    inspection: Inspection
    write_start_time: float | None = None

    def restore_file(self, now: float) -> WatchedFile:
        file = self.file
        return WatchedFile(
            *(file.local_path, file.fingerprint, self.readout_time, now, FileState.COMPLETE),
            *(file.size, file.modification_time_ns),
            is_checked=True,
            write_start_time=self.write_start_time,
        )


class _JournaledSnapshot(msgspec.Struct):
    source: bytes
    files: list[_SpooledFile]


def _encode_snapshot(snapshot: ExposureSnapshot) -> bytes:
    files = [
        _SpooledFile(item.describe_file(file), file.readout_time, item, file.write_start_time)
        for file, item in snapshot.files.items()
    ]
    return msgspec.msgpack.encode(_JournaledSnapshot(os.fsencode(snapshot.source), files))


class ExposureSpool:
    def __init__(self, journal: WatchJournal, watched_directory: Path, settle_s: float) -> None:
        self._journal, self._watched_directory = journal, watched_directory
        self._directory = get_spool_directory(journal.path)
        self._version_timeout_s = settle_s + _VERSION_TIMEOUT_S
        self._names: set[str] = set()
        self._retained_digests: list[bytes] = []
        """Those in the snapshots of other watched directories."""
        self._journaled_files: list[set[WatchedFile]] | None = None
        """The files of each snapshot in the journal. None if they are unknown."""
        self.snapshots: list[ExposureSnapshot] = []

    def restore_snapshots(self, exposure_timeout_s: float, now: float) -> list[WatchedFile]:
        """Read the journaled snapshots, and return their files. Requires the journal's lock."""
        self._names = {path.name for path in self._directory.glob("*")}
        for directory, encoded in self._journal.list_snapshots():
            journaled = msgspec.msgpack.decode(encoded, type=_JournaledSnapshot)
            if directory != self._watched_directory:
                self._retained_digests += [item.file.digest for item in journaled.files]
                continue
            files = {
                item.restore_file(now): item.inspection
                for item in journaled.files
                if not self._journal.has_record(item.file.fingerprint)  # A crash can follow `add_image`.
            }
            age_s = time.time() - min(
                item.write_start_time or item.readout_time
                for item in journaled.files
                if item.inspection.header
            )
            snapshot = ExposureSnapshot(
                os.fsdecode(journaled.source), files, now + exposure_timeout_s - age_s
            )
            self.snapshots += [snapshot] if snapshot.images else []
        return [file for snapshot in self.snapshots for file in snapshot.files]

    def _write_snapshots(self) -> None:
        files = [set(snapshot.files) for snapshot in self.snapshots]
        if files != self._journaled_files:
            self._journal.replace_snapshots(
                self._watched_directory, list(map(_encode_snapshot, self.snapshots))
            )
            self._journaled_files = files

    def has_copy(self, digest: bytes) -> bool:
        return digest.hex() in self._names

    def get_readable_path(self, file: WatchedFile) -> Path:
        """Return the copy of `file` if its snapshot is due, and otherwise its own path."""
        for snapshot in self.snapshots:
            if snapshot.due_monotonic is not None and file in snapshot.files:
                return self._directory / snapshot.files[file].digest.hex()
        return file.path

    def add_snapshot(self, snapshot: ExposureSnapshot) -> bool:
        """Copy the files, unless one has just changed. Return False if the spool cannot store them."""
        if earlier := next((item for item in self.snapshots if item.images == snapshot.images), None):
            # A sidecar that changes after the last FITS file may describe the next exposure.
            paths = {file.path for file in earlier.files}
            new_files = {file: item for file, item in snapshot.files.items() if file.path not in paths}
            snapshot = msgspec.structs.replace(earlier, files=earlier.files | new_files)
        for file, inspection in snapshot.files.items():
            try:
                self._copy_file(file, inspection.digest.hex())
            except OSError as error:
                if not has_fingerprint(file.path, file.fingerprint):
                    return True
                message = "cannot copy %s to %s: %s; submitting its image without waiting for missing files"
                logger.warning(message, file.path, self._directory, error)
                return False
        self._forget_files(snapshot.files)
        self.snapshots.append(snapshot)
        self._write_snapshots()
        return True

    def _copy_file(self, file: WatchedFile, name: str) -> None:
        if name in self._names and (self._directory / name).exists():
            return
        create_directory(self._directory)
        if (free_bytes := shutil.disk_usage(self._directory).free) < file.size + _MIN_FREE_BYTES:
            raise OSError(f"not enough space: free_bytes={free_bytes}")
        try:
            shutil.copyfile(file.path, self._directory / name)
            if not has_fingerprint(file.path, file.fingerprint):
                raise OSError("the file has changed")
            with open_descriptor(self._directory / name) as descriptor:
                sync_file(descriptor)
            sync_directory(self._directory)
        except OSError:
            (self._directory / name).unlink(missing_ok=True)
            raise
        self._names.add(name)

    def remove_files(self, files: Collection[WatchedFile]) -> None:
        """Forget `files`, and each snapshot that then has no FITS file."""
        self._forget_files(files)
        # The next scan repeats the write. The caller may have journaled an image that it must still return.
        with contextlib.suppress(PolarisError):
            self._write_snapshots()

    def _forget_files(self, files: Collection[WatchedFile]) -> None:
        for snapshot in self.snapshots:
            snapshot.files = {file: item for file, item in snapshot.files.items() if file not in files}
        self.snapshots = [snapshot for snapshot in self.snapshots if snapshot.images]

    def delete_unused_copies(self, unheld_digests: Collection[bytes]) -> None:
        """`unheld_digests` are those of the journaled files that the summit does not hold yet."""
        if self._names:
            digests = [item.digest for snapshot in self.snapshots for item in snapshot.files.values()]
            digests += [*self._retained_digests, *unheld_digests]
            for name in self._names - {digest.hex() for digest in digests}:
                with contextlib.suppress(OSError):
                    (self._directory / name).unlink(missing_ok=True)
                    self._names.remove(name)

    def update_snapshots(self, inspections: dict[WatchedFile, Inspection], now: float) -> set[WatchedFile]:
        """Compare each snapshot with the files of a scan. Return the files that must not be planned now."""
        withheld: set[WatchedFile] = set()
        for snapshot in self.snapshots:
            snapshot.loss_times = {
                file: snapshot.loss_times.get(file, now)
                for file in snapshot.files
                if file not in inspections and not has_fingerprint(file.path, file.fingerprint)
            }
            if snapshot.loss_times or snapshot.due_monotonic is not None:
                withheld |= self._examine_losses(snapshot, inspections, now)
        return withheld

    def _examine_losses(
        self, snapshot: ExposureSnapshot, inspections: dict[WatchedFile, Inspection], now: float
    ) -> set[WatchedFile]:
        """Let later versions replace the vanished FITS files, or else make `snapshot` due."""
        versions = _find_versions(snapshot, inspections)
        if now < snapshot.timeout_monotonic:  # A file cannot be recognized as a version until it settles.
            stems = {get_stem(file.path.name) for file in inspections if not file.is_final}
            snapshot.loss_times |= {file: now for file in versions if get_stem(file.path.name) in stems}
        if snapshot.due_monotonic is None:
            if (
                versions
                and all(versions.values())
                and not _may_be_stuck_detector(snapshot, versions, inspections)
            ):
                for file in versions:
                    report_vanished_file(file.path)
                self.remove_files(snapshot.loss_times)
                return set()
            complete_paths = {file.path for file in inspections if file.is_final}
            has_lost_image = any(
                file.path in complete_paths or now - snapshot.loss_times[file] >= self._version_timeout_s
                for file in versions
                if not versions[file]
            )
            # At its timeout, the exposure would be submitted with the present sidecars.
            has_timed_out = now >= snapshot.timeout_monotonic - _VERSION_TIMEOUT_S
            if has_lost_image or (has_timed_out and all(versions.values())):
                snapshot.due_monotonic = now
            elif not versions:
                return set()
        return set(snapshot.files).union(*versions.values())


def _may_be_stuck_detector(
    snapshot: ExposureSnapshot,
    versions: dict[WatchedFile, list[WatchedFile]],
    inspections: dict[WatchedFile, Inspection],
) -> bool:
    """Whether a file has repeated its pixels with a new time, while others of `snapshot` are unchanged."""
    return len(versions) < len(snapshot.images) and any(
        not any(_has_time(inspections[file].header, snapshot.files[lost].header) for file in files)
        for lost, files in versions.items()
    )


def _has_time(header: HeaderIdentity | None, other: HeaderIdentity | None) -> bool:
    return bool(header and other and (header.has_same_time(other) or header.has_similar_time(other)))


def _may_be_version(record: FitsRecord, earlier: FitsRecord) -> bool:
    """Only the pixels and the detector cards survive both a move and an edit of the time."""
    return (
        record.has_same_exposure(earlier)
        or record.has_appended_images(earlier)
        or (record.pixels.digest == earlier.pixels.digest and record.header.has_same_detector(earlier.header))
    )


def _find_versions(
    snapshot: ExposureSnapshot, inspections: dict[WatchedFile, Inspection]
) -> dict[WatchedFile, list[WatchedFile]]:
    """Return the moved, edited, extended or compressed versions of each lost FITS file of `snapshot`."""
    prefixes = {
        (file.path, item.digest): file.fingerprint[:FINGERPRINT_PREFIX_BYTES]
        for file, item in snapshot.files.items()
    }
    # A dead detector repeats its pixels, in a file that is written again or that has a new time.
    records = {
        file: item.record
        for file, item in inspections.items()
        if item.record
        and file not in snapshot.files
        and file.fingerprint.startswith(prefixes.get((file.path, item.digest), b""))
    }
    candidates = {
        lost: (earlier, {file: item for file, item in records.items() if _may_be_version(item, earlier)})
        for lost in snapshot.loss_times
        if (earlier := snapshot.files[lost].record)
    }
    # Repeated noise shows that a new time is an edit.
    edited_headers = {
        item.header
        for _, matches in candidates.values()
        for item in matches.values()
        if item.pixels.has_noise
    }
    return {
        lost: [
            file
            for file, record in matches.items()
            if any(_has_time(record.header, header) for header in (earlier.header, *edited_headers))
        ]
        for lost, (earlier, matches) in candidates.items()
    }
