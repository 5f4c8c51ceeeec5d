"""The night report: images, the on-time share, link outages and the completeness of each site."""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Sequence

import msgspec

from polaris_relay.client.operations.listing import Listing, list_cluster_objects
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway_api.instruments import list_unstated_warnings
from polaris_relay.health.timeliness import (
    AlertState,
    ImageHealth,
    Timeliness,
    compute_timeliness,
    evaluate_images,
)
from polaris_relay.model.api import CopyState
from polaris_relay.model.batch_outcome import ProblemCount
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.outages import LinkOutage, merge_outages
from polaris_relay.model.repairs import is_repaired
from polaris_relay.model.times import format_time

logger = logging.getLogger(__name__)

REPORTED_PERCENTILES = {"p50": 50, "p99": 99, "max": 100}
_CLUSTER_START_S = 15.0
"""The ledgers of a new cluster start within this time."""


class InstrumentReport(msgspec.Struct):
    instrument: str | None
    deadline_s: float
    """That of the newest due image."""
    image_count: int
    timeliness: Timeliness
    latency_s: dict[str, float]


class NightReport(msgspec.Struct, kw_only=True):
    since: float
    until: float
    image_count: int
    total_bytes: int
    saved_count: int
    batch_count: int
    alert_count: int
    batch_counts_by_site: dict[str, int]
    failover_counts: dict[str, int]
    """Batches of the standby site, by the reason of the failover."""
    deadline_s: float | None
    on_time_share: float | None
    timeliness: Timeliness
    latency_s: dict[str, float]
    """p50, p99 and max of the recorded times from readout until a gateway could serve a science batch."""
    instruments: list[InstrumentReport]
    """The lowest on-time share first, and then the highest latency in proportion to the deadline."""
    late_image_ids: list[str]
    pending_image_ids: list[str]
    """Images without a batch."""
    undelivered_image_ids: list[str]
    unknown_image_ids: list[str]
    """Images whose delivery time is unknown."""
    failed_image_ids: list[str]
    """Images of which no detector was subtracted."""
    repaired_image_ids: list[str]
    """Images whose batch lacks alerts, all of which supplementary images have."""
    partial_image_ids: list[str]
    detector_problems_by_image: dict[str, tuple[ProblemCount, ...]]
    outages: list[LinkOutage]
    copy_counts_by_site: dict[str, dict[CopyState, int]]
    unreachable_sites: dict[str, str]
    outage_log_start_times: dict[str, float] = {}
    """By site, the time before which its ledgers have lost their records, so that `outages` may lack some."""


async def fetch_report(
    client: AsyncOperatorClient, since: float, until: float, instrument: str | Sequence[str] | None = None
) -> NightReport:
    listing = await list_cluster_objects(client, ObjectKind.IMAGE, since, until)
    if instrument:
        names = [instrument] if isinstance(instrument, str) else instrument
        unstated_count = sum(item.exposure.instrument is None for item in listing.objects)
        for warning in list_unstated_warnings(unstated_count):
            logger.warning("%s", warning)
        listing.objects = [item for item in listing.objects if item.exposure.instrument in names]
    reachable_sites = [site for site in client.config.sites if site not in listing.unreachable_sites]
    outages = await client.list_cluster_outages(
        name for site in reachable_sites for name in client.config.list_ledgers(site)
    )
    report = create_report(client.config, listing, outages, since=since, until=until, wall_time=time.time())
    start_times = await asyncio.gather(*(_fetch_outage_log_start(client, site) for site in reachable_sites))
    report.outage_log_start_times = select_late_logs(
        dict(zip(reachable_sites, start_times, strict=True)), since
    )
    for site, start_time in report.outage_log_start_times.items():
        logger.warning(
            "outages may be missing: the records of site %s begin at %s", site, format_time(start_time)
        )
    return report


async def _fetch_outage_log_start(client: AsyncOperatorClient, site: str) -> float:
    start_times = [time.time()]
    for ledger in client.config.list_ledgers(site):
        with contextlib.suppress(RetryableError):
            start_times.append((await client.get_ledger_status(ledger)).outage_log_start_time)
    return min(start_times)


def select_late_logs(start_times: dict[str, float], since: float) -> dict[str, float]:
    """Return those of `start_times`, by site, that follow both `since` and the first start of the cluster."""
    min_time = max(since, min(start_times.values(), default=0.0) + _CLUSTER_START_S)
    return {site: start_time for site, start_time in start_times.items() if start_time > min_time}


