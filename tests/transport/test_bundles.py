"""Small urgent messages share frames, and race through relays and links."""

import math
import random

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from polaris_relay.model.errors import ProtocolError
from polaris_relay.protocol.network import Priority
from polaris_relay.runtime.framing import MAX_HEADER_BYTES
from polaris_relay.transport.bundles import SPARE_INTERVAL_S, BundleBuilder, decode_bundles
from polaris_relay.transport.fragments import compute_digest
from polaris_relay.transport.frames import BundleList, Fragment
from tests.transport.harness import PRIMARY, create_message
from tests.transport.test_router import deliver_frames
from tests.transport.virtual_node import VirtualNode

RELAYS = ("base-relay-0", "base-relay-1")
MESSAGES = [create_message(seed=seed) for seed in range(50)]


def send_from_ledger(messages, destinations=("main-ledger",)):
    """Return the frames that each of RELAYS receives."""
    ledger = VirtualNode("base-ledger")
    for relay in RELAYS:
        ledger.receive_report(relay, PRIMARY)
    for index, message in enumerate(messages):
        for destination in destinations:
            ledger.router.send_message(destination, message, Priority(index % 2), 0.0)
    return [ledger.take_frames(ledger.get_channel(relay)) for relay in RELAYS]


def take_link_frames(relay, peer="main-relay-0"):
    return [relay.take_frames(channel) for channel in relay.table.by_peer[peer]]


def test_bundle_has_the_sent_time_of_its_messages_however_long_the_iteration_of_the_loop_is():
    builder = BundleBuilder("base-ledger", 0, random.Random(0))
    for now in (1.0, 1.05, 3.0):
        builder.add_message("main-ledger", b"message", Priority.ALERT, now, is_heartbeat=False)
    assert [(item.sent_time, len(item.messages)) for item in builder.take_bundles()] == [(1.0, 2), (3.0, 1)]


def test_messages_for_several_sites_share_one_frame_on_each_hop_and_keep_their_order():
    [first], [_] = send_from_ledger(MESSAGES, ("base-relay-0", "main-ledger", "main-gateway-0"))
    base_relay, main_relay = VirtualNode("base-relay-0"), VirtualNode("main-relay-0")
    assert deliver_frames(base_relay, [first]) == MESSAGES
    primary, backup = take_link_frames(base_relay)
    assert (len(primary), len(backup)) == (2, 1) and primary[0].header.is_compressed
    assert not deliver_frames(main_relay, primary + backup)
    for name in ("main-ledger", "main-gateway-0"):
        [frame] = main_relay.take_frames(main_relay.get_channel(name))
        assert deliver_frames(VirtualNode(name), [frame, frame]) == MESSAGES


def test_second_relay_forwards_its_copy_on_every_link():
    _, spare = send_from_ledger(MESSAGES)
    relay = VirtualNode("base-relay-1")
    deliver_frames(relay, spare)
    delivered = [
        deliver_frames(VirtualNode("main-ledger"), frames)
        for frames in take_link_frames(relay, "main-relay-1")
    ]
    assert delivered == [MESSAGES, MESSAGES]


def test_first_copies_never_wait_and_spare_copies_share_a_frame_in_each_interval():
    relay, frame_counts = VirtualNode("base-relay-0"), []
    for message in MESSAGES[:4]:
        relay.router.send_message("main-ledger", message, Priority.CONTROL, relay.now)
        frame_counts.append(list(map(len, take_link_frames(relay))))
        relay.now += SPARE_INTERVAL_S / 4
    assert frame_counts == [[2, 1], [1, 0], [1, 0], [1, 0]]
    assert relay.router.write_bundles(0.99 * SPARE_INTERVAL_S) == SPARE_INTERVAL_S
    assert relay.router.write_bundles(SPARE_INTERVAL_S) == math.inf
    for [frame] in take_link_frames(relay):
        assert deliver_frames(VirtualNode("main-ledger"), [frame]) == MESSAGES[1:4]


