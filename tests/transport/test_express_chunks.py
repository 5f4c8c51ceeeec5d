"""K606: small images waited behind the chunks of a large one."""

import pytest

from polaris_relay.protocol.network import Priority
from polaris_relay.transport.frames import Frame, Padding
from tests.transport.harness import PRIMARY, create_chunk
from tests.transport.virtual_node import VirtualNode

LARGE_CHUNKS = [create_chunk(index, block_count=2) for index in range(1000)]
EXPRESS_CHUNKS = [create_chunk(index) for index in (1000, 1001)]


def take_chunks(node, channel):
    return [frame.header.chunk for frame in node.take_frames(channel)]


def set_writable(channel, is_writable):
    for stream in channel.data_streams:
        stream.is_writable = is_writable


def test_express_chunks_pass_the_window_and_the_ready_chunks():
    node = VirtualNode("base-relay-0")
    channel = node.get_channel("main-relay-0", PRIMARY)
    set_writable(channel, False)
    node.handler.add_chunks("main-relay-0", LARGE_CHUNKS)
    assert take_chunks(node, channel) == []
    assert not channel.has_capacity(Priority.FRESH)
    node.handler.express_chunks += EXPRESS_CHUNKS
    assert take_chunks(node, channel) == []
    set_writable(channel, True)
    assert take_chunks(node, channel)[:3] == [*EXPRESS_CHUNKS, LARGE_CHUNKS[0]]


def test_express_chunks_pass_the_backpressure_of_the_peer():
    node = VirtualNode("base-relay-0")
    channel = node.get_channel("main-relay-0", PRIMARY)
    node.receive_feedback(channel, lowest_accepted=Priority.ALERT)
    node.handler.add_chunks("main-relay-0", LARGE_CHUNKS)
    node.handler.express_chunks += EXPRESS_CHUNKS
    assert take_chunks(node, channel) == EXPRESS_CHUNKS


def test_slow_link_takes_no_express_chunk():
    node = VirtualNode("base-relay-0")
    for channel in node.table.by_peer["main-relay-0"]:
        channel.estimator.capacity = 1e5
    node.handler.express_chunks += EXPRESS_CHUNKS
    take_chunks(node, channel)
    assert list(node.handler.express_chunks) == EXPRESS_CHUNKS


def create_short_channel(data_stream_count):
    node = VirtualNode("summit-relay-0", data_stream_count=data_stream_count)
    channel = node.get_channel("base-relay-0", "summit-base")
    channel.estimator.capacity = channel.estimator.peak_rate = 100e6
    node.receive_feedback(channel, echo_time=node.now - 0.002)
    node.handler.add_chunks("base-relay-0", LARGE_CHUNKS)
    return node, channel


@pytest.mark.parametrize("open_count", [4, 8, 10])
def test_short_channel_keeps_two_streams_for_express_chunks(open_count):
    """They get no other chunk, also while the pool is still growing."""
    node, channel = create_short_channel(open_count)
    assert channel.count_required_streams(is_control=False) == 8
    node.handler.express_chunks.append(EXPRESS_CHUNKS[0])
    assert take_chunks(node, channel)[0] == EXPRESS_CHUNKS[0]
    assert channel.count_required_streams(is_control=False) == 10
    node.handler.express_chunks.append(EXPRESS_CHUNKS[1])
    assert take_chunks(node, channel) == EXPRESS_CHUNKS[1:]
    unacknowledged_bytes = list(channel.data_streams.values())
    assert unacknowledged_bytes[:2] == [chunk.size for chunk in EXPRESS_CHUNKS]
    assert min(unacknowledged_bytes[2:]) > LARGE_CHUNKS[0].size


def test_express_chunks_avoid_a_stream_that_has_stopped():
    node, channel = create_short_channel(10)
    for index in range(5):
        node.now += 0.1
        node.handler.express_chunks.append(create_chunk(1000 + index))
        take_chunks(node, channel)
    assert list(channel.data_streams.values())[:2] == [EXPRESS_CHUNKS[0].size, 4 * EXPRESS_CHUNKS[0].size]


def test_padding_follows_an_unacknowledged_express_chunk_on_a_short_channel():
    """Without a later packet, TCP finds the loss of its last one only by a timeout."""
    node, channel = create_short_channel(10)
    node.handler.express_chunks.append(EXPRESS_CHUNKS[0])
    take_chunks(node, channel)
    channel.pad_tails(node.now + 0.1)
    assert node.frames[channel] == [Frame(Padding())]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K606: a long link has no express streams")
def test_express_chunk_has_no_large_chunk_ahead_of_it_on_a_long_link():
    node = VirtualNode("base-relay-0", data_stream_count=48)
    channel = node.get_channel("main-relay-0", PRIMARY)
    channel.estimator.capacity = channel.estimator.peak_rate = 100e6
    node.receive_feedback(channel)
    node.handler.add_chunks("main-relay-0", LARGE_CHUNKS)
    take_chunks(node, channel)
    node.handler.express_chunks.append(EXPRESS_CHUNKS[0])
    take_chunks(node, channel)
    (express,) = (transfer for transfer in channel.transfers.values() if transfer.is_express)
    assert channel.data_streams[express.stream] == express.size
