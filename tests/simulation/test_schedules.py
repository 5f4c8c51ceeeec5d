import json
import os
import subprocess
import sys

import pytest

from polaris_relay.testbed.simulation.cluster import Scope
from polaris_relay.testbed.simulation.schedule import run_rollback_schedule, run_schedule
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug


def run_command(*arguments, hash_seed="0"):
    command = [sys.executable, "-m", "polaris_relay", "simulate", *arguments]
    environment = os.environ | {"PYTHONHASHSEED": hash_seed}
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


@pytest.mark.parametrize(("scope", "schedule_count"), [(Scope.SYSTEM, 20), (Scope.COMMIT, 100)])
def test_random_fault_schedules_keep_every_promise(scope, schedule_count):
    results = [run_schedule(seed, scope) for seed in range(schedule_count)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    for outcome in ("batches_from_base", "batches_from_main", "disk_loss"):
        assert any(result.counts.get(outcome) for result in results)


@pytest.mark.parametrize(("scope", "schedule_count"), [(Scope.SYSTEM, 4), (Scope.COMMIT, 20)])
def test_schedules_with_faults_of_whole_bundles_keep_every_promise(scope, schedule_count):
    results = [run_schedule(seed, scope, has_bundles=True) for seed in range(schedule_count)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert results[0].fingerprint != run_schedule(0, scope).fingerprint


def test_schedules_with_forwarding_before_the_sync_keep_every_promise():
    results = [run_schedule(seed, Scope.SYSTEM, forwards_before_sync=True) for seed in range(4)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert results[0].fingerprint != run_schedule(0, Scope.SYSTEM).fingerprint


@pytest.mark.parametrize(
    ("bug", "scope", "expected"),
    [
        (SeededBug.SIGNAL_BEFORE_SYNC, Scope.SYSTEM, "P1: signal before sync"),
        (SeededBug.STORE_RECEIPTS, Scope.SYSTEM, "keeps a receipt"),
        (SeededBug.PUBLISH_BEFORE_COMMIT, Scope.SYSTEM, "P3"),
        (SeededBug.MERGE_WITHOUT_BYTES, Scope.COMMIT, "P3"),
    ],
)
def test_random_schedules_detect_a_seeded_bug(bug, scope, expected):
    results = (run_schedule(seed, scope, bug) for seed in range(1000))
    failure = next(result for result in results if result.violation)
    assert expected in failure.violation
    assert run_schedule(failure.seed, scope).violation is None


def test_schedules_with_a_restored_summit_host_keep_every_promise():
    results = [run_rollback_schedule(seed) for seed in range(100)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert sum(bool(result.counts.get("summit_host_rollback")) for result in results) >= 95


@pytest.mark.parametrize(
    "bug",
    [
        SeededBug.NO_VOTE_LOG,
        SeededBug.NO_FRESHNESS,
        SeededBug.MISSING_TOKEN_IS_FRESH,
        SeededBug.FRESHNESS_ONLY_FOR_MAIN,
    ],
)
def test_schedules_with_a_restored_summit_host_detect_a_seeded_bug(bug):
    results = (run_rollback_schedule(seed, bug) for seed in range(300))
    for failure in (result for result in results if result.violation):
        assert "P3" in failure.violation
        if "P3: two batches" in failure.violation:
            break
    else:
        pytest.fail("no schedule has published two batches")
    assert run_rollback_schedule(failure.seed).violation is None


def test_seed_replays_the_same_trace_in_processes_with_different_hash_seeds():
    first, second = (run_command("--seed", "3", "--trace", hash_seed=value) for value in ("1", "2"))
    assert first.returncode == 0 and "AcceptReply" in first.stdout
    assert first.stdout.splitlines() == second.stdout.splitlines()


def test_command_reports_each_failing_seed_and_exits_with_status_1():
    process = run_command(
        "--scope=commit", "--bug=publish-before-commit", "--seed=5", "--schedules=2", "--json"
    )
    assert process.returncode == 1
    assert list(json.loads(process.stdout)["violations"]) == ["5", "6"]
