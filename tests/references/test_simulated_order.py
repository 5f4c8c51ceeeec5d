"""Which reference is the newest when sequence numbers do not follow the order of the confirmations."""

import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import BASE, SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_references import (
    FIRST_ID,
    OFFLINE_LINKS,
    add_reference,
    replace_disks,
    seal_image,
    wait_for_reference_ids,
)


@pytest.mark.parametrize(("duplicates_first", "epoch"), [(True, 2**62), (False, 1)])
def test_duplicate_manifest_does_not_change_the_newest_reference(duplicates_first, epoch):
    cluster = RecordingCluster(Scope.SYSTEM)
    expected_id, summit = add_reference(cluster), cluster.ledgers[SUMMIT]
    (manifest,) = summit.machine.references.list_manifests(FIRST_ID if duplicates_first else expected_id)
    summit.run_event(
        summit.machine.manifests.add_manifest, replace(manifest, sequence=SequenceNumber(epoch, 0))
    )
    cluster.advance_past_failover()
    assert wait_for_reference_ids(cluster, seal_image(cluster)) == {expected_id}


@pytest.mark.parametrize("remaining_cuts", [(), OFFLINE_LINKS])
@pytest.mark.parametrize("reference_count", [1, 2])
def test_reference_from_an_emptied_summit_with_a_slow_clock_is_the_newest(reference_count, remaining_cuts):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links("summit-base")
    cluster.ledgers[SUMMIT].clock_error_s = -86_400
    replace_disks(cluster, {process.name: None for process in cluster.list_site_processes("summit")})
    for _ in range(reference_count):
        reference = cluster.submit_object(ObjectKind.REFERENCE)
        cluster.scheduler.advance_clock(15.0)
        assert cluster.ledgers[SUMMIT].machine.manifests.list_manifests(reference.key)
    cluster.cut_links(*remaining_cuts)
    cluster.wait_until(lambda: reference.is_finished, "the distribution")
    assert wait_for_reference_ids(cluster, seal_image(cluster)) == {reference.key.object_id}
    cluster.cut_links()
    cluster.wait_for_convergence()
    assert len(cluster.ledgers[BASE].machine.manifests.list_manifests(reference.key)) == 2


def check_stored_digests(plan, submission):
    """Apply the client's check of an upload plan, which the simulated camera omits."""
    if any(upload.stored not in (None, submission.files[upload.name]) for upload in plan.uploads):
        raise ConflictError(f"{submission.key} has other bytes")


@pytest.mark.parametrize("name_prefix", ["", "other-"])
@pytest.mark.parametrize("clock_error_s", [0, -86_400])
def test_other_files_under_a_distributed_reference_id_are_refused_and_never_used(clock_error_s, name_prefix):
    cluster = RecordingCluster(Scope.SYSTEM)
    (confirmed,), summit = cluster.camera.submissions, cluster.ledgers[SUMMIT]
    cluster.cut_links("summit-base")
    summit.clock_error_s = clock_error_s
    replace_disks(cluster, {process.name: None for process in cluster.list_site_processes("summit")})
    files = [
        replace(file, name=name_prefix + file.name, digest=file.digest[::-1])
        for file in confirmed.files.values()
    ]
    rival = Submission(confirmed.key, {file.name: file for file in files})
    for _ in range(15):
        cluster.camera.submit_once(rival)
        cluster.scheduler.advance_clock(1.0)
    assert summit.machine.manifests.list_manifests(rival.key)
    cluster.cut_links()
    cluster.scheduler.advance_clock(15.0)

    image_id, batches = seal_image(cluster).object_id, cluster.ledgers[BASE].batches
    cluster.wait_until(lambda: batches.find_sequence(image_id), "the batch")
    tasks = batches.get_batch(batches.find_sequence(image_id)).manifest.list_tasks()
    assert {task.reference for task in tasks} == set(confirmed.files.values())
    for ledger in cluster.ledgers.values():
        named = ledger.machine.references.find_named_reference(FIRST_ID)
        assert {entry.file for entry in named.entries} == set(confirmed.files.values())
    cluster.camera.submit_once(confirmed)
    assert confirmed.is_finished
    entries = summit.machine.contents.get_contents(rival.key).entries
    assert {name: entry.file for name, entry in entries.items()} == confirmed.files
    cluster.camera._start_uploads = check_stored_digests
    with pytest.raises(ConflictError):
        cluster.camera.submit_once(rival)
