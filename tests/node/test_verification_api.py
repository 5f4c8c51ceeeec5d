"""The ledger's route of `polaris verify`, in front of a simulated site."""

import asyncio
import socket
from types import SimpleNamespace

import pytest
from aiohttp import ClientSession, web

from polaris_relay.ledger.verification import CONCURRENT_OBJECTS
from polaris_relay.node.verification_api import VerificationApi
from polaris_relay.testbed.simulation.cluster import ARCHIVE
from tests.simulation.test_small_disks import create_cluster

IMAGE_COUNT = 3 * CONCURRENT_OBJECTS


@pytest.mark.parametrize("batches_only", [False, True])
async def test_verification_ends_when_its_client_disconnects(batches_only, monkeypatch):
    """K651. The virtual clock is stopped until the handler has returned."""
    monkeypatch.setattr("polaris_relay.ledger.verification.estimate_load", lambda manifest: 1.0)
    cluster = create_cluster()
    for _ in range(IMAGE_COUNT):
        cluster.submit_object()
    cluster.wait_for_convergence()
    ledger, verifications, returned = cluster.ledgers[ARCHIVE], asyncio.Queue(), asyncio.Event()

    def post_event(function):
        results = []
        ledger.run_event(lambda: results.append(function(ledger.machine, cluster.scheduler.now)))
        return results[0]

    async def call_core(function):
        verifications.put_nowait((result := post_event(function))[0])
        return result

    connections = []

    async def verify_site(request):
        connections.append(request.get_extra_info("socket"))
        try:
            api = VerificationApi(SimpleNamespace(call_core=call_core, post_event=post_event))
            return await api._verify_site(request)
        except ConnectionResetError:
            returned.set()
            return web.Response()

    app = web.Application()
    app.router.add_post("/", verify_site)
    await (runner := web.AppRunner(app, shutdown_timeout=0.01)).setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        async with ClientSession() as session:
            url = f"http://127.0.0.1:{runner.addresses[0][1]}/"
            request = asyncio.ensure_future(session.post(url, json={"batches_only": batches_only}))
            verification = await verifications.get()
            assert connections[0].getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            assert connections[0].getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) < 60
            request.cancel()
        await asyncio.wait_for(returned.wait(), 10.0)
    finally:
        await runner.cleanup()
    cluster.scheduler.advance_clock(10.0)
    assert verification.running_count == 0 and verification.finished_count <= CONCURRENT_OBJECTS
