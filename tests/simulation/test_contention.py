"""A request that names only an ID is refused if it may mean another exposure. All times are virtual."""

import contextlib

import pytest
from msgspec.structs import replace

from polaris_relay.ledger.ingest.space_grants import REQUEST_TIMEOUT_S
from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.ledger.status import is_wait_ambiguous
from polaris_relay.model.api import Abandonment, DeclaredFile
from polaris_relay.model.errors import ConflictError, RetryableError, StorageFullError
from polaris_relay.protocol.ingest_messages import SubmissionUpdate
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.simulation.test_declarations import NAMES, create_host, create_subset, declare_again
from tests.simulation.test_own_files import abandon_files
from tests.simulation.test_rival_sidecar import (
    create_exposures,
    empty_isolated_summit,
    restore_links,
    wait_for_batch,
)
from tests.simulation.test_sealing import (
    FILE_SIZES,
    REPLICAS,
    create_cluster,
    create_rival,
    get_status,
    list_files,
    upload_once,
    wait_for_manifest,
    wait_until_saved,
)


def create_cameras(cluster, **loser_fields):
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    winner = create_host(cluster, submission, 0, camera_id="winner")
    return winner, create_host(cluster, create_rival(submission), 0, camera_id="loser", **loser_fields)


def is_ambiguous(cluster, submission, ledger=SUMMIT):
    return is_wait_ambiguous(cluster.ledgers[ledger].machine, submission.key)


@pytest.mark.parametrize("is_single_host", [False, True])
@pytest.mark.parametrize("uploaded_count", [0, 1])
def test_summit_remembers_a_loser_after_the_loss_of_every_disk(uploaded_count, is_single_host):
    cluster = RecordingCluster(Scope.SYSTEM)
    winner, loser = create_cameras(cluster, is_single_host=is_single_host)
    upload_once(cluster, loser, stalled=NAMES[uploaded_count:])
    wait_until_saved(cluster, upload_once(cluster, winner))
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    restore_links(cluster)
    assert is_ambiguous(cluster, winner) != is_single_host
    with pytest.raises(ConflictError, match="several exposures"):
        abandon_files(cluster, loser)


@pytest.mark.parametrize("uploaded_count", [0, 1])
def test_every_replica_learns_of_a_loser_that_only_one_knew(uploaded_count):
    cluster = create_cluster(3)
    cluster.network.add_filter(SubmissionUpdate)
    winner, loser = create_cameras(cluster)
    upload_once(cluster, loser, stalled=NAMES[uploaded_count:], ledger=REPLICAS[2])
    if uploaded_count:  # The relays report the file.
        cluster.ledgers[REPLICAS[2]].crash_process()
    wait_until_saved(cluster, upload_once(cluster, winner))
    cluster.scheduler.advance_clock(5.0)
    assert all(is_ambiguous(cluster, winner, ledger) for ledger in REPLICAS[:2])
    assert get_status(cluster, winner).summary.saved


def test_readout_host_that_joins_a_single_host_makes_the_wait_ambiguous():
    cluster = create_cluster()
    loser = upload_once(cluster, stalled=NAMES[1:])
    upload_once(cluster, create_subset(loser, NAMES[1:2]))
    winner = create_host(cluster, create_rival(loser), 0, camera_id="winner")
    wait_until_saved(cluster, upload_once(cluster, winner))
    assert is_ambiguous(cluster, winner)


@pytest.mark.parametrize(("camera_id", "uploaded_count"), [("first", 0), ("second", 1)])
def test_replaced_declaration_without_other_bytes_is_no_other_exposure(camera_id, uploaded_count):
    cluster = create_cluster()
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_host(cluster, image, -15, camera_id="first"), stalled=NAMES[uploaded_count:])
    wait_until_saved(cluster, upload_once(cluster, create_host(cluster, image, 0, camera_id=camera_id)))
    assert not get_status(cluster, image).has_other_exposures


def test_forced_abandonment_seals_the_exposure_with_the_most_files():
    cluster = create_cluster()
    winner, loser = create_cameras(cluster)
    upload_once(cluster, loser, stalled=NAMES[1:])
    upload_once(cluster, winner, stalled=NAMES[2:])
    with pytest.raises(ConflictError, match="--force"):
        abandon_files(cluster, loser)
    ingest = cluster.ledgers[SUMMIT].machine.ingest
    ingest.abandon_files(winner.key, Abandonment(force=True), cluster.scheduler.now)
    wait_until_saved(cluster, winner)
    assert list_files(*get_status(cluster, winner).manifests) == [winner.files[name] for name in NAMES[:2]]


