import math

from polaris_relay.transport.congestion import TcpStatistics
from tests.transport.virtual_node import VirtualNode


def test_channel_drops_its_pacing_limit_and_rate_when_its_round_trip_proves_short():
    node = VirtualNode("summit-relay-0")
    channel = node.get_channel("base-relay-0", "summit-base")
    load = channel._pacer.load
    for now in range(3):
        load.add_sample([TcpStatistics(100, 50, 0.1, delivered_bytes=1000)], now)
    assert load.get_pacing_limit(is_fresh=True) < 10_000
    limits = []
    for stream in channel.data_streams:
        stream.congestion.set_pacing_limit = limits.append
    channel.estimator.peak_rate = 100e6

    node.receive_feedback(channel, echo_time=node.now - 0.002)

    assert limits == [math.inf] * len(channel.data_streams)
    assert channel.limits.window_bytes > 10e6
