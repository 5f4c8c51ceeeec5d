import itertools
from collections import Counter

import pytest

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.custody.relay.transfer_queue import (
    BACKLOG_CREDIT_RATIO,
    LARGE_IMAGE_BYTES,
    MIN_BACKOFF_S,
    QUERY_TIMEOUT_S,
    QUERY_WINDOW_FILES,
    SIGNAL_TIMEOUT_S,
    FileTransfer,
    TransferQueue,
)
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey, ObjectKey, ObjectKind
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.protocol.custody_messages import FileCustody, Refusal, Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.scheduling import SchedulingKey


@pytest.fixture
def queue():
    return TransferQueue(ClusterConfig({}, {}, {}), itertools.count().__next__)


def add_file(queue, image_id, urgency=Urgency.FRESH, readout=0.0, block_count=1, instrument=""):
    file = FileKey(ObjectKey(ObjectKind.IMAGE, image_id), "a.fits", block_count * BLOCK_BYTES, bytes(32))
    order = SchedulingKey(urgency, readout, instrument)
    queue.add_transfer(FileTransfer(file, order, file.all_blocks, acknowledged=EMPTY_RANGES))
    return file


def take_chunks(queue, now=0.0):
    return list(iter(lambda: queue.take_chunk(BLOCK_BYTES, queue.get_pending_priority(), now), None))


def test_fresh_files_overtake_the_backlog_until_they_are_demoted(queue):
    add_file(queue, "newer", Urgency.BACKLOG, readout=2)
    add_file(queue, "older", Urgency.BACKLOG, readout=1)
    resolved = add_file(queue, "resolved", readout=3)
    add_file(queue, "fresh", readout=4)
    queue.demote_object(resolved.object_key, Urgency.BACKLOG)
    order = [chunk.file.object_key.object_id for chunk in take_chunks(queue)]
    assert order == ["fresh", "older", "newer", "resolved"]


def test_only_blocks_that_are_neither_held_nor_in_flight_are_sent_again(queue):
    file = add_file(queue, "image", block_count=4)
    chunks = take_chunks(queue)
    for chunk in chunks[:3]:
        queue.handle_chunk_lost(chunk)
    assert take_chunks(queue) == []
    (query,) = queue.take_queries(0.0)
    queue.handle_custody(FileCustody(file, RangeSet((0, 1, 2, 3))), query.query_id, 0.1)
    assert [chunk.start_block for chunk in take_chunks(queue)] == [1]


def test_lost_custody_signal_causes_a_query_and_no_retransmission(queue):
    file = add_file(queue, "image")
    take_chunks(queue)
    queue.handle_tick(SIGNAL_TIMEOUT_S)
    assert take_chunks(queue) == []
    (query,) = queue.take_queries(SIGNAL_TIMEOUT_S)
    assert queue.handle_custody(FileCustody(file, file.all_blocks), query.query_id, SIGNAL_TIMEOUT_S)
    assert queue.get_transfer(file) is None


def test_refusal_backs_off_without_blocking_other_files(queue):
    refused = add_file(queue, "refused")
    take_chunks(queue)
    queue.handle_custody(FileCustody(refused, EMPTY_RANGES, refusal=Refusal.DEPLETED_STORAGE), None, 0.0)
    other = add_file(queue, "other", readout=1)
    assert [chunk.file for chunk in take_chunks(queue)] == [other]
    assert list(queue.take_queries(0.0)) == []
    queue.handle_tick(MIN_BACKOFF_S)
    assert [query.files for query in queue.take_queries(MIN_BACKOFF_S)] == [[refused]]


def test_late_answer_to_a_repeated_query_starts_the_transfer(queue):
    file = add_file(queue, "image")
    queue.handle_chunk_lost(*take_chunks(queue))
    (first_query,) = queue.take_queries(0.0)
    queue.handle_tick(QUERY_TIMEOUT_S)
    assert len(list(queue.take_queries(QUERY_TIMEOUT_S))) == 1
    queue.handle_custody(FileCustody(file, EMPTY_RANGES), first_query.query_id, QUERY_TIMEOUT_S)
    assert len(take_chunks(queue)) == 1


