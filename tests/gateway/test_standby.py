"""Standby connections between the client library and real gateways."""

import asyncio
import contextlib
import os
import signal
import time

import aiohttp
import pytest
import pytest_asyncio
from astropy.table import Table

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.client.subscription import event_stream
from polaris_relay.gateway.peer_gateways import PeerGateways
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.gateway_messages import GatewayStatus, RevocationQuery
from polaris_relay.protocol.network import Envelope
from polaris_relay.security.tokens import issue_token
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness

pytestmark = [pytest.mark.slow, pytest.mark.asyncio(loop_scope="module")]


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with GatewayHarness(tmp_path_factory.mktemp("gateways"), 1, 1, sites=("main", "base")) as harness:
        yield harness
        assert not any("Traceback" in gateway.log_path.read_text() for gateway in harness.gateways.values())


def commit_image(harness, image_id):
    batch = create_random_batch(image_id, 3000, 1, detector_count=3)
    harness.commit_batch(
        create_committed_batch(batch, SequenceNumber(time.time_ns() // 1000, 0), time.time())
    )


@pytest.mark.parametrize("stop_process", [os.killpg, os.kill], ids=["paused", "cut off"])
async def test_announcement_alone_moves_a_subscriber_without_a_handshake(harness, monkeypatch, stop_process):
    monkeypatch.setattr(event_stream.EventStream, "_is_failing", lambda self: False)
    monkeypatch.setattr(event_stream, "_DEAD_CONNECTION_TIMEOUT_S", 1000)
    watchlist = Table({"ra": [150.0], "dec": [-30.0], "radius_deg": [1.0]})
    pid, image_ids = (
        harness.gateways["main-gateway-0"].pid,
        [f"{stop_process.__name__}-{index}" for index in range(2)],
    )
    async with AsyncSubscriber(*harness.access, watchlist=watchlist) as subscriber, asyncio.timeout(60):
        stream = subscriber._create_stream("/v1/batches/stream")
        async with contextlib.aclosing(stream.read_events()) as events:
            while not stream._standby.is_current:
                await anext(events)
            statistics = subscriber._gateways._contexts.fast_context.session_stats
            handshake_counts, deliveries = [statistics()["connect_good"]], []
            stop_process(pid, signal.SIGSTOP)
            try:
                for image_id in image_ids:
                    commit_image(harness, image_id)
                    while not hasattr(event := await anext(events), "envelope"):
                        pass
                    handshake_counts.append(statistics()["connect_good"])
                    deliveries.append(
                        (event.envelope.image_id, stream.gateway_url, bool(event.envelope.matches))
                    )
            finally:
                stop_process(pid, signal.SIGCONT)
    assert deliveries == [(image_id, harness.access.urls[1], True) for image_id in image_ids]
    assert handshake_counts[0] == handshake_counts[1]
    async with AsyncSubscriber(harness.access.urls[0], *harness.access[1:], start="earliest") as subscriber:
        await anext(batch async for batch in subscriber if batch.image_id == image_ids[-1])


async def test_standby_connections_have_their_own_limit_and_announce_what_the_cursor_lacks(gateway):
    token = issue_token(gateway.harness.config, "one stream", max_streams=1)
    await gateway.commit_image("before")
    headers = {"Authorization": f"Bearer {token}", "Last-Event-ID": await gateway.get_latest_cursor()}
    async with contextlib.AsyncExitStack() as stack, gateway.open_stream(token=token):
        sockets = []
        with pytest.raises(aiohttp.WSServerHandshakeError, match="429"):
            for _ in range(3):  # The gateway has two workers.
                sockets.append(
                    await stack.enter_async_context(
                        gateway.http.ws_connect("/v1/batches/standby", headers=headers)
                    )
                )
        await gateway.commit_image("after")
        while not (image_ids := (await sockets[0].receive_json())["image_ids"]):
            pass
        assert image_ids == ["after"]
    with pytest.raises(aiohttp.WSServerHandshakeError, match="403"):
        await gateway.http.ws_connect("/v1/packets/standby", headers=headers)


async def test_silent_gateway_is_advertised_only_if_its_state_is_unknown():
    config = plan_cluster(ClusterOptions(gateways_per_site=2)).config
    peers, own = PeerGateways(config, "main-gateway-0"), GatewayStatus(3, True)
    peers.handle_message(Envelope("main-gateway-1", RevocationQuery(b"", GatewayStatus(7, True)), 0), 0)
    first, later = (peers.create_advertisement(own, now) for now in (1, 100))
    assert (
        dict(zip(first.gateway_urls, first.gateway_loads, strict=True))[config.nodes["main-gateway-1"].url]
        == 7
    )
    assert later.gateway_urls == later.standby_urls == first.standby_urls != first.gateway_urls
    assert peers.create_advertisement(GatewayStatus(3, False), 101).gateway_urls == first.gateway_urls
