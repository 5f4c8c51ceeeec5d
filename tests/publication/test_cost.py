"""What images share under load, and the shortcuts that depend on the load or on the size of a batch."""

from collections import Counter
from unittest.mock import Mock

import pytest

from polaris_relay.config.cluster import InstrumentConfig
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.publication_messages import (
    AcceptRequest,
    BatchAdvertisement,
    BatchRequest,
    BatchTransfer,
    CommitNotice,
    PrepareRequest,
    ResultPreview,
    VoteRejection,
)
from polaris_relay.publication import candidate, voter
from polaris_relay.publication.proposer import Proposer
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, SUMMIT, Scope
from polaris_relay.testbed.simulation.schedule import run_rollback_schedule, run_schedule
from tests.publication.recording import MAIN_GATEWAY, RecordingCluster, carries_batch


@pytest.fixture
def large_batches(monkeypatch, equal_results):
    monkeypatch.setattr(voter, "SMALL_BATCH_BYTES", 0)


def submit_images(cluster, image_count, interval_s):
    for _ in range(image_count):
        cluster.submit_object()
        cluster.scheduler.advance_clock(interval_s)


def wait_for_batches(cluster, image_count):
    stores = [holder.batches for holder in cluster.batch_holders if holder.is_running]
    cluster.wait_until(lambda: all(len(store.sequences) == image_count for store in stores), "the batches")


def list_summit_transfers(cluster):
    return [
        type(outgoing.message)
        for source, outgoing in cluster.sent
        if carries_batch(outgoing.message) and source == BASE and outgoing.destination.startswith("summit")
    ]


@pytest.mark.slow
@pytest.mark.usefixtures("equal_results")
def test_stream_of_images_needs_no_repeat_no_request_and_few_advertisements():
    cluster = RecordingCluster(ledger_count=3)
    submit_images(cluster, 100, 0.01)
    cluster.sent.clear()
    submit_images(cluster, 200, 0.01)
    counts = Counter(type(outgoing.message) for _, outgoing in cluster.sent)
    wait_for_batches(cluster, 300)
    assert counts[PrepareRequest] <= 8.1 * 200 and counts[AcceptRequest] <= 12.1 * 200
    assert counts[BatchAdvertisement] < 3 * 200 and counts[BatchRequest] < 0.1 * 200
    assert not counts[VoteRejection]


def test_votes_of_one_step_share_the_writes_of_the_vote_log_and_the_batch_record(monkeypatch):
    cluster, writes = RecordingCluster(), Counter()
    records = cluster.ledgers[SUMMIT].membership_records
    for target, name in ((records, "store_record"), (*records.logs.values(), "add_keys")):
        write = getattr(target, name)
        monkeypatch.setattr(
            target, name, lambda *a, name=name, write=write: writes.update([name]) or write(*a)
        )
    requests = cluster.network.add_filter(PrepareRequest, destination=SUMMIT)
    submit_images(cluster, 20, 0.001)
    cluster.scheduler.advance_clock(0.2)
    cluster.ledgers[SUMMIT].pause_process()
    cluster.network.release_filter(requests)
    cluster.scheduler.advance_clock(0.01)
    cluster.ledgers[SUMMIT].resume_process()
    wait_for_batches(cluster, 20)
    assert writes["add_keys"] == 1 and 1 <= writes["store_record"] <= 4


def test_ticks_examine_open_images_at_a_bounded_rate(monkeypatch):
    cluster = RecordingCluster(failover_threshold_s=60.0)
    for site in ("base", "main"):
        cluster.delay_results(site, 60.0)
    submit_images(cluster, 100, 0.001)
    cluster.scheduler.advance_clock(1.0)
    calls, advance_ballot = [], Proposer.advance_ballot
    monkeypatch.setattr(Proposer, "advance_ballot", lambda *a: calls.append(None) or advance_ballot(*a))
    monkeypatch.setattr(cluster.ledgers[SUMMIT].machine, "_unresolved", [])  # It would repeat the manifests.
    cluster.scheduler.advance_clock(3.0)
    assert 200 <= len(calls) <= 400


@pytest.mark.parametrize(
    ("failed", "timeout_s"), [(SUMMIT, 1.0), ("summit-ledger-1", 0.5), ("base-ledger-1", 0.5), (BASE, 2.5)]
)
def test_only_a_failed_proposer_delays_images_until_its_detection(failed, timeout_s):
    """A simulated node detects a failure after up to 2 s."""
    cluster = RecordingCluster(ledger_count=3)
    submit_images(cluster, 50, 0.01)
    cluster.ledgers[failed].pause_process()
    ledger = next(item for item in cluster.camera.ledgers if item.is_responsive)
    for _ in range(20):
        cluster.camera.submit_once(cluster.camera.create_submission(), ledger)
        cluster.scheduler.advance_clock(0.01)
    cluster.wait_until(lambda: len(cluster.checker.published) == 70, "the batches", timeout_s)


