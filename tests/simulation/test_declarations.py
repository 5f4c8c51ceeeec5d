"""A later submission joins an image's declaration or is its rival. All times are virtual."""

from unittest import mock

import pytest
from msgspec.structs import replace

from polaris_relay.client.operations.listing import merge_summaries
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.ledger.status import get_site_status, list_objects
from polaris_relay.model.api import Declaration, DeclaredFile, Milestone
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.partner import decode_partner
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.custody_messages import ManifestDelivery
from polaris_relay.protocol.ingest_messages import SubmissionUpdate
from polaris_relay.protocol.publication_messages import PrepareRequest
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from polaris_relay.testbed.simulation.network import MessageFilter
from tests.publication.recording import RecordingCluster
from tests.simulation.test_sealing import (
    FILE_SIZES,
    RELAY,
    REPLICAS,
    abandon_files,
    create_cluster,
    create_rival,
    get_status,
    list_files,
    list_manifests,
    upload_once,
    wait_for_manifest,
    wait_until_saved,
)

NAMES = sorted(FILE_SIZES)


def create_subset(submission, names, **options):
    """Return the submission of a client with another journal, which has only the files `names`."""
    return Submission(submission.key, {name: submission.files[name] for name in names}, **options)


def create_addition(cluster, submission, names):
    """Return a submission that adds the files `names` to the one that `main` reports."""
    wait_for_manifest(cluster, submission, MAIN)
    submission_id = get_status(cluster, submission, MAIN).submission_id
    return create_subset(submission, names, adds_files=True, submission_id=submission_id)


def create_host(cluster, submission, readout_offset_s, **fields):
    """Return the submission of a readout host that builds its own declaration of all files."""
    exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time() + readout_offset_s)
    declaration = Declaration(submission.key, exposure, [DeclaredFile(name) for name in NAMES])
    return Submission(submission.key, submission.files, declaration=replace(declaration, **fields))


def get_listed_summary(cluster, submission):
    summaries = list_objects(cluster.ledgers[SUMMIT].machine, ObjectKind.IMAGE, None, None, 10)
    return next(summary for summary in summaries if summary.object_key == submission.key)


def erase_summit_ledger(cluster):
    cluster.lose_disk(SUMMIT)
    cluster.scheduler.advance_clock(6.0)


@pytest.mark.parametrize("delay_s", [0.0, 300.0], ids=["open", "sealed and closed"])
def test_missing_files_complete_the_image_after_the_ledger_has_lost_its_disk(delay_s):
    cluster = create_cluster(seal_timeout_s=100.0)
    submission = upload_once(cluster, stalled=NAMES[2:])
    cluster.scheduler.advance_clock(delay_s)
    erase_summit_ledger(cluster)
    upload_once(cluster, create_subset(submission, NAMES[2:3]))
    cluster.scheduler.advance_clock(5.0)
    status = get_status(cluster, submission)
    assert (status.milestones, status.missing_files) == ([], NAMES[3:])
    upload_once(cluster, create_subset(submission, NAMES[3:]))
    wait_until_saved(cluster, submission)
    assert list_files(*list_manifests(cluster, submission)) == sorted(submission.files.values())
    cluster.scheduler.advance_clock(1.0)
    assert not cluster.relays[RELAY].disk.declarations


def test_emptied_ledger_seals_the_stored_files_with_no_client_left():
    cluster = create_cluster(seal_timeout_s=20.0)
    submission = upload_once(cluster, stalled=NAMES[2:])
    erase_summit_ledger(cluster)
    manifest = wait_for_manifest(cluster, submission)
    assert (list(manifest.missing_files), manifest.partner) == (NAMES[2:], decode_partner(submission.token))


@pytest.mark.parametrize("has_fingerprints", [False, True])
@pytest.mark.parametrize("delay_s", [0.0, 300.0], ids=["open", "sealed and closed"])
def test_another_camera_cannot_supply_the_missing_files(delay_s, has_fingerprints):
    cluster = create_cluster(seal_timeout_s=100.0)
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    submission.has_fingerprints = has_fingerprints
    upload_once(cluster, submission, stalled=NAMES[2:])
    cluster.scheduler.advance_clock(delay_s)
    with pytest.raises(ConflictError, match="another camera or exposure"):
        upload_once(cluster, create_subset(create_rival(submission), NAMES[2:]))
    upload_once(cluster, submission)
    wait_until_saved(cluster, submission)
    assert list_files(*list_manifests(cluster, submission)) == sorted(submission.files.values())


