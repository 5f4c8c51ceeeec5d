import pytest

from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.flow_control import USUAL_WINDOW_IMAGES
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.publication.ballot_slots import (
    EARLY_URGENCY,
    MIN_SLOT_COUNT,
    MIN_STEP_GRANTS,
    BallotSlots,
)
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions, create_config

BUSY_SLOT_COUNT = 2 * MIN_STEP_GRANTS
STEP_COUNT = 16


@pytest.fixture
def slots():
    return BallotSlots(create_config(SimulationOptions(Scope.COMMIT)))


def run_step(slots, is_active=True, is_busy=False, has_queued_votes=False):
    slots.start_step(is_active=is_active, is_busy=is_busy, has_queued_votes=has_queued_votes)
    return slots.assign_slots(0.0)


def run_steps(slots, **state):
    return [image_id for _ in range(STEP_COUNT) for image_id in run_step(slots, **state)]


def request_slots(slots, instrument, count, urgency=Urgency.FRESH, **state):
    """Return the images that have a slot after STEP_COUNT steps."""
    granted_ids = run_step(slots, **state)
    orders = {f"{instrument}-{index}": SchedulingKey(urgency, index, instrument) for index in range(count)}
    granted_ids += [image_id for image_id, order in orders.items() if slots.request_slot(image_id, order)]
    return granted_ids + run_steps(slots, **state)


def test_early_prepares_leave_half_of_the_slots_to_values_and_wait_behind_them(slots):
    early_ids = request_slots(slots, "early", 20, EARLY_URGENCY, is_busy=True)
    assert len(early_ids) == len(request_slots(slots, "value", 20, is_busy=True)) == BUSY_SLOT_COUNT // 2
    slots.release_slot(early_ids[0])
    assert run_step(slots, is_busy=True) == ["value-8"]


def test_slots_grow_with_prompt_phases_and_not_while_their_work_delays_the_ledger(slots):
    holders = request_slots(slots, "image", 1000)
    for state, expected_count in (
        ({}, 2 * USUAL_WINDOW_IMAGES),
        ({}, 4 * USUAL_WINDOW_IMAGES),
        ({"has_queued_votes": True}, MIN_SLOT_COUNT),
        ({"is_busy": True}, BUSY_SLOT_COUNT),
    ):
        for image_id in holders:
            slots.record_quorum(image_id)
            slots.remove_image(image_id)
        holders = run_steps(slots, **state)
        assert len(holders) == expected_count


def test_ballots_of_a_backlog_start_in_several_steps(slots):
    """K540. Ballots that start together all commit in the same, late step."""
    assert len(request_slots(slots, "image", 100, is_active=False)) == MIN_SLOT_COUNT
    assert [len(run_step(slots)) for _ in range(3)] == [8, 16, 24]


def test_ballots_that_time_out_hold_no_slot_and_instruments_share_the_queue(slots):
    holders = request_slots(slots, "burst", 100)
    assert not request_slots(slots, "other", 1)
    for image_id in holders:
        slots.record_timeout(image_id)
    holders = run_steps(slots)
    assert len(holders) == MIN_SLOT_COUNT and "other-0" in holders


def test_replica_that_is_not_active_starts_few_ballots(slots):
    assert len(request_slots(slots, "image", 100, is_active=False)) == MIN_SLOT_COUNT


def test_window_recovers_before_the_next_burst(slots):
    for image_id in request_slots(slots, "lost", USUAL_WINDOW_IMAGES):
        slots.record_timeout(image_id)
    for index in range(100):
        (image_id,) = request_slots(slots, f"lone{index}", 1)
        slots.record_quorum(image_id)
        slots.remove_image(image_id)
    assert len(request_slots(slots, "burst", 100)) == USUAL_WINDOW_IMAGES