def test_answer_to_a_query_from_before_a_lost_chunk_is_ignored(queue):
    file = add_file(queue, "image", block_count=2)
    first_chunk, second_chunk = take_chunks(queue)
    queue.handle_chunk_lost(first_chunk)
    (query,) = queue.take_queries(0.0)
    queue.handle_chunk_lost(second_chunk)
    queue.handle_custody(FileCustody(file, EMPTY_RANGES), query.query_id, 0.1)
    assert take_chunks(queue) == []


def test_backlog_that_precedes_a_sendable_file_is_queried_one_window_at_a_time(queue):
    def add_unqueried_file(image_id, urgency):
        file = FileKey(ObjectKey(ObjectKind.IMAGE, image_id), "a.fits", 1, bytes(32))
        queue.add_transfer(FileTransfer(file, SchedulingKey(urgency, 0.0), file.all_blocks))
        return file

    add_file(queue, "newest", Urgency.BACKLOG, readout=1)
    for index in range(2 * QUERY_WINDOW_FILES):
        add_unqueried_file(f"image-{index}", Urgency.BACKLOG)
    queried_count = sum(len(query.files) for query in queue.take_queries(0.0))
    assert QUERY_WINDOW_FILES <= queried_count < 1.2 * QUERY_WINDOW_FILES
    urgent_file = add_unqueried_file("unprocessed", Urgency.UNPROCESSED)
    assert [query.files for query in queue.take_queries(0.0)] == [[urgent_file]]


def test_refused_file_is_probed_with_one_block_until_the_peer_accepts_it(queue):
    file = add_file(queue, "image", Urgency.BACKLOG, block_count=64)
    refusal, now = FileCustody(file, EMPTY_RANGES, refusal=Refusal.STORAGE_FAILURE), 0.0

    def take_blocks():
        chunks = iter(lambda: queue.take_chunk(file.size, Urgency.BACKLOG.priority, now), None)
        return [len(chunk.blocks) for chunk in chunks]

    assert take_blocks() == [64]
    for _ in range(3):
        queue.handle_custody(refusal, None, now)
        now += 20.0
        queue.handle_tick(now)
        (query,) = queue.take_queries(now)
        queue.handle_custody(FileCustody(file, EMPTY_RANGES), query.query_id, now)
        assert take_blocks() == [1]
    queue.handle_custody(FileCustody(file, RangeSet((0, 1))), None, now)
    assert take_blocks() == [63]


def confirm_file(queue, file, now):
    assert queue.handle_custody(FileCustody(file, file.all_blocks), None, now)


def test_slow_peer_is_not_queried_for_chunks_that_wait_in_its_write_queue(queue):
    files = [add_file(queue, f"image-{index}") for index in range(8)]
    take_chunks(queue)
    for index, file in enumerate(files, start=1):
        now = index * 0.9 * SIGNAL_TIMEOUT_S
        queue.handle_tick(now)
        assert not list(queue.take_queries(now))
        confirm_file(queue, file, now)


def test_lost_signal_is_noticed_while_the_peer_confirms_later_chunks(queue):
    unconfirmed = add_file(queue, "unconfirmed")
    take_chunks(queue)
    queried_files = []
    for now in range(1, int(2 * SIGNAL_TIMEOUT_S) + 1):
        file = add_file(queue, f"image-{now}")
        take_chunks(queue, now)
        confirm_file(queue, file, now)
        queue.handle_tick(now)
        queried_files += [file for query in queue.take_queries(now) for file in query.files]
    assert set(queried_files) == {unconfirmed}


def test_later_image_waits_for_the_query_of_an_earlier_one(queue):
    earlier = add_file(queue, "earlier", readout=1)
    queue.handle_chunk_lost(*take_chunks(queue))
    later = add_file(queue, "later", readout=2)
    (query,) = queue.take_queries(0.0)
    assert take_chunks(queue) == []
    queue.handle_custody(FileCustody(earlier, EMPTY_RANGES), query.query_id, 0.0)
    assert [chunk.file for chunk in take_chunks(queue)] == [earlier, later]


