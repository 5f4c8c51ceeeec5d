"""A file counts as lost only if no site may have it."""

import pytest

from polaris_relay.config.cluster import Settings
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.supplements import LOST_FILE_REASON
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_repair import OCEAN_LINKS, cut_links


def restart_in_outage(is_catalog_lost, is_corrupted_early, **settings):
    """Return a cluster in an ocean outage and an image, whose D0.fits is corrupt at the restarted summit.

    `main` has the image, and `base` has lost it. While a summit ledger rebuilds its catalog, `base` fetches
    the image again, so it gets an intact file unless that `is_corrupted_early`.
    """
    options = SimulationOptions(Scope.SYSTEM, 1, 0, settings=Settings(**settings), tick_interval_s=0.1)
    cluster = ScriptedCluster(options)
    cluster.network.filters.append(MessageFilter((ProcessResults,)))
    submission = cluster.submit_object()
    cluster.wait_until(lambda: submission.is_finished, "the second site")
    cluster.scheduler.advance_clock(3.0)
    cut_links(cluster, OCEAN_LINKS)
    for name in ("base-relay-0", "base-ledger"):
        process = (cluster.relays | cluster.ledgers)[name]
        process.replace_disk(None)
        process.start_process()
    if is_corrupted_early:
        cluster.relays["summit-relay-0"].corrupt_file(submission.files["D0.fits"])
    if is_catalog_lost:
        cluster.ledgers[SUMMIT].crash_process()
        del cluster.ledgers[SUMMIT].disk.state["set/remote-receipts"]
        del cluster.ledgers[SUMMIT].disk.state["set/manifests"]
        cluster.ledgers[SUMMIT].start_process()
        cluster.scheduler.advance_clock(3.0)
    cluster.restart_ledger(SUMMIT)
    if not is_corrupted_early:
        cluster.relays["summit-relay-0"].corrupt_file(submission.files["D0.fits"])
    cluster.network.filters.clear()
    return cluster, submission


def advance_without_losses(cluster, duration_s):
    for _ in range(round(duration_s / 0.1)):
        cluster.scheduler.advance_clock(0.1)
        assert not any(ledger.machine.losses.find_lost() for ledger in cluster.ledgers.values())


@pytest.mark.parametrize(
    ("is_catalog_lost", "is_corrupted_early", "deadline_s", "outage_s"),
    [
        (False, False, 240.0, 100.0),
        (True, False, 60.0, 100.0),
        (False, False, 20.0, 28.0),
        (True, True, 20.0, 28.0),
    ],
)
def test_restart_in_an_outage_does_not_fail_a_detector_whose_file_main_holds(
    is_catalog_lost, is_corrupted_early, deadline_s, outage_s
):
    """The batch waits for half of `deadline_s`, and at least 30 s for the file of a saved image."""
    cluster, _ = restart_in_outage(is_catalog_lost, is_corrupted_early, deadline_s=deadline_s)
    cluster.ledgers[SUMMIT].attest_disks()
    advance_without_losses(cluster, outage_s)
    cut_links(cluster, [])
    cluster.wait_for_commit()
    cluster.wait_for_convergence()
    (batch,) = cluster.ledgers[SUMMIT].disk.batches.values()
    assert {result.status for result in batch.decode_batch().results} == {DetectorStatus.OK}


@pytest.mark.parametrize(
    ("is_catalog_lost", "is_corrupted_early"), [(False, False), (False, True), (True, True)]
)
def test_restart_in_an_outage_loses_no_alerts_of_a_file_that_main_holds(is_catalog_lost, is_corrupted_early):
    """The outage outlasts the deadline, which the other detector must meet."""
    cluster, submission = restart_in_outage(is_catalog_lost, is_corrupted_early)
    image_id = submission.key.object_id
    cluster.ledgers[SUMMIT].attest_disks()
    advance_without_losses(cluster, 30.0)
    assert not cluster.checker.published
    cluster.checker.failing_files.add(submission.files["D0.fits"])
    advance_without_losses(cluster, 20.0)
    (batch,) = cluster.ledgers[SUMMIT].disk.batches.values()
    assert [result.reason for result in batch.decode_batch().results] == [LOST_FILE_REASON, None]
    advance_without_losses(cluster, 50.0)

    cut_links(cluster, [])
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "the supplementary image")
    cluster.wait_for_convergence()
    assert cluster.checker.alert_images == {
        (image_id, "D0.fits"): f"{image_id}+supp1",
        (image_id, "D1.fits"): image_id,
    }
