"""Relays whose pipeline runs are slow, on a virtual clock. Of four relays, 1 and 3 own a file each."""

import pytest
from msgspec.structs import replace

from polaris_relay.custody.relay.instructions import RunTask
from polaris_relay.ledger.ingest import pairing
from polaris_relay.testbed.simulation import camera, relay_process
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster


@pytest.fixture(autouse=True)
def fix_placement(monkeypatch):
    monkeypatch.setattr(pairing, "_choose_placement_offset", lambda key, file_count: 1)


def delay_tasks(cluster, relay, delay_s):
    run_instruction = relay.create_callback(relay._run_instruction)
    relay._run_instruction = lambda instruction: cluster.scheduler.call_later(
        delay_s * isinstance(instruction, RunTask), run_instruction, instruction
    )


def publish_at_base(task_delays_s):
    """Return the seconds until the commit and the number of backup tasks, given each base relay's delay."""
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=len(task_delays_s)))
    cluster.wait_until(lambda: not cluster.ledgers[BASE].machine.holdings.misplaced, "the reference")
    cluster.ledgers[MAIN].pause_process()
    for index, delay_s in enumerate(task_delays_s):
        delay_tasks(cluster, cluster.relays[f"base-relay-{index}"], delay_s)
    start_time = cluster.scheduler.now
    submission = cluster.submit_object()
    cluster.wait_for_commit()
    latency_s = cluster.scheduler.now - start_time
    cluster.ledgers[MAIN].resume_process()
    cluster.wait_for_convergence()
    disks = [relay.disk for relay in cluster.relays.values() if relay.site == "base"]
    cluster.wait_until(
        lambda: all(sum(disk.holds_file(file) for disk in disks) == 1 for file in submission.files.values()),
        "the release of the backup copies",
    )
    return latency_s, cluster.ledgers[BASE].machine.publisher.counters["backup_tasks"]


@pytest.mark.parametrize("task_delays_s", [(0, 100), (100, 0), (0, 100, 0, 0)])
def test_sibling_repeats_the_tasks_of_a_slow_relay(task_delays_s):
    latency_s, backup_count = publish_at_base(task_delays_s)
    assert latency_s < 6 and backup_count == 1


@pytest.mark.parametrize("task_delays_s", [(0, 1), (10, 10), (8, 12), (30, 40), (0, 10, 0, 12)])
def test_similarly_loaded_relays_start_no_backup_task(task_delays_s):
    assert publish_at_base(task_delays_s)[1] == 0


def test_image_of_one_file_meets_its_deadline_on_a_slow_relay(monkeypatch):
    monkeypatch.setitem(camera._FILE_SIZES, "D0.fits", 1000)
    monkeypatch.delitem(camera._FILE_SIZES, "D1.fits")
    assert sorted(publish_at_base(delays_s)[1] for delays_s in [(0, 100), (100, 0)]) == [0, 1]


def test_sibling_repeats_the_tasks_of_a_silent_relay_before_its_connection_times_out(monkeypatch):
    monkeypatch.setattr(relay_process, "_MEAN_TASK_S", 0.01)  # A random run time has no upper bound.
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=4))
    base, silent_relay = cluster.ledgers[BASE], cluster.relays["base-relay-1"]
    cluster.wait_until(lambda: not base.machine.holdings.misplaced, "the reference")
    cluster.ledgers[MAIN].pause_process()
    for relay in cluster.relays.values():
        delay_tasks(cluster, relay, 100 if relay.name in ("base-relay-1", "base-relay-3") else 0)
    cluster.advance_past_failover()
    cluster.submit_object()
    cluster.scheduler.advance_clock(2.0)
    results = base.machine.publisher.get_results("image-1")
    assert len(results.missing_tasks) == 2
    view = replace(cluster.network.compute_view(BASE), stalled_peers=frozenset([silent_relay.name]))
    base.run_event(base.machine.handle_view, view, cluster.scheduler.now)
    cluster.wait_until(lambda: len(results.missing_tasks) == 1, "the backup task", timeout_s=0.5)
    assert base.machine.publisher.counters["backup_tasks"] == 1
