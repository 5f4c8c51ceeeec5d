"""Scripted faults in the simulator. Its checker fails as soon as a detector's alerts are published twice."""

import contextlib
import copy
import random

import pytest

from polaris_relay.model.batch import DetectorResult, DetectorStatus
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import ImageManifest
from polaris_relay.model.supplements import ReprocessRequest, ReprocessState
from polaris_relay.protocol.custody_messages import ManifestDelivery
from polaris_relay.protocol.publication_messages import BatchTransfer
from polaris_relay.testbed.simulation import relay_process
from polaris_relay.testbed.simulation.camera import OBJECT_BYTES
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import OCEAN_LINKS, RecordingCluster

DETECTORS = ("D0.fits", "D1.fits")


def publish_partial_image(cluster):
    """Return an image whose batch lacks D1.fits. The camera uploads that file at its next retry."""
    submission = cluster.camera.create_submission()
    submission.stalled_names.add("D1.fits")
    cluster.camera.submit_until_finished(submission)
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the partial batch")
    submission.stalled_names.clear()
    return submission


def publish_failed_image(cluster, monkeypatch):
    """Return the ID of an image on both of whose detectors the pipeline has failed."""
    with monkeypatch.context() as patch:
        patch.setattr(
            relay_process,
            "create_result",
            lambda task, rng: DetectorResult(task.detector, DetectorStatus.FAILED, "injected"),
        )
        submission = cluster.submit_object()
        cluster.checker.failing_files.update(submission.files.values())
        cluster.wait_for_convergence()
    return submission.key.object_id


def request_reprocessing(cluster, name, image_id):
    """Return the reply, or None if the ledger cannot give one yet."""
    ledger, replies = cluster.ledgers[name], []

    def send_request():
        with contextlib.suppress(NotFoundError, RetryableError):
            replies.append(ledger.machine.supplements.reprocess_image(image_id, ReprocessRequest()))

    ledger.run_event(send_request)
    return replies[0] if replies else None


def wait_for_alerts(cluster, image_id):
    """Return the image under which each detector's alerts were published."""
    published = cluster.checker.alert_images
    cluster.wait_until(lambda: all((image_id, name) in published for name in DETECTORS), "all alerts", 180)
    return [published[image_id, name] for name in DETECTORS]


@pytest.mark.parametrize("cuts", [(), OCEAN_LINKS])
def test_late_file_yields_a_supplementary_image(cuts):
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    cluster.cut_links("public-internet", *cuts)
    if cuts:
        cluster.restart_ledger(BASE)
        cluster.scheduler.advance_clock(3.0)
    image_id = publish_partial_image(cluster).key.object_id
    assert wait_for_alerts(cluster, image_id) == [image_id, f"{image_id}+supp1"]
    cluster.cut_links()
    cluster.wait_for_convergence()
    assert len(cluster.checker.published) == 2


def test_resubmission_to_an_empty_summit_completes_a_partial_batch():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    submission = publish_partial_image(cluster)
    cluster.network.cuts = [
        (name, site) for name, link in cluster.config.links.items() for site in link.sites
    ]
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.scheduler.advance_clock(10.0)
    manifests = cluster.ledgers[SUMMIT].machine.manifests.list_manifests(submission.key)
    assert [(len(manifest.entries), type(manifest)) for manifest in manifests] == [(2, ImageManifest)]
    cluster.cut_links()
    image_id = submission.key.object_id
    assert wait_for_alerts(cluster, image_id) == [image_id, f"{image_id}+supp1"]


