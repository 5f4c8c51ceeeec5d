"""Tells the files of new exposures from the copies and the later versions of submitted files.

Invariants:
- A later version of a FITS file, after a header edit or a compression, is archived without processing only
  once an earlier version is certain to get the alerts. Until then it waits, and may replace that version.
- A copy under any name is not submitted. It is reported as saved when its bytes are.
- Of several new copies, the original is the one that belongs to a mosaic, and otherwise the shortest name.
"""

import logging
import os
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

import msgspec

from polaris_relay.client.watch.exposures import (
    ExposureFiles,
    get_name_format,
    get_stem,
    has_distinct_detectors,
    split_exposures,
)
from polaris_relay.client.watch.identity import HeaderIdentity
from polaris_relay.client.watch.inspector import RETRY_DELAY_S, FileInspector, Inspection
from polaris_relay.client.watch.journal import (
    FitsRecord,
    PendingFile,
    PendingImage,
    SubmittedImage,
    WatchJournal,
)
from polaris_relay.client.watch.scanner import FINGERPRINT_PREFIX_BYTES, WatchedFile
from polaris_relay.model.errors import InvalidInputError, RetryableError

logger = logging.getLogger(__name__)

ReportSavedFiles = Callable[[str, list[PendingFile]], list[PendingFile]]
"""Reports files whose bytes the saved image with that ID has. Returns those that it has verified."""


