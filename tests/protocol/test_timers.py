import math

import pytest

from polaris_relay.protocol.timers import Timers, get_next_period_time


@pytest.mark.parametrize(("now", "expected"), [(0.0, 0.5), (0.49, 0.5), (0.5, 1.0), (1234.7, 1235.0)])
def test_next_period_time_is_the_first_later_multiple(now, expected):
    assert get_next_period_time(now, 0.5) == expected


def test_periods_advance_despite_rounding():
    time = 0.0
    for _ in range(1000):
        time = get_next_period_time(time, 0.1)
    assert time == pytest.approx(100)


def test_cancelled_item_is_never_due():
    timers = Timers()
    timers.schedule_item("first", 1.0)
    timers.schedule_item("second", 2.0)
    timers.cancel_item("first")
    assert (timers.take_due_items(1.9), len(timers)) == ([], 1)
    assert timers.take_due_items(2.0) == ["second"]
    assert timers.take_due_items(math.inf) == []