def test_two_sites_that_reprocess_in_a_partition_publish_one_supplement(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id = publish_failed_image(cluster, monkeypatch)
    cluster.cut_links("public-internet", *OCEAN_LINKS)
    reply = request_reprocessing(cluster, BASE, image_id)
    assert (reply.state, reply.image_id) == (ReprocessState.CREATED, f"{image_id}+supp1")
    assert request_reprocessing(cluster, BASE, image_id).state is ReprocessState.PENDING
    assert wait_for_alerts(cluster, image_id) == [reply.image_id] * 2
    cluster.network.add_filter(BatchTransfer, ManifestDelivery, destination=MAIN)
    cluster.cut_links()
    assert request_reprocessing(cluster, MAIN, image_id) == reply
    cluster.scheduler.advance_clock(10.0)
    cluster.network.filters.clear()
    cluster.wait_for_convergence()
    assert request_reprocessing(cluster, MAIN, image_id).state is ReprocessState.COMPLETE
    assert len(cluster.checker.published) == 2


@pytest.mark.parametrize("seed", range(6))
def test_repeated_requests_with_rollbacks_publish_each_detector_once(monkeypatch, seed):
    cluster, rng = RecordingCluster(Scope.SYSTEM), random.Random(seed)
    image_id = publish_failed_image(cluster, monkeypatch)
    snapshots = {name: cluster.ledgers[name].copy_disk() for name in (BASE, MAIN)}
    create_result = relay_process.create_result

    def fail_randomly(task, task_rng):
        is_failing = rng.random() < 0.7
        failure = DetectorResult(task.detector, DetectorStatus.FAILED, "injected")
        return failure if is_failing else create_result(task, task_rng)

    monkeypatch.setattr(relay_process, "create_result", fail_randomly)
    for _ in range(25):
        if rng.random() < 0.3 and not cluster.checker.losses.unrecovered_ledgers:
            name = rng.choice((BASE, MAIN))
            cluster.lose_disk(name, copy.deepcopy(snapshots[name]))
        cluster.scheduler.advance_clock(rng.uniform(0, 2))
        for name in (BASE, MAIN):
            request_reprocessing(cluster, name, image_id)
    monkeypatch.undo()
    cluster.wait_for_convergence()
    request_reprocessing(cluster, BASE, image_id)
    assert all(name.startswith(f"{image_id}+supp") for name in wait_for_alerts(cluster, image_id))
    cluster.wait_for_convergence()


def test_base_takes_back_evicted_files_to_reprocess_them_during_an_ocean_outage(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id = publish_failed_image(cluster, monkeypatch)
    disk, files = cluster.relays["base-relay-0"].disk, cluster.camera.submissions[-1].files.values()
    disk.capacity_bytes = int(2.05 * OBJECT_BYTES)
    cluster.wait_until(lambda: not any(map(disk.holds_file, files)), "the eviction")
    disk.capacity_bytes = int(2.2 * OBJECT_BYTES)
    cluster.cut_links("public-internet", *OCEAN_LINKS)
    assert request_reprocessing(cluster, BASE, image_id).state is ReprocessState.CREATED
    assert wait_for_alerts(cluster, image_id) == [f"{image_id}+supp1"] * 2


def test_file_added_at_an_empty_and_isolated_summit_yields_a_supplementary_image():
    cluster = RecordingCluster(Scope.SYSTEM)
    submission = cluster.camera.create_submission()
    late_file = submission.files.pop("D1.fits")
    cluster.camera.submit_until_finished(submission)
    cluster.wait_for_convergence()
    cluster.cut_links("summit-base", "public-internet")
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    submission.files["D1.fits"] = late_file
    cluster.camera.submit_subset(submission, {"D1.fits"}, adds_files=True)
    manifests = cluster.ledgers[SUMMIT].machine.manifests
    cluster.wait_until(lambda: manifests.list_manifests(submission.key), "the second manifest")
    cluster.cut_links()
    image_id = submission.key.object_id
    assert wait_for_alerts(cluster, image_id) == [image_id, f"{image_id}+supp1"]


def test_lost_late_file_does_not_withhold_the_alerts_of_another():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    submission = cluster.camera.create_submission(file_sizes=dict.fromkeys((*DETECTORS, "lost.fits"), 1000))
    cluster.camera.submissions.remove(submission)
    reference = cluster.camera.create_submission(ObjectKind.REFERENCE, dict.fromkeys(submission.files, 1000))
    cluster.camera.submit_until_finished(reference)
    cluster.wait_until(lambda: reference.is_finished, "the distribution")
    submission.stalled_names = {"D1.fits", "lost.fits"}
    cluster.camera.submit_once(submission)
    image_id, summit = submission.key.object_id, cluster.ledgers[SUMMIT].machine
    cluster.wait_until(lambda: image_id in cluster.checker.published, "the partial batch")
    cluster.cut_links("summit-base")
    submission.stalled_names.clear()
    cluster.camera.submit_once(submission)
    cluster.wait_until(lambda: summit.contents.list_complete_sequences(submission.key), "the late files")
    cluster.relays["summit-relay-0"].corrupt_file(submission.files["lost.fits"])
    cluster.cut_links()
    assert wait_for_alerts(cluster, image_id) == [image_id, f"{image_id}+supp1"]
    batches = cluster.ledgers[BASE].batches
    cluster.wait_until(lambda: batches.find_sequence(f"{image_id}+supp1"), "the batch at base")
    results = batches.get_batch(batches.find_sequence(f"{image_id}+supp1")).decode_batch().results
    assert [result.reason for result in results] == [
        None,
        "no host that answers has an intact copy of the file",
    ]


def test_batch_is_on_time_without_an_unreachable_reference_file_whose_alerts_follow():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.wait_for_convergence()
    cluster.cut_links("public-internet", *OCEAN_LINKS)
    for name in ("summit-relay-0", "base-relay-0"):
        cluster.relays[name].corrupt_file(cluster.camera.submissions[0].files["D1.fits"])
    image_id = cluster.submit_object().key.object_id
    cluster.wait_until(lambda: image_id in cluster.checker.published, "the batch", timeout_s=60)
    cluster.scheduler.advance_clock(40.0)
    assert list(cluster.checker.published) == [image_id]
    cluster.cut_links()
    assert wait_for_alerts(cluster, image_id) == [image_id, f"{image_id}+supp1"]
