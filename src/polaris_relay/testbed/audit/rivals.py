"""Finds out whose exposure each batch of a contested image ID has, and enters rival images in the record."""

from collections.abc import Mapping

from msgspec.structs import replace

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.supplements import is_supplement_id
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.record import AuditRecord, SubmissionRecord
from polaris_relay.testbed.audit.workload import Disturbance


def record_rivals(
    record: AuditRecord, inspector: CopyInspector, batches: Mapping[str, CommittedBatch]
) -> None:
    """A rival image gets the entries of a submitted image, so that every check applies to it."""
    for image_id, batch in batches.items():
        key, contested_id = batch.manifest.object_key, batch.manifest.parent_image_id or image_id
        contested_key = ObjectKey(ObjectKind.IMAGE, contested_id)
        if contested_key not in inspector.contested_exposures or is_supplement_id(image_id):
            continue
        submission = record.submissions[contested_id]
        if image_id in submission.published_cameras:
            continue
        index = inspector.find_exposure_index(
            contested_key, (entry.file for entry in batch.manifest.batch_entries)
        )
        submission.published_cameras[image_id] = index
        if index is None:
            continue
        inspector.originals[key] = inspector.contested_exposures[contested_key][index]
        if key != contested_key:
            inspector.storage_keys[key] = contested_key
            plan = replace(submission.plan, key=key, disturbance=Disturbance.NONE)
            record.submissions[image_id] = SubmissionRecord(plan, submission.detectors, submission.ready_s)
            record.run.images[image_id] = replace(record.run.images[contested_id], image_id=image_id)
