"""A reference is as urgent as the image that waits for it."""

from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.protocol.custody_messages import FileRequest, Urgency
from polaris_relay.testbed.simulation.cluster import BASE, MAIN
from tests.simulation.test_small_disks import create_cluster, delete_files


def test_reference_of_a_fresh_image_is_requested_as_fresh():
    cluster = create_cluster()
    (reference,) = cluster.camera.submissions
    requests = cluster.network.add_filter(FileRequest)
    for site in ("base", "main"):
        delete_files(cluster, site, reference.files.values())
    cluster.submit_object()
    cluster.scheduler.advance_clock(3.0)
    fresh_requesters = {
        envelope.source
        for _, envelope in requests.withheld
        for files in envelope.message.files_by_target.values()
        if files[0].object_key.kind is ObjectKind.REFERENCE and envelope.message.urgency is Urgency.FRESH
    }
    assert fresh_requesters == {BASE, MAIN}
    cluster.network.release_filter(requests)
    cluster.wait_for_commit()
