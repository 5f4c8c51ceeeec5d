"""Derives from the injected faults when docs/commit.md lets an image wait although one path is up.

The product's report of a recovery can shorten such a wait, and never extends it.
"""

import math
from collections.abc import Iterator

from polaris_relay.testbed.audit.record import AuditRecord
from polaris_relay.testbed.audit.schedule import FaultKind
from polaris_relay.testbed.scenario.record import PathChange

CONTACT_TIME_S = 30.0
"""A summit ledger must be synchronized once both paths have been up for this time since its last fault."""
_DELAYED_EXIT_FAULTS = (FaultKind.CORRUPT_CATALOG, FaultKind.DELETED_CATALOG)
"""The ledger restarts whenever it detects the damage."""


def _find_contact_s(changes: list[PathChange], start_s: float) -> float:
    """Return when both paths have first been up for CONTACT_TIME_S after `start_s`, or infinity."""
    end_times = [*(change.time_s for change in changes[1:]), math.inf]
    for change, end_s in zip(changes, end_times, strict=True):
        contact_s = max(change.time_s, start_s) + CONTACT_TIME_S
        if len(change.sites) > 1 and contact_s <= end_s:
            return contact_s
    return math.inf


def _list_unsynchronized_periods(record: AuditRecord, ledger: str) -> list[tuple[float, float]]:
    """Return the periods in which `ledger` may be down, or have restarted since it reached both sites."""
    restart_times = [loss.restart_s for loss in record.summit_losses if loss.ledger == ledger]
    periods = [(time_s, time_s) for time_s in restart_times]
    for item in (item for item in record.faults if ledger in item.fault.nodes):
        stop_s = math.inf if item.fault.kind in _DELAYED_EXIT_FAULTS else item.stop_s
        if item.fault.kind is FaultKind.HOST_DEATH:
            stop_s = min((time_s for time_s in restart_times if time_s >= item.stop_s), default=math.inf)
        periods.append((item.start_s, stop_s))
    return [(start_s, _find_contact_s(record.run.path_changes, stop_s)) for start_s, stop_s in periods]


def _list_periods_by_ledger(record: AuditRecord) -> list[list[tuple[float, float]]]:
    ledgers = {name for name in record.nodes if name.startswith("summit-ledger")}
    ledgers.update(loss.ledger for loss in record.summit_losses)
    return [_list_unsynchronized_periods(record, ledger) for ledger in ledgers]


def check_attestations(record: AuditRecord) -> Iterator[str]:
    """`status` asks for an attestation only while the synchronized summit ledgers are no majority."""
    first_period = 0.0, _find_contact_s(record.run.path_changes, 0.0)
    ledger_periods = [[first_period, *periods] for periods in _list_periods_by_ledger(record)]
    for time_s in record.attestation_times_s:
        count = sum(any(start_s <= time_s < stop_s for start_s, stop_s in item) for item in ledger_periods)
        if 2 * count < len(ledger_periods):
            yield f"status asked for `polaris attest` at {time_s:.0f} s, with unsynchronized_count={count}"


def list_usable_paths(record: AuditRecord, readout_s: float) -> list[PathChange]:
    """Return the run's paths, without a single one while an image of `readout_s` may wait for both.

    It may if the synchronized summit ledgers are no majority, and a later disk loss forbids an attestation.
    """
    losses = [
        (loss.restart_s, loss.recovery_s or math.inf)
        for loss in record.summit_losses
        if readout_s < loss.restart_s
    ]
    if not losses:
        return record.run.path_changes
    ledger_periods = _list_periods_by_ledger(record)
    times = {time_s for periods in (losses, *ledger_periods) for period in periods for time_s in period}
    sites_by_time = {change.time_s: change.sites for change in record.run.path_changes}
    changes: list[PathChange] = []
    sites: list[str] = []
    for time_s in sorted(times - {math.inf} | sites_by_time.keys()):
        sites = sites_by_time.get(time_s, sites)
        has_loss, *are_unsynchronized = (
            any(start_s <= time_s < stop_s for start_s, stop_s in periods)
            for periods in (losses, *ledger_periods)
        )
        may_wait = has_loss and 2 * sum(are_unsynchronized) >= len(ledger_periods)
        changes.append(PathChange(time_s, [] if may_wait and len(sites) == 1 else sites))
    return changes
