"""Gateways on a virtual clock: the real WebSocket states and announcer, with a scripted stream and network.

A cursor is the number of batches received.
"""

import asyncio
import contextlib
import functools
import math
import random
import selectors
import time
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import aiohttp
from aiohttp import WSMessage, WSMsgType
from blake3 import blake3

from polaris_relay.client.subscription.event_stream import EventStream
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.client.subscription.tls_sessions import TlsContexts
from polaris_relay.gateway.announcer import Announcer
from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.stream_socket import StreamSocket
from polaris_relay.gateway_api import stream
from polaris_relay.gateway_api.cursor import Cursor
from polaris_relay.gateway_api.socket_messages import SLOW_HEARTBEAT_INTERVAL_S
from polaris_relay.gateway_api.stream_codec import encode_event, encode_header
from polaris_relay.model.avro import Codec
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.times import format_time
from tests.gateway_api.blocks import encode_batch

CODEC, TIME, TICK_INTERVAL_S = Codec.ZSTANDARD, "2027-01-08T03:00:00Z", 0.25
CONTEXTS, HEADER = TlsContexts(None), encode_header(CODEC)
CLAIMS = SimpleNamespace(token_id="token", max_streams=1000)


class VirtualSelector(selectors.SelectSelector):
    now = 1000.0

    def select(self, timeout=None):
        self.now += max(timeout, 1e-7)
        return []


def use_virtual_time(test):
    """Run the coroutine function `test` with a seeded `random` and a clock that skips every wait."""

    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        selector, state = VirtualSelector(), random.getstate()
        random.seed(0)
        try:
            with (
                mock.patch.object(time, "monotonic", lambda: selector.now),
                asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selector)) as runner,
            ):
                runner.get_loop().selector = selector
                runner.run(test(*arguments, **keywords))
        finally:
            random.setstate(state)

    return run_test


def block_event_loop(duration_s):
    asyncio.get_running_loop().selector.now += duration_s


@functools.cache
def encode_delivery(index, commit_time):
    digest, times = blake3(b"").hexdigest(), (TIME, format_time(commit_time))
    envelope = stream.BatchEnvelope(f"image-{index}", "00", *times, False, "main", 0, 0, digest, [], None)
    return encode_batch(envelope, b"", CODEC) + encode_event(stream.Checkpoint(str(index + 1), 0), CODEC)


async def parse_cursor(text):
    received = SequenceSet.from_numbers(SequenceNumber(1, index) for index in range(int(text)))
    return SimpleNamespace(value=Cursor(received), text=text)


class SocketEnd:
    """One direction of a connection. Nothing arrives while its gateway is paused."""

    def __init__(self, gateway):
        self.gateway, self.messages, self.peer = gateway, asyncio.Queue(), None

    async def receive(self):
        await self.gateway.is_running.wait()
        message = await self.messages.get()
        try:
            await self.gateway.is_running.wait()
        except asyncio.CancelledError:
            self.messages._queue.appendleft(message)
            raise
        return message

    def send_message(self, message_type, data=None):
        self.gateway.counts[message_type] += 1
        self.peer.messages.put_nowait(WSMessage(message_type, data, None))


class ClientEnd(SocketEnd):
    async def send_str(self, text):
        self.send_message(WSMsgType.TEXT, text)

    async def close(self):
        self.send_message(WSMsgType.CLOSED)

    def get_extra_info(self, name):
        return None


class GatewayEnd(SocketEnd):
    def write(self, frame):
        self.send_message(WSMsgType.TEXT, frame[frame.index(b'{"') :].decode())

    def close(self):
        self.send_message(WSMsgType.CLOSED)

    def get_write_buffer_size(self):
        return 0

    def set_cork(self, is_corked):
        pass


class ScriptedSubscription:
    def __init__(self, gateway, connection, cursor):
        self.gateway, self.connection, self.position = gateway, connection, int(cursor.text)
        self.interval_s, self.has_change = stream.HEARTBEAT_INTERVAL_S, asyncio.Event()

    def set_heartbeats(self, is_slow):
        self.interval_s = SLOW_HEARTBEAT_INTERVAL_S if is_slow else stream.HEARTBEAT_INTERVAL_S
        self.has_change.set()

    async def send_batches(self):
        gateway, send_bytes = self.gateway, functools.partial(self.connection.send_message, WSMsgType.BINARY)
        gateway.subscriptions.append(self)
        send_bytes(HEADER)
        heartbeat_time, reported_urls = -math.inf, None
        while True:
            heartbeat = gateway.create_heartbeat(self.position)
            if (
                time.monotonic() >= heartbeat_time + self.interval_s
                or heartbeat.gateway_urls != reported_urls
            ):
                heartbeat_time, reported_urls = time.monotonic(), heartbeat.gateway_urls
                send_bytes(encode_event(heartbeat, CODEC))
            while self.position < gateway.batch_count:
                send_bytes(encode_delivery(self.position, gateway.cluster.commit_times[self.position]))
                self.position += 1
            self.has_change.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(heartbeat_time + self.interval_s - time.monotonic(), 1)):
                    await self.has_change.wait()


