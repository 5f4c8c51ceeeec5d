"""Decides when the files of a watched directory become an image, and under which ID.

Invariants:
- The pixels of an exposure are submitted for processing once. A later version of a FITS file, after a
  header edit or a compression, is archived without processing. A copy under any name is skipped.
- An exposure with fewer files than expected waits for the others as long as its deadline allows.
  Those that come later still join its image.
"""

import collections
import contextlib
import logging
import os
import re
import secrets
import time
from collections.abc import Callable, Collection, Container, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from cachetools import TTLCache

from polaris_relay.client.watch.exposures import (
    ExposureFiles,
    find_source,
    name_exposure,
    split_exposures,
)
from polaris_relay.client.watch.file_names import create_image_id, link_files, name_files
from polaris_relay.client.watch.identity import (
    HeaderIdentity,
    read_header_identity,
    read_pixel_identity,
)
from polaris_relay.client.watch.journal import (
    FitsRecord,
    PendingFile,
    PendingImage,
    SubmittedImage,
    WatchJournal,
)
from polaris_relay.client.watch.scanner import DirectoryScanner, FileState, WatchedFile
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

logger = logging.getLogger(__name__)

QUIET_PERIOD_S = 10.0
"""An exposure that lacks files waits at least until none of its complete files is newer than this."""
DEADLINE_FRACTION = 0.7
"""The part of `deadline_s` for which an exposure waits for its missing detectors."""
RETRY_DELAY_S = 15.0
_RECENT_EXPOSURE_COUNT = 3
_HASH_THREAD_COUNT = 4
_TRUNCATED_SUFFIX = "+truncated"
_REFERENCE_CACHE_S = 10.0
_UNRECORDED_FILES_PER_SCAN = 4
"""Few, because new files wait for the next scan while these are hashed."""
_PROBE_KEY = ObjectKey(ObjectKind.IMAGE, "watched-file")


class WatchOptions(msgspec.Struct, frozen=True):
    settle_s: float = 2.0
    file_count: int = 1
    """Files to expect in an image. With 1, the reference and the previous images give the number."""
    image_id_pattern: str = ".+"
    """Its first match in a directory's name, or in a file's name without the suffix, is the image ID."""
    resubmit: bool = False


class _Inspection(msgspec.Struct):
    header: HeaderIdentity | None
    record: FitsRecord | None
    """None unless the file is a complete FITS file."""


