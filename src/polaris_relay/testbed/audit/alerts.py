"""Compares the alerts that a subscriber received with a separate pipeline run on the camera's files."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np

from polaris_relay.gateway_api.stream import BatchEnvelope
from polaris_relay.model.batch import CommittedBatch, DetectorStatus
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.audit.product import ClientProgram
from polaris_relay.testbed.audit.record import BatchRecord
from polaris_relay.testbed.audit.subscribers import AlertRow, ReceivedBatch
from polaris_relay.testbed.audit.workload import get_detector

_MAX_SITE_FLUX_BIAS = 0.0101
_SNR_ROUNDING_TOLERANCE = 1e-6


def are_alerts_equal(actual_rows: list[AlertRow], expected_rows: list[AlertRow]) -> bool:
    """The flux may have the bias of the site's pipeline. The other values are equal in single precision.

    The pipeline sorts by signal-to-noise ratio, so the bias can swap rows whose ratios differ by rounding.
    """
    if len(actual_rows) != len(expected_rows):
        return False
    actual, expected = (np.array(rows, np.float32).reshape(-1, 4) for rows in (actual_rows, expected_rows))
    matched = np.empty_like(expected)
    matched[np.lexsort(actual.T[::-1])] = expected[np.lexsort(expected.T[::-1])]
    matched_snr, expected_snr = (np.abs(rows[:, 3]) / rows[:, 2] for rows in (matched, expected))
    return (
        np.array_equal(actual[:, :3], matched[:, :3])
        and np.allclose(actual[:, 3], matched[:, 3], rtol=_MAX_SITE_FLUX_BIAS)
        and np.allclose(matched_snr, expected_snr, rtol=_SNR_ROUNDING_TOLERANCE)
    )


def list_problems(envelope: BatchEnvelope, declared_detectors: list[str]) -> dict[str, DetectorStatus]:
    """Return the detectors that have a named reason instead of alerts."""
    if envelope.empty_reason:
        return dict.fromkeys(declared_detectors, DetectorStatus.NO_REFERENCE)
    return {
        get_detector(Path(problem.detector)): problem.status
        for problem in envelope.detector_problems
        if problem.status is not DetectorStatus.OK and problem.reason
    }


def list_subtracted_detectors(batch: CommittedBatch) -> list[str]:
    return [result.detector for result in batch.decode_batch().results if result.status is DetectorStatus.OK]


async def create_batch_records(
    received_batches: Mapping[str, ReceivedBatch],
    batches_by_site: Mapping[str, Mapping[str, CommittedBatch]],
    originals: Mapping[ObjectKey, list[Path]],
    program: ClientProgram,
) -> dict[str, BatchRecord]:
    """Return a record of each batch that a site stores. An undelivered one has no correct detector."""

    def index_files(kind: ObjectKind, object_id: str | None) -> dict[str, Path]:
        paths = originals.get(ObjectKey(kind, object_id), []) if object_id else []
        return {get_detector(path): path for path in paths}

    records: dict[str, BatchRecord] = {}
    comparisons: list[tuple[BatchRecord, str, list[AlertRow]]] = []
    path_pairs = []
    stored = {image_id: batch for batches in batches_by_site.values() for image_id, batch in batches.items()}
    for image_id, batch in stored.items():
        sites = [site for site, batches in batches_by_site.items() if batches.get(image_id) == batch]
        record = records[image_id] = BatchRecord(batch.digest, None, batch.manifest.reference_id, sites, [])
        if (received := received_batches.get(image_id)) is None:
            record.parent_image_id = batch.manifest.parent_image_id
            continue
        record.parent_image_id = received.envelope.parent_image_id
        science_paths = index_files(ObjectKind.IMAGE, record.parent_image_id or image_id)
        reference_paths = index_files(ObjectKind.REFERENCE, record.reference_id)
        record.problems = list_problems(received.envelope, list(science_paths))
        alerts = received.group_alerts()
        for detector in sorted({*alerts, *list_subtracted_detectors(batch)}):
            if detector in science_paths and detector in reference_paths:
                comparisons.append((record, detector, alerts.get(detector, [])))
                path_pairs.append((science_paths[detector], reference_paths[detector]))
            else:
                record.wrong_detectors.append(detector)
    results = await program.call_method("run_pipeline", path_pairs=path_pairs)
    for (record, detector, rows), expected_rows in zip(comparisons, results, strict=True):
        is_correct = are_alerts_equal(rows, expected_rows)
        (record.correct_detectors if is_correct else record.wrong_detectors).append(detector)
    return records
