"""Which losses of a batch its image's supplementary images have repaired."""

import itertools
from collections.abc import Callable, Collection

from msgspec import UNSET
from msgspec.structs import replace

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import BatchOutcome, ProblemCount
from polaris_relay.model.supplements import RETRIED_STATUSES, format_supplement_id, is_supplement_id
from polaris_relay.model.unnamed_files import is_placeholder
from polaris_relay.model.withdrawals import Withdrawal

OutcomeLookup = Callable[[str], BatchOutcome | None]
"""Returns the outcome of the batch with an image ID, or None if there is none."""


def _read_later_outcomes(image_id: str, get_outcome: OutcomeLookup) -> dict[str, BatchOutcome]:
    """Return, by ID, the supplementary images that follow `image_id`, which may be one itself."""
    prefix, last_number = format_supplement_id(image_id, 1).removesuffix("1"), 0
    if is_supplement_id(image_id):
        prefix = image_id.rstrip("0123456789")
        last_number = int(image_id.removeprefix(prefix))
    outcomes, numbers = {}, itertools.count(last_number + 1)
    while outcome := get_outcome(later_id := f"{prefix}{next(numbers)}"):
        outcomes[later_id] = outcome
    return outcomes


def list_later_outcomes(image_id: str, get_outcome: OutcomeLookup) -> list[BatchOutcome]:
    """Return the outcomes of the supplementary images that follow `image_id` and are not withdrawn."""
    outcomes = _read_later_outcomes(image_id, get_outcome)
    withdrawals = (outcome.withdrawal for outcome in outcomes.values() if outcome.withdrawal)
    withdrawn_ids = {withdrawn_id for withdrawal in withdrawals for withdrawn_id in withdrawal.image_ids}
    return [outcome for later_id, outcome in outcomes.items() if later_id not in withdrawn_ids]


def find_withdrawal(image_id: str, get_outcome: OutcomeLookup) -> tuple[str, Withdrawal] | None:
    """Return the first supplementary image that has withdrawn `image_id`, and its record."""
    for later_id, outcome in _read_later_outcomes(image_id, get_outcome).items():
        if outcome.withdrawal and image_id in outcome.withdrawal.image_ids:
            return later_id, outcome.withdrawal
    return None


def is_retracted(image_id: str, get_outcome: OutcomeLookup) -> bool:
    """Whether the image is withdrawn and has no replacement, so that none of its detectors is owed alerts."""
    # A later image that supersedes none of these may be of another exposure with the same key.
    version_ids, withdrawn_ids = {image_id}, set[str]()
    for later_id, outcome in _read_later_outcomes(image_id, get_outcome).items():
        if outcome.withdrawal:
            withdrawn_ids.update(outcome.withdrawal.image_ids)
            if outcome.detector_count and not version_ids.isdisjoint(outcome.withdrawal.image_ids):
                version_ids.add(later_id)
    return version_ids <= withdrawn_ids


def _match_completed_files(outcome: BatchOutcome, later: list[BatchOutcome]) -> tuple[set[str], set[str]]:
    """Return the files that have their alerts in `later`, and those of them whose detector `outcome` lacks.

    All files of one detector of a keyed image have the name of the first.
    """
    first_names = {detector: name for name, detector in outcome.file_detectors or ()}
    own_names = {*outcome.retried_files, *first_names.values()}
    completed, late = set[str](), set[str]()
    for item in later:
        detectors = dict(item.file_detectors or ())
        for name in item.completed_files:
            first_name = first_names.setdefault(detectors[name], name) if name in detectors else name
            completed.add(first_name)
            if first_name not in own_names and (name in detectors or item.file_detectors is UNSET):
                late.add(first_name)
    return completed, late


def find_repaired_statuses(
    image_id: str, outcome: BatchOutcome | None, get_outcome: OutcomeLookup
) -> tuple[DetectorStatus, ...]:
    """Return each status of the losses in `outcome` whose detectors all have their alerts by now.

    No status is repaired while a file that the batch withholds has no alerts.
    """
    if outcome is None or not outcome.losses or not (later := list_later_outcomes(image_id, get_outcome)):
        return ()
    completed, late = _match_completed_files(outcome, later)
    if not completed.issuperset(outcome.withheld_files or ()):
        return ()
    repaired: list[DetectorStatus] = []
    if outcome.retried_files and completed.issuperset(outcome.retried_files):
        repaired += RETRIED_STATUSES
    if _includes_missing_files(late, outcome):
        repaired.append(DetectorStatus.MISSING)
    return tuple(loss.status for loss in outcome.losses if loss.status in repaired)


def list_remaining_losses(
    outcome: BatchOutcome | None, repaired_statuses: Collection[DetectorStatus]
) -> list[ProblemCount]:
    return [loss for loss in outcome.losses if loss.status not in repaired_statuses] if outcome else []


def count_unrepaired_losses(
    image_id: str, outcome: BatchOutcome, get_outcome: OutcomeLookup
) -> list[ProblemCount]:
    """Return the remaining losses, without the repaired detectors of a status that is partly repaired."""
    completed, late = _match_completed_files(outcome, list_later_outcomes(image_id, get_outcome))
    withheld = set(outcome.withheld_files or ()) - completed
    retried, missing = set(outcome.retried_files), set(outcome.missing_files)
    unnamed_count = min(len(late - missing), sum(map(is_placeholder, missing)))
    filled_placeholders = set(sorted(filter(is_placeholder, missing))[:unnamed_count])
    losses = []
    for loss in list_remaining_losses(outcome, find_repaired_statuses(image_id, outcome, get_outcome)):
        if loss.status is DetectorStatus.MISSING and (count := len(completed & missing) + unnamed_count):
            losses.append(
                _reduce_loss(loss, loss.count - count, missing - completed - filled_placeholders or withheld)
            )
        elif loss.status in RETRIED_STATUSES and retried & completed:
            losses.append(
                _reduce_loss(loss, min(loss.count, len(retried - completed)), retried - completed or withheld)
            )
        else:
            losses.append(loss)
    return losses


def _reduce_loss(loss: ProblemCount, count: int, remaining_files: set[str]) -> ProblemCount:
    """Return `loss` with `count` detectors, and with one of `remaining_files` as its example."""
    if loss.detector in remaining_files:
        return replace(loss, count=max(count, 1))
    example = min(remaining_files, default="unnamed")
    return ProblemCount(loss.status, max(count, 1), example, "no supplementary image has its alerts")


def is_repaired(outcome: BatchOutcome | None, repaired_statuses: Collection[DetectorStatus]) -> bool:
    """Whether the batch has losses, and none remains."""
    return bool(repaired_statuses) and not list_remaining_losses(outcome, repaired_statuses)


def _includes_missing_files(late_files: set[str], outcome: BatchOutcome) -> bool:
    """A placeholder matches any file that was not declared. No file supplies an absent extension."""
    missing_count = sum(loss.count for loss in outcome.losses if loss.status is DetectorStatus.MISSING)
    named_files = {name for name in outcome.missing_files if not is_placeholder(name)}
    return named_files <= late_files and missing_count == len(outcome.missing_files) <= len(late_files)
