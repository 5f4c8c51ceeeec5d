"""What the committed batches of an image without a key, and of its supplementary images, still lack."""

from collections.abc import Collection, Iterable

from polaris_relay.model.batch import CommittedBatch, DetectorResult, DetectorStatus
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import FileEntry
from polaris_relay.model.supplements import LOST_FILE_REASONS, LOST_REFERENCE_REASON, RETRIED_STATUSES

PUBLISHED_STATUSES = (DetectorStatus.OK, DetectorStatus.TRUNCATED)


def find_failed_extensions(result: DetectorResult) -> set[str]:
    """An extension that has an alert never counts as failed, whatever problem the pipeline reports for it."""
    failed = {p.extension for p in result.problems if p.extension and p.status in RETRIED_STATUSES}
    counts = zip(result.extension_names, result.extension_counts, strict=False)
    return failed - {name for name, count in counts if count}


def find_lost_input(entry: FileEntry, result: DetectorResult) -> FileKey | None:
    """Return the science or reference file whose absence has made `result` fail."""
    if result.status is not DetectorStatus.FAILED:
        return None
    if result.reason in LOST_FILE_REASONS:
        return entry.file
    return entry.reference if result.reason == LOST_REFERENCE_REASON else None


class Coverage:
    """By file name: such an image has one file for each detector, whose name may change when it is paired."""

    def __init__(self, batches: Iterable[CommittedBatch], superseded_ids: Collection[str] = ()) -> None:
        """The batches of `superseded_ids` count as attempts that have published nothing."""
        self.attempted: dict[str, FileEntry] = {}
        """The entries that some batch was computed from."""
        self.lost_files: dict[str, FileKey] = {}
        """For each entry that its latest batch left out, the input file that no site could supply."""
        self._failed_extensions: dict[str, set[str]] = {}
        """For each file that has published alerts, the extensions that have not."""
        for batch in batches:
            self.attempted |= {entry.file.name: entry for entry in batch.manifest.batch_entries}
            file_names = {entry.detector: entry.file.name for entry in batch.manifest.batch_entries}
            for entry in batch.manifest.batch_entries:
                self.lost_files.pop(entry.file.name, None)
            for result in batch.decode_batch().results:
                if result.status is DetectorStatus.FAILED:
                    entry = self.attempted[file_names[result.detector]]
                    if lost_input := find_lost_input(entry, result):
                        self.lost_files[entry.file.name] = lost_input
                if result.status in PUBLISHED_STATUSES and batch.manifest.object_id not in superseded_ids:
                    name, failed = file_names[result.detector], find_failed_extensions(result)
                    self._failed_extensions[name] = self._failed_extensions.get(name, failed) & failed

    def list_published_entries(self) -> list[FileEntry]:
        return [self.attempted[name] for name in self._failed_extensions]

    def lacks_alerts(self, entry: FileEntry) -> bool:
        return entry.detector is not None and bool(self._failed_extensions.get(entry.file.name, True))

    def list_retried_extensions(self, entry: FileEntry) -> tuple[str, ...]:
        """Return the extensions that a partly published mosaic lacks. It is empty for any other file."""
        return tuple(sorted(self._failed_extensions.get(entry.file.name, ())))
