"""An equal sidecar is no evidence that two exposures are one. All times are virtual."""

import pytest

from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.simulation.test_sealing import FILE_SIZES, create_rival, get_status, list_files, upload_once

NAMES, SIDECAR_NAME = sorted(FILE_SIZES), "camera.json"


def create_exposures(ledger_counts=None):
    cluster = RecordingCluster(Scope.SYSTEM, ledger_counts=ledger_counts, seal_timeout_s=5.0)
    cluster.camera.submit_until_finished(cluster.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES))
    cluster.wait_for_convergence()
    winner = cluster.camera.create_submission(file_sizes=FILE_SIZES | {SIDECAR_NAME: 100})
    rival = create_rival(winner)
    rival.files[SIDECAR_NAME] = winner.files[SIDECAR_NAME]
    return cluster, winner, rival


def submit_files(cluster, submission, names, camera_id, *, absent=(), stalled=(), **fields):
    """Declare the files `absent` without a fingerprint, as the watcher does."""
    files = [
        DeclaredFile(name, is_image=name != SIDECAR_NAME, fingerprint=submission.files[name].digest)
        for name in names
    ] + [DeclaredFile(name) for name in absent]
    exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time())
    submission.declaration = Declaration(
        submission.key, exposure, files, camera_id=camera_id, is_single_host=True, **fields
    )
    upload_once(cluster, submission, stalled=[*absent, *stalled])
    cluster.scheduler.advance_clock(10.0)


def wait_for_batch(cluster, submission):
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the batch")


def empty_isolated_summit(cluster):
    cluster.cut_links("summit-base", "public-internet")
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.scheduler.advance_clock(25.0)


def restore_links(cluster):
    cluster.cut_links()
    cluster.scheduler.advance_clock(120.0)


def assert_unmixed(cluster, winner):
    status = get_status(cluster, winner, MAIN)
    assert list_files(*status.manifests) == sorted(winner.files[name] for name in (*NAMES[:2], SIDECAR_NAME))
    assert status.supplement_ids == []


@pytest.mark.parametrize("adds_files", [False, True], ids=["superset", "adds_files"])
def test_equal_late_sidecar_does_not_join_a_rival(adds_files):
    cluster, winner, rival = create_exposures()

    def submit_exposure(submission, camera_id, further_names):
        names = NAMES[:2]
        submit_files(cluster, submission, names, camera_id)
        for name in further_names:
            names = [name] if adds_files else [*names, name]
            submission_id = submission.submission_id if adds_files else None
            submit_files(
                cluster, submission, names, camera_id, adds_files=adds_files, submission_id=submission_id
            )

    submit_exposure(winner, "first", [SIDECAR_NAME])
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    submit_exposure(rival, "second", [SIDECAR_NAME, NAMES[2]])
    restore_links(cluster)
    assert_unmixed(cluster, winner)
    assert NAMES[2] in get_status(cluster, winner, MAIN).rival_files


@pytest.mark.parametrize("has_fingerprints", [True, False])
def test_rival_with_an_equal_sidecar_is_refused(has_fingerprints):
    cluster, winner, rival = create_exposures()
    submit_files(cluster, winner, [*NAMES[:2], SIDECAR_NAME], "first", absent=NAMES[2:])
    names, absent = (NAMES[2:], []) if has_fingerprints else ([], NAMES[2:])
    with pytest.raises(ConflictError, match="another camera or exposure"):
        submit_files(cluster, rival, [*names, SIDECAR_NAME], "second", absent=absent)


@pytest.mark.parametrize("is_sidecar_alone", [False, True])
def test_rival_at_an_emptied_summit_supplies_no_missing_file(is_sidecar_alone):
    cluster, winner, rival = create_exposures()
    stalled = [SIDECAR_NAME] if is_sidecar_alone else []
    submit_files(cluster, winner, [*NAMES[:2], SIDECAR_NAME], "first", absent=NAMES[2:], stalled=stalled)
    wait_for_batch(cluster, winner)
    if is_sidecar_alone:
        empty_isolated_summit(cluster)
        submit_files(cluster, winner, [SIDECAR_NAME], "first")
        restore_links(cluster)
    empty_isolated_summit(cluster)
    submit_files(cluster, rival, [*NAMES[2:], SIDECAR_NAME], "second", stalled=stalled)
    restore_links(cluster)
    assert_unmixed(cluster, winner)


def test_rival_cannot_fill_the_placeholders_beside_an_equal_sidecar():
    cluster, winner, rival = create_exposures()
    names = [*NAMES[:2], SIDECAR_NAME]
    submit_files(cluster, winner, names, "first", absent=NAMES[2:], stalled=[SIDECAR_NAME])
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    for names in ([SIDECAR_NAME], [SIDECAR_NAME, *NAMES[2:]]):
        submit_files(cluster, rival, names, "second", file_count=3, submission_id=b"second")
    restore_links(cluster)
    status = get_status(cluster, winner, MAIN)
    assert list_files(*status.manifests) == [winner.files[name] for name in NAMES[:2]]
    assert (status.rival_files, status.supplement_ids) == (NAMES[2:], [])


@pytest.mark.parametrize("late_names", [[SIDECAR_NAME], [NAMES[0], NAMES[2], SIDECAR_NAME]])
def test_another_host_delivers_files_that_equal_fingerprints_identify(late_names):
    cluster, winner, _ = create_exposures()
    names = [*NAMES[:2], SIDECAR_NAME]
    submit_files(cluster, winner, names, "first", absent=NAMES[2:], stalled=[SIDECAR_NAME])
    submit_files(cluster, winner, late_names, "second")
    cluster.scheduler.advance_clock(60.0)
    expected = {winner.files[name] for name in (*names, *late_names)}
    assert set(list_files(*get_status(cluster, winner, MAIN).manifests)) == expected
