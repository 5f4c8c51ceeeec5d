"""Whole meshes on real sockets with TLS."""

import itertools
import time
from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.model.errors import ConfigError, InvalidInputError
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, InventoryUpdate, Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.wire import MAX_MESSAGE_BYTES, encode_message
from polaris_relay.runtime.encryption import create_codecs
from polaris_relay.testbed.network.conditions import LinkChange
from polaris_relay.transport.encrypted_stream import EncryptedStream
from tests.polling import wait_until
from tests.storage.samples import SampleFile
from tests.transport.harness import (
    BACKUP,
    PRIMARY,
    RELAY_LINKS,
    MeshCluster,
    MeshNode,
    create_chunk,
    create_message,
    create_payload,
)


async def test_every_node_receives_one_copy_from_every_node(cluster: MeshCluster) -> None:
    start_time = time.monotonic()
    for source, destination in itertools.product(cluster.nodes.values(), cluster.nodes):
        source.mesh.send(destination, create_message(), Priority.CONTROL)
    await wait_until(
        lambda: all(len(node.envelopes) >= len(cluster.nodes) for node in cluster.nodes.values())
    )
    for node in cluster.nodes.values():
        assert sorted(envelope.source for envelope in node.envelopes) == sorted(cluster.nodes)
        assert all(start_time - 2 < envelope.sent_time <= time.monotonic() for envelope in node.envelopes)


async def test_messages_of_every_size_and_class_cross_three_links_intact(cluster: MeshCluster) -> None:
    cases = itertools.product((10, 17_000, 400_000, 5_000_000), Priority)
    expected = [(create_message(size, seed), priority) for seed, (size, priority) in enumerate(cases)]
    expected.append((InventoryUpdate(bytes(MAX_MESSAGE_BYTES - 1000), 0, None, None), Priority.ALERT))
    for message, priority in expected:
        cluster.nodes["summit-ledger"].mesh.send("archive-ledger", message, priority)
    receiver = cluster.nodes["archive-ledger"]
    await wait_until(lambda: len(receiver.messages) >= len(expected))
    assert set(map(encode_message, receiver.messages)) == {encode_message(item) for item, _ in expected}


async def test_oversized_message_is_refused_by_its_sender(stopped_cluster: MeshCluster) -> None:
    await stopped_cluster.start_nodes("base-ledger")
    message = InventoryUpdate(bytes(MAX_MESSAGE_BYTES), 0, None, None)
    with pytest.raises(InvalidInputError, match="message too large"):
        stopped_cluster.nodes["base-ledger"].mesh.send("main-ledger", message, Priority.BULK)


async def test_occupied_port_is_a_configuration_error(stopped_cluster: MeshCluster) -> None:
    await stopped_cluster.start_nodes("base-ledger")
    with pytest.raises(ConfigError, match="cannot listen"):
        await MeshNode(stopped_cluster.config, "base-ledger").mesh.start()


async def test_chunks_reach_partners_other_relays_and_siblings(cluster: MeshCluster) -> None:
    sender, peers = cluster.nodes["base-relay-0"], ("main-relay-0", "main-relay-1", "base-relay-1")
    chunks = [create_chunk(index, Urgency(index % 2), 1 + index % 5) for index in range(30)]
    for peer in peers:
        sender.handler.add_chunks(peer, chunks)
        sender.mesh.notify_chunks(peer)
    await wait_until(lambda: all(len(cluster.nodes[peer].handler.received) == len(chunks) for peer in peers))
    for peer in peers:
        assert cluster.nodes[peer].handler.received == {chunk: create_payload(chunk) for chunk in chunks}


async def test_small_files_share_frames_and_arrive_whole(cluster: MeshCluster) -> None:
    sender, receiver = cluster.nodes["base-relay-0"], cluster.nodes["main-relay-0"]
    samples = [SampleFile(f"{index}.bin", size=index * 10) for index in range(200)]
    contents = dict(sample.create_chunk() for sample in samples)
    del contents[unreadable := next(iter(contents))]
    sender.handler.read_chunks = AsyncMock(side_effect=lambda chunks: list(map(contents.get, chunks)))
    sender.mesh._scheduler._start_read = start_read = Mock(wraps=sender.mesh._scheduler._start_read)
    sender.handler.add_chunks("main-relay-0", [unreadable, *contents])
    sender.mesh.notify_chunks("main-relay-0")
    await wait_until(lambda: len(receiver.handler.received) == len(contents))
    assert receiver.handler.received == {chunk: data.payload for chunk, data in contents.items()}
    assert start_read.call_count < len(contents) / 10


async def test_traffic_survives_a_silent_cut_of_the_primary_link(cluster: MeshCluster) -> None:
    await cluster.network.change_link(PRIMARY, LinkChange(state="blackhole"))
    relay, receiver = cluster.nodes["base-relay-0"], cluster.nodes["main-ledger"]
    batch, vote, chunk = create_message(500_000), create_message(), create_chunk(0)
    cluster.nodes["base-ledger"].mesh.send("main-ledger", batch, Priority.ALERT)
    cluster.nodes["base-ledger"].mesh.send("main-ledger", vote, Priority.CONTROL)
    relay.handler.add_chunks("main-relay-0", [chunk])
    relay.mesh.notify_chunks("main-relay-0")
    await wait_until(lambda: len(receiver.messages) == 2 and relay.handler.lost)
    assert receiver.messages in ([vote, batch], [batch, vote])
    assert relay.handler.lost == [chunk]
    assert not cluster.nodes["main-relay-0"].handler.received


