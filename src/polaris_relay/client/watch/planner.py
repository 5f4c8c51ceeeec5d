"""Decides when the files of a watched directory become an image, and under which ID.

Invariants:
- The pixels of an exposure are submitted for processing once. A later version of a FITS file, after a
  header edit or a compression, is archived without processing. Another name of the same file is skipped.
- An exposure with fewer files than expected waits for the others as long as its deadline allows.
"""

import collections
import logging
import os
import re
import secrets
import time
from collections.abc import Callable, Collection, Iterator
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
    get_stem_path,
    read_header_identity,
    read_pixel_identity,
)
from polaris_relay.client.watch.journal import FitsRecord, PendingFile, PendingImage, WatchJournal
from polaris_relay.client.watch.scanner import DirectoryScanner, FileState, WatchedFile
from polaris_relay.model.api import Declaration
from polaris_relay.model.config import ClusterConfig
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
_REFERENCE_CACHE_S = 10.0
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
        list_reference_files: Callable[[Declaration], Collection[str]],
    ) -> None:
        """`describe_files` is `create_declaration`, with the operator's options bound."""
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
        self._reference_files = TTLCache[WatchedFile, Collection[str]](1024, _REFERENCE_CACHE_S)
        self._retry_times: dict[bytes, float] = {}
        self._recent_file_counts = collections.deque[int](maxlen=_RECENT_EXPOSURE_COUNT)

    def plan_images(
        self, pending: Collection[PendingImage], held_ids: Collection[str], now: float
    ) -> list[PendingImage]:
        """Journal and return the new images. `held_ids` are the `pending` images that the summit holds."""
        taken = {file.fingerprint for image in pending for file in image.files}
        self._retry_times = {key: time for key, time in self._retry_times.items() if now < time}
        files = [
            file
            for file in self._scanner.list_unsaved_files(now)
            if file.fingerprint not in taken and file.fingerprint not in self._retry_times
        ]
        inspections = self._inspect_files(files, now)
        pending_ids = {image.image_id for image in pending}
        sources: dict[tuple[str, bool], dict[WatchedFile, _Inspection]] = {}
        reopened: dict[str, tuple[PendingImage, list[FitsRecord]]] = {}
        for file, is_version in self._select_files(inspections, pending_ids, held_ids):
            header, record = inspections[file].header, inspections[file].record
            awaiting = header and self._journal.find_awaiting_image(file.path, header.time_cards)
            if awaiting and file.state is not FileState.TRUNCATED:
                if record and awaiting.image_id not in pending_ids:
                    empty_image = PendingImage(awaiting.declaration, [])
                    image, records = reopened.setdefault(awaiting.image_id, (empty_image, []))
                    image.files.append(
                        msgspec.structs.replace(awaiting.files[0], fingerprint=file.fingerprint)
                    )
                    records.append(record)
                continue
            source = find_source(file.path.relative_to(self._directory), self._id_pattern)
            # The ID and name of a truncated file stay free for a writer that resumes.
            suffix = "+truncated" if file.state is FileState.TRUNCATED else ""
            sources.setdefault((source + suffix, is_version), {})[file] = inspections[file]
        images: list[PendingImage] = []
        for image, records in reopened.values():
            self._journal.reopen_image(image, records)
            images.append(image)
        for (source, is_version), members in sources.items():
            try:
                for image in self._plan_source(source, members, is_version, now):
                    images.append(image)
            except RetryableError as error:
                logger.warning("cannot ingest %s: %s; retrying", source, error)
                break  # The summit is not answering, so the other sources would fail too.
            except (InvalidInputError, OSError) as error:
                logger.error("cannot ingest %s: %s; retrying in %g s", source, error, RETRY_DELAY_S)
                self._retry_times |= {file.fingerprint: now + RETRY_DELAY_S for file in members}
        return images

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
        return _Inspection(
            header, FitsRecord(file.fingerprint, get_stem_path(file.path), header.time_cards, pixels)
        )

    def _select_files(
        self, inspections: dict[WatchedFile, _Inspection], pending_ids: set[str], held_ids: Collection[str]
    ) -> Iterator[tuple[WatchedFile, bool]]:
        """Yield each file that can be planned now, and whether it is a later version of a submitted file."""
        selected_keys: set[bytes] = set()
        for file in sorted(inspections, key=lambda file: (len(file.path.name), file.path)):
            if (record := inspections[file].record) is None:
                yield file, False
                continue
            keys = {record.stem_path, record.pixels.inode_key}
            if keys & selected_keys:
                continue  # It is compared with the selected file once that is in the journal.
            versions = self._journal.list_versions(record)
            alias_ids = {item for item, other in versions if other.pixels.inode_key in keys}
            if saved_ids := alias_ids - pending_ids:
                self._journal.add_saved_alias(min(saved_ids), record)
            # An earlier version that fails to reach the summit leaves its place to this one.
            elif not alias_ids and all(item in held_ids or item not in pending_ids for item, _ in versions):
                selected_keys |= keys
                yield file, bool(versions)

    def _plan_source(
        self, source: str, members: dict[WatchedFile, _Inspection], is_version: bool, now: float
    ) -> Iterator[PendingImage]:
        if not any(file.is_final for file in members):
            return
        source_path = self._directory / source
        submitted_counts = self._journal.count_files(source_path)
        identities = {file: inspection.header for file, inspection in members.items()}
        exposures = split_exposures(identities, self._get_reference_files)
        has_siblings = sum(bool(item.images) for item in exposures) > 1
        for exposure in exposures:
            submitted_count = submitted_counts.get(exposure.time_cards, 0)
            is_exempt = is_version or source.endswith("+truncated")
            if not self._is_ready(exposure, None if is_exempt else submitted_count, now):
                continue
            is_in_directory = exposure.files[0].path.parent != self._directory
            is_one_of_many = has_siblings or bool(
                exposure.images and submitted_counts.keys() - {exposure.time_cards}
            )
            name = name_exposure(exposure, self._directory) if is_in_directory and is_one_of_many else source
            yield self._add_image(name, source_path, exposure, members, is_version)

    def _get_reference_files(self, file: WatchedFile) -> Collection[str]:
        if file.path.parent == self._directory and self._options.image_id_pattern == ".+":
            return ()  # A top-level file is a whole image.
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
        wait_s = DEADLINE_FRACTION * self._config.cluster.deadline_s
        if submitted_count is not None and self._options.file_count > 1:
            missing_count = max(missing_count, self._options.file_count - submitted_count - len(final_files))
            if missing_count >= submitted_count + len(final_files):
                wait_s = self._config.cluster.seal_timeout_s
        elif submitted_count is not None and image_count and self._options.settle_s > 0:
            reference_count = len(self._get_reference_files(next(iter(exposure.images))))
            expected_count = min(reference_count, max(self._recent_file_counts, default=reference_count))
            missing_count = max(missing_count, expected_count - submitted_count - image_count)
        if missing_count <= 0 and len(final_files) == len(exposure.files):
            return True
        age_s = time.time() - min(file.readout_time for file in final_files)
        is_quiet = now - max(file.change_monotonic for file in final_files) > QUIET_PERIOD_S
        return is_quiet and (missing_count <= 0 or age_s > wait_s)

    def _declare_files(self, key: ObjectKey, files: list[WatchedFile], readout_time: float) -> Declaration:
        with link_files(name_files([file.path for file in files], self._directory)) as paths:
            return self._describe_files(key, paths, readout_time=readout_time)

    def _add_image(
        self,
        name: str,
        source_path: Path,
        exposure: ExposureFiles,
        members: dict[WatchedFile, _Inspection],
        is_version: bool,
    ) -> PendingImage:
        files = [
            file for file in exposure.files if file.is_final or (file in exposure.images and not is_version)
        ]
        key = ObjectKey(ObjectKind.IMAGE, self._journal.find_unused_id(create_image_id(name)))
        declaration = self._declare_files(key, files, min(file.readout_time for file in files))
        declaration = msgspec.structs.replace(declaration, camera_id=secrets.token_hex(16))
        if is_version:
            archived = [msgspec.structs.replace(file, is_image=False) for file in declaration.files]
            declaration = msgspec.structs.replace(declaration, files=archived)
        elif exposure.images and not declaration.exposure.is_calibration:
            self._recent_file_counts.append(sum(file.is_image for file in declaration.files))
        pending_files = {
            file: PendingFile(declared.name, os.fsencode(file.path), file.fingerprint)
            for declared, file in zip(declaration.files, files, strict=True)
        }
        image = PendingImage(declaration, [pending_files[file] for file in files if file.is_final])
        records = [record for file in files if (record := members[file].record)]
        awaited = [
            (pending_files[file], exposure.images[file].time_cards) for file in files if not file.is_final
        ]
        self._journal.add_image(image, source_path, exposure.time_cards, records, awaited)
        return image
