"""Two exposures with one image ID each receive a byte-identical sidecar late. All times are virtual."""

import pytest

from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.simulation.test_sealing import FILE_SIZES, create_rival, get_status, list_files, upload_once

NAMES, SIDECAR_NAME = sorted(FILE_SIZES), "camera.json"


def submit_files(cluster, submission, names, camera_id, *, adds_files=False, stalled=()):
    files = [
        DeclaredFile(name, is_image=name != SIDECAR_NAME, fingerprint=submission.files[name].digest)
        for name in names
    ]
    exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time())
    submission.declaration = Declaration(
        submission.key, exposure, files, camera_id=camera_id, is_single_host=True, adds_files=adds_files
    )
    upload_once(cluster, submission, stalled=stalled)
    cluster.scheduler.advance_clock(10.0)


@pytest.mark.parametrize("adds_files", [False, True], ids=["superset", "adds_files"])
def test_equal_late_sidecar_does_not_join_a_rival(adds_files):
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    cluster.camera.submit_until_finished(cluster.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES))
    cluster.wait_for_convergence()
    winner = cluster.camera.create_submission(file_sizes=FILE_SIZES | {SIDECAR_NAME: 100})
    rival = create_rival(winner)
    rival.files[SIDECAR_NAME] = winner.files[SIDECAR_NAME]

    def submit_exposure(submission, camera_id, further_names):
        names = NAMES[:2]
        submit_files(cluster, submission, names, camera_id)
        for name in further_names:
            names = [*names, name]
            submit_files(
                cluster, submission, [name] if adds_files else names, camera_id, adds_files=adds_files
            )

    submit_exposure(winner, "first", [SIDECAR_NAME])
    cluster.wait_until(lambda: winner.key.object_id in cluster.checker.published, "the batch")
    cluster.cut_links("summit-base", "public-internet")
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.scheduler.advance_clock(25.0)
    submit_exposure(rival, "second", [SIDECAR_NAME, NAMES[2]])
    cluster.cut_links()
    cluster.scheduler.advance_clock(120.0)
    status = get_status(cluster, winner, MAIN)
    assert list_files(*status.manifests) == sorted(winner.files[name] for name in (*NAMES[:2], SIDECAR_NAME))
    assert NAMES[2] in status.rival_files
    assert status.supplement_ids == []
