"""A draining relay gives all of its files to its siblings. All times are virtual."""

from msgspec.structs import replace

from polaris_relay.ledger.health_facts import count_relay_objects
from polaris_relay.testbed.simulation.cluster import ARCHIVE
from tests.simulation.test_repair import save_images
from tests.simulation.test_small_disks import FILE_SIZES, create_cluster, delete_files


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
