"""When the summit seals an image, and with which files. All times are virtual."""

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.ledger import status
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.model.api import Abandonment, Declaration, DeclaredFile, Milestone, VerifyRequest
from polaris_relay.model.errors import ConflictError, InvalidInputError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.protocol.custody_messages import ManifestDelivery, ProcessResults, Urgency
from polaris_relay.protocol.ingest_messages import SubmissionUpdate, UploadReport
from polaris_relay.testbed.simulation.camera import OBJECT_BYTES, Submission
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.generators import run_to_end
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster

RELAY = "summit-relay-0"
REPLICAS = [SUMMIT, "summit-ledger-1", "summit-ledger-2"]
SEAL_TIMEOUT_S = 5.0
FILE_SIZES = {f"D{index}.fits": 1000 for index in range(4)}


def create_cluster(ledger_count=1, **settings):
    options = SimulationOptions(
        Scope.SYSTEM, ledger_counts={"summit": ledger_count}, settings=Settings(**settings)
    )
    cluster = ScriptedCluster(options)
    cluster.scheduler.advance_clock(2 * cluster.config.settings.link_timeout_s)
    return cluster


def upload_once(cluster, submission=None, *, stalled=(), ledger=SUMMIT):
    """Declare an image, upload all files but `stalled`, and leave no client that would retry."""
    submission = submission or cluster.camera.create_submission(file_sizes=FILE_SIZES)
    submission.stalled_names = set(stalled)
    cluster.camera.submit_once(submission, cluster.ledgers[ledger])
    cluster.scheduler.advance_clock(0.5)
    return submission


def get_status(cluster, submission, ledger=SUMMIT):
    return status.get_object_status(cluster.ledgers[ledger].machine, submission.key, cluster.scheduler.now)


def list_manifests(cluster, submission, ledger=SUMMIT):
    return cluster.ledgers[ledger].machine.manifests.list_manifests(submission.key)


def wait_for_manifest(cluster, submission, ledger=SUMMIT, timeout_s=60.0):
    cluster.wait_until(lambda: list_manifests(cluster, submission, ledger), "the manifest", timeout_s)
    return list_manifests(cluster, submission, ledger)[0]


def wait_until_saved(cluster, submission, ledger=SUMMIT):
    core = cluster.ledgers[ledger].machine
    cluster.wait_until(lambda: status.has_reached(core, submission.key, Milestone.SAVED), "the saved state")


def abandon_files(cluster, submission, names=None, ledger=SUMMIT):
    submission_id = submission.submission_id or get_status(cluster, submission, ledger).submission_id
    abandonment = Abandonment(names, submission_id)
    cluster.ledgers[ledger].machine.ingest.abandon_files(submission.key, abandonment, cluster.scheduler.now)


def is_told_saved(cluster, submission, ledger=SUMMIT):
    """Return whether a wait with the last plan's submission ID ends, without another declaration."""
    return cluster.camera.has_reached(cluster.ledgers[ledger].machine, submission)


def list_files(*manifests):
    return sorted(entry.file for manifest in manifests for entry in manifest.entries)


def create_rival(submission):
    """Return another camera's submission with the same ID and file names, and other bytes."""
    files = {name: replace(file, digest=file.digest[::-1]) for name, file in submission.files.items()}
    return Submission(submission.key, files)


def test_image_is_sealed_although_every_report_of_an_upload_is_lost():
    cluster = create_cluster()
    reports = cluster.network.add_filter(UploadReport)
    submission = upload_once(cluster)
    assert reports.withheld
    cluster.network.filters.remove(reports)
    assert list_files(wait_for_manifest(cluster, submission, timeout_s=2)) == sorted(
        submission.files.values()
    )


def test_image_is_sealed_after_the_ledger_and_the_relay_restart_with_no_client_left():
    cluster = create_cluster()
    reports = cluster.network.add_filter(UploadReport)
    submission = upload_once(cluster)
    for process in cluster.list_site_processes("summit"):
        process.crash_process()
    cluster.network.filters.remove(reports)
    for process in cluster.list_site_processes("summit"):
        process.start_process()
    assert list_files(wait_for_manifest(cluster, submission)) == sorted(submission.files.values())


def test_emptied_ledger_seals_a_repeated_declaration_without_a_second_upload():
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=["D3.fits"])
    cluster.lose_disk(SUMMIT)
    cluster.scheduler.advance_clock(6.0)
    upload_once(cluster, submission, stalled=["D0.fits", "D1.fits", "D2.fits"])
    assert list_files(wait_for_manifest(cluster, submission)) == sorted(submission.files.values())


