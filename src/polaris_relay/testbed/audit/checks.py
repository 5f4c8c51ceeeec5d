"""Judges an AuditRecord. Each check yields one message per violation."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.testbed.audit.arrivals import check_arrivals
from polaris_relay.testbed.audit.commit_waits import check_attestations, list_usable_paths
from polaris_relay.testbed.audit.paths import compute_uptime_s
from polaris_relay.testbed.audit.private_program import check_privacy, check_withdrawals
from polaris_relay.testbed.audit.record import AuditRecord, BatchRecord, SubmissionRecord
from polaris_relay.testbed.audit.schedule import FaultKind
from polaris_relay.testbed.audit.standing_alerts import check_standing_alerts
from polaris_relay.testbed.audit.workload import Disturbance, IngestMethod
from polaris_relay.testbed.scenario import checker
from polaris_relay.testbed.scenario.record import ImageRecord, RunRecord

DEADLINE_S = 60.0
"""The limit of P4. No setting or default of the product changes it."""
_CATALOG_FAULTS = (FaultKind.CORRUPT_CATALOG, FaultKind.DELETED_CATALOG)
_DATABASE_FAULTS = (*_CATALOG_FAULTS, FaultKind.CORRUPT_VOTES)
_DISK_LOSSES = (
    FaultKind.EMPTY_DISK,
    FaultKind.ROLLED_BACK_DISK,
    FaultKind.ROLLED_BACK_HOST,
    FaultKind.HOST_DEATH,
)
_MINORITY_DISTURBANCES = (Disturbance.STRAGGLER, Disturbance.LATE_FILE, Disturbance.DEAD_READOUT_HOST)
"""Most files are on time, so the image's own batch must be too."""


def _include_supplements(record: AuditRecord) -> RunRecord:
    """Return the run with an entry for each supplementary image, which has its parent's readout time."""
    images = record.run.images
    supplements = {
        image_id: images[batch.parent_image_id]
        for image_id, batch in record.batches.items()
        if batch.parent_image_id in images
    }
    return replace(record.run, images=images | supplements)


def _group_batches(record: AuditRecord) -> dict[str, dict[str, BatchRecord]]:
    """Return, by the camera's image ID, its batch and those of its supplementary images."""
    groups: dict[str, dict[str, BatchRecord]] = defaultdict(dict)
    for image_id, batch in record.batches.items():
        groups[batch.parent_image_id or image_id][image_id] = batch
    return groups


def check_copy_reports(record: AuditRecord) -> Iterator[str]:
    """P1: every reply that claims a copy is true of every declared file, and every image is saved."""
    for report in record.copy_reports:
        is_held, is_saved = report.site in report.holders, len(report.holders) >= 2
        if not {"held": is_held, "saved": is_saved, "ingested": is_held or is_saved}[report.claim]:
            yield f"false report: {report}"
    for image in record.run.images.values():
        if image.saved_s is None:
            yield f"{image.image_id} was never reported as saved"


def check_lost_files(record: AuditRecord) -> Iterator[str]:
    yield from (f"no site has {name}" for name in record.lost_files)


def _has_summit_fault(
    record: AuditRecord,
    image: ImageRecord,
    stop_s: float | None = None,
) -> bool:
    """Whether a summit node had a fault between the readout and `stop_s`, or else the last "saved" reply."""
    return any(
        name.startswith("summit")
        for injected in record.faults
        if image.readout_s < injected.stop_s and injected.start_s < (stop_s or image.saved_s or math.inf)
        for name in injected.fault.nodes
    )


def _has_summit_lost_state(record: AuditRecord, image: ImageRecord) -> bool:
    """Whether every summit ledger and relay forgot `image`. Any one of them restores the others."""
    stop_s, ledger_kinds = image.saved_s or math.inf, (*_DISK_LOSSES, *_CATALOG_FAULTS)
    faults = [item.fault for item in record.faults if image.readout_s < item.stop_s and item.start_s < stop_s]
    kinds_by_node = {
        name: ledger_kinds if name.startswith("summit-ledger") else _DISK_LOSSES
        for name in record.nodes
        if name.startswith(("summit-ledger", "summit-relay"))
    }
    return bool(kinds_by_node) and all(
        any(name in fault.nodes and fault.kind in kinds for fault in faults)
        for name, kinds in kinds_by_node.items()
    )


