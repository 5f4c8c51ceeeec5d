"""A sealed exposure that loses its ID becomes an image of its own. All times are virtual."""

from unittest import mock

import pytest
from msgspec.structs import replace

from polaris_relay.client.operations.listing import merge_summaries
from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.ledger.status import get_object_status
from polaris_relay.ledger.supplements.sealing import SupplementSealer
from polaris_relay.model.api import CopyState, Milestone
from polaris_relay.model.batch import DetectorResult, DetectorStatus
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.supplements import ReprocessRequest
from polaris_relay.protocol.custody_messages import InventoryUpdate, ManifestDelivery, ProcessResults
from polaris_relay.testbed.simulation import relay_process
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT
from polaris_relay.testbed.simulation.network import MessageFilter
from tests.simulation.test_declarations import (
    create_host,
    declare_again,
    get_listed_summary,
    seal_rivals_at_two_replicas,
)
from tests.simulation.test_rival_sidecar import (
    NAMES,
    SIDECAR_NAME,
    create_exposures,
    empty_isolated_summit,
    submit_files,
    wait_for_batch,
)
from tests.simulation.test_sealing import (
    RELAY,
    abandon_files,
    create_cluster,
    create_rival,
    get_status,
    is_told_saved,
    list_files,
    list_manifests,
    upload_once,
    wait_for_manifest,
    wait_until_saved,
)

SITE_LEDGERS = {"summit": SUMMIT, "main": MAIN}


def wait_for_image(cluster, image_id):
    """Return the status and the batch of `image_id` at `main`."""

    def find_status():
        core = cluster.ledgers[MAIN].machine
        if core.batches.find_sequence(image_id) and core.manifests.list_manifests(key):
            return get_object_status(core, key, cluster.scheduler.now)
        return None

    key = ObjectKey(ObjectKind.IMAGE, image_id)
    cluster.wait_until(lambda: (status := find_status()) and status.summary.saved, image_id, 60)
    status = find_status()
    return status, cluster.ledgers[MAIN].machine.batches.get_batch(status.committed_sequence)


def list_subtracted_files(batch):
    return sorted(task.science for task in batch.manifest.list_tasks())


def seal_rival_at_emptied_summit():
    cluster, winner, rival = create_exposures()
    submit_files(cluster, winner, winner.files, "first")
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    submit_files(cluster, rival, rival.files, "second")
    assert Milestone.HELD in get_status(cluster, rival).milestones
    return cluster, winner, rival, f"{rival.key.object_id}+rival1"


def test_exposure_that_an_emptied_summit_held_gets_its_own_image_and_alerts():
    cluster, winner, rival, rival_id = seal_rival_at_emptied_summit()
    with pytest.raises(RetryableError, match="no batch has decided"):
        declare_again(cluster, winner, SUMMIT)
    cluster.cut_links()
    status, batch = wait_for_image(cluster, rival_id)
    assert list_files(*status.manifests) == sorted(rival.files.values())
    assert status.summary.exposure == rival.declaration.exposure
    assert list_subtracted_files(batch) == [rival.files[name] for name in NAMES]
    assert batch.decode_batch().parent_image_id is None
    cluster.scheduler.advance_clock(10.0)
    assert sorted(cluster.checker.published) == [winner.key.object_id, rival_id]
    assert get_status(cluster, winner).rival_ids == [rival_id]
    with pytest.raises(ConflictError, match="rival1"):
        declare_again(cluster, rival, SUMMIT)
    stored_files = {upload.stored for upload in declare_again(cluster, winner, SUMMIT).uploads}
    assert stored_files == set(winner.files.values())


def test_cameras_at_two_isolated_replicas_both_get_alerts():
    cluster = create_cluster(3)
    cluster.network.add_filter(ProcessResults)
    cameras = seal_rivals_at_two_replicas(cluster)
    cluster.network.filters = [MessageFilter((ProcessResults,))]
    cluster.wait_until(lambda: len(list_manifests(cluster, cameras[0])) == 2, "both manifests")
    third = create_rival(cameras[0])
    third.has_fingerprints = False
    with pytest.raises(RetryableError, match="no batch has decided"):
        declare_again(cluster, third, SUMMIT)
    cluster.network.filters.clear()
    batches = [wait_for_image(cluster, cameras[0].key.object_id + suffix)[1] for suffix in ("", "+rival1")]
    first_files = {list_subtracted_files(batch)[0] for batch in batches}
    assert first_files == {camera.files[NAMES[0]] for camera in cameras}


