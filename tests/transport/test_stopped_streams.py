"""A data stream that stops is replaced, and the streams of a slow link are not."""

import socket

import pytest

from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.transport.capacity import CapacityEstimator
from polaris_relay.transport.congestion import _SO_MAX_PACING_RATE, CongestionControl
from polaris_relay.transport.frames import ChunkHeader
from polaris_relay.transport.sockets import is_bbr_available
from tests.polling import wait_until
from tests.transport.harness import BACKUP, PRIMARY, create_chunk, create_message
from tests.transport.virtual_node import VirtualNode

PEER = "main-relay-0"
TICK_S = 0.05


def start_backlog(chunk_count, data_stream_count, block_count=1):
    node = VirtualNode("base-relay-0", data_stream_count=data_stream_count)
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    chunks = [create_chunk(index, Urgency.BACKLOG, block_count) for index in range(chunk_count)]
    node.handler.add_chunks(PEER, chunks)
    return node, node.get_channel(PEER, PRIMARY), chunks


def run_link(node, channel, duration_s, rate_bytes_per_s, stopped_streams=(), delay_s=0.15):
    """Share the rate among the busy streams that have not stopped. Return each chunk's delivery time."""
    progress, delivery_times, received_bytes = {}, {}, 0.0
    for _ in range(int(duration_s / TICK_S)):
        node.scheduler.check_streams(channel, node.now)
        node.take_frames(channel)
        node.now += TICK_S
        heads = {
            transfer.stream: (transfer_id, transfer)
            for transfer_id, transfer in reversed(channel.transfers.items())
            if transfer.stream not in (None, *stopped_streams) and transfer.write_time + delay_s <= node.now
        }
        acknowledged_ids = []
        for transfer_id, transfer in heads.values():
            progress[transfer_id] = progress.get(transfer_id, 0) + rate_bytes_per_s * TICK_S / len(heads)
            if progress[transfer_id] >= transfer.size:
                acknowledged_ids.append(transfer_id)
                if isinstance(transfer.header, ChunkHeader):
                    delivery_times.setdefault(transfer.header.chunk, node.now)
        received_bytes += bool(heads) * rate_bytes_per_s * TICK_S
        node.receive_feedback(channel, acknowledged_ids=acknowledged_ids, received_bytes=int(received_bytes))
    return delivery_times


@pytest.mark.parametrize("stopped_count", [1, 3, 4])
def test_chunks_leave_the_streams_that_stopped(stopped_count):
    node, channel, chunks = start_backlog(chunk_count=4, data_stream_count=6)
    stopped_streams = list(channel.data_streams)[:stopped_count]
    delivery_times = run_link(node, channel, 2.2, 1e7, stopped_streams)
    assert sum(time_s < 1.3 for time_s in delivery_times.values()) > len(chunks) - stopped_count
    assert delivery_times.keys() | set(node.handler.lost) == set(chunks)
    assert channel.data_streams.keys().isdisjoint(stopped_streams) and not channel.transfers
    assert len(channel.data_streams) == 6 - stopped_count


def test_only_stream_that_stopped_makes_the_channel_request_another():
    node = VirtualNode("base-relay-0", data_stream_count=1)
    channel = node.get_channel("main-relay-1", PRIMARY)
    node.handler.add_chunks("main-relay-1", [create_chunk(0)])
    run_link(node, channel, 1.2, 1e7, list(channel.data_streams))
    assert channel.count_required_streams(is_control=False) > 1


@pytest.mark.parametrize(("rate_bytes_per_s", "delay_s"), [(250_000, 0.15), (250_000, 3.0), (30_000, 0.15)])
@pytest.mark.parametrize("block_count", [1, 16])
def test_slow_link_keeps_its_streams_and_carries_few_hedges(rate_bytes_per_s, delay_s, block_count):
    node, channel, chunks = start_backlog(chunk_count=2000, data_stream_count=8, block_count=block_count)
    streams = set(channel.data_streams)
    assert run_link(node, channel, 600, rate_bytes_per_s, delay_s=delay_s)
    assert streams == {*channel.data_streams, *channel.retirement.streams} and not node.handler.lost
    hedge_bytes = channel.sent_bytes["duplicate"] + channel.sent_bytes["probe"]
    assert hedge_bytes <= 0.05 * channel.sent_bytes["BULK"] + 5 * chunks[0].size


