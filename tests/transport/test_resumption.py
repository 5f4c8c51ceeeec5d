"""The idle streams of a long link outlive a session, so the next one needs no handshake or slow start."""

import pytest

from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.testbed.network.conditions import LinkChange
from polaris_relay.transport import sockets
from tests.polling import wait_until
from tests.transport.harness import BACKUP, PRIMARY, create_chunk, create_message, create_payload
from tests.transport.virtual_node import RecordingStream, VirtualNode

DIALER, ACCEPTOR = "base-relay-0", "main-relay-0"


def create_channel(**changes):
    node = VirtualNode(DIALER, data_stream_count=4)
    channel = node.get_channel(ACCEPTOR, PRIMARY)
    node.receive_feedback(channel, **{"accepts_resumption": True} | changes)
    return node, channel, list(channel.data_streams)


def test_only_streams_with_nothing_in_flight_are_parked():
    node, channel, streams = create_channel()
    node.handler.add_chunks(ACCEPTOR, [chunk := create_chunk(0)])
    node.take_frames(channel)
    streams[1].is_idle = False
    node.scheduler.end_session(channel, parks_streams=True)
    assert list(channel.parked_streams) == streams[2:] and node.handler.lost == [chunk]
    assert [stream.is_closed for stream in streams] == [True, True, False, False]
    assert not channel.is_accepted(Priority.CONTROL)


@pytest.mark.parametrize(("accepts_resumption", "parks_streams"), [(False, True), (True, False)])
def test_old_release_or_protocol_violation_closes_every_stream(accepts_resumption, parks_streams):
    node, channel, streams = create_channel(accepts_resumption=accepts_resumption)
    node.scheduler.end_session(channel, parks_streams=parks_streams)
    assert not channel.parked_streams and all(stream.is_closed for stream in streams)


def test_acceptor_closes_the_streams_that_the_dialer_does_not_resume():
    node = VirtualNode(ACCEPTOR)
    channel = node.get_channel(DIALER, PRIMARY)
    node.receive_feedback(channel, accepts_resumption=True)
    resumed, abandoned = channel.data_streams
    node.scheduler.end_session(channel, parks_streams=True)
    channel.start_session(2, node.now)
    channel.resume_stream(resumed, is_control=False)
    node.now += 3.0
    node.receive_feedback(channel)
    assert (resumed.is_closed, abandoned.is_closed, channel.parked_streams) == (False, True, {})


def test_resumed_session_warms_spare_streams_and_then_leaves_them_idle():
    node, channel, streams = create_channel()
    node.scheduler.end_session(node.get_channel(ACCEPTOR, BACKUP))
    node.scheduler.end_session(channel, parks_streams=True)
    channel.start_session(2, node.now)
    channel.resume_stream(streams[0], is_control=False)
    channel.estimator.peak_rate = 6e7
    node.receive_feedback(channel)
    required_count = channel.count_required_streams(is_control=False)
    channel.data_streams |= {RecordingStream([]): 0 for _ in range(required_count)}
    used_counts = []
    for node.now in (0.5, 3.0):
        node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
        node.handler.add_chunks(ACCEPTOR, [create_chunk(index, Urgency.BACKLOG, 2) for index in range(100)])
        node.take_frames(channel)
        used_counts.append(sum(map(bool, channel.data_streams.values())))
    assert used_counts == [64, 32]
    node.now = 61.0
    node.receive_feedback(channel)
    assert channel.count_required_streams(is_control=False) == required_count - 32


@pytest.fixture
async def channels(stopped_cluster, monkeypatch):
    """The two ends of an idle channel on a long link, which is the only link between them."""
    for name in ("LINK_STREAM_COUNT", "FAST_CHANNEL_STREAM_COUNT"):
        monkeypatch.setattr(f"polaris_relay.transport.stream_demand.{name}", 6)
    monkeypatch.setattr("polaris_relay.transport.mesh._RETRANSMISSION_TIMEOUT_S", 60.0)
    connect_socket, stopped_cluster.is_cut = sockets.connect_socket, False

    async def connect_unless_cut(*arguments):
        """The proxy accepts connections even while its link drops everything."""
        if stopped_cluster.is_cut:
            raise ConnectionRefusedError
        return await connect_socket(*arguments)

    monkeypatch.setattr(sockets, "connect_socket", connect_unless_cut)
    await stopped_cluster.network.change_link(BACKUP, LinkChange(state="down"))
    await stopped_cluster.network.change_link(PRIMARY, LinkChange(rtt_ms=40))
    await stopped_cluster.start_nodes(DIALER, ACCEPTOR)
    ends = [stopped_cluster.nodes[name].mesh._table.by_link[PRIMARY][0] for name in (DIALER, ACCEPTOR)]
    await wait_until(lambda: all(len(end.data_streams) >= 6 and end.keeps_idle_streams for end in ends))
    return ends