def test_failed_detectors_of_a_rival_image_are_reprocessed():
    cluster, _, rival, rival_id = seal_rival_at_emptied_summit()
    cluster.checker.failing_files.update(rival.files.values())
    with mock.patch.object(
        relay_process,
        "create_result",
        lambda task, rng: DetectorResult(task.detector, DetectorStatus.FAILED, "injected"),
    ):
        cluster.cut_links()
        status, _ = wait_for_image(cluster, rival_id)
    assert sorted(status.detector_problems) == NAMES
    cluster.scheduler.advance_clock(5.0)
    reply = cluster.ledgers[MAIN].machine.supplements.reprocess_image(rival_id, ReprocessRequest())
    assert reply.detectors == NAMES
    _, batch = wait_for_image(cluster, f"{rival_id}+supp1")
    assert list_subtracted_files(batch) == [rival.files[name] for name in NAMES]
    assert batch.decode_batch().parent_image_id == rival_id


def test_rival_that_release_0_5_dismissed_becomes_an_image():
    cluster, _, rival, rival_id = seal_rival_at_emptied_summit()
    with mock.patch.object(SupplementSealer, "handle_tick"):
        cluster.cut_links()
        cluster.scheduler.advance_clock(10.0)
        for ledger in cluster.ledgers.values():
            (manifest,) = ledger.machine.contents.get_contents(rival.key).rivals
            sets = ledger.machine.context.sets
            sets.defeated = SequenceSet.from_numbers([manifest.sequence])
            sets.examined_for_owed_alerts |= sets.defeated
        cluster.scheduler.advance_clock(1.0)
    for ledger in cluster.ledgers.values():
        ledger.crash_process()
        ledger.start_process()
    status, batch = wait_for_image(cluster, rival_id)
    assert list_files(*status.manifests) == sorted(rival.files.values())
    assert len(list_subtracted_files(batch)) == len(NAMES)
    assert not cluster.ledgers[MAIN].machine.context.sets.defeated


def test_two_explicit_ids_are_two_images_even_with_equal_bytes():
    cluster, _, rival, rival_id = seal_rival_at_emptied_summit()
    cluster.cut_links()
    wait_for_image(cluster, rival_id)
    key = ObjectKey(ObjectKind.IMAGE, f"{rival.key.object_id}+2")
    copy = Submission(key, {name: replace(file, object_key=key) for name, file in rival.files.items()})
    submit_files(cluster, copy, copy.files, "second")
    status, batch = wait_for_image(cluster, key.object_id)
    assert list_files(*status.manifests) == sorted(copy.files.values())
    assert list_subtracted_files(batch) == [copy.files[name] for name in NAMES]


def test_rival_whose_camera_compresses_its_files_gets_alerts():
    cluster, winner, rival = create_exposures()
    submit_files(cluster, winner, winner.files, "first")
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    rival.files = {f"{name}.fz": replace(rival.files[name], name=f"{name}.fz") for name in NAMES}
    submit_files(cluster, rival, rival.files, "second")
    cluster.cut_links()
    _, batch = wait_for_image(cluster, f"{rival.key.object_id}+rival1")
    assert [entry.detector for entry in batch.manifest.batch_entries] == list(rival.files)


def test_rival_image_names_its_abandoned_files_and_takes_them_later():
    cluster, winner, rival = create_exposures()
    submit_files(cluster, winner, winner.files, "first")
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    submit_files(cluster, rival, rival.files, "second", stalled=NAMES[2:])
    abandon_files(cluster, rival)
    cluster.scheduler.advance_clock(5.0)
    cluster.cut_links()
    status, _ = wait_for_image(cluster, rival_id := f"{rival.key.object_id}+rival1")
    assert sorted(status.detector_problems) == NAMES[2:]
    cluster.scheduler.advance_clock(5.0)
    relay = cluster.relays[RELAY]
    for number, name in enumerate(NAMES[2:], 1):
        upload = next(item for item in declare_again(cluster, rival, SUMMIT).uploads if item.is_needed)
        relay.run_event(relay.store_upload, rival.files[name], decode_ticket(upload.ticket))
        cluster.scheduler.advance_clock(0.5)
        assert not is_told_saved(cluster, rival)
        _, batch = wait_for_image(cluster, f"{rival_id}+supp{number}")
        assert list_subtracted_files(batch) == [rival.files[name]]
    assert list_files(*wait_for_image(cluster, rival_id)[0].manifests) == sorted(rival.files.values())
    assert list_files(*get_status(cluster, winner).manifests) == sorted(winner.files.values())


def test_science_files_join_an_image_that_was_sealed_with_only_its_sidecar():
    cluster, image, _ = create_exposures()
    submit_files(cluster, image, [SIDECAR_NAME], "first", absent=NAMES)
    wait_for_batch(cluster, image)
    empty_isolated_summit(cluster)
    submit_files(cluster, image, image.files, "second", submission_id=image.submission_id)
    cluster.cut_links()
    _, batch = wait_for_image(cluster, f"{image.key.object_id}+supp1")
    assert list_subtracted_files(batch) == [image.files[name] for name in NAMES]
    wait_until_saved(cluster, image)
    assert get_status(cluster, image).rival_files == []


