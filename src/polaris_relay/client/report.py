"""The night report: images, the on-time share, link outages and the completeness of each site."""

import math
import time
from collections import Counter
from collections.abc import Collection

import msgspec

from polaris_relay.client.listing import Listing, list_cluster_objects
from polaris_relay.client.operator import AsyncOperatorClient, select_replies
from polaris_relay.model.api import CopyState
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.outages import LinkOutage, merge_outages

_REPORTED_PERCENTILES = {"p50": 50, "p99": 99, "max": 100}


class NightReport(msgspec.Struct, kw_only=True):
    since: float
    until: float
    image_count: int
    total_bytes: int
    saved_count: int
    batch_count: int
    alert_count: int
    batch_counts_by_site: dict[str, int]
    deadline_s: float
    on_time_share: float | None
    """Of the images that have a batch or are past the deadline, the share committed within it."""
    latency_s: dict[str, float]
    """p50, p99 and max of the time from readout to commit. Empty without a batch."""
    late_image_ids: list[str]
    pending_image_ids: list[str]
    """Images without a batch."""
    outages: list[LinkOutage]
    copy_counts_by_site: dict[str, dict[CopyState, int]]
    unreachable_sites: dict[str, str]


async def fetch_report(client: AsyncOperatorClient, since: float, until: float) -> NightReport:
    listing = await list_cluster_objects(client, ObjectKind.IMAGE, since, until)
    reachable_sites = [site for site in client.config.sites if site not in listing.unreachable_sites]
    outages_by_site = select_replies(await client.query_sites(client.list_outages, reachable_sites))
    outages = [outage for site_outages in outages_by_site.values() for outage in site_outages]
    return create_report(client.config, listing, outages, since=since, until=until, wall_time=time.time())


def create_report(
    config: ClusterConfig,
    listing: Listing,
    outages: list[LinkOutage],
    *,
    since: float,
    until: float,
    wall_time: float,
) -> NightReport:
    images, deadline_s = listing.objects, config.cluster.deadline_s
    batches = [image.batch for image in images if image.batch]
    latencies_s = {
        image.object_key.object_id: image.batch.availability_time - image.exposure.readout_time
        for image in images
        if image.batch
    }
    late_image_ids = [image_id for image_id, latency_s in latencies_s.items() if latency_s > deadline_s]
    pending = [image for image in images if image.batch is None]
    due_count = len(batches) + sum(wall_time - image.exposure.readout_time > deadline_s for image in pending)
    return NightReport(
        since=since,
        until=until,
        image_count=len(images),
        total_bytes=sum(image.total_bytes for image in images),
        saved_count=sum(image.saved for image in images),
        batch_count=len(batches),
        alert_count=sum(batch.alert_count for batch in batches),
        batch_counts_by_site=dict(Counter(batch.processing_site for batch in batches)),
        deadline_s=deadline_s,
        on_time_share=(len(batches) - len(late_image_ids)) / due_count if due_count else None,
        latency_s={
            name: compute_percentile(latencies_s.values(), percent)
            for name, percent in _REPORTED_PERCENTILES.items()
            if batches
        },
        late_image_ids=late_image_ids,
        pending_image_ids=[image.object_key.object_id for image in pending],
        outages=merge_outages(
            outage
            for outage in outages
            if outage.start_time < until and (outage.end_time or wall_time) > since
        ),
        copy_counts_by_site={
            site: dict.fromkeys(CopyState, 0) | dict(Counter(image.copies[site] for image in images))
            for site in config.sites
        },
        unreachable_sites=listing.unreachable_sites,
    )


def compute_percentile(values: Collection[float], percent: int) -> float:
    """Nearest-rank method: below 100 values, the 99th percentile is the maximum."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]
