"""Every wait and abandonment names its submission, and concerns no other exposure. All times are virtual."""

from unittest import mock

import pytest
from msgspec.structs import replace

from polaris_relay.ledger.ingest.space_grants import REQUEST_TIMEOUT_S
from polaris_relay.ledger.ingest.waits import Session
from polaris_relay.model.api import Abandonment, DeclaredFile
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError, StorageFullError
from polaris_relay.model.submissions import Wait, WaitState
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.simulation.test_declarations import NAMES, create_host, create_subset, declare_again
from tests.simulation.test_rival_sidecar import create_exposures, empty_isolated_summit, wait_for_batch
from tests.simulation.test_sealing import (
    FILE_SIZES,
    RELAY,
    REPLICAS,
    abandon_files,
    create_cluster,
    create_rival,
    get_status,
    is_told_saved,
    list_files,
    upload_once,
    wait_for_manifest,
    wait_until_saved,
)


def create_cameras(cluster, **loser_fields):
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    winner = create_host(cluster, submission, 0, camera_id="winner")
    return winner, create_host(cluster, create_rival(submission), 0, camera_id="loser", **loser_fields)


def examine_wait(cluster, submission, names=(), ledger=SUMMIT):
    files = tuple((name, submission.files[name].digest) for name in names)
    wait = Wait(submission.key, submission.submission_id, files=files)
    return cluster.ledgers[ledger].machine.ingest.waits.examine_wait(wait, cluster.scheduler.now)


def replace_summit(cluster):
    empty_isolated_summit(cluster)
    cluster.cut_links()
    cluster.scheduler.advance_clock(15.0)


@pytest.mark.parametrize("is_single_host", [False, True])
@pytest.mark.parametrize("uploaded_count", [0, 1])
def test_loser_is_not_told_saved_after_the_loss_of_every_disk(uploaded_count, is_single_host):
    cluster = RecordingCluster(Scope.SYSTEM)
    winner, loser = create_cameras(cluster, is_single_host=is_single_host)
    upload_once(cluster, loser, stalled=NAMES[uploaded_count:])
    wait_for_batch(cluster, upload_once(cluster, winner))
    replace_summit(cluster)
    cluster.wait_until(lambda: is_told_saved(cluster, winner), "the winner's milestone")
    assert examine_wait(cluster, loser).state is WaitState.DECLARE_AGAIN
    with pytest.raises(NotFoundError, match="declare it again"):
        abandon_files(cluster, loser)
    with pytest.raises(ConflictError):
        upload_once(cluster, loser)


@pytest.mark.parametrize("isolated_index", [0, 2], ids=["winner's ledger", "loser's ledger"])
def test_loser_that_only_an_unreachable_ledger_knows_is_not_told_saved(isolated_index):
    cluster = create_cluster(3)
    winner, loser = create_cameras(cluster)
    for sibling in set(REPLICAS) - {REPLICAS[isolated_index]}:
        cluster.network.add_filter(source=REPLICAS[isolated_index], destination=sibling)
        cluster.network.add_filter(source=sibling, destination=REPLICAS[isolated_index])
    upload_once(cluster, loser, stalled=NAMES[1:], ledger=REPLICAS[2])
    wait_until_saved(cluster, upload_once(cluster, winner))
    cluster.scheduler.advance_clock(2.0)
    assert is_told_saved(cluster, winner)
    assert all(examine_wait(cluster, loser, (), name).state is not WaitState.REACHED for name in REPLICAS)


def test_abandonment_applies_only_to_the_submission_that_it_names():
    cluster = create_cluster()
    larger, smaller = create_cameras(cluster)
    upload_once(cluster, smaller, stalled=NAMES[1:])
    upload_once(cluster, larger, stalled=NAMES[2:])
    ingest = cluster.ledgers[SUMMIT].machine.ingest
    with pytest.raises(InvalidInputError, match="must name its submission"):
        ingest.abandon_files(larger.key, Abandonment(), cluster.scheduler.now)
    abandon_files(cluster, smaller)
    cluster.scheduler.advance_clock(5.0)
    assert get_status(cluster, larger).missing_files == NAMES[2:]
    abandon_files(cluster, larger)
    wait_until_saved(cluster, larger)
    assert examine_wait(cluster, larger).files == [(name, larger.files[name].digest) for name in NAMES[:2]]
    assert examine_wait(cluster, smaller).state is WaitState.DECLARE_AGAIN


