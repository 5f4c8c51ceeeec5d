"""What the committed batches of an image and of its supplementary images still lack."""

from collections.abc import Iterable

from polaris_relay.model.batch import CommittedBatch, DetectorResult, DetectorStatus
from polaris_relay.model.manifest import FileEntry
from polaris_relay.model.supplements import RETRIED_STATUSES

_PUBLISHED_STATUSES = (DetectorStatus.OK, DetectorStatus.TRUNCATED)


def _find_failed_extensions(result: DetectorResult) -> set[str]:
    """An extension that has an alert never counts as failed, whatever problem the pipeline reports for it."""
    failed = {p.extension for p in result.problems if p.extension and p.status in RETRIED_STATUSES}
    counts = zip(result.extension_names, result.extension_counts, strict=False)
    return failed - {name for name, count in counts if count}


class Coverage:
    def __init__(self, batches: Iterable[CommittedBatch]) -> None:
        self.attempted: dict[str, FileEntry] = {}
        """By file name, the entries that some batch was computed from."""
        self._failed_extensions: dict[str, set[str]] = {}
        """By detector, for each one that has published alerts, the extensions that have not."""
        for batch in batches:
            self.attempted |= {entry.file.name: entry for entry in batch.manifest.batch_entries}
            for result in batch.decode_batch().results:
                if result.status in _PUBLISHED_STATUSES:
                    failed = _find_failed_extensions(result)
                    previous = self._failed_extensions.get(result.detector, failed)
                    self._failed_extensions[result.detector] = previous & failed

    def lacks_alerts(self, detector: str) -> bool:
        return detector not in self._failed_extensions or bool(self._failed_extensions[detector])

    def list_retried_extensions(self, detector: str) -> tuple[str, ...]:
        """Return the extensions that a partly published mosaic lacks. It is empty for any other detector."""
        return tuple(sorted(self._failed_extensions.get(detector, ())))
