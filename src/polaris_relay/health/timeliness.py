"""Whether the alerts of each image were available to subscribers in time, and the on-time share."""

import enum
from collections import Counter
from collections.abc import Container, Sequence

import msgspec

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.api import ObjectSummary
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import ProblemCount, add_problem_counts, format_problem_counts
from polaris_relay.model.deliveries import UNDELIVERED
from polaris_relay.model.repairs import find_repaired_statuses, is_repaired
from polaris_relay.model.supplements import is_supplement_id


class AlertState(enum.StrEnum):
    ON_TIME = "on_time"
    LATE = "late"
    FAILED = "failed"
    """The image has a batch, but none of its detectors was subtracted."""
    REPAIRED = "repaired"
    """The image was FAILED, and supplementary images have the alerts of all of its detectors."""
    UNDELIVERED = "undelivered"
    """The batch is committed, and no gateway has reported that it serves it."""
    UNKNOWN = "unknown"
    """The delivery was not recorded, or the gateway did not know the age of the image."""
    OVERDUE = "overdue"
    """The image is past its deadline without a batch."""
    PENDING = "pending"
    NOT_SCIENCE = "not_science"
    """A calibration frame, an archive-only image or one of sidecars only. It has no deadline."""


class ImageHealth(msgspec.Struct):
    summary: ObjectSummary
    state: AlertState
    elapsed_s: float
    """From readout until a gateway could serve the batch, or until now if none could yet."""
    is_available: bool
    """Whether `elapsed_s` is a recorded latency. Without a record it is that of the commit."""
    is_due: bool
    """Whether the image counts toward the on-time share."""
    repaired_statuses: tuple[DetectorStatus, ...] = ()
    """The losses of the batch that supplementary images have repaired."""
    is_withdrawn: bool = False
    deadline_s: float | None = None
    """The deadline by which `state` is judged. None if it has changed since, and was not recorded."""

    @property
    def remaining_problems(self) -> tuple[ProblemCount, ...]:
        outcome = self.summary.batch.outcome if self.summary.batch else None
        problems = outcome.problems if outcome else ()
        return tuple(problem for problem in problems if problem.status not in self.repaired_statuses)

    @property
    def is_supplement(self) -> bool:
        """A supplementary image has its parent's readout time, so it has no latency of its own."""
        return is_supplement_id(self.summary.object_key.object_id)


class Timeliness(msgspec.Struct, kw_only=True):
    """Of the images read out from `since` until before `until`."""

    since: float
    until: float
    deadline_s: float | None
    """None if the images have different deadlines."""
    due_count: int
    """Science images that have been delivered, have failed or are past their deadline."""
    on_time_share: float | None
    """None if no due image has a known state, or if there is a `silent_source`."""
    silent_source: str | None
    """The summit, if none of its ledgers answers. The counts then lack the images that never left it."""
    state_counts: dict[AlertState, int]
    alert_count: int
    """The alerts that stand."""
    withdrawn_alert_count: int = 0
    detector_count: int
    detector_problems: tuple[ProblemCount, ...]
    """Without those that have been repaired."""
    recovered_detector_count: int
    """Detectors that a supplementary image subtracted later. Its alerts are part of `alert_count`."""


def evaluate_images(
    config: ClusterConfig, summaries: Sequence[ObjectSummary], wall_time: float
) -> list[ImageHealth]:
    outcomes = {item.object_key.object_id: item.batch.outcome for item in summaries if item.batch}
    withdrawals = (outcome.withdrawal for outcome in outcomes.values() if outcome and outcome.withdrawal)
    withdrawn_ids = {image_id for withdrawal in withdrawals for image_id in withdrawal.image_ids}

    def evaluate_image(summary: ObjectSummary) -> ImageHealth:
        batch, exposure, image_id = summary.batch, summary.exposure, summary.object_key.object_id
        deadline_s, delivery = config.get_deadline_s(exposure.instrument), batch.delivery if batch else None
        latency_s = delivery.latency_s if delivery else None
        if delivery and delivery.deadline_s is not msgspec.UNSET:
            deadline_s = delivery.deadline_s
        if batch and delivery is None:
            elapsed_s = batch.availability_time - exposure.readout_time
        else:
            elapsed_s = wall_time - exposure.readout_time if latency_s is None else latency_s
        repaired_statuses = find_repaired_statuses(image_id, outcomes.get(image_id), outcomes.get)
        if not summary.is_science:
            state = AlertState.NOT_SCIENCE
        elif batch is None:
            state = AlertState.OVERDUE if elapsed_s > deadline_s else AlertState.PENDING
        elif batch.outcome and batch.outcome.is_failure:
            state = (
                AlertState.REPAIRED if is_repaired(batch.outcome, repaired_statuses) else AlertState.FAILED
            )
        elif delivery == UNDELIVERED:
            state = AlertState.UNDELIVERED
        elif delivery and delivery.is_on_time:
            state = AlertState.ON_TIME
        else:
            state = AlertState.LATE if elapsed_s > deadline_s else AlertState.UNKNOWN
        is_due = state is not AlertState.NOT_SCIENCE and (
            elapsed_s > deadline_s or state not in (AlertState.PENDING, AlertState.UNDELIVERED)
        )
        is_available = latency_s is not None and state is not AlertState.UNKNOWN
        image = ImageHealth(
            summary, state, elapsed_s, is_available, is_due, repaired_statuses, image_id in withdrawn_ids
        )
        image.deadline_s = None if state is AlertState.ON_TIME and elapsed_s > deadline_s else deadline_s
        return image

    return list(map(evaluate_image, summaries))