def test_partial_retake_at_an_emptied_summit_stays_apart_and_is_not_told_saved():
    cluster, first, retaken = create_exposures()
    first = upload_once(cluster, create_host(cluster, first, 0, camera_id="camera"), stalled=NAMES[2:])
    wait_for_batch(cluster, first)
    empty_isolated_summit(cluster)
    retaken = upload_once(cluster, create_host(cluster, retaken, 0, camera_id="camera"), stalled=NAMES[:2])
    wait_for_manifest(cluster, retaken)
    cluster.cut_links()
    cluster.scheduler.advance_clock(20.0)
    assert get_status(cluster, first).missing_files == NAMES[2:]
    abandon_files(cluster, first)
    wait_until_saved(cluster, first)
    assert examine_wait(cluster, retaken).state is WaitState.DECLARE_AGAIN


@pytest.mark.parametrize("is_subset", [True, False], ids=["resubmitted subset", "other exposure"])
def test_wait_for_an_exposure_that_an_emptied_summit_has_forgotten_is_refused(is_subset):
    """K8."""
    cluster = RecordingCluster(Scope.SYSTEM)
    first, other = create_cameras(cluster)
    cluster.cut_links("summit-base", "public-internet")
    upload_once(cluster, first, stalled=NAMES[1:])
    replace_summit(cluster)
    upload_once(cluster, create_subset(first, NAMES[1:], is_first=False) if is_subset else other)
    wait_until_saved(cluster, first)
    assert examine_wait(cluster, first).state is WaitState.DECLARE_AGAIN


def test_file_that_arrived_after_its_abandonment_and_was_lost_is_not_listed_as_saved():
    """K371."""
    cluster = RecordingCluster(Scope.SYSTEM)
    submission = upload_once(cluster, stalled=NAMES[3:])
    abandon_files(cluster, submission)
    wait_until_saved(cluster, submission)
    cluster.cut_links("summit-base", "public-internet")
    upload_once(cluster, submission)
    replace_summit(cluster)
    wait_until_saved(cluster, submission)
    assert [name for name, _ in examine_wait(cluster, submission).files] == NAMES[:3]
    assert examine_wait(cluster, submission, NAMES[3:]).state is WaitState.DECLARE_AGAIN


@pytest.mark.parametrize("offset_s", [0.001, 15.0])
def test_retake_under_an_explicit_camera_id_mixes_no_files(offset_s):
    """K193."""
    cluster = create_cluster()
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    first = create_host(cluster, image, -offset_s, camera_id="camera")
    retake = create_host(cluster, create_rival(image), 0, camera_id="camera")
    upload_once(cluster, first, stalled=NAMES[3:])
    subset = replace(retake.declaration, files=retake.declaration.files[3:])
    with pytest.raises(ConflictError):
        cluster.ledgers[SUMMIT].machine.ingest.declare_object(subset, cluster.scheduler.now)
    upload_once(cluster, retake, stalled=NAMES[:3])
    assert get_status(cluster, image).missing_files == NAMES[3:]
    wait_until_saved(cluster, upload_once(cluster, first))
    assert list_files(*get_status(cluster, image).manifests) == sorted(image.files.values())
    assert examine_wait(cluster, retake).state is WaitState.DECLARE_AGAIN


@pytest.mark.parametrize("has_fingerprints", [False, True])
def test_command_without_a_readout_time_keeps_that_of_the_declaration(has_fingerprints):
    """K385."""
    cluster = create_cluster()
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    image.has_fingerprints, image.is_single_host = has_fingerprints, False
    upload_once(cluster, image, stalled=NAMES)
    cluster.scheduler.advance_clock(102.0)
    command = create_subset(image, NAMES)
    command.declaration = replace(cluster.camera._prepare_declaration(command), is_readout_time_default=True)
    manifest = wait_for_manifest(cluster, upload_once(cluster, command), MAIN)
    assert manifest.exposure == image.declaration.exposure
    assert not cluster.ledgers[MAIN].machine.context.is_fresh(manifest, cluster.scheduler.now)


def test_waiting_images_are_examined_only_when_their_receipts_change():
    """K377."""
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links("summit-base", "public-internet")
    images = [upload_once(cluster) for _ in range(8)]
    cluster.scheduler.advance_clock(10.0)
    waits, updates = cluster.ledgers[SUMMIT].machine.ingest.waits, []
    session = Session(updates.extend)
    for index, image in enumerate(images):
        waits.add_wait(session, index, Wait(image.key, image.submission_id))
    cluster.scheduler.advance_clock(1.0)
    with mock.patch.object(waits, "_compute_progress", side_effect=AssertionError):
        cluster.scheduler.advance_clock(20.0)
    assert not updates
    cluster.cut_links()
    for image in images:
        wait_until_saved(cluster, image)
    cluster.scheduler.advance_clock(0.5)
    assert [update.state for _, _, update in updates] == [WaitState.REACHED] * len(images)


