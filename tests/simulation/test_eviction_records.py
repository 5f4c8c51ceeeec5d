"""A site remembers an eviction although the relay that held the files dies."""

from polaris_relay.protocol.custody_messages import FileRequest
from polaris_relay.testbed.simulation.cluster import SUMMIT
from tests.simulation.test_repair import list_verify_problems, save_images
from tests.simulation.test_small_disks import count_files, create_cluster, limit_capacity


def test_evicted_small_images_are_not_fetched_again_when_their_owner_dies():
    cluster = create_cluster(relay_count=2)
    files = save_images(cluster, 8, file_sizes={"D0.fits": 1000})
    cluster.wait_for_convergence()
    limit_capacity(cluster, "summit", 0)
    cluster.wait_until(lambda: not count_files(cluster, "summit", files), "the evictions")
    for file in files:
        assert not list_verify_problems(cluster, "summit", file)
    cluster.scheduler.advance_clock(2.0)
    holdings = cluster.ledgers[SUMMIT].machine.holdings
    evicted = holdings.evicted
    requests = cluster.network.add_filter(FileRequest, source=SUMMIT)
    cluster.relays["summit-relay-0"].crash_process()
    cluster.scheduler.advance_clock(5.0)
    assert holdings.evicted == evicted and len(evicted) == len(files)
    requested = (
        file for _, e in requests.withheld for fs in e.message.files_by_target.values() for file in fs
    )
    assert not set(requested).intersection(files)