class VersionSelector:
    def __init__(
        self,
        journal: WatchJournal,
        inspector: FileInspector,
        get_reference_files: Callable[[WatchedFile], dict[str, str]],
        report_saved_files: ReportSavedFiles,
        exposure_timeout_s: float,
    ) -> None:
        """`exposure_timeout_s` is the time for which a file waits for the others of its exposure."""
        self._journal, self._inspector, self._exposure_timeout_s = journal, inspector, exposure_timeout_s
        self._get_reference_files, self._report_saved_files = get_reference_files, report_saved_files
        self._previewed_files: dict[WatchedFile, HeaderIdentity] = {}
        """The files of the last scan whose previews have been submitted."""

    def select_files(
        self,
        inspections: dict[WatchedFile, Inspection],
        pending: Collection[PendingImage],
        published_ids: Collection[str],
        now: float,
    ) -> Iterator[tuple[WatchedFile, bool]]:
        """Yield each file that can be planned now, and whether it is a later version of a submitted file."""
        pending_ids = {image.submission_id for image in pending}
        unpublished_ids = pending_ids.difference(published_ids)
        self._previewed_files = {}
        selected: dict[bytes, list[FitsRecord]] = {}
        new_files: dict[Path, ExposureFiles] = {}
        repeated: list[tuple[WatchedFile, FitsRecord]] = []
        copies: dict[WatchedFile, Inspection] = {}

        def select_record(record: FitsRecord) -> None:
            for key in _list_keys(record):
                selected.setdefault(key, []).append(record)

        def is_selected(record: FitsRecord) -> bool:
            others = (other for key in _list_keys(record) for other in selected.get(key, ()))
            return record.stem_path in selected or any(map(record.has_same_exposure, others))

        ranks = self._rank_copies(inspections)
        # A path can give one of several equal files an earlier version. The choice among them ignores that.
        new_digests = {
            item.digest
            for item in inspections.values()
            if item.record and not self._journal.list_versions(item.record)
        }
        unsettled_headers = {inspections[file].header for file in ranks if not file.is_checked}
        files = sorted(inspections, key=lambda file: (len(file.path.name), file.path))
        for file in sorted(files, key=lambda file: ranks.get(file, ()), reverse=True):
            inspections[file].has_processed_preview = False  # The summit may have lost the preview.
            if (record := inspections[file].record) is None:
                yield file, False
            elif is_selected(record) or inspections[file].digest not in new_digests:
                repeated.append((file, record))
            elif file not in ranks and record.header in unsettled_headers and self.may_precede_exposure(file):
                continue  # It may be the preview of a detector whose file has not settled.
            else:
                select_record(record)
                new_files.setdefault(file.path.parent, ExposureFiles({})).images[file] = record.header
                yield file, False
        missing_paths = {
            file.local_path.with_name(name)
            for image in (pending if repeated else ())
            for file in image.files[:1]
            for name in image.missing_names
        }
        placeholder_directories = {
            file.local_path.parent
            for image in (pending if repeated else ())
            if image.declaration.file_count
            for file in image.files[:1]
        }
        for file, record in repeated:
            versions = self._journal.list_versions(record)
            originals = {
                item: other for item, other in versions if other.pixels.has_same_content(record.pixels)
            }
            # Dead detectors may have equal files, but not with one detector's cards or with noise.
            is_new_copy = is_selected(record) and (
                record.pixels.has_noise or self._is_paired_by_cards(file, record)
            )
            has_new_time = not is_new_copy and _has_new_time(record, [other for _, other in versions])
            submission_ids = [item for item, _ in versions]
            may_be_dead_detector = (
                record.stem_path not in selected
                and not any(_is_same_file(record, other) for _, other in versions)
                and self._is_named_detector(file, has_new_time, submission_ids)
            )
            has_preview = self._has_preview(file, record, [other for _, other in versions])
            inspections[file].has_processed_preview = has_preview
            if has_preview:
                self._previewed_files[file] = record.header
            may_join = may_be_dead_detector or has_preview
            if may_join and (
                file.path in missing_paths
                or (has_preview and file.path.parent in placeholder_directories)
                or self._joins_new_exposure(
                    file, record, new_files.get(file.path.parent), [] if has_preview else submission_ids
                )
            ):
                # A dead detector repeats the pixels of another exposure or detector.
                if not has_preview or unpublished_ids.isdisjoint(item for item, _ in versions):
                    yield file, False
            elif is_selected(record):
                continue  # It is compared with the selected file once that is in the journal.
            elif may_join and self.may_precede_exposure(file):
                continue
            elif self._journal.find_saved_content(
                inspections[file].describe_file(file), requires_same_time=False
            ):
                copies[file] = inspections[file]
            elif not pending_ids.isdisjoint(originals):
                self._inspector.record_move(file, inspections[file], requires_same_time=False)
            elif not all(other.has_digest for other in originals.values()):
                alias = msgspec.structs.replace(record, has_digest=False)
                self._journal.add_saved_aliases([file.fingerprint], [alias])
                self._inspector.postpone_files([file], now)
            elif unpublished_ids.isdisjoint(item for item, _ in versions):
                select_record(record)
                yield file, True
        self.report_copies(copies, now, requires_same_time=False)

    def list_previewed_detectors(self, exposure: ExposureFiles) -> set[str | None]:
        """Return the detector cards of each submitted preview that may be of `exposure`."""
        directory, time_s = next(iter(exposure.images)).path.parent, exposure.first_header.time_s
        headers = [header for file, header in self._previewed_files.items() if file.path.parent == directory]
        headers += [
            record.header
            for record in (self._journal.list_simultaneous_records(time_s) if time_s is not None else ())
            if Path(os.fsdecode(record.path)).parent in directory.parents
        ]
        return {name for header in headers for name in header.detector_names}

    def may_precede_exposure(self, file: WatchedFile) -> bool:
        """Whether other files of the exposure of `file` may be unwritten or unread."""
        timeout_s = self._exposure_timeout_s
        return time.time() - file.readout_time < timeout_s or self._inspector.has_unread_neighbor(
            file, timeout_s
        )

    def report_copies(
        self, files: dict[WatchedFile, Inspection], now: float, *, requires_same_time: bool
    ) -> None:
        """Report and journal those of `files` whose bytes are saved."""
        by_image: dict[str, dict[PendingFile, WatchedFile]] = {}
        for file, inspection in files.items():
            copy = inspection.describe_file(file)
            if image_id := self._journal.find_saved_content(copy, requires_same_time=requires_same_time):
                by_image.setdefault(image_id, {})[copy] = file
        for image_id, copies in by_image.items():
            self._inspector.postpone_files(copies.values(), now)
            try:
                reported = self._report_saved_files(image_id, list(copies))
            except OSError as error:
                logger.error(
                    "cannot report %s as saved: %s; retrying in %g s", image_id, error, RETRY_DELAY_S
                )
                continue
            records = [record for copy in reported if (record := files[copies[copy]].record)]
            self._journal.add_saved_aliases([copy.fingerprint for copy in reported], records)

    def _get_mosaic_files(self, file: WatchedFile) -> dict[str, str]:
        """Return the detectors of the reference of `file` by file name, if it has several."""
        try:
            detectors = self._get_reference_files(file)
        except (RetryableError, InvalidInputError, OSError):
            return {}  # Planning the exposure fails in the same way, and reports it.
        return detectors if len(detectors) > 1 else {}

    def _rank_copies(self, inspections: dict[WatchedFile, Inspection]) -> dict[WatchedFile, tuple[int, ...]]:
        """Rank each file of a mosaic whose header another file repeats. The highest is the original."""
        headers = {file: item.header for file, item in inspections.items() if item.header}
        header_counts = Counter(headers.values())
        complete_headers = {item.header for item in inspections.values() if item.record}
        formats = {file: (file.path.parent, get_name_format(get_stem(file.path.name))) for file in headers}
        format_counts = Counter(formats.values())
        detectors = {
            (file.source, header.detector_names if any(header.detector_names) else get_stem(file.path.name))
            for file, header in headers.items()
        }
        detector_counts, ranks = (
            Counter(source for source, _ in detectors),
            dict[WatchedFile, tuple[int, ...]](),
        )
        stems: dict[tuple[Path, HeaderIdentity], set[str]] = {}
        for file, header in headers.items():
            if header_counts[header] > 1 and header in complete_headers:
                if (key := (file.path.parent, header)) not in stems:
                    stems[key] = set(map(get_stem, self._get_mosaic_files(file)))
                if stems[key]:
                    is_named = get_stem(file.path.name) in stems[key]
                    ranks[file] = detector_counts[file.source], is_named, format_counts[formats[file]] > 1
        return ranks

    def _has_preview(self, file: WatchedFile, record: FitsRecord, versions: list[FitsRecord]) -> bool:
        """Whether `versions` are copies above the directory of `file` that pair with its reference."""
        return (
            bool(versions)
            and (record.header.has_time_of_day or record.pixels.has_noise)
            and all(
                Path(os.fsdecode(other.path)).parent in file.path.parent.parents
                and other.header == record.header
                and not _is_same_file(record, other)
                for other in versions
            )
            and self._is_paired_by_cards(file, record)
        )

    def _is_paired_by_cards(self, file: WatchedFile, record: FitsRecord) -> bool:
        return not set(record.header.detector_names).isdisjoint(self._get_mosaic_files(file).values())

    def _find_images(self, submission_ids: list[str]) -> Iterator[SubmittedImage]:
        return filter(None, map(self._journal.find_image_by_submission, filter(None, submission_ids)))

    def _joins_new_exposure(
        self,
        file: WatchedFile,
        record: FitsRecord,
        neighbors: ExposureFiles | None,
        submission_ids: list[str],
    ) -> bool:
        """Repeated noise is an edit, unless the new files repeat a detector of one of `submission_ids`."""
        partners = _list_new_partners(file, record, neighbors)
        if not (partners and record.pixels.has_noise and any(submission_ids)):
            return bool(partners)
        stems = set(map(get_stem, self._get_mosaic_files(file)))
        for image in self._find_images(submission_ids):
            headers = image.list_headers() | partners
            paired_names = {item.path.name for item in headers if get_stem(item.path.name) in stems}
            if not has_distinct_detectors(headers, paired_names):
                return True
        return False

    def _is_named_detector(self, file: WatchedFile, has_new_time: bool, submission_ids: list[str]) -> bool:
        """A file with `has_new_time` is no copy, so it may be a detector of a mosaic under any name.

        Without a reference, `submission_ids`, which have the file's pixels, show whether there is a mosaic.
        """
        try:
            if not (names := self._get_reference_files(file)):
                return has_new_time and any(
                    len(item.records) > 1 for item in self._find_images(submission_ids)
                )
            return file.path.name in names or (has_new_time and len(names) > 1)
        except (RetryableError, InvalidInputError, OSError):
            return True  # Planning the exposure fails in the same way, and reports it.


