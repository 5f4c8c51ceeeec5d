"""Two relays whose link passes through a proxy that records, and may alter, the bytes of their streams."""

import asyncio
import contextlib
import logging

import pytest
from msgspec.structs import replace

from polaris_relay.runtime.encryption import create_stream_secret
from polaris_relay.transport.frames import Hello
from tests.polling import wait_until
from tests.transport.harness import PRIMARY, MeshNode, create_chunk, create_payload

SENDER, RECEIVER = "base-relay-0", "main-relay-0"
CHUNK = create_chunk(0, block_count=16)
ALTERATION_OFFSET = 100_000
"""Only a data stream that carries CHUNK reaches this offset."""
ALTERATIONS = {
    "flipped_bit": lambda data: bytes([data[0] ^ 1]) + data[1:],
    "repeated_bytes": lambda data: data + data,
    "reordered_bytes": lambda data: data[::-1],
    "truncation": lambda data: b"",
}


class RecordingProxy:
    def __init__(self, target_port):
        self.alter_bytes = None
        """Applied once to each stream. An empty result closes the stream."""
        self.recordings = []
        self.writers = []
        self._target_port = target_port

    async def forward_connection(self, dialer_reader, dialer_writer):
        acceptor_reader, acceptor_writer = await asyncio.open_connection("127.0.0.1", self._target_port)
        self.writers += [dialer_writer, acceptor_writer]
        await asyncio.gather(
            self._copy_bytes(dialer_reader, acceptor_writer), self._copy_bytes(acceptor_reader, dialer_writer)
        )

    async def _copy_bytes(self, reader, writer):
        self.recordings.append(recording := bytearray())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                recording += data
                if self.alter_bytes and len(recording) - len(data) <= ALTERATION_OFFSET < len(recording):
                    data = self.alter_bytes(data)
                if not data:
                    return
                writer.write(data)
                await writer.drain()


@pytest.fixture
def stream_secrets(monkeypatch):
    stream_secrets = []

    def record_secret():
        stream_secrets.append(create_stream_secret())
        return stream_secrets[-1]

    monkeypatch.setattr("polaris_relay.transport.connector.create_stream_secret", record_secret)
    return stream_secrets


@pytest.fixture
async def proxy(stopped_cluster, stream_secrets, caplog):
    caplog.set_level(logging.DEBUG)
    config = stopped_cluster.config
    await stopped_cluster.start_nodes(RECEIVER)
    proxy = RecordingProxy(config.nodes[RECEIVER].port)
    server = await asyncio.start_server(proxy.forward_connection, "127.0.0.1", 0)
    address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    receiver = replace(config.nodes[RECEIVER], link_addresses=dict.fromkeys(config.links, address))
    sender = MeshNode(replace(config, nodes=config.nodes | {RECEIVER: receiver}), SENDER)
    stopped_cluster.nodes[SENDER] = sender
    await sender.mesh.start()
    await wait_until(lambda: PRIMARY in sender.views[-1].live_links)
    yield proxy
    await stopped_cluster.stop_nodes(SENDER, RECEIVER)
    server.close()
    for writer in proxy.writers:
        writer.transport.abort()


async def deliver_chunk(cluster):
    """Send CHUNK until it arrives, as custody would."""
    sender, receiver = cluster.nodes[SENDER], cluster.nodes[RECEIVER]
    while not receiver.handler.received:
        sender.handler.lost.clear()
        sender.handler.add_chunks(RECEIVER, [CHUNK])
        sender.mesh.notify_chunks(RECEIVER)
        await wait_until(lambda: receiver.handler.received or sender.handler.lost)


async def test_link_carries_no_payload_file_name_or_secret_in_plaintext(
    stopped_cluster, proxy, stream_secrets
):
    await deliver_chunk(stopped_cluster)
    assert stream_secrets and max(map(len, proxy.recordings)) > CHUNK.size
    payload = create_payload(CHUNK)
    for plaintext in [payload[:16], payload[-16:], CHUNK.file.name.encode(), *stream_secrets]:
        assert not any(plaintext in recording for recording in proxy.recordings)


@pytest.mark.parametrize("alteration", ALTERATIONS)
async def test_altered_chunk_returns_to_its_sender_and_arrives_under_a_new_secret(
    stopped_cluster, proxy, stream_secrets, caplog, alteration
):
    sender, receiver = stopped_cluster.nodes[SENDER], stopped_cluster.nodes[RECEIVER]
    proxy.alter_bytes = ALTERATIONS[alteration]
    sender.handler.add_chunks(RECEIVER, [CHUNK])
    sender.mesh.notify_chunks(RECEIVER)
    await wait_until(lambda: sender.handler.lost)
    assert not receiver.handler.received
    assert ("failed authentication" in caplog.text) == (alteration != "truncation")

    proxy.alter_bytes = None
    await deliver_chunk(stopped_cluster)
    assert receiver.handler.received == {CHUNK: create_payload(CHUNK)}
    assert len(set(stream_secrets)) == len(stream_secrets)
    for secret in stream_secrets:
        assert secret.hex() not in caplog.text and repr(secret) not in caplog.text


def test_representation_of_a_hello_omits_its_secret():
    secret = b"s" * 32
    assert secret.decode() not in repr(Hello(PRIMARY, 1, False, secret))