def create_report(
    config: ClusterConfig,
    listing: Listing,
    outages: list[LinkOutage],
    *,
    since: float,
    until: float,
    wall_time: float,
) -> NightReport:
    images = evaluate_images(config, listing.objects, wall_time)
    timeliness = compute_timeliness(config, images, listing.unreachable_sites, since, until)
    instruments = _create_instrument_reports(config, images, listing.unreachable_sites, since, until)
    images = [image for image in images if not image.is_supplement]
    summaries = [image.summary for image in images]
    batches = {summary.object_key.object_id: summary.batch for summary in summaries if summary.batch}

    def list_image_ids(*states: AlertState) -> list[str]:
        return [image.summary.object_key.object_id for image in images if image.state in states]

    return NightReport(
        since=since,
        until=until,
        image_count=len(summaries),
        total_bytes=sum(summary.total_bytes for summary in summaries),
        saved_count=sum(summary.saved for summary in summaries),
        batch_count=len(batches),
        alert_count=timeliness.alert_count,
        batch_counts_by_site=dict(Counter(batch.processing_site for batch in batches.values())),
        failover_counts=dict(Counter(filter(None, (batch.failover_reason for batch in batches.values())))),
        deadline_s=timeliness.deadline_s,
        on_time_share=timeliness.on_time_share,
        timeliness=timeliness,
        latency_s=_summarize_latencies(images),
        instruments=instruments,
        late_image_ids=list_image_ids(AlertState.LATE),
        pending_image_ids=[summary.object_key.object_id for summary in summaries if summary.batch is None],
        undelivered_image_ids=list_image_ids(AlertState.UNDELIVERED),
        unknown_image_ids=list_image_ids(AlertState.UNKNOWN),
        failed_image_ids=list_image_ids(AlertState.FAILED),
        repaired_image_ids=[
            image.summary.object_key.object_id
            for image in images
            if image.summary.batch and is_repaired(image.summary.batch.outcome, image.repaired_statuses)
        ],
        partial_image_ids=[summary.object_key.object_id for summary in summaries if summary.partial],
        detector_problems_by_image={
            image.summary.object_key.object_id: image.remaining_problems
            for image in images
            if image.remaining_problems
        },
        outages=merge_outages(
            (
                outage
                for outage in outages
                if outage.start_time < until
                and (outage.end_time or wall_time) > since
                and outage.end_time != outage.start_time
            ),
            dict.fromkeys(config.links, config.settings.link_timeout_s),
        ),
        copy_counts_by_site={
            site: dict.fromkeys(CopyState, 0) | dict(Counter(summary.copies[site] for summary in summaries))
            for site in config.sites
        },
        unreachable_sites=listing.unreachable_sites,
    )


def _create_instrument_reports(
    config: ClusterConfig, images: list[ImageHealth], silent_sites: Container[str], since: float, until: float
) -> list[InstrumentReport]:
    images_by_instrument = defaultdict(list)
    for image in images:
        images_by_instrument[image.summary.exposure.instrument].append(image)
    reports = []
    for instrument, own_images in images_by_instrument.items():
        due_images = (image for image in reversed(own_images) if image.is_due and not image.is_supplement)
        deadlines_s = filter(None, (image.deadline_s for image in due_images))
        reports.append(
            InstrumentReport(
                instrument,
                next(deadlines_s, config.get_deadline_s(instrument)),
                sum(not image.is_supplement for image in own_images),
                compute_timeliness(config, own_images, silent_sites, since, until),
                _summarize_latencies(own_images),
            )
        )

    def rank_report(report: InstrumentReport) -> tuple[float, float]:
        due_count, counts = report.timeliness.due_count, report.timeliness.state_counts
        share = counts[AlertState.ON_TIME] / due_count if due_count else math.inf
        return share, -report.latency_s.get("max", 0) / report.deadline_s

    return sorted(reports, key=rank_report)


def _summarize_latencies(images: list[ImageHealth]) -> dict[str, float]:
    latencies_s = [
        item.elapsed_s for item in images if item.is_available and item.is_due and not item.is_supplement
    ]
    return {
        name: compute_percentile(latencies_s, percent)
        for name, percent in REPORTED_PERCENTILES.items()
        if latencies_s
    }


def compute_percentile(values: Collection[float], percent: int) -> float:
    """Nearest-rank method: below 100 values, the 99th percentile is the maximum."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]
