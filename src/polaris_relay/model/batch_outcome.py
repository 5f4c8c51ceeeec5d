"""The outcome of each detector of a batch, in full and as the counts that listings carry."""

from collections.abc import Iterable

import msgspec

from polaris_relay.model.batch import Batch, DetectorStatus, Problem
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.manifest import (
    BatchManifest,
    FileEntry,
    Manifest,
    SupplementaryManifest,
    get_exposure_index,
)
from polaris_relay.model.supplements import RETRIED_STATUSES
from polaris_relay.model.unnamed_files import fit_placeholders
from polaris_relay.model.withdrawals import Withdrawal

LOSS_LABELS = {
    DetectorStatus.FAILED: "failed",
    DetectorStatus.NO_REFERENCE: "skipped",
    DetectorStatus.MISSING: "missing",
    DetectorStatus.TRUNCATED: "truncated",
}
_STATUS_LABELS = LOSS_LABELS | {DetectorStatus.OK: "with warnings"}
_SUBTRACTED_STATUSES = (DetectorStatus.OK, DetectorStatus.TRUNCATED)


def get_status_label(status: DetectorStatus) -> str:
    return _STATUS_LABELS[status]


class ProblemCount(msgspec.Struct, frozen=True):
    """The detectors that have a problem of one `status`, with the first of them as an example."""

    status: DetectorStatus
    """OK means a warning: the detector lost no alert, but a value is null or substituted."""
    count: int
    detector: str
    reason: str

    def __str__(self) -> str:
        return f"{self.count:,} {get_status_label(self.status)} ({self.detector}: {self.reason})"


class BatchOutcome(msgspec.Struct, frozen=True):
    detector_count: int
    """Detectors that should have been subtracted. A calibration frame has none."""
    subtracted_count: int
    problems: tuple[ProblemCount, ...] = ()
    retried_files: tuple[str, ...] = ()
    """The files that `polaris reprocess` would subtract. A detector's name can change when it is paired."""
    missing_files: tuple[str, ...] = ()
    """The declared files that had not arrived. See also `model.unnamed_files`."""
    completed_files: tuple[str, ...] = ()
    """Of a supplementary image only: its files that are not in `retried_files`."""
    withdrawal: Withdrawal | msgspec.UnsetType = msgspec.UNSET
    """Of a supplementary image only: the earlier images whose alerts it retracts."""
    file_detectors: tuple[tuple[str, str], ...] | msgspec.UnsetType = msgspec.UNSET
    """Of a keyed image with losses, or a supplementary one: the name and the detector of each own file."""
    withheld_files: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """Those of `file_detectors` that the batch withholds."""
    exposure_index: int | msgspec.UnsetType = msgspec.UNSET
    """That of a SupplementaryManifest."""

    @property
    def is_failure(self) -> bool:
        return self.detector_count > 0 and self.subtracted_count == 0

    @property
    def losses(self) -> tuple[ProblemCount, ...]:
        """The `problems` that cost alerts."""
        return tuple(problem for problem in self.problems if problem.status in LOSS_LABELS)


def list_detector_problems(manifest: BatchManifest, batch: Batch) -> dict[str, list[Problem]]:
    """Return the problems of every detector, including those skipped because the image has no reference."""
    problems = {result.detector: result.list_problems() for result in batch.results}
    if manifest.exposure.is_science:
        skipped = Problem(DetectorStatus.NO_REFERENCE, batch.empty_reason or "no reference")
        for entry in manifest.batch_entries:
            if entry.detector is not None:
                problems.setdefault(entry.detector, [skipped])
    return problems


def _list_missing_files(manifest: BatchManifest) -> tuple[str, ...]:
    if isinstance(manifest, SupplementaryManifest):
        return manifest.absent_detectors or ()
    return manifest.missing_files or tuple(
        sorted(fit_placeholders(set(), len(manifest.absent_detectors or ())))
    )


def has_detectors(manifest: Manifest) -> bool:
    """Return False for a reference, and for an image of sidecars only."""
    return isinstance(manifest, BatchManifest) and (
        any(entry.detector for entry in manifest.batch_entries) or bool(_list_missing_files(manifest))
    )


def _is_other_exposure(entry: FileEntry) -> bool:
    return entry.origin is not None and entry.origin.withheld is WithheldReason.KEY_REUSED


def _get_outcome_name(entry: FileEntry) -> str:
    """A file that reuses the key may have the name of one of the image's own, which it does not repair."""
    return (
        f"{entry.file.digest[:4].hex()}/{entry.file.name}" if _is_other_exposure(entry) else entry.file.name
    )


def _add_keyed_files(outcome: BatchOutcome, manifest: BatchManifest) -> BatchOutcome:
    own = [entry for entry in manifest.batch_entries if not _is_other_exposure(entry)]
    withheld = {
        e.archived_detector: e.file.name
        for e in own
        if e.archived_detector and e.origin and e.origin.withheld
    }
    processed = {entry.detector: entry.file.name for entry in own if entry.detector}
    return msgspec.structs.replace(
        outcome,
        file_detectors=tuple((name, detector) for detector, name in (withheld | processed).items()),
        withheld_files=tuple(name for detector, name in withheld.items() if detector not in processed),
    )


def summarize_outcome(manifest: BatchManifest, batch: Batch) -> BatchOutcome:
    problems_by_detector = list_detector_problems(manifest, batch)
    counts = (
        ProblemCount(status, 1, detector, reason)
        for detector, problems in problems_by_detector.items()
        for status, reason in {problem.status: problem.reason for problem in reversed(problems)}.items()
    )
    subtracted_count = sum(result.status in _SUBTRACTED_STATUSES for result in batch.results)
    retried, completed = list[str](), list[str]()
    for entry in manifest.batch_entries:
        problems = problems_by_detector.get(entry.detector or "", ())
        if any(problem.status in RETRIED_STATUSES for problem in problems):
            retried.append(_get_outcome_name(entry))
        elif entry.detector and isinstance(manifest, SupplementaryManifest):
            completed.append(_get_outcome_name(entry))
    outcome = BatchOutcome(
        len(problems_by_detector),
        subtracted_count,
        add_problem_counts(counts),
        retried_files=tuple(retried),
        missing_files=_list_missing_files(manifest),
        completed_files=tuple(completed),
        withdrawal=batch.withdrawal,
        exposure_index=get_exposure_index(manifest) or msgspec.UNSET,
    )
    is_keyed = manifest.exposure.key is not None
    return _add_keyed_files(outcome, manifest) if is_keyed and (completed or outcome.losses) else outcome


def add_problem_counts(counts: Iterable[ProblemCount]) -> tuple[ProblemCount, ...]:
    """Return one total for each status, most severe first. The first of `counts` supplies the example."""
    totals: dict[DetectorStatus, ProblemCount] = {}
    for count in counts:
        previous = totals.get(count.status)
        totals[count.status] = (
            msgspec.structs.replace(previous, count=previous.count + count.count) if previous else count
        )
    return tuple(totals[status] for status in _STATUS_LABELS if status in totals)


def format_problem_counts(counts: Iterable[ProblemCount]) -> str:
    return "; ".join(map(str, counts))
