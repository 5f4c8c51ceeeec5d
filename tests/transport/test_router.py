import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import ProtocolError
from polaris_relay.protocol.custody_messages import InventoryAcknowledgement
from polaris_relay.protocol.network import Message, Priority
from polaris_relay.transport.bundles import decode_bundles
from polaris_relay.transport.frames import BundleList, Fragment, Frame
from polaris_relay.transport.transfer import MAX_QUEUED_BYTES, FragmentQueue
from tests.transport.harness import BACKUP, PRIMARY, create_message
from tests.transport.virtual_node import VirtualNode

FRAGMENT = Fragment("base-ledger", "main-ledger", 1, b"", Priority.CONTROL, 0, 1, 0, False, False, 0.0)


def deliver_frames(receiver: VirtualNode, frames: list[Frame]) -> list[Message]:
    envelopes = []
    for frame in frames:
        if isinstance(frame.header, BundleList):
            for bundle in decode_bundles(frame.header):
                envelopes += receiver.router.handle_bundle(bundle, 0.0, 0.0)
        else:
            envelopes.append(receiver.router.handle_fragment(frame.header, frame.payload, 0.0, 0.0))
    return [envelope.message for envelope in envelopes if envelope]


@pytest.mark.parametrize("size", [10, 17_000, 1_500_000])
def test_either_relay_alone_delivers_an_urgent_message_exactly_once(size: int) -> None:
    ledger, message, relays = (
        VirtualNode("base-ledger"),
        create_message(size),
        ("base-relay-0", "base-relay-1"),
    )
    for relay in relays:
        ledger.receive_report(relay, PRIMARY)
    ledger.router.send_message("main-ledger", message, Priority.ALERT, 0.0)
    first, second = (ledger.take_frames(ledger.get_channel(relay)) for relay in relays)
    for frames in (first, second, first + second):
        assert deliver_frames(VirtualNode("main-ledger"), frames) == [message]


def test_relay_forwards_a_control_message_once_on_every_link() -> None:
    relay = VirtualNode("base-relay-0")
    deliver_frames(relay, [Frame(FRAGMENT), Frame(FRAGMENT)])
    assert [len(relay.take_frames(channel)) for channel in relay.table.by_peer["main-relay-0"]] == [2, 1]


def test_relay_forgets_a_message_id_after_its_timeout() -> None:
    relay = VirtualNode("base-relay-0")
    for now in range(100):
        relay.router.handle_fragment(replace(FRAGMENT, message_id=now), b"", now, now)
    assert list(relay.router._finished_ids) == list(range(79, 100))


def test_fragment_in_a_routing_loop_is_dropped() -> None:
    relay = VirtualNode("base-relay-0")
    deliver_frames(relay, [Frame(replace(FRAGMENT, hop_count=100))])
    assert not any(relay.frames.values())


def test_identical_message_is_queued_again_only_after_it_was_acknowledged() -> None:
    relay, receiver, message = (
        VirtualNode("base-relay-0"),
        VirtualNode("main-relay-0"),
        create_message(200_000),
    )
    channel = relay.get_channel("main-relay-0", PRIMARY)
    for _ in range(2):
        relay.router.send_message("main-relay-0", message, Priority.BULK, 0.0)
        relay.router.send_message("main-relay-0", message, Priority.BULK, 0.0)
        assert deliver_frames(receiver, relay.take_frames(channel)) == [message]
        relay.receive_feedback(channel, acknowledged_ids=list(channel.transfers))


def test_only_unacknowledged_fragments_move_to_the_backup_link() -> None:
    relay, message = VirtualNode("base-relay-0"), create_message(200_000)
    primary = relay.get_channel("main-relay-0", PRIMARY)
    relay.router.send_message("main-relay-0", message, Priority.BULK, 0.0)
    delivered, *lost = relay.take_frames(primary)
    relay.receive_feedback(primary, acknowledged_ids=[delivered.transfer_id])
    relay.scheduler.end_session(primary)
    resent = relay.take_frames(relay.get_channel("main-relay-0", BACKUP))
    assert len(resent) == len(lost)
    assert deliver_frames(VirtualNode("main-relay-0"), [delivered, *resent]) == [message]


def test_batch_takes_every_link_and_only_a_fast_one_carries_spare_copies() -> None:
    relay, message = VirtualNode("base-relay-0"), create_message(100_000)
    primary, backup = relay.table.by_peer["main-relay-0"]
    backup.estimator.capacity = 1.25e6
    relay.router.send_message("main-relay-0", message, Priority.ALERT, 0.0)
    for channel, expected_bytes in ((primary, 300_000), (backup, 100_000)):
        frames = relay.take_frames(channel)
        assert sum(len(frame.payload) for frame in frames) == pytest.approx(expected_bytes, rel=0.002)
        assert deliver_frames(VirtualNode("main-relay-0"), frames) == [message]


def test_fragments_that_one_link_delivered_are_not_sent_on_the_other_or_routed_again() -> None:
    relay = VirtualNode("base-relay-0")
    primary, backup = relay.table.by_peer["main-relay-0"]
    relay.receive_feedback(backup, lowest_accepted=Priority.CONTROL)
    relay.router.send_message("main-relay-0", create_message(100_000), Priority.ALERT, 0.0)
    assert relay.take_frames(primary)
    relay.receive_feedback(primary, acknowledged_ids=list(primary.transfers))
    relay.receive_feedback(backup)
    assert not relay.take_frames(backup)
    relay.scheduler.end_session(backup)
    assert not relay.take_frames(primary)


def test_gateway_cannot_send_in_the_name_of_a_ledger() -> None:
    with pytest.raises(ProtocolError, match="only relays forward"):
        VirtualNode("base-relay-0").router.validate_route("base-gateway-0", FRAGMENT)


def test_full_bulk_queue_refuses_bulk_and_admits_alerts() -> None:
    queue, payload = FragmentQueue(), bytes(MAX_QUEUED_BYTES // 100)
    fragments = [replace(FRAGMENT, priority=Priority.BULK, index=index) for index in range(200)]
    assert 90 <= sum(queue.add_fragment("peer", [None], fragment, payload) for fragment in fragments) <= 100
    assert queue.add_fragment("peer", [None], replace(FRAGMENT, priority=Priority.ALERT), payload)


def test_heartbeat_leaves_through_one_relay_and_takes_one_link() -> None:
    ledger, relays = VirtualNode("base-ledger"), ("base-relay-0", "base-relay-1")
    for name in relays:
        ledger.receive_report(name, PRIMARY)
    ledger.router.send_message("main-ledger", InventoryAcknowledgement(None), Priority.CONTROL, 0.0)
    (frame,) = (frame for name in relays for frame in ledger.take_frames(ledger.get_channel(name)))
    relay = VirtualNode("base-relay-0")
    deliver_frames(relay, [frame])
    assert [len(relay.take_frames(channel)) for channel in relay.table.by_peer["main-relay-0"]] == [1, 0]
