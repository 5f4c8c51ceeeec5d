"""The one-line note on an image that `polaris images` and the dashboard show."""

from collections.abc import Collection

from polaris_relay.health.problems import format_count
from polaris_relay.health.publishing import describe_failover
from polaris_relay.health.timeliness import ImageHealth
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import BatchOutcome, format_problem_counts


def describe_outcome(outcome: BatchOutcome | None, repaired_statuses: Collection[DetectorStatus]) -> str:
    """Return the detector problems that remain and the number of those repaired, or an empty string."""
    if outcome is None or not outcome.problems:
        return ""
    remaining = [problem for problem in outcome.problems if problem.status not in repaired_statuses]
    repaired_count = sum(loss.count for loss in outcome.losses if loss.status in repaired_statuses)
    parts = [format_problem_counts(remaining), f"{repaired_count:,} repaired" if repaired_count else ""]
    return f"of {format_count(outcome.detector_count, 'detector')} {'; '.join(filter(None, parts))}"


def format_image_note(
    *,
    partial: bool,
    missing_file_count: int,
    outcome: BatchOutcome | None,
    repaired_statuses: Collection[DetectorStatus],
    failover_reason: str | None,
) -> str:
    parts = [str(outcome.withdrawal)] if outcome and outcome.withdrawal else []
    if missing_file_count:
        parts.append(f"partial: {format_count(missing_file_count, 'file')} missing")
    elif partial:
        parts.append("partial: the camera abandoned files")
    if description := describe_outcome(outcome, repaired_statuses):
        parts.append(description)
    if failover_reason:
        parts.append(f"failed over: {describe_failover(failover_reason)}")
    return "; ".join(parts)


def describe_image(image: ImageHealth) -> str:
    summary = image.summary
    note = format_image_note(
        partial=summary.partial,
        missing_file_count=summary.missing_file_count,
        outcome=summary.batch.outcome if summary.batch else None,
        repaired_statuses=image.repaired_statuses,
        failover_reason=summary.batch.failover_reason if summary.batch else None,
    )
    return "; ".join(filter(None, ["its alerts are withdrawn" if image.is_withdrawn else "", note]))
