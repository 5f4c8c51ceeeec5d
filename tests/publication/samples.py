"""Small manifests and batches."""

from polaris_relay.model.batch import DETECTION_BYTES, Batch, CommittedBatch, DetectorResult, DetectorStatus
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber


def create_manifest(index=0, detector_count=2):
    key, reference_key = ObjectKey(ObjectKind.IMAGE, f"image-{index}"), ObjectKey(ObjectKind.REFERENCE, "r")
    names = [f"D{detector_index}" for detector_index in range(detector_count)]
    entries = tuple(
        FileEntry(FileKey(key, name, 1, bytes(32)), 0, name, FileKey(reference_key, name, 1, bytes(32)))
        for name in names
    )
    return ImageManifest(
        sequence=SequenceNumber(1, index),
        object_key=key,
        exposure=Exposure(100.0 + index),
        entries=entries,
        reference_id="r",
        pipeline_id="builtin-1",
    )


def create_result(detector, alert_count=1):
    return DetectorResult(detector, DetectorStatus.OK, detections=bytes(DETECTION_BYTES * alert_count))


def create_batch(index=0, alert_count=3):
    manifest = create_manifest(index, detector_count=1)
    data = encode_record(Batch(image_id=manifest.object_id, results=(create_result("D0", alert_count),)))
    return CommittedBatch(manifest, data, "main", 200.0)
