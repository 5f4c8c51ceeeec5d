import math

import pytest

from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.transport.bulk_policy import MAX_PAUSE_S
from polaris_relay.transport.frames import Fragment
from tests.transport.harness import BACKUP, PRIMARY, create_chunk, create_message
from tests.transport.virtual_node import VirtualNode

PEER = "main-relay-0"


@pytest.mark.parametrize("peer", [PEER, "base-relay-1"])
@pytest.mark.parametrize(
    ("arrival_time", "now", "is_paused"),
    [(0.5, 0.7, True), (0.5, 0.8, False), (2.9, 2.95, True), (2.9, MAX_PAUSE_S, False)],
)
def test_bulk_chunks_wait_only_while_a_recent_image_arrives(peer, arrival_time, now, is_paused):
    node = VirtualNode("base-relay-0")
    node.scheduler.policy.handle_fresh_chunk(readout_time=0.0, now=arrival_time)
    node.handler.add_chunks(peer, [create_chunk(0, Urgency.BACKLOG)])
    node.now = now
    assert bool(node.take_frames(node.table.by_peer[peer][0])) is not is_paused


@pytest.mark.parametrize(
    ("rate", "now", "is_paused"), [(5e5, 0.7, True), (5e5, 0.8, False), (6e7, 0.7, False)]
)
def test_fresh_chunks_leave_a_slow_link_empty_while_the_image_arrives(rate, now, is_paused):
    node = VirtualNode("base-relay-0")
    node.scheduler.end_session(node.get_channel(PEER, PRIMARY))
    channel = node.get_channel(PEER, BACKUP)
    channel.monitor.rtt_s, channel.estimator.capacity = 0.15, rate
    node.scheduler.policy.handle_fresh_chunk(readout_time=0.0, now=0.5)
    node.handler.add_chunks(PEER, [create_chunk(0)])
    node.now = now
    assert bool(node.take_frames(channel)) is not is_paused


def start_image():
    """Return a relay whose only link has a fresh chunk on every stream that chunks may use."""
    node = VirtualNode("base-relay-0", data_stream_count=40)
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    channel = node.get_channel(PEER, PRIMARY)
    channel.estimator.peak_rate = 6e7
    node.receive_feedback(channel)
    node.handler.add_chunks(PEER, [create_chunk(index, block_count=2) for index in range(100)])
    assert len(node.take_frames(channel)) == 100
    return node, channel, {transfer.stream for transfer in channel.transfers.values()}


@pytest.mark.parametrize(("interval_s", "expected_share"), [(0.05, 0.05), (0.5, 0.3), (2.0, 0.125)])
def test_images_pause_a_relay_for_at_most_a_third_of_the_time(interval_s, expected_share):
    policy, paused_count = VirtualNode("base-relay-0").scheduler.policy, 0
    for step in range(6000):
        if step % round(100 * interval_s) == 0:
            policy.handle_fresh_chunk(readout_time=step / 100, now=step / 100)
        paused_count += policy.is_relay_paused(step / 100)
    assert paused_count / 6000 == pytest.approx(expected_share, abs=0.02)


def run_steady_stream(node, duration_s):
    """Give this relay and its sibling an image in turn. Return the share of the steps that sent bulk."""
    channel, sibling = node.get_channel(PEER, PRIMARY), node.get_channel("base-relay-1")
    step_count, bulk_step_count = round(duration_s * 20), 0
    for step in range(step_count):
        node.now += 0.05
        is_own_turn = step // 8 % 2 == 0
        node.receive_feedback(sibling, urgent_links=[] if is_own_turn else [PRIMARY])
        node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
        node.handler.add_chunks(PEER, [create_chunk(0)] * is_own_turn + [create_chunk(1, Urgency.BACKLOG)])
        node.take_frames(channel)
        node.scheduler.policy.observe_links(node.now)
        bulk_step_count += channel.pending_bytes[Priority.BULK] > 0
    return bulk_step_count / step_count


@pytest.mark.parametrize("capacity", [5e5, 6e7], ids=["slow", "fast"])
def test_backlog_moves_while_the_relays_of_a_site_take_turns_with_fresh_images(capacity):
    """K560. Each relay has gaps between its own images, and the site has none."""
    node = VirtualNode("base-relay-0")
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    estimator = node.get_channel(PEER, PRIMARY).estimator
    estimator.capacity = estimator.peak_rate = capacity
    assert run_steady_stream(node, MAX_PAUSE_S - 0.1) == 0
    run_steady_stream(node, 0.2)
    assert run_steady_stream(node, 30.0) == 1


@pytest.mark.parametrize("is_outage", [False, True])
def test_gap_between_images_restores_the_pause_and_an_outage_does_not(is_outage):
    node = VirtualNode("base-relay-0")
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    run_steady_stream(node, 2 * MAX_PAUSE_S)
    channel = node.get_channel(PEER, PRIMARY)
    node.receive_feedback(node.get_channel("base-relay-1"))
    node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
    if is_outage:
        node.stall_links(PRIMARY)
    node.scheduler.policy.observe_links(node.now)
    node.now += 10.0
    channel.handle_bytes(1, node.now)
    assert run_steady_stream(node, 1.0) == is_outage


def test_batch_on_a_slow_link_pauses_bulk_even_in_a_steady_stream():
    node = VirtualNode("base-relay-0")
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    channel = node.get_channel(PEER, PRIMARY)
    channel.estimator.capacity = channel.estimator.peak_rate = 5e5
    run_steady_stream(node, 2 * MAX_PAUSE_S)
    assert not node.scheduler.policy.is_link_paused(channel, node.now)
    assert send_message(node, channel, 350_000)
    assert node.scheduler.policy.is_link_paused(channel, node.now)


def send_message(node, channel, size):
    node.router.send_message(PEER, create_message(size), Priority.ALERT, node.now)
    node.take_frames(channel)
    node.take_frames(channel)
    return {key: item for key, item in channel.transfers.items() if isinstance(item.header, Fragment)}


def test_batch_on_a_collapsed_link_has_its_own_streams_and_throttles_the_others():
    node, channel, chunk_streams = start_image()
    node.now = 1.0
    transfers = send_message(node, channel, 350_000)
    assert sum(transfer.size for transfer in transfers.values()) == pytest.approx(350_000, abs=200)
    assert chunk_streams.isdisjoint(transfer.stream for transfer in transfers.values())
    assert sum(stream.congestion.pacing_limit for stream in chunk_streams) <= 125_000
    node.handler.add_chunks(PEER, [create_chunk(100)])
    assert not node.take_frames(channel)
    node.receive_feedback(channel, acknowledged_ids=list(transfers))
    assert len(node.take_frames(channel)) == 1
    assert all(stream.congestion.pacing_limit == math.inf for stream in chunk_streams)


@pytest.mark.parametrize(
    ("now", "recent_rate", "size"), [(0.3, 0.0, 350_000), (1.0, 6e7, 350_000), (1.0, 0.0, 20_000)]
)
def test_young_chunks_a_fast_link_or_a_small_message_throttle_nothing(now, recent_rate, size):
    node, channel, chunk_streams = start_image()
    node.now, channel.estimator.recent_rate = now, recent_rate
    assert send_message(node, channel, size)
    assert all(stream.congestion.pacing_limit == math.inf for stream in chunk_streams)
