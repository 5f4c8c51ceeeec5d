import math

import pytest

from polaris_relay.transport.congestion import TcpStatistics
from tests.transport.harness import create_chunk
from tests.transport.virtual_node import VirtualNode


def test_channel_drops_its_pacing_limit_and_rate_when_its_round_trip_proves_short():
    node = VirtualNode("summit-relay-0")
    channel = node.get_channel("base-relay-0", "summit-base")
    load = channel.rate_controller._load
    for now in range(3):
        load.add_sample([TcpStatistics(100, 50, 0.1, delivered_bytes=1000)], now)
    assert load.get_pacing_limit(is_fresh=True) < 1e6
    limits = []
    for stream in channel.data_streams:
        stream.congestion.set_pacing_limit = limits.append
    channel.estimator.peak_rate = 100e6

    node.receive_feedback(channel, echo_time=node.now - 0.002)
    node.take_frames(channel)
    channel.update_limits()

    assert limits == [math.inf] * len(channel.data_streams)
    assert channel.limits.window_bytes > 10e6


def test_low_rate_does_not_confine_a_short_channel_to_its_blocked_stream():
    node = VirtualNode("summit-relay-0", data_stream_count=8)
    channel = node.get_channel("base-relay-0", "summit-base")
    channel.estimator.capacity = channel.estimator.peak_rate = 500_000
    node.receive_feedback(channel, echo_time=node.now - 0.002)
    next(iter(channel.data_streams)).is_writable = False
    node.handler.add_chunks("base-relay-0", [create_chunk(0)])

    assert [frame.header.chunk for frame in node.take_frames(channel)] == [create_chunk(0)]


@pytest.mark.parametrize(("late_stream_count", "expected_count"), [(1, 1), (2, 0)])
def test_short_channel_duplicates_a_chunk_only_if_a_single_stream_is_late(late_stream_count, expected_count):
    node = VirtualNode("summit-relay-0", data_stream_count=8)
    channel = node.get_channel("base-relay-0", "summit-base")
    node.receive_feedback(channel, echo_time=node.now - 0.002)
    node.handler.add_chunks(
        "base-relay-0", [create_chunk(index, block_count=2) for index in range(late_stream_count)]
    )

    for node.now, frame_count in ((0.0, late_stream_count), (0.2, 0), (0.3, expected_count)):
        assert len(node.take_frames(channel)) == frame_count
