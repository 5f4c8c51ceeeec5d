"""Messages that name a batch instead of carrying it."""

import pytest
from msgspec.structs import replace

from polaris_relay.protocol.custody_messages import ManifestDelivery
from polaris_relay.protocol.publication_messages import (
    BatchHeader,
    BatchReference,
    BatchTransfer,
    Candidate,
    CandidateOffer,
    CommitNotice,
    ResultPreview,
)
from polaris_relay.testbed.simulation.cluster import BASE, MAIN
from tests.publication.recording import BASE_GATEWAY, MAIN_GATEWAY, OCEAN_DELAY_S, RecordingCluster
from tests.publication.samples import create_batch


def test_reference_restores_a_value_only_from_the_same_manifest_and_data():
    value = replace(create_batch(), processing_site="base", failover_reason="timeout")
    header, reference = BatchHeader.from_batch(value), BatchReference.from_batch(value)
    source = replace(value, processing_site="main", publication_time=1.5, failover_reason=None)
    assert reference.restore_value(header, source) == value
    assert reference.restore_value(header, replace(source, data=source.data + b"0")) is None
    other_manifest = replace(source.manifest, reference_id="other")
    assert reference.restore_value(header, replace(source, manifest=other_manifest)) is None


@pytest.mark.usefixtures("equal_results")
@pytest.mark.parametrize("ledger_count", [1, 3])
def test_equal_result_of_main_commits_without_any_bytes_on_the_ocean(ledger_count):
    cluster = RecordingCluster(ledger_count=ledger_count)
    cluster.network.add_filter(Candidate, ResultPreview)
    cluster.delay_results("main", 0.4)
    site, latency_s = cluster.publish_image()
    assert site == "main" and latency_s < 0.6


def test_differing_result_of_main_follows_its_offer_at_once():
    cluster = RecordingCluster()
    cluster.delay_results("main", 0.4)
    site, latency_s = cluster.publish_image()
    assert site == "main" and latency_s < 0.6
    assert cluster.list_transfers().count((MAIN, BASE)) == 1


@pytest.mark.usefixtures("equal_results")
def test_main_sends_its_bytes_if_the_offer_is_lost():
    cluster = RecordingCluster(failover_threshold_s=30.0)
    cluster.network.add_filter(CandidateOffer)
    cluster.delay_results("main", 0.4)
    site, latency_s = cluster.publish_image()
    assert site == "main" and latency_s < 2.0


@pytest.mark.parametrize("preview_delay_s", [0.0, 1.3])
def test_main_publishes_the_preview_after_a_failover(preview_delay_s):
    cluster = RecordingCluster()
    cluster.network.add_filter(BatchTransfer, destination=MAIN)
    previews = cluster.network.add_filter(ResultPreview)
    cluster.scheduler.call_later(preview_delay_s, cluster.network.release_filter, previews)
    cluster.delay_results("main", 60.0)
    site, latency_s = cluster.publish_image([MAIN_GATEWAY])
    assert site == "base" and latency_s < 1.45


def test_main_fetches_the_batch_if_the_preview_is_lost():
    cluster = RecordingCluster()
    cluster.network.add_filter(ResultPreview)
    cluster.delay_results("main", 60.0)
    assert cluster.publish_image([MAIN_GATEWAY])[1] < 5.0
    cluster.wait_until(lambda: cluster.ledgers[MAIN].batches.sequences, "the batch at main")


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_main_publishes_the_preview_if_the_notice_is_lost_in_a_link_cut(ledger_count):
    """Until a cut link stalls, small messages are lost. The transport reroutes only the preview."""
    stall_timeout_s, advertisement_interval_s = 0.35, 0.5
    cluster = RecordingCluster(ledger_count=ledger_count)
    filters = [
        cluster.network.add_filter(CommitNotice, destination=ledger)
        for ledger in cluster.config.list_ledgers("main")
    ]
    cluster.delay_results("main", 60.0)
    assert cluster.publish_image([BASE_GATEWAY])[0] == "base"
    cluster.scheduler.advance_clock(stall_timeout_s)
    for message_filter in filters:
        cluster.network.filters.remove(message_filter)
    assert not cluster.ledgers[MAIN].batches.sequences
    cluster.scheduler.advance_clock(advertisement_interval_s + 2 * OCEAN_DELAY_S)
    assert cluster.ledgers[MAIN].batches.sequences
    assert cluster.list_transfers().count((BASE, MAIN)) == 1


@pytest.mark.parametrize("is_preview_lost", [False, True])
def test_notice_is_not_repeated_after_the_delivery_or_the_transfer_timeout(is_preview_lost):
    cluster = RecordingCluster()
    if is_preview_lost:
        cluster.network.add_filter(ResultPreview, BatchTransfer, destination=MAIN)
    cluster.delay_results("main", 60.0)
    cluster.publish_image([BASE_GATEWAY])
    cluster.scheduler.advance_clock(3.0 if is_preview_lost else 0.5)
    cluster.sent.clear()
    cluster.scheduler.advance_clock(2.0)
    assert not cluster.list_messages(CommitNotice)


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_main_keeps_a_notice_that_precedes_the_manifest_and_the_preview(ledger_count):
    cluster = RecordingCluster(ledger_count=ledger_count)
    for ledger in cluster.config.list_ledgers("main"):
        cluster.network.add_filter(ManifestDelivery, destination=ledger)
    previews = cluster.network.add_filter(ResultPreview)
    assert cluster.publish_image([BASE_GATEWAY])[0] == "base"
    cluster.scheduler.advance_clock(2 * OCEAN_DELAY_S)
    cluster.network.add_filter(CommitNotice)
    cluster.scheduler.advance_clock(2 * OCEAN_DELAY_S)
    assert not cluster.ledgers[MAIN].batches.sequences
    cluster.network.release_filter(previews)
    cluster.scheduler.advance_clock(0.01)
    assert cluster.ledgers[MAIN].batches.sequences
