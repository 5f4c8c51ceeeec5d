"""The pre-generated frames of a run, and the comparison of alerts with their injected changes."""

import asyncio
import json
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, ParamSpec, TypeVar

import numpy as np

from polaris_relay.model.alerts import Alert
from polaris_relay.model.batch import DETECTION_FIELDS, DetectorResult, DetectorStatus
from polaris_relay.runtime.host import get_core_count
from polaris_relay.storage.files.digests import FileDigests, hash_file
from polaris_relay.testbed.scenario.definition import CameraTable, FrameTable, Scenario
from polaris_relay.testbed.sky import PROFILES, SyntheticExposure, SyntheticSky
from polaris_relay.testbed.sky.generator import SkyProfile
from polaris_relay.testbed.sky.scoring import Score, score_results

_MAX_THREAD_COUNT = 8

P = ParamSpec("P")
T = TypeVar("T")


class Frame(NamedTuple):
    exposure: SyntheticExposure
    files: dict[str, FileDigests]
    is_calibration: bool
    reference_id: str


class GeneratedFrames(NamedTuple):
    references: list[list[Path]]
    """By field. They state no instrument, so the instruments of an array share them."""
    frames: list[list[Frame]]
    """For each of the scenario's cameras."""


async def generate_frames(scenario: Scenario, directory: Path) -> GeneratedFrames:
    """Write the references and the frames under `directory`."""
    thread_count = min(get_core_count(), _MAX_THREAD_COUNT)
    references: list[list[Path]] = []
    frames: list[list[Frame]] = [[] for _ in scenario.cameras]
    field_indexes: dict[tuple[SkyProfile, int], int] = {}
    for camera_index, camera in enumerate(scenario.cameras):
        for index, table in enumerate(camera.frames[: camera.exposure_count]):
            profile = resize_profile(PROFILES[scenario.cluster.profile], camera, table)
            sky = SyntheticSky(profile, camera.seed)
            field_index = field_indexes.setdefault((profile, camera.seed), len(references))
            if field_index == len(references):
                paths = await _finish_in_thread(
                    sky.write_reference,
                    directory / f"reference-{field_index}",
                    field_index=field_index,
                    thread_count=thread_count,
                )
                references.append(paths)
            exposure = await _finish_in_thread(
                sky.write_exposure,
                directory / f"frame-{camera_index}-{index}",
                index,
                field_index=field_index,
                alert_count=0 if table.is_calibration else table.alert_count,
                crowded_detector_count=table.crowded_detector_count,
                thread_count=thread_count,
            )
            if camera.has_sidecars:
                exposure.paths.extend([write_sidecar(path, exposure) for path in exposure.paths])
            files = await _finish_in_thread(hash_files, exposure.paths)
            frames[camera_index].append(
                Frame(exposure, files, table.is_calibration, f"reference-{field_index}")
            )
    return GeneratedFrames(references, frames)


def resize_profile(profile: SkyProfile, camera: CameraTable, frame: FrameTable) -> SkyProfile:
    """Apply the tables' dimensions, and keep the density of stars and changes."""
    detector_count = camera.detector_count or profile.detector_count
    side_pixels = frame.side_pixels or profile.side_pixels
    detector_ratio = (side_pixels / profile.side_pixels) ** 2
    frame_ratio = detector_ratio * detector_count / profile.detector_count
    return SkyProfile(
        detector_count,
        side_pixels,
        round(profile.alert_count * frame_ratio),
        round(profile.star_count * detector_ratio),
        round(profile.frame_bytes * frame_ratio),
        profile.pixel_noise,
    )


def write_sidecar(path: Path, exposure: SyntheticExposure) -> Path:
    sidecar_path = path.with_name(f"{path.name.partition('.')[0]}.json")
    sidecar_path.write_text(json.dumps({"file": path.name, "field": exposure.field, "band": exposure.band}))
    return sidecar_path


async def _finish_in_thread(function: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
    """Like asyncio.to_thread, but cancellation waits for `function`, so its directory can then be removed."""
    with ThreadPoolExecutor(1) as executor:
        return await asyncio.wrap_future(executor.submit(function, *arguments, **options))


def hash_files(paths: list[Path]) -> dict[str, FileDigests]:
    return {path.name: hash_file(path, from_device=False) for path in paths}


def score_alerts(alerts: list[Alert], exposure: SyntheticExposure) -> Score:
    rows_by_detector = defaultdict(list)
    for alert in alerts:
        row = (alert.x, alert.y, alert.ra, alert.dec, alert.psf_flux, alert.psf_flux_err, alert.snr)
        rows_by_detector[alert.detector].append(row)
    results = [
        DetectorResult(detector, DetectorStatus.OK, detections=np.array(rows, DETECTION_FIELDS).tobytes())
        for detector, rows in rows_by_detector.items()
    ]
    return score_results(results, exposure.truth)
