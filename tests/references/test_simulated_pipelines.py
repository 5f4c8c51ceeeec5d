"""Which pipeline version a batch uses after an activation, a lost disk or an uninstallation."""

import pytest
from msgspec.structs import replace

from polaris_relay.protocol.custody_messages import InventoryUpdate, ProcessResults
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_references import FIRST_ID, OFFLINE_LINKS, add_reference, seal_image
from tests.references.test_simulated_retirement import retire_reference, wait_for_supplement
from tests.references.test_simulated_supplements import publish_partial_image


def install_pipelines(cluster, *pipeline_ids, sites=("base", "main")):
    for relay in cluster.relays.values():
        if relay.site in sites:
            relay.pipeline_ids = list(pipeline_ids)
            relay.crash_process()
            relay.start_process()
    cluster.advance_past_failover()


@pytest.fixture
def cluster():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    install_pipelines(cluster, "builtin-1", "survey-1", "survey-2")
    return cluster


def activate_pipeline(cluster, pipeline_id):
    activations = cluster.ledgers[SUMMIT].machine.ingest.activations
    cluster.ledgers[SUMMIT].run_event(activations.activate_pipeline, pipeline_id)
    cluster.scheduler.advance_clock(0.01)
    cluster.wait_until(lambda: activations.is_replicated, "the confirmation")


def wait_for_batch(cluster, manifest):
    batches = cluster.ledgers[BASE].batches
    cluster.wait_until(lambda: batches.find_sequence(manifest.object_id), "the batch")
    return batches.get_batch(batches.find_sequence(manifest.object_id))


def wait_for_pipeline_id(cluster, manifest):
    (pipeline_id,) = {task.pipeline_id for task in wait_for_batch(cluster, manifest).manifest.list_tasks()}
    return pipeline_id


@pytest.mark.parametrize("is_isolated", [False, True])
@pytest.mark.parametrize("is_rollback", [False, True])
def test_activation_survives_the_loss_of_the_summit_disk(cluster, is_rollback, is_isolated):
    activate_pipeline(cluster, "survey-1")
    cluster.publish_image()
    snapshot = cluster.ledgers[SUMMIT].copy_disk() if is_rollback else None
    activate_pipeline(cluster, "survey-2")
    cluster.ledgers[SUMMIT].crash_process()
    cluster.cut_links(*OFFLINE_LINKS, *["summit-base"] * is_isolated)
    cluster.lose_disk(SUMMIT, snapshot)
    cluster.advance_past_failover()
    manifest = seal_image(cluster)
    cluster.cut_links(*OFFLINE_LINKS)
    assert wait_for_pipeline_id(cluster, manifest) == "survey-2"


def test_activation_is_confirmed_only_when_both_processing_sites_have_it(cluster):
    updates = cluster.network.add_filter(InventoryUpdate, destination=MAIN)
    activations = cluster.ledgers[SUMMIT].machine.ingest.activations
    cluster.ledgers[SUMMIT].run_event(activations.activate_pipeline, "survey-1")
    cluster.scheduler.advance_clock(2.0)
    assert not activations.is_replicated
    cluster.network.release_filter(updates)
    cluster.wait_until(lambda: activations.is_replicated, "the confirmation")


def test_image_that_precedes_its_reference_uses_the_activated_pipeline(cluster):
    activate_pipeline(cluster, "survey-1")
    retire_reference(cluster, FIRST_ID, SUMMIT)
    submission = cluster.camera.create_submission()
    submission.stalled_names.update(submission.files)
    cluster.camera.submit_until_finished(submission)
    add_reference(cluster)
    submission.stalled_names.clear()
    assert wait_for_pipeline_id(cluster, submission.key) == "survey-1"


def test_changed_setting_applies_until_a_pipeline_is_activated(cluster):
    cluster.publish_image()
    for name, ledger in cluster.ledgers.items():
        settings = replace(cluster.config.settings, pipeline_id="survey-1")
        ledger.installed_config = replace(cluster.config, settings=settings)
        cluster.restart_ledger(name)
    cluster.advance_past_failover()
    assert wait_for_pipeline_id(cluster, seal_image(cluster)) == "survey-1"


@pytest.mark.parametrize("installed_ids", [("builtin-1", "survey-1"), ("survey-1",)])
def test_late_file_uses_the_pipeline_of_its_parent_only_while_that_is_installed(cluster, installed_ids):
    submission = publish_partial_image(cluster)
    submission.stalled_names.add("D1.fits")
    activate_pipeline(cluster, "survey-1")
    install_pipelines(cluster, *installed_ids)
    submission.stalled_names.clear()
    assert wait_for_pipeline_id(cluster, wait_for_supplement(cluster, submission)) == installed_ids[0]


@pytest.mark.parametrize(
    ("sites", "expected_id"),
    [(["base"], "builtin-1"), (["main"], "builtin-1"), (["base", "main"], "survey-1")],
)
def test_sealed_image_changes_its_pipeline_only_if_no_site_has_it(cluster, sites, expected_id):
    results = cluster.network.add_filter(ProcessResults)
    manifest = seal_image(cluster)
    activate_pipeline(cluster, "survey-1")
    install_pipelines(cluster, "survey-1", sites=sites)
    cluster.network.filters.remove(results)
    assert wait_for_pipeline_id(cluster, manifest) == expected_id
    problems = wait_for_batch(cluster, manifest).decode_batch().results[0].problems
    assert any("builtin-1" in problem.reason for problem in problems) == (expected_id == "survey-1")


def test_upgrade_keeps_the_pipeline_that_release_0_5_took_from_the_newest_image(cluster):
    activate_pipeline(cluster, "survey-1")
    cluster.publish_image()
    for (
        ledger
    ) in cluster.ledgers.values():  # That release had no record after the summit's disk was replaced.
        ledger.crash_process()
        ledger.disk.state = {key: value for key, value in ledger.disk.state.items() if "pipeline" not in key}
    cluster.advance_past_failover()
    for ledger in cluster.ledgers.values():
        ledger.start_process()
    cluster.advance_past_failover()
    assert wait_for_pipeline_id(cluster, seal_image(cluster)) == "survey-1"