def test_unanswered_queries_delay_a_later_image_only_for_a_bounded_time(queue):
    add_file(queue, "earlier", readout=1)
    queue.handle_chunk_lost(*take_chunks(queue))
    later = add_file(queue, "later", readout=2)
    for now in range(13):
        queue.handle_tick(now)
        list(queue.take_queries(now))
    assert [chunk.file for chunk in take_chunks(queue)] == [later]


def count_completed_images(queue, blocks_per_period, period_count):
    """Offer a ten-block image in each period, which is fresh until the next. Return the completed ones."""
    files, sent_counts = [], Counter()
    for index in range(period_count):
        if files:
            queue.demote_object(files[-1].object_key, Urgency.BACKLOG)
        files.append(add_file(queue, f"image-{index}", readout=index, block_count=10))
        for _ in range(blocks_per_period):
            if chunk := queue.take_chunk(BLOCK_BYTES, queue.get_pending_priority(), index):
                sent_counts[chunk.file] += 1
    return sum(sent_counts[file] == 10 for file in files)


def test_overloaded_link_completes_whole_images(queue):
    assert count_completed_images(queue, blocks_per_period=7, period_count=100) >= 0.8 * 70


def test_fresh_image_precedes_the_backlog_again_after_a_bounded_number_of_bytes(queue):
    add_file(queue, "backlog", Urgency.BACKLOG, block_count=100)
    unfinished = add_file(queue, "unfinished", readout=1, block_count=2)
    queue.take_chunk(BLOCK_BYTES, Priority.FRESH, 1.0)
    queue.demote_object(unfinished.object_key, Urgency.BACKLOG)
    add_file(queue, "fresh", readout=2)
    order = [chunk.file.object_key.object_id for chunk in take_chunks(queue)]
    assert order.index("fresh") == BACKLOG_CREDIT_RATIO


def test_backlog_does_not_replace_a_fresh_chunk_while_its_cap_forbids_it(queue):
    add_file(queue, "backlog", Urgency.BACKLOG, block_count=100)
    unfinished = add_file(queue, "unfinished", readout=1, block_count=2)
    queue.take_chunk(BLOCK_BYTES, Priority.FRESH, 1.0)
    queue.demote_object(unfinished.object_key, Urgency.BACKLOG)
    fresh = add_file(queue, "fresh", readout=2)
    assert queue.take_chunk(BLOCK_BYTES, Priority.FRESH, 2.0, allows_bulk=False).file == fresh


def test_image_that_was_sent_while_fresh_gives_the_backlog_no_precedence(queue):
    add_file(queue, "backlog", Urgency.BACKLOG, block_count=1000)
    assert count_completed_images(queue, blocks_per_period=10, period_count=20) == 20


def take_express_ids(queue):
    chunks = iter(lambda: queue.take_express_chunk(BLOCK_BYTES, 0.0), None)
    return [chunk.file.object_key.object_id for chunk in chunks]


def test_small_images_of_other_instruments_pass_a_large_one_with_a_third_of_the_bytes(queue):
    """K606."""
    large_file = add_file(queue, "large", block_count=1000, instrument="mosaic")
    for _ in range(LARGE_IMAGE_BYTES // BLOCK_BYTES + 8):
        queue.take_chunk(BLOCK_BYTES, Priority.FRESH, 0.0)
    add_file(queue, "same-instrument", readout=1, instrument="mosaic")
    add_file(queue, "late", Urgency.UNPROCESSED, instrument="a")
    add_file(queue, "medium", block_count=100, instrument="b")
    add_file(queue, "first", block_count=3, instrument="c")
    add_file(queue, "second", block_count=3, instrument="d")
    assert take_express_ids(queue) == ["first"] * 3 + ["second"]
    while queue.take_chunk(BLOCK_BYTES, Priority.FRESH, 0.0):
        pass
    add_file(queue, "third", instrument="e")
    queue.remove_transfer(large_file)
    assert take_express_ids(queue) == []
