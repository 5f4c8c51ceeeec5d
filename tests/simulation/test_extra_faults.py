"""Each check of the extra faults passes a correct state, and fails the same state with one defect."""

import random

import pytest

from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import Scope, SimulatedCluster, SimulationOptions
from polaris_relay.testbed.simulation.deadline import check_deadline
from polaris_relay.testbed.simulation.extra_faults import (
    HOST_LOSS_FAULTS,
    ExtraFault,
    ExtraFaultRunner,
    check_surviving_files,
)
from polaris_relay.testbed.simulation.faults import FaultInjector
from polaris_relay.testbed.simulation.schedule import run_schedule
from polaris_relay.testbed.simulation.scheduler import Scheduler


def start_cluster(renames_files=False):
    options = SimulationOptions(Scope.SYSTEM, gateways_per_site=0, tick_interval_s=0.25)
    cluster = SimulatedCluster(options, Scheduler(random.Random(0)))
    cluster.camera.renames_files = renames_files
    cluster.start_cluster()
    return cluster


def run_fault(cluster, fault):
    ExtraFaultRunner(cluster, FaultInjector(cluster), random.Random(0)).run_fault(fault)


def test_file_is_lost_only_with_its_last_copy():
    cluster = start_cluster()
    cluster.wait_for_convergence()
    *relays, last_relay = cluster.relays.values()
    for relay in relays:
        relay.destroy_host()
    check_surviving_files(cluster)
    last_relay.destroy_host()
    with pytest.raises(PromiseViolationError, match="P1: the loss of one host at each site destroyed"):
        check_surviving_files(cluster)


@pytest.mark.parametrize("fault", HOST_LOSS_FAULTS)
def test_host_losses_destroy_the_files_of_sites_with_one_relay(fault):
    with pytest.raises(PromiseViolationError, match="P1: the loss of one host at each site destroyed"):
        run_fault(start_cluster(), fault)


@pytest.mark.parametrize("fault", [ExtraFault.SUBSETS, ExtraFault.RENAMED_FILES])
def test_late_file_that_gets_no_alerts_is_a_violation(fault):
    cluster = start_cluster()
    cluster.camera.submit_subset = lambda submission, names, adds_files: submission.stalled_names.update(
        names
    )
    with pytest.raises(PromiseViolationError, match="P4: no batch has the alerts"):
        run_fault(cluster, fault)


def test_backlog_is_a_violation_if_the_summit_never_frees_space():
    cluster = start_cluster()
    cluster.relays["summit-relay-0"]._delete_file = lambda file: None
    with pytest.raises(PromiseViolationError, match="P4: no batch has the alerts"):
        run_fault(cluster, ExtraFault.BACKLOG)


@pytest.mark.parametrize("wrong_kind", ObjectKind)
def test_renamed_file_must_have_the_detector_and_the_reference_of_its_header(wrong_kind):
    cluster = start_cluster(renames_files=True)
    check_deadline(cluster, [first := cluster.submit_object()], ["main"])
    assert first.files.keys().isdisjoint(cluster.camera.submissions[0].files)

    second, detectors = cluster.submit_object(), cluster.checker.header_detectors
    cluster.wait_until(lambda: second.declaration, "the declaration")
    detectors.update({file: "other" for file in detectors if file.object_key.kind is wrong_kind})
    with pytest.raises(PromiseViolationError, match=r"P3: .* of detector .* has detector="):
        check_deadline(cluster, [second], ["main"])


def test_lost_file_awaits_its_alerts_until_a_batch_names_its_failure():
    cluster = start_cluster()
    file, _ = cluster.camera.create_submission().files.values()
    cluster.checker.record_destruction("summit-relay-0", file)
    assert cluster.checker.is_awaiting_alerts(file)


def test_schedules_mix_sites_of_one_and_three_ledgers():
    assert any(run_schedule(seed, Scope.COMMIT).counts["mixed_site_sizes"] for seed in range(20))


@pytest.mark.parametrize("seed", [10064, 40265])
def test_backlog_of_eight_images_passes_a_summit_with_space_for_one(seed):
    assert run_schedule(seed, Scope.SYSTEM, extra_fault=ExtraFault.BACKLOG).violation is None
