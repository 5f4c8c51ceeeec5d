import math

import pytest

from polaris_relay.protocol.custody_messages import Chunk, Urgency
from polaris_relay.protocol.network import LinkEstimate, Priority
from polaris_relay.transport.congestion import TcpStatistics
from polaris_relay.transport.frames import ChunkHeader, Frame, Padding
from polaris_relay.transport.transfer import Transfer
from tests.transport.harness import BACKUP, PRIMARY, create_chunk, create_message
from tests.transport.virtual_node import RTT_S, VirtualNode

PEER = "main-relay-0"
FRESH_CHUNK, BULK_CHUNK = create_chunk(0), create_chunk(1, Urgency.BACKLOG)
BACKLOG = [create_chunk(index, Urgency.BACKLOG) for index in range(1000)]


@pytest.fixture
def node() -> VirtualNode:
    return VirtualNode("base-relay-0")


def take_chunks(node: VirtualNode, link: str = PRIMARY) -> list[Chunk]:
    frames = node.take_frames(node.get_channel(PEER, link))
    return [frame.header.chunk for frame in frames if isinstance(frame.header, ChunkHeader)]


def test_classes_are_sent_in_order_and_bulk_waits_for_urgent_acknowledgements(node: VirtualNode) -> None:
    channel = node.get_channel(PEER, PRIMARY)
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    node.handler.add_chunks(PEER, [BULK_CHUNK, FRESH_CHUNK])
    node.router.send_message(PEER, create_message(), Priority.BULK, 0.0)
    node.router.send_message(PEER, create_message(50_000), Priority.ALERT, 0.0)
    *alert_frames, fresh_frame = node.take_frames(channel)
    assert {frame.header.priority for frame in alert_frames} == {Priority.ALERT}
    assert fresh_frame.header.chunk == FRESH_CHUNK
    node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
    message_frame, chunk_frame = node.take_frames(channel)
    assert (message_frame.header.priority, chunk_frame.header.chunk) == (Priority.BULK, BULK_CHUNK)


@pytest.mark.parametrize(("peak_rate", "expected"), [(1e8, [BULK_CHUNK]), (1e6, [])])
def test_bulk_resumes_behind_a_transmitted_fresh_chunk_unless_the_link_is_slow(
    node: VirtualNode, peak_rate: float, expected: list[Chunk]
) -> None:
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    node.get_channel(PEER, PRIMARY).estimator.peak_rate = peak_rate
    node.handler.add_chunks(PEER, [BULK_CHUNK, FRESH_CHUNK])
    for node.now, expected_chunks in ((0.0, [FRESH_CHUNK]), (0.1, []), (0.2, expected)):
        assert take_chunks(node) == expected_chunks


def test_bulk_waits_for_a_fresh_chunk_that_has_no_writable_stream(node: VirtualNode) -> None:
    channel = node.get_channel(PEER, PRIMARY)
    channel.estimator.peak_rate = 1e8
    for stream in channel.data_streams:
        stream.is_writable = False
    node.handler.add_chunks(PEER, [FRESH_CHUNK])
    take_chunks(node)
    assert node.scheduler.policy.observe_links(now=5.0) == [PRIMARY]


def test_fresh_chunks_wait_for_the_primary_link_while_the_backup_is_idle(node: VirtualNode) -> None:
    node.handler.add_chunks(PEER, [create_chunk(index) for index in range(1000)])
    assert 0 < len(take_chunks(node)) < 1000
    assert take_chunks(node, BACKUP) == []


def test_fresh_chunks_move_to_a_costlier_link_that_measured_much_faster(node: VirtualNode) -> None:
    node.get_channel(PEER, PRIMARY).estimator.capacity = 1e5
    node.get_channel(PEER, BACKUP).estimator.peak_rate = 1e6
    node.handler.add_chunks(PEER, [FRESH_CHUNK])
    assert take_chunks(node, BACKUP) == [FRESH_CHUNK]


def test_bulk_fills_both_links_and_a_fresh_chunk_ignores_the_full_window(node: VirtualNode) -> None:
    node.handler.add_chunks(PEER, BACKLOG)
    assert take_chunks(node) and take_chunks(node, BACKUP)
    node.handler.add_chunks(PEER, [FRESH_CHUNK])
    assert take_chunks(node) == [FRESH_CHUNK]


def test_bulk_pauses_on_the_link_where_a_live_sibling_has_urgent_traffic(node: VirtualNode) -> None:
    sibling = node.get_channel("base-relay-1")
    node.receive_feedback(sibling, urgent_links=[PRIMARY])
    node.handler.add_chunks(PEER, BACKLOG)
    assert not take_chunks(node) and take_chunks(node, BACKUP)
    node.scheduler.end_session(sibling)
    assert take_chunks(node)


