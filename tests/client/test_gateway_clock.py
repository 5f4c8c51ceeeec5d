from unittest.mock import Mock

import pytest

from polaris_relay.client.subscription import gateway_clock
from polaris_relay.client.subscription.gateway_clock import GatewayClock
from polaris_relay.gateway_api.stream import BatchDelivery, BatchEnvelope

ENVELOPE = BatchEnvelope("image", "00", "t0", "t1", False, "main", 0, 0, "00", [], None)


@pytest.fixture
def local_clock(monkeypatch):
    monkeypatch.setattr(gateway_clock, "read_local_clock", clock := Mock(return_value=7000.0))
    return clock


def is_late(clock, deadline_monotonic):
    return clock.update_late_flag(BatchDelivery(ENVELOPE, b"", "", 0, deadline_monotonic)).envelope.late


def test_heartbeat_that_waited_in_a_buffer_does_not_move_the_estimate_back(local_clock):
    clock = GatewayClock()
    clock.add_sample(100.0)
    local_clock.return_value += 101
    clock.add_sample(101.0)
    assert (is_late(clock, 160.0), is_late(clock, 202.0), is_late(clock, None)) == (True, False, False)


@pytest.mark.parametrize("drift", [-5e-5, 5e-5])
def test_estimate_follows_a_drifting_clock_for_a_month(local_clock, drift):
    clock = GatewayClock()
    for gateway_time in range(0, 30 * 86_400, 600):
        local_clock.return_value = gateway_time * (1 + drift)
        clock.add_sample(gateway_time)
    assert (is_late(clock, gateway_time - 0.1), is_late(clock, gateway_time + 0.1)) == (True, False)
