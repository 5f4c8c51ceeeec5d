"""The arrivals feed of a local cluster: its lag under a load with a burst, and the rates of a replay.

Usage: python benchmarks/arrivals.py DIRECTORY [--seconds S] [--mosaic-count N] [--mosaic-file-kb K]
Every listed digest and fetched file is compared with the camera's.
"""

import argparse
import asyncio
import random
import statistics
import sys
import time
from pathlib import Path

import msgspec
from blake3 import blake3

from polaris_relay.client import AsyncArrivalFeed, AsyncIngestClient, Milestone
from polaris_relay.model.arrivals import Arrival
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions

STEADY_RATE, BURST_RATE, BURST_S = 22, 100, 5
MOSAIC_FILE_COUNT = 410
SITE = "base"


class Camera:
    def __init__(self, client: AsyncIngestClient, directory: Path) -> None:
        self._client, self._directory, self._rng = client, directory, random.Random(1)
        self.digests: dict[tuple[str, str], str] = {}
        self.saved_times: dict[str, float] = {}

    async def submit_image(self, image_id: str, instrument: str, file_count: int, mean_bytes: int) -> None:
        (directory := self._directory / image_id).mkdir(parents=True)
        for name in map("{}.dat".format, range(file_count)):
            content = self._rng.randbytes(self._rng.randrange(mean_bytes // 2, 3 * mean_bytes // 2))
            (directory / name).write_bytes(content)
            self.digests[image_id, name] = blake3(content).hexdigest()
        await self._client.ingest_image(
            directory, image_id, instrument=instrument, archive_only=True, wait=Milestone.SAVED
        )
        self.saved_times[image_id] = time.monotonic()

    def check_arrivals(self, arrivals: list[Arrival], instrument: str) -> None:
        files = [(arrival.image_id, file) for arrival in arrivals for file in arrival.files]
        listed = sorted(((image_id, file.name), file.blake3) for image_id, file in files)
        assert listed == sorted(item for item in self.digests.items() if item[0][0].startswith(instrument))
        for _, file in files:
            assert (
                not file.local_path or blake3(Path(file.local_path).read_bytes()).hexdigest() == file.blake3
            )


async def measure_lag(cluster: LocalCluster, camera: Camera, directory: Path, duration_s: int) -> None:
    rates = [
        BURST_RATE if 0 <= second - duration_s // 2 < BURST_S else STEADY_RATE for second in range(duration_s)
    ]
    offsets_s = [second + index / rate for second, rate in enumerate(rates) for index in range(rate)]

    async def follow_feed(name: str, fetch: Path | None) -> tuple[list[Arrival], list[float]]:
        arrivals, times = [], []
        options = {"start": "earliest", "cursor_file": directory / f"{name}.cursor", "fetch": fetch}
        async with AsyncArrivalFeed(cluster.config, SITE, **options) as feed:
            while len(arrivals) < len(offsets_s):
                arrivals.append(await feed.read_arrival())
                times.append(time.monotonic())
        return arrivals, times

    async with asyncio.TaskGroup() as tasks:
        directories = {"list": None, "fetch": directory / "live"}
        followers = {name: tasks.create_task(follow_feed(name, path)) for name, path in directories.items()}
        start_time = time.monotonic()
        for index, offset_s in enumerate(offsets_s):
            await asyncio.sleep(start_time + offset_s - time.monotonic())
            tasks.create_task(camera.submit_image(f"small-{index}", "small", 1, 20_000))
    print(f"{len(offsets_s)} images in {time.monotonic() - start_time:.1f} s")
    for name, follower in followers.items():
        arrivals, times = follower.result()
        camera.check_arrivals(arrivals, "small")
        lags_s = [end - camera.saved_times[item.image_id] for item, end in zip(arrivals, times, strict=True)]
        print(f'{name}: after "saved": median {statistics.median(lags_s):.3f} s, maximum {max(lags_s):.3f} s')


async def measure_replay(cluster: LocalCluster, camera: Camera, directory: Path, instrument: str) -> None:
    start_time = time.monotonic()
    async with AsyncArrivalFeed(
        cluster.config, SITE, start="earliest", follow=False, instrument=instrument
    ) as feed:
        arrivals = [arrival async for arrival in feed]
    print(f"{instrument}: Python: {len(arrivals)} images in {time.monotonic() - start_time:.2f} s")
    camera.check_arrivals(arrivals, instrument)
    size_mb = sum(file.size for arrival in arrivals for file in arrival.files) / 1e6
    command = [
        sys.executable,
        "-m",
        "polaris_relay",
        "arrivals",
        "--site",
        SITE,
        "--config",
        cluster.config_path,
    ]
    command += ["--no-follow", "--start", "earliest", "--instrument", instrument]
    fetch = [
        "--fetch",
        directory / instrument,
        "--checksums",
        "md5,adler32",
        "--cursor-file",
        directory / f"{instrument}.cursor",
    ]
    for label, options in (("command", []), (f"fetch of {size_mb:.0f} MB", fetch), ("resumption", fetch)):
        start_time = time.monotonic()
        process = await asyncio.create_subprocess_exec(*command, *options, stdout=asyncio.subprocess.PIPE)
        lines = (await process.communicate())[0].splitlines()
        print(f"{instrument}: {label}: {len(lines)} lines in {time.monotonic() - start_time:.2f} s")
        assert process.returncode == 0
        arrivals = [msgspec.json.decode(line, type=Arrival) for line in lines]
        camera.check_arrivals(arrivals, "nothing" if label == "resumption" else instrument)


async def run_benchmark(arguments: argparse.Namespace) -> None:
    directory, options = arguments.directory, ClusterOptions(profile="tiny", network="proxy")
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, journal_directory=directory / "journal") as client,
    ):
        camera = Camera(client, directory / "camera")
        await measure_lag(cluster, camera, directory, arguments.seconds)
        for index in range(arguments.mosaic_count):
            await camera.submit_image(
                f"mosaic-{index}", "mosaic", MOSAIC_FILE_COUNT, 1000 * arguments.mosaic_file_kb
            )
        for instrument in ("small", "mosaic"):
            await measure_replay(cluster, camera, directory, instrument)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--mosaic-count", type=int, default=5)
    parser.add_argument("--mosaic-file-kb", type=int, default=150)
    asyncio.run(run_benchmark(parser.parse_args()))