def test_backpressure_stops_only_the_classes_that_it_names(node: VirtualNode) -> None:
    node.receive_feedback(node.get_channel(PEER, PRIMARY), lowest_accepted=Priority.FRESH)
    node.handler.add_chunks(PEER, BACKLOG)
    assert take_chunks(node) == []
    node.handler.add_chunks(PEER, [FRESH_CHUNK])
    assert take_chunks(node) == [FRESH_CHUNK]


def test_refused_and_unacknowledged_chunks_are_reported_once_and_not_resent(node: VirtualNode) -> None:
    channel, chunks = node.get_channel(PEER, PRIMARY), [create_chunk(index) for index in range(3)]
    node.handler.add_chunks(PEER, chunks)
    first_id, second_id, _ = (frame.transfer_id for frame in node.take_frames(channel))
    for _ in range(2):
        node.receive_feedback(channel, acknowledged_ids=[first_id, 999], refused_ids=[second_id])
    node.scheduler.end_session(channel)
    assert node.handler.lost == chunks[1:]
    assert take_chunks(node, BACKUP) == []


def test_overdue_fresh_chunk_is_duplicated_once_and_counted_separately(node: VirtualNode) -> None:
    channel = node.get_channel(PEER, PRIMARY)
    node.handler.add_chunks(PEER, [FRESH_CHUNK])
    for rtt_count, expected in ((0, [FRESH_CHUNK]), (3, []), (4, [FRESH_CHUNK]), (9, [])):
        node.now = rtt_count * RTT_S
        assert take_chunks(node) == expected
    assert channel.sent_bytes == {"FRESH": FRESH_CHUNK.size, "duplicate": FRESH_CHUNK.size}
    node.receive_feedback(channel, acknowledged_ids=[max(channel.transfers)])
    node.scheduler.end_session(channel)
    assert node.handler.lost == []


def test_overdue_fresh_chunk_is_duplicated_after_bulk_has_resumed_on_every_stream(node: VirtualNode) -> None:
    channel = node.get_channel(PEER, PRIMARY)
    channel.estimator.peak_rate = 1e8
    node.handler.add_chunks(PEER, [FRESH_CHUNK, *BACKLOG])
    for node.now in (0.0, 2 * RTT_S):
        assert take_chunks(node)
    assert not channel.has_idle_stream
    node.now = 4 * RTT_S
    assert take_chunks(node) == [FRESH_CHUNK]


def test_empty_frames_follow_urgent_data_until_it_is_acknowledged(node: VirtualNode) -> None:
    channel = node.get_channel(PEER, PRIMARY)
    node.handler.add_chunks(PEER, [FRESH_CHUNK])
    node.take_frames(channel)
    node.scheduler.schedule_peer(PEER, 0.1)
    node.receive_feedback(channel, acknowledged_ids=list(channel.transfers))
    node.scheduler.schedule_peer(PEER, 0.2)
    assert node.frames[channel] == [Frame(Padding())]


def test_probe_pads_only_partner_channels_up_to_their_share_of_the_limit() -> None:
    node = VirtualNode("base-relay-0", link_probe_mb=1, data_stream_count=16)
    frames = node.take_frames(node.get_channel(PEER, PRIMARY))
    assert {frame.header for frame in frames} == {Padding()}
    assert sum(len(frame.payload) for frame in frames) == pytest.approx(500_000, abs=len(frames[0].payload))
    assert node.take_frames(node.get_channel("main-relay-1", PRIMARY)) == []


@pytest.mark.parametrize(
    ("statistics", "expected_count"),
    [
        (TcpStatistics(1000, 10, 0.001, 1_000_000), 1),
        (TcpStatistics(1000, 10, 0.05, 1_000_000), 0),
        (TcpStatistics(1000, 200, 0, 1_000_000), 0),
    ],
)
def test_blocked_stream_restarts_only_on_an_underused_link(
    node: VirtualNode, statistics: TcpStatistics, expected_count: int
) -> None:
    blocked, idle = node.get_channel(PEER, PRIMARY).data_streams
    blocked.is_writable, blocked.congestion.statistics = False, statistics
    node.handler.add_chunks(PEER, BACKLOG)
    for sample_index in range(4):
        node.now = sample_index * 2 * RTT_S
        take_chunks(node)
    assert (blocked.congestion.restart_count, idle.congestion.restart_count) == (expected_count, 0)