def test_lone_chunk_on_a_slow_link_with_bursty_feedback_gets_one_hedge(monkeypatch):
    # Between two segments of a short, slow link, the rate over two round trips is zero.
    monkeypatch.setattr(CapacityEstimator, "recent_rate", property(lambda _: 0.0, lambda *_: None), False)
    node, channel, (chunk,) = start_backlog(chunk_count=1, data_stream_count=8, block_count=2)
    assert chunk in run_link(node, channel, 60, 25_000)
    assert channel.sent_bytes["duplicate"] + channel.sent_bytes["probe"] <= chunk.size


def test_batch_leaves_a_stopped_stream_while_chunks_are_throttled():
    node, channel, chunks = start_backlog(chunk_count=2, data_stream_count=8)
    channel.estimator.capacity = 1e6
    node.take_frames(channel)
    chunk_streams = {transfer.stream for transfer in channel.transfers.values()}
    node.router.send_message(PEER, create_message(100_000), Priority.ALERT, node.now)
    node.take_frames(channel)
    stopped_stream = next(
        item.stream for item in channel.transfers.values() if item.priority is Priority.ALERT
    )
    node.handler.add_chunks(PEER, [later_chunk := create_chunk(2)])
    delivery_times = run_link(node, channel, 6, 1e6, [stopped_stream])
    assert not channel.has_undelivered_batch()
    assert delivery_times.keys() == {*chunks, later_chunk}
    assert stopped_stream not in channel.data_streams and chunk_streams <= channel.data_streams.keys()


@pytest.mark.parametrize("rate_bytes_per_s", [20_000, 250_000])
def test_throttled_streams_and_those_of_a_slow_batch_stay_open(rate_bytes_per_s):
    node, channel, _ = start_backlog(chunk_count=2, data_stream_count=8)
    channel.estimator.capacity = 1e6
    node.take_frames(channel)
    streams, chunk_streams = set(channel.data_streams), {item.stream for item in channel.transfers.values()}
    node.router.send_message(PEER, create_message(1_000_000), Priority.ALERT, node.now)
    node.take_frames(channel)
    run_link(node, channel, 0.8 * 1_000_000 / rate_bytes_per_s, rate_bytes_per_s, chunk_streams)
    assert channel.has_undelivered_batch()
    assert streams == {*channel.data_streams, *channel.retirement.streams} and not node.handler.lost
    assert channel.sent_bytes["duplicate"] == 0
    assert channel.sent_bytes["probe"] <= 0.05 * channel.sent_bytes["ALERT"]


async def test_session_outlives_the_reset_of_one_control_stream(cluster):
    (channel,) = cluster.nodes["summit-relay-0"].mesh._table.by_peer["base-relay-0"]
    await wait_until(lambda: len(channel.control_streams) == 4)
    stream, *others = channel.control_streams
    cluster.nodes["summit-relay-0"].mesh._handle_stream_error(channel, stream, ConnectionResetError())
    assert channel.control_streams == others and channel.monitor.is_up
    await wait_until(lambda: len(channel.control_streams) == 4)


async def test_session_outlives_a_data_stream_that_stopped(cluster, monkeypatch):
    sender, receiver = cluster.nodes["summit-relay-0"], cluster.nodes["base-relay-0"]
    (channel,) = sender.mesh._table.by_peer["base-relay-0"]
    (peer_channel,) = receiver.mesh._table.by_peer["summit-relay-0"]
    stream, message = next(iter(channel.data_streams)), create_message(400_000)
    monkeypatch.setattr(stream, "write_frame", lambda frame: None)
    control_streams = [item.control_streams[0] for item in (channel, peer_channel)]
    sender.mesh.send("base-relay-0", message, Priority.BULK)
    await wait_until(lambda: message in receiver.messages)
    assert stream not in channel.data_streams
    await wait_until(lambda: len(peer_channel.data_streams) >= 4 <= len(channel.data_streams))
    assert [item.control_streams[0] for item in (channel, peer_channel)] == control_streams


async def test_message_arrives_although_every_data_stream_has_stopped(cluster, monkeypatch):
    sender, receiver = cluster.nodes["summit-relay-0"], cluster.nodes["base-relay-0"]
    (channel,) = sender.mesh._table.by_peer["base-relay-0"]
    for stream in channel.data_streams:
        monkeypatch.setattr(stream, "write_frame", lambda frame: None)
    message = create_message(400_000)
    sender.mesh.send("base-relay-0", message, Priority.BULK)
    await wait_until(lambda: message in receiver.messages)


@pytest.mark.skipif(not is_bbr_available(), reason="pacing limits need BBR")
def test_pacing_limit_allows_a_segment_in_under_half_a_second():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as connection,
    ):
        CongestionControl(connection).set_pacing_limit(1000)
        segment_bytes = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        assert segment_bytes / connection.getsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE) < 0.5
