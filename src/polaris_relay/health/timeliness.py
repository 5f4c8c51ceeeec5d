"""Whether the alerts of each image were available to subscribers in time, and the on-time share."""

import enum
import math
from collections import Counter
from collections.abc import Container, Iterable, Sequence

import msgspec

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.api import BatchSummary, ObjectSummary
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import ProblemCount, add_problem_counts, format_problem_counts
from polaris_relay.model.outages import LinkOutage, get_delivery_outage_name, merge_outages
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
    """The batch is committed, and no gateway has been up since."""
    OVERDUE = "overdue"
    """The image is past its deadline without a batch."""
    PENDING = "pending"


class ImageHealth(msgspec.Struct):
    summary: ObjectSummary
    state: AlertState
    elapsed_s: float
    """From readout until a gateway could serve the batch, or until now if none could yet."""
    is_available: bool
    repaired_statuses: tuple[DetectorStatus, ...] = ()
    """The losses of the batch that supplementary images have repaired."""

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
    deadline_s: float
    due_count: int
    """Images whose batch is available, or whose deadline has passed."""
    on_time_share: float | None
    """None if no image is due, or if there is a `silent_source`."""
    silent_source: str | None
    """The summit, if none of its ledgers answers. The counts then lack the images that never left it."""
    state_counts: dict[AlertState, int]
    alert_count: int
    detector_count: int
    detector_problems: tuple[ProblemCount, ...]
    """Without those that have been repaired."""
    recovered_detector_count: int
    """Detectors that a supplementary image subtracted later. Its alerts are part of `alert_count`."""


def evaluate_images(
    config: ClusterConfig,
    summaries: Sequence[ObjectSummary],
    outages: Iterable[LinkOutage],
    silent_sites: Container[str],
    wall_time: float,
) -> list[ImageHealth]:
    """`outages` may lack records of `silent_sites`, so the other processing site's count for them too."""
    merged, sites = merge_outages(outages), config.processing_sites
    outages_by_site = {}
    relayed = [outage for outage in merged if outage.relayed_commit_time]
    for site, other_site in (sites, sites[::-1]):
        names = {
            get_delivery_outage_name(name) for name in (site, other_site if site in silent_sites else site)
        }
        outages_by_site[site] = merge_outages(
            msgspec.structs.replace(outage, link=site) for outage in merged if outage.link in names
        )

    outcomes = {item.object_key.object_id: item.batch.outcome for item in summaries if item.batch}

    relay_outages = [item for item in merged if item.link in config.links]

    def list_delivery_outages(batch: BatchSummary) -> list[LinkOutage]:
        """A site that is cut off from the summit commits nothing, so the other committed its candidate."""
        down_links = {item.link for item in relay_outages if _contains_time(item, batch.availability_time)}
        connected_sites = _find_connected_sites(config, down_links).intersection(sites)
        site = connected_sites.pop() if len(connected_sites) == 1 else batch.processing_site
        return outages_by_site.get(site, [])

    def get_delivery_time(batch: BatchSummary) -> float | None:
        if any(
            _contains_time(item, batch.availability_time) for site in sites for item in outages_by_site[site]
        ):
            return _get_delivery_time(batch, list_delivery_outages(batch), relayed)
        return batch.availability_time

    def evaluate_image(summary: ObjectSummary) -> ImageHealth:
        batch, deadline_s = summary.batch, config.settings.deadline_s
        time = get_delivery_time(batch) if batch else None
        elapsed_s = (wall_time if time is None else time) - summary.exposure.readout_time
        image_id = summary.object_key.object_id
        repaired_statuses = find_repaired_statuses(image_id, outcomes.get(image_id), outcomes.get)
        if batch is None:
            state = AlertState.OVERDUE if elapsed_s > deadline_s else AlertState.PENDING
        elif batch.outcome and batch.outcome.is_failure:
            state = (
                AlertState.REPAIRED if is_repaired(batch.outcome, repaired_statuses) else AlertState.FAILED
            )
        elif time is None:
            state = AlertState.UNDELIVERED
        else:
            state = AlertState.LATE if elapsed_s > deadline_s else AlertState.ON_TIME
        return ImageHealth(summary, state, elapsed_s, time is not None, repaired_statuses)

    return list(map(evaluate_image, summaries))


