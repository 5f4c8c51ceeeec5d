"""A fault of the summit during an upload delays the image, and does not seal it as partial."""

import pytest

from polaris_relay.testbed.simulation.camera import OBJECT_BYTES
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster

RELAY = "summit-relay-0"
SEAL_TIMEOUT_S = 5.0


def upload_first_file(cluster, monkeypatch):
    """Submit an image whose second file does not arrive until `monkeypatch` is undone."""
    relay, sealer = cluster.relays[RELAY], cluster.ledgers[SUMMIT].machine.sealer
    store_upload = relay.store_upload
    monkeypatch.setattr(
        relay, "store_upload", lambda file, ticket: file.name == "D0.fits" and store_upload(file, ticket)
    )
    key = cluster.submit_object().key
    cluster.wait_until(lambda: sealer.submissions[key].files, "the first file")
    return key


def list_missing_files(cluster, key):
    manifests = cluster.ledgers[SUMMIT].machine.state.manifests
    cluster.wait_until(lambda: manifests.list_manifests(key), "the manifest")
    return list(manifests.list_manifests(key)[0].missing_files)


def test_image_is_sealed_as_partial_when_the_camera_omits_a_file(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=SEAL_TIMEOUT_S)
    assert list_missing_files(cluster, upload_first_file(cluster, monkeypatch)) == ["D1.fits"]


@pytest.mark.parametrize(
    ("node_name", "fault", "repair"),
    [
        (SUMMIT, "pause_process", "resume_process"),
        (RELAY, "pause_process", "resume_process"),
        (RELAY, "crash_process", "start_process"),
    ],
)
def test_node_fault_longer_than_the_seal_timeout_drops_no_file(monkeypatch, node_name, fault, repair):
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=SEAL_TIMEOUT_S)
    key = upload_first_file(cluster, monkeypatch)
    getattr(cluster.processes[node_name], fault)()
    monkeypatch.undo()
    cluster.scheduler.advance_clock(2 * SEAL_TIMEOUT_S)
    getattr(cluster.processes[node_name], repair)()
    assert list_missing_files(cluster, key) == []


def test_full_summit_waits_for_an_eviction_and_drops_no_file(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=SEAL_TIMEOUT_S)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.publish_image([BASE_GATEWAY])
    cluster.relays[RELAY].disk.capacity_bytes = 3 * OBJECT_BYTES - 1
    key = upload_first_file(cluster, monkeypatch)
    monkeypatch.undo()
    cluster.scheduler.advance_clock(2 * SEAL_TIMEOUT_S)
    cluster.cut_links()
    assert list_missing_files(cluster, key) == []
