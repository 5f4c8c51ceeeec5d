"""One random fault schedule: a cluster, its load and its faults, all drawn from one seed."""

import dataclasses
import random
import traceback
from collections import Counter
from collections.abc import Callable

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import Scope, SimulatedCluster, SimulationOptions
from polaris_relay.testbed.simulation.contacts import CONTACT_TIME_S, ContactMonitor
from polaris_relay.testbed.simulation.deadline import check_deadline
from polaris_relay.testbed.simulation.extra_faults import HOST_LOSS_FAULTS, ExtraFault, ExtraFaultRunner
from polaris_relay.testbed.simulation.faults import FaultInjector
from polaris_relay.testbed.simulation.liveness import SETTLING_TIME_S, check_lasting_outage
from polaris_relay.testbed.simulation.network import MessageFaults
from polaris_relay.testbed.simulation.receipt_monitor import ReceiptMonitor
from polaris_relay.testbed.simulation.rollback_schedule import RollbackRunner, draw_rollback_options
from polaris_relay.testbed.simulation.scheduler import Scheduler
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug, inject_bug

_FAULT_PERIODS_S = (4.0, 8.0, 20.0)
_MAX_IMAGE_COUNT = 5
_MAX_FAULT_COUNT = 30
_REPLACEMENT_TIMEOUT_S = 30.0
"""Longer than any fault that ends, so a site gives up only a relay that is dead."""
_LASTING_OUTAGE_SHARE = 0.25
_EXTRA_FAULT_SHARE = 0.25
"""Share of the whole-system schedules that draw an ExtraFault."""
_GROWTH_SHARE = 0.15


class ScheduleResult(msgspec.Struct, frozen=True):
    seed: int
    violation: str | None
    counts: dict[str, int]
    """Events, outcomes, and injected faults by kind."""
    fingerprint: str
    """Digest of the published batches and the generator's final state. A replay has the same value."""


def _draw_ledger_counts(rng: random.Random) -> dict[str, int]:
    """The archive does not vote, so it seldom has three ledgers. They make a schedule slower."""
    return {site: 3 for site in STANDARD_SITES if rng.random() < (0.1 if site == "archive" else 0.5)}


def _draw_options(scope: Scope, rng: random.Random) -> SimulationOptions:
    settings = Settings(
        deadline_s=rng.choice((5.0, 60.0)),
        failover_threshold_s=rng.choice((0.1, 1.0, 3.0)),
        seal_timeout_s=rng.choice((3.0, 30.0)),
        relay_replacement_timeout_s=_REPLACEMENT_TIMEOUT_S,
        standby_mode="hot" if rng.random() < 0.7 else "on_demand",
    )
    ledger_counts = _draw_ledger_counts(rng)
    has_growth = scope is Scope.COMMIT and ledger_counts and rng.random() < _GROWTH_SHARE
    return SimulationOptions(
        scope,
        relays_per_site=rng.choice((1, 1, 2, 2, 3)),
        gateways_per_site=rng.choice((0, 0, 1)),
        ledger_counts=ledger_counts,
        growing_site=rng.choice(list(ledger_counts)) if has_growth else None,
        has_bypass=rng.random() < 0.3,
        settings=settings,
        tick_interval_s=rng.choice((0.25, 0.5)),
        max_sync_s=rng.choice((0.005, 0.1, 0.3)),
    )


def _adapt_options(options: SimulationOptions, fault: ExtraFault | None) -> SimulationOptions:
    """Restore the default of each timeout whose shorter value would hide `fault`."""
    settings, defaults = options.settings, Settings()
    if fault in HOST_LOSS_FAULTS:
        settings = replace(settings, relay_replacement_timeout_s=defaults.relay_replacement_timeout_s)
        options = dataclasses.replace(options, relays_per_site=max(2, options.relays_per_site))
    elif fault is ExtraFault.BACKLOG:
        settings = replace(settings, seal_timeout_s=defaults.seal_timeout_s)
    return dataclasses.replace(options, settings=settings)


def _run_fault_period(cluster: SimulatedCluster, injector: FaultInjector) -> None:
    scheduler, rng = cluster.scheduler, cluster.scheduler.rng
    period_s = rng.choice(_FAULT_PERIODS_S)
    for _ in range(rng.randint(1, _MAX_IMAGE_COUNT)):
        scheduler.call_later(rng.uniform(0, 0.7 * period_s), cluster.submit_object, ObjectKind.IMAGE)
    if cluster.relays and rng.random() < 0.2:
        scheduler.call_later(rng.uniform(0, period_s), cluster.submit_object, ObjectKind.REFERENCE)
    for site in ("summit", "base"):
        if cluster.relays and period_s == max(_FAULT_PERIODS_S) and rng.random() < 0.6:
            injector.limit_capacity(site)
    for _ in range(rng.randint(3, _MAX_FAULT_COUNT)):
        scheduler.call_later(rng.uniform(0, period_s), injector.inject_fault)
    cluster.network.message_faults = MessageFaults(
        *(rng.choice((0.0, 0.02, 0.2)) for _ in MessageFaults._fields)
    )
    scheduler.trace_event("faults begin:", cluster.network.message_faults)
    scheduler.advance_clock(period_s)
    scheduler.trace_event("faults end")
    cluster.network.message_faults = MessageFaults()
    injector.end_faults()
    if cluster.relays:
        ReceiptMonitor(cluster).check_periodically()


