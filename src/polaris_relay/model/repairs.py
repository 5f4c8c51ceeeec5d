"""Which losses of a batch its image's supplementary images have made up for."""

import itertools
from collections.abc import Callable, Collection

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import BatchOutcome, ProblemCount
from polaris_relay.model.supplements import RETRIED_STATUSES, format_supplement_id, is_supplement_id

OutcomeLookup = Callable[[str], BatchOutcome | None]
"""Returns the outcome of the batch with an image ID, or None if there is none."""


def list_later_outcomes(image_id: str, get_outcome: OutcomeLookup) -> list[BatchOutcome]:
    """Return the outcomes of the supplementary images that follow `image_id`, which may be one itself."""
    prefix, last_number = format_supplement_id(image_id, 1).removesuffix("1"), 0
    if is_supplement_id(image_id):
        prefix = image_id.rstrip("0123456789")
        last_number = int(image_id.removeprefix(prefix))
    outcomes = (get_outcome(f"{prefix}{number}") for number in itertools.count(last_number + 1))
    return list(filter(None, itertools.takewhile(bool, outcomes)))


def find_repaired_statuses(
    image_id: str, outcome: BatchOutcome | None, get_outcome: OutcomeLookup
) -> tuple[DetectorStatus, ...]:
    """Return each status of the losses in `outcome` whose detectors all have their alerts by now."""
    if outcome is None or not outcome.losses or not (later := list_later_outcomes(image_id, get_outcome)):
        return ()
    completed = {detector for item in later for detector in item.completed_detectors}
    # A missing file can have no name yet, and release 0.4.0 recorded no names, so these are counted.
    other_count = sum(
        len(item.completed_detectors) or max(0, item.detector_count - _count_losses(item, RETRIED_STATUSES))
        for item in later
    ) - len(completed.intersection(outcome.retried_detectors))
    if not outcome.retried_detectors:
        other_count -= _count_losses(outcome, RETRIED_STATUSES)
    repaired: list[DetectorStatus] = []
    if other_count >= 0 and completed.issuperset(outcome.retried_detectors):
        repaired += RETRIED_STATUSES
    if other_count >= _count_losses(outcome, [DetectorStatus.MISSING]):
        repaired.append(DetectorStatus.MISSING)
    return tuple(loss.status for loss in outcome.losses if loss.status in repaired)


def list_remaining_losses(
    outcome: BatchOutcome | None, repaired_statuses: Collection[DetectorStatus]
) -> list[ProblemCount]:
    return [loss for loss in outcome.losses if loss.status not in repaired_statuses] if outcome else []


def is_repaired(outcome: BatchOutcome | None, repaired_statuses: Collection[DetectorStatus]) -> bool:
    """Whether the batch has losses, and none remains."""
    return bool(repaired_statuses) and not list_remaining_losses(outcome, repaired_statuses)


def _count_losses(outcome: BatchOutcome, statuses: Collection[DetectorStatus]) -> int:
    return sum(loss.count for loss in outcome.losses if loss.status in statuses)
