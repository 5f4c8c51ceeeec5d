"""A ledger's replies describe the files of the camera that asks. All times are virtual."""

import pytest
from msgspec.structs import replace

from polaris_relay.model.api import CopyState, DeclaredFile
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import ConflictError
from polaris_relay.protocol.custody_messages import InventoryUpdate
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.simulation.test_declarations import (
    NAMES,
    create_addition,
    create_host,
    create_subset,
    get_listed_summary,
)
from tests.simulation.test_rival_sidecar import SIDECAR_NAME, create_exposures, submit_files, wait_for_batch
from tests.simulation.test_sealing import (
    FILE_SIZES,
    abandon_files,
    create_cluster,
    create_rival,
    get_status,
    list_files,
    upload_once,
    wait_for_manifest,
    wait_until_saved,
)


def set_field(host, field):
    host.declaration = replace(host.declaration, exposure=replace(host.declaration.exposure, field=field))
    return host


@pytest.mark.parametrize("difference", ["fingerprints", "camera_id", "readout_time", "field"])
def test_coordinator_that_reuses_the_id_of_a_sealed_image_gets_a_conflict(difference):
    def create_coordinator(submission, camera_id="camera", offset_s=0, field="first"):
        files = [
            DeclaredFile(name, fingerprint=file.digest if difference == "fingerprints" else None)
            for name, file in submission.files.items()
        ]
        return set_field(create_host(cluster, submission, offset_s, files=files, camera_id=camera_id), field)

    cluster = create_cluster()
    first = create_coordinator(cluster.camera.create_submission(file_sizes=FILE_SIZES))
    wait_for_manifest(cluster, upload_once(cluster, first))
    options = {"camera_id": {"camera_id": "other"}, "readout_time": {"offset_s": 35}, "field": {"field": "x"}}
    with pytest.raises(ConflictError):
        upload_once(cluster, create_coordinator(create_rival(first), **options.get(difference, {})))
    wait_until_saved(cluster, upload_once(cluster, first))


def test_file_that_arrives_after_its_abandonment_is_not_saved_before_two_sites_have_it():
    cluster = RecordingCluster(Scope.SYSTEM)
    submission = upload_once(cluster, stalled=NAMES[2:])
    abandon_files(cluster, submission)
    wait_until_saved(cluster, submission)
    upload_once(cluster, submission, stalled=NAMES[3:])
    status = get_status(cluster, submission)
    assert (status.milestones, status.summary.saved) == ([], False)
    assert not get_listed_summary(cluster, submission).saved
    wait_until_saved(cluster, submission)
    assert submission.files[NAMES[2]] in list_files(*get_status(cluster, submission).manifests)


def test_added_file_stays_missing_until_it_is_abandoned():
    cluster = create_cluster(seal_timeout_s=20.0)
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    wait_until_saved(cluster, upload_once(cluster, create_subset(submission, NAMES[:3])))
    upload_once(cluster, create_addition(cluster, submission, NAMES[3:]), stalled=NAMES[3:])
    cluster.scheduler.advance_clock(60.0)
    for ledger in (SUMMIT, MAIN):
        status = get_status(cluster, submission, ledger)
        assert (status.milestones, status.missing_files) == ([], NAMES[3:])
    abandon_files(cluster, submission)
    wait_until_saved(cluster, submission)


@pytest.mark.parametrize("camera_id", ["first", "second"])
def test_retaken_exposure_has_its_own_readout_time_and_age(camera_id):
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_host(cluster, submission, 0, camera_id="first"), stalled=NAMES)
    cluster.scheduler.advance_clock(100.0)
    retaken = upload_once(cluster, create_host(cluster, submission, 0, camera_id=camera_id))
    for ledger in (SUMMIT, MAIN):
        manifest = wait_for_manifest(cluster, submission, ledger)
        assert manifest.exposure == retaken.declaration.exposure
        assert cluster.ledgers[ledger].machine.context.is_fresh(manifest, cluster.scheduler.now)


def test_later_exposure_of_the_same_coordinator_does_not_fill_a_partial_image():
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_host(cluster, submission, 0, camera_id="camera"), stalled=NAMES[3:])
    cluster.scheduler.advance_clock(100.0)
    with pytest.raises(ConflictError):
        upload_once(cluster, create_host(cluster, create_rival(submission), 0, camera_id="camera"))