def test_single_host_gets_no_confirmation_while_another_exposure_may_be_sealed_first():
    cluster = create_cluster(3)
    other, camera = create_cameras(cluster, is_single_host=True)
    upload_once(cluster, other, stalled=NAMES)
    upload_once(cluster, camera, stalled=NAMES[:1])
    upload = declare_again(cluster, camera, REPLICAS[1]).uploads[0]
    relay, ticket, file = (
        cluster.relays[upload.relays[0]],
        decode_ticket(upload.ticket),
        camera.files[upload.name],
    )
    cluster.ledgers[SUMMIT].crash_process()  # The others wait for their turn to seal.
    relay.run_event(relay.store_upload, file, ticket)
    cluster.scheduler.advance_clock(0.3)
    ingest = cluster.ledgers[REPLICAS[1]].machine.ingest
    assert ingest._confirm_upload(b"request", ticket.submission_id, file).is_contested
    with pytest.raises(RetryableError, match="none is sealed yet"):
        declare_again(cluster, camera, REPLICAS[1])
    wait_until_saved(cluster, camera, REPLICAS[1])


def test_partial_retake_at_an_emptied_summit_stays_apart_and_makes_the_wait_ambiguous():
    cluster, first, retaken = create_exposures()
    upload_once(cluster, create_host(cluster, first, 0, camera_id="camera"), stalled=NAMES[2:])
    wait_for_batch(cluster, first)
    empty_isolated_summit(cluster)
    retaken = upload_once(cluster, create_host(cluster, retaken, 0, camera_id="camera"), stalled=NAMES[:2])
    wait_for_manifest(cluster, retaken)
    restore_links(cluster)
    assert get_status(cluster, first).missing_files == NAMES[2:]
    assert is_ambiguous(cluster, first)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K8: no node has the first declaration")
@pytest.mark.parametrize("is_subset", [True, False], ids=["resubmitted subset", "other exposure"])
def test_wait_for_an_exposure_that_an_emptied_summit_has_forgotten_is_refused(is_subset):
    cluster = RecordingCluster(Scope.SYSTEM)
    first, other = create_cameras(cluster)
    cluster.cut_links("summit-base", "public-internet")
    upload_once(cluster, first, stalled=NAMES[1:])
    empty_isolated_summit(cluster)
    restore_links(cluster)
    upload_once(cluster, create_subset(first, NAMES[1:], is_first=False) if is_subset else other)
    cluster.scheduler.advance_clock(30.0)
    assert not get_status(cluster, first).summary.saved or is_ambiguous(cluster, first)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K371: only the host knows of its upload")
def test_image_is_not_saved_after_the_summit_has_lost_a_file_that_arrived_after_its_abandonment():
    cluster = RecordingCluster(Scope.SYSTEM)
    submission = upload_once(cluster, stalled=NAMES[3:])
    abandon_files(cluster, submission)
    wait_until_saved(cluster, submission)
    cluster.cut_links("summit-base", "public-internet")
    upload_once(cluster, submission)
    empty_isolated_summit(cluster)
    restore_links(cluster)
    cluster.scheduler.advance_clock(30.0)
    assert not get_status(cluster, submission).summary.saved


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K193: a retake looks like another host's clock"
)
def test_retake_within_10_s_under_an_explicit_camera_id_mixes_no_files():
    cluster = create_cluster()
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_host(cluster, image, 0, camera_id="camera"), stalled=NAMES[3:])
    upload_once(cluster, create_host(cluster, create_rival(image), 0, camera_id="camera"), stalled=NAMES[:3])
    assert get_status(cluster, image).missing_files


def upload_late_file_with_new_readout_time(cluster):
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    first, second = (create_host(cluster, image, offset_s, camera_id="camera") for offset_s in (-15, 0))
    for host in (first, second):
        upload_once(cluster, host, stalled=NAMES[-1:])
    wait_for_manifest(cluster, first)
    upload_once(cluster, second)
    cluster.scheduler.advance_clock(5.0)
    return second


def test_late_file_of_a_declaration_with_a_new_readout_time_is_sealed_once():
    cluster = create_cluster()
    image = upload_late_file_with_new_readout_time(cluster)
    status = get_status(cluster, image)
    assert status.summary.saved and list_files(*status.manifests) == sorted(image.files.values())


def test_declaration_with_a_new_readout_time_gets_the_plan_of_its_own_files():
    cluster = create_cluster()
    image = upload_late_file_with_new_readout_time(cluster)
    assert {upload.stored for upload in declare_again(cluster, image, SUMMIT).uploads} == set(
        image.files.values()
    )
    retake = create_host(cluster, create_rival(image), 15, camera_id="camera")
    with pytest.raises(ConflictError):
        upload_once(cluster, retake)


@pytest.mark.parametrize("has_equal_files", [True, False])
def test_new_readout_time_completes_a_sealed_image_only_after_equal_uploads(has_equal_files):
    cluster = create_cluster(seal_timeout_s=5.0)
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    first = upload_once(cluster, create_host(cluster, image, -15, camera_id="camera"), stalled=NAMES[-1:])
    second = create_host(cluster, image if has_equal_files else create_rival(image), 0, camera_id="camera")
    upload_once(cluster, second, stalled=NAMES[-1:])
    wait_for_manifest(cluster, first)
    cluster.scheduler.advance_clock(6.0)  # The ledger closes both submissions.
    with contextlib.nullcontext() if has_equal_files else pytest.raises(ConflictError):
        upload_once(cluster, second)
    assert get_status(cluster, first).missing_files == ([] if has_equal_files else NAMES[-1:])


