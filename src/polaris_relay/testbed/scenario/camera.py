"""A camera that submits pre-generated frames at a fixed cadence, whether or not earlier ones are saved."""

import asyncio
import math

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.scenario.definition import CameraTable
from polaris_relay.testbed.scenario.disk_monitor import DiskMonitor
from polaris_relay.testbed.scenario.frames import Frame
from polaris_relay.testbed.scenario.record import ImageRecord, RunClock, RunRecord


def get_image_key(image_index: int) -> ObjectKey:
    return ObjectKey(ObjectKind.IMAGE, f"image-{image_index:04d}")


class Camera:
    def __init__(
        self, client: AsyncIngestClient, frames: list[Frame], monitor: DiskMonitor, clock: RunClock
    ) -> None:
        self._client = client
        self._frames = frames
        self._monitor = monitor
        self._clock = clock

    async def take_exposures(self, table: CameraTable, record: RunRecord) -> None:
        """Return when every image is saved."""
        async with asyncio.TaskGroup() as submissions:
            for index in range(table.exposure_count):
                await asyncio.sleep(table.compute_readout_s(index) - self._clock.elapsed_s)
                key = get_image_key(index)
                image = ImageRecord(key.object_id, index % len(self._frames), self._clock.elapsed_s)
                record.images[image.image_id] = image
                submissions.create_task(self._submit_image(image))

    async def _submit_image(self, image: ImageRecord) -> None:
        frame = self._frames[image.frame_index]
        status = await self._client.ingest_image(
            frame.exposure.paths, image.image_id, is_calibration=frame.is_calibration, timeout_s=math.inf
        )
        image.held_s = self._clock.elapsed_s
        await self._client.wait_for_milestone(status.handle, Milestone.SAVED, timeout_s=math.inf)
        image.saved_s = self._clock.elapsed_s
        await asyncio.to_thread(self._monitor.inspect_image, image, image.saved_s)
