"""Judges an AuditRecord. Each check yields one message per violation."""

import math
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.config import Settings
from polaris_relay.testbed.audit.record import AuditRecord
from polaris_relay.testbed.audit.schedule import FaultKind
from polaris_relay.testbed.scenario import checker
from polaris_relay.testbed.scenario.record import ImageRecord

_DATABASE_FAULTS = (FaultKind.CORRUPT_CATALOG, FaultKind.DELETED_CATALOG, FaultKind.CORRUPT_VOTES)


def check_copy_reports(record: AuditRecord) -> Iterator[str]:
    """P1: every reply that claims a copy is true, and every image is saved in the end."""
    for report in record.copy_reports:
        is_held, is_saved = report.site in report.holders, len(report.holders) >= 2
        if not {"held": is_held, "saved": is_saved, "ingested": is_held or is_saved}[report.claim]:
            yield f"false report: {report}"
    for image in record.run.images.values():
        if image.saved_s is None:
            yield f"{image.image_id} was never reported as saved"


def check_archives(record: AuditRecord) -> Iterator[str]:
    """P2: in the end, every site has the same bytes of every image, reference and batch."""
    yield from checker.check_archives(record.run)
    for reference_id, reference in record.references.items():
        if reference.verified_sites != record.run.sites:
            yield f"{reference_id} is intact only at {reference.verified_sites}"
    for image_id in record.run.images:
        sites = record.batches[image_id].sites if image_id in record.batches else []
        if sites != record.run.sites:
            yield f"the batch of {image_id} is identical only at {sites}"


def check_deliveries(record: AuditRecord) -> Iterator[str]:
    """P3: each subscriber receives each image's batch once, and it is the batch that the ledgers store."""
    yield from checker.check_batches(record.run)
    for subscriber in record.run.subscribers:
        for delivery in subscriber.deliveries:
            batch = record.batches.get(delivery.image_id)
            if batch and batch.digest != delivery.batch_digest:
                yield f"{subscriber.name} received a batch of {delivery.image_id} that is not the stored one"


def check_deadline(record: AuditRecord) -> Iterator[str]:
    """P4, with the default deadline. The run's shorter `deadline_s` only exercises the late flag."""
    return checker.check_deadline(replace(record.run, deadline_s=Settings().deadline_s))


def check_results(record: AuditRecord) -> Iterator[str]:
    """Each detector has the right alerts, unless the summit lost a disk before the image was saved."""
    for image_id, batch in record.batches.items():
        image = record.run.images[image_id]
        is_overdue = (image.saved_s or math.inf) - image.readout_s > Settings().deadline_s / 2
        may_be_lost = is_overdue and _has_summit_lost_disk(record, image)
        allowed_statuses = {DetectorStatus.FAILED} if may_be_lost else set()
        if set(batch.wrong_detectors.values()) - allowed_statuses:
            yield f"{image_id} has wrong results: {batch.wrong_detectors}"


def _has_summit_lost_disk(record: AuditRecord, image: ImageRecord) -> bool:
    return any(
        injected.fault.kind in (FaultKind.EMPTY_DISK, FaultKind.ROLLED_BACK_DISK)
        and any(name.startswith("summit-relay") for name in injected.fault.nodes)
        and image.readout_s < injected.start_s < (image.saved_s or math.inf)
        for injected in record.faults
    )


def check_references(record: AuditRecord) -> Iterator[str]:
    """No image is subtracted from a reference whose replacement was confirmed before its readout."""
    for image_id, batch in record.batches.items():
        pinned = record.references.get(batch.reference_id or "")
        if pinned is None or pinned.field != batch.field:
            yield f"{image_id} of {batch.field} has reference_id={batch.reference_id}"
            continue
        for reference_id, other in record.references.items():
            is_newer = other.field == pinned.field and other.submitted_s > (pinned.distributed_s or math.inf)
            if is_newer and (other.distributed_s or math.inf) < record.run.images[image_id].readout_s:
                yield f"{image_id} uses {batch.reference_id}, which {reference_id} had replaced"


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
    "P2 identical at every site": check_archives,
    "P3 exactly one batch": check_deliveries,
    "P4 on time while a path is up": check_deadline,
    "P4 correct late flags": lambda record: checker.check_late_flags(record.run),
    "Alerts match a separate pipeline run": check_results,
    "Newest reference is used": check_references,
    "No crash or hang": check_processes,
    "Recovery without an operator": lambda record: iter(record.run.problems),
}
