import pytest

from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.transport.capacity import FAST_CHANNEL_STREAM_COUNT
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.congestion import TcpStatistics
from polaris_relay.transport.frames import ChunkHeader, Fragment, Padding
from tests.transport.harness import BACKUP, PRIMARY, create_chunk, create_message
from tests.transport.virtual_node import RTT_S, VirtualNode

PEER = "main-relay-0"


@pytest.fixture
def node() -> VirtualNode:
    """A relay with a backlog, and one live link to PEER."""
    node = VirtualNode("base-relay-0", data_stream_count=1)
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    node.handler.add_chunks(PEER, [create_chunk(index, Urgency.BACKLOG) for index in range(1000)])
    return node


@pytest.fixture
def channel(node: VirtualNode) -> Channel:
    return node.get_channel(PEER, PRIMARY)


def test_pool_is_open_before_the_first_image_unless_the_link_measured_slow(
    node: VirtualNode, channel: Channel
) -> None:
    assert channel.count_required_streams(is_control=False) == FAST_CHANNEL_STREAM_COUNT + 8
    for node.now, capacity, expected_count in ((10.0, 2e6, 16), (11.0, 6e5, 9), (12.0, 1e5, 3)):
        channel.estimator.capacity = channel.estimator.peak_rate = capacity
        node.receive_feedback(channel)
        assert channel.count_required_streams(is_control=False) == expected_count


def test_limits_follow_the_tcp_delivery_rate_and_survive_the_session(
    node: VirtualNode, channel: Channel
) -> None:
    (stream,) = channel.data_streams
    stream.congestion.statistics = TcpStatistics(1000, 10, 0.001, 1_000_000)
    for node.now in (0.0, 2 * RTT_S):
        node.take_frames(channel)
    node.scheduler.end_session(channel)
    channel.update_limits()
    assert channel.limits.stream_count == FAST_CHANNEL_STREAM_COUNT


def test_busy_stream_restarts_before_each_probe_rtt(node: VirtualNode, channel: Channel) -> None:
    (stream,) = channel.data_streams
    for node.now in range(20):
        assert node.take_frames(channel)
        node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
    assert stream.congestion.restart_count == 2


def test_loaded_bulk_chunks_wait_for_an_alert(node: VirtualNode, channel: Channel) -> None:
    (stream,) = channel.data_streams
    stream.is_writable = False
    assert node.take_frames(channel) == []
    node.router.send_message(PEER, create_message(50_000), Priority.ALERT, 0.0)
    node.take_frames(channel)
    stream.is_writable = True
    assert {type(frame.header) for frame in node.take_frames(channel)} == {Fragment}
    node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
    assert {type(frame.header) for frame in node.take_frames(channel)} == {ChunkHeader}


def test_retired_stream_stays_open_until_its_transfers_are_acknowledged(
    node: VirtualNode, channel: Channel
) -> None:
    (stream,) = channel.data_streams
    assert node.take_frames(channel)
    channel.retirement.retire_stream(stream)
    assert not channel.retirement.close_stream(stream)
    node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
    assert channel.retirement.close_stream(stream)


def test_empty_frames_follow_the_last_bulk_chunk(node: VirtualNode, channel: Channel) -> None:
    node.handler.queues.clear()
    node.handler.add_chunks(PEER, [create_chunk(0, Urgency.BACKLOG)])
    node.scheduler.schedule_peer(PEER, 0.0)
    assert [type(frame.header) for frame in node.frames[channel]] == [ChunkHeader, Padding]


def test_at_most_one_probe_waits_ahead_of_a_later_chunk() -> None:
    node = VirtualNode("base-relay-0", link_probe_mb=128, data_stream_count=16)
    channel = node.get_channel(PEER, PRIMARY)
    for stream in channel.data_streams:
        stream.is_writable = False
    node.take_frames(channel)
    assert len(channel.transfers) == 1


def test_paced_bulk_stream_restarts_at_the_third_underused_sample(
    node: VirtualNode, channel: Channel
) -> None:
    (stream,) = channel.data_streams
    overflow, underuse = TcpStatistics(1000, 200, 0.05, 1_000_000), TcpStatistics(1000, 10, 0.0, 500_000)
    stream.is_writable = False
    for node.now, stream.congestion.statistics in enumerate((overflow, overflow, *[underuse] * 3)):
        assert stream.congestion.restart_count == 0
        node.take_frames(channel)
    assert stream.congestion.restart_count == 1


@pytest.mark.parametrize("rate_control", [True, False])
def test_rate_control_setting_decides_whether_sockets_are_tuned(rate_control: bool) -> None:
    node = VirtualNode("base-relay-0", data_stream_count=1, rate_control=rate_control)
    node.handler.add_chunks(PEER, [create_chunk(index, Urgency.BACKLOG) for index in range(1000)])
    channel = node.get_channel(PEER, PRIMARY)
    (stream,) = channel.data_streams
    stream.congestion.statistics = TcpStatistics(1000, 200, 0.05, 1_000_000)
    for node.now in range(10):
        assert node.take_frames(channel)
        node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
    assert bool(stream.congestion.pacing_limit) == bool(stream.congestion.restart_count) == rate_control


def test_stall_does_not_lower_the_measured_capacity(node: VirtualNode, channel: Channel) -> None:
    received_bytes = 0
    for node.now in range(8):
        node.take_frames(channel)
        if node.now < 5:
            received_bytes += 1_000_000
        else:
            for _ in range(3):
                channel.monitor.check_timeout(channel.monitor._check_time + 1)
            node.take_frames(channel)
            channel.handle_bytes(1, node.now)
        node.receive_feedback(channel, received_bytes=received_bytes)
    assert channel.estimator.capacity == 1_000_000


def test_slow_link_opens_the_streams_for_chunks_before_the_rest_of_the_pool(
    node: VirtualNode, channel: Channel
) -> None:
    channel.estimator.capacity = channel.estimator.peak_rate = 500_000
    node.receive_feedback(channel)
    assert channel.count_required_streams(is_control=False) == channel.limits.stream_count + 1 == 3
    node.now = 4.0
    node.receive_feedback(channel)
    assert channel.count_required_streams(is_control=False) == 8


@pytest.mark.parametrize(("peak_rate", "expected"), [(1e6, True), (1e8, False)])
def test_overflow_at_a_low_rate_marks_an_unmeasured_link_as_slow(channel, peak_rate, expected):
    channel.estimator.peak_rate = peak_rate
    assert not channel.is_measured_slow
    channel.rate_controller._load.has_overflowed = True
    assert channel.is_measured_slow is expected
