"""The subscribers of an audit: punctual ones, a slow one, and one that sends costly filters."""

import asyncio
import itertools
import ssl
import sys
from collections import defaultdict
from typing import Any

import aiohttp
import msgspec

from polaris_relay.gateway_api.stream import STREAM_PATH, BatchEnvelope
from polaris_relay.testbed.audit.product import ClientError, Product
from polaris_relay.testbed.audit.record import AuditRecord
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.scenario.definition import SubscriberTable
from polaris_relay.testbed.scenario.record import Delivery, RunClock, SubscriberRecord
from polaris_relay.testbed.scenario.subscribers import RecordingSubscriber

_FILTERS = (None, "snr > 20")
_SLOW_STALL_INTERVAL = 40
_SLOW_STALL_S = 25.0
"""Longer than the audit's deadline, so that batches become late in the subscriber's own buffers."""
_COSTLY_FILTERS = (
    "(" * 6 + "x>1" + (") IN (" + ",".join(["TRUE"] * 10) + ")") * 6,
    "alertId IN (" + ",".join(f"'{index}'" for index in range(500)) + ")",
)
_COSTLY_INTERVAL_S = 0.25
_COSTLY_TIMEOUT = aiohttp.ClientTimeout(total=4)

AlertRow = tuple[float, float, float, float]
"""x, y, psfFluxErr and psfFlux."""


class _Alert(msgspec.Struct, rename="camel"):
    detector: str
    x: float
    y: float
    psf_flux_err: float
    psf_flux: float


class ReceivedBatch(msgspec.Struct):
    envelope: BatchEnvelope
    encoded_alerts: bytes

    def group_alerts(self) -> dict[str, list[AlertRow]]:
        """Return the alerts by detector."""
        rows = defaultdict(list)
        for alert in msgspec.json.decode(self.encoded_alerts, type=list[_Alert]):
            rows[alert.detector].append((alert.x, alert.y, alert.psf_flux_err, alert.psf_flux))
        return dict(rows)


class _RetainingSubscriber(RecordingSubscriber):
    def __init__(
        self, name: str, table: SubscriberTable, clock: RunClock, batches: dict[str, ReceivedBatch]
    ) -> None:
        super().__init__(name, table, clock, lambda delivery: None)
        self._batches = batches

    def record_delivery(self, batch: BatchEnvelope, alerts: bytes) -> None:
        super().record_delivery(batch, alerts)
        self._batches.setdefault(batch.image_id, ReceivedBatch(batch, alerts))


class Subscribers:
    """Each coroutine but `send_costly_requests` runs until it is cancelled."""

    def __init__(self, cluster: LocalCluster, product: Product, record: AuditRecord, clock: RunClock) -> None:
        self.batches: dict[str, ReceivedBatch] = {}
        """The first unfiltered delivery of each batch, by image ID."""
        self._cluster = cluster
        self._product = product
        self._record = record
        self._clock = clock

    async def receive_live_batches(self) -> None:
        async with self._product.start_program("subscribers") as program, asyncio.TaskGroup() as tasks:

            async def receive_with_library(
                name: str, site: str, alert_filter: str | None, interval: int
            ) -> None:
                cluster, record = self._cluster, SubscriberRecord(name, f"library, {alert_filter!r}", None)
                self._record.run.subscribers.append(record)
                try:
                    await program.call_method(
                        "receive_batches",
                        lambda fields: record.deliveries.append(self._create_delivery(*fields)),
                        access=(cluster.list_gateway_urls(site), cluster.subscriber_token, cluster.ca_path),
                        alert_filter=alert_filter,
                        stall_interval=interval,
                        stall_s=_SLOW_STALL_S,
                    )
                except ClientError as error:
                    self._record.run.problems.append(f"the subscriber {name} failed: {error}")

            cases = itertools.product(self._cluster.config.processing_sites, _FILTERS)
            for index, (site, alert_filter) in enumerate(cases):
                tasks.create_task(
                    receive_with_library(f"library-{site}-{index}", site, alert_filter, sys.maxsize)
                )
                tasks.create_task(self._receive_events(f"sse-{site}-{index}", site, alert_filter, 0.0))
            self._record.slow_subscribers.append("library-slow")
            tasks.create_task(receive_with_library("library-slow", "main", None, _SLOW_STALL_INTERVAL))

    async def replay_batches(self, site: str) -> None:
        await self._receive_events(f"replay-{site}", site, None, self._clock.elapsed_s)

    async def send_costly_requests(self, start_s: float, duration_s: float) -> None:
        """Open streams with valid and costly filters, within the default limits of a token of their own."""
        token = await self._product.run_command("operator", "token", "issue", "costly")
        await asyncio.sleep(start_s - self._clock.elapsed_s)
        counts = self._record.costly_request_counts
        connector = aiohttp.TCPConnector(
            limit=0, ssl=ssl.create_default_context(cafile=self._cluster.ca_path)
        )
        headers = {"Authorization": f"Bearer {token}"}
        session = aiohttp.ClientSession(connector=connector, headers=headers, timeout=_COSTLY_TIMEOUT)

        async def read_stream(url: str, alert_filter: str) -> None:
            outcome = "no_response"
            try:
                async with session.get(url + STREAM_PATH, params={"filter": alert_filter}) as response:
                    outcome = str(response.status)
                    await response.read()
            except (aiohttp.ClientError, OSError):
                pass
            counts[outcome] = counts.get(outcome, 0) + 1

        async with session, asyncio.TaskGroup() as tasks:
            for index in range(int(duration_s / _COSTLY_INTERVAL_S)):
                for url in self._cluster.list_gateway_urls():
                    tasks.create_task(read_stream(url, _COSTLY_FILTERS[index % len(_COSTLY_FILTERS)]))
                await asyncio.sleep(_COSTLY_INTERVAL_S)

    async def _receive_events(self, name: str, site: str, alert_filter: str | None, start_s: float) -> None:
        table = SubscriberTable("sse", site, filter=alert_filter)
        subscriber = _RetainingSubscriber(name, table, self._clock, {} if alert_filter else self.batches)
        subscriber.record.start_s = start_s
        self._record.run.subscribers.append(subscriber.record)
        await subscriber.receive_batches(self._cluster)

    def _create_delivery(self, image_id: str, received_monotonic: float, *fields: Any) -> Delivery:
        return Delivery(image_id, received_monotonic - self._clock.start_time, *fields)
