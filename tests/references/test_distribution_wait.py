"""An object is distributed only by the reports of sites that still answer. All times are virtual."""

import pytest

from polaris_relay.ledger.status import has_reached
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope
from tests.publication.recording import RecordingCluster


@pytest.mark.parametrize("kind", [ObjectKind.REFERENCE, ObjectKind.IMAGE])
def test_receipt_of_a_site_that_is_down_with_erased_disks_does_not_count(kind):
    cluster = RecordingCluster(Scope.SYSTEM, has_bypass=True)
    summit = cluster.ledgers[SUMMIT].machine
    for process in cluster.list_site_processes("main"):
        process.crash_process()
    submission = cluster.submit_object(kind)
    cluster.wait_until(lambda: has_reached(summit, submission.key, Milestone.SAVED), "the receipt of base")
    for process in cluster.list_site_processes("base"):
        process.replace_disk(None)
    cluster.scheduler.advance_clock(5.0)
    for process in cluster.list_site_processes("main"):
        process.start_process()
    (sequence,) = summit.manifests.list_sequences(submission.key)
    cluster.wait_until(lambda: sequence in summit.inventories.get_inventory("main").receipts, "main", 11.0)
    cluster.scheduler.advance_clock(1.0)
    assert all("main" in cluster.checker.find_file_sites(file) for file in submission.files.values())
    assert not has_reached(summit, submission.key, Milestone.DISTRIBUTED)
    for process in cluster.list_site_processes("base"):
        process.start_process()
    cluster.wait_until(lambda: has_reached(summit, submission.key, Milestone.DISTRIBUTED), "the distribution")
