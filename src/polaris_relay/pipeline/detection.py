"""Runs a pipeline on each extension of a file pair and packs its detections in a canonical order."""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.batch import DETECTION_FIELDS, DetectorResult, DetectorStatus
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.fits.astrometry import compute_midpoint_mjd_tai
from polaris_relay.pipeline.inputs import FilePair
from polaris_relay.pipeline.plugin import Detections, Parameters, Pipeline

MAX_ALERTS_PER_DETECTOR = 50_000


def _pack_detections(detections: Detections) -> NDArray[np.void]:
    """Return DETECTION_FIELDS records without sky positions, most significant first."""
    columns = [
        np.asarray(column, np.float32)
        for column in (detections.x, detections.y, detections.flux, detections.flux_error)
    ]
    x, y, flux, flux_error = columns
    if any(column.shape != (x.size,) for column in columns):
        shapes = [column.shape for column in columns]
        raise InvalidInputError(f"the pipeline returned columns of unequal length: {shapes=}")
    snr = np.abs(flux) / flux_error
    if not (np.isfinite(np.array([*columns, snr])).all() and (flux_error > 0).all()):
        raise InvalidInputError("the pipeline returned a value that is not finite, or flux_error <= 0")
    records = np.zeros(x.size, DETECTION_FIELDS)
    for name, column in zip(("x", "y", "psfFlux", "psfFluxErr", "snr"), [*columns, snr], strict=True):
        records[name] = column
    return records[np.lexsort((flux_error, flux, x, y, -snr))]


def _process_extension(
    files: FilePair, index: int, pipeline: Pipeline, parameters: Parameters
) -> NDArray[np.void]:
    science, reference = files.read_images(index)
    records = _pack_detections(pipeline(science, reference, parameters))
    positions = np.column_stack([records["x"], records["y"]]).astype(np.float64)
    records["ra"], records["dec"] = science.compute_sky_positions(positions).T
    return records


def run_pipeline(files: FilePair, pipeline: Pipeline, parameters: Parameters) -> DetectorResult:
    records = np.zeros(0, DETECTION_FIELDS)
    extension_indexes = np.zeros(0, np.intp)
    total_count = 0
    for index in range(files.extension_count):
        added = _process_extension(files, index, pipeline, parameters)
        total_count += len(added)
        records = np.concatenate([records, added]) if index else added
        extension_indexes = np.concatenate([extension_indexes, np.full(len(added), index)])
        if len(records) > MAX_ALERTS_PER_DETECTOR:
            kept = np.sort(np.argsort(-records["snr"], kind="stable")[:MAX_ALERTS_PER_DETECTOR])
            records, extension_indexes = records[kept], extension_indexes[kept]
    is_truncated = total_count > len(records)
    counts = np.bincount(extension_indexes, minlength=files.extension_count).tolist()
    header, exposure = files.science.get_header(files.science.science_hdus[0]), files.task.exposure
    return DetectorResult(
        detector=files.task.detector,
        status=DetectorStatus.TRUNCATED if is_truncated else DetectorStatus.OK,
        reason=f"kept the {len(records)} most significant of {total_count} detections"
        if is_truncated
        else None,
        midpoint_mjd_tai=compute_midpoint_mjd_tai(header, exposure.readout_time),
        band=exposure.band or header.get_text("FILTER"),
        detections=records.tobytes(),
        extension_counts=tuple(counts) if files.extension_count > 1 else (),
    )
