"""The one-line note on an image that `polaris images` and the dashboard show."""

from polaris_relay.health.problems import format_count
from polaris_relay.health.publishing import describe_failover
from polaris_relay.model.api import ObjectSummary
from polaris_relay.model.batch_outcome import BatchOutcome, format_problem_counts


def format_image_note(
    *, partial: bool, missing_file_count: int, outcome: BatchOutcome | None, failover_reason: str | None
) -> str:
    parts = []
    if missing_file_count:
        parts.append(f"partial: {format_count(missing_file_count, 'file')} missing")
    elif partial:
        parts.append("partial: the camera abandoned files")
    if outcome and outcome.problems:
        parts.append(
            f"of {format_count(outcome.detector_count, 'detector')} {format_problem_counts(outcome.problems)}"
        )
    if failover_reason:
        parts.append(f"failed over: {describe_failover(failover_reason)}")
    return "; ".join(parts)


def describe_image(summary: ObjectSummary) -> str:
    return format_image_note(
        partial=summary.partial,
        missing_file_count=summary.missing_file_count,
        outcome=summary.batch.outcome if summary.batch else None,
        failover_reason=summary.batch.failover_reason if summary.batch else None,
    )
