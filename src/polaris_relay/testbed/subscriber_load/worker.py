"""One process of a subscriber load. Each subscriber is the client library's stream on its own TLS connection.

The first copy of a block is decompressed and checked against its digest, or if it is columnar hashed for
the controller's check. Each further copy is compared with the first, byte for byte.
"""

import asyncio
import contextlib
import functools
import gc
import logging
import sys
import time
from typing import Any

import msgspec
from blake3 import blake3

from polaris_relay.client.subscriber import GatewayAccess
from polaris_relay.client.subscription.event_stream import EventStream
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.client.subscription.tls_sessions import TlsContexts
from polaris_relay.gateway_api.stream import BINARY_QUERY, BatchDelivery, BatchEnvelope
from polaris_relay.model.alerts import Packet
from polaris_relay.model.errors import PolarisError
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.testbed.subscriber_load.decoding import DecodingCache, SharingDecoder
from polaris_relay.testbed.subscriber_load.mix import LoadFilter
from polaris_relay.testbed.worker_process import serve_parent

_MAX_CACHED_ENVELOPES = 16_384
_YOUNG_GENERATION_OBJECTS = 50_000
_POLL_INTERVAL_S = 0.05
_CONNECTION_POLL_INTERVAL_S = 0.01
_MAX_CONNECTING_COUNT = 32
"""For the first connections only. More handshakes at once block the event loop that the subscribers share."""


class ReceivedBatch(msgspec.Struct, frozen=True, gc=False):
    image_id: str
    batch_digest: str
    alerts_digest: str
    total_alert_count: int
    late: bool
    processing_site: str
    readout_time: str
    columns_digest: str | None = None
    """Of a columnar batch, whose `alerts_digest` the subscriber has not checked."""


class SubscriberLog(msgspec.Struct):
    load_filter: LoadFilter
    batches: list[ReceivedBatch] = []
    receive_times: list[float] = []
    """When each of `batches` was complete and checked, on the monotonic clock."""
    packet_count: int = 0
    """Full packets that had all three cutouts."""
    gateway_url: str = ""
    """The gateway of the latest event. Empty before the first."""
    error: str | None = None


class LoadWorker:
    def __init__(self) -> None:
        self.tasks = TaskSet()
        self._logs: list[SubscriberLog] = []
        self._connecting_logs: list[SubscriberLog] = []
        self._batches: dict[ReceivedBatch, ReceivedBatch] = {}
        self._cache = DecodingCache()
        self._batches_by_envelope: dict[int, tuple[BatchEnvelope, ReceivedBatch]] = {}
        """By the envelope's `id`, which the entry keeps in use. Each block has its own envelope."""

    async def start_subscribers(
        self,
        access: GatewayAccess,
        path: str,
        start: str,
        filters: dict[int, LoadFilter],
        source_host: str | None,
    ) -> None:
        """Return when each subscriber, keyed by its index in the load, has connected or failed."""
        urls, token, ca_path = access
        self._contexts = TlsContexts(ca_path)
        for index, load_filter in filters.items():
            gateways = GatewayPool([*urls[index % len(urls) :], *urls], token, self._contexts)
            gateways.source_address = (source_host, 0) if source_host else None
            query = BINARY_QUERY | {"start": start, "filter": load_filter.text}
            stream = EventStream(
                gateways, path, query, None, create_decoder=lambda: SharingDecoder(self._cache)
            )
            self._logs.append(SubscriberLog(load_filter))
            self._connecting_logs.append(self._logs[-1])
            self.tasks.start_task(self._run_subscriber(gateways, stream, self._logs[-1]))
            await self._wait_for_connections(_MAX_CONNECTING_COUNT)
        await self._wait_for_connections(0)
        gc.freeze()

    async def _wait_for_connections(self, max_connecting_count: int) -> None:
        while len(self._connecting_logs) > max_connecting_count:
            await asyncio.sleep(_CONNECTION_POLL_INTERVAL_S)
            self._connecting_logs = [
                log for log in self._connecting_logs if not (log.gateway_url or log.error)
            ]

    async def wait_for_batches(self, batch_count: int, timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while any(len(log.batches) < batch_count for log in self._logs):
            if time.monotonic() >= deadline:
                return False
            await asyncio.sleep(_POLL_INTERVAL_S)
        return True

    async def count_handshakes(self) -> int:
        """Return the number of TLS handshakes that have started, including abandoned ones."""
        return self._contexts.fast_context.session_stats()["connect"]

    async def get_logs(self) -> list[SubscriberLog]:
        return self._logs

    async def _run_subscriber(self, gateways: GatewayPool, stream: EventStream, log: SubscriberLog) -> None:
        try:
            async with contextlib.aclosing(stream.read_events()) as events:
                async for event in events:
                    log.gateway_url = stream.gateway_url
                    if isinstance(event, BatchDelivery):
                        self._record_delivery(log, event)
                    elif isinstance(event, Packet):
                        log.packet_count += all(
                            (event.cutout_science, event.cutout_template, event.cutout_difference)
                        )
        except PolarisError as error:
            log.error = str(error)
        finally:
            await gateways.close()

    def _record_delivery(self, log: SubscriberLog, delivery: BatchDelivery) -> None:
        envelope, entries = delivery.envelope, self._batches_by_envelope
        if (entry := entries.get(id(envelope))) is None:
            if len(entries) > _MAX_CACHED_ENVELOPES:
                entries.clear()
            values = (getattr(envelope, name) for name in ReceivedBatch.__struct_fields__[:-1])
            batch = ReceivedBatch(*map(_intern_value, (*values, compute_columns_digest(delivery))))
            entry = entries[id(envelope)] = envelope, self._batches.setdefault(batch, batch)
        log.batches.append(entry[1])
        log.receive_times.append(time.monotonic())


def compute_columns_digest(delivery: BatchDelivery) -> str | None:
    return _hash_columns(delivery.data) if delivery.is_columnar else None


@functools.lru_cache(maxsize=1024)
def _hash_columns(data: bytes) -> str:
    """Copies of a block share `data`, so a hit compares no bytes."""
    return blake3(data).hexdigest()


def _intern_value(value: Any) -> Any:
    """A night's five million deliveries share their strings."""
    return sys.intern(value) if isinstance(value, str) else value


async def serve_load_worker(worker_type: type[LoadWorker] = LoadWorker) -> None:
    logging.getLogger("polaris_relay.client").setLevel(logging.ERROR)  # Each subscriber would log a warning.
    raise_open_file_limit()
    gc.set_threshold(_YOUNG_GENERATION_OBJECTS)
    worker = worker_type()
    await serve_parent(worker)
    await worker.tasks.close()
