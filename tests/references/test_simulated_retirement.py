"""A retirement while images wait for their batches. All times are virtual."""

from polaris_relay.ledger.ingest.pinning import Pinner
from polaris_relay.model.supplements import ReprocessRequest
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.publication_messages import AcceptRequest, PrepareRequest
from polaris_relay.testbed.simulation.cluster import BASE, SUMMIT, Scope
from tests.generators import run_to_end
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_references import (
    FIRST_ID,
    OFFLINE_LINKS,
    add_reference,
    seal_image,
    wait_for_reference_ids,
)
from tests.references.test_simulated_supplements import publish_failed_image, publish_partial_image


def retire_reference(cluster, reference_id, ledger=BASE):
    core = cluster.ledgers[ledger].machine
    cluster.ledgers[ledger].run_event(core.references.retire_reference, reference_id, core.sequences)
    cluster.checker.replaced_references.clear()  # The checker does not know of retirements.


def wait_for_supplement(cluster, submission):
    manifests = cluster.ledgers[BASE].machine.manifests
    cluster.wait_until(lambda: manifests.list_supplement_keys(submission.key), "the supplementary image")
    return manifests.list_manifests(manifests.list_supplement_keys(submission.key)[0])[0]


def test_proposer_discards_a_candidate_with_a_retired_reference():
    cluster = RecordingCluster(Scope.SYSTEM)
    mistaken_id = add_reference(cluster)
    prepares = cluster.network.add_filter(PrepareRequest)
    manifest = seal_image(cluster)
    cluster.advance_past_failover()
    cluster.cut_links(*OFFLINE_LINKS)
    cluster.checker.replaced_references.clear()
    reply = run_to_end(cluster.ledgers[BASE].machine.retire_reference(mistaken_id), min_yield_count=1)
    assert (reply.accepted_image_ids, reply.pending_image_ids) == ([], [manifest.object_id])
    cluster.network.filters.remove(prepares)
    assert wait_for_reference_ids(cluster, manifest) == {FIRST_ID}


def test_retirement_names_an_image_whose_value_is_already_accepted():
    cluster = RecordingCluster(Scope.SYSTEM)
    mistaken_id = add_reference(cluster)
    cluster.publish_image()
    accepts = cluster.network.add_filter(AcceptRequest, destination=SUMMIT)
    manifest = seal_image(cluster)
    cluster.wait_until(lambda: accepts.withheld, "the accept phase")
    reply = run_to_end(cluster.ledgers[BASE].machine.retire_reference(mistaken_id), min_yield_count=1)
    assert reply.accepted_image_ids == [manifest.object_id]
    cluster.network.filters.remove(accepts)
    assert wait_for_reference_ids(cluster, manifest) == {mistaken_id}


def test_waiting_image_uses_a_later_reference_if_its_own_is_retired():
    cluster = RecordingCluster(Scope.SYSTEM)
    mistaken_id = add_reference(cluster)
    results = cluster.network.add_filter(ProcessResults)
    manifest = seal_image(cluster)
    expected_id = add_reference(cluster)
    retire_reference(cluster, mistaken_id)
    cluster.network.filters.remove(results)
    assert wait_for_reference_ids(cluster, manifest) == {expected_id}


def test_late_file_uses_the_remaining_reference():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    mistaken_id = add_reference(cluster)
    submission = publish_partial_image(cluster)
    results = cluster.network.add_filter(ProcessResults)
    manifest = wait_for_supplement(cluster, submission)
    assert manifest.reference_id == mistaken_id
    retire_reference(cluster, mistaken_id)
    cluster.scheduler.advance_clock(3.0)
    cluster.network.filters.remove(results)
    assert wait_for_reference_ids(cluster, manifest) == {FIRST_ID}


def test_reprocessing_with_a_named_reference_uses_no_other(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM)
    mistaken_id = add_reference(cluster)
    image_id, base = publish_failed_image(cluster, monkeypatch), cluster.ledgers[BASE]
    base.run_event(base.machine.supplements.reprocess_image, image_id, ReprocessRequest(mistaken_id))
    retire_reference(cluster, mistaken_id)
    manifest = wait_for_supplement(cluster, cluster.camera.submissions[-1])
    assert wait_for_reference_ids(cluster, manifest) == set()


def test_image_of_an_earlier_release_gets_an_empty_batch_if_its_reference_is_retired(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM)
    pin_declaration = Pinner.pin_declaration
    monkeypatch.setattr(
        Pinner, "pin_declaration", lambda *arguments: pin_declaration(*arguments)._replace(selection=None)
    )
    results = cluster.network.add_filter(ProcessResults)
    manifest = seal_image(cluster)
    retire_reference(cluster, FIRST_ID)
    cluster.network.filters.remove(results)
    assert wait_for_reference_ids(cluster, manifest) == set()
