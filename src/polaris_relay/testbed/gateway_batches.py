"""Committed batches of random detections, distributed like the synthetic sky's, for gateway tests."""

import time

import numpy as np

from polaris_relay.model.alert_flags import AlertFlag
from polaris_relay.model.alert_values import pack_column
from polaris_relay.model.batch import (
    DETECTION_FIELDS,
    Batch,
    Column,
    CommittedBatch,
    DetectorResult,
    DetectorStatus,
    TimeSource,
)
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, ImageManifest
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.subscriber_load.mix import FIELD_CENTER, FIELD_SIDE_DEGREES, SNR_RANGE

_NJY_PER_COUNT = 3.63
"""At a zero point of 30."""


def create_random_batch(image_id: str, alert_count: int, seed: int, detector_count: int = 189) -> Batch:
    rng = np.random.default_rng(seed)
    detections = np.empty(alert_count, DETECTION_FIELDS)
    detections["x"], detections["y"] = rng.uniform(0, 4000, (2, alert_count))
    for name, center in zip(("ra", "dec"), FIELD_CENTER, strict=True):
        detections[name] = center + FIELD_SIDE_DEGREES * rng.uniform(-0.5, 0.5, alert_count)
    detections["snr"] = np.exp(rng.uniform(np.log(SNR_RANGE[0]), np.log(SNR_RANGE[1]), alert_count))
    detections["psfFluxErr"] = rng.uniform(80, 120, alert_count)
    signs = rng.choice([-1, 1], alert_count, p=[0.2, 0.8])
    detections["psfFlux"] = signs * detections["snr"] * detections["psfFluxErr"]
    columns = {
        "magnitude": 30 - 2.5 * np.log10(np.abs(detections["psfFlux"])),
        "magnitudeErr": 2.5 / np.log(10) / detections["snr"],
        "reliability": rng.uniform(0, 1, alert_count),
    }
    for name, source_name in ("calibratedFlux", "psfFlux"), ("calibratedFluxErr", "psfFluxErr"):
        columns[name] = _NJY_PER_COUNT * detections[source_name]
    columns["referenceDistance"], columns["referenceMagnitude"] = rng.uniform((0, 14), 24, (alert_count, 2)).T
    flags = (rng.integers(0, sum(AlertFlag) + 1, alert_count) * (rng.random(alert_count) < 0.1)).astype("<u2")
    results = (
        DetectorResult(
            f"D{index:03}",
            DetectorStatus.OK,
            midpoint_mjd_tai=61_000 + seed / 2500,
            band="r",
            detections=detections[rows].tobytes(),
            columns=(
                *(pack_column(name, values[rows]) for name, values in columns.items()),
                Column("flags", "<u2", flags[rows].tobytes()),
            ),
            time_source=TimeSource.HEADER,
        )
        for index, rows in enumerate(np.array_split(np.arange(alert_count), detector_count))
    )
    return Batch(image_id=image_id, results=tuple(results))


def create_committed_batch(
    batch: Batch, sequence: SequenceNumber, readout_time: float, instrument: str | None = None
) -> CommittedBatch:
    object_key = ObjectKey(ObjectKind.IMAGE, batch.image_id)
    manifest = ImageManifest(
        sequence=sequence,
        object_key=object_key,
        exposure=Exposure(readout_time, instrument=instrument),
        entries=(),
    )
    return CommittedBatch(manifest, encode_record(batch), "main", time.time())