def _list_keys(record: FitsRecord) -> list[bytes]:
    """Return the keys by which the versions of a file within one scan find each other."""
    header, keys = record.header, list(filter(None, record.lookup_keys))
    if header.time_s is not None and any(header.detector_names):
        keys.append(msgspec.msgpack.encode((header.time_s, header.detector_names)))
    return keys


def _has_new_time(record: FitsRecord, versions: list[FitsRecord]) -> bool:
    header = record.header
    return header.time_s is not None and not any(
        header.has_same_time(other.header) or header.has_similar_time(other.header) for other in versions
    )


def _is_same_file(record: FitsRecord, earlier: FitsRecord) -> bool:
    """Whether the name and the time, or the path and the modification time, exclude another exposure."""
    prefix = earlier.fingerprint[:FINGERPRINT_PREFIX_BYTES]
    return record.has_same_name_and_time(earlier) or record.fingerprint.startswith(prefix)


def _list_new_partners(
    file: WatchedFile, record: FitsRecord, neighbors: ExposureFiles | None
) -> dict[WatchedFile, HeaderIdentity]:
    """Return those of `neighbors`, the files beside `file` that have new pixels, that share its exposure."""
    images = {**(neighbors.images if neighbors else {}), file: record.header}
    names = {item.path.name for item in images}
    exposures = split_exposures({**images}, lambda _: names)
    own = next(exposure.images for exposure in exposures if file in exposure.images)
    return {other: header for other, header in own.items() if other is not file}