def test_stall_that_ends_before_the_deadline_yields_one_whole_manifest():
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=["D3.fits"])
    cluster.scheduler.advance_clock(45.0)
    assert get_status(cluster, submission).missing_files == ["D3.fits"]
    upload_once(cluster, submission)
    wait_until_saved(cluster, submission)
    (manifest,) = list_manifests(cluster, submission)
    assert manifest.missing_files == ()


def test_most_files_are_published_in_time_and_the_image_is_saved_only_with_the_rest():
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=["D1.fits"])
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the batch", 58)
    cluster.scheduler.advance_clock(5.0)
    for ledger in (SUMMIT, MAIN):
        core, actual = cluster.ledgers[ledger].machine, get_status(cluster, submission, ledger)
        assert (actual.milestones, actual.missing_files) == ([], ["D1.fits"])
        assert (actual.summary.partial, actual.summary.saved) == (True, False)
        assert status.list_objects(core, ObjectKind.IMAGE, None, None, 10) == [actual.summary]
        (problem,) = run_to_end(status.list_partial_images(core, VerifyRequest()), min_yield_count=1)
        assert (problem.problem, problem.file_names) == ("partial", ["D1.fits"])
        assert status.get_site_status(core, 0.0).partial_count == 1

    cluster.scheduler.advance_clock(2 * cluster.config.settings.seal_timeout_s)
    cluster.camera.restart_client()
    upload_once(cluster, submission)
    wait_until_saved(cluster, submission)
    (late_entry,) = get_status(cluster, submission).manifests[1].entries
    assert (late_entry.detector, late_entry.reference.name) == ("D1.fits", "D1.fits")
    assert not get_status(cluster, submission).summary.partial
    assert status.get_site_status(cluster.ledgers[SUMMIT].machine, cluster.scheduler.now).partial_count == 0


@pytest.mark.parametrize("missing_names", [("D3.fits",), ("D2.fits", "D3.fits")])
def test_image_that_is_declared_late_waits_50_s_for_a_file_and_is_listed_meanwhile(missing_names):
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time() - 3600)
    submission.declaration = Declaration(submission.key, exposure, list(map(DeclaredFile, FILE_SIZES)))
    upload_once(cluster, submission, stalled=missing_names)
    cluster.scheduler.advance_clock(48.0)
    assert not list_manifests(cluster, submission)
    (summary,) = status.list_objects(cluster.ledgers[SUMMIT].machine, ObjectKind.IMAGE, None, None, 10)
    assert (summary.partial, summary.missing_file_count) == (True, len(missing_names))
    assert wait_for_manifest(cluster, submission, timeout_s=4).missing_files == missing_names


@pytest.mark.parametrize("delay_s", [0.0, 70.0, 200.0], ids=["unsealed", "sealed", "closed"])
def test_image_is_saved_without_abandoned_files(delay_s):
    cluster = create_cluster(seal_timeout_s=100.0)
    submission = upload_once(cluster, stalled=["D3.fits"])
    cluster.scheduler.advance_clock(delay_s)
    with pytest.raises(InvalidInputError, match="does not declare the file 'other'"):
        abandon_files(cluster, submission, ["other"])
    abandon_files(cluster, submission)
    cluster.scheduler.advance_clock(10.0)
    actual = get_status(cluster, submission, MAIN)
    assert (actual.missing_files, actual.abandoned_files) == ([], ["D3.fits"])
    assert (actual.summary.partial, actual.summary.saved) == (True, True)

    upload_once(cluster, submission)
    wait_until_saved(cluster, submission)
    assert list_files(*list_manifests(cluster, submission)) == sorted(submission.files.values())


def test_calibration_frame_is_pushed_behind_science_images():
    cluster = create_cluster()
    ingest, urgencies = cluster.ledgers[SUMMIT].machine.ingest, []
    for is_calibration in (False, True):
        exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time(), is_calibration=is_calibration)
        key = ObjectKey(ObjectKind.IMAGE, f"frame-{is_calibration}")
        plan = ingest.declare_object(
            Declaration(key, exposure, [DeclaredFile("D0.fits")]), cluster.scheduler.now
        )
        urgencies.append(decode_ticket(plan.uploads[0].ticket).urgency)
    assert urgencies == [Urgency.FRESH, Urgency.BACKLOG]


def test_restarted_client_uploads_only_the_rest():
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=["D3.fits"])
    cluster.camera.restart_client()
    upload_once(cluster, submission, stalled=["D0.fits", "D1.fits", "D2.fits"])
    assert list_files(wait_for_manifest(cluster, submission, timeout_s=1)) == sorted(
        submission.files.values()
    )


