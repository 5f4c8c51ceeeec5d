"""Copies of the exposures that wait for a missing file, because the camera may reuse their paths meanwhile.

Invariants:
- An exposure waits as one snapshot, so no file of the next exposure can replace one of its files.
- The copy of a vanished file is durable before its image is journaled.
- A copy is deleted once the summit holds its image.
"""

import contextlib
import logging
import shutil
from collections.abc import Collection
from pathlib import Path

import msgspec

from polaris_relay.client.watch.exposures import get_stem
from polaris_relay.client.watch.inspector import Inspection, report_vanished_file
from polaris_relay.client.watch.journal import FitsRecord
from polaris_relay.client.watch.scanner import FINGERPRINT_PREFIX_BYTES, WatchedFile, has_fingerprint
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


class ExposureSpool:
    def __init__(self, journal_path: Path, settle_s: float) -> None:
        self._directory = get_spool_directory(journal_path)
        self._version_timeout_s = settle_s + _VERSION_TIMEOUT_S
        self._names = {path.name for path in self._directory.glob("*")}
        self.snapshots: list[ExposureSnapshot] = []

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
        self.remove_files(snapshot.files)
        self.snapshots.append(snapshot)
        return True

    def _copy_file(self, file: WatchedFile, name: str) -> None:
        if name in self._names:
            return
        create_directory(self._directory)
        if (free_bytes := shutil.disk_usage(self._directory).free) < file.size + _MIN_FREE_BYTES:
            raise OSError(f"not enough space: free_bytes={free_bytes}")
        try:
            shutil.copyfile(file.path, self._directory / name)
            if not has_fingerprint(file.path, file.fingerprint):
                raise OSError("the file has changed")
        except OSError:
            (self._directory / name).unlink(missing_ok=True)
            raise
        self._names.add(name)

    def sync_copies(self, snapshot: ExposureSnapshot) -> None:
        for file in snapshot.files:
            with open_descriptor(self.get_readable_path(file)) as descriptor:
                sync_file(descriptor)
        sync_directory(self._directory)

    def remove_files(self, files: Collection[WatchedFile]) -> None:
        """Forget `files`, and each snapshot that then has no FITS file."""
        for snapshot in self.snapshots:
            snapshot.files = {file: item for file, item in snapshot.files.items() if file not in files}
        self.snapshots = [snapshot for snapshot in self.snapshots if snapshot.images]

    def delete_unused_copies(self, unheld_digests: Collection[bytes]) -> None:
        """`unheld_digests` are those of the journaled files that the summit does not hold yet."""
        if self._names:
            digests = [item.digest for snapshot in self.snapshots for item in snapshot.files.values()]
            for name in self._names - {digest.hex() for digest in (*digests, *unheld_digests)}:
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
            if versions and all(versions.values()):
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
            if has_lost_image or (not versions and now >= snapshot.timeout_monotonic - _VERSION_TIMEOUT_S):
                snapshot.due_monotonic = now
            elif not versions:
                return set()
        return set(snapshot.files).union(*versions.values())


def _may_be_version(record: FitsRecord, earlier: FitsRecord) -> bool:
    """Only the pixels and the detector cards survive both a move and an edit of the time."""
    return record.has_same_exposure(earlier) or (
        record.pixels.digest == earlier.pixels.digest and record.header.has_same_detector(earlier.header)
    )


def _find_versions(
    snapshot: ExposureSnapshot, inspections: dict[WatchedFile, Inspection]
) -> dict[WatchedFile, list[WatchedFile]]:
    """Return the moved, edited or compressed versions of each FITS file that `snapshot` has lost."""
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
            if any(
                record.header.has_same_time(header) or record.header.has_similar_time(header)
                for header in (earlier.header, *edited_headers)
            )
        ]
        for lost, (earlier, matches) in candidates.items()
    }