def test_waiting_client_learns_that_a_relay_has_lost_its_file():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links("summit-base", "public-internet")
    wait_for_manifest(cluster, image := upload_once(cluster))
    cluster.scheduler.advance_clock(10.0)
    waits = cluster.ledgers[SUMMIT].machine.ingest.waits
    wait = Wait(image.key, image.submission_id, files=((NAMES[0], image.files[NAMES[0]].digest),))
    updates = []
    waits.add_wait(Session(updates.extend), 0, wait)
    cluster.scheduler.advance_clock(1.0)
    assert not updates
    cluster.relays[RELAY].replace_disk(None)
    cluster.relays[RELAY].start_process()
    cluster.wait_until(lambda: updates, "the notification", 10.0)
    assert updates[0][2].state is WaitState.DECLARE_AGAIN


def test_active_ledger_reserves_space_for_an_upload_that_a_sibling_has_planned():
    cluster = create_cluster(3)
    (relay,) = (relay for relay in cluster.relays.values() if relay.site == "summit")
    relay.disk.capacity_bytes = sum(file.size for file in relay.disk.blocks) + 16_000_000
    cluster.scheduler.advance_clock(3.0)
    sibling, _, active = sorted(REPLICAS, key=lambda name: is_active(cluster, name))
    first, second = cluster.camera.create_submission(), cluster.camera.create_submission()
    for submission, ledger in ((first, sibling), (second, active)):
        submission.stalled_names = set(submission.files)
        cluster.camera.submit_once(submission, cluster.ledgers[ledger])
        cluster.scheduler.advance_clock(0.03)
    with pytest.raises(StorageFullError):
        declare_again(cluster, second, active)
    cluster.scheduler.advance_clock(REQUEST_TIMEOUT_S + 1)
    assert declare_again(cluster, second, active).uploads


def is_active(cluster, ledger):
    return cluster.ledgers[ledger].machine.publisher.replicas.is_active


def start_two_exposures(cluster, has_fingerprints):
    """Return the submission with fewer uploads. The other one declares no fingerprints."""
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    image.has_fingerprints = has_fingerprints
    upload_once(cluster, image, stalled=NAMES[1:])
    upload_once(cluster, create_host(cluster, create_rival(image), 0, camera_id="other"), stalled=NAMES[2:])
    return image


def test_resubmitted_files_join_the_exposure_with_their_fingerprints():
    cluster = create_cluster()
    image = start_two_exposures(cluster, has_fingerprints=True)
    for names in (NAMES[2:], NAMES[1:2]):
        upload_once(cluster, create_subset(image, names, is_first=False))
    assert list_files(wait_for_manifest(cluster, image)) == sorted(image.files.values())


def test_resubmitted_files_that_fit_two_exposures_get_a_conflict():
    cluster = create_cluster()
    image = start_two_exposures(cluster, has_fingerprints=False)
    with pytest.raises(ConflictError, match="state its submission ID"):
        upload_once(cluster, create_subset(image, NAMES[2:], is_first=False))
    assert list_files(wait_for_manifest(cluster, upload_once(cluster, image))) == sorted(image.files.values())


@pytest.mark.parametrize("is_named", [True, False])
def test_files_resubmitted_to_an_emptied_summit_join_only_the_submission_that_they_name(is_named):
    cluster, first, _ = create_exposures()
    coordinator = upload_once(cluster, create_host(cluster, first, 0, camera_id="camera"), stalled=NAMES[2:])
    wait_for_batch(cluster, first)
    empty_isolated_summit(cluster)
    files, submission_id = list(map(DeclaredFile, NAMES[2:])), coordinator.submission_id if is_named else None
    host = create_host(cluster, create_subset(first, NAMES[2:]), 0, files=files, submission_id=submission_id)
    host.is_first = False  # A resubmission has no token.
    wait_for_manifest(cluster, upload_once(cluster, host))
    cluster.cut_links()
    image_id = first.key.object_id + ("+supp1" if is_named else "+rival1")
    cluster.wait_until(lambda: image_id in cluster.checker.published, "the batch of the files", 30)
    status = get_status(cluster, first)
    assert (status.missing_files, status.summary.saved) == (([], True) if is_named else (NAMES[2:], False))


def test_declaration_that_two_replicas_accept_at_once_is_sealed_by_one():
    cluster = create_cluster(3)
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    for ledger in REPLICAS[:2]:
        declare_again(cluster, image, ledger)
    cluster.scheduler.advance_clock(1.0)
    wait_until_saved(cluster, upload_once(cluster, image))
    assert len(get_status(cluster, image).manifests) == 1
