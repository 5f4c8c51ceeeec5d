"""Observes the cluster's health once a second, and adds the rates and history that need several samples."""

import asyncio
import contextlib
import time
from collections import defaultdict, deque

from msgspec.structs import replace

from polaris_relay.client.operations.observer import NEWEST_IMAGE_COUNT, HealthObserver
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import SiteRole
from polaris_relay.dashboard import estimates
from polaris_relay.dashboard.snapshot import Descriptions, HistoryPoint, MissedImage, SiteForecast, Snapshot
from polaris_relay.health.cluster import ClusterHealth
from polaris_relay.health.events import Event, EventTracker
from polaris_relay.health.notes import describe_image
from polaris_relay.health.sites import describe_unprocessed
from polaris_relay.health.timeliness import AlertState, describe_counts, describe_detectors, format_share
from polaris_relay.protocol.network import Priority

POLL_INTERVAL_S = 1.0
_HISTORY_POINT_COUNT = 600
_EVENT_COUNT = 100
_MAX_MISSED_IMAGES = 200


class Collector:
    def __init__(self, client: AsyncOperatorClient) -> None:
        self._config = client.config
        self._observer = HealthObserver(client)
        self._rates: dict[str, estimates.CounterRates] = defaultdict(estimates.CounterRates)
        self._history: deque[HistoryPoint] = deque(maxlen=_HISTORY_POINT_COUNT)
        self._events: deque[Event] = deque(maxlen=_EVENT_COUNT)
        self._event_tracker = EventTracker(self._config.get_site(SiteRole.PRIMARY))
        self._has_snapshot = asyncio.Event()
        self.withdrawn_image_ids: set[str] = set()

    async def get_snapshot(self) -> Snapshot:
        await self._has_snapshot.wait()
        now = time.monotonic()
        return replace(self._snapshot, age_s=now - self._poll_time, image_age_s=now - self._listing_time)

    async def run_polling(self) -> None:
        async with contextlib.aclosing(self._observer):
            await self._poll_health()

    async def _poll_health(self) -> None:
        while True:
            start_time = time.monotonic()
            health = await self._observer.observe_health(listing_timeout_s=POLL_INTERVAL_S)
            self._record_samples(health, start_time)
            self._events.extendleft(self._event_tracker.record_health(health))
            self._snapshot = self._create_snapshot(health)
            self._poll_time, self._listing_time = (
                start_time,
                min(start_time, self._observer.listing_monotonic),
            )
            self.withdrawn_image_ids = health.withdrawn_image_ids
            self._has_snapshot.set()
            await asyncio.sleep(start_time + POLL_INTERVAL_S - time.monotonic())

    def _record_samples(self, health: ClusterHealth, request_time: float) -> None:
        """The counters are those at `request_time`, however long the listings took after it."""
        for name, site in health.sites.items():
            if site.status:
                self._rates[name].add_status(site.status, request_time)
            else:
                self._rates.pop(name, None)
        counts = {name: site.backlog.image_count for name, site in health.sites.items() if site.backlog}
        self._history.append(HistoryPoint(health.time, counts))

    def _create_snapshot(self, health: ClusterHealth) -> Snapshot:
        missed_images = [
            MissedImage(image.summary.object_key.object_id, image.state)
            for image in reversed(health.images)
            if image.is_due
            and image.state is not AlertState.ON_TIME
            and health.timeliness.since <= image.summary.exposure.readout_time < health.timeliness.until
        ]
        health = replace(health, images=health.images[-NEWEST_IMAGE_COUNT:], withdrawn_image_ids=set())
        summaries = [image.summary for image in health.images]
        observing_rate = estimates.estimate_observing_rate(summaries, health.time)
        notes = {image.summary.object_key.object_id: describe_image(image) for image in health.images}
        priorities = [priority.name.lower() for priority in Priority]
        return Snapshot(
            health=health,
            descriptions=Descriptions(
                on_time_share=format_share(health.timeliness),
                on_time_counts=describe_counts(health.timeliness),
                detector_problems=describe_detectors(health.timeliness),
                image_notes={image_id: note for image_id, note in notes.items() if note},
                unprocessed_counts={
                    name: describe_unprocessed(status)
                    for name in self._config.processing_sites
                    if (status := health.sites[name].status)
                },
            ),
            forecasts={name: self._create_forecast(health, name, observing_rate) for name in health.sites},
            link_rates={
                link.name: {
                    priority: estimates.sum_rates(
                        self._rates[site].get_rate((link.name, priority)) for site in link.sites
                    )
                    for priority in priorities
                }
                for link in health.links
            },
            history=list(self._history),
            events=list(self._events),
            missed_images=missed_images[:_MAX_MISSED_IMAGES],
            missed_count=len(missed_images),
            max_age_s=2 * (POLL_INTERVAL_S + self._config.settings.link_timeout_s),
        )

    def _create_forecast(self, health: ClusterHealth, name: str, observing_rate: float) -> SiteForecast:
        site = health.sites[name]
        if site.status is None or site.backlog is None:
            return SiteForecast(None, None, {})
        stored_rate = estimates.sum_rates(
            self._rates[name].get_rate((node.name, "stored_bytes")) for node in site.nodes
        )
        # On a slow link, chunks of a large file arrive for a long time before the file counts as stored.
        received_rate = estimates.sum_rates(
            self._rates[sender].get_rate((link.name, priority.name.lower()))
            for link in health.links
            if name in link.sites and link.is_up is not False
            for sender in set(link.sites) - {name}
            for priority in (Priority.FRESH, Priority.BULK)
        )
        # A site without space receives the files that it only forwards.
        is_full = site.status.is_full or site.status.space_shortage
        rates = [stored_rate] if is_full else [stored_rate, received_rate]
        incoming_rate = max(filter(None, rates), default=estimates.sum_rates(rates))
        return SiteForecast(
            drain_s=estimates.estimate_drain_time(
                site.backlog.size_bytes, incoming_rate or 0.0, observing_rate
            ),
            incoming_bytes_per_s=incoming_rate,
            disk_full_s=estimates.estimate_disk_full_times(
                site.status, site.backlog.size_bytes, observing_rate
            ),
        )
