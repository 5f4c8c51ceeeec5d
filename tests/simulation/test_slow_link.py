"""A slow `summit-base` link beside a fast `summit-main` link. All times are virtual."""

from msgspec.structs import replace

from polaris_relay.protocol.network import LinkEstimate
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.publication.recording import RecordingCluster

FRAME_SIZES = {"D0.fits": 30_000_000, "D1.fits": 30_000_000}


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


def test_frames_meet_the_deadline_although_the_cheaper_link_needs_two_deadlines_for_each():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, has_bypass=True, tick_interval_s=0.2))
    get_estimate, rates = cluster.network._get_estimate, {"summit-base": 5e5, "summit-main": 1e8}

    def get_limited_estimate(name):
        return LinkEstimate(rates[name], 0.1) if name in rates else get_estimate(name)

    cluster.network._get_estimate = get_limited_estimate
    for process in cluster.processes.values():
        process.update_view()
    for _ in range(2):
        image = cluster.camera.create_submission(file_sizes=FRAME_SIZES)
        cluster.camera.submit_until_finished(image)
        stores, image_id = [gateway.batches for gateway in cluster.gateways.values()], image.key.object_id
        cluster.scheduler.advance_clock(15.0)
        assert stores and all(store.find_header(image_id) for store in stores)
        assert {(image_id, name) for name in FRAME_SIZES} <= cluster.checker.alert_images.keys()