@pytest.mark.parametrize("is_winner_late", [False, True])
@pytest.mark.parametrize("has_fingerprints", [False, True])
def test_files_of_two_cameras_never_complete_each_other(is_winner_late, has_fingerprints):
    cluster = create_cluster()
    winner = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    loser = create_rival(winner)
    for submission in (loser, winner):
        submission.has_fingerprints = has_fingerprints
        upload_once(cluster, submission, stalled=FILE_SIZES)
    upload_once(cluster, winner, stalled=["D3.fits"])
    upload_once(cluster, loser, stalled=["D0.fits", "D1.fits", "D2.fits"])
    cluster.scheduler.advance_clock(70.0 if is_winner_late else 5.0)
    assert get_status(cluster, winner).missing_files == ["D3.fits"]
    upload_once(cluster, winner)
    wait_until_saved(cluster, winner)
    assert list_files(*list_manifests(cluster, winner)) == sorted(winner.files.values())
    with pytest.raises(ConflictError, match="with other bytes"):
        upload_once(cluster, loser)


@pytest.mark.parametrize("has_fingerprints", [False, True])
def test_camera_with_several_hosts_does_not_continue_the_upload_of_another(has_fingerprints):
    cluster = create_cluster()
    winner = upload_once(cluster, stalled=["D3.fits"])
    loser = create_rival(winner)
    loser.is_single_host, loser.has_fingerprints = False, has_fingerprints
    upload_once(cluster, loser, stalled=["D0.fits", "D1.fits", "D2.fits"])
    assert wait_for_manifest(cluster, winner).missing_files == ("D3.fits",)
    with pytest.raises(ConflictError, match="of another camera"):
        upload_once(cluster, loser)


@pytest.mark.parametrize(
    ("node_name", "fault", "repair"),
    [
        (SUMMIT, "pause_process", "resume_process"),
        (RELAY, "pause_process", "resume_process"),
        (RELAY, "crash_process", "start_process"),
    ],
)
def test_node_fault_longer_than_the_seal_timeout_drops_no_file(node_name, fault, repair):
    cluster = create_cluster(seal_timeout_s=SEAL_TIMEOUT_S)
    submission = upload_once(cluster, stalled=["D1.fits"])
    getattr(cluster.processes[node_name], fault)()
    submission.stalled_names.clear()
    cluster.camera.submit_until_finished(submission)
    cluster.scheduler.advance_clock(2 * SEAL_TIMEOUT_S)
    getattr(cluster.processes[node_name], repair)()
    assert wait_for_manifest(cluster, submission).missing_files == ()


def test_full_summit_waits_for_an_eviction_and_drops_no_file():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=SEAL_TIMEOUT_S)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.publish_image([BASE_GATEWAY])
    cluster.relays[RELAY].disk.capacity_bytes = 3 * OBJECT_BYTES - 1
    submission = upload_once(cluster, cluster.camera.create_submission(), stalled=["D1.fits"])
    submission.stalled_names.clear()
    cluster.camera.submit_until_finished(submission)
    cluster.scheduler.advance_clock(2 * SEAL_TIMEOUT_S)
    cluster.cut_links()
    assert wait_for_manifest(cluster, submission).missing_files == ()


@pytest.mark.parametrize("declaring_ledger", REPLICAS)
def test_three_replicas_seal_one_manifest(declaring_ledger):
    cluster = create_cluster(3)
    submission = upload_once(cluster, ledger=declaring_ledger)
    cluster.scheduler.advance_clock(5.0)
    assert [len(list_manifests(cluster, submission, ledger)) for ledger in REPLICAS] == [1, 1, 1]


@pytest.mark.parametrize("fault", ["crash_process", "pause_process"])
def test_sibling_seals_when_the_declaring_replica_fails_and_no_client_is_left(fault):
    cluster = create_cluster(3)
    reports = cluster.network.add_filter(UploadReport, destination=SUMMIT)
    submission = upload_once(cluster)
    getattr(cluster.ledgers[SUMMIT], fault)()
    cluster.network.release_filter(reports)
    manifest = wait_for_manifest(cluster, submission, REPLICAS[1], timeout_s=1.0)
    assert list_files(manifest) == sorted(submission.files.values())
    cluster.scheduler.advance_clock(5.0)
    cluster.ledgers[SUMMIT].resume_process()
    cluster.ledgers[SUMMIT].start_process()
    cluster.scheduler.advance_clock(5.0)
    assert [list_manifests(cluster, submission, ledger) for ledger in REPLICAS] == [[manifest]] * 3


def test_replicas_that_seal_different_cameras_agree_on_the_one_that_has_the_batch():
    cluster = create_cluster(3)
    filters = [cluster.network.add_filter(kind) for kind in (SubmissionUpdate, ManifestDelivery)]
    first = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    second = create_rival(first)
    for submission, ledger in zip((first, second), REPLICAS, strict=False):
        cluster.camera.submit_once(submission, cluster.ledgers[ledger])
    cluster.scheduler.advance_clock(1.0)
    for message_filter in filters:
        cluster.network.release_filter(message_filter)
    cluster.wait_for_commit()
    cluster.scheduler.advance_clock(5.0)
    for ledger in (*REPLICAS, MAIN):
        assert len(list_manifests(cluster, first, ledger)) == 2
        (manifest,) = get_status(cluster, first, ledger).manifests
        assert manifest.sequence == cluster.checker.published[first.key.object_id].sequence


