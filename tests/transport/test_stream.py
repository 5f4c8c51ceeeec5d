"""A stream over TCP, on both event loops' terms: order, writability, progress and closing."""

import asyncio
import os
import socket
import threading
from unittest import mock

import pytest
import uvloop

from polaris_relay.model.errors import ProtocolError
from polaris_relay.runtime.blocking_sockets import detach_tls
from polaris_relay.runtime.buffers import is_page_aligned
from polaris_relay.runtime.encryption import create_codecs, create_stream_secret
from polaris_relay.runtime.framing import MAX_PAYLOAD_BYTES
from polaris_relay.security.credentials import create_client_context, create_server_context
from polaris_relay.transport import encrypted_stream, sockets
from polaris_relay.transport.encrypted_stream import EncryptedStream, StreamCallbacks
from polaris_relay.transport.frames import Frame, Padding, encode_frame
from polaris_relay.transport.handshake_limits import HandshakeBudget
from tests.polling import wait_until

SECRET = create_stream_secret()
LARGE_FRAME = Frame(Padding(), os.urandom(MAX_PAYLOAD_BYTES), 1)


class Endpoint:
    def __init__(self, connection, *, is_dialer=False):
        self.frames, self.errors, self.received_bytes, self.writable_count = [], [], 0, 0
        callbacks = StreamCallbacks(self.handle_received, self.handle_writable, self.handle_error)
        self.stream = EncryptedStream(connection, SECRET, callbacks, is_dialer=is_dialer)

    def handle_received(self, byte_count, frames):
        assert threading.current_thread() is threading.main_thread()
        self.received_bytes += byte_count
        self.frames += frames

    def handle_writable(self):
        self.writable_count += 1

    def handle_error(self, error):
        self.errors.append(error)
        self.stream.close()


async def connect_tls(config):
    """Return the dialer's and the acceptor's end."""
    with sockets.create_listener("127.0.0.1", 0) as listener:
        dialed = await sockets.connect_socket(listener.getsockname(), None)
        accepted = await sockets.accept_socket(listener)
    server_context = create_server_context(config, "base-ledger")
    server_context.num_tickets = 0
    return await asyncio.gather(
        sockets.start_tls(
            dialed, create_client_context(config, "main-ledger"), "base-ledger", HandshakeBudget()
        ),
        sockets.start_tls(accepted, server_context, None, HandshakeBudget()),
    )


async def connect_endpoints(config):
    dialed, accepted = await connect_tls(config)
    return Endpoint(dialed, is_dialer=True), Endpoint(accepted)


@pytest.fixture
def config(stopped_cluster):
    return stopped_cluster.network.config


@pytest.fixture
async def raw_peer(config):
    """A plain socket, and the data stream at its other end."""
    dialed, accepted = await connect_tls(config)
    endpoint = Endpoint(accepted)
    with detach_tls(dialed) as connection:
        connection.setblocking(True)
        yield connection, endpoint
        endpoint.stream.close()


def encrypt_frames(*frames):
    encoder, _ = create_codecs(SECRET, is_dialer=True)
    return bytearray(b"".join(buffer for frame in frames for buffer in encode_frame(frame, encoder)))


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_large_and_small_frames_arrive_in_order_in_both_directions(config, run_loop):
    sizes = [MAX_PAYLOAD_BYTES, 10, 600_000, 0, 100_000, *[200_000] * 20, *[600_000] * 20]
    sizes += [*[5000] * 500, MAX_PAYLOAD_BYTES]
    expected = [Frame(Padding(), os.urandom(size), index) for index, size in enumerate(sizes)]

    async def exchange_frames():
        endpoints = await connect_endpoints(config)
        for frame in expected:
            for endpoint in endpoints:
                endpoint.stream.write_frame(frame)
            await asyncio.sleep(0)
        await wait_until(
            lambda: all(len(end.frames) == len(sizes) and end.stream.is_writable for end in endpoints)
        )
        for endpoint in endpoints:
            endpoint.stream.close()
            assert endpoint.frames == expected and not endpoint.errors

    run_loop(exchange_frames())


