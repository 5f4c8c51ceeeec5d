"""The dashboard's own subscription: keeps the latest alerts with their cutouts."""

import asyncio
import contextlib
import heapq
from collections import deque
from collections.abc import Container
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
_MAX_TRACKED_IMAGES = 1000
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
        self._is_withdrawn: LRUCache[str, bool] = LRUCache(_MAX_TRACKED_IMAGES)
        """For the images whose alerts were received last. A page may still show one after `_batches`."""

    def record_withdrawals(self, image_ids: Container[str]) -> None:
        for image_id in [image_id for image_id in self._is_withdrawn if image_id in image_ids]:
            self._is_withdrawn[image_id] = True
        for batch in [batch for batch in self._batches if batch.image_id in image_ids]:
            self._batches.remove(batch)

    def list_withdrawn_ids(self) -> list[str]:
        return [image_id for image_id in list(self._is_withdrawn) if self._is_withdrawn[image_id]]

    def list_alerts(self) -> list[AlertView]:
        return [
            AlertView(
                msgspec.to_builtins(alert),
                batch.image_id,
                batch.readout_time,
                alert.alert_id in self._cutouts,
            )
            for batch, alert in self._alerts
            if not self._is_withdrawn.get(batch.image_id)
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
        image_id = parse_alert_id(alert_id)[0]
        is_withdrawn = bool(fields.get("withdrawnBy") or self._is_withdrawn.get(image_id))
        self._is_withdrawn[image_id] = is_withdrawn
        return AlertView(fields, image_id, None, alert_id in self._cutouts, is_withdrawn)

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
        self.record_withdrawals(batch.withdrawn_image_ids or ())
        self._add_batch(batch)

    def _add_batch(self, batch: AlertBatch) -> None:
        if batch.alert_count and not self._is_withdrawn.setdefault(batch.image_id, False):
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
            images = [image for image in images if image.alert_count and not image.withdrawn_by]
            batch = await subscriber.fetch_batch(images[0].image_id) if images else None
            if batch is not None and not (self._batches or batch.withdrawn_by):
                self._add_batch(batch)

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