def test_rival_with_a_lost_file_is_not_told_saved():
    cluster, _, rival, _ = seal_rival_at_emptied_summit()
    cluster.relays[RELAY].replace_disk(None)
    cluster.relays[RELAY].start_process()
    cluster.cut_links()
    cluster.wait_until(cluster.ledgers[SUMMIT].machine.losses.find_lost, "the loss", 120)
    cluster.scheduler.advance_clock(60.0)
    core = cluster.ledgers[SUMMIT].machine
    assert not is_told_saved(cluster, rival)
    wait_until_saved(cluster, upload_once(cluster, rival))
    cluster.wait_until(lambda: not core.losses.find_lost(), "the repair")


def submit_copy(cluster, rival, ledger=SUMMIT, **labels):
    """Submit the files of `rival` under another ID."""
    key = ObjectKey(ObjectKind.IMAGE, "copy")
    exposure = replace(rival.declaration.exposure, **labels)
    declaration = replace(rival.declaration, object_key=key, exposure=exposure, reference_id=None)
    files = {name: replace(file, object_key=key) for name, file in rival.files.items()}
    return upload_once(cluster, Submission(key, files, declaration=declaration), ledger=ledger)


def seal_labeled_rival(reference_id=None, **labels):
    cluster, winner, rival = create_exposures()
    submit_files(cluster, winner, winner.files, "first")
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    rival = create_host(cluster, rival, 0, camera_id="second", reference_id=reference_id)
    rival.declaration = replace(rival.declaration, exposure=replace(rival.declaration.exposure, **labels))
    wait_for_manifest(cluster, upload_once(cluster, rival))
    return cluster, rival, f"{rival.key.object_id}+rival1"


@pytest.mark.slow
@pytest.mark.parametrize(
    "mistake", [{"field": "other"}, {"band": "other"}, {"is_calibration": True}, {"reference_id": "other"}]
)
def test_mislabeled_rival_gets_its_alerts_when_it_is_submitted_with_the_right_labels(mistake):
    cluster, rival, rival_id = seal_labeled_rival(**mistake)
    cluster.cut_links()
    cluster.wait_until(lambda: rival_id in cluster.checker.published, "the empty batch", 700)
    assert list_subtracted_files(wait_for_image(cluster, rival_id)[1]) == []
    copy = submit_copy(cluster, rival, field=None, band=None, is_calibration=False)
    assert list_subtracted_files(wait_for_image(cluster, "copy")[1]) == [copy.files[name] for name in NAMES]


@pytest.mark.parametrize("offset_s", [1, 15])
def test_late_file_of_a_rival_from_the_same_camera_stays_with_the_rival(offset_s):
    cluster, winner, rival = create_exposures()
    winner, rival = (
        create_host(cluster, *item, camera_id="camera") for item in ((winner, 0), (rival, offset_s))
    )
    wait_for_batch(cluster, upload_once(cluster, winner, stalled=NAMES[3:]))
    empty_isolated_summit(cluster)
    wait_for_manifest(cluster, upload_once(cluster, rival, stalled=NAMES[3:]))
    upload_once(cluster, rival)
    cluster.cut_links()
    cluster.scheduler.advance_clock(20.0)
    assert list_files(*get_status(cluster, winner).manifests) == [winner.files[name] for name in NAMES[:3]]
    _, batch = wait_for_image(cluster, f"{rival.key.object_id}+rival1")
    assert list_subtracted_files(batch) == [rival.files[name] for name in NAMES]


def test_merged_summaries_have_the_exposure_of_the_batch_while_a_rival_waits():
    cluster, winner, rival, _ = seal_rival_at_emptied_summit()
    summaries = {site: get_status(cluster, rival, name).summary for site, name in SITE_LEDGERS.items()}
    # Of two exposures, the larger one ranks first.
    for extra_bytes in (0, 1):
        summaries["summit"].total_bytes += extra_bytes
        merged = merge_summaries(summaries, list(SITE_LEDGERS), ())
        assert merged.batch and merged.exposure == winner.declaration.exposure
        assert merged.copies["summit"] is not CopyState.HELD


def test_summit_that_gets_the_batch_before_its_manifest_reports_the_winners_exposure():
    cluster, winner, _, _ = seal_rival_at_emptied_summit()
    cluster.network.add_filter(ManifestDelivery, InventoryUpdate, destination=SUMMIT)
    cluster.cut_links()
    cluster.wait_until(lambda: get_status(cluster, winner).summary.batch, "the batch")
    for summary in (get_status(cluster, winner).summary, get_listed_summary(cluster, winner)):
        assert summary.exposure == winner.declaration.exposure