class ImagePlanner:
    def __init__(
        self,
        config: ClusterConfig,
        directory: Path,
        options: WatchOptions,
        journal: WatchJournal,
        describe_files: Callable[..., Declaration],
        list_reference_files: Callable[[Declaration], dict[str, str]],
        refused_files: Container[bytes] = (),
    ) -> None:
        """`describe_files` is `create_declaration`, with the operator's options bound.

        `refused_files` grows by the fingerprint of each late file whose name has other bytes in its image.
        """
        try:
            self._id_pattern = re.compile(options.image_id_pattern)
        except re.error as error:
            message = f"invalid image ID pattern {options.image_id_pattern!r}: {error}"
            raise InvalidInputError(message) from error
        self._config, self._directory, self._options, self._journal = config, directory, options, journal
        self._describe_files = describe_files
        self._list_reference_files = list_reference_files
        self._scanner = DirectoryScanner(directory, options.settle_s, journal.is_file_saved)
        self._inspections: dict[tuple[WatchedFile, FileState], _Inspection] = {}
        self._reference_files = TTLCache[WatchedFile, dict[str, str]](1024, _REFERENCE_CACHE_S)
        self._retry_times: dict[bytes, float] = {}
        self._recent_file_counts = collections.deque[int](maxlen=_RECENT_EXPOSURE_COUNT)
        self._unrecorded_files: list[WatchedFile] | None = None
        self._refused_files = refused_files

    def plan_images(
        self, pending: Collection[PendingImage], held_ids: Collection[str], now: float
    ) -> list[PendingImage]:
        """Journal and return the new images. `held_ids` are the `pending` images that the summit holds."""
        self._record_saved_files(now)
        taken = {file.fingerprint for image in pending for file in image.files}
        self._retry_times = {key: time for key, time in self._retry_times.items() if now < time}
        files = [
            file
            for file in self._scanner.list_unsaved_files(now)
            if file.fingerprint not in taken and file.fingerprint not in self._retry_times
        ]
        inspections = self._inspect_files(files, now)
        unheld_ids = {image.submission_id for image in pending}.difference(held_ids)
        missing_files = {
            (image.image_id, name)
            for image in pending
            if image.submission_id in held_ids
            for name in image.missing_names - image.refused_names
        }
        sources: dict[tuple[str, bool], dict[WatchedFile, _Inspection]] = {}
        for file, is_version in self._select_files(inspections, pending, unheld_ids):
            source = find_source(file.path.relative_to(self._directory), self._id_pattern)
            # The ID and name of a truncated file stay free for a writer that resumes.
            suffix = _TRUNCATED_SUFFIX if file.state is FileState.TRUNCATED else ""
            key = source + suffix, is_version or file.fingerprint in self._refused_files
            sources.setdefault(key, {})[file] = inspections[file]
        images: list[PendingImage] = []
        for (source, is_version), members in sources.items():
            try:
                for image in self._plan_source(source, members, is_version, unheld_ids, missing_files, now):
                    images.append(image)
            except RetryableError as error:
                logger.warning("cannot ingest %s: %s; retrying", source, error)
                break  # The summit is not answering, so the other sources would fail too.
            except (InvalidInputError, OSError) as error:
                logger.error("cannot ingest %s: %s; retrying in %g s", source, error, RETRY_DELAY_S)
                self._retry_times |= {file.fingerprint: now + RETRY_DELAY_S for file in members}
        return images

    def _record_saved_files(self, now: float) -> None:
        """Hash the next files that release 0.3.0 saved, so that their later versions are recognized."""
        if self._unrecorded_files is None:
            scanner = DirectoryScanner(self._directory, 0.0, lambda key: not self._journal.lacks_record(key))
            files = scanner.list_unsaved_files(now)
            self._unrecorded_files = sorted(files, key=lambda file: file.readout_time)
        for file in self._unrecorded_files[-_UNRECORDED_FILES_PER_SCAN:]:
            with contextlib.suppress(OSError):
                if record := self._inspect_file(file).record:
                    self._journal.add_saved_alias(record)
        del self._unrecorded_files[-_UNRECORDED_FILES_PER_SCAN:]

    def _inspect_files(self, files: list[WatchedFile], now: float) -> dict[WatchedFile, _Inspection]:
        known = self._inspections
        new_files = [file for file in files if (file, file.state) not in known]
        with ThreadPoolExecutor(_HASH_THREAD_COUNT) as executor:
            futures = {file: executor.submit(self._inspect_file, file) for file in new_files}
        for file, future in futures.items():
            try:
                known[file, file.state] = future.result()
            except OSError as error:
                logger.error("cannot read %s: %s; retrying in %g s", file.path, error.strerror, RETRY_DELAY_S)
                self._retry_times[file.fingerprint] = now + RETRY_DELAY_S
        self._inspections = {key: known[key] for file in files if (key := (file, file.state)) in known}
        return {file: inspection for (file, _), inspection in self._inspections.items()}

    def _inspect_file(self, file: WatchedFile) -> _Inspection:
        header = read_header_identity(file.path, self._config.keywords)
        if header is None or file.state is not FileState.COMPLETE:
            return _Inspection(header, None)
        pixels = read_pixel_identity(file.path)
        return _Inspection(header, FitsRecord(file.fingerprint, os.fsencode(file.path), header, pixels))

    def _select_files(
        self,
        inspections: dict[WatchedFile, _Inspection],
        pending: Collection[PendingImage],
        unheld_ids: set[str],
    ) -> Iterator[tuple[WatchedFile, bool]]:
        """Yield each file that can be planned now, and whether it is a later version of a submitted file."""
        pending_ids = {image.submission_id for image in pending}
        missing_paths = {
            Path(os.fsdecode(file.path)).with_name(name)
            for image in pending
            for file in image.files[:1]
            for name in image.missing_names
        }
        selected: dict[bytes, list[FitsRecord]] = {}
        new_exposures: set[tuple[Path, str]] = set()
        repeated: list[tuple[WatchedFile, FitsRecord]] = []

        def select_record(record: FitsRecord) -> None:
            for key in filter(None, record.lookup_keys):
                selected.setdefault(key, []).append(record)

        def is_selected(record: FitsRecord) -> bool:
            others = (other for key in filter(None, record.lookup_keys) for other in selected.get(key, ()))
            return record.stem_path in selected or any(map(record.has_same_exposure, others))

        for file in sorted(inspections, key=lambda file: (len(file.path.name), file.path)):
            if (record := inspections[file].record) is None:
                yield file, False
            elif is_selected(record) or self._journal.list_versions(record):
                repeated.append((file, record))
            else:
                select_record(record)
                new_exposures.add((file.path.parent, record.header.time_cards))
                yield file, False
        for file, record in repeated:
            versions = self._journal.list_versions(record)
            copy_ids = {item for item, other in versions if other.pixels == record.pixels}
            is_beside_new_file = (file.path.parent, record.header.time_cards) in new_exposures
            if (
                (is_beside_new_file or file.path in missing_paths)
                and record.stem_path not in selected
                and not any(record.has_same_name_and_time(other) for _, other in versions)
                and self._is_named_detector(file)
            ):
                yield file, False  # A dead detector repeats the pixels of another exposure or detector.
            elif is_selected(record):
                continue  # It is compared with the selected file once that is in the journal.
            elif copy_ids - pending_ids:
                self._journal.add_saved_alias(record)
            # An earlier version that fails to reach the summit is replaced by this one.
            elif not copy_ids and unheld_ids.isdisjoint(item for item, _ in versions):
                select_record(record)
                yield file, True

    def _is_named_detector(self, file: WatchedFile) -> bool:
        try:
            return file.path.name in self._get_reference_files(file)
        except (RetryableError, InvalidInputError, OSError):
            return True  # Planning the exposure fails in the same way, and reports it.

    def _plan_source(
        self,
        source: str,
        members: dict[WatchedFile, _Inspection],
        is_version: bool,
        unheld_ids: set[str],
        missing_files: set[tuple[str, str]],
        now: float,
    ) -> Iterator[PendingImage]:
        if not any(file.is_final for file in members):
            return
        source_path = self._directory / source
        identities = {file: inspection.header for file, inspection in members.items()}
        exposures = split_exposures(identities, self._get_reference_files)
        has_siblings = sum(bool(item.images) for item in exposures) > 1
        is_new = not is_version and not source.endswith(_TRUNCATED_SUFFIX)
        for exposure in exposures:
            nearest = self._journal.find_nearest_image(source_path, exposure.time_cards)
            parent = (
                nearest if nearest and is_new and self._can_join(exposure, nearest, missing_files) else None
            )
            submitted_count = parent.file_count if parent else 0
            if parent and parent.submission_ids & unheld_ids:
                continue
            if not self._is_ready(exposure, submitted_count if is_new else None, now):
                continue
            is_one_of_many = has_siblings or bool(exposure.images and nearest)
            is_in_directory = exposure.files[0].path.parent != self._directory
            name = name_exposure(exposure, self._directory) if is_in_directory and is_one_of_many else ""
            image_id = (
                parent.image_id if parent else self._journal.find_unused_id(create_image_id(name or source))
            )
            image = self._create_image(image_id, exposure, is_version, adds_files=parent is not None)
            records = [record for file in exposure.images if (record := members[file].record)]
            self._journal.add_image(image, source_path, exposure.time_cards, records)
            yield image

    def _can_join(
        self, exposure: ExposureFiles, image: SubmittedImage, missing_files: set[tuple[str, str]]
    ) -> bool:
        """Whether `exposure` would have been a part of `image` if its files had arrived in time.

        `missing_files` has the image ID and the name of each file that the summit is waiting for.
        """
        if not image.records:
            return all((image.image_id, file.path.name) in missing_files for file in exposure.files)
        earlier = {
            WatchedFile(Path(os.fsdecode(record.path)), record.fingerprint, 0.0, 0.0): record.header
            for record in image.records
        }
        earlier_names = {file.path.name for file in earlier}
        if not exposure.images or any(file.path.name in earlier_names for file in exposure.files):
            return False
        reference_names = self._get_reference_files(next(iter(exposure.images)))
        return len(split_exposures({**earlier, **exposure.images}, lambda _: reference_names)) == 1

    def _get_reference_files(self, file: WatchedFile) -> dict[str, str]:
        if file.path.parent == self._directory and self._options.image_id_pattern == ".+":
            return {}  # A top-level file is a whole image.
        if file not in self._reference_files:
            declaration = self._declare_files(_PROBE_KEY, [file], time.time())
            self._reference_files[file] = self._list_reference_files(declaration)
        return self._reference_files[file]

    def _is_ready(self, exposure: ExposureFiles, submitted_count: int | None, now: float) -> bool:
        """`submitted_count` files of this exposure are in earlier images. None if no count is expected."""
        final_files = [file for file in exposure.files if file.is_final]
        image_count = sum(file.is_final for file in exposure.images)
        if not final_files or (exposure.images and not image_count):
            return False
        missing_count = len(exposure.images) - image_count
        wait_s = DEADLINE_FRACTION * self._config.settings.deadline_s
        if submitted_count is not None:
            sidecar_count = len(final_files) - image_count
            present_count = submitted_count + image_count
            missing_count = max(missing_count, self._count_expected_images(exposure) - present_count)
            if self._options.file_count > 1 and missing_count >= present_count + sidecar_count:
                wait_s = self._config.settings.seal_timeout_s
        if missing_count <= 0 and len(final_files) == len(exposure.files):
            return True
        age_s = time.time() - min(file.readout_time for file in final_files)
        is_quiet = now - max(file.change_monotonic for file in final_files) > QUIET_PERIOD_S
        return is_quiet and (missing_count <= 0 or age_s > wait_s)

    def _count_expected_images(self, exposure: ExposureFiles) -> int:
        if self._options.file_count > 1:
            return self._options.file_count - sum(file.is_final for file in exposure.sidecars)
        if not exposure.images or self._options.settle_s == 0:
            return 0
        reference_count = len(self._get_reference_files(next(iter(exposure.images))))
        return min(reference_count, max(self._recent_file_counts, default=reference_count))

    def _declare_files(self, key: ObjectKey, files: list[WatchedFile], readout_time: float) -> Declaration:
        with link_files(name_files([file.path for file in files], self._directory)) as paths:
            return self._describe_files(key, paths, readout_time=readout_time, keywords=self._config.keywords)

    def _create_image(
        self, image_id: str, exposure: ExposureFiles, is_version: bool, *, adds_files: bool
    ) -> PendingImage:
        """Declare the complete files, and the missing detectors whose file names are known."""
        files = [
            file for file in exposure.files if file.is_final or (file in exposure.images and not is_version)
        ]
        readout_time = min(file.readout_time for file in files)
        declaration = self._declare_files(ObjectKey(ObjectKind.IMAGE, image_id), files, readout_time)
        pending_files = [
            PendingFile(declared.name, os.fsencode(file.path), file.fingerprint)
            for declared, file in zip(declaration.files, files, strict=True)
            if file.is_final
        ]
        declared_files, file_count = declaration.files, None
        has_complete_image = any(file.state is FileState.COMPLETE for file in exposure.images)
        if is_version:
            declared_files = [msgspec.structs.replace(file, is_image=False) for file in declared_files]
        elif has_complete_image and not adds_files and not declaration.exposure.is_calibration:
            names = {file.path.name for file in exposure.images}
            detectors = self._get_reference_files(next(iter(exposure.images)))
            if names < detectors.keys() and len(names) < self._count_expected_images(exposure):
                absent = [
                    DeclaredFile(name, True, detectors[name]) for name in sorted(detectors.keys() - names)
                ]
                declared_files = declared_files + absent
            self._recent_file_counts.append(len(names))
            file_count = self._options.file_count if self._options.file_count > len(declared_files) else None
        submission_id = secrets.token_hex(16)
        declaration = msgspec.structs.replace(
            declaration,
            files=declared_files,
            camera_id=submission_id,
            is_single_host=True,
            adds_files=adds_files,
            file_count=file_count,
        )
        return PendingImage(submission_id, declaration, pending_files)