def test_files_without_a_declared_fingerprint_join_only_a_named_submission():
    cluster = create_cluster()
    described = upload_once(cluster, stalled=NAMES[2:])
    with pytest.raises(ConflictError):
        upload_once(cluster, create_subset(create_rival(described), NAMES[2:], is_first=False))
    undescribed = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    undescribed.has_fingerprints = False
    upload_once(cluster, undescribed, stalled=NAMES[2:])
    subset = create_subset(undescribed, NAMES[2:], is_first=False)
    with pytest.raises(ConflictError, match=f"--submission {undescribed.submission_id.hex()}"):
        upload_once(cluster, subset)
    subset.declaration = replace(subset.declaration, submission_id=undescribed.submission_id)
    upload_once(cluster, subset)
    assert wait_for_manifest(cluster, undescribed, timeout_s=1.0).missing_files == ()


def test_subsets_that_are_uploaded_at_the_same_time_complete_one_manifest():
    cluster = create_cluster()
    submission = upload_once(cluster, stalled=NAMES[2:])
    for name in NAMES[2:]:
        cluster.camera.submit_once(create_subset(submission, [name]))
    assert wait_for_manifest(cluster, submission, timeout_s=1.0).missing_files == ()


@pytest.mark.parametrize("identity", ["submission_id", "fingerprints"])
def test_hosts_with_different_readout_times_share_a_submission_at_any_replica(identity):
    cluster = create_cluster(3)
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    files = [DeclaredFile(name, fingerprint=file.digest) for name, file in submission.files.items()]
    fields = {"submission_id": b"stated"} if identity == "submission_id" else {"files": files}
    for index in (0, 1):
        host = create_host(cluster, submission, index * 0.001, **fields)
        host.stalled_names = set(NAMES[index::2])
        cluster.camera.submit_once(host, cluster.ledgers[REPLICAS[index]])
    assert wait_for_manifest(cluster, submission, timeout_s=2.0).missing_files == ()


def test_anonymous_host_with_another_readout_time_gets_a_conflict():
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_host(cluster, submission, 0), stalled=NAMES[2:])
    with pytest.raises(ConflictError, match="state its submission ID"):
        upload_once(cluster, create_host(cluster, submission, 0.001), stalled=NAMES[:2])


def test_other_exposure_at_an_empty_summit_is_named_and_does_not_join_the_image():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    submission = upload_once(cluster, stalled=NAMES[2:])
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the batch")
    cluster.cut_links("summit-base", "public-internet")
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.scheduler.advance_clock(25.0)
    upload_once(cluster, create_subset(create_rival(submission), NAMES[2:]))
    cluster.cut_links()
    cluster.scheduler.advance_clock(30.0)
    status = get_status(cluster, submission, MAIN)
    assert (status.missing_files, status.rival_files, status.supplement_ids) == (NAMES[2:], NAMES[2:], [])


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_image_is_partial_until_it_has_the_declared_number_of_files(is_abandoned):
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    files = [DeclaredFile(name) for name in NAMES[:2]]
    upload_once(cluster, create_host(cluster, submission, 0, files=files, file_count=4))
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the batch", 5.0)
    upload_once(cluster, create_addition(cluster, submission, NAMES[2:3]))
    cluster.scheduler.advance_clock(5.0)
    for ledger in (SUMMIT, MAIN):
        status = get_status(cluster, submission, ledger)
        assert (status.milestones, status.missing_files) == ([], ["unnamed/4"])
        assert "saved" not in [event.stage for event in status.events]
    if is_abandoned:
        abandon_files(cluster, submission)
    else:
        upload_once(cluster, create_addition(cluster, submission, NAMES[3:]))
    wait_until_saved(cluster, submission)
    assert get_status(cluster, submission).summary.partial == is_abandoned
    cluster.scheduler.advance_clock(0.1)  # The stage is recorded at the end of the ledger's step.
    assert "saved" in [event.stage for event in get_status(cluster, submission).events]


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_image_is_not_saved_while_an_added_file_is_missing(is_abandoned):
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_subset(submission, NAMES[:3]))
    wait_until_saved(cluster, submission)
    addition = upload_once(cluster, create_addition(cluster, submission, NAMES[3:]), stalled=NAMES[3:])
    cluster.scheduler.advance_clock(5.0)
    status = get_status(cluster, submission)
    assert status.missing_files == NAMES[3:]
    assert Milestone.SAVED not in status.milestones
    assert not status.summary.saved and not get_listed_summary(cluster, submission).saved
    if is_abandoned:
        abandon_files(cluster, submission)
    else:
        upload_once(cluster, addition)
    start_time = cluster.scheduler.now
    wait_until_saved(cluster, submission)
    assert cluster.scheduler.now < start_time + 5.0
    assert len(list_files(*list_manifests(cluster, submission))) == len(NAMES) - is_abandoned


