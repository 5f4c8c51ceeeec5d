import pytest

from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.transport.capacity import FAST_CHANNEL_STREAM_COUNT, SHORT_CHANNEL_STREAM_COUNT
from polaris_relay.transport.channel import Channel
from tests.transport.harness import BACKUP, PRIMARY, create_chunk, create_message
from tests.transport.virtual_node import VirtualNode

SHORT_RTT_S = 0.001


def count_required_streams(node: VirtualNode, channel: Channel) -> int:
    node.take_frames(channel)
    return channel.count_required_streams(is_control=False)


def deliver_chunks(node: VirtualNode, channel: Channel, chunk_count: int, urgency: Urgency) -> None:
    node.handler.add_chunks(channel.spec.peer, [create_chunk(index, urgency) for index in range(chunk_count)])
    node.take_frames(channel)
    node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))


@pytest.fixture
def node() -> VirtualNode:
    node = VirtualNode("base-relay-0", data_stream_count=4)
    for channel in node.table.by_link[BACKUP]:
        node.scheduler.end_session(channel)
    return node


def test_dialer_retires_the_streams_that_the_peer_stops_requesting(node: VirtualNode) -> None:
    channel = node.get_channel("main-relay-1", PRIMARY)
    for node.now in range(300):
        node.receive_feedback(channel, stream_count=4)
    assert len(channel.data_streams) == 4
    for node.now in range(300, 312):
        node.receive_feedback(channel)
    assert len(channel.data_streams) == 1


def test_pool_stays_open_between_images_and_shrinks_after_the_last(node: VirtualNode) -> None:
    channel = node.get_channel("main-relay-1", PRIMARY)
    for node.now in range(281):
        deliver_chunks(node, channel, 4 if node.now % 35 == 0 else 0, Urgency.FRESH)
    assert len(channel.data_streams) == 4
    for node.now in range(281, 330):
        deliver_chunks(node, channel, 0, Urgency.FRESH)
    assert len(channel.data_streams) == 1


def test_pool_shrinks_within_twelve_seconds_of_a_backlog(node: VirtualNode) -> None:
    channel = node.get_channel("main-relay-1", PRIMARY)
    for node.now in range(100):
        deliver_chunks(node, channel, 4, Urgency.BACKLOG)
    assert len(channel.data_streams) == 4
    for node.now in range(100, 112):
        deliver_chunks(node, channel, 0, Urgency.BACKLOG)
    assert len(channel.data_streams) == 1


@pytest.mark.parametrize("has_overflowed", [False, True])
@pytest.mark.parametrize("capacity", [None, 10e6, 500e6])
def test_partner_pool_for_a_standin_image_is_independent_of_earlier_traffic(
    node: VirtualNode, capacity: float | None, has_overflowed: bool
) -> None:
    channel = node.get_channel("main-relay-0", PRIMARY)
    channel.estimator.capacity, channel.estimator.peak_rate = capacity, capacity or 10e6
    channel.rate_controller._load.has_overflowed = has_overflowed
    node.receive_feedback(channel)
    node.handler.add_chunks("main-relay-0", [create_chunk(index, block_count=5) for index in range(47)])
    assert count_required_streams(node, channel) == FAST_CHANNEL_STREAM_COUNT + 8


def test_short_partner_pool_is_open_without_traffic() -> None:
    node = VirtualNode("summit-relay-0")
    channel = node.get_channel("base-relay-0", "summit-base")
    node.receive_feedback(channel, echo_time=node.now - SHORT_RTT_S)
    assert count_required_streams(node, channel) == SHORT_CHANNEL_STREAM_COUNT


def test_pool_inside_a_site_grows_only_while_one_stream_stays_busy() -> None:
    node = VirtualNode("base-ledger", data_stream_count=1)
    channel = node.get_channel("base-relay-0")
    node.receive_feedback(channel, echo_time=node.now - SHORT_RTT_S)
    node.router.send_message("base-relay-0", create_message(400_000), Priority.ALERT, node.now)
    assert count_required_streams(node, channel) == 1
    node.now = 1.0
    assert count_required_streams(node, channel) == SHORT_CHANNEL_STREAM_COUNT
    node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
    assert count_required_streams(node, channel) == 1
