import pytest

from tests.transport.virtual_node import VirtualNode


def test_link_rate_is_not_the_sum_of_peaks_that_channels_reached_at_different_times():
    table = VirtualNode("summit-relay-0").table
    channels = table.by_link["summit-base"]
    assert len(channels) > 1
    for index, channel in enumerate(channels):
        for step in range(20):
            now = index + step / 20
            channel.estimator.add_sample(now, step * 50_000, rtt_s=0.002)
            table.sample_link_rates(now)
    (status,) = table.list_statuses("bbr")
    assert status.capacity_bytes_per_s == pytest.approx(1e6)