@pytest.mark.parametrize("has_abandoned_file", [False, True])
def test_merged_summaries_are_not_saved_while_an_added_file_is_missing(has_abandoned_file):
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_subset(submission, NAMES[:3]), stalled=NAMES[2:3] * has_abandoned_file)
    abandon_files(cluster, submission)
    wait_until_saved(cluster, submission)
    upload_once(cluster, create_addition(cluster, submission, NAMES[3:]), stalled=NAMES[3:])
    cluster.scheduler.advance_clock(5.0)
    main_summary = get_status(cluster, submission, MAIN).summary
    assert main_summary.saved
    for summary in (get_status(cluster, submission).summary, get_listed_summary(cluster, submission)):
        merged = merge_summaries({"main": main_summary, "summit": summary}, ["summit", "main"], ())
        assert (merged.saved, merged.partial, merged.missing_file_count) == (False, True, 1)


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_file_of_a_second_superset_is_missing_while_the_first_is_open(is_abandoned):
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_subset(submission, NAMES[:2]))
    wait_until_saved(cluster, submission)
    upload_once(cluster, create_subset(submission, NAMES[:3]), stalled=NAMES[2:])
    if is_abandoned:
        abandon_files(cluster, submission)
    superset = upload_once(cluster, create_subset(submission, NAMES), stalled=NAMES[2:])
    cluster.scheduler.advance_clock(5.0)
    status = get_status(cluster, submission)
    assert (status.summary.saved, status.missing_files) == (False, NAMES[3 if is_abandoned else 2 :])
    upload_once(cluster, superset)
    wait_until_saved(cluster, submission)
    assert len(list_files(*list_manifests(cluster, submission))) == len(NAMES)


@pytest.mark.parametrize("is_stalled", [False, True])
def test_merged_summaries_are_not_saved_while_only_an_emptied_summit_has_an_addition(is_stalled):
    cluster = RecordingCluster(Scope.SYSTEM)
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_subset(submission, NAMES[:3]))
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the batch")
    cluster.cut_links("summit-base", "public-internet")
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.scheduler.advance_clock(25.0)
    addition = create_addition(cluster, submission, NAMES[3:])
    upload_once(cluster, addition, stalled=NAMES[3:] * is_stalled)
    cluster.scheduler.advance_clock(5.0)

    def list_merged_summaries():
        main_summary = get_status(cluster, submission, MAIN).summary
        return [
            merge_summaries({"main": main_summary, "summit": summary}, ["summit", "main"], ())
            for summary in (get_status(cluster, submission).summary, get_listed_summary(cluster, submission))
        ]

    assert [(item.saved, item.total_bytes) for item in list_merged_summaries()] == [(False, 3000)] * 2
    upload_once(cluster, addition)
    cluster.cut_links()
    cluster.scheduler.advance_clock(15.0)
    assert [(item.saved, item.total_bytes) for item in list_merged_summaries()] == [(True, 4000)] * 2


def test_resubmitted_copy_with_other_file_names_yields_no_second_alerts():
    cluster = RecordingCluster(Scope.SYSTEM)
    submission = cluster.submit_object()
    cluster.wait_for_convergence()
    cluster.cut_links("summit-base", "public-internet")
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.scheduler.advance_clock(25.0)
    copies = {f"{name}.fz": replace(file, name=f"{name}.fz") for name, file in submission.files.items()}
    upload_once(cluster, Submission(submission.key, copies, is_first=False))
    cluster.cut_links()
    cluster.scheduler.advance_clock(30.0)
    status = get_status(cluster, submission, MAIN)
    assert (status.rival_files, status.supplement_ids) == (sorted(copies), [])


