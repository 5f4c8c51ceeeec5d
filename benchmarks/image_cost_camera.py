"""The camera process of image_cost.py.

Arguments: CONFIG JOURNAL_DIRECTORY FRAME_DIRECTORY... Each input line has an image ID, a frame index and a
readout time. The process prints an empty line when it is connected, and then each ID when it is saved.
"""

import asyncio
import math
import sys
from pathlib import Path

import uvloop

from polaris_relay.client import AsyncIngestClient, Milestone, load_config


async def submit_images(config_path: Path, journal_directory: Path, *frame_directories: Path) -> None:
    frames = [sorted(directory.iterdir()) for directory in frame_directories]
    requests = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(requests), sys.stdin
    )

    async def submit_image(image_id: str, frame_index: str, readout_time: str) -> None:
        await client.ingest_image(
            frames[int(frame_index)],
            image_id,
            readout_time=float(readout_time),
            wait=Milestone.SAVED,
            timeout_s=math.inf,
        )
        print(image_id, flush=True)

    async with AsyncIngestClient(load_config(config_path), journal_directory) as client:
        await client.open_connections()
        print(flush=True)
        async with asyncio.TaskGroup() as submissions:
            async for line in requests:
                submissions.create_task(submit_image(*line.decode().split()))


if __name__ == "__main__":
    uvloop.run(submit_images(*map(Path, sys.argv[1:])))
