import pytest

from polaris_relay.transport.link_monitor import LinkMonitor


@pytest.fixture
def monitor() -> LinkMonitor:
    monitor = LinkMonitor(timeout_s=2.0)
    monitor.handle_heartbeat(500.0, None, 0.0)
    return monitor


def test_silence_is_detected_at_the_timeout(monitor: LinkMonitor) -> None:
    detection_tick = next(tick for tick in range(100) if monitor.check_timeout(tick * 0.05))
    assert detection_tick in (40, 41)


def test_data_without_heartbeats_keeps_the_channel_up(monitor: LinkMonitor) -> None:
    for tick in range(1, 200):
        if tick % 30 == 0:
            monitor.handle_bytes(tick * 0.05)
        assert not monitor.check_timeout(tick * 0.05)


def test_local_pause_does_not_count_as_silence(monitor: LinkMonitor) -> None:
    assert not monitor.check_timeout(60.0)


def test_overtaken_heartbeat_is_ignored(monitor: LinkMonitor) -> None:
    assert not monitor.handle_heartbeat(499.0, None, 0.1)


def test_delayed_heartbeat_distorts_neither_round_trip_nor_clock_offset(monitor: LinkMonitor) -> None:
    monitor.handle_heartbeat(1000.925, 0.85, 1.0)
    monitor.handle_heartbeat(1001.175, 1.1, 2.0)
    assert monitor.rtt_s == pytest.approx(0.15)
    assert monitor.convert_peer_time(1001.5, 3.0) == pytest.approx(1.5)


def test_redial_delay_grows_with_short_sessions_and_resets_after_a_stable_one(monitor: LinkMonitor) -> None:
    delays = []
    for duration_s in [0.5] * 7 + [10.0]:
        monitor.start_session(0.0)
        monitor.handle_heartbeat(0.0, None, 0.0)
        monitor.handle_bytes(duration_s)
        monitor.end_session()
        delays.append(monitor.redial_delay_s)
    assert delays == pytest.approx([0.1, 0.2, 0.4, 0.8, 1.6, 3.2, 3.2, 0.05])