def test_image_after_idleness_restarts_its_stream_under_the_limit_that_an_overflow_set() -> None:
    node = VirtualNode("base-relay-0", data_stream_count=1)
    (stream,) = node.get_channel(PEER, PRIMARY).data_streams
    stream.is_writable, stream.congestion.statistics = False, TcpStatistics(1000, 200, 0.05, 1_000_000)
    node.handler.add_chunks(PEER, [FRESH_CHUNK])
    for node.now in (0.0, 1.0):
        take_chunks(node)
    stream.is_writable = True
    for node.now in (2.0, 2.1, 37.0, 37.1):
        node.handler.add_chunks(PEER, [FRESH_CHUNK])
        assert take_chunks(node)
    assert stream.congestion.restart_count == 1
    assert stream.congestion.pacing_limit == pytest.approx(1.3e6)


def test_pacing_limit_applies_to_bulk_and_not_to_alerts(node: VirtualNode) -> None:
    channel = node.get_channel(PEER, PRIMARY)
    next(iter(channel.data_streams)).congestion.statistics = TcpStatistics(1000, 200, 0.05, 1_000_000)
    node.handler.add_chunks(PEER, BACKLOG)
    for node.now in (0.0, 1.0):
        node.take_frames(channel)
    assert all(stream.congestion.pacing_limit < math.inf for stream in channel.data_streams)
    node.router.send_message(PEER, create_message(400_000), Priority.ALERT, 0.0)
    node.take_frames(channel)
    assert all(stream.congestion.pacing_limit == math.inf for stream in channel.data_streams)


def test_several_bulk_reads_per_stream_overlap(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(VirtualNode, "_read_chunk", lambda *arguments: None)
    node = VirtualNode("base-relay-0")
    channel = node.get_channel(PEER, PRIMARY)
    channel.estimator.peak_rate = 1e8
    node.receive_feedback(channel)
    chunks = [create_chunk(index, Urgency.BACKLOG, block_count=2) for index in range(1000)]
    node.handler.add_chunks(PEER, chunks)  # Files of one block would share a transfer.
    assert take_chunks(node) == []
    assert 2 * channel.limits.stream_count <= len(channel.transfers) < len(chunks)


@pytest.mark.parametrize(("late_stream_count", "expected_count"), [(2, 2), (3, 0)])
def test_chunks_are_not_duplicated_when_many_streams_are_late(
    late_stream_count: int, expected_count: int
) -> None:
    node = VirtualNode("base-relay-0", data_stream_count=8)
    node.get_channel(PEER, PRIMARY).estimator.peak_rate = 1e8
    node.receive_feedback(node.get_channel(PEER, PRIMARY))
    node.handler.add_chunks(PEER, [create_chunk(index, block_count=2) for index in range(late_stream_count)])
    assert len(take_chunks(node)) == late_stream_count
    node.now = 4 * RTT_S
    assert len(take_chunks(node)) == expected_count


@pytest.mark.parametrize(
    ("stream_count", "priority", "expected_round_count"),
    [(2, Priority.FRESH, 4), (20, Priority.FRESH, 1), (20, Priority.ALERT, 4)],
)
def test_tail_padding_is_less_frequent_only_while_many_streams_carry_chunks(
    stream_count: int, priority: Priority, expected_round_count: int
) -> None:
    node = VirtualNode("base-relay-0", data_stream_count=stream_count)
    channel = node.get_channel(PEER, PRIMARY)
    channel.add_transfer(Transfer(Padding(), priority, 1))
    channel.data_streams.update(dict.fromkeys(channel.data_streams, 1))
    for now in (0.0, 0.025, 0.05, 0.075):
        channel.pad_tails(now)
    assert node.frames[channel] == [Frame(Padding())] * stream_count * expected_round_count


@pytest.mark.parametrize(("capacity", "expected_s"), [(6e5, 0.28), (6e7, 0.0)])
def test_batch_is_written_at_the_rate_of_a_slow_link(node, capacity, expected_s):
    node.scheduler.end_session(node.get_channel(PEER, BACKUP))
    channel = node.get_channel(PEER, PRIMARY)
    channel.estimator.capacity = channel.estimator.peak_rate = capacity
    node.router.clear_routes()
    node.router.view.live_links[PRIMARY] = LinkEstimate(2 * capacity, RTT_S)
    node.router.send_message(PEER, create_message(200_000), Priority.ALERT, 0.0)
    while node.take_frames(channel) and channel.sent_bytes["ALERT"] < 200_000:
        node.now = max(node.now, channel.next_fragment_time)
    assert channel.sent_bytes["ALERT"] >= 200_000
    assert node.now == pytest.approx(expected_s, abs=0.03)