def test_status_names_the_cause_when_hosts_declare_as_different_cameras():
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    for index in (0, 1):
        upload_once(
            cluster, create_host(cluster, submission, 0, camera_id=str(index)), stalled=NAMES[index::2]
        )
    assert "2 of them were uploaded for another submission" in get_status(cluster, submission).waiting_reason


@pytest.mark.parametrize("is_single_host", [False, True])
def test_camera_completes_an_image_that_an_empty_summit_sealed_with_one_file(is_single_host):
    cluster = RecordingCluster(Scope.SYSTEM)
    reference = cluster.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES)
    cluster.camera.submit_until_finished(reference)
    cluster.wait_for_convergence()
    cluster.cut_links("summit-base", "public-internet")
    submission = upload_once(cluster, stalled=NAMES[2:])
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.scheduler.advance_clock(25.0)
    upload_once(cluster, create_subset(submission, NAMES[3:], is_first=False))
    cluster.cut_links()
    wait_until_saved(cluster, submission)
    assert list_files(*list_manifests(cluster, submission)) == [submission.files[NAMES[3]]]
    submission.declaration, submission.is_single_host = None, is_single_host
    upload_once(cluster, submission)
    image_id, published = submission.key.object_id, cluster.checker.alert_images
    cluster.wait_until(lambda: all((image_id, name) in published for name in NAMES), "all alerts", 180)
    assert [published[image_id, name] for name in NAMES] == [*[f"{image_id}+supp1"] * 3, image_id]
    upload_once(cluster, submission)
    cluster.wait_for_convergence()
    assert list_files(*list_manifests(cluster, submission, MAIN)) == sorted(submission.files.values())
    status = get_status(cluster, submission, MAIN)
    assert (status.rival_files, status.supplement_ids) == ([], [f"{image_id}+supp1"])


STORED_A = DeclaredFile("a.fits", detector="A", header_names=("A",), fingerprint=b"a" * 16)
STORED_B = DeclaredFile("b.fits", detector="B", header_names=("B",), fingerprint=b"b" * 16)
FURTHER = DeclaredFile("c.fits", detector="C", header_names=("C",), fingerprint=b"c" * 16)
SIDECAR = DeclaredFile("a.json", is_image=False, fingerprint=b"s" * 16)


def declare_after_sealing(stored_files, files, kind=ObjectKind.IMAGE):
    """Seal an object with `stored_files`, and return the plan for another camera's declaration of `files`."""
    cluster = create_cluster()
    submission = cluster.camera.create_submission(kind, {file.name: 1000 for file in stored_files})
    host = create_host(cluster, submission, 0, files=stored_files)
    wait_for_manifest(cluster, upload_once(cluster, host))
    declaration = replace(host.declaration, files=files, camera_id="other", is_single_host=True)
    return cluster.ledgers[SUMMIT].machine.ingest.declare_object(declaration, cluster.scheduler.now)


def test_superset_uploads_only_its_further_files():
    plan = declare_after_sealing([STORED_A, STORED_B], [STORED_A, STORED_B, FURTHER])
    assert [upload.name for upload in plan.uploads if upload.is_needed] == [FURTHER.name]


@pytest.mark.parametrize(
    "files",
    [
        pytest.param([FURTHER], id="no shared file"),
        pytest.param([STORED_A, FURTHER], id="one stored file omitted"),
        pytest.param([STORED_A, replace(STORED_B, fingerprint=b"x" * 16), FURTHER], id="other content"),
        pytest.param([STORED_A, STORED_B, replace(FURTHER, detector="A")], id="repeated detector"),
        pytest.param([STORED_A, STORED_B, replace(FURTHER, header_names=("A",))], id="repeated headers"),
    ],
)
def test_further_file_is_refused_without_a_verified_superset(files):
    with pytest.raises(ConflictError, match=r"with other (files|bytes)"):
        declare_after_sealing([STORED_A, STORED_B], files)


