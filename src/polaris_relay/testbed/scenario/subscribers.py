"""Subscribers that record each delivery: the client library, and a plain server-sent events reader."""

import asyncio
import contextlib
import itertools
import ssl
from collections.abc import AsyncIterator, Callable

import aiohttp
import msgspec
from blake3 import blake3

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.gateway_api.stream import CURSOR_HEADER, STREAM_PATH, BatchEnvelope
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.scenario.definition import SubscriberTable
from polaris_relay.testbed.scenario.record import Delivery, RunClock, SubscriberRecord
from polaris_relay.testbed.subscriber_load.worker import ReceivedBatch, SubscriberLog

_RECONNECT_DELAY_S = 0.2
_SSE_TIMEOUT = aiohttp.ClientTimeout(connect=5, sock_read=5)


class _JsonBatch(BatchEnvelope, frozen=True, kw_only=True):
    alerts: msgspec.Raw


class RecordingSubscriber:
    def __init__(
        self, name: str, table: SubscriberTable, clock: RunClock, on_delivery: Callable[[Delivery], None]
    ) -> None:
        fixed_site = table.site if table.kind == "sse" else None
        self.record = SubscriberRecord(name, f"{table.kind}, filter={table.filter!r}", fixed_site)
        self._table = table
        self._clock = clock
        self._on_delivery = on_delivery

    async def receive_batches(self, cluster: LocalCluster, token: str | None = None) -> None:
        """Run until cancelled. `token` defaults to the cluster's subscriber token."""
        read_batches = self._read_sse if self._table.kind == "sse" else self._read_with_library
        await read_batches(cluster, token or cluster.subscriber_token)

    def record_delivery(self, batch: BatchEnvelope, alerts: bytes) -> None:
        delivery = _create_delivery(batch, self._clock.elapsed_s, blake3(alerts).hexdigest())
        self.record.deliveries.append(delivery)
        self._on_delivery(delivery)

    async def _read_with_library(self, cluster: LocalCluster, token: str) -> None:
        access = (cluster.list_gateway_urls(self._table.site), token, cluster.ca_path)
        async with AsyncSubscriber(*access, filter=self._table.filter, start="earliest") as subscriber:
            async for batch in subscriber:
                self.record_delivery(batch, batch.records)

    async def _read_sse(self, cluster: LocalCluster, token: str) -> None:
        """Behave like a browser's EventSource: reconnect with the last event ID, and filter no duplicates."""
        headers = {"Authorization": f"Bearer {token}"}
        query = {"start": "earliest"} | ({"filter": self._table.filter} if self._table.filter else {})
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=cluster.ca_path))
        async with aiohttp.ClientSession(connector=connector, timeout=_SSE_TIMEOUT) as session:
            for url in itertools.cycle(cluster.list_gateway_urls(self._table.site)):
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    async with session.get(url + STREAM_PATH, params=query, headers=headers) as response:
                        await self._read_response(response, headers)
                await asyncio.sleep(_RECONNECT_DELAY_S)

    async def _read_response(self, response: aiohttp.ClientResponse, headers: dict[str, str]) -> None:
        if response.status in (400, 401, 403, 404):
            raise InvalidInputError(f"the gateway refused {self.record.name}: {await response.text()}")
        async for event in _parse_events(response.content.iter_any()):
            if event.get(b"event") == b"batch":
                batch = msgspec.json.decode(event[b"data"], type=_JsonBatch)
                self.record_delivery(batch, bytes(batch.alerts))
            if b"id" in event:
                headers[CURSOR_HEADER] = event[b"id"].decode()


def convert_load_logs(
    logs: list[SubscriberLog], cluster: LocalCluster, clock: RunClock
) -> list[SubscriberRecord]:
    names = {node.url: name for name, node in cluster.config.nodes.items()}
    records = []
    for index, log in enumerate(logs):
        deliveries = [
            _create_delivery(batch, receive_time - clock.start_time, batch.alerts_digest)
            for batch, receive_time in zip(log.batches, log.receive_times, strict=True)
        ]
        group, gateway_name = f"load, filter={log.load_filter.text!r}", names.get(log.gateway_url)
        records.append(SubscriberRecord(f"load-{index}", group, None, deliveries, gateway_name=gateway_name))
    return records


def _create_delivery(
    batch: BatchEnvelope | ReceivedBatch, received_s: float, content_digest: str
) -> Delivery:
    return Delivery(
        batch.image_id,
        received_s,
        batch.batch_digest,
        content_digest,
        batch.total_alert_count,
        batch.late,
        batch.processing_site,
    )


async def _parse_events(parts: AsyncIterator[bytes]) -> AsyncIterator[dict[bytes, bytes]]:
    """Yield the fields of each complete event."""
    buffer = bytearray()
    async for part in parts:
        search_offset = max(len(buffer) - 1, 0)
        buffer += part
        while (end_offset := buffer.find(b"\n\n", search_offset)) >= 0:
            fields = (line.partition(b":") for line in bytes(buffer[:end_offset]).split(b"\n"))
            yield {name: value.removeprefix(b" ") for name, _, value in fields}
            del buffer[: end_offset + 2]
            search_offset = 0
