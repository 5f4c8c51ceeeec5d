"""What a ledger tells an operator about particular images, on a virtual clock."""

import pytest

from polaris_relay.health.site_problems import find_site_problems
from polaris_relay.ledger.status import get_object_status, get_site_status
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from tests.publication.recording import RecordingCluster


def get_problems(cluster, ledger):
    status = get_site_status(cluster.ledgers[ledger].machine, cluster.scheduler.now)
    return {problem.kind: problem.message for problem in find_site_problems(cluster.config, status)}


def test_stage_times_survive_a_restart():
    def get_stage_ages():
        status = get_object_status(cluster.ledgers[MAIN].machine, key, cluster.scheduler.now)
        return {event.stage: event.age_s for event in status.events}

    cluster = RecordingCluster(Scope.SYSTEM)
    key = cluster.submit_object().key
    cluster.scheduler.advance_clock(10)
    expected = get_stage_ages()
    cluster.restart_ledger(MAIN)
    cluster.scheduler.advance_clock(10)
    assert "committed" in expected and get_stage_ages() == pytest.approx(expected)


def test_overdue_image_is_named():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links("summit-base")
    image_id = cluster.submit_object().key.object_id
    cluster.scheduler.advance_clock(65)
    assert get_problems(cluster, SUMMIT)["publication_stalled"].count(image_id) == 1
    status = get_site_status(cluster.ledgers[SUMMIT].machine, cluster.scheduler.now)
    assert status.overdue_image_ids == [image_id]


def test_files_are_unavailable_only_once_the_relays_have_had_time_to_start():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.submit_object()
    cluster.wait_for_convergence()
    for name, relay in cluster.relays.items():
        if cluster.config.nodes[name].site == "main":
            relay.crash_process()
    cluster.restart_ledger(MAIN)
    cluster.scheduler.advance_clock(3)
    assert "files_unavailable" not in get_problems(cluster, MAIN)
    cluster.scheduler.advance_clock(10)
    assert "files_unavailable" in get_problems(cluster, MAIN)


def test_relay_without_the_active_pipeline_is_named():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.scheduler.advance_clock(10)
    assert "pipeline_broken" not in get_problems(cluster, MAIN)
    name, relay = next(item for item in cluster.relays.items() if item[0].startswith("main"))
    relay.crash_process()
    relay.pipeline_ids = ["other-1"]
    relay.start_process()
    cluster.scheduler.advance_clock(10)
    message = get_problems(cluster, MAIN)["pipeline_broken"]
    assert message.startswith(f"{name} cannot run {cluster.config.settings.pipeline_id}")
    assert "pipeline_broken" not in get_problems(cluster, SUMMIT)
