"""A move, or the release of a second copy, never leaves a site without a file."""

import pytest

from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from tests.simulation.test_repair import OCEAN_LINKS, cut_links, save_images
from tests.simulation.test_small_disks import create_cluster


def start_ocean_outage():
    """Return a cluster whose summit holds second copies, and a function that counts the summit's files."""
    cluster = create_cluster(relay_count=3)
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, 6, file_sizes={f"D{index}.fits": 1000 for index in range(4)})
    disks = [relay.disk for relay in cluster.relays.values() if relay.site == "summit"]

    def count_copies():
        return {sum(disk.holds_file(file) for disk in disks) for file in files}

    cluster.wait_until(lambda: count_copies() == {2}, "the second copies", 90.0)
    return cluster, count_copies


@pytest.mark.parametrize("restart_interval_s", [None, 0.7, 3.1])
def test_site_keeps_every_file_while_it_releases_second_copies(restart_interval_s):
    """The checker examines the disks after each deletion."""
    cluster, count_copies = start_ocean_outage()
    cut_links(cluster, [])
    for index in range(9 if restart_interval_s else 0):
        relay = cluster.relays[f"summit-relay-{index % 3}"]
        relay.crash_process()
        cluster.scheduler.advance_clock(restart_interval_s)
        relay.start_process()
        cluster.scheduler.advance_clock(1.0)
    cluster.wait_until(lambda: count_copies() == {1}, "the releases", 120.0)


def test_checker_detects_the_release_of_the_last_copy_at_a_site(monkeypatch):
    cluster, _ = start_ocean_outage()
    assign_shares = SiteHoldings.assign_shares

    def omit_first_relay(holdings, *arguments):
        shares = assign_shares(holdings, *arguments)
        return {relay: share for relay, share in shares.items() if relay != "summit-relay-0"}

    monkeypatch.setattr(SiteHoldings, "assign_shares", omit_first_relay)
    cut_links(cluster, [])
    with pytest.raises(PromiseViolationError, match="has released the last copy"):
        cluster.scheduler.advance_clock(90.0)
