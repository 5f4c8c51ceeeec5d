import pytest

from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.transport.capacity import LINK_STREAM_COUNT, CapacityEstimator, compute_limits


def measure_capacity(*phases: tuple[float, float, bool]) -> float | None:
    """Each phase is (duration_s, rate_bytes_per_s, is_saturated)."""
    estimator, now, received_bytes = CapacityEstimator(), 0.0, 0
    for duration_s, rate, is_saturated in phases:
        for _ in range(round(duration_s / 0.125)):
            now, received_bytes = now + 0.125, received_bytes + int(rate * 0.125)
            estimator.add_sample(now, received_bytes, rtt_s=0.15)
            if not is_saturated:
                estimator.mark_idle()
    return estimator.capacity


def test_light_traffic_measures_nothing() -> None:
    assert measure_capacity((60, 1e4, False)) is None


def test_slow_start_is_not_taken_for_the_capacity() -> None:
    assert measure_capacity(*[(1, 1e5 * 3**index, True) for index in range(6)]) is None


def test_capacity_survives_an_idle_hour() -> None:
    assert measure_capacity((5, 1e8, True), (3600, 1e3, False)) == pytest.approx(1e8)


def test_capacity_survives_a_stall_shorter_than_the_link_timeout() -> None:
    assert measure_capacity((5, 1e8, True), (2, 0, True)) >= 0.8e8


@pytest.mark.parametrize(("old_rate", "new_rate"), [(1e8, 1e6), (1e6, 1e8)])
def test_capacity_follows_a_rate_change(old_rate: float, new_rate: float) -> None:
    assert measure_capacity((5, old_rate, True), (5, new_rate, True)) == pytest.approx(new_rate)


def test_short_burst_raises_a_low_capacity() -> None:
    assert measure_capacity((5, 1e6, True), (30, 0, False), (0.5, 1e8, True)) >= 5e7


@pytest.mark.parametrize("relay_count", [1, 2, 8, 16])
def test_gigabit_link_has_the_same_stream_count_for_any_relay_count(relay_count: int) -> None:
    limits = compute_limits(125e6 / relay_count, 0.15, relay_count, is_measured=True, has_overflowed=True)
    assert limits.stream_count * relay_count == LINK_STREAM_COUNT


def test_slow_link_gets_few_streams_and_single_block_chunks() -> None:
    limits = compute_limits(1.25e6, 0.15, 1, is_measured=True)
    assert (limits.stream_count, limits.chunk_bytes) == (4, BLOCK_BYTES)


def test_pool_grows_where_stock_send_buffers_would_limit_the_rate() -> None:
    assert compute_limits(500e6, 0.15, 8, is_measured=True).stream_count * 11e6 > 500e6


@pytest.mark.parametrize("partner_count", [1, 16, 32])
def test_fast_short_link_has_eight_streams_on_each_channel(partner_count: int) -> None:
    assert compute_limits(60e6, 0.002, partner_count, is_measured=True).stream_count == 8


def test_each_of_many_partners_has_room_for_slow_start_after_a_short_probe() -> None:
    limits = compute_limits(20e6, 0.15, 16, is_measured=False)
    assert limits.stream_count == 32 and limits.window_bytes > 100e6


def test_unmeasured_slow_link_holds_less_than_three_seconds_of_data() -> None:
    assert compute_limits(1.25e6, 0.15, 1, is_measured=False).window_bytes < 3 * 1.25e6


@pytest.mark.parametrize(("rate", "is_larger"), [(1.25e6, False), (20e6, True)])
def test_bulk_chunks_anticipate_slow_start_only_on_a_fast_link(rate: float, is_larger: bool) -> None:
    limits = compute_limits(rate, 0.15, 1, is_measured=False)
    assert (limits.bulk_chunk_bytes > limits.chunk_bytes) == is_larger
