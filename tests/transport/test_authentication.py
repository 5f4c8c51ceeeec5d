"""What a relay's port does with connections that are not from a correct peer."""

import asyncio
import contextlib
import ssl
from pathlib import Path

import pytest
from msgspec.structs import replace

from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.model.credentials import create_client_context, get_ca_path
from polaris_relay.transport.frames import ChunkHeader, Frame, Hello, LinkReport, Padding, encode_frame
from tests.transport.harness import MeshCluster, create_chunk, create_payload

RELAY = "base-relay-0"
HELLO = Frame(Hello(None, 1, is_control=True))


async def exchange_frames(cluster: MeshCluster, context: ssl.SSLContext, *frames: Frame) -> bytes:
    """Start RELAY, send it `frames`, and return what it sends until it closes the connection."""
    await cluster.start_nodes(RELAY)
    node, received = cluster.config.nodes[RELAY], b""
    with contextlib.suppress(ConnectionResetError, BrokenPipeError, ssl.SSLError):
        reader, writer = await asyncio.open_connection(
            node.host, node.port, ssl=context, server_hostname=RELAY
        )
        with contextlib.closing(writer):
            writer.writelines(buffer for frame in frames for buffer in encode_frame(frame))
            while data := await reader.read(4096):
                received += data
    return received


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


async def test_client_without_a_certificate_gets_nothing(stopped_cluster: MeshCluster) -> None:
    context = ssl.create_default_context(cafile=get_ca_path(stopped_cluster.config))
    assert await exchange_frames(stopped_cluster, context, HELLO) == b""


async def test_node_of_another_cluster_gets_nothing(stopped_cluster: MeshCluster, tmp_path: Path) -> None:
    config = stopped_cluster.config
    other_config = replace(
        config, cluster=replace(config.cluster, credentials_directory=str(tmp_path / "other"))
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