def check_ingests(record: AuditRecord) -> Iterator[str]:
    """No ingest fails, each acknowledged exposure has one image, and `fetch` returns the declared files."""
    yield from record.ingest_errors
    for image_id, submission in record.submissions.items():
        acknowledged, published = submission.acknowledged_cameras, list(submission.published_cameras.values())
        is_contested = submission.plan.disturbance is Disturbance.SECOND_CAMERA
        # Both cameras succeed only if the summit has forgotten the first, and then both must be published.
        may_both_succeed = len(acknowledged) == 2 and _has_summit_lost_state(
            record, record.run.images[image_id]
        )
        if submission.conflict_count != is_contested and not (
            may_both_succeed and not submission.conflict_count
        ):
            yield f"{image_id} has conflict_count={submission.conflict_count}"
        if None in published or any(published.count(index) != 1 for index in (*acknowledged, *published)):
            yield f"{image_id} has {acknowledged=} and published_cameras={submission.published_cameras}"
        if names := submission.wrong_fetched_files:
            yield f"fetch of {image_id} differs from the camera in {len(names)} files, first {names[0]}"


def check_archives(record: AuditRecord) -> Iterator[str]:
    """P2: in the end, every site has the same bytes of every image, reference and batch."""
    yield from checker.check_archives(record.run)
    for reference_id, reference in record.references.items():
        if reference.verified_sites != record.run.sites:
            yield f"{reference_id} is intact only at {reference.verified_sites}"
    for image_id in sorted({*record.run.images, *record.batches}):
        sites = record.batches[image_id].sites if image_id in record.batches else []
        if sites != record.run.sites:
            yield f"the batch of {image_id} is identical only at {sites}"


def check_deliveries(record: AuditRecord) -> Iterator[str]:
    """P3: each subscriber receives each image's batch once, and it is the batch that the ledgers store."""
    yield from checker.check_batches(_include_supplements(record))
    for subscriber in record.run.subscribers:
        for delivery in subscriber.deliveries:
            batch = record.batches.get(delivery.image_id)
            if batch and batch.digest != delivery.batch_digest:
                yield f"{subscriber.name} received a batch of {delivery.image_id} that is not the stored one"


def compute_delays_s(record: AuditRecord) -> dict[str, float]:
    """Return, by image, the longest time for which a subscriber had a path and lacked one of its batches.

    The time starts when the camera offers the files of the batch. An outage suspends it and does not end
    it, so an image that stays unpublished after a fault has ended is late.
    """
    subscribers = [item for item in record.run.subscribers if item.name not in record.slow_subscribers]
    groups, delays_s = _group_batches(record), dict.fromkeys(record.run.images, 0.0)
    for subscriber in subscribers:
        received_times = {delivery.image_id: delivery.received_s for delivery in subscriber.deliveries}
        for image_id, image in record.run.images.items():
            submission = record.submissions[image_id]
            path_changes = list_usable_paths(record, image.readout_s)
            start_times = dict.fromkeys(groups[image_id], submission.reprocess_s or submission.ready_s)
            is_punctual = submission.plan.disturbance in _MINORITY_DISTURBANCES
            start_times[image_id] = image.readout_s if is_punctual else submission.ready_s
            for batch_id, start_s in start_times.items():
                period = max(start_s, subscriber.start_s), received_times.get(batch_id, math.inf)
                delay_s = compute_uptime_s(path_changes, subscriber.fixed_site, *period)
                delays_s[image_id] = max(delays_s[image_id], delay_s)
    return delays_s


def check_deadline(record: AuditRecord) -> Iterator[str]:
    """P4. The run's shorter `deadline_s` only exercises the late flag."""
    delays_s = compute_delays_s(record)
    late_ids = [image_id for image_id, delay_s in delays_s.items() if delay_s > DEADLINE_S]
    if len(delays_s) - len(late_ids) < checker.MIN_ON_TIME_SHARE * len(delays_s):
        yield from (f"{image_id} waited {delays_s[image_id]:.0f} s with a path up" for image_id in late_ids)


def check_detectors(record: AuditRecord) -> Iterator[str]:
    """Each declared detector has the right alerts exactly once, and every named reason is true."""
    groups = _group_batches(record)
    for image_id, submission in record.submissions.items():
        batches = groups[image_id].values()
        counts = Counter(
            name for batch in batches for name in batch.correct_detectors + batch.wrong_detectors
        )
        expected_names = set(submission.detectors) - set(submission.abandoned_detectors)
        findings = {
            "wrong alerts": {name for batch in batches for name in batch.wrong_detectors},
            "alerts in several batches": {name for name, count in counts.items() if count > 1},
            "no alerts": expected_names - counts.keys(),
        }
        if batch := record.batches.get(image_id):
            findings["neither alerts nor a reason in the image's batch"] = _list_omitted_detectors(
                submission, batch
            )
        true_reasons = _list_true_reasons(record, image := record.run.images[image_id])
        if batch and not _has_summit_fault(
            record, image, max(image.readout_s + record.run.deadline_s, image.saved_s or math.inf)
        ):
            findings["a punctual file that is named as missing"] = {
                name
                for name in submission.punctual_detectors
                if batch.problems.get(name) is DetectorStatus.MISSING
            }
        for batch in batches:
            for name, status in batch.problems.items():
                is_abandoned = status is DetectorStatus.MISSING and name in submission.abandoned_detectors
                if status not in true_reasons and not is_abandoned:
                    findings.setdefault(f"the false reason {status}", set()).add(name)
        for finding, names in findings.items():
            if names:
                plan = submission.plan
                yield (
                    f"{image_id} ({plan.method}, {plan.disturbance}) has {finding}: "
                    f"detector_count={len(names)} first={min(names)}"
                )


