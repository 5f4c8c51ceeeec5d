"""The dashboard's own subscription: keeps the latest alerts with their cutouts."""

import asyncio
import contextlib
import heapq
from collections import deque
from operator import attrgetter

import msgspec
from cachetools import LRUCache

from polaris_relay.client.operations.operator_access import get_operator_access
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.client.subscription.search_results import SearchResult
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.dashboard.snapshot import AlertView
from polaris_relay.gateway_api.alert_search import ResultFormat
from polaris_relay.model.alerts import Alert, parse_alert_id
from polaris_relay.model.errors import PolarisError
from polaris_relay.protocol.gateway_messages import CUTOUT_KINDS

_SHOWN_BATCH_COUNT = 2
_SHOWN_ALERT_COUNT = 6
_MAX_CUTOUT_COUNT = 10 * _SHOWN_ALERT_COUNT
"""Above the shown alerts, so that a page that is a few seconds behind can still enlarge its cutouts."""
_CUTOUT_POLL_INTERVAL_S = 0.5
_CUTOUT_TIMEOUT_S = 8.0
"""After this an alert is shown without cutouts, and they are requested again."""
_RESUBSCRIBE_DELAY_S = 5.0


class AlertFeed:
    def __init__(self, config: ClusterConfig) -> None:
        self.error: str | None = None
        """Why the subscription failed, such as a revoked token. Cleared by the next batch."""
        self._config = config
        self._batches: deque[AlertBatch] = deque(maxlen=_SHOWN_BATCH_COUNT)
        self._alerts: list[tuple[AlertBatch, Alert]] = []
        self._cutouts: LRUCache[str, dict[str, bytes]] = LRUCache(_MAX_CUTOUT_COUNT)
        """PNG files by alert ID and kind."""

    def list_alerts(self) -> list[AlertView]:
        return [
            AlertView(
                msgspec.to_builtins(alert),
                batch.image_id,
                batch.readout_time,
                alert.alert_id in self._cutouts,
            )
            for batch, alert in self._alerts
        ]

    def get_cutout(self, alert_id: str, kind: str) -> bytes | None:
        return self._cutouts.get(alert_id, {}).get(kind)

    async def find_alert(self, alert_id: str) -> AlertView:
        """Return any published alert, and load its cutouts. Raises NotFoundError if there is none."""
        async with AsyncSubscriber(*get_operator_access(self._config)) as subscriber:
            result = SearchResult.decode(
                await subscriber.export_alerts(ResultFormat.COLUMNS, alert_id=alert_id)
            )
            if alert_id not in self._cutouts:
                await self._load_cutouts(subscriber, alert_id)
        fields = {field.name: column[0] for field, column in zip(result.fields, result.columns, strict=True)}
        return AlertView(fields, parse_alert_id(alert_id)[0], None, alert_id in self._cutouts)

    async def run_subscription(self) -> None:
        while True:
            try:
                subscriber = AsyncSubscriber(*get_operator_access(self._config))
                async with subscriber, asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._refresh_alerts(subscriber))
                    async for batch in subscriber:
                        self._record_batch(batch)
            except* PolarisError as errors:
                self.error = str(errors.exceptions[0])
            await asyncio.sleep(_RESUBSCRIBE_DELAY_S)

    def _record_batch(self, batch: AlertBatch) -> None:
        self.error = None
        if batch.alert_count:
            self._batches.appendleft(batch)

    async def _refresh_alerts(self, subscriber: AsyncSubscriber) -> None:
        """Fetch cutouts ahead of the browser, whose few connections must not wait on a slow link."""
        while True:
            if not self._batches:
                await self._load_latest_batch(subscriber)
            alerts = await asyncio.to_thread(_select_alerts, list(self._batches))
            missing_ids = {alert.alert_id for _, alert in alerts} - self._cutouts.keys()
            await asyncio.gather(*(self._load_cutouts(subscriber, alert_id) for alert_id in missing_ids))
            self._alerts = alerts
            await asyncio.sleep(_CUTOUT_POLL_INTERVAL_S)

    async def _load_latest_batch(self, subscriber: AsyncSubscriber) -> None:
        with contextlib.suppress(PolarisError):
            images = await subscriber.list_images(limit=10, allow_partial=True)
            images = [image for image in images if image.alert_count]
            batch = await subscriber.fetch_batch(images[0].image_id) if images else None
            if batch is not None and not self._batches:
                self._batches.append(batch)

    async def _load_cutouts(self, subscriber: AsyncSubscriber, alert_id: str) -> None:
        with contextlib.suppress(PolarisError, TimeoutError):
            async with asyncio.timeout(_CUTOUT_TIMEOUT_S):
                files = [await subscriber.fetch_cutout(alert_id, kind, "png") for kind in CUTOUT_KINDS]
            self._cutouts[alert_id] = dict(zip(CUTOUT_KINDS, files, strict=True))


def _select_alerts(batches: list[AlertBatch]) -> list[tuple[AlertBatch, Alert]]:
    """Return the most significant alerts of each of `batches`."""
    return [
        (batch, alert)
        for batch in batches
        for alert in heapq.nlargest(_SHOWN_ALERT_COUNT // len(batches), batch.alerts, key=attrgetter("snr"))
    ]
