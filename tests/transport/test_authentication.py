"""What a relay's port does with connections that are not from a correct peer."""

import asyncio
import contextlib
import socket
import ssl
from pathlib import Path

import pytest
from msgspec.structs import replace

from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.runtime.blocking_sockets import detach_tls
from polaris_relay.runtime.encryption import create_codecs, create_stream_secret
from polaris_relay.security.credentials import create_client_context, get_ca_path
from polaris_relay.transport.connector import ALPN_PROTOCOL
from polaris_relay.transport.frames import ChunkHeader, Frame, Hello, LinkReport, Padding, encode_frame
from tests.transport.harness import MeshCluster, create_chunk, create_payload

RELAY = "base-relay-0"
TLS_RECORD_START = b"\x17\x03\x03"
SECRET = create_stream_secret()
HELLO = Frame(Hello(None, 1, True, SECRET))


async def exchange_frames(
    cluster: MeshCluster,
    context: ssl.SSLContext,
    first_frame: Frame,
    *frames: Frame,
    protocol: str = ALPN_PROTOCOL,
) -> bytes:
    """Start RELAY, send it the frames, and return what it sends until it closes the connection."""
    await cluster.start_nodes(RELAY)
    node = cluster.config.nodes[RELAY]
    context.set_alpn_protocols([protocol])
    encoder, _ = create_codecs(SECRET, is_dialer=True)

    def exchange_bytes() -> bytes:
        received = b""
        with (
            contextlib.suppress(ConnectionError, ssl.SSLError),
            context.wrap_socket(
                socket.create_connection((node.host, node.port)), server_hostname=RELAY
            ) as secured,
        ):
            secured.sendall(b"".join(encode_frame(first_frame)))
            with detach_tls(secured) as connection:
                connection.setblocking(True)
                connection.sendall(
                    b"".join(data for frame in frames for data in encode_frame(frame, encoder))
                )
                while data := connection.recv(4096):
                    received += data
        return received

    received = await asyncio.to_thread(exchange_bytes)
    # A refused handshake ends with a TLS alert, which is one record. A frame starts with its version.
    return b"" if received.startswith(TLS_RECORD_START) else received


async def test_peer_node_gets_heartbeats_until_it_times_out(stopped_cluster: MeshCluster) -> None:
    context = create_client_context(stopped_cluster.config, "base-ledger")
    assert await exchange_frames(stopped_cluster, context, HELLO)


@pytest.mark.parametrize(
    ("name", "frame"),
    [
        ("ingest", HELLO),
        ("admin", HELLO),
        ("main-ledger", HELLO),
        ("main-relay-0", HELLO),
        ("base-ledger", Frame(Padding())),
    ],
)
async def test_wrong_identity_link_or_first_frame_gets_nothing(
    stopped_cluster: MeshCluster, name: str, frame: Frame
) -> None:
    context = create_client_context(stopped_cluster.config, name)
    assert await exchange_frames(stopped_cluster, context, frame) == b""


async def test_peer_without_the_frame_protocol_gets_nothing_and_is_named(stopped_cluster, caplog):
    context = create_client_context(stopped_cluster.config, "base-ledger")
    assert await exchange_frames(stopped_cluster, context, HELLO, protocol="other") == b""
    assert "another protocol: name=base-ledger" in caplog.text


async def test_client_without_a_certificate_gets_nothing(stopped_cluster: MeshCluster) -> None:
    context = ssl.create_default_context(cafile=get_ca_path(stopped_cluster.config))
    assert await exchange_frames(stopped_cluster, context, HELLO) == b""


async def test_node_of_another_cluster_gets_nothing(stopped_cluster: MeshCluster, tmp_path: Path) -> None:
    config = stopped_cluster.config
    other_config = replace(
        config, settings=replace(config.settings, credentials_directory=str(tmp_path / "other"))
    )
    create_credentials(other_config)
    context = create_client_context(other_config, "base-ledger")
    context.load_verify_locations(get_ca_path(config))
    assert await exchange_frames(stopped_cluster, context, HELLO) == b""


@pytest.mark.parametrize(
    "frame",
    [Frame(LinkReport({})), Frame(ChunkHeader(create_chunk(0), b"", 0.0), create_payload(create_chunk(0)))],
)
async def test_gateway_that_sends_a_relay_frame_is_disconnected(
    stopped_cluster: MeshCluster, frame: Frame, caplog: pytest.LogCaptureFixture
) -> None:
    context = create_client_context(stopped_cluster.config, "base-gateway-0")
    await exchange_frames(stopped_cluster, context, HELLO, frame)
    assert "unexpected frame" in caplog.text
    assert not stopped_cluster.nodes[RELAY].handler.received