def test_retake_without_uploads_makes_the_wait_ambiguous():
    cluster = create_cluster()
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    first = upload_once(cluster, create_host(cluster, image, -15, camera_id="camera"), stalled=NAMES[-1:])
    upload_once(cluster, create_host(cluster, create_rival(image), 0, camera_id="camera"), stalled=NAMES)
    wait_until_saved(cluster, upload_once(cluster, first))
    assert is_ambiguous(cluster, image)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K193: it equals a late readout host")
def test_retake_of_some_files_with_an_equal_camera_id_gets_a_conflict():
    cluster = create_cluster()
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_host(cluster, image, -15, camera_id="camera"), stalled=NAMES[-1:])
    retake = create_host(cluster, create_rival(image), 0, camera_id="camera")
    retake.declaration = replace(retake.declaration, files=retake.declaration.files[-1:])
    retake.token = cluster.ledgers[SUMMIT].machine.publisher.issue_token(cluster.scheduler.now)
    with pytest.raises(ConflictError):
        declare_again(cluster, retake, SUMMIT)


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


@pytest.mark.parametrize("isolated_index", [0, 2], ids=["winner's ledger", "loser's ledger"])
def test_loser_that_only_an_unreachable_ledger_knows_is_not_told_saved(isolated_index):
    cluster = create_cluster(3)
    winner, loser = create_cameras(cluster)
    isolate_replica(cluster, REPLICAS[isolated_index])
    plan = declare_again(cluster, loser, REPLICAS[2])
    cluster.scheduler.advance_clock(0.5)
    winners_ingest, _, losers_ingest = (cluster.ledgers[name].machine.ingest for name in REPLICAS)
    has_plan = losers_ingest.is_declaration_replicated(loser.key, plan.submission_id)
    wait_until_saved(cluster, upload_once(cluster, winner))
    start_time = cluster.scheduler.now
    cluster.scheduler.advance_clock(1.0)
    has_milestone = winners_ingest.has_majority_state(winner.key, start_time) and not is_ambiguous(
        cluster, winner
    )
    assert (has_plan, has_milestone) == (isolated_index == 0, isolated_index == 2)


def isolate_replica(cluster, ledger):
    """Drop the messages between `ledger` and its siblings."""
    for sibling in set(REPLICAS) - {ledger}:
        cluster.network.add_filter(source=ledger, destination=sibling)
        cluster.network.add_filter(source=sibling, destination=ledger)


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
    with pytest.raises(ConflictError, match="submit all of its files"):
        upload_once(cluster, create_subset(image, NAMES[2:], is_first=False))
    assert list_files(wait_for_manifest(cluster, upload_once(cluster, image))) == sorted(image.files.values())


@pytest.mark.parametrize("label", ["field", "band"])
def test_resubmitted_files_do_not_join_an_exposure_with_another_label(label):
    def create_labeled_host(value, names, **fields):
        host = create_host(cluster, image, 0, files=list(map(DeclaredFile, names)), **fields)
        exposure = replace(host.declaration.exposure, **{label: value})
        host.declaration = replace(host.declaration, exposure=exposure)
        return host

    cluster = create_cluster()
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_labeled_host("first", NAMES, camera_id="coordinator"), stalled=NAMES)
    with pytest.raises(ConflictError):
        declare_again(cluster, create_labeled_host("second", NAMES[1:], camera_id="host"), SUMMIT)
    for value in ("first", None):
        assert declare_again(cluster, create_labeled_host(value, NAMES[1:], camera_id="host"), SUMMIT).uploads


@pytest.mark.parametrize("field", [None, "other"])
def test_files_resubmitted_to_an_emptied_summit_join_an_image_unless_their_field_differs(field):
    def upload_labeled_files(camera, label, names, stalled=(), **fields):
        host = create_host(cluster, camera, 0, files=list(map(DeclaredFile, names)), **fields)
        host.declaration = replace(host.declaration, exposure=replace(host.declaration.exposure, field=label))
        host.is_first = bool(stalled)  # A resubmission has no token.
        return upload_once(cluster, host, stalled=stalled)

    cluster, first, second = create_exposures()
    wait_for_batch(cluster, upload_labeled_files(first, "first", NAMES, NAMES[2:], camera_id="coordinator"))
    empty_isolated_summit(cluster)
    wait_for_manifest(cluster, upload_labeled_files(second, field, NAMES[2:], camera_id="host"))
    cluster.cut_links()
    image_id = first.key.object_id + ("+rival1" if field else "+supp1")
    cluster.wait_until(
        lambda: image_id in cluster.checker.published, "the batch of the resubmitted files", 30
    )
    status = get_status(cluster, first)
    assert (status.missing_files, status.summary.saved) == ((NAMES[2:], False) if field else ([], True))