@pytest.mark.parametrize(
    ("stored_files", "kind"),
    [
        pytest.param([SIDECAR, replace(STORED_A, fingerprint=None)], ObjectKind.IMAGE, id="sidecar"),
        pytest.param([STORED_A], ObjectKind.REFERENCE, id="reference"),
    ],
)
def test_superset_is_refused_for_a_reference_or_unverifiable_content(stored_files, kind):
    with pytest.raises(ConflictError, match="already exists with other files"):
        declare_after_sealing(stored_files, [*stored_files, FURTHER], kind)


def test_resubmitted_subset_is_not_saved_while_the_summit_fetches_the_larger_declaration():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    submission = upload_once(cluster, stalled=NAMES[2:])
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the batch")
    cluster.cut_links("summit-base", "public-internet")
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.scheduler.advance_clock(25.0)
    upload_once(cluster, create_subset(submission, NAMES[:1], is_first=False))
    deliveries = cluster.network.add_filter(ManifestDelivery, destination=SUMMIT)
    cluster.cut_links()
    cluster.scheduler.advance_clock(15.0)
    assert Milestone.SAVED not in get_status(cluster, submission).milestones
    assert not get_listed_summary(cluster, submission).saved
    cluster.network.filters.remove(deliveries)
    cluster.scheduler.advance_clock(5.0)
    status = get_status(cluster, submission)
    assert (status.milestones, status.missing_files) == ([], NAMES[2:])


@pytest.mark.parametrize("is_resubmission", [False, True], ids=["without a batch", "resubmitted"])
def test_listing_agrees_with_the_status_while_the_summit_fetches_a_manifest(is_resubmission):
    cluster = RecordingCluster(Scope.SYSTEM)
    if not is_resubmission:
        cluster.network.filters.append(MessageFilter((PrepareRequest,)))
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    cluster.scheduler.advance_clock(10.0)
    upload_once(cluster, create_subset(submission, NAMES, is_first=not is_resubmission))
    cluster.scheduler.advance_clock(10.0)
    summary = get_listed_summary(cluster, submission)
    assert (summary.saved, summary.batch is not None) == (True, is_resubmission)
    unknown = SequenceSet.from_numbers([SequenceNumber(1, 0)])
    with mock.patch.object(ManifestOffers, "find_unknown_manifests", return_value=unknown):
        assert not get_status(cluster, submission).summary.saved
        assert not get_listed_summary(cluster, submission).saved


def seal_rivals_at_two_replicas(cluster):
    """Each replica knows only the manifest that it has sealed."""
    cluster.network.filters += [MessageFilter((ManifestDelivery, SubmissionUpdate))]
    submission = upload_once(cluster, ledger=REPLICAS[0])
    rival = create_rival(submission)
    for item in (submission, rival):
        item.declaration = None
    with mock.patch.object(ManifestOffers, "find_unknown_manifests", return_value=EMPTY_SEQUENCES):
        upload_once(cluster, rival, ledger=REPLICAS[1])
        wait_for_manifest(cluster, rival, REPLICAS[1])
    return submission, rival


@pytest.mark.parametrize("is_image", [True, False], ids=["science files", "archived files"])
def test_submission_that_two_replicas_seal_is_no_rival_of_itself(is_image):
    cluster = create_cluster(3)
    cluster.network.filters += [MessageFilter((ManifestDelivery, SubmissionUpdate))]
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    declaration = cluster.camera._prepare_declaration(submission)
    files = [replace(file, is_image=is_image) for file in declaration.files]
    submission.declaration = replace(declaration, files=files)
    with mock.patch.object(ManifestOffers, "find_unknown_manifests", return_value=EMPTY_SEQUENCES):
        for ledger in REPLICAS[:2]:
            upload_once(cluster, submission, ledger=ledger)
            wait_for_manifest(cluster, submission, ledger)
    cluster.network.filters.clear()
    cluster.wait_until(lambda: len(list_manifests(cluster, submission)) == 2, "both manifests")
    contents = cluster.ledgers[SUMMIT].machine.contents.get_contents(submission.key)
    assert (contents.rivals, contents.is_complete) == ([], True)
    wait_until_saved(cluster, submission)


