"""Bit rot in both copies of a batch that `base` and `summit` committed during an ocean outage."""

import random

import pytest
from msgspec.structs import replace

from polaris_relay.model.api import VerifyReport
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.simulation import relay_process
from polaris_relay.testbed.simulation.cluster import BASE, SUMMIT, Scope
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster
from tests.publication.samples import create_batch
from tests.references.test_simulated_references import FIRST_ID, add_reference


def publish_and_corrupt_batch():
    """Return the cluster and the batch. The relay has restarted, so it has no cached results."""
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    cluster.publish_image([BASE_GATEWAY])
    cluster.advance_past_failover()
    cluster.relays["base-relay-0"].crash_process()
    cluster.relays["base-relay-0"].start_process()
    ((sequence, batch),) = cluster.ledgers[BASE].disk.batches.items()
    for ledger in (cluster.ledgers[BASE], cluster.ledgers[SUMMIT]):
        ledger.corrupt_batch(sequence)
        assert not ledger.disk.registers and not ledger.batches.verify_batch(sequence)
    return cluster, batch


def erase_gateway(cluster):
    cluster.gateways[BASE_GATEWAY].replace_disk(None)
    cluster.gateways[BASE_GATEWAY].start_process()


def assert_restored(cluster, batch):
    cluster.cut_links()
    cluster.wait_for_convergence()
    assert all(list(ledger.disk.batches.values()) == [batch] for ledger in cluster.ledgers.values())


def test_batch_is_restored_from_a_gateway_without_trusting_its_other_fields():
    cluster, batch = publish_and_corrupt_batch()
    altered = replace(batch, manifest=replace(batch.manifest, entries=()), processing_site="main")
    cluster.gateways[BASE_GATEWAY].disk.batches[batch.manifest.sequence] = altered
    cluster.wait_until(lambda: cluster.ledgers[BASE].batches.durable, "the restoration")
    erase_gateway(cluster)
    assert_restored(cluster, batch)
    assert cluster.ledgers[BASE].batches.get_commit_time(batch.manifest.object_id)


def test_batch_is_recomputed_if_no_gateway_has_it(monkeypatch):
    create_result = relay_process.create_result
    monkeypatch.setattr(
        relay_process, "create_result", lambda task, rng: create_result(task, random.Random(0))
    )
    cluster, batch = publish_and_corrupt_batch()
    erase_gateway(cluster)
    assert_restored(cluster, batch)


@pytest.mark.slow
def test_batch_stays_absent_if_a_later_release_recomputes_other_bytes(caplog):
    """The simulated pipeline gives other alerts at each run, as a corrected `builtin-1` does."""
    cluster, batch = publish_and_corrupt_batch()
    erase_gateway(cluster)
    cluster.cut_links()
    cluster.scheduler.advance_clock(300)
    assert any(batch.digest in record.getMessage() for record in caplog.records)
    assert not any(ledger.batches.sequences for ledger in cluster.ledgers.values())
    assert not any(gateway.disk.batches for gateway in cluster.gateways.values())


def test_other_bytes_from_a_gateway_or_a_nondeterministic_pipeline_are_refused():
    cluster, batch = publish_and_corrupt_batch()
    gateway_batches = cluster.gateways[BASE_GATEWAY].disk.batches
    gateway_batches[batch.manifest.sequence] = replace(batch, data=create_batch().data)
    cluster.scheduler.advance_clock(20)
    assert not cluster.ledgers[BASE].batches.sequences
    gateway_batches[batch.manifest.sequence] = batch
    assert_restored(cluster, batch)


def publish_with_replaced_prediction():
    """Return a cluster, the summit's manifest with the first reference, and its batch with a second one."""
    cluster = RecordingCluster(Scope.SYSTEM)
    submission = cluster.camera.create_submission()
    submission.stalled_names.add("D1.fits")
    cluster.camera.submit_until_finished(submission)
    reference_id = add_reference(cluster)
    submission.stalled_names.clear()
    manifests = cluster.ledgers[SUMMIT].machine.manifests
    cluster.wait_until(lambda: manifests.list_manifests(submission.key), "the manifest")
    (predicted,) = manifests.list_manifests(submission.key)
    cluster.wait_for_convergence()
    batch = cluster.ledgers[BASE].disk.batches[predicted.sequence]
    assert (predicted.reference_id, batch.manifest.reference_id) == (FIRST_ID, reference_id)
    return cluster, predicted, batch


def corrupt_batch_and_revert_catalogs(cluster, predicted):
    for name, ledger in cluster.ledgers.items():
        ledger.crash_process()
        ledger.disk.manifests[predicted.sequence] = predicted
        ledger.corrupt_batch(predicted.sequence)
        cluster.restart_ledger(name)
        assert not ledger.batches.verify_batch(predicted.sequence)


@pytest.mark.usefixtures("equal_results")
@pytest.mark.parametrize("is_recomputed", [False, True])
def test_restored_batch_has_the_committed_reference_although_the_catalog_has_the_prediction(is_recomputed):
    cluster, predicted, batch = publish_with_replaced_prediction()
    corrupt_batch_and_revert_catalogs(cluster, predicted)
    for gateway in cluster.gateways.values() if is_recomputed else ():
        gateway.replace_disk(None)
        gateway.start_process()
    assert_restored(cluster, batch)


@pytest.mark.parametrize("has_prediction", [False, True])
def test_index_row_without_inputs_needs_a_gateway_that_agrees_with_the_catalog(has_prediction):
    cluster, predicted, batch = publish_with_replaced_prediction()
    for ledger in cluster.ledgers.values():
        header = ledger.disk.headers[predicted.sequence]
        ledger.disk.headers[predicted.sequence] = replace(
            header, summary=replace(header.summary, inputs=None)
        )
    corrupt_batch_and_revert_catalogs(cluster, predicted if has_prediction else batch.manifest)
    cluster.scheduler.advance_clock(20)
    assert list(cluster.ledgers[BASE].disk.batches.values()) == ([] if has_prediction else [batch])


def test_rebuilt_catalog_has_the_committed_manifest():
    cluster, predicted, batch = publish_with_replaced_prediction()
    for ledger in cluster.ledgers.values():
        ledger.crash_process()
        ledger.disk.manifests, ledger.disk.state = {}, {}
        ledger.start_process()
    cluster.wait_for_convergence()
    assert all(item.disk.manifests[predicted.sequence] == batch.manifest for item in cluster.ledgers.values())


def test_verification_counts_a_batch_once_although_its_image_has_two_manifests():
    cluster, report = RecordingCluster(Scope.SYSTEM), VerifyReport("base")
    cluster.publish_image()
    core = cluster.ledgers[BASE].machine
    (manifest,) = core.manifests.list_manifests(cluster.camera.submissions[-1].key)
    for sequence in (manifest.sequence, SequenceNumber(1, 0)):
        core._check_batches([replace(manifest, sequence=sequence)], report)
    assert (report.batch_count, report.problems) == (1, [])
