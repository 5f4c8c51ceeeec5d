"""A declaration tells the relays that will process a large image which reference files to prepare."""

import pytest

from polaris_relay.ledger.ingest.announcements import MIN_DECLARED_FILE_BYTES
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.ingest_messages import ReferenceNotice
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster


@pytest.mark.parametrize("size", [MIN_DECLARED_FILE_BYTES, 1000], ids=["large", "small"])
def test_only_the_relay_that_processes_a_large_file_is_told_of_its_reference(size):
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 2, gateways_per_site=0))
    file_sizes = {f"D{index}.fits": size for index in range(4)}
    cluster.camera.submit_until_finished(cluster.camera.create_submission(ObjectKind.REFERENCE, file_sizes))
    cluster.wait_for_convergence()
    notices, results = map(cluster.network.add_filter, (ReferenceNotice, ProcessResults))
    cluster.camera.submit_until_finished(cluster.camera.create_submission(file_sizes=file_sizes))

    def list_runs():
        return {
            (item.source, task.reference) for _, item in results.withheld for task, _ in item.message.results
        }

    cluster.wait_until(lambda: len(list_runs()) == 2 * len(file_sizes), "the results of both sites")
    notified = {(relay, file) for relay, item in notices.withheld for file in item.message.files}
    assert notified == (list_runs() if size >= MIN_DECLARED_FILE_BYTES else set())
