"""What one image costs the summit before it is sealed, and where its file goes. All times are virtual."""

from collections import Counter
from unittest import mock

import pytest

from polaris_relay.ledger.ingest.spreading import BUSY_INTERVAL_S
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.protocol.ingest_messages import ObjectClosed, SubmissionUpdate, UploadQuery, UploadReport
from polaris_relay.protocol.network import Outbox
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.simulation.test_sealing import FILE_SIZES, create_cluster, wait_for_manifest, wait_until_saved

ONE_FILE = {"D0.fits": 1000}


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