def test_spare_copies_take_a_quarter_of_a_slow_link():
    relay = VirtualNode("base-relay-0")
    primary, backup = relay.table.by_peer["main-relay-0"]
    backup.estimator.capacity = 400_000
    for index in range(300):
        relay.now = index / 30
        relay.router.send_message("main-ledger", create_message(15_000, index), Priority.ALERT, relay.now)
        assert len(relay.take_frames(primary)) == 2
    assert backup.sent_bytes["ALERT"] == pytest.approx(10 * 400_000 / 4, rel=0.05)


def test_many_messages_take_several_frames_in_order():
    messages = [create_message(5000, seed) for seed in range(100)] + [create_message(20_000)]
    frames, _ = send_from_ledger(messages, ("base-relay-0",))
    assert deliver_frames(VirtualNode("base-relay-0"), frames) == messages
    assert max(len(frame.header.data) for frame in frames[:-1]) < MAX_HEADER_BYTES / 4


@pytest.mark.parametrize("is_congested", [False, True])
def test_previous_release_and_congested_peer_get_fragments(is_congested):
    relay = VirtualNode("base-relay-0")
    for channel in relay.table.by_peer["main-relay-0"]:
        relay.receive_feedback(channel, accepts_bundles=is_congested)
        for stream in channel.control_streams:
            stream.is_writable = not is_congested
    deliver_frames(relay, send_from_ledger(MESSAGES[:5])[0])
    for frames in take_link_frames(relay):
        assert {type(frame.header) for frame in frames} == {Fragment}
        assert all(bool(frame.transfer_id) == is_congested for frame in frames)
        assert deliver_frames(VirtualNode("main-ledger"), frames) == MESSAGES[:5]


def test_altered_bundle_is_refused_and_its_other_copy_is_delivered():
    [frame], spare = send_from_ledger(MESSAGES[:2])
    [bundle], receiver = decode_bundles(frame.header), VirtualNode("main-ledger")
    with pytest.raises(ProtocolError, match="digest mismatch"):
        receiver.router.handle_bundle(replace(bundle, messages=bundle.messages[::-1]), 0.0, 0.0)
    assert deliver_frames(receiver, spare) == MESSAGES[:2]


def test_message_of_an_unknown_type_is_dropped_alone():
    [frame], _ = send_from_ledger(MESSAGES[:2])
    [bundle], receiver = decode_bundles(frame.header), VirtualNode("main-ledger")
    bundle.messages.insert(1, msgspec.msgpack.encode({"type": "Unknown"}))
    bundle.digest = compute_digest(b"".join(bundle.messages))
    assert [item.message for item in receiver.router.handle_bundle(bundle, 0.0, 0.0)] == MESSAGES[:2]
    assert receiver.router.counters["invalid_messages"] == 1


@pytest.mark.parametrize(("messages", "size"), [([bytes(99)], 1), ([bytes(99_000)], 99_000), ([b""] * 99, 0)])
def test_relay_forwards_no_bundle_that_could_overfill_a_frame(messages, size):
    [frame], _ = send_from_ledger(MESSAGES[:1])
    [bundle], relay = decode_bundles(frame.header), VirtualNode("base-relay-0")
    with pytest.raises(ProtocolError, match="invalid bundle size"):
        relay.router.handle_bundle(replace(bundle, messages=messages, size=size), 0.0, 0.0)
    assert take_link_frames(relay) == [[], []]


def test_bundle_in_a_routing_loop_is_dropped():
    [frame], _ = send_from_ledger(MESSAGES)
    [bundle], relay = decode_bundles(frame.header), VirtualNode("base-relay-0")
    relay.router.handle_bundle(replace(bundle, hop_count=100), 0.0, 0.0)
    assert take_link_frames(relay) == [[], []]


def test_decompressed_size_of_a_bundle_list_is_bounded():
    with pytest.raises(ProtocolError, match="size out of range"):
        decode_bundles(BundleList(zstandard.compress(bytes(MAX_HEADER_BYTES + 1)), is_compressed=True))