@pytest.mark.parametrize("is_sealed", [False, True])
def test_equal_sidecar_does_not_pass_on_the_field_of_an_aborted_submission(is_sealed):
    cluster = create_cluster(seal_timeout_s=20.0)
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    files = [DeclaredFile(name, is_image=name != NAMES[0]) for name in NAMES]
    first, second = (
        set_field(create_host(cluster, submission, 0, files=files, camera_id=name, is_single_host=True), name)
        for name in ("first", "second")
    )
    upload_once(cluster, first, stalled=NAMES[1:])
    if is_sealed:
        wait_for_manifest(cluster, first)
        with pytest.raises(ConflictError):
            upload_once(cluster, second)
    else:
        assert wait_for_manifest(cluster, upload_once(cluster, second)).exposure.field == "second"


def test_single_file_of_a_partial_image_is_published_in_time():
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=NAMES[1:])
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the batch", 58)


@pytest.mark.parametrize("correction", [{"band": "r"}, {"is_calibration": True}])
def test_repeated_command_corrects_the_labels_of_an_unsealed_image(correction):
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=NAMES[2:])
    exposure = replace(submission.declaration.exposure, **correction)
    submission.declaration = replace(submission.declaration, exposure=exposure, camera_id="second")
    assert wait_for_manifest(cluster, upload_once(cluster, submission)).exposure == exposure


def test_batch_of_a_resubmitted_subset_names_the_other_detectors_of_its_reference():
    cluster, image, _ = create_exposures()
    upload_once(cluster, create_subset(image, NAMES[:1], is_first=False))
    wait_for_batch(cluster, image)
    cluster.scheduler.advance_clock(5.0)
    problems = get_status(cluster, image, MAIN).detector_problems
    statuses = {detector: [item.status for item in items] for detector, items in problems.items()}
    assert statuses == {name: [DetectorStatus.MISSING] for name in NAMES[1:]}


def test_empty_batch_says_that_no_science_file_arrived():
    cluster, image, _ = create_exposures()
    submit_files(cluster, image, [SIDECAR_NAME], "first", absent=NAMES)
    wait_for_batch(cluster, image)
    batches = cluster.ledgers[MAIN].machine.batches
    batch = batches.get_batch(batches.find_sequence(image.key.object_id)).decode_batch()
    assert batch.empty_reason == "no science file arrived before sealing"


def test_delayed_inventory_does_not_show_a_dead_site_as_holding_an_image():
    cluster = create_cluster()
    wait_until_saved(cluster, submission := upload_once(cluster))
    cluster.scheduler.advance_clock(5.0)
    delayed_updates = cluster.network.add_filter(InventoryUpdate, destination=MAIN)
    cluster.scheduler.advance_clock(1.0)
    for process in cluster.list_site_processes("summit"):
        process.crash_process()
    cluster.scheduler.advance_clock(10.0)
    cluster.network.release_filter(delayed_updates)
    cluster.scheduler.advance_clock(1.0)
    assert get_status(cluster, submission, MAIN).summary.copies["summit"] is CopyState.UNKNOWN


def test_retaken_exposure_that_wins_the_id_gets_no_conflict():
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    first = upload_once(cluster, create_host(cluster, submission, -15, camera_id="camera"), stalled=NAMES[1:])
    retaken = upload_once(cluster, create_host(cluster, create_rival(submission), 0, camera_id="camera"))
    assert list_files(wait_for_manifest(cluster, retaken)) == sorted(retaken.files.values())
    wait_until_saved(cluster, upload_once(cluster, retaken))
    for loser in (first, create_host(cluster, submission, 35, camera_id="camera")):
        with pytest.raises(ConflictError):
            upload_once(cluster, loser)


def test_aborted_exposure_does_not_fill_the_partial_image_of_its_retake():
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_host(cluster, submission, -15, camera_id="camera"), stalled=NAMES[1:])
    retaken = create_host(cluster, create_rival(submission), 0, camera_id="camera")
    upload_once(cluster, retaken, stalled=NAMES[:1])
    cluster.scheduler.advance_clock(70.0)
    assert list_files(*get_status(cluster, retaken).manifests) == [retaken.files[name] for name in NAMES[1:]]
