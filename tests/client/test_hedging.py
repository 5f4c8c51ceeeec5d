import time

from polaris_relay.client.subscription.hedging import HedgePolicy
from polaris_relay.gateway_api.stream import BatchDelivery, BatchEnvelope

BATCH_BYTES = 400_000
TIME = "2027-01-08T03:00:00Z"


def create_delivery(image_id):
    return BatchDelivery(
        BatchEnvelope(image_id, "", TIME, TIME, False, "main", 0, 0, "", [], None), b"", "", 0
    )


def transfer_batch(policy, image_id, bytes_per_s):
    """Read an announced batch in steps of 10 ms. Return whether the policy gave the transfer up."""
    policy.add_announced_ids([image_id])
    for _ in range(BATCH_BYTES // (size := bytes_per_s // 100)):
        policy.credit_s -= 0.01
        policy.record_read(size, 0.01, [], is_inside_event=True)
        if policy.awaited_ids and policy.credit_s <= 0:
            policy.record_move()
            return True
    policy.record_read(size, 0.01, [create_delivery(image_id)], is_inside_event=False)
    return False


def test_announcement_of_a_received_batch_is_ignored():
    policy = HedgePolicy(has_packets=False)
    policy.record_read(100, 0.0, [create_delivery("first")], is_inside_event=False)
    policy.add_announced_ids(["first", "second"])
    assert policy.awaited_ids == {"second"}


def test_subscriber_on_a_slow_link_moves_once_and_then_only_from_a_much_slower_gateway():
    policy = HedgePolicy(has_packets=False)
    outcomes = [transfer_batch(policy, image_id, 100_000) for image_id in ("a", "a", "b", "c")]
    assert outcomes == [True, False, False, False]
    assert transfer_batch(policy, "d", 2000)


def test_batch_that_was_slow_at_both_gateways_lengthens_the_wait_until_several_are_prompt(monkeypatch):
    policy, start_time = HedgePolicy(has_packets=False), time.monotonic()
    policy.add_announced_ids(["costly"])
    policy.record_move()
    monkeypatch.setattr(time, "monotonic", lambda: start_time + 3)
    policy.record_read(100, 3.0, [create_delivery("costly")], is_inside_event=False)
    policy.add_announced_ids(["next"])
    assert policy.credit_s > 2
    policy.record_read(100, 2.0, [create_delivery("next")], is_inside_event=False)
    assert policy.penalty_s > 2
    prompt_deliveries = [create_delivery(f"prompt-{index}") for index in range(20)]
    policy.record_read(100, 0.0, prompt_deliveries, is_inside_event=False)
    assert policy.penalty_s > 2
    for index, delivery in enumerate(prompt_deliveries):
        monkeypatch.setattr(time, "monotonic", lambda index=index: start_time + 10 + 6 * index)
        policy.record_read(100, 0.0, [delivery], is_inside_event=False)
    policy.add_announced_ids(["last"])
    assert policy.credit_s < 0.1