def _list_omitted_detectors(submission: SubmissionRecord, batch: BatchRecord) -> set[str]:
    """A watcher knows only the number of renamed files, so the batch must list that many as missing."""
    declared_names = set(submission.detectors)
    names = declared_names - {*batch.correct_detectors, *batch.wrong_detectors, *batch.problems}
    statuses = [status for name, status in batch.problems.items() if name not in declared_names]
    is_count_only = submission.plan.method is IngestMethod.WATCHER and submission.plan.is_renamed
    return set() if is_count_only and statuses == [DetectorStatus.MISSING] * len(names) else names


def _list_true_reasons(record: AuditRecord, image: ImageRecord) -> list[DetectorStatus]:
    """The camera never reads out a field without a confirmed reference, and every file can be subtracted."""
    overdue_s = image.readout_s + record.run.deadline_s / 2
    is_lost = (image.saved_s or math.inf) > overdue_s and any(
        injected.fault.kind in _DISK_LOSSES
        and any(name.startswith("summit-relay") for name in injected.fault.nodes)
        and image.readout_s < injected.stop_s
        and injected.start_s < (image.saved_s or math.inf)
        for injected in record.faults
    )
    if is_lost:
        return [DetectorStatus.MISSING, DetectorStatus.FAILED]
    return [DetectorStatus.MISSING] if (image.held_s or math.inf) > overdue_s else []


def check_references(record: AuditRecord) -> Iterator[str]:
    """No image is subtracted from a reference whose replacement was confirmed before its readout."""
    for batch_id, batch in record.batches.items():
        if (submission := record.submissions.get(image_id := batch.parent_image_id or batch_id)) is None:
            continue  # check_deliveries reports it.
        pinned = record.references.get(batch.reference_id or "")
        if pinned is None or pinned.field != submission.plan.field:
            yield f"{batch_id} of {submission.plan.field} has reference_id={batch.reference_id}"
            continue
        for reference_id, other in record.references.items():
            is_newer = other.field == pinned.field and other.submitted_s > (pinned.confirmed_s or math.inf)
            if is_newer and (other.confirmed_s or math.inf) < record.run.images[image_id].readout_s:
                yield f"{batch_id} uses {batch.reference_id}, which {reference_id} had replaced"


def check_processes(record: AuditRecord) -> Iterator[str]:
    """A node exits by itself only to rebuild a database that the audit damaged. A hang is an exit too."""
    for name, node in record.nodes.items():
        is_damaged = any(
            item.fault.kind in _DATABASE_FAULTS and name in item.fault.nodes for item in record.faults
        )
        unexpected = [
            line for line in node.fatal_messages if not (is_damaged and "DatabaseLostError" in line)
        ]
        yield from (f"{name} logged: {line[-400:]}" for line in unexpected)
        if node.restart_count > len(node.fatal_messages):
            yield f"{name} exited without a log message: restart_count={node.restart_count}"


CHECKS: dict[str, Callable[[AuditRecord], Iterator[str]]] = {
    "P1 no false saved or held report": check_copy_reports,
    "P1 saved files survive a host at every site": check_lost_files,
    "Ingest stores one whole submission": check_ingests,
    "P2 identical at every site": check_archives,
    "P3 exactly one batch": check_deliveries,
    "P4 on time while a path is up": check_deadline,
    "P4 no needless attestation": check_attestations,
    "P4 correct late flags": lambda record: checker.check_late_flags(_include_supplements(record)),
    "Alerts of each detector exactly once": check_detectors,
    "Newest reference is used": check_references,
    "Arrivals skip nothing": check_arrivals,
    "Withdrawals come once and change no batch": check_withdrawals,
    "Standing alerts in searches, light curves and histories": check_standing_alerts,
    "Private images reach only members": check_privacy,
    "No crash or hang": check_processes,
    "Recovery without an operator": lambda record: iter(record.run.problems),
}