class SimulatedGateway:
    def __init__(self, cluster, url):
        self.cluster, self.url = cluster, url
        self.batch_count, self.delivery_delay_s = 0, 0.0
        self.is_alive, self.is_running, self.subscriptions = True, asyncio.Event(), []
        self.is_running.set()
        self.refusal = None
        """The error of each request after its handshake."""
        self.attempt_times, self.counts, self.tasks = [], Counter(), set()
        self.announcer = Announcer(SimpleNamespace(has_urgent_work=bool), lambda claims: None)
        self.backlog_time = -1e9

    async def run_ticks(self):
        while True:
            self.announcer.set_status(True, 0.0, self.backlog_time)
            await asyncio.sleep(TICK_INTERVAL_S)

    def create_heartbeat(self, position):
        urls = [other.url for other in self.cluster.gateways if other is not self and other.is_alive]
        load = self.cluster.load
        return stream.Heartbeat(
            str(position), 0, self.url, True, urls, urls, load=load, gateway_loads=[load] * len(urls)
        )

    def add_batch(self, index):
        served = SimpleNamespace(sequence=SequenceNumber(1, index), exposure=Exposure(1.0), readout_time=1.0)
        batch = SimpleNamespace(served=served, batch=SimpleNamespace(image_id=f"image-{index}"))
        self.announcer.add_batch(batch, 60)
        asyncio.get_running_loop().call_later(self.delivery_delay_s, self._release_batch, index)

    def _release_batch(self, index):
        self.batch_count = max(self.batch_count, index + 1)
        for subscription in self.subscriptions:
            subscription.has_change.set()

    def kill(self):
        self.is_alive = False
        for task in self.tasks:
            task.cancel()

    async def accept_connection(self, query, headers):
        self.attempt_times.append(time.monotonic())
        if not self.is_alive:
            raise aiohttp.ClientConnectorError(mock.Mock(), ConnectionRefusedError(111, "refused"))
        self.counts["handshakes"] += 1
        await self.is_running.wait()
        if self.refusal is not None:
            raise self.refusal
        client, server = ClientEnd(self), GatewayEnd(self)
        client.peer, server.peer = server, client
        cursor = await parse_cursor(headers.get(stream.CURSOR_HEADER, "0"))
        self.tasks.add(asyncio.create_task(self._serve_connection(server, cursor, "active" in query)))
        return client

    async def _serve_connection(self, server, cursor, is_active):
        connection = StreamSocket(
            socket=server,
            transport=server,
            announcer=self.announcer,
            claims=CLAIMS,
            batch_selection=BatchSelection(),
            parse_cursor=parse_cursor,
            create_subscription=functools.partial(ScriptedSubscription, self, server),
            run_subscription=ScriptedSubscription.send_batches,
            on_activation=functools.partial(self.counts.update, ["activations"]),
        )
        with contextlib.suppress(ConnectionError), contextlib.closing(server):
            await connection.serve_commands(cursor, is_active)


class SimulatedPool(GatewayPool):
    def __init__(self, gateways):
        super().__init__([gateway.url for gateway in gateways], "token", CONTEXTS)
        self.gateways = {gateway.url: gateway for gateway in gateways}

    async def fetch_status(self, url):
        with self.convert_errors(url):
            (await self.gateways[url].accept_connection({}, {})).send_message(WSMsgType.CLOSED)
        return self.gateways[url].create_heartbeat(0)

    def _get_session(self):
        return SimpleNamespace(ws_connect=print, request=print)

    async def _send_request(self, url, path, query, headers, send):
        connection = await self.gateways[url].accept_connection(query, headers)
        self._connected_urls.add(url)
        return connection


class SimulatedCluster:
    """One gateway at each site, and subscribers that prefer the first. `load` is what gateways advertise."""

    def __init__(self, load, sites=("main", "base")):
        self.load, self.commit_times, self.streams, self.deliveries = load, [], [], []
        self.gateways = [SimulatedGateway(self, f"https://{site}.invalid") for site in sites]
        coroutines = [
            run for item in self.gateways for run in (item.run_ticks(), item.announcer.run_rounds())
        ]
        self.tasks = [*map(asyncio.create_task, coroutines)]

    def start_subscribers(self, count):
        for _ in range(count):
            pool, received = SimulatedPool(self.gateways), []
            self.streams.append(EventStream(pool, stream.STREAM_PATH, {"start": "earliest"}, None))
            self.deliveries.append(received)
            self.tasks.append(asyncio.create_task(self._run_subscriber(self.streams[-1], received)))

    async def _run_subscriber(self, event_stream, received):
        async with contextlib.aclosing(event_stream.read_events()) as events:
            async for event in events:
                if isinstance(event, stream.BatchDelivery):
                    received.append((event.envelope.image_id, time.monotonic()))

    async def commit_batches(self, count, interval_s):
        for _ in range(count):
            for gateway in self.gateways:
                gateway.add_batch(len(self.commit_times))
            self.commit_times.append(time.monotonic())
            await asyncio.sleep(interval_s)

    def count_events(self, name):
        return sum(gateway.counts[name] for gateway in self.gateways)

    def list_gateway_urls(self):
        return {event_stream.gateway_url for event_stream in self.streams}

    def check_deliveries(self):
        """Assert that each subscriber has every batch once, and return the longest latency."""
        assert not [task for task in self.tasks if task.done()]
        expected_ids = [f"image-{index}" for index in range(len(self.commit_times))]
        assert all([image_id for image_id, _ in received] == expected_ids for received in self.deliveries)
        return max(
            receive_time - commit_time
            for received in self.deliveries
            for (_, receive_time), commit_time in zip(received, self.commit_times, strict=True)
        )