def declare_again(cluster, submission, ledger):
    declaration = cluster.camera._prepare_declaration(submission)
    return cluster.ledgers[ledger].machine.ingest.declare_object(declaration, cluster.scheduler.now)


def test_replica_that_knows_one_of_two_manifests_refuses_neither_camera():
    cluster = create_cluster(3)
    submission, rival = seal_rivals_at_two_replicas(cluster)
    for item, ledger in ((rival, REPLICAS[0]), (submission, REPLICAS[1])):
        with pytest.raises(RetryableError, match="no batch has decided"):
            declare_again(cluster, item, ledger)
    cluster.network.filters.clear()
    cluster.scheduler.advance_clock(10.0)
    winner_files = list_files(cluster.ledgers[MAIN].machine.contents.get_contents(rival.key).manifests[0])
    loser, winner = sorted((submission, rival), key=lambda item: winner_files[0] in item.files.values())
    plan = declare_again(cluster, winner, REPLICAS[0])
    assert sorted(upload.stored for upload in plan.uploads) == winner_files
    with pytest.raises(ConflictError, match="rival1"):
        declare_again(cluster, loser, REPLICAS[0])


def test_lost_file_of_a_rival_image_is_a_gap_until_its_camera_uploads_it_again():
    cluster = create_cluster(3)
    cameras = seal_rivals_at_two_replicas(cluster)
    cluster.network.filters.clear()
    cluster.scheduler.advance_clock(10.0)
    (defeated,) = cluster.ledgers[MAIN].machine.contents.get_contents(cameras[0].key).rivals
    for relay in cluster.relays.values():
        if relay.disk.holds_file(defeated.entries[0].file):
            relay.corrupt_file(defeated.entries[0].file)
    cluster.scheduler.advance_clock(90.0)
    for ledger in (SUMMIT, MAIN):
        core, reports = cluster.ledgers[ledger].machine, []
        assert defeated.sequence not in core.holdings.receipts
        core.verifier.start_verification(
            core.manifests.sequences,
            lambda item, now, add=reports.append: add(item.report),
            cluster.scheduler.now,
        )
        cluster.scheduler.advance_clock(2.0)
        site_status = get_site_status(core, cluster.scheduler.now)
        assert [problem.file_names for problem in reports[0].problems] == [NAMES[:1]]
        assert site_status.backlog_count == 1
    (loser,) = (camera for camera in cameras if defeated.entries[0].file in camera.files.values())
    upload_once(cluster, loser)
    cluster.wait_until(lambda: defeated.sequence in core.holdings.receipts, "the repair")


@pytest.mark.parametrize("readout_offset_s", [-5, 5])
def test_listing_has_the_exposure_of_the_camera_that_has_the_batch(readout_offset_s):
    cluster = create_cluster(3)
    filters = [cluster.network.add_filter(kind) for kind in (SubmissionUpdate, ManifestDelivery)]
    first = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    second = create_host(cluster, create_rival(first), readout_offset_s, camera_id="second")
    for submission, ledger in zip((first, second), REPLICAS, strict=False):
        cluster.camera.submit_once(submission, cluster.ledgers[ledger])
    cluster.scheduler.advance_clock(1.0)
    for message_filter in filters:
        cluster.network.release_filter(message_filter)
    cluster.wait_for_commit()
    cluster.scheduler.advance_clock(5.0)
    assert len(list_manifests(cluster, first, MAIN)) == 2
    summaries = list_objects(cluster.ledgers[MAIN].machine, ObjectKind.IMAGE, None, None, 10)
    summary, rival_summary = sorted(summaries, key=lambda item: item.object_key)
    assert rival_summary.exposure != summary.exposure
    assert summary.exposure == get_status(cluster, first, MAIN).summary.exposure


def test_every_camera_of_the_target_can_declare_an_image_before_its_readout():
    """K930."""
    cluster = create_cluster()
    summit = cluster.ledgers[SUMMIT]
    for _ in range(1250):
        key = cluster.camera.create_submission(file_sizes={}).key
        declaration = Declaration(key, Exposure(summit.get_wall_time()), [DeclaredFile("D0.fits")])
        assert summit.machine.ingest.declare_object(declaration, cluster.scheduler.now).uploads
