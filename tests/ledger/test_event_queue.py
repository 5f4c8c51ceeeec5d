"""The rules by which a step selects its events (K64). Every event takes EVENT_S on a virtual clock."""

from collections import Counter

import pytest

from polaris_relay.ledger import event_queue
from polaris_relay.ledger.event_queue import BUDGETS_S, MAX_INTAKE_WAIT_S, EventClass, EventQueue
from polaris_relay.ledger.lag import LagMonitor

EVENT_S = 1 / 1024
BULK_CLASSES = EventClass.WORK, EventClass.INTAKE, EventClass.REQUEST


def add_events(events, event_class, count, flow="", now=0.0, is_message=True):
    for index in range(count):
        events.add_event((event_class, flow, index), event_class, flow, now, is_message=is_message)


def run_step(events, now=0.0, fixed_s=0.0):
    events.start_step(now, finish_s=0.0, fixed_s=fixed_s)
    taken = []
    while event := events.take_event(now + len(taken) * EVENT_S):
        taken.append(event)
    return taken


def test_events_within_their_budgets_keep_the_order_of_their_arrival():
    events, expected = EventQueue(), [(item, index) for index in range(3) for item in reversed(EventClass)]
    for event in expected:
        events.add_event(event, event[0], "", 0.0, is_message=True)
    assert run_step(events) == expected


def test_votes_and_heartbeats_run_in_the_first_step_whose_length_does_not_depend_on_the_backlog():
    steps = []
    for backlog_count in (500, 10_000):
        events = EventQueue()
        for event_class in BULK_CLASSES:
            add_events(events, event_class, backlog_count)
        add_events(events, EventClass.VOTE, 100)
        add_events(events, EventClass.CONTROL, 100)
        steps.append(Counter(event[0] for event in run_step(events)))
    assert steps[0] == steps[1]
    assert steps[0][EventClass.VOTE] == steps[0][EventClass.CONTROL] == 100
    for event_class in BULK_CLASSES:
        assert steps[0][event_class] == pytest.approx(BUDGETS_S[event_class][0] / EVENT_S, abs=1)


def test_slow_sync_raises_the_budgets_up_to_their_limit():
    events = EventQueue()
    add_events(events, EventClass.INTAKE, 1000)
    assert len(run_step(events, fixed_s=60.0)) == pytest.approx(
        BUDGETS_S[EventClass.INTAKE][1] / EVENT_S, abs=1
    )


def test_new_images_wait_while_the_work_of_earlier_ones_exceeds_its_budget():
    events = EventQueue()
    add_events(events, EventClass.INTAKE, 1000)
    add_events(events, EventClass.WORK, 300)
    counts = [Counter(event[0] for event in run_step(events, now))[EventClass.INTAKE] for now in (1, 2, 3)]
    assert counts[0] == counts[2] > 4 * counts[1] > 0


def test_backlog_of_one_instrument_delays_no_other():
    events = EventQueue()
    add_events(events, EventClass.INTAKE, 1000, "burst")
    add_events(events, EventClass.INTAKE, 1, "other")
    assert [event[1:] for event in run_step(events)[:3]] == [("burst", 0), ("other", 0), ("burst", 1)]


def test_new_messages_pass_those_that_have_waited_too_long_and_requests_keep_their_order():
    events, now = EventQueue(), MAX_INTAKE_WAIT_S + 1
    add_events(events, EventClass.INTAKE, 1000, "messages")
    add_events(events, EventClass.INTAKE, 1000, "requests", is_message=False)
    taken = run_step(events, now)
    for flow, is_message in (("messages", True), ("requests", False)):
        events.add_event((EventClass.INTAKE, flow, 1000), EventClass.INTAKE, flow, now, is_message=is_message)
    taken += run_step(events, now)
    assert (EventClass.INTAKE, "messages", 1000) in taken
    while events:
        taken += run_step(events, now)
    assert [event[2] for event in taken if event[1] == "requests"] == list(range(1001))
    assert sorted(event[2] for event in taken if event[1] == "messages") == list(range(1001))


def test_full_queue_drops_the_oldest_messages_of_its_longest_flow_and_no_request(monkeypatch):
    monkeypatch.setattr(event_queue, "MAX_QUEUED_EVENTS", 4)
    events = EventQueue()
    add_events(events, EventClass.INTAKE, 1, "other")
    add_events(events, EventClass.INTAKE, 10, "burst")
    add_events(events, EventClass.WORK, 4, is_message=False)
    add_events(events, EventClass.WORK, 10)
    assert events.is_full(EventClass.INTAKE) and events.is_full(EventClass.WORK)
    expected = [("other", 0), ("burst", 7), ("burst", 8), ("burst", 9), *(("", index) for index in range(4))]
    assert [event[1:] for event in run_step(events)] == expected


@pytest.mark.parametrize("event_class", [EventClass.VOTE, *BULK_CLASSES])
def test_only_the_work_of_open_images_counts_as_congestion(event_class):
    events, lags = EventQueue(), LagMonitor()
    add_events(events, event_class, 10_000, is_message=False)
    for now in range(1, 6):
        run_step(events, now, fixed_s=0.1)
        lags.record_queue(events, now)
    is_own_work = event_class in (EventClass.VOTE, EventClass.WORK)
    assert (lags.is_busy, lags.work_lag_s > 0) == (is_own_work, is_own_work)
