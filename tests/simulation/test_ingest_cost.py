"""What one image costs the summit before it is sealed, and where its file goes. All times are virtual."""

from collections import Counter
from functools import partial
from unittest import mock

import pytest

from polaris_relay.ledger.ingest.spreading import BUSY_INTERVAL_S
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.protocol.ingest_messages import ObjectClosed, SubmissionUpdate, UploadQuery, UploadReport
from polaris_relay.protocol.network import Envelope, Outbox
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.simulation.test_sealing import (
    FILE_SIZES,
    RELAY,
    REPLICAS,
    create_cluster,
    list_manifests,
    wait_for_manifest,
    wait_until_saved,
)

ONE_FILE = {"D0.fits": 1000}


def has_uploaded_file(ingest, image):
    submission = ingest.find_submission(image.key)
    return submission and submission.files


def submit_image(cluster, file_sizes):
    image = cluster.camera.create_submission(file_sizes=file_sizes)
    cluster.camera.submit_once(image, cluster.ledgers[SUMMIT])
    return image


@pytest.mark.parametrize(("file_sizes", "query_count"), [(ONE_FILE, 0), (FILE_SIZES, 1)])
def test_image_that_is_uploaded_at_once_is_queried_by_no_sibling(file_sizes, query_count):
    cluster = create_cluster(3)
    with mock.patch.object(Outbox, "send", autospec=True, side_effect=Outbox.send) as send:
        wait_for_manifest(cluster, submit_image(cluster, file_sizes))
        cluster.scheduler.advance_clock(3.0)
    counts = Counter(type(call.args[2]) for call in send.call_args_list)
    assert counts[UploadQuery] == counts[ObjectClosed] == query_count
    assert counts[SubmissionUpdate] == 2


@pytest.mark.parametrize("loses_reports", [False, True])
def test_siblings_seal_one_file_without_its_client_and_its_ledger(loses_reports):
    cluster = create_cluster(3)
    reports = cluster.network.add_filter(UploadReport) if loses_reports else None
    image = submit_image(cluster, ONE_FILE)
    cluster.scheduler.advance_clock(0.02)
    cluster.ledgers[SUMMIT].crash_process()
    cluster.scheduler.advance_clock(0.5)
    if reports:
        cluster.network.filters.remove(reports)
    wait_for_manifest(cluster, image, "summit-ledger-1")


@pytest.mark.parametrize("interval_s", [0.01, 2 * BUSY_INTERVAL_S])
def test_images_of_a_busy_reference_use_every_summit_relay_and_both_holders(interval_s):
    """K530."""
    cluster = RecordingCluster(Scope.SYSTEM, relay_count=4)
    reference = cluster.camera.create_submission(ObjectKind.REFERENCE, ONE_FILE)
    cluster.camera.submit_until_finished(reference)
    wait_until_saved(cluster, reference)
    cluster.scheduler.advance_clock(2.0)
    images = []
    for _ in range(32 if interval_s < BUSY_INTERVAL_S else 6):
        images.append(submit_image(cluster, ONE_FILE))
        cluster.scheduler.advance_clock(interval_s)
    entries = [wait_for_manifest(cluster, image).entries[0] for image in images]
    placement = cluster.ledgers[SUMMIT].machine.context.placement
    owners = {
        site: {placement.list_owners(site, entry)[0] for entry in entries}
        for site in ("summit", "base", "main")
    }
    is_busy = interval_s < BUSY_INTERVAL_S
    assert len(owners["summit"]) == (4 if is_busy else 1)
    for site in ("base", "main"):
        holders = placement.list_owners(site, wait_for_manifest(cluster, reference).entries[0])
        assert owners[site] == set(holders if is_busy else holders[:1])


def test_siblings_seal_no_duplicate_while_the_declaring_ledger_becomes_slower():
    """K532."""
    cluster = create_cluster(3)
    for delay_s in (0.3, 0.7, 1.5):
        reports = cluster.network.add_filter(UploadReport, destination=SUMMIT)
        updates = cluster.network.add_filter(SubmissionUpdate, destination=SUMMIT)
        image = submit_image(cluster, ONE_FILE)
        sibling = cluster.ledgers[REPLICAS[1]].machine.ingest
        cluster.wait_until(partial(has_uploaded_file, sibling, image), "the upload")
        cluster.scheduler.advance_clock(delay_s)
        assert not any(list_manifests(cluster, image, ledger) for ledger in REPLICAS)
        for item in (reports, updates):
            cluster.network.filters.remove(item)
        ledger = cluster.ledgers[SUMMIT]
        report = UploadReport(image.key, {image.submission_id: list(image.files.values())}, is_complete=False)
        ledger.receive_message(Envelope(RELAY, report, cluster.scheduler.now))
        cluster.scheduler.advance_clock(1.0)
        assert [len(list_manifests(cluster, image, ledger)) for ledger in REPLICAS] == [1, 1, 1]