def test_replica_that_was_down_pins_the_activated_pipeline(monkeypatch):
    cluster = create_cluster(3)
    monkeypatch.setattr(
        PipelineSelector, "activate_pipeline", lambda selector, name: selector.merge_activation((1.0, name))
    )
    cluster.ledgers[REPLICAS[2]].crash_process()
    cluster.scheduler.advance_clock(3.0)
    activations = cluster.ledgers[SUMMIT].machine.ingest.activations
    activations.activate_pipeline("next")
    assert not activations.is_replicated
    cluster.wait_until(lambda: activations.is_replicated, "the replication of the activation")
    cluster.ledgers[SUMMIT].crash_process()
    cluster.ledgers[REPLICAS[2]].start_process()
    cluster.scheduler.advance_clock(5.0)
    submission = upload_once(cluster, ledger=REPLICAS[2])
    assert wait_for_manifest(cluster, submission, REPLICAS[2]).pipeline_id == "next"


def test_listing_counts_no_copy_of_an_unreachable_site_as_saved():
    cluster = RecordingCluster(Scope.SYSTEM)
    submission = upload_once(cluster)
    wait_until_saved(cluster, submission)
    cluster.cut_links(*cluster.config.links)
    cluster.scheduler.advance_clock(10.0)
    (summary,) = status.list_objects(cluster.ledgers[SUMMIT].machine, ObjectKind.IMAGE, None, None, 10)
    assert not summary.saved and summary == get_status(cluster, submission).summary


def test_partial_images_that_their_client_declares_again_do_not_block_a_new_image(monkeypatch):
    monkeypatch.setattr("polaris_relay.ledger.ingest.declarations.MAX_OPEN_OBJECTS", 3)
    cluster = create_cluster()
    partial_submissions = [upload_once(cluster, stalled=["D3.fits"]) for _ in range(3)]
    for submission in partial_submissions:
        wait_for_manifest(cluster, submission)
    wait_until_saved(cluster, upload_once(cluster))
    for submission in partial_submissions:
        wait_until_saved(cluster, upload_once(cluster, submission))


def test_neither_of_two_sealed_cameras_is_refused_before_the_batch_decides():
    cluster = create_cluster(ledger_count=3)
    first = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    rivals = {REPLICAS[0]: first, REPLICAS[1]: create_rival(first)}
    cluster.network.filters = [MessageFilter((SubmissionUpdate, ManifestDelivery, ProcessResults))]
    for ledger, submission in rivals.items():
        cluster.camera.submit_once(submission, cluster.ledgers[ledger])
    for ledger, submission in rivals.items():
        wait_for_manifest(cluster, submission, ledger)
    cluster.network.filters = [MessageFilter((ProcessResults,))]
    cluster.wait_until(
        lambda: all(len(list_manifests(cluster, first, name)) == 2 for name in rivals), "rivals"
    )

    for ledger, submission in rivals.items():
        ingest = cluster.ledgers[ledger].machine.ingest
        plan = ingest.declare_object(submission.declaration, cluster.scheduler.now)
        expected = [(file, False) for file in submission.files.values()]
        assert [(upload.stored, upload.is_needed) for upload in plan.uploads] == expected
        assert not is_told_saved(cluster, submission, ledger)

    cluster.network.filters.clear()
    wait_until_saved(cluster, first)
    winning_files = list_files(*get_status(cluster, first).manifests)
    (winner,) = (item for item in rivals.values() if sorted(item.files.values()) == winning_files)
    plan = cluster.ledgers[SUMMIT].machine.ingest.declare_object(winner.declaration, cluster.scheduler.now)
    assert sorted(upload.stored for upload in plan.uploads) == winning_files


def test_plan_lists_a_full_relay_last():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 2))
    disk = cluster.relays[RELAY].disk
    disk.capacity_bytes = sum(file.size for file in disk.blocks)
    cluster.scheduler.advance_clock(2 * cluster.config.settings.link_timeout_s)
    exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time())
    declaration = Declaration(
        ObjectKey(ObjectKind.IMAGE, "image"), exposure, list(map(DeclaredFile, FILE_SIZES))
    )
    plan = cluster.ledgers[SUMMIT].machine.ingest.declare_object(declaration, cluster.scheduler.now)
    assert {tuple(upload.relays) for upload in plan.uploads} == {("summit-relay-1", RELAY)}
