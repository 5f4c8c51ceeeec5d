import asyncio
import os
import shutil
import signal
import socket
import ssl
import struct
from collections import Counter
from datetime import timedelta
from unittest.mock import Mock

import aiohttp
import pytest
import uvloop
from msgspec.structs import replace

from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.deployment import authority
from polaris_relay.deployment.certificates import create_credentials, issue_certificates
from polaris_relay.gateway import handshakes
from polaris_relay.gateway.handshakes import HandshakeQueue
from polaris_relay.gateway_api.stream import STATUS_PATH
from polaris_relay.security.client_hello import PRE_SHARED_KEY, find_extension
from polaris_relay.security.credentials import (
    create_client_context,
    create_server_context,
    get_certificate_path,
    get_key_path,
)
from tests.gateway.session import list_processes
from tests.polling import wait_until

pytestmark = pytest.mark.asyncio(loop_scope="module")


def create_handshake(log, name, client_hello=b""):
    return Mock(
        continue_handshake=lambda: log.append(name),
        abort=lambda: log.append(f"closed {name}"),
        peek_bytes=lambda: client_hello,
    )


def create_client_hello(context, session):
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="gateway", session=session).do_handshake()
    return output.read()


async def test_health_check_does_not_wait_behind_subscribers_that_reconnect_after_it(gateway):
    pool = GatewayPool(*gateway.harness.access)
    await pool.fetch_body(STATUS_PATH, {})
    await pool.close()
    connection = pool._tls_peers[gateway.url].connection
    first, resumed = (create_client_hello(connection.context, item) for item in (None, connection.session))
    queue, log = HandshakeQueue(lambda: True, Counter()), []
    queue.add_handshake(create_handshake(log, "health check", first), False)
    for index in range(100):
        queue.add_handshake(create_handshake(log, index, resumed), False)
    for size in range(len(first)):
        assert find_extension(first[:size], PRE_SHARED_KEY) is None
    await wait_until(lambda: len(log) == 101)
    assert log[:3] == [99, "health check", 98]


async def test_started_handshakes_go_first_then_the_newest_and_the_oldest_excess_is_closed(monkeypatch):
    monkeypatch.setattr(handshakes, "MAX_WAITING_HANDSHAKES", 3)
    queue, log = HandshakeQueue(lambda: False, Counter()), []
    for name in ("a", "b", "started", "c", "health check"):
        queue.add_handshake(create_handshake(log, name), name == "started")
    await wait_until(lambda: len(log) == 5)
    assert log == ["closed a", "started", "health check", "c", "b"]
    assert queue.counters == {"refused_handshakes": 1}


async def test_one_step_runs_in_each_iteration_while_a_fresh_batch_is_encoded():
    queue, log = HandshakeQueue(lambda: True, Counter()), []
    for index in range(5):
        queue.add_handshake(create_handshake(log, index), False)
    for step_count in range(1, 6):
        await asyncio.sleep(0)
        assert len(log) == step_count


async def test_session_resumes_at_every_worker(gateway):
    """The kernel spreads the connections, so all 30 reach one of the two workers once in 2**29 runs."""
    node = gateway.harness.config.nodes[gateway.name]
    context = ssl.create_default_context(cafile=gateway.ca_path)

    def request_health(session):
        with (
            socket.create_connection((node.host, node.http_port)) as connection,
            context.wrap_socket(connection, server_hostname=node.host, session=session) as stream,
        ):
            stream.sendall(b"GET /healthz HTTP/1.1\r\nHost: gateway\r\n\r\n")
            assert stream.recv(4096).startswith(b"HTTP/1.1 200")
            return stream.session, stream.session_reused

    session, _ = await asyncio.to_thread(request_health, None)
    assert [(await asyncio.to_thread(request_health, session))[1] for _ in range(30)] == [True] * 30
    await gateway.wait_for_counter("polaris_resumed_handshakes_total", 30)


async def test_reset_connections_do_not_pause_the_listener(gateway):
    node = gateway.harness.config.nodes[gateway.name]
    gateway.process.pause()
    try:
        for _ in range(200):
            with socket.create_connection((node.host, node.http_port)) as connection:
                connection.sendall(b"\x16\x03\x01")
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    finally:
        gateway.process.resume()
    await gateway.commit_image("after-resets")
    assert "cannot accept" not in gateway.process.log_path.read_text()


async def test_resumed_session_does_not_outlive_its_client_certificate(gateway, monkeypatch):
    config, node = gateway.harness.config, gateway.harness.config.nodes[gateway.name]
    monkeypatch.setattr(authority, "CERTIFICATE_VALIDITY", timedelta(seconds=6))
    issue_certificates(config, ["reader"])
    context = create_client_context(config, "reader")

    def request_metrics(session):
        with (
            socket.create_connection((node.host, node.http_port)) as connection,
            context.wrap_socket(connection, server_hostname=node.host, session=session) as stream,
        ):
            stream.sendall(b"GET /metrics HTTP/1.1\r\nHost: gateway\r\n\r\n")
            return stream.recv(4096).split()[1], stream.session

    status, session = await asyncio.to_thread(request_metrics, None)
    assert status == b"200"
    await wait_until(lambda: request_metrics(session)[0] == b"403")
    assert create_server_context(config, "main-ledger").num_tickets == 0


async def test_counters_exist_before_their_first_event(gateway):
    assert (await gateway.fetch_counters())["polaris_stalled_deliveries_total"] == 0


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
async def test_library_resumes_its_session_on_each_further_connection(gateway, run_loop):
    async def list_resumptions():
        pool, resumptions = GatewayPool(*gateway.harness.access), []
        for _ in range(3):
            await pool.fetch_body(STATUS_PATH, {})
            await pool.close()
            resumptions.append(pool._tls_peers[gateway.url].connection.session_reused)
        return resumptions

    assert await asyncio.to_thread(run_loop, list_resumptions()) == [False, True, True]


@pytest.mark.skipif(shutil.which("ps") is None, reason="ps is not installed")
async def test_workers_are_replaced_after_the_fork_server_has_died(gateway):
    worker_pids = gateway.list_worker_pids()
    for pid in (list_processes()[worker_pids[0]], *worker_pids):
        os.kill(pid, signal.SIGKILL)
    await wait_until(lambda: len(set(gateway.list_worker_pids()).difference(worker_pids)) == 2)
    await gateway.commit_image("after-fork-server-restart")


async def test_client_certificate_of_another_authority_is_refused(gateway, tmp_path):
    config = gateway.harness.config
    other = replace(config, settings=replace(config.settings, credentials_directory=str(tmp_path)))
    create_credentials(other)
    context = ssl.create_default_context(cafile=gateway.ca_path)
    context.load_cert_chain(get_certificate_path(other, "monitor"), get_key_path(other, "monitor"))
    with pytest.raises(aiohttp.ClientConnectionError):
        await gateway.http.get("/metrics", ssl=context)
    assert await gateway.fetch_counters()