async def test_stream_closed_during_a_large_write_ends_without_a_callback(config):
    sender, receiver = await connect_endpoints(config)
    for _ in range(20):
        sender.stream.write_frame(LARGE_FRAME)
    sender.stream.close()
    await wait_until(lambda: receiver.errors and sender.stream._connection.fileno() < 0)
    assert not sender.errors and not sender.writable_count


async def test_large_frame_is_decrypted_off_the_event_loop_into_aligned_memory(raw_peer, monkeypatch):
    connection, endpoint = raw_peer
    decrypting_threads, consume_bytes = [], encrypted_stream.consume_bytes

    def record_thread(decoder, byte_count):
        if frame := consume_bytes(decoder, byte_count):
            decrypting_threads.append(threading.current_thread())
        return frame

    monkeypatch.setattr(encrypted_stream, "consume_bytes", record_thread)
    await asyncio.to_thread(connection.sendall, encrypt_frames(LARGE_FRAME))
    await wait_until(lambda: endpoint.frames)
    assert endpoint.frames == [LARGE_FRAME] and is_page_aligned(endpoint.frames[0].payload)
    assert decrypting_threads != [threading.main_thread()]
    await wait_until(lambda: endpoint.stream._thread_count == 0)


async def test_bytes_of_an_incomplete_frame_are_reported_and_truncation_is_an_error(raw_peer):
    connection, endpoint = raw_peer
    await asyncio.to_thread(connection.sendall, encrypt_frames(LARGE_FRAME)[:-1])
    await wait_until(lambda: endpoint.received_bytes == len(encrypt_frames(LARGE_FRAME)) - 1)
    connection.shutdown(socket.SHUT_WR)
    await wait_until(lambda: endpoint.errors)
    assert isinstance(endpoint.errors[0], ConnectionError) and not endpoint.frames


@pytest.mark.parametrize("frame", [LARGE_FRAME, Frame(Padding(), b"small")])
async def test_altered_frame_fails_the_stream_and_is_not_delivered(raw_peer, frame):
    connection, endpoint = raw_peer
    data = encrypt_frames(frame)
    data[-20] ^= 1
    await asyncio.to_thread(connection.sendall, data)
    await wait_until(lambda: endpoint.errors)
    assert isinstance(endpoint.errors[0], ProtocolError) and not endpoint.frames


async def test_waiting_small_frames_share_a_receive_call_and_precede_a_large_frame(config, monkeypatch):
    sender, receiver = await connect_endpoints(config)
    receive = mock.Mock(wraps=encrypted_stream.immediate_calls.receive_immediately)
    monkeypatch.setattr(encrypted_stream.immediate_calls, "receive_immediately", receive)
    small_frames = [Frame(Padding(), bytes([index])) for index in range(20)]
    total_bytes = len(encrypt_frames(*small_frames))
    for frame in small_frames:
        sender.stream.write_frame(frame)
    receiver.stream._connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, total_bytes)
    await wait_until(lambda: receiver.frames == small_frames)
    assert receive.call_count == 1
    receiver.stream._connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    for frame in (*small_frames, LARGE_FRAME, *small_frames):
        sender.stream.write_frame(frame)
    await wait_until(lambda: receiver.frames[20:] == [*small_frames, LARGE_FRAME, *small_frames])
    for endpoint in (sender, receiver):
        endpoint.stream.close()


async def test_stream_is_not_writable_until_its_peer_reads(raw_peer):
    connection, endpoint = raw_peer
    endpoint.stream.set_unsent_limit(16 * 1024)
    for _ in range(16):
        endpoint.stream.write_frame(LARGE_FRAME)
    total_bytes = 16 * len(encrypt_frames(LARGE_FRAME))
    data = await asyncio.to_thread(connection.recv, MAX_PAYLOAD_BYTES, socket.MSG_WAITALL)
    assert not endpoint.stream.is_writable and LARGE_FRAME.payload[:32] not in data
    await asyncio.to_thread(connection.recv, total_bytes - len(data), socket.MSG_WAITALL)
    await wait_until(lambda: endpoint.stream.is_writable)
    assert endpoint.writable_count == 1