def _check_progress_without_destroyed_hosts(cluster: SimulatedCluster) -> None:
    """A new image must be saved and commit. No host is replaced."""
    if not any(process.is_destroyed for process in cluster.processes.values()):
        return
    cluster.scheduler.advance_clock(SETTLING_TIME_S)
    submission = cluster.submit_object()
    image_id = submission.key.object_id
    cluster.wait_until(
        lambda: all(holder.batches.find_header(image_id) for holder in cluster.list_batch_holders()),
        "the batch of a new image while hosts are dead",
    )
    cluster.wait_until(lambda: submission.is_finished, "the saved state of a new image while hosts are dead")


def run_schedule(
    seed: int,
    scope: Scope,
    bug: SeededBug | None = None,
    write_trace: Callable[[str], None] | None = None,
    extra_fault: ExtraFault | None = None,
    *,
    has_bundles: bool = False,
    forwards_before_sync: bool = False,
) -> ScheduleResult:
    """Run the schedule of `seed`. An exception in a state machine counts as a violation."""
    scheduler = Scheduler(random.Random(seed), write_trace)
    extra_rng = random.Random(f"extra-fault-{seed}")
    drawn_fault = extra_rng.choice([fault for fault in ExtraFault if fault is not ExtraFault.HOST_ROLLBACK])
    if extra_rng.random() < _EXTRA_FAULT_SHARE and scope is Scope.SYSTEM:
        extra_fault = extra_fault or drawn_fault
    options = _adapt_options(_draw_options(scope, scheduler.rng), extra_fault)
    scheduler.trace_event(options)
    cluster = SimulatedCluster(options, scheduler)
    injector = FaultInjector(cluster)
    injector.allows_host_death = extra_fault not in HOST_LOSS_FAULTS
    cluster.network.has_bundles = has_bundles
    for relay in cluster.relays.values():
        relay.forwards_before_sync = forwards_before_sync
    cluster.camera.renames_files = extra_fault is ExtraFault.RENAMED_FILES
    site_sizes = {len(cluster.config.list_ledgers(site)) for site in ("summit", "base", "main")}
    injector.counts["mixed_site_sizes"] += len(site_sizes) > 1

    def run_faults() -> None:
        ContactMonitor(cluster).poll_periodically()
        cluster.start_cluster()
        _run_fault_period(cluster, injector)
        if scheduler.rng.random() < _LASTING_OUTAGE_SHARE:
            check_lasting_outage(cluster, injector)
        _check_progress_without_destroyed_hosts(cluster)
        check_deadline(cluster, cluster.camera.submissions, cluster.config.processing_sites)
        cluster.wait_for_convergence()
        if extra_fault:
            ExtraFaultRunner(cluster, injector, extra_rng).run_fault(extra_fault)
        elif injector.counts["outage_without_vote_logs"]:  # The excuse ends when the sites have met.
            scheduler.advance_clock(CONTACT_TIME_S)
            check_lasting_outage(cluster, injector)

    return _record_result(seed, cluster, injector, bug, run_faults)


def run_rollback_schedule(
    seed: int, bug: SeededBug | None = None, write_trace: Callable[[str], None] | None = None
) -> ScheduleResult:
    """Run the schedule of `seed` in which summit hosts return to snapshots."""
    rng = random.Random(f"host-rollback-{seed}")
    cluster = SimulatedCluster(draw_rollback_options(rng), Scheduler(random.Random(seed), write_trace))
    injector = FaultInjector(cluster)

    def run_faults() -> None:
        cluster.start_cluster()
        RollbackRunner(cluster, injector, rng).run_phases()
        cluster.wait_for_convergence()

    return _record_result(seed, cluster, injector, bug, run_faults)


def _record_result(
    seed: int,
    cluster: SimulatedCluster,
    injector: FaultInjector,
    bug: SeededBug | None,
    run_faults: Callable[[], None],
) -> ScheduleResult:
    scheduler, violation = cluster.scheduler, None
    try:
        with inject_bug(bug):
            run_faults()
    except PromiseViolationError as error:
        violation = str(error)
    except Exception as error:
        violation = f"exception: {error!r}"
        scheduler.trace_event(traceback.format_exc())
    headers = list(cluster.checker.published.values())
    counts = Counter(f"batches_from_{header.summary.processing_site}" for header in headers)
    counts.update(injector.counts, events=scheduler.event_count, evicted_files=cluster.checker.eviction_count)
    fingerprint = blake3(
        msgspec.msgpack.encode((headers, scheduler.now, scheduler.rng.getstate()))
    ).hexdigest(8)
    return ScheduleResult(seed, violation, dict(counts), fingerprint)
