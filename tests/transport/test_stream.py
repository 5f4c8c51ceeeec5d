"""TLS streams whose large frames are written by a thread."""

import asyncio
import os
import socket

import pytest

from polaris_relay.model.credentials import create_client_context, create_server_context
from polaris_relay.transport.frames import MAX_PAYLOAD_BYTES, Frame, Padding
from polaris_relay.transport.sockets import start_tls
from polaris_relay.transport.stream import TlsStream
from tests.polling import wait_until


class Endpoint:
    def __init__(self, connection):
        self.frames, self.errors = [], []
        self.stream = TlsStream(
            connection,
            on_received=lambda _, frames: self.frames.extend(frames),
            on_writable=lambda: None,
            on_error=self.handle_error,
        )

    def handle_error(self, error):
        self.errors.append(error)
        self.stream.close()


@pytest.fixture
async def endpoints(stopped_cluster):
    config, (server_end, client_end) = stopped_cluster.network.config, socket.socketpair()
    connections = await asyncio.gather(
        start_tls(server_end, create_server_context(config, "base-ledger"), None),
        start_tls(client_end, create_client_context(config, "main-ledger"), "base-ledger"),
    )
    return [Endpoint(connection) for connection in connections]


async def test_large_and_small_frames_arrive_in_order_in_both_directions(endpoints):
    sizes = [MAX_PAYLOAD_BYTES, 10, 600_000, 0, 100_000, MAX_PAYLOAD_BYTES]
    expected = [Frame(Padding(), os.urandom(size), index) for index, size in enumerate(sizes)]
    for endpoint in endpoints:
        for frame in expected:
            endpoint.stream.write_frame(frame)
    await wait_until(
        lambda: all(len(end.frames) == len(sizes) and end.stream.is_writable for end in endpoints)
    )
    for endpoint in endpoints:
        assert endpoint.frames == expected and not endpoint.errors
        endpoint.stream.close()


async def test_stream_closed_during_a_large_write_ends_without_a_callback(endpoints):
    sender, receiver = endpoints
    sender.stream.write_frame(Frame(Padding(), bytes(MAX_PAYLOAD_BYTES)))
    sender.stream.close()
    await wait_until(lambda: receiver.errors)
    assert not sender.errors