async def cut_link(cluster, channels, direction=None):
    cluster.is_cut = True
    await cluster.network.change_link(PRIMARY, LinkChange("blackhole", direction))
    await wait_until(lambda: all(channel.parked_streams for channel in channels))


async def heal_link(cluster):
    await cluster.network.change_link(PRIMARY, LinkChange(state="up"))
    cluster.is_cut = False


async def assert_delivery(cluster):
    dialer, acceptor = cluster.nodes[DIALER], cluster.nodes[ACCEPTOR]
    await wait_until(lambda: dialer.mesh.view.live_peers and acceptor.mesh.view.live_peers)
    chunks = [create_chunk(index, block_count=2) for index in range(12)]
    dialer.handler.add_chunks(ACCEPTOR, chunks)
    dialer.mesh.notify_chunks(ACCEPTOR)
    acceptor.mesh.send(DIALER, create_message(100_000), Priority.ALERT)
    await wait_until(lambda: len(acceptor.handler.received) == len(chunks) and dialer.messages)
    assert acceptor.handler.received == {chunk: create_payload(chunk) for chunk in chunks}
    assert dialer.messages[0] == create_message(100_000)


@pytest.mark.parametrize("direction", [None, "forward"])
async def test_session_resumes_on_the_parked_streams(stopped_cluster, channels, direction):
    await cut_link(stopped_cluster, channels, direction)
    parked = [set(channel.parked_streams) for channel in channels]
    await heal_link(stopped_cluster)
    await assert_delivery(stopped_cluster)
    for channel, streams in zip(channels, parked, strict=True):
        assert streams.intersection(channel.data_streams) and streams.intersection(channel.control_streams)


async def test_peer_that_restarts_during_the_cut_gets_a_new_session(stopped_cluster, channels):
    await cut_link(stopped_cluster, channels)
    await stopped_cluster.stop_nodes(ACCEPTOR)
    await stopped_cluster.start_nodes(ACCEPTOR)
    await heal_link(stopped_cluster)
    await wait_until(lambda: not channels[0].parked_streams and not channels[0].unconfirmed_streams)
    await assert_delivery(stopped_cluster)


async def test_streams_whose_packets_are_dropped_silently_are_replaced(
    stopped_cluster, channels, monkeypatch
):
    monkeypatch.setattr("polaris_relay.transport.mesh._RETRANSMISSION_TIMEOUT_S", 0.0)
    await cut_link(stopped_cluster, channels)
    parked = set(channels[0].parked_streams)
    for stream in parked:
        monkeypatch.setattr(stream, "write_frame", lambda frame: None)
    await heal_link(stopped_cluster)
    await wait_until(lambda: channels[0].monitor.is_up and not channels[0].unconfirmed_streams)
    assert parked.isdisjoint([*channels[0].data_streams, *channels[0].control_streams])
    await assert_delivery(stopped_cluster)


async def test_replaced_peer_cannot_resume(stopped_cluster, channels, monkeypatch):
    dialer, acceptor = (stopped_cluster.nodes[name].mesh for name in (DIALER, ACCEPTOR))
    monkeypatch.setattr(dialer.generations, "validate_own_generation", lambda name: None)
    await cut_link(stopped_cluster, channels)
    view_count = len(stopped_cluster.nodes[ACCEPTOR].views)
    acceptor.generations.accept_generation(DIALER, 1)
    await heal_link(stopped_cluster)
    await wait_until(lambda: not channels[1].parked_streams)
    assert not any(view.live_peers for view in stopped_cluster.nodes[ACCEPTOR].views[view_count:])
    assert channels[1].session_id is None
