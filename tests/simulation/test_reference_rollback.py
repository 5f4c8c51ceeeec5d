"""A rolled-back summit pins no replaced reference while it reconnects."""

from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, MAIN, SUMMIT, Scope
from polaris_relay.testbed.simulation.process import WALL_CLOCK_ORIGIN
from tests.publication.recording import RecordingCluster

RETRY_INTERVAL_S = 0.004
"""The mean interval between the declarations of 63 images that each retry every 0.25 s."""


def roll_back_across_new_reference(cluster):
    """Return the ID of a distributed reference that the isolated summit has lost."""
    snapshots = {name: cluster.processes[name].copy_disk() for name in (SUMMIT, "summit-relay-0")}
    reference = cluster.camera.create_submission(ObjectKind.REFERENCE)
    cluster.camera.submit_until_finished(reference)
    cluster.wait_until(lambda: reference.is_finished, "the distribution")
    cluster.cut_links("summit-base", "public-internet")
    for name, snapshot in snapshots.items():
        cluster.processes[name].replace_disk(snapshot)
    for name in snapshots:
        cluster.processes[name].start_process()
    cluster.scheduler.advance_clock(cluster.config.cluster.seal_timeout_s + 1)
    return reference.key.object_id


def find_pinned_reference(cluster, known_id, timeout_s=5.0):
    """Declare an image until it is accepted. Return its reference ID, or None after `timeout_s`."""
    core, scheduler = cluster.ledgers[SUMMIT].machine, cluster.scheduler
    declaration = Declaration(
        ObjectKey(ObjectKind.IMAGE, "after-rollback"),
        Exposure(WALL_CLOCK_ORIGIN + scheduler.now),
        [DeclaredFile("D0.fits"), DeclaredFile("D1.fits")],
        token=core.state.incarnation,
        known_reference_ids=[known_id],
    )
    for _ in range(round(timeout_s / RETRY_INTERVAL_S)):
        try:
            core.sealer.declare_object(declaration, scheduler.now)
            return core.sealer.submissions[declaration.object_key].reference_id
        except RetryableError:
            scheduler.advance_clock(RETRY_INTERVAL_S)
    return None


def restore_links(cluster):
    cluster.network.cuts = []
    cluster.update_topology()


def test_declaration_directly_after_the_first_inventory_pins_the_new_reference():
    cluster = RecordingCluster(Scope.SYSTEM)
    expected_id = roll_back_across_new_reference(cluster)
    assert find_pinned_reference(cluster, expected_id) is None
    restore_links(cluster)
    assert find_pinned_reference(cluster, expected_id) == expected_id


def test_peer_without_the_new_reference_does_not_end_the_refusal():
    cluster = RecordingCluster(Scope.SYSTEM)
    for name in (ARCHIVE, "archive-relay-0"):
        cluster.processes[name].crash_process()
    expected_id = roll_back_across_new_reference(cluster)
    for name in (BASE, MAIN):
        cluster.processes[name].crash_process()
    cluster.scheduler.advance_clock(3.0)
    for name in (ARCHIVE, "archive-relay-0"):
        cluster.processes[name].start_process()
    cluster.cut_links()
    assert cluster.ledgers[SUMMIT].machine.state.inventories.reachable_sites == ["archive"]
    assert find_pinned_reference(cluster, expected_id) is None
    cluster.processes[BASE].start_process()
    assert find_pinned_reference(cluster, expected_id) == expected_id


def test_reference_that_no_site_knows_does_not_block_a_connected_summit():
    assert find_pinned_reference(RecordingCluster(Scope.SYSTEM), "unknown") is not None
