"""A relay that restarts between storing and forwarding a fresh file no longer pushes it."""

import pytest

from polaris_relay.ledger.acquisition import FRESH_RETRY_S
from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import FileRequest, ProcessResults, ShareQuery
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster


def test_each_retry_for_a_fresh_image_asks_the_upstream_site():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=1))
    cluster.network.add_filter(ProcessResults)
    # Without receipts no site is a known holder, so the requests rotate through the neighbors.
    for site in ("summit", "base"):
        cluster.network.add_filter(ShareQuery, source=f"{site}-ledger")
    requests = cluster.network.add_filter(FileRequest, source=MAIN)
    base_relay, main_relay = cluster.relays["base-relay-0"], cluster.relays["main-relay-0"]
    for name in ("main-relay-0", "archive-relay-0"):
        cluster.relays[name].crash_process()
    files = cluster.submit_object().files.values()
    cluster.wait_until(lambda: all(map(base_relay.disk.holds_file, files)), "the files at base")
    base_relay.crash_process()
    for name in ("base-relay-0", "main-relay-0", "archive-relay-0"):
        cluster.relays[name].start_process()
    cluster.wait_until(lambda: requests.withheld, "the first request")
    for _ in range(3):
        requests.withheld.clear()
        cluster.scheduler.advance_clock(1.5 * FRESH_RETRY_S)
        assert "base-relay-0" in dict(requests.withheld)
    cluster.network.release_filter(requests)
    cluster.wait_until(lambda: all(map(main_relay.disk.holds_file, files)), "the files at main")


@pytest.mark.parametrize("dead_relay", ["base-relay-0", "base-relay-1"])
def test_main_pulls_files_through_base_while_its_ledger_is_dead(dead_relay):
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=2))
    cluster.ledgers[BASE].crash_process()
    cluster.scheduler.advance_clock(5.0)
    base_relays = [cluster.relays[name] for name in ("base-relay-0", "base-relay-1")]
    for relay in base_relays:
        relay.crash_process()
    submission = cluster.submit_image_once(Partner.PRIMARY)
    cluster.scheduler.advance_clock(3.0)
    for name in ("summit-relay-0", "summit-relay-1"):
        cluster.relays[name].crash_process()
        cluster.relays[name].start_process()
    next(relay for relay in base_relays if relay.name != dead_relay).start_process()
    cluster.wait_until(lambda: submission.key.object_id in cluster.checker.published, "the batch", 20.0)
