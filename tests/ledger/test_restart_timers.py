"""After a restart, no step of the first image waits for a periodic timer. All times are virtual."""

import pytest

from polaris_relay.ledger.ingest.sealing import TAKEOVER_DELAY_S
from polaris_relay.ledger.inventories import HEARTBEAT_INTERVAL_S
from polaris_relay.testbed.simulation.cluster import BASE, SUMMIT, Scope
from tests.publication.recording import RecordingCluster


def restart_site(cluster, site, downtime_s):
    for process in cluster.list_site_processes(site):
        process.crash_process()
    cluster.scheduler.advance_clock(downtime_s)
    for process in cluster.list_site_processes(site):
        process.start_process()
    for process in cluster.processes.values():
        process.update_view()


@pytest.mark.parametrize("downtime_s", [5.0, 5.15, 5.3])
def test_restarted_site_exchanges_inventories_before_the_next_heartbeat(downtime_s):
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    restart_site(cluster, "base", downtime_s)
    summit, base = (cluster.ledgers[name].machine.inventories for name in (SUMMIT, BASE))
    cluster.wait_until(
        lambda: "base" in summit.reachable_sites and "summit" in base.reachable_sites,
        "the inventories",
        HEARTBEAT_INTERVAL_S / 4,
    )


def test_restarted_replica_seals_a_new_image_without_the_takeover_delay():
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    restart_site(cluster, "summit", 5.0)
    core = cluster.ledgers[SUMMIT].machine
    cluster.wait_until(lambda: core.is_ready(cluster.scheduler.now), "readiness")
    submission = cluster.camera.create_submission()
    cluster.camera.submit_once(submission, cluster.ledgers[SUMMIT])
    disk = cluster.relays["summit-relay-0"].disk
    cluster.wait_until(lambda: all(map(disk.holds_file, submission.files.values())), "the upload")
    cluster.wait_until(
        lambda: core.contents.get_contents(submission.key).is_sealed, "the manifest", TAKEOVER_DELAY_S / 2
    )
