"""An `object_count` of 0 permits the removal of a relay, so it must never hide a file."""

from msgspec.structs import replace

from polaris_relay.ledger.health_facts import count_relay_objects
from polaris_relay.ledger.status import get_site_status
from polaris_relay.protocol.custody_messages import ShareQuery
from polaris_relay.testbed.simulation.cluster import ARCHIVE, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_repair import save_images
from tests.simulation.test_small_disks import FILE_SIZES, create_cluster, delete_files

RELAY = "summit-relay-0"


def get_object_count(cluster):
    status = get_site_status(cluster.ledgers[SUMMIT].machine, cluster.scheduler.now)
    return next(node.object_count for node in status.nodes if node.name == RELAY)


def test_count_of_a_silent_relay_is_unknown():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM))
    cluster.relays[RELAY].pause_process()
    cluster.scheduler.advance_clock(3.0)
    assert get_object_count(cluster) is None


def test_image_counts_from_its_first_upload_until_it_is_claimed():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM))
    cluster.network.add_filter(ShareQuery, destination=RELAY)
    cluster.camera.stalled_names = {"D1.fits"}
    submission = cluster.submit_object()
    cluster.scheduler.advance_clock(2.0)
    assert get_object_count(cluster) == 2
    cluster.camera.stalled_names = set()
    cluster.scheduler.advance_clock(3.0)
    assert cluster.ledgers[SUMMIT].machine.manifests.list_sequences(submission.key)
    assert get_object_count(cluster) == 2


def test_drain_moves_the_other_files_of_an_image_with_a_lost_file():
    cluster = create_cluster(relay_count=2)
    files = save_images(cluster, file_sizes=FILE_SIZES)
    cluster.wait_for_convergence()
    draining, sibling = (cluster.relays[f"archive-relay-{index}"] for index in range(2))
    lost_file, intact_file = sorted(files, key=draining.disk.holds_file)
    for site in cluster.config.sites:
        delete_files(cluster, site, [lost_file])
    assert draining.disk.holds_file(intact_file)

    for config in (cluster.config, cluster.ledgers[ARCHIVE].installed_config):
        config.nodes[draining.name] = replace(config.nodes[draining.name], draining=True)
    for process in cluster.list_site_processes("archive"):
        process.crash_process()
        process.start_process()
    core = cluster.ledgers[ARCHIVE].machine
    cluster.wait_until(lambda: count_relay_objects(core, draining.name) == 0, "the drain")
    assert not draining.disk.blocks
    assert sibling.disk.holds_file(intact_file)
