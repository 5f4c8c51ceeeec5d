"""The load of image_cost.py: camera processes, one subscriber, and the checks of their answers."""

import asyncio
import contextlib
import os
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from polaris_relay.client import AsyncOperatorClient, AsyncSubscriber, ObjectKey, ObjectKind
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.testbed.cluster import LocalCluster

POLL_INTERVAL_S = 0.01
STATUS_INTERVAL_S = 0.25
SUBSCRIBER_SITE = "base"


class ImageLoad:
    """An image is in flight from its readout until it is saved and the subscriber has its batch."""

    def __init__(self, cluster: LocalCluster, frame_directories: list[Path], timeout_s: float) -> None:
        self.cameras: list[asyncio.subprocess.Process] = []
        self.readout_times: dict[str, float] = {}
        self.batch_latencies_s: dict[str, float] = {}
        self.saved_latencies_s: dict[str, float] = {}
        self.completed_count = 0
        self._cluster = cluster
        self._frame_directories = frame_directories
        self._timeout_s = timeout_s
        self._problems: list[str] = []
        self._in_flight_limit = 0

    @property
    def in_flight_count(self) -> int:
        return len(self.readout_times) - self.completed_count

    async def start_cameras(self, count: int, stack: contextlib.AsyncExitStack) -> None:
        for index in range(count):
            camera = await asyncio.create_subprocess_exec(
                *(sys.executable, Path(__file__).with_name("image_cost_camera.py")),
                *(self._cluster.config_path, self._cluster.directory / f"journal-{index}"),
                *self._frame_directories,
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
            )
            stack.push_async_callback(stop_process, camera)
            self.cameras.append(camera)
        await asyncio.gather(*(camera.stdout.readline() for camera in self.cameras))

    async def record_answers(self) -> None:
        """Run until cancelled."""
        await asyncio.gather(self._record_batches(), *map(self._record_saved_images, self.cameras))

    def set_in_flight_limit(self, limit: int) -> None:
        """From now on, replace each completed image while fewer than `limit` are in flight."""
        self._in_flight_limit = limit
        self._fill_window()

    async def offer_rate(self, images_per_s: float, is_finished: Callable[[], bool]) -> None:
        start_time, start_count = time.monotonic(), len(self.readout_times)
        async with asyncio.timeout(self._timeout_s):
            while not is_finished():
                while len(self.readout_times) - start_count < images_per_s * (time.monotonic() - start_time):
                    self._submit_image()
                await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_until(self, predicate: Callable[[], bool]) -> None:
        async with asyncio.timeout(self._timeout_s):
            while not predicate():
                await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_until_archived(self) -> float:
        """Stop submitting. Return the seconds from the last completed image until every site holds all."""
        self.set_in_flight_limit(0)
        await self.wait_until(lambda: not self.in_flight_count)
        start_time = time.monotonic()
        async with AsyncOperatorClient(self._cluster.config) as operator, asyncio.timeout(self._timeout_s):
            for site in self._cluster.config.sites:
                while (await operator.get_site_status(site)).held_count < len(self.readout_times):
                    await asyncio.sleep(STATUS_INTERVAL_S)
        return time.monotonic() - start_time

    def list_problems(self) -> list[str]:
        """Call this after `wait_until_archived`. It compares every stored file with the camera's."""
        restarts = [
            f"{name} exited" for name in self._cluster.list_nodes() if self._cluster.get_restart_count(name)
        ]
        return [*self._problems, *restarts, *self._compare_copies()]

    def _compare_copies(self) -> Iterator[str]:
        config = self._cluster.config
        frames = [
            {(path.name, path.read_bytes()) for path in directory.iterdir()}
            for directory in self._frame_directories
        ]
        for site in config.sites:
            relays = [config.nodes[name] for name in config.list_nodes(site, NodeRole.RELAY)]
            layouts = [StoreLayout(Path(relay.data_directory)) for relay in relays]
            for index, image_id in enumerate(self.readout_times):
                copies = set()
                for layout in layouts:
                    directory = layout.get_object_directory(ObjectKey(ObjectKind.IMAGE, image_id))
                    for name in os.listdir(directory) if directory.exists() else ():
                        with contextlib.suppress(FileNotFoundError):  # A released second copy.
                            copies.add((name, (directory / name).read_bytes()))
                if copies != frames[index % len(frames)]:
                    yield f"{image_id} is missing or differs at {site}"

    def _fill_window(self) -> None:
        while self.in_flight_count < self._in_flight_limit:
            self._submit_image()

    def _submit_image(self) -> None:
        index = len(self.readout_times)
        image_id = f"image-{index:07}"
        self.readout_times[image_id] = time.time()
        line = f"{image_id} {index % len(self._frame_directories)} {self.readout_times[image_id]}\n"
        self.cameras[index % len(self.cameras)].stdin.write(line.encode())

    def _record_answer(self, image_id: str, latencies_s: dict[str, float]) -> None:
        if image_id in latencies_s or image_id not in self.readout_times:
            self._problems.append(f"{image_id} has a repeated or unexpected answer")
            return
        latencies_s[image_id] = time.time() - self.readout_times[image_id]
        self.completed_count += image_id in self.saved_latencies_s and image_id in self.batch_latencies_s
        self._fill_window()

    async def _record_saved_images(self, camera: asyncio.subprocess.Process) -> None:
        async for line in camera.stdout:
            self._record_answer(line.decode().strip(), self.saved_latencies_s)
        raise RuntimeError(f"a camera process exited: pid={camera.pid}")

    async def _record_batches(self) -> None:
        cluster = self._cluster
        access = (cluster.list_gateway_urls(SUBSCRIBER_SITE), cluster.subscriber_token, cluster.ca_path)
        async with AsyncSubscriber(*access, start="earliest") as subscriber:
            async for batch in subscriber:
                if problems := [problem for problem in batch.detector_problems if problem.status != "ok"]:
                    self._problems.append(f"{batch.image_id} has a partial batch: {problems[0]}")
                if batch.reference_id is None:
                    self._problems.append(f"{batch.image_id} was not processed: {batch.empty_reason}")
                self._record_answer(batch.image_id, self.batch_latencies_s)


async def stop_process(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
    await process.wait()