def test_archive_gets_a_batch_without_a_request():
    cluster = RecordingCluster(ledger_count=3)
    cluster.submit_object()
    wait_for_batches(cluster, 1)
    assert not [source for source, _ in cluster.list_messages(BatchRequest) if source.startswith(ARCHIVE)]


@pytest.mark.usefixtures("large_batches")
@pytest.mark.parametrize("ledger_count", [1, 3])
def test_summit_accepts_a_large_batch_from_its_preview(ledger_count):
    cluster = RecordingCluster(ledger_count=ledger_count)
    cluster.delay_results("main", 0.4)
    assert cluster.publish_image()[0] == "main"
    cluster.wait_for_convergence()
    assert list_summit_transfers(cluster) == [ResultPreview]


@pytest.mark.usefixtures("large_batches")
def test_bytes_follow_at_once_if_the_summit_lacks_the_preview():
    cluster = RecordingCluster(ledger_count=3)
    cluster.network.add_filter(ResultPreview, destination=SUMMIT)
    cluster.delay_results("main", 0.4)
    site, latency_s = cluster.publish_image()
    assert site == "main" and latency_s < 0.6
    assert list_summit_transfers(cluster) == [ResultPreview, AcceptRequest]


def test_differing_result_of_main_goes_to_the_summit_whole(monkeypatch):
    monkeypatch.setattr(voter, "SMALL_BATCH_BYTES", 0)
    cluster = RecordingCluster()
    cluster.delay_results("main", 0.4)
    assert cluster.publish_image()[0] == "main"
    assert list_summit_transfers(cluster) == [ResultPreview, AcceptRequest]


def test_gateway_of_main_gets_a_large_candidate_ahead_and_stores_only_the_committed_batch(monkeypatch):
    monkeypatch.setattr(candidate, "SMALL_BATCH_BYTES", 0)
    cluster = RecordingCluster(ledger_count=3)
    previews = cluster.network.add_filter(ResultPreview, destination=MAIN_GATEWAY)
    cluster.submit_object()
    cluster.wait_until(lambda: previews.withheld, "the preview")
    ((_, envelope),) = previews.withheld
    cluster.network.release_filter(previews)
    cluster.scheduler.advance_clock(0.1)
    store = cluster.gateways[MAIN_GATEWAY].batches
    assert not store.sequences
    wait_for_batches(cluster, 1)
    assert store.get_batch(*store.sequences) == envelope.message.batch


@pytest.mark.usefixtures("large_batches")
def test_random_schedules_keep_every_promise_with_all_shortcuts(monkeypatch):
    monkeypatch.setattr(voter, "BUSY_IMAGE_COUNT", 2)
    results = [run_schedule(seed, Scope.COMMIT) for seed in range(20)]
    results += map(run_rollback_schedule, range(20))
    assert {result.seed: result.violation for result in results if result.violation} == {}


@pytest.mark.parametrize(
    ("deadline_s", "instrument_deadline_s", "expected"),
    [(0.01, 60.0, Priority.ALERT), (60.0, 0.01, Priority.BULK)],
)
def test_priority_follows_the_deadline_of_the_instrument(deadline_s, instrument_deadline_s, expected):
    instruments = {"camera": InstrumentConfig(deadline_s=instrument_deadline_s)}
    cluster = RecordingCluster(Scope.SYSTEM, instruments=instruments, deadline_s=deadline_s)
    cluster.delay_results("base", 0.5)
    submission = cluster.camera.create_submission()
    submission.instrument = "camera"
    cluster.camera.submit_until_finished(submission)
    cluster.wait_until(lambda: cluster.ledgers[ARCHIVE].batches.sequences, "the batch")
    assert {item.priority for _, item in cluster.sent if carries_batch(item.message)} == {expected}


def test_voter_that_lags_behind_the_commits_writes_its_batch_record_once(monkeypatch):
    cluster, name = RecordingCluster(ledger_count=3), "summit-ledger-1"
    ledger, records = cluster.ledgers[name], cluster.ledgers[name].membership_records
    withheld = cluster.network.add_filter(AcceptRequest, CommitNotice, BatchTransfer, destination=name)
    submit_images(cluster, 20, 0.001)
    cluster.wait_until(lambda: len(cluster.checker.published) == 20, "the commits")
    cluster.scheduler.advance_clock(0.01)
    assert len(ledger.disk.registers) == 20 and not ledger.batches.sequences
    monkeypatch.setattr(records, "store_record", store_record := Mock(wraps=records.store_record))
    ledger.pause_process()
    cluster.network.release_filter(withheld)
    cluster.scheduler.advance_clock(0.01)
    ledger.resume_process()
    cluster.scheduler.advance_clock(0.01)
    assert len(ledger.batches.sequences) == 20 and store_record.call_count == 1
