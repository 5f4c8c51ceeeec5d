import pytest

from polaris_relay.transport.congestion import LoadTracker, TcpStatistics

OVERFLOW = TcpStatistics(1000, 200, 0.05, 1_000_000)
CUT = TcpStatistics(30, 30, 0.05, 0)


def compute_bulk_limit(*samples: TcpStatistics) -> float:
    tracker = LoadTracker()
    for now, sample in enumerate((OVERFLOW, OVERFLOW, *samples)):
        tracker.add_sample([sample], now)
    return tracker.get_pacing_limit(is_fresh=False)


def test_limit_survives_a_cut_and_the_slow_start_after_it() -> None:
    slow_start = [TcpStatistics(1000, 10, 0.0, 10_000 * 2**index) for index in range(6)]
    assert compute_bulk_limit(*[CUT] * 15, *slow_start) == pytest.approx(1.05e6)


def test_limit_follows_a_shrinking_share() -> None:
    assert compute_bulk_limit(*[OVERFLOW._replace(delivered_bytes=500_000)] * 3) == pytest.approx(525_000)


def test_limit_doubles_in_three_round_trips_on_an_underused_link() -> None:
    assert (
        compute_bulk_limit(
            *[TcpStatistics(1000, 10, 0.0, size) for size in (1_000_000, 1_200_000, 1_500_000)]
        )
        > 2e6
    )


def test_limit_grows_slowly_while_the_queue_is_short_but_not_empty() -> None:
    assert compute_bulk_limit(*[TcpStatistics(1000, 10, 0.02, 1_000_000)] * 3) < 1.2e6


def test_random_loss_does_not_end_slow_start() -> None:
    tracker = LoadTracker()
    for index in range(8):
        tracker.add_sample([TcpStatistics(1000, 80, 0.001, 10_000 * 2**index)], index)
    assert not tracker.has_overflowed


@pytest.mark.parametrize("is_blocked", [True, False])
def test_stale_limit_rises_if_bursts_shorter_than_a_sample_wait_for_it(is_blocked: bool) -> None:
    tracker = LoadTracker()
    for now, sample in enumerate((OVERFLOW, OVERFLOW, *[TcpStatistics(1000, 10, 0.03, 500_000)] * 24)):
        if is_blocked:
            tracker.mark_blocked()
        tracker.mark_application_limited()
        tracker.add_sample([sample], now)
    limit = tracker.get_pacing_limit(is_fresh=False)
    assert limit > 10e6 if is_blocked else limit == pytest.approx(1.05e6)


def test_slow_recovery_from_a_cut_does_not_lower_the_limit() -> None:
    tracker = LoadTracker()
    for now, sample in enumerate((OVERFLOW, OVERFLOW, CUT, *[OVERFLOW._replace(delivered_bytes=10_000)] * 6)):
        tracker.mark_blocked()
        tracker.add_sample([sample], now)
    assert tracker.get_pacing_limit(is_fresh=False) == pytest.approx(1.05e6)


def test_one_loss_among_a_few_segments_is_not_overflow() -> None:
    tracker = LoadTracker()
    for now in range(5):
        tracker.add_sample([TcpStatistics(7, 1, 0.04, 10_000)], now)
    assert not tracker.has_overflowed


def test_limit_has_a_floor_that_the_partners_share() -> None:
    tracker = LoadTracker(partner_count=2)
    for now in range(5):
        tracker.add_sample([OVERFLOW._replace(delivered_bytes=10_000)], now)
    assert tracker.get_pacing_limit(is_fresh=False) == 250_000


def test_limit_stays_near_the_rate_of_a_link_that_a_backlog_fills() -> None:
    tracker = LoadTracker()
    for now, sample in enumerate((OVERFLOW, OVERFLOW, *[TcpStatistics(1000, 10, 0.03, 1_000_000)] * 24)):
        tracker.mark_blocked()
        tracker.add_sample([sample], now)
    assert tracker.get_pacing_limit(is_fresh=False) < 2e6
