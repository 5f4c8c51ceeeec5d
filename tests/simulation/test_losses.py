"""A file counts as lost only if no site may have it."""

import pytest

from polaris_relay.model.supplements import LOST_FILE_REASON
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_repair import OCEAN_LINKS, cut_links


@pytest.mark.parametrize("is_catalog_lost", [False, True])
def test_restart_in_an_outage_loses_no_alerts_of_a_file_that_main_holds(is_catalog_lost):
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, gateways_per_site=0, tick_interval_s=0.1))
    cluster.network.filters.append(MessageFilter((ProcessResults,)))
    submission = cluster.submit_object()
    cluster.wait_until(lambda: submission.is_finished, "the second site")
    cluster.scheduler.advance_clock(3.0)
    cut_links(cluster, OCEAN_LINKS)
    for name in ("base-relay-0", "base-ledger"):
        process = (cluster.relays | cluster.ledgers)[name]
        process.replace_disk(None)
        process.start_process()
    corrupt_file, image_id = submission.files["D0.fits"], submission.key.object_id
    cluster.relays["summit-relay-0"].corrupt_file(corrupt_file)
    cluster.checker.failing_files.add(corrupt_file)
    if is_catalog_lost:
        cluster.ledgers[SUMMIT].crash_process()
        del cluster.ledgers[SUMMIT].disk.state["set/remote-receipts"]
        del cluster.ledgers[SUMMIT].disk.state["set/manifests"]
        cluster.ledgers[SUMMIT].start_process()
        cluster.scheduler.advance_clock(3.0)
    cluster.restart_ledger(SUMMIT)
    cluster.network.filters.clear()
    cluster.scheduler.advance_clock(50.0)
    (batch,) = cluster.ledgers[SUMMIT].disk.batches.values()
    assert [result.reason for result in batch.decode_batch().results] == [LOST_FILE_REASON, None]
    cluster.scheduler.advance_clock(50.0)
    assert not cluster.ledgers[SUMMIT].machine.losses.find_lost()

    cut_links(cluster, [])
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "the supplementary image")
    cluster.wait_for_convergence()
    assert cluster.checker.alert_images == {
        (image_id, "D0.fits"): f"{image_id}+supp1",
        (image_id, "D1.fits"): image_id,
    }