def compute_timeliness(
    config: ClusterConfig, images: list[ImageHealth], silent_sites: Container[str], since: float, until: float
) -> Timeliness:
    """`images` is sorted by readout time."""
    deadline_s, summit = config.settings.deadline_s, config.get_site(SiteRole.SOURCE)
    silent_source = summit if summit in silent_sites else None
    images = [image for image in images if since <= image.summary.exposure.readout_time < until]
    supplements = [image.summary.batch for image in images if image.is_supplement and image.summary.batch]
    images = [image for image in images if not image.is_supplement]
    state_counts = dict.fromkeys(AlertState, 0) | Counter(image.state for image in images)
    due_count = sum(image.is_available or image.elapsed_s > deadline_s for image in images)
    batches = [image.summary.batch for image in reversed(images) if image.summary.batch]
    outcomes = [batch.outcome for batch in batches if batch.outcome]
    return Timeliness(
        since=since,
        until=until,
        deadline_s=deadline_s,
        due_count=due_count,
        on_time_share=state_counts[AlertState.ON_TIME] / due_count
        if due_count and not silent_source
        else None,
        silent_source=silent_source,
        state_counts=state_counts,
        alert_count=sum(batch.alert_count for batch in batches + supplements),
        detector_count=sum(outcome.detector_count for outcome in outcomes),
        detector_problems=add_problem_counts(
            count for image in reversed(images) for count in image.remaining_problems
        ),
        recovered_detector_count=sum(
            batch.outcome.subtracted_count for batch in supplements if batch.outcome
        ),
    )


def format_share(timeliness: Timeliness) -> str | None:
    """Return the share as every display shows it. It is rounded down, so that 100% means every image."""
    if timeliness.silent_source:
        return "unknown"
    if not timeliness.due_count:
        return None
    return f"{1000 * timeliness.state_counts[AlertState.ON_TIME] // timeliness.due_count / 10:g}%"


def describe_counts(timeliness: Timeliness) -> str:
    """Return a text such as "5 of 8 images, 3 overdue"."""
    counts = timeliness.state_counts
    misses = (
        AlertState.LATE,
        AlertState.FAILED,
        AlertState.REPAIRED,
        AlertState.UNDELIVERED,
        AlertState.OVERDUE,
    )
    details = "".join(f", {counts[state]:,} {state}" for state in misses if counts[state])
    text = f"{counts[AlertState.ON_TIME]:,} of {timeliness.due_count:,} images{details}"
    if timeliness.silent_source:
        known_counts = f"; elsewhere {text}" if timeliness.due_count else ""
        return f"{timeliness.silent_source} does not answer{known_counts}"
    return text


def describe_timeliness(timeliness: Timeliness) -> str | None:
    share = format_share(timeliness)
    return share and f"{share} within {timeliness.deadline_s:g} s ({describe_counts(timeliness)})"


def describe_detectors(timeliness: Timeliness) -> str:
    """Return the counts and reasons of the detector problems, or an empty string without any."""
    recovered_count = timeliness.recovered_detector_count
    recovery = f"{recovered_count:,} recovered by supplementary images" if recovered_count else ""
    return "; ".join(filter(None, (format_problem_counts(timeliness.detector_problems), recovery)))


def find_current_latency(images: list[ImageHealth], wall_time: float) -> ImageHealth | None:
    """Return the newest image with available alerts, or a later one that has already waited longer.

    `images` is sorted by readout time. One with a readout time in the future has no latency.
    """
    waiting = None
    for image in reversed(images):
        if image.summary.exposure.readout_time > wall_time or image.is_supplement:
            continue
        if image.is_available:
            return waiting if waiting and waiting.elapsed_s > image.elapsed_s else image
        waiting = image
    return waiting


def _contains_time(outage: LinkOutage, time: float) -> bool:
    return outage.start_time <= time < (outage.end_time or math.inf)


def _find_connected_sites(config: ClusterConfig, down_links: Container[str]) -> set[str]:
    """Return the sites that have a route to the summit."""
    connected_sites = {config.get_site(SiteRole.SOURCE)}
    for _ in config.sites:
        for name, link in config.links.items():
            if link.role == "relay" and name not in down_links and connected_sites.intersection(link.sites):
                connected_sites.update(link.sites)
    return connected_sites


def _get_delivery_time(
    batch: BatchSummary, outages: list[LinkOutage], relayed: list[LinkOutage]
) -> float | None:
    """A batch that is committed during one of `outages` waits until either site has it and a gateway."""
    for outage in outages:
        if _contains_time(outage, batch.availability_time):
            end_times = (
                item.end_time
                for item in relayed
                if item.link != get_delivery_outage_name(batch.processing_site)
                and batch.availability_time <= item.relayed_commit_time
            )
            return min(filter(None, (outage.end_time, *end_times)), default=None)
    return batch.availability_time