@pytest.mark.slow
async def test_one_way_cuts_are_detected_bypassed_and_healed(cluster: MeshCluster) -> None:
    await cluster.network.change_link(PRIMARY, LinkChange(state="blackhole", direction="forward"))
    await cluster.network.change_link(BACKUP, LinkChange(state="blackhole", direction="reverse"))
    await cluster.wait_for_links(RELAY_LINKS - {PRIMARY, BACKUP})
    cluster.nodes["summit-ledger"].mesh.send("main-gateway-0", create_message(), Priority.CONTROL)
    await wait_until(lambda: cluster.nodes["main-gateway-0"].messages)
    assert cluster.nodes["main-gateway-0"].messages == [create_message()]
    await cluster.network.change_link(PRIMARY, LinkChange(state="up"))
    await cluster.wait_for_links(RELAY_LINKS - {BACKUP})


async def test_messages_avoid_stopped_relays_which_rejoin_after_a_restart(cluster: MeshCluster) -> None:
    stopped = {"base-relay-0", "main-relay-1"}
    await cluster.stop_nodes(*stopped)
    await wait_until(lambda: not any(node.mesh.view.live_peers & stopped for node in cluster.nodes.values()))
    await cluster.wait_for_links(RELAY_LINKS)
    cluster.nodes["summit-ledger"].mesh.send("archive-ledger", create_message(300_000), Priority.ALERT)
    await wait_until(lambda: cluster.nodes["archive-ledger"].messages)
    assert cluster.nodes["archive-ledger"].messages == [create_message(300_000)]
    await cluster.start_nodes(*stopped)
    await wait_until(lambda: cluster.nodes["base-relay-1"].mesh.view.live_peers >= stopped)


async def test_gateway_link_joins_gateways_and_is_not_a_route(stopped_cluster: MeshCluster) -> None:
    await stopped_cluster.network.change_link("public-internet", LinkChange(state="up"))
    await stopped_cluster.start_nodes("base-gateway-0", "main-gateway-0")
    sender, receiver = stopped_cluster.nodes.values()
    await wait_until(lambda: sender.mesh.view.live_peers)
    sender.mesh.send("main-gateway-0", create_message(300_000), Priority.ALERT)
    sender.mesh.send("main-ledger", create_message(), Priority.CONTROL)
    await wait_until(lambda: receiver.messages)
    assert receiver.messages == [create_message(300_000)]
    assert sender.mesh.view.live_links == {}
    assert sender.mesh.get_counters()["unroutable_fragments"] == 1


async def test_pool_shrinks_after_a_transfer_without_a_channel_failure(
    stopped_cluster: MeshCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("polaris_relay.transport.retirement.SURPLUS_TIMEOUT_S", 0.5)
    await stopped_cluster.start_nodes("base-relay-0", "base-relay-1")
    dialer, acceptor = stopped_cluster.nodes.values()
    channels = dialer.mesh._table.by_peer["base-relay-1"] + acceptor.mesh._table.by_peer["base-relay-0"]

    def count_streams() -> set[int]:
        return {len(channel.data_streams) + len(channel.retirement.streams) for channel in channels}

    async def read_after_growth(chunks: list[Chunk]) -> list[ChunkData]:
        await wait_until(lambda: min(count_streams()) > 1)
        return [ChunkData(b"", create_payload(chunk)) for chunk in chunks]

    monkeypatch.setattr(acceptor.handler, "read_chunks", read_after_growth)
    acceptor.handler.add_chunks("base-relay-0", [create_chunk(index) for index in range(8)])
    await wait_until(lambda: len(dialer.handler.received) == 8)
    await wait_until(lambda: count_streams() == {1})
    assert [channel.ended_session_count for channel in channels] == [0, 0]


async def test_each_stream_has_its_own_secret(
    stopped_cluster: MeshCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    dialer_secrets = []

    def record_secret(stream_secret, *, is_dialer):
        dialer_secrets.extend([stream_secret] * is_dialer)
        return create_codecs(stream_secret, is_dialer=is_dialer)

    monkeypatch.setattr("polaris_relay.transport.encrypted_stream.create_codecs", record_secret)
    await stopped_cluster.start_nodes("base-relay-0", "main-relay-0")
    channel = stopped_cluster.nodes["main-relay-0"].mesh._table.by_peer["base-relay-0"][0]
    await wait_until(lambda: len(channel.data_streams) > 1)
    assert {type(stream) for stream in channel.data_streams} == {EncryptedStream}
    assert {type(stream) for stream in channel.control_streams} == {EncryptedStream}
    assert len(set(dialer_secrets)) == len(dialer_secrets) > 1
