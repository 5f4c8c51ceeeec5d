import pytest

from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.flow_control import USUAL_WINDOW_IMAGES
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.publication.ballot_slots import (
    CONGESTED_SLOT_COUNT,
    EARLY_URGENCY,
    MIN_SLOT_COUNT,
    BallotSlots,
)
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions, create_config


@pytest.fixture
def slots():
    slots = BallotSlots(create_config(SimulationOptions(Scope.COMMIT)))
    slots.update_limit(reply_lag_s=2.0, is_active=True)
    return slots


def request_slots(slots, instrument, count, urgency=Urgency.FRESH):
    orders = {f"{instrument}-{index}": SchedulingKey(urgency, index, instrument) for index in range(count)}
    granted_ids = [image_id for image_id, order in orders.items() if slots.request_slot(image_id, order)]
    return granted_ids + slots.assign_slots(0.0)


def test_early_prepares_leave_half_of_the_slots_to_values_and_wait_behind_them(slots):
    early_ids = request_slots(slots, "early", 20, EARLY_URGENCY)
    assert len(early_ids) == len(request_slots(slots, "value", 20)) == CONGESTED_SLOT_COUNT // 2
    slots.release_slot(early_ids[0])
    assert slots.assign_slots(0.0) == ["value-4"]


def test_slots_grow_with_prompt_phases_and_not_while_the_ledgers_lag(slots):
    holders = request_slots(slots, "image", 100)
    for reply_lag_s, expected_count in ((0.0, 16), (0.0, 32), (2.0, CONGESTED_SLOT_COUNT)):
        for image_id in holders:
            slots.record_quorum(image_id)
            slots.remove_image(image_id)
        slots.update_limit(reply_lag_s, is_active=True)
        holders = slots.assign_slots(0.0)
        assert len(holders) == expected_count


def test_ballots_that_time_out_hold_no_slot_and_instruments_share_the_queue(slots):
    holders = request_slots(slots, "burst", 100)
    assert not request_slots(slots, "other", 1)
    for image_id in holders:
        slots.record_timeout(image_id)
    holders = slots.assign_slots(0.0)
    assert len(holders) == MIN_SLOT_COUNT and "other-0" in holders


def test_replica_that_is_not_active_starts_few_ballots(slots):
    slots.update_limit(reply_lag_s=0.0, is_active=False)
    assert len(request_slots(slots, "image", 100)) == MIN_SLOT_COUNT


def test_window_recovers_before_the_next_burst(slots):
    for index in range(100):
        (image_id,) = request_slots(slots, f"lone{index}", 1)
        slots.record_quorum(image_id)
        slots.remove_image(image_id)
    assert len(request_slots(slots, "burst", 100)) == USUAL_WINDOW_IMAGES
