"""A slow `summit-base` link beside a fast `summit-main` link. All times are virtual."""

from msgspec.structs import replace

from polaris_relay.testbed.simulation.cluster import Scope
from tests.publication.recording import RecordingCluster


def create_cluster(rate_bytes_per_s):
    """Return a cluster whose files go to `base` at that rate, and the senders of `main`'s chunks."""
    cluster, senders = RecordingCluster(Scope.SYSTEM, has_bypass=True), set()
    find_direct_link, main_relay = cluster.network.find_direct_link, cluster.relays["main-relay-0"]
    receive_chunk = main_relay.receive_chunk

    def find_limited_link(source, destination):
        link = find_direct_link(source, destination)
        is_limited = link and (source, destination) == ("summit-relay-0", "base-relay-0")
        return replace(link, rate_bytes_per_s=rate_bytes_per_s) if is_limited else link

    def record_sender(sender, *arguments):
        senders.add(sender)
        receive_chunk(sender, *arguments)

    cluster.network.find_direct_link, main_relay.receive_chunk = find_limited_link, record_sender
    return cluster, senders


def test_images_take_the_bypass_and_every_site_gets_their_files():
    cluster, _ = create_cluster(1.5e5)
    for _ in range(2):
        assert cluster.publish_image()[1] < 20.0
    del cluster.network.find_direct_link
    cluster.wait_for_convergence()


def test_bypass_carries_no_file_while_the_cheaper_link_is_fast():
    cluster, senders = create_cluster(1e7)
    cluster.publish_image()
    cluster.scheduler.advance_clock(20.0)
    assert senders == {"base-relay-0"}