def compute_timeliness(
    config: ClusterConfig, images: list[ImageHealth], silent_sites: Container[str], since: float, until: float
) -> Timeliness:
    """`images` is sorted by readout time."""
    summit = config.get_site(SiteRole.SOURCE)
    silent_source = summit if summit in silent_sites else None
    images = [image for image in images if since <= image.summary.exposure.readout_time < until]
    alert_counts = Counter[bool]()
    for image in images:
        alert_counts[image.is_withdrawn] += image.summary.batch.alert_count if image.summary.batch else 0
    supplements = [
        image.summary.batch
        for image in images
        if image.is_supplement and image.summary.batch and not image.is_withdrawn
    ]
    images = [image for image in images if not image.is_supplement]
    state_counts = dict.fromkeys(AlertState, 0) | Counter(image.state for image in images)
    due_count = sum(image.is_due for image in images)
    deadlines_s = {image.deadline_s for image in images if image.is_due} or {config.get_deadline_s(None)}
    batches = (image.summary.batch for image in images)
    outcomes = [batch.outcome for batch in batches if batch and batch.outcome]
    return Timeliness(
        since=since,
        until=until,
        deadline_s=next(iter(deadlines_s)) if len(deadlines_s) == 1 else None,
        due_count=due_count,
        on_time_share=state_counts[AlertState.ON_TIME] / due_count
        if due_count > state_counts[AlertState.UNKNOWN] and not silent_source
        else None,
        silent_source=silent_source,
        state_counts=state_counts,
        alert_count=alert_counts[False],
        withdrawn_alert_count=alert_counts[True],
        detector_count=sum(outcome.detector_count for outcome in outcomes),
        detector_problems=add_problem_counts(
            count for image in reversed(images) for count in image.remaining_problems
        ),
        recovered_detector_count=sum(
            batch.outcome.subtracted_count
            for batch in supplements
            if batch.outcome and not batch.outcome.withdrawal
        ),
    )


def format_share(timeliness: Timeliness) -> str | None:
    """Return the share as every display shows it. It is rounded down, so that 100% means every image."""
    if timeliness.on_time_share is None:
        return "unknown" if timeliness.silent_source or timeliness.due_count else None
    counts = timeliness.state_counts
    prefix = "at least " if counts[AlertState.UNKNOWN] else ""
    return f"{prefix}{1000 * counts[AlertState.ON_TIME] // timeliness.due_count / 10:g}%"


def describe_counts(timeliness: Timeliness) -> str:
    """Return a text such as "5 of 8 images, 3 overdue"."""
    counts = timeliness.state_counts
    misses = (
        AlertState.LATE,
        AlertState.FAILED,
        AlertState.REPAIRED,
        AlertState.UNDELIVERED,
        AlertState.OVERDUE,
        AlertState.UNKNOWN,
    )
    details = "".join(f", {counts[state]:,} {state}" for state in misses if counts[state])
    text = f"{counts[AlertState.ON_TIME]:,} of {timeliness.due_count:,} images{details}"
    if timeliness.silent_source:
        known_counts = f"; elsewhere {text}" if timeliness.due_count else ""
        return f"{timeliness.silent_source} does not answer{known_counts}"
    return text


def describe_timeliness(timeliness: Timeliness) -> str | None:
    share = format_share(timeliness)
    deadline = f"{timeliness.deadline_s:g} s" if timeliness.deadline_s else "each instrument's deadline"
    return share and f"{share} within {deadline} ({describe_counts(timeliness)})"


def describe_detectors(timeliness: Timeliness) -> str:
    """Return the counts and reasons of the detector problems, or an empty string without any."""
    recovered_count = timeliness.recovered_detector_count
    recovery = f"{recovered_count:,} recovered by supplementary images" if recovered_count else ""
    return "; ".join(filter(None, (format_problem_counts(timeliness.detector_problems), recovery)))


def find_current_latency(images: list[ImageHealth], wall_time: float) -> ImageHealth | None:
    """Return the newest delivered science image, or a later one that has already waited longer.

    `images` is sorted by readout time. One with a readout time in the future has no latency.
    """
    waiting = None
    for image in reversed(images):
        summary, batch = image.summary, image.summary.batch
        if summary.exposure.readout_time > wall_time or image.is_supplement or not summary.is_science:
            continue
        if batch and batch.delivery != UNDELIVERED:
            return waiting if waiting and waiting.elapsed_s > image.elapsed_s else image
        waiting = image
    return waiting
