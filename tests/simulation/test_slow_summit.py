"""A slow summit is not a camera that has stopped (K401). All times are virtual."""

from polaris_relay.protocol.custody_messages import RelayReport
from polaris_relay.protocol.ingest_messages import UploadReport
from tests.simulation.test_sealing import (
    FILE_SIZES,
    RELAY,
    create_cluster,
    list_manifests,
    upload_once,
    wait_for_manifest,
)

BACKLOG_SIZES = {f"D{index}.fits": 1000 for index in range(80)}


def upload_behind_earlier_image(cluster):
    """Return an image that lacks one file, after an earlier one has taken 80 s for its upload."""
    earlier = cluster.camera.create_submission(file_sizes=BACKLOG_SIZES)
    names = list(BACKLOG_SIZES)
    upload_once(cluster, earlier, stalled=names)
    queued = upload_once(cluster, stalled=["D3.fits"])
    while names:
        names.pop()
        upload_once(cluster, earlier, stalled=names)
        cluster.scheduler.advance_clock(0.5)
    assert not wait_for_manifest(cluster, earlier).missing_files
    assert not list_manifests(cluster, queued)
    return queued


def test_image_that_is_queued_behind_an_earlier_one_is_sealed_whole():
    cluster = create_cluster()
    queued = upload_behind_earlier_image(cluster)
    cluster.scheduler.advance_clock(10.0)
    upload_once(cluster, queued)
    assert not wait_for_manifest(cluster, queued).missing_files


def test_camera_that_stops_in_a_queue_gets_a_partial_image_once_the_queue_is_empty():
    cluster = create_cluster()
    queued = upload_behind_earlier_image(cluster)
    assert wait_for_manifest(cluster, queued, timeout_s=55).missing_files == ("D3.fits",)


def test_image_is_not_sealed_while_a_relay_is_writing_its_last_file():
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=["D3.fits"])
    uploads = cluster.relays[RELAY].machine.slow_uploads
    write_id = uploads.start_write(submission.key, submission.declaration.exposure, cluster.scheduler.now)
    cluster.scheduler.advance_clock(70.0)
    uploads.finish_write(write_id, cluster.scheduler.now)
    upload_once(cluster, submission)
    assert not wait_for_manifest(cluster, submission).missing_files


def test_ledger_that_is_behind_with_the_reports_seals_no_complete_image_as_partial():
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=["D3.fits"])
    reports = cluster.network.add_filter(UploadReport, RelayReport)
    upload_once(cluster, submission)
    cluster.scheduler.advance_clock(70.0)
    cluster.network.release_filter(reports)
    assert len(wait_for_manifest(cluster, submission).entries) == len(FILE_SIZES)
