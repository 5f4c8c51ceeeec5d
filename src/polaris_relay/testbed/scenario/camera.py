"""Cameras that submit pre-generated frames at a fixed cadence, whether or not earlier ones are saved.

The ingest clients run in child processes, so that they do not delay the subscribers that time their images.
"""

import asyncio
import contextlib
import logging
import math
from pathlib import Path

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.config.file import load_config
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.runtime.rpc import RpcChannel
from polaris_relay.testbed.scenario.definition import CameraTable
from polaris_relay.testbed.scenario.disk_monitor import DiskMonitor
from polaris_relay.testbed.scenario.frames import Frame
from polaris_relay.testbed.scenario.record import ImageRecord, RunClock, RunRecord
from polaris_relay.testbed.worker_process import WorkerProcess, serve_parent, start_worker


def get_image_key(image_index: int, prefix: str = "image") -> ObjectKey:
    return ObjectKey(ObjectKind.IMAGE, f"{prefix}-{image_index:04d}")


async def serve_ingest_client(config_path: str, journal_directory: str) -> None:
    logging.getLogger("polaris_relay.client").setLevel(logging.ERROR)  # It would warn of each injected fault.
    raise_open_file_limit()
    async with AsyncIngestClient(load_config(Path(config_path)), Path(journal_directory)) as client:
        await serve_parent(client)


class Camera:
    """The instruments of one CameraTable."""

    def __init__(self, table: CameraTable, frames: dict[int, Frame], image_prefix: str) -> None:
        """`frames` are those of `table`, by their index in the run."""
        self.table = table
        self.workers: list[WorkerProcess] = []
        self._frames = frames
        self._image_prefix = image_prefix

    async def start_clients(self, config_path: Path, stack: contextlib.AsyncExitStack) -> None:
        for index in range(self.table.process_count):
            journal_directory = config_path.parent / "camera" / f"journal-{self._image_prefix}-{index}"
            worker = start_worker(serve_ingest_client, str(config_path), str(journal_directory))
            self.workers.append(await stack.enter_async_context(worker))
        await asyncio.gather(
            *(worker.channel.call_method(AsyncIngestClient.open_connections) for worker in self.workers)
        )

    async def _announce_fields(self, lead_s: float, clock: RunClock) -> None:
        table, frames = self.table, list(self._frames.values())
        for index in range(table.exposure_count):
            await asyncio.sleep(table.compute_readout_s(index) - lead_s - clock.elapsed_s)
            if not (frame := frames[index % len(frames)]).is_calibration:
                with contextlib.suppress(RetryableError):  # Only the speed depends on an announcement.
                    await self.workers[0].channel.call_method(
                        AsyncIngestClient.announce_field,
                        instrument=table.get_instrument_name(index % table.instrument_count),
                        reference_id=frame.reference_id,
                    )

    async def take_exposures(self, record: RunRecord, monitor: DiskMonitor, clock: RunClock) -> None:
        """Return when every image is saved."""
        table, frame_indexes = self.table, list(self._frames)

        async def submit_image(image: ImageRecord, client: RpcChannel) -> None:
            frame = self._frames[image.frame_index]
            status = await client.call_method(
                AsyncIngestClient.ingest_image,
                frame.exposure.paths,
                image.image_id,
                readout_time=clock.start_wall_time + image.readout_s,
                is_calibration=frame.is_calibration,
                instrument=image.instrument,
                timeout_s=math.inf,
            )
            image.held_s = clock.elapsed_s
            await client.call_method(
                AsyncIngestClient.wait_for_milestone, status.handle, Milestone.SAVED, timeout_s=math.inf
            )
            image.saved_s = clock.elapsed_s
            await asyncio.to_thread(monitor.inspect_image, image, image.saved_s)

        async with asyncio.TaskGroup() as submissions:
            if table.announcement_lead_s:
                submissions.create_task(self._announce_fields(table.announcement_lead_s, clock))
            for index in range(table.exposure_count):
                await asyncio.sleep(table.compute_readout_s(index) - clock.elapsed_s)
                instrument_index = index % table.instrument_count
                image = ImageRecord(
                    get_image_key(index, self._image_prefix).object_id,
                    frame_indexes[index % len(frame_indexes)],
                    clock.elapsed_s,
                    camera_name=table.name,
                    instrument=table.get_instrument_name(instrument_index),
                    deadline_s=table.deadline_s,
                )
                record.images[image.image_id] = image
                client = self.workers[instrument_index % len(self.workers)].channel
                submissions.create_task(submit_image(image, client))
