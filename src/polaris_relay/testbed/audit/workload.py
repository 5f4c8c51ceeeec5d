"""The images and references of an audit, and the results that they should yield."""

import asyncio
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from polaris_relay.model.batch import DETECTION_FIELDS, CommittedBatch, DetectorResult, DetectorStatus
from polaris_relay.model.config import Settings
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.testbed.scenario.camera import get_image_key
from polaris_relay.testbed.sky import PROFILES, SyntheticSky, get_field_name

STANDIN_INTERVAL = 100
"""By default, one image in this many is a 60 MB frame. The others are tiny frames of another field."""
_REPLACEMENT_COUNT = 3
_THREAD_COUNT = 4
_MAX_SITE_FLUX_BIAS = 0.01


class Reference(NamedTuple):
    key: ObjectKey
    field: str
    image_index: int
    """The reference is added at the readout of this image, or before the run if this is 0."""


class Workload:
    """Every image and reference has different bytes, so a copy or batch under the wrong ID is noticed."""

    def __init__(self, directory: Path, seed: int, image_count: int, standin_interval: int) -> None:
        """Blocks while it writes the files under `directory`."""
        tiny, standin = (SyntheticSky(PROFILES[name], seed) for name in ("tiny", "standin"))
        self._directory = directory
        self.originals: dict[ObjectKey, list[Path]] = {}
        self.references: list[Reference] = []
        self.image_keys = [get_image_key(index) for index in range(image_count)]
        for field_index, sky in enumerate((tiny, standin)):
            key = self._add_reference(field_index, 0)
            self.originals[key] = sky.write_reference(
                directory / key.object_id, field_index=field_index, thread_count=_THREAD_COUNT
            )
        for index in range(1, _REPLACEMENT_COUNT + 1):
            key = self._add_reference(0, index * image_count // (_REPLACEMENT_COUNT + 1))
            exposure = tiny.write_exposure(directory / key.object_id, image_count + index, alert_count=0)
            self.originals[key] = exposure.paths
        for index, key in enumerate(self.image_keys):
            field_index = int(index % standin_interval == standin_interval // 2)
            exposure = (tiny, standin)[field_index].write_exposure(
                directory / key.object_id, index, field_index=field_index, thread_count=_THREAD_COUNT
            )
            self.originals[key] = exposure.paths

    async def find_wrong_detectors(
        self, batch: CommittedBatch, pool: WorkerPool
    ) -> dict[str, DetectorStatus]:
        """Compare `batch` with the built-in pipeline's results for the camera's files."""
        results = await asyncio.gather(*(self._run_task(task, pool) for task in batch.manifest.list_tasks()))
        expected = {result.detector: result for result in results}
        actual = batch.decode_batch().results
        wrong_detectors = {
            result.detector: result.status
            for result in actual
            if result.status is not DetectorStatus.OK
            or result.detector not in expected
            or not _has_same_detections(result, expected[result.detector])
        }
        if len(actual) != len(self.originals[batch.manifest.object_key]):
            wrong_detectors[f"result_count={len(actual)}"] = DetectorStatus.OK
        return wrong_detectors

    def _add_reference(self, field_index: int, image_index: int) -> ObjectKey:
        key = ObjectKey(ObjectKind.REFERENCE, f"reference-{len(self.references)}")
        self.references.append(Reference(key, get_field_name(field_index), image_index))
        return key

    async def _run_task(self, task: DetectorTask, pool: WorkerPool) -> DetectorResult:
        paths = self._get_path(task.science), self._get_path(task.reference)
        return await pool.run_task(replace(task, pipeline_id=Settings().pipeline_id), *paths, (0, 0.0))

    def _get_path(self, file: FileKey) -> Path:
        return self._directory / file.object_key.object_id / file.name


def _has_same_detections(result: DetectorResult, expected_result: DetectorResult) -> bool:
    actual, expected = (np.frombuffer(r.detections, DETECTION_FIELDS) for r in (result, expected_result))
    is_equal = all(np.array_equal(actual[name], expected[name]) for name in ("x", "y", "psfFluxErr"))
    return is_equal and np.allclose(actual["psfFlux"], expected["psfFlux"], rtol=_MAX_SITE_FLUX_BIAS)
