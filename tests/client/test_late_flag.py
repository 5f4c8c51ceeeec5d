"""The late flag of a stream whose first heartbeat is delayed. Real sockets, and a clock that can jump."""

import asyncio
import contextlib
import time

import aiohttp
import pytest
from aiohttp import web
from blake3 import blake3

from polaris_relay.client.subscription import gateway_clock
from polaris_relay.client.subscription.event_stream import EventStream
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.gateway_api import stream
from polaris_relay.gateway_api.stream_codec import encode_event
from tests.client.simulated_gateways import CODEC, CONTEXTS, HEADER, TIME
from tests.gateway_api.blocks import encode_batch

STALL_S = 1000


@pytest.mark.parametrize("has_websocket", [False, True])
@pytest.mark.parametrize("is_stall_before_request", [False, True])
async def test_stall_while_connecting_makes_only_expired_batches_late(
    has_websocket, is_stall_before_request, monkeypatch
):
    stalls_s = []
    monkeypatch.setattr(time, "clock_gettime", lambda _: time.monotonic() + sum(stalls_s))

    def create_stream():
        now = gateway_clock.read_local_clock()
        data = HEADER + encode_event(
            stream.Heartbeat("0", 2, "gateway", True, [], [], monotonic_time=now), CODEC
        )
        digest = blake3(b"").hexdigest()
        envelope = stream.BatchEnvelope("image", "00", TIME, TIME, False, "main", 0, 0, digest, [], None)
        for deadline in (now + STALL_S / 2, now + STALL_S * 1.5):
            data += encode_batch(envelope, b"", CODEC) + encode_event(
                stream.Checkpoint("1", 0, deadline), CODEC
            )
        stalls_s.append(0 if is_stall_before_request else STALL_S)
        return data

    async def handle_request(request):
        if request.path == stream.STREAM_PATH:
            return web.Response(body=create_stream())
        if not has_websocket:
            raise web.HTTPNotFound
        await (socket := web.WebSocketResponse()).prepare(request)
        await socket.send_bytes(create_stream())
        await socket.receive()
        return socket

    async def connect_after_stall(*arguments, connect=aiohttp.TCPConnector.connect, **keywords):
        stalls_s.append(STALL_S if is_stall_before_request else 0)
        return await connect(*arguments, **keywords)

    monkeypatch.setattr(aiohttp.TCPConnector, "connect", connect_after_stall)
    # Allows plain HTTP.
    monkeypatch.setattr("polaris_relay.client.subscription.gateways.parse_gateway_url", str)
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(60):
        await (runner := web.ServerRunner(web.Server(handle_request), shutdown_timeout=0.1)).setup()
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        pool = GatewayPool([f"http://127.0.0.1:{runner.addresses[0][1]}"], "token", CONTEXTS)
        pool._find_proxy = lambda url: None
        stack.push_async_callback(pool.close)
        events = EventStream(pool, stream.STREAM_PATH, {"start": "earliest"}, None).read_events()
        stack.push_async_callback(events.aclose)
        _, *deliveries = [await anext(events) for _ in range(3)]
    assert [item.envelope.late for item in deliveries] == [not is_stall_before_request, False]


@pytest.mark.parametrize(
    ("wait_s", "delays_s", "is_late"), [(1, [0, 0], False), (0, [2, 2], True), (1, [2, 1], True)]
)
def test_heartbeats_on_an_idle_connection_replace_the_stall_of_the_first(
    wait_s, delays_s, is_late, monkeypatch
):
    """K547. The gateway has delayed its first heartbeat for all of a stall of 6 s."""
    monkeypatch.setattr(time, "clock_gettime", lambda _: 1000.0)
    clock = gateway_clock.GatewayClock()
    clock.add_sample(50.0, stall_s=6.0)
    for delay_s in delays_s:
        clock.add_sample(50.0 - delay_s, wait_s=wait_s)
    envelope = stream.BatchEnvelope("image", "00", TIME, TIME, False, "main", 0, 0, "00", [], None)
    delivery = stream.BatchDelivery(envelope, b"", "1", 0, deadline_monotonic=53.0)
    assert clock.update_late_flag(delivery).envelope.late == is_late
