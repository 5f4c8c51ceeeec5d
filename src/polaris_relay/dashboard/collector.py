"""Polls every ledger and assembles the snapshot. Each site has its own task, so none delays another."""

import asyncio
import time
from collections import deque
from dataclasses import dataclass, field
from statistics import fmean

from polaris_relay.client.listing import merge_summaries
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.dashboard import estimates
from polaris_relay.dashboard.alert_feed import AlertFeed
from polaris_relay.dashboard.snapshot import (
    HistoryPoint,
    ImageView,
    LinkView,
    SiteView,
    Snapshot,
    StateChange,
)
from polaris_relay.model.api import ObjectSummary, SiteStatus
from polaris_relay.model.config import SiteRole
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.network import Priority

POLL_INTERVAL_S = 1.0
IMAGE_COUNT = 48
_HISTORY_POINT_COUNT = 600
_CHANGE_COUNT = 50


@dataclass
class _SiteReport:
    """The latest reply of one ledger."""

    status: SiteStatus | None = None
    error: str | None = None
    images: list[ObjectSummary] = field(default_factory=list)
    rates: estimates.CounterRates = field(default_factory=estimates.CounterRates)


class Collector:
    def __init__(self, client: AsyncOperatorClient, feed: AlertFeed) -> None:
        self._client = client
        self._config = client.config
        self._feed = feed
        sites = sorted(
            self._config.sites, key=lambda site: list(SiteRole).index(self._config.sites[site].role)
        )
        self._reports = {site: _SiteReport() for site in sites}
        self._history: deque[HistoryPoint] = deque(maxlen=_HISTORY_POINT_COUNT)
        self._changes: deque[StateChange] = deque(maxlen=_CHANGE_COUNT)
        self._states: dict[str, str] = {}

    async def run_polling(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for site in self._reports:
                tasks.create_task(self._poll_site(site))
            while True:
                await asyncio.sleep(POLL_INTERVAL_S)
                self._record_history(self.create_snapshot())

    def create_snapshot(self) -> Snapshot:
        now = time.time()
        images = self._merge_images()
        batches = [image.batch for image in images if image.batch]
        return Snapshot(
            time=now,
            deadline_s=self._config.cluster.deadline_s,
            publishing_site=batches[-1].processing_site if batches else None,
            sites=[self._create_site_view(site, images, now) for site in self._reports],
            # Ledgers report the links of their relays only.
            links=[
                self._create_link_view(name)
                for name, link in self._config.links.items()
                if link.role == "relay"
            ],
            images=[
                ImageView(image, self._feed.deliveries.get(image.object_key.object_id)) for image in images
            ],
            totals=self._feed.totals,
            alerts=self._feed.list_alerts(),
            subscriber_error=self._feed.error,
            history=list(self._history),
            changes=list(self._changes),
        )

    async def _poll_site(self, site: str) -> None:
        while True:
            try:
                status = await self._client.get_site_status(site)
                rates = self._reports[site].rates
                rates.add_status(status, time.monotonic())
                images = await self._client.list_objects(site, ObjectKind.IMAGE, limit=IMAGE_COUNT)
                self._reports[site] = _SiteReport(status, None, images, rates)
            except PolarisError as error:
                self._reports[site] = _SiteReport(error=str(error))
            # Polls are aligned, so that the sites' image counts refer to the same instant.
            await asyncio.sleep(POLL_INTERVAL_S - time.monotonic() % POLL_INTERVAL_S)

    def _merge_images(self) -> list[ObjectSummary]:
        summaries: dict[ObjectKey, dict[str, ObjectSummary]] = {}
        for site, report in self._reports.items():
            for image in report.images:
                summaries.setdefault(image.object_key, {})[site] = image
        errors = {site: report.error or "" for site, report in self._reports.items() if not report.status}
        images = [merge_summaries(by_site, list(self._reports), errors) for by_site in summaries.values()]
        return sorted(images, key=lambda image: image.exposure.readout_time)[-IMAGE_COUNT:]

    def _create_site_view(self, site: str, images: list[ObjectSummary], now: float) -> SiteView:
        report, role = self._reports[site], self._config.sites[site].role
        if report.status is None:
            return SiteView(site, role, None, report.error, None, {})
        observing_rate = estimates.estimate_observing_rate(images, now)
        storing_rate = sum(report.rates.get_rate((node.name, "stored_bytes")) for node in report.status.nodes)
        backlog = estimates.estimate_backlog(
            report.status,
            cluster_image_count=max(
                other.status.image_count for other in self._reports.values() if other.status
            ),
            mean_image_bytes=fmean([image.total_bytes for image in images] or [0]),
            net_bytes_per_s=storing_rate - observing_rate,
        )
        disk_full_s = estimates.estimate_disk_full_times(report.status, backlog.size_bytes, observing_rate)
        return SiteView(site, role, report.status, None, backlog, disk_full_s)

    def _create_link_view(self, name: str) -> LinkView:
        sites = self._config.links[name].sites
        reports = [self._reports[site] for site in sites]
        ends = [end for report in reports if report.status for end in report.status.links if end.name == name]
        priorities = [priority.name.lower() for priority in Priority]
        return LinkView(
            name=name,
            sites=sites,
            is_up=all(end.is_up for end in ends) if ends else None,
            rtt_s=min((end.rtt_s for end in ends if end.rtt_s is not None), default=None),
            bytes_per_s={
                key: sum(report.rates.get_rate((name, key)) for report in reports) for key in priorities
            },
        )

    def _record_history(self, snapshot: Snapshot) -> None:
        backlog_counts = {site.name: site.backlog.object_count for site in snapshot.sites if site.backlog}
        self._history.append(HistoryPoint(snapshot.time, backlog_counts))
        for subject, state in _list_states(snapshot).items():
            if state != self._states.get(subject, "up"):
                self._changes.appendleft(StateChange(snapshot.time, subject, state))
            self._states[subject] = state


def _list_states(snapshot: Snapshot) -> dict[str, str]:
    """Return the state of everything whose state is known, by subject."""
    states = {
        f"link {link.name}": "up" if link.is_up else "down"
        for link in snapshot.links
        if link.is_up is not None
    }
    for site in snapshot.sites:
        if site.status:
            states[f"site {site.name}"] = "up"
            states |= {f"node {node.name}": "up" if node.is_up else "down" for node in site.status.nodes}
        elif site.error:
            states[f"site {site.name}"] = "unreachable"
    if snapshot.publishing_site:
        states["publishing site"] = snapshot.publishing_site
    return states
