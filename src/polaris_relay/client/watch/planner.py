"""Decides when the files of a watched directory become an image, and under which ID.

Invariants:
- The pixels of an exposure are submitted for processing once. See `versions`.
- An exposure with fewer files than expected waits for the others as long as its deadline allows.
  Those that come later still join its image. It waits with a copy of its files. See `spool`.
- One call does a bounded amount of work, for the newest files first.
"""

import logging
import math
import os
import re
import secrets
import socket
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3
from cachetools import FIFOCache, TTLCache

from polaris_relay.client.watch.exposures import (
    ExposureFiles,
    belongs_to_other_exposure,
    find_source,
    get_stem,
    has_later_number,
    has_other_timestamp,
    may_be_two_exposures,
    name_exposure,
    split_exposures,
)
from polaris_relay.client.watch.file_names import create_image_id, link_files, name_files
from polaris_relay.client.watch.identity import get_stem_path
from polaris_relay.client.watch.inspector import (
    MAX_FILES_PER_SCAN,
    RETRY_DELAY_S,
    FileInspector,
    Inspection,
    get_arrival_order,
)
from polaris_relay.client.watch.journal import (
    PendingFile,
    PendingImage,
    SubmittedImage,
    WatchJournal,
)
from polaris_relay.client.watch.recovery import (
    LookupKeys,
    get_provenance,
    get_submission_id,
    has_identical_files,
    list_file_digest_keys,
    restore_image,
)
from polaris_relay.client.watch.scanner import FileState, WatchedFile
from polaris_relay.client.watch.spool import ExposureSnapshot, ExposureSpool
from polaris_relay.client.watch.versions import ReportSavedFiles, VersionSelector
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.fits.files import FITS_SUFFIX_PATTERN
from polaris_relay.fits.keywords import DETECTOR_RANGE_SEPARATOR
from polaris_relay.model.api import Declaration, DeclaredFile, ObjectStatus
from polaris_relay.model.errors import InvalidInputError, PolarisError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.watchers import COMPLETE_LOOKUP_KEY, format_camera_id, parse_camera_id

logger = logging.getLogger(__name__)

QUIET_PERIOD_S = 10.0
"""An exposure that lacks files waits at least until none of its complete files is newer than this."""
DEADLINE_FRACTION = 0.7
"""The part of `deadline_s` for which an exposure waits for its missing detectors."""
_RECENT_EXPOSURE_COUNT = 3
_MAX_IMAGES_PER_SCAN = 32
_TRUNCATED_SUFFIX = "+truncated"
_REFUSED_SUFFIX = "/refused"
"""Separates the late files that their image has refused from the rest of their source."""
_REFERENCE_CACHE_S = 10.0
_LOOKUP_RETRY_DELAY_S = 1.0
_SUBMISSION_ID_PREFIX_BYTES, _SUBMISSION_ID_RANDOM_BYTES = 4, 12
_PROBE_KEY = ObjectKey(ObjectKind.IMAGE, "watched-file")

_Argument = TypeVar("_Argument")
_Reply = TypeVar("_Reply")


class WatchOptions(msgspec.Struct, frozen=True):
    settle_s: float = 2.0
    file_count: int = 1
    """Files to expect in an image. With 1, the reference gives the number."""
    image_id_pattern: str = ".+"
    """Its first match in a directory's name, or in a file's name without the suffix, is the image ID."""
    resubmit: bool = False


def _use_missing_names(declaration: Declaration, missing_names: list[str]) -> Declaration:
    """Give each late FITS file that has been compressed the name under which its image is waiting for it."""
    unused_names = set(missing_names).difference(file.name for file in declaration.files)
    by_stem = {get_stem(name): name for name in unused_names if FITS_SUFFIX_PATTERN.search(name)}
    files = [
        msgspec.structs.replace(file, name=by_stem.pop(get_stem(file.name), file.name))
        if file.is_image and file.name not in missing_names
        else file
        for file in declaration.files
    ]
    return msgspec.structs.replace(declaration, files=files)


def _remove_unfinished_copies(exposure: ExposureFiles, parent: SubmittedImage | None) -> None:
    """Remove each file that a compression program is writing beside a complete or a submitted one."""
    paths = [file.path for file in exposure.images if file.is_final] + (parent.fits_paths if parent else [])
    stem_paths = set(map(get_stem_path, paths))
    exposure.images = {
        file: header
        for file, header in exposure.images.items()
        if file.is_final or get_stem_path(file.path) not in stem_paths
    }


def _may_be_late_sidecar(file: WatchedFile, image: SubmittedImage) -> bool:
    """An image that has a sidecar takes none with another timestamp, which may be the next exposure's."""
    fits_names = (path.name for path in image.fits_paths)
    return not (image.has_sidecars and has_other_timestamp(file.path.name, fits_names))


