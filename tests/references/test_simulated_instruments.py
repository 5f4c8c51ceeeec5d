"""The reference, pipeline and detectors of each instrument, in the simulator."""

import pytest

from polaris_relay.config.cluster import InstrumentConfig
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.testbed.simulation.cluster import BASE, SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_pipelines import activate_pipeline, install_pipelines, wait_for_batch
from tests.references.test_simulated_references import FIRST_ID, OFFLINE_LINKS, copy_site_disks, replace_disks
from tests.references.test_simulated_retirement import retire_reference


def submit_object(cluster, kind, instrument):
    submission = cluster.camera.create_submission(kind, instrument=instrument)
    cluster.camera.submit_until_finished(submission)
    return submission


def add_reference(cluster, instrument):
    reference = submit_object(cluster, ObjectKind.REFERENCE, instrument)
    cluster.wait_until(lambda: reference.is_finished, "the distribution")
    return reference.key.object_id


def publish_image(cluster, instrument):
    return wait_for_batch(cluster, submit_object(cluster, ObjectKind.IMAGE, instrument).key)


def list_reference_ids(cluster, *instruments):
    return [publish_image(cluster, instrument).manifest.reference_id for instrument in instruments]


def list_warnings(batch):
    return {problem.reason for result in batch.decode_batch().results for problem in result.problems}


def test_reference_replaces_only_that_of_its_instrument():
    cluster = RecordingCluster(Scope.SYSTEM)
    north_id, south_id = add_reference(cluster, "north"), add_reference(cluster, "south")
    assert list_reference_ids(cluster, "north", "south", "east", None) == [
        north_id,
        south_id,
        *[FIRST_ID] * 2,
    ]
    new_south_id, shared_id = add_reference(cluster, "south"), add_reference(cluster, None)
    assert list_reference_ids(cluster, "north", "south", "east") == [north_id, new_south_id, shared_id]
    retire_reference(cluster, north_id)
    cluster.advance_past_failover()
    assert list_reference_ids(cluster, "north", "south") == [shared_id, new_south_id]
    cluster.wait_for_convergence()


def test_image_without_an_instrument_says_when_the_choice_is_in_doubt():
    cluster = RecordingCluster(Scope.SYSTEM)
    north_id = add_reference(cluster, "north")
    batch = publish_image(cluster, None)
    assert batch.manifest.reference_id == FIRST_ID
    assert list_warnings(batch) == {
        f"the image states no instrument, and the newer reference {north_id} is for north"
    }
    retire_reference(cluster, FIRST_ID)
    cluster.advance_past_failover()
    batch = publish_image(cluster, None)
    assert (batch.manifest.reference_id, list_warnings(batch)) == (north_id, set())
    assert publish_image(cluster, "south").decode_batch().empty_reason == "no matching reference"
    add_reference(cluster, "south")
    assert publish_image(cluster, None).decode_batch().empty_reason == (
        "no matching reference: the image states no instrument, and north and south each have one"
    )


@pytest.mark.parametrize("remaining_cuts", [(), OFFLINE_LINKS])
def test_rolled_back_summit_does_not_give_an_instrument_the_shared_reference(remaining_cuts):
    cluster = RecordingCluster(Scope.SYSTEM)
    snapshots = copy_site_disks(cluster, "summit")
    north_id = add_reference(cluster, "north")
    add_reference(cluster, "south")
    cluster.cut_links("summit-base", *OFFLINE_LINKS)
    replace_disks(cluster, snapshots)
    key, manifests = (
        submit_object(cluster, ObjectKind.IMAGE, "north").key,
        cluster.ledgers[SUMMIT].machine.manifests,
    )
    cluster.wait_until(lambda: manifests.list_manifests(key), "the manifest")
    assert manifests.list_manifests(key)[0].reference_id == FIRST_ID
    cluster.cut_links(*remaining_cuts)
    cluster.advance_past_failover()
    cluster.cut_links()
    assert wait_for_batch(cluster, key).manifest.reference_id == north_id


def test_first_own_reference_waits_for_the_primary_site_like_a_replacement():
    cluster = RecordingCluster(Scope.SYSTEM, has_bypass=True)
    cluster.cut_links("summit-main", *OFFLINE_LINKS)
    reference = submit_object(cluster, ObjectKind.REFERENCE, "north")
    cluster.scheduler.advance_clock(30)
    assert cluster.ledgers[BASE].machine.manifests.list_manifests(reference.key)
    assert not reference.is_finished
    cluster.cut_links()
    cluster.wait_until(lambda: reference.is_finished, "the distribution")


def test_instrument_keeps_its_pipeline_after_an_activation():
    cluster = RecordingCluster(Scope.SYSTEM, instruments={"north": InstrumentConfig(pipeline_id="north-1")})
    install_pipelines(cluster, "builtin-1", "north-1", "survey-2")
    for expected_id in ("builtin-1", "survey-2"):
        batches = [publish_image(cluster, instrument) for instrument in ("north", "south")]
        assert [batch.manifest.pipeline_id for batch in batches] == ["north-1", expected_id]
        activate_pipeline(cluster, "survey-2")


def test_ignored_detector_is_stored_and_has_no_result():
    names = sorted(RecordingCluster(Scope.SYSTEM).camera.create_submission().files)
    instruments = {"north": InstrumentConfig(ignored_detectors=(names[0],))}
    cluster = RecordingCluster(Scope.SYSTEM, instruments=instruments)
    for instrument, expected_names in (("north", names[1:]), ("south", names)):
        batch = publish_image(cluster, instrument)
        assert [result.detector for result in batch.decode_batch().results] == expected_names
        assert sorted(entry.file.name for entry in batch.manifest.entries) == names
