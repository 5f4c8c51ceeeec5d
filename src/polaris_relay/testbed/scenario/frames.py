"""The pre-generated frames of a run, and the comparison of alerts with their injected changes."""

import asyncio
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
from polaris_relay.testbed.scenario.definition import Scenario
from polaris_relay.testbed.sky import PROFILES, SyntheticExposure, SyntheticSky
from polaris_relay.testbed.sky.scoring import Score, score_results

_MAX_THREAD_COUNT = 8

P = ParamSpec("P")
T = TypeVar("T")


class Frame(NamedTuple):
    exposure: SyntheticExposure
    files: dict[str, FileDigests]
    is_calibration: bool


async def generate_frames(scenario: Scenario, directory: Path) -> tuple[list[Path], list[Frame]]:
    """Write the reference and the frames under `directory`, and return both."""
    profile = PROFILES[scenario.cluster.profile]
    sky = SyntheticSky(profile, scenario.camera.seed)
    thread_count = min(get_core_count(), _MAX_THREAD_COUNT)
    reference_paths = await _finish_in_thread(
        sky.write_reference, directory / "reference", thread_count=thread_count
    )
    frames = []
    for index, table in enumerate(scenario.camera.frames[: scenario.camera.exposure_count]):
        exposure = await _finish_in_thread(
            sky.write_exposure,
            directory / f"frame-{index}",
            index,
            alert_count=0 if table.is_calibration else table.alert_count,
            crowded_detector_count=table.crowded_detector_count,
            thread_count=thread_count,
        )
        frames.append(
            Frame(exposure, await _finish_in_thread(hash_files, exposure.paths), table.is_calibration)
        )
    return reference_paths, frames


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