def _report_planning_error(source: str, error: Exception) -> None:
    has_traceback = not isinstance(error, PolarisError | OSError)
    logger.error(
        "cannot ingest %s: %s; retrying in %g s", source, error, RETRY_DELAY_S, exc_info=has_traceback
    )


class ImagePlanner:
    def __init__(
        self,
        config: ClusterConfig,
        directory: Path,
        options: WatchOptions,
        journal: WatchJournal,
        describe_files: Callable[..., Declaration],
        list_reference_files: Callable[[Declaration], dict[str, str]],
        refused_files: dict[bytes, bool] | None = None,
        moved_files: dict[bytes, PendingFile] | None = None,
        report_saved_files: ReportSavedFiles = lambda image_id, files: files,
        find_images: Callable[[list[str]], list[ObjectStatus]] = lambda lookup_keys: [],
    ) -> None:
        """`describe_files` is `create_declaration`, with the operator's options bound.

        `refused_files` grows by the fingerprint of each late file whose name has other bytes in its image.
        Its value says whether those may be an earlier version of the file.
        `moved_files` receives the new location of each pending file, by its journaled fingerprint.
        """
        try:
            self._id_pattern = re.compile(options.image_id_pattern)
        except re.error as error:
            message = f"invalid image ID pattern {options.image_id_pattern!r}: {error}"
            raise InvalidInputError(message) from error
        self._config, self._directory, self._options, self._journal = config, directory, options, journal
        watcher_identity = os.fsencode(f"{journal.start_time}:{socket.gethostname()}:{directory}")
        self._submission_id_prefix = blake3(watcher_identity).hexdigest(_SUBMISSION_ID_PREFIX_BYTES)
        """Equal for every copy of `journal` that this host uses for `directory`."""
        self._describe_files = describe_files
        self._list_reference_files = list_reference_files
        self._exposure_timeout_s = DEADLINE_FRACTION * config.settings.deadline_s
        self._moved_files = {} if moved_files is None else moved_files
        self._earlier_sources: dict[Path, str] = {}
        """By directory, the source from which pending files have moved there."""
        self._spool = ExposureSpool(journal, directory, options.settle_s)
        self._is_spool_restored = False
        self._inspector = FileInspector(
            *(directory, options.settle_s, self._id_pattern, config.keywords, journal),
            *(self._moved_files, self._spool.has_copy),
        )
        self._versions = VersionSelector(
            journal, self._inspector, self._get_reference_files, report_saved_files, self._exposure_timeout_s
        )
        self._reference_files = TTLCache[WatchedFile, dict[str, str]](1024, _REFERENCE_CACHE_S)
        self._summit_error: RetryableError | None = None
        """Set once a request of the current scan has failed, so that the others do not wait for timeouts."""
        self._recent_file_counts = FIFOCache[str, int](_RECENT_EXPOSURE_COUNT)
        """By image ID, the number of FITS files, with the late ones."""
        self._sidecar_times: dict[str, float] = {}
        """By source, when its first sidecar appeared. A log that is rewritten does not restart the wait."""
        self._refused_files = {} if refused_files is None else refused_files
        self._find_images, self._start_time = find_images, time.time()
        self._lookup_retry_monotonic = -math.inf
        self._deferred_digests, self._deferred_paths = set[bytes](), set[tuple[bytes, bool]]()
        """By these, a file that waits for a complete lookup is recognized after an edit or a compression."""

    def plan_images(
        self,
        pending: Collection[PendingImage],
        held_ids: Collection[str],
        now: float,
        published_ids: Collection[str] = (),
    ) -> list[PendingImage]:
        """Journal and return the new images.

        `held_ids` are the `pending` images that the summit holds, and `published_ids` those with a batch.
        """
        self._summit_error = None
        if not self._is_spool_restored:
            self._inspector.restore_files(self._spool.restore_snapshots(self._exposure_timeout_s, now))
            self._is_spool_restored = True
        inspections = self._inspector.inspect_new_files(pending, now)
        self._report_saved_sidecars(inspections, now)
        unheld_ids = {image.submission_id for image in pending}.difference(held_ids)
        missing_files = {
            (image.image_id, name): image.declaration.exposure
            for image in pending
            if image.submission_id in held_ids and len(image.files) < len(image.declaration.files)
            for name in image.missing_names - image.refused_names
        }
        self._earlier_sources = {
            moved.local_path.parent: find_source(
                file.local_path.relative_to(self._directory).parts, self._id_pattern
            )
            for image in (pending if inspections else ())
            for file in image.files[:1]
            if (moved := self._moved_files.get(file.fingerprint))
            and file.local_path.is_relative_to(self._directory)
        }
        self._spool.delete_unused_copies(
            [file.digest for image in pending if image.submission_id in unheld_ids for file in image.files]
        )
        for file in self._spool.update_snapshots(inspections, now):
            inspections.pop(file, None)
        if images := list(self._plan_snapshots(unheld_ids, missing_files, now)):
            return images  # The next scan compares the other files with these pending images.
        sources: dict[tuple[str, bool], dict[WatchedFile, Inspection]] = {}
        for file, is_version in self._versions.select_files(inspections, pending, published_ids, now):
            # The ID and name of a truncated file stay free for a writer that resumes.
            suffix = _TRUNCATED_SUFFIX if file.state is FileState.TRUNCATED else ""
            suffix += _REFUSED_SUFFIX if file.fingerprint in self._refused_files else ""
            key = file.source + suffix, is_version or self._refused_files.get(file.fingerprint, False)
            sources.setdefault(key, {})[file] = inspections[file]
        self._sidecar_times = {
            key: time for key, time in self._sidecar_times.items() if (key, False) in sources
        }
        new_files = (members for (_, is_version), members in sources.items() if not is_version)
        self._spool.remove_files(set(inspections).difference(*new_files))
        for (source, is_version), members in sorted(
            sources.items(),
            key=lambda item: (not item[0][1], max(map(get_arrival_order, item[1]))),
            reverse=True,
        ):
            try:
                for image in self._plan_source(source, members, is_version, unheld_ids, missing_files, now):
                    images.append(image)
                    file_count = sum(len(item.files) for item in images)
                    if len(images) == _MAX_IMAGES_PER_SCAN or file_count > MAX_FILES_PER_SCAN:
                        return images
            except RetryableError:
                continue  # Other sources may need no reply from the summit.
            except Exception as error:
                _report_planning_error(source, error)
                self._inspector.postpone_files(members, now)
        return images

    def _report_saved_sidecars(self, inspections: dict[WatchedFile, Inspection], now: float) -> None:
        """Report the sidecars that lack only their notice, and remove them from `inspections`."""

        def find_saved_image(file: WatchedFile) -> str | None:
            return self._journal.find_saved_content(
                inspections[file].describe_file(file), requires_same_time=True
            )

        saved_ids = {
            file: image_id
            for file, item in inspections.items()
            if file.is_final and not item.header and (image_id := find_saved_image(file))
        }
        # A camera may also link one sidecar to each exposure, so only a FITS file shows a move.
        sources = {file.source for file in saved_ids}
        moved_ids = {
            file: image_id
            for file, item in inspections.items()
            if file.source in sources and item.record and item.record.pixels.has_noise
            if (image_id := find_saved_image(file))
        }
        moved_images = {(file.source, image_id) for file, image_id in moved_ids.items()}
        fits_directories = {file.path.parent for file in moved_ids} - {self._directory}
        ancestors = fits_directories.union(*(directory.parents for directory in fits_directories))
        # Of several equal sidecars, those that have moved are the nearest to any moved FITS file.
        distances = {
            file: sum(parent not in ancestors for parent in file.path.parents)
            if fits_directories.isdisjoint(file.path.parents)
            else 0
            for file, image_id in saved_ids.items()
            if (file.source, image_id) in moved_images
        }
        min_distances: dict[tuple[str, bytes], int] = {}
        moved_files = {
            file
            for file, distance in sorted(distances.items(), key=lambda item: item[1])
            if min_distances.setdefault((file.source, inspections[file].digest), distance) == distance
        }
        sidecars = {
            file: inspections.pop(file)
            for file in saved_ids
            if file in moved_files or self._journal.has_deferred_notice(inspections[file].describe_file(file))
        }
        self._versions.report_copies(sidecars, now, requires_same_time=True)

    def _plan_snapshots(
        self, unheld_ids: set[str], missing_files: dict[tuple[str, str], Exposure], now: float
    ) -> Iterator[PendingImage]:
        """Submit the copies of the waiting exposures that the camera has overwritten or deleted."""
        for snapshot in self._spool.snapshots:
            if snapshot.due_monotonic is not None and snapshot.due_monotonic <= now:
                try:
                    yield from self._plan_source(
                        snapshot.source, snapshot.files, False, unheld_ids, missing_files, now, is_due=True
                    )
                except RetryableError:
                    continue
                except FileNotFoundError as error:
                    logger.error("cannot ingest the spooled copy of %s: %s", snapshot.source, error)
                    self._spool.remove_files(snapshot.files)
                except Exception as error:
                    _report_planning_error(snapshot.source, error)
                    snapshot.due_monotonic = now + RETRY_DELAY_S

    def _plan_source(
        self,
        source: str,
        members: dict[WatchedFile, Inspection],
        is_version: bool,
        unheld_ids: set[str],
        missing_files: dict[tuple[str, str], Exposure],
        now: float,
        *,
        is_due: bool = False,
    ) -> Iterator[PendingImage]:
        """`is_due` means that `members` are a snapshot, which waits for no further file."""
        if not any(file.is_final for file in members) or self._mark_unfinished_detectors(members):
            return
        source_path = self._directory / source
        is_new = not is_version and not source.endswith((_TRUNCATED_SUFFIX, _REFUSED_SUFFIX))
        owners = self._find_owners_of_late_sidecars(members) if is_new and not is_due else {}
        identities = {file: inspection.header for file, inspection in members.items() if file not in owners}
        exposures = split_exposures(identities, self._get_reference_files)
        exposures = self._assign_counted_sidecars(exposures)
        has_siblings = sum(bool(item.images) for item in exposures) > 1
        exposures += [
            ExposureFiles({}, [file for file, image in owners.items() if image.image_id == image_id])
            for image_id in {image.image_id for image in owners.values()}
        ]
        source = source.removesuffix(_REFUSED_SUFFIX)
        exposures.reverse()  # The newest goes first.
        for exposure in sorted(exposures, key=lambda exposure: not exposure.images):
            nearest = self._journal.find_nearest_image(self._directory / source, exposure.first_header)
            parent = owners.get(exposure.files[0])
            if is_new and not parent:
                parent = self._find_parent(exposure, nearest, missing_files)
            submitted_count, is_late = parent.file_count if parent else 0, parent is not None
            if parent:
                exposure.sidecars = [file for file in exposure.sidecars if _may_be_late_sidecar(file, parent)]
            parent = None if parent and parent.is_closed else parent
            if not is_due and self._may_have_unread_files(exposure):
                continue
            if parent and parent.submission_ids & unheld_ids:
                self._spool_exposure(source, exposure, members, now)
                continue
            if not parent and not exposure.images and self._withhold_sidecars(source, exposure, members, now):
                continue
            is_ready = is_due or self._is_ready(
                exposure, members, parent, submitted_count if is_new else None, now
            )
            if not is_ready and (not is_new or self._spool_exposure(source, exposure, members, now)):
                continue
            _remove_unfinished_copies(exposure, parent)
            records = [record for file in exposure.images if (record := members[file].record)]
            keys = LookupKeys(records, self._directory) if records and not parent else None
            if keys and is_new:
                files = {file: members[file] for file in exposure.files if file.is_final}
                if (statuses := self._find_earlier_images(files, keys, now, can_wait=not is_due)) is None:
                    self._spool_exposure(source, exposure, members, now)
                    continue
                if restored := self._restore_image(source_path, exposure, files, keys, statuses):
                    self._spool.remove_files(files)
                    yield restored
                    continue
            is_one_of_many = has_siblings or bool(exposure.images and nearest and nearest.records)
            is_in_directory = exposure.files[0].path.parent != self._directory
            name = name_exposure(exposure, self._directory) if is_in_directory and is_one_of_many else ""
            image_id = (
                parent.image_id if parent else self._journal.find_unused_id(create_image_id(name or source))
            )
            image = self._create_image(
                *(image_id, exposure, members, keys.list_declared_keys() if keys else []),
                is_version=is_version,
                missing_names=[name for key, name in missing_files if key == image_id] if parent else [],
                taken_names=[path.name for path in parent.fits_paths] if parent else [],
                adds_files=parent is not None,
                expects_all_detectors=is_new and not (is_late or self._completes_saved_files(exposure)),
            )
            self._journal.add_image(image, source_path, exposure.first_header, records)
            self._spool.remove_files(set(exposure.files))
            yield image

    def _assign_counted_sidecars(self, exposures: list[ExposureFiles]) -> list[ExposureFiles]:
        """Let an exposure with every detector keep its surplus sidecars if `file_count` needs just those."""
        for exposure in exposures:
            surplus = exposure.surplus_sidecars
            if surplus and len(exposure.files) + len(surplus) == self._options.file_count:
                detectors = self._get_reference_files(next(iter(exposure.images)))
                if 0 < len(detectors) <= len(exposure.images):
                    exposure.sidecars += surplus
                    exposures[-1].sidecars = [file for file in exposures[-1].sidecars if file not in surplus]
        return [exposure for exposure in exposures if exposure.files]

    def _find_owners_of_late_sidecars(
        self, members: dict[WatchedFile, Inspection]
    ) -> dict[WatchedFile, SubmittedImage]:
        """Return the submitted image that each sidecar names by its stem or directory, if that awaits it."""
        owners: dict[WatchedFile, SubmittedImage] = {}
        sidecars = [file for file, item in members.items() if file.is_final and not item.header]
        if self._options.file_count == 1 or not sidecars:
            return owners
        waiting_paths = (str(file.path) for file, item in members.items() if item.header)
        waiting_prefixes = {
            path[: end.start()] for path in waiting_paths for end in re.finditer("[-./_]|$", path)
        }
        for file in sidecars:
            prefixes = [file.path.parent / get_stem(file.path.name)]
            if self._directory not in (file.path.parent, file.path.parent.parent):
                prefixes.append(file.path.parent)
            for prefix in prefixes:
                if str(prefix) in waiting_prefixes:
                    break
                if image := self._journal.find_image_by_prefix(prefix):
                    if self._awaits_sidecars(image, [file], next(iter(image.list_headers()))):
                        owners[file] = image
                    break
        return owners

    def _spool_exposure(
        self, source: str, exposure: ExposureFiles, members: dict[WatchedFile, Inspection], now: float
    ) -> bool:
        """Copy a waiting exposure that is fresh and whose camera has paused. False if it must not wait."""
        files = {
            file: members[file]
            for file in exposure.files
            if members[file].record or (file.is_final and file not in exposure.images)
        }
        age_s = time.time() - exposure.readout_time
        is_paused = all(file.is_checked for file in exposure.images)
        if age_s > self._exposure_timeout_s or not is_paused or files.keys().isdisjoint(exposure.images):
            return True
        remaining_s = exposure.deadline_start_time + self._exposure_timeout_s - time.time()
        return self._spool.add_snapshot(ExposureSnapshot(source, files, now + remaining_s))

    def _find_earlier_images(
        self, files: dict[WatchedFile, Inspection], keys: LookupKeys, now: float, *, can_wait: bool
    ) -> list[ObjectStatus] | None:
        """Look up an exposure. Return None if it may predate the journal, and the summit cannot tell yet."""
        records = {file: item.record for file, item in files.items() if item.record}
        lookup_keys = keys.list_queried_keys()
        if any(file.readout_time < self._start_time for file in records):
            lookup_keys += keys.list_path_keys()  # The journal may be an older copy.
        if not can_wait or not all(
            file.readout_time < self._journal.start_time
            or record.pixels.digest in self._deferred_digests
            or (record.stem_path, not record.pixels.is_tile_compressed) in self._deferred_paths
            for file, record in records.items()
        ):
            return self._request_from_summit(self._find_images, lookup_keys)
        if now >= self._lookup_retry_monotonic:
            lookup_keys = list(
                dict.fromkeys([*lookup_keys, *keys.list_path_keys(), *list_file_digest_keys(files)])
            )
            try:
                return self._find_images([*lookup_keys, COMPLETE_LOOKUP_KEY])
            except RetryableError as error:
                if not self._deferred_digests:
                    logger.warning("cannot ingest the files that predate the journal: %s; retrying", error)
                self._lookup_retry_monotonic = now + _LOOKUP_RETRY_DELAY_S
        self._deferred_digests.update(record.pixels.digest for record in records.values())
        self._deferred_paths.update(
            (item.stem_path, item.pixels.is_tile_compressed) for item in records.values()
        )
        return None

    def _restore_image(
        self,
        source_path: Path,
        exposure: ExposureFiles,
        files: dict[WatchedFile, Inspection],
        keys: LookupKeys,
        statuses: list[ObjectStatus],
    ) -> PendingImage | None:
        """Journal and return the image of `exposure` if a watcher with another journal has submitted it."""
        candidates = []
        for status in statuses:
            submission_id, declared_keys = parse_camera_id(get_provenance(status).camera_id)
            is_match = keys.matches(declared_keys) if declared_keys else has_identical_files(status, files)
            if not is_match and keys.matches_samples(declared_keys):
                # An image of a lost journal predates this one, and one of a newer copy has its prefix.
                # Any other image is another camera's.
                earlier = status.summary.exposure
                own = self._declare_files(_PROBE_KEY, list(files), earlier.readout_time).exposure
                has_own_prefix = submission_id.startswith(self._submission_id_prefix)
                may_be_own = has_own_prefix or earlier.readout_time < self._journal.start_time
                is_match = may_be_own and not own.has_other_labels(earlier)
            if is_match and not any(
                map(self._journal.has_submission, (submission_id, get_submission_id(status)))
            ):
                candidates.append(restore_image(status, files, keys.has_same_files(declared_keys)))
        if not candidates:
            return None
        digests = {inspection.digest for inspection in files.values()}
        image, records = max(
            candidates, key=lambda item: (len(item[1]), sum(file.digest in digests for file in item[0].files))
        )
        self._journal.add_image(image, source_path, exposure.first_header, records)
        return image

    def _mark_unfinished_detectors(self, members: dict[WatchedFile, Inspection]) -> bool:
        """Treat each file without data that the reference has as a detector as truncated. True if any is."""
        is_marked = False
        for file, inspection in members.items():
            if inspection.detector_names is not None:
                neighbor = next((other for other, item in members.items() if item.header), file)
                detectors = self._get_reference_files(neighbor)
                is_named = len(detectors) > 1 and set(inspection.detector_names).intersection(
                    detectors.values()
                )
                if is_named or file.path.name in detectors:
                    file.state, is_marked = FileState.CLOSED_EARLY, True
        return is_marked

    def _may_have_unread_files(self, exposure: ExposureFiles) -> bool:
        is_whole = 1 < self._options.file_count <= len(exposure.files)
        return not is_whole and any(
            self._inspector.has_unread_neighbor(file, self._exposure_timeout_s) for file in exposure.files
        )

    def _withhold_sidecars(
        self, source: str, exposure: ExposureFiles, members: dict[WatchedFile, Inspection], now: float
    ) -> bool:
        """Whether sidecars without an exposure must not become an image now.

        They may precede their exposure, whose ID they would take. Or they are saved, and have only moved.
        """
        moved = {
            file: members[file]
            for file in exposure.sidecars
            if self._journal.find_saved_content(members[file].describe_file(file), requires_same_time=True)
        }
        image_id = create_image_id(source)
        takes_id = self._options.settle_s > 0 and self._journal.find_unused_id(image_id) == image_id
        nearest = self._journal.find_nearest_image(self._directory / source, exposure.first_header)
        submitted_paths = nearest.fits_paths if nearest else []
        waiting_paths = [file.path for file, inspection in members.items() if inspection.header]
        fits_names = [path.name for path in submitted_paths + waiting_paths]
        # After an image without sidecars, a later timestamp may be that of its own.
        may_be_late = (
            self._options.file_count == 1 and nearest and not (nearest.has_sidecars or waiting_paths)
        )
        is_numbered = any(
            (
                has_later_number(file.path.name, fits_names)
                and not (may_be_late and has_other_timestamp(file.path.name, fits_names))
            )
            or any(belongs_to_other_exposure(file.path, paths) for paths in (submitted_paths, waiting_paths))
            for file in exposure.sidecars
        )
        timeout_s = self._config.settings.seal_timeout_s
        if moved:  # A camera may also copy one file, with its time, into each exposure.
            due = {
                file: item
                for file, item in moved.items()
                if not (takes_id or is_numbered) or now - file.change_monotonic >= timeout_s
            }
            self._versions.report_copies(due, now, requires_same_time=True)
            return True
        first_time = self._sidecar_times.setdefault(source, min(file.readout_time for file in exposure.files))
        is_whole = 1 < self._options.file_count <= len(exposure.files)
        if is_numbered:  # The sidecars of successive exposures can wait without a gap.
            first_time, is_whole = min(file.readout_time for file in exposure.files), False
        return (takes_id or is_numbered) and not is_whole and time.time() - first_time < timeout_s

    def _find_parent(
        self,
        exposure: ExposureFiles,
        nearest: SubmittedImage | None,
        missing_files: dict[tuple[str, str], Exposure],
    ) -> SubmittedImage | None:
        """Return the image that `exposure` joins: `nearest`, or one whose files have moved beside it."""
        candidates = [nearest]
        if source := self._earlier_sources.get(exposure.files[0].path.parent):
            candidates.append(
                self._journal.find_nearest_image(self._directory / source, exposure.first_header)
            )
        return next(
            (item for item in candidates if item and self._can_join(exposure, item, missing_files)), None
        )

    def _completes_saved_files(self, exposure: ExposureFiles) -> bool:
        """Whether release 0.3.0, which journaled no image IDs, has saved other files of `exposure`."""
        time_s = exposure.first_header.time_s
        if time_s is not None:
            records = self._journal.list_earlier_release_records(time_s)
        else:
            records = self._journal.list_undated_earlier_release_records(exposure.files[0].path.parent)
            if len(records) + len(exposure.images) != self._count_expected_images(exposure):
                return False
        return bool(records) and self._can_join(
            exposure, SubmittedImage("", set(), len(records), records), {}
        )

    def _awaits_sidecars(
        self, image: SubmittedImage, sidecars: list[WatchedFile], first: WatchedFile
    ) -> bool:
        """Whether `image`, which has the file `first`, has every detector and still lacks counted files."""
        is_own = all(
            re.fullmatch(rf"{re.escape(create_image_id(file.source))}(\+\d+)?", image.image_id)
            or first.path.name.startswith(get_stem(file.path.name))
            or image.image_id == create_image_id(os.path.relpath(file.path.parent, self._directory))
            for file in sidecars
        )
        is_own = is_own and all(
            _may_be_late_sidecar(file, image) and not belongs_to_other_exposure(file.path, image.fits_paths)
            for file in sidecars
        )
        if not (is_own and image.file_count < self._options.file_count and first.path.exists()):
            return False
        return len(image.records) >= len(self._get_reference_files(first))

    def _can_join(
        self, exposure: ExposureFiles, image: SubmittedImage, missing_files: dict[tuple[str, str], Exposure]
    ) -> bool:
        """Whether `exposure` would have been a part of `image` if its files had arrived in time.

        `missing_files` has the exposure of each file that the summit is waiting for, by image ID and name.
        """
        if not image.records:
            expected = [missing_files.get((image.image_id, file.path.name)) for file in exposure.files]
            if expected[0] is None or not all(expected):
                return False
            # The files inherit the field, band and reference of the image.
            return (
                expected[0]
                == self._declare_files(_PROBE_KEY, exposure.files, expected[0].readout_time).exposure
            )
        earlier = image.list_headers()
        earlier_names, earlier_paths = {file.path.name for file in earlier}, set(image.fits_paths)
        earlier_detectors = {header.detector_names for header in earlier.values()}
        # Without a time of day, an earlier path with another FITS suffix may be the next exposure.
        earlier_stem_paths = set(map(get_stem_path, earlier_paths))
        same_stem_files = {
            file
            for file, header in exposure.images.items()
            if file.is_final and not header.has_time_of_day and get_stem_path(file.path) in earlier_stem_paths
        }
        for file in exposure.files:
            if file.path.name not in earlier_names and file not in same_stem_files:
                continue
            detector_names = exposure.images[file].detector_names if file in exposure.images else ()
            if file.path in earlier_paths or not any(detector_names) or detector_names in earlier_detectors:
                return False
        if not exposure.images:
            return self._awaits_sidecars(image, exposure.sidecars, next(iter(earlier)))
        reference_names = self._get_reference_files(next(iter(exposure.images)))
        for file in earlier:
            if moved := self._moved_files.get(file.fingerprint):
                file.path = moved.local_path.with_name(file.path.name)
        headers = {**earlier, **exposure.images}
        if not all(record.has_digest for record in image.records):  # Release 0.5 did not parse the times.
            headers = {file: msgspec.structs.replace(item, time_s=None) for file, item in headers.items()}
        return len(split_exposures({**headers}, lambda _: reference_names)) == 1

    def _get_reference_files(self, file: WatchedFile) -> dict[str, str]:
        if file.path.parent == self._directory and self._options.image_id_pattern == ".+":
            return {}  # A top-level file is a whole image.
        if (detectors := self._reference_files.get(file)) is None:
            declaration = self._declare_files(_PROBE_KEY, [file], time.time())
            detectors = self._request_from_summit(self._list_reference_files, declaration)
            self._reference_files[file] = detectors
        return detectors

    def _request_from_summit(self, request: Callable[[_Argument], _Reply], argument: _Argument) -> _Reply:
        if self._summit_error:
            raise RetryableError(str(self._summit_error))
        try:
            return request(argument)
        except RetryableError as error:
            logger.warning("cannot ingest new images: %s; retrying", error)
            self._summit_error = error
            raise

    def _is_ready(
        self,
        exposure: ExposureFiles,
        members: dict[WatchedFile, Inspection],
        parent: SubmittedImage | None,
        submitted_count: int | None,
        now: float,
    ) -> bool:
        """`submitted_count` files of this exposure are in earlier images. None if no count is expected."""
        final_files = [file for file in exposure.files if file.is_final]
        image_count = sum(file.is_final for file in exposure.images)
        if not final_files or (exposure.images and not image_count):
            return False
        missing_count = len(exposure.images) - image_count
        if submitted_count is not None:
            present_count = submitted_count + image_count
            expected_count = self._count_expected_images(exposure)
            # A dead detector is declared, but delays only a few images.
            if self._options.file_count == 1 and len(self._recent_file_counts) == _RECENT_EXPOSURE_COUNT:
                expected_count = min(expected_count, max(self._recent_file_counts.values()))
            missing_count = max(missing_count, expected_count - present_count)
        age_s = time.time() - exposure.deadline_start_time
        is_fresh = time.time() - exposure.readout_time < self._exposure_timeout_s
        can_be_spooled = submitted_count is not None and is_fresh
        may_grow = self._options.settle_s > 0 and any(
            members[file].lacks_extensions for file in exposure.images
        )
        if (
            missing_count <= 0
            and len(final_files) == len(exposure.files)
            and not (may_grow and can_be_spooled)
            and not self._may_be_mixed(exposure, parent)
        ):
            return True
        is_quiet = now - max(file.change_monotonic for file in final_files) > QUIET_PERIOD_S
        if not is_quiet or missing_count <= 0:
            return is_quiet
        # A late sidecar may be unable to join its image, so its wait counts from the end of the write.
        return age_s > self._exposure_timeout_s and not (is_fresh and self._lacks_only_sidecars(exposure))

    def _lacks_only_sidecars(self, exposure: ExposureFiles) -> bool:
        """Whether `exposure`, which has fewer files than expected, has every detector of its reference."""
        if self._options.file_count == 1 or not exposure.images:
            return False
        if not all(file.is_final for file in exposure.images):
            return False
        detector_count = len(exposure.images) - len(self._list_extra_images(exposure))
        return detector_count >= len(self._get_reference_files(next(iter(exposure.images))))

    def _count_expected_images(self, exposure: ExposureFiles) -> int:
        if self._options.file_count > 1:
            image_count = self._options.file_count - sum(file.is_final for file in exposure.sidecars)
            if exposure.images and (doubtful_count := exposure.count_doubtful_sidecars()):
                # These may be of other exposures, so they do not stand for a detector of the reference.
                detector_count = len(self._get_reference_files(next(iter(exposure.images))))
                return max(image_count, min(image_count + doubtful_count, detector_count))
            return image_count
        if not exposure.images or self._options.settle_s == 0:
            return 0
        return len(self._get_reference_files(next(iter(exposure.images)))) + len(
            self._list_extra_images(exposure)
        )

    def _list_extra_images(self, exposure: ExposureFiles) -> list[WatchedFile]:
        """Return the complete FITS files that pair with no file of the reference, if others do."""
        detectors = self._get_reference_files(next(iter(exposure.images)))
        stems = set(map(get_stem, detectors))
        labels = {label.partition(DETECTOR_RANGE_SEPARATOR)[0] for label in detectors.values()}
        unpaired = [
            file
            for file, header in exposure.images.items()
            if file.state is FileState.COMPLETE
            and get_stem(file.path.name) not in stems
            and labels.isdisjoint(header.detector_names)
        ]
        complete_count = sum(file.state is FileState.COMPLETE for file in exposure.images)
        return unpaired if len(unpaired) < complete_count else []

    def _may_be_mixed(self, exposure: ExposureFiles, parent: SubmittedImage | None) -> bool:
        """Whether further files may still show that those of `exposure` and `parent` are of two exposures."""
        if (first := next(iter(exposure.images), None)) is None:
            return False
        images = (parent.list_headers() if parent else {}) | exposure.images
        return may_be_two_exposures(images, self._get_reference_files(first))

    def _declare_files(
        self,
        key: ObjectKey,
        files: list[WatchedFile],
        readout_time: float,
        taken_names: Collection[str] = (),
        missing_names: Collection[str] = (),
    ) -> Declaration:
        names = name_files([file.path for file in files], self._directory, taken_names, missing_names)
        with link_files(dict(zip(names, map(self._spool.get_readable_path, files), strict=True))) as paths:
            return self._describe_files(key, paths, readout_time=readout_time, config=self._config)

    def _create_image(
        self,
        image_id: str,
        exposure: ExposureFiles,
        members: dict[WatchedFile, Inspection],
        lookup_keys: list[str],
        *,
        is_version: bool,
        missing_names: list[str],
        taken_names: list[str],
        adds_files: bool,
        expects_all_detectors: bool,
    ) -> PendingImage:
        """Declare the complete files, and the missing detectors by their file names or by their number."""
        files = [
            file for file in exposure.files if file.is_final or (file in exposure.images and not is_version)
        ]
        readout_time = exposure.deadline_start_time
        declaration = self._declare_files(
            ObjectKey(ObjectKind.IMAGE, image_id), files, readout_time, taken_names, missing_names
        )
        declaration = _use_missing_names(declaration, missing_names)
        pending_files = [
            members[file].describe_file(file, declared.name)
            for declared, file in zip(declaration.files, files, strict=True)
            if file.is_final
        ]
        declared_files = [
            msgspec.structs.replace(declared, is_image=False)
            if is_version or members[file].detector_names is not None or members[file].has_processed_preview
            else declared
            for declared, file in zip(declaration.files, files, strict=True)
        ]
        has_complete_image = any(file.state is FileState.COMPLETE for file in exposure.images)
        file_count = 0
        if has_complete_image and expects_all_detectors and declaration.exposure.is_science:
            names = {file.path.name for file in exposure.images.keys() - self._list_extra_images(exposure)}
            detectors = self._get_reference_files(next(iter(exposure.images)))
            absent_count = self._count_expected_images(exposure) - len(exposure.images)
            file_count = len(declared_files) + absent_count
            if names < detectors.keys() and absent_count > 0:
                # A placeholder leaves open whether the file will be processed.
                previewed = self._versions.list_previewed_detectors(exposure)
                declared_files += [
                    DeclaredFile(name, True, detectors[name])
                    for name in sorted(detectors.keys() - names)
                    if detectors[name] not in previewed
                ]
            if detectors:
                self._recent_file_counts[image_id] = len(exposure.images)
        elif adds_files and image_id in self._recent_file_counts:
            self._recent_file_counts[image_id] += len(exposure.images)
        submission_id = self._submission_id_prefix + secrets.token_hex(_SUBMISSION_ID_RANDOM_BYTES)
        declaration = msgspec.structs.replace(
            declaration,
            files=declared_files,
            camera_id=format_camera_id(submission_id, lookup_keys),
            is_single_host=len(pending_files) == len(declared_files) >= file_count,
            adds_files=adds_files,
            file_count=file_count if file_count > len(declared_files) else None,
        )
        return PendingImage(submission_id, declaration, pending_files)
