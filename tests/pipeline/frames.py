"""Builds frames and runs jobs on them in the test process."""

import os
from pathlib import Path

import numpy as np
from astropy.io import fits
from blake3 import blake3

from polaris_relay.model.alert_flags import AlertFlag
from polaris_relay.model.alert_values import get_column
from polaris_relay.model.batch import DETECTION_FIELDS
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.pipeline.jobs import Job, Reply
from polaris_relay.pipeline.worker import run_job
from tests.storage.samples import flip_bit

READOUT_TIME = 1_800_000_000.0
SIDE = 256
TRANSIENT = (100.3, 140.6, 3000.0)
TANGENT_WCS = {
    "CTYPE1": "RA---TAN",
    "CTYPE2": "DEC--TAN",
    "CRVAL1": 150.0,
    "CRVAL2": -30.0,
    "CRPIX1": 32.0,
    "CRPIX2": 30.0,
    "CDELT1": -2e-4,
    "CDELT2": 2e-4,
}


def create_task(science_path: Path, reference_path: Path, pipeline_id: str = "builtin-1") -> DetectorTask:
    science, reference = (
        FileKey(ObjectKey(kind, "test"), path.name, path.stat().st_size, blake3(path.read_bytes()).digest())
        for kind, path in ((ObjectKind.IMAGE, science_path), (ObjectKind.REFERENCE, reference_path))
    )
    return DetectorTask(
        science, reference, science_path.name.split(".")[0], pipeline_id, Exposure(READOUT_TIME)
    )


def process_files(science_path: Path, reference_path: Path, **job_fields) -> Reply:
    task = create_task(science_path, reference_path)
    return run_job(Job(task, str(science_path), str(reference_path), **job_fields))


def get_detections(reply: Reply) -> np.ndarray:
    assert reply.result is not None, reply.reason
    return np.frombuffer(reply.result.detections, DETECTION_FIELDS)


def get_flags(reply: Reply) -> list[AlertFlag]:
    return [AlertFlag(int(value)) for value in get_column(reply.result, "flags", 0)]


def write_pair(directory: Path, science, reference, header=None) -> tuple[Path, Path]:
    paths = directory / "science.fits", directory / "reference.fits"
    for path, pixels in zip(paths, (science, reference), strict=True):
        fits.writeto(path, pixels, fits.Header(header or {}), overwrite=True)
    return paths


def detect_in_arrays(directory: Path, science, reference, header=None) -> np.ndarray:
    return get_detections(process_files(*write_pair(directory, science, reference, header)))


def render_gaussians(side: int, sources, sigma: float = 1.5) -> np.ndarray:
    """Render (x, y, flux) rows on a zero background."""
    x, y, flux = np.reshape(sources, (-1, 3)).T
    columns, rows = (np.exp(-0.5 * ((np.arange(side) - center[:, None]) / sigma) ** 2) for center in (x, y))
    return (rows.T * flux) @ columns / (2 * np.pi * sigma**2)


def create_stars(seed: int, count: int = 40) -> np.ndarray:
    rng = np.random.default_rng(seed)
    stars = np.column_stack([rng.uniform(-2, SIDE + 2, (count, 2)), 10 ** rng.uniform(3.3, 5.7, count)])
    return stars[np.hypot(*(stars[:, :2] - TRANSIENT[:2]).T) > 20]


def observe_sources(sources, seed: int, sky: float = 200, sigma: float = 1.5) -> np.ndarray:
    return (
        np.random.default_rng(seed).poisson(sky + render_gaussians(SIDE, sources, sigma)).astype(np.float32)
    )


def assert_detections_match(detections: np.ndarray, sources, tolerance_pixels: float = 1.0) -> None:
    """Assert one detection of the right sign for each (x, y, flux) row, and no other."""
    assert len(detections) == len(sources), detections[["x", "y", "psfFlux", "snr"]][:8]
    for x, y, flux in sources:
        distances = np.hypot(detections["x"] - x, detections["y"] - y)
        assert distances.min() <= tolerance_pixels, (x, y, distances.min())
        assert np.sign(detections["psfFlux"][distances.argmin()]) == np.sign(flux)


def flip_bit_silently(path):
    """Damage the middle of a file and keep its modification time, as bit rot does."""
    status = path.stat()
    flip_bit(path, status.st_size // 2)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
