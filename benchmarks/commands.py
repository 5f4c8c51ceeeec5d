"""Times `polaris reference add`, `fetch`, `status`, `images` and `alerts` on small and large inputs.

Each command runs as a process against a local cluster, from its launch to its exit, and its output is
checked. The first run of each is not timed, except for `reference add`, which needs a new ID every time.

Example: python benchmarks/commands.py --image-count 1000
"""

import argparse
import asyncio
import csv
import io
import json
import os
import resource
import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from ingest import write_frame

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.model.api import Milestone
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.precompilation import compile_pipeline
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

FRAME_SHAPES = {"one-file": (1, 50), "many-files": (2000, 10), "large-file": (1, 200_000)}
"""The number of files, and the kB of each."""
CROWDED_IMAGE_COUNT = 4
ALL_TIME = ("--since", "2000-01-01")


class CommandTimer:
    def __init__(self, config_path: Path, directory: Path, repeats: int) -> None:
        self.output_directory = directory / "output"
        self._config_path, self._repeats = config_path, repeats
        # An installed package has its bytecode cached.
        self._environment = os.environ | {
            "PYTHONDONTWRITEBYTECODE": "",
            "PYTHONPYCACHEPREFIX": str(directory / "bytecode"),
            "XDG_STATE_HOME": str(directory / "state"),
        }

    async def run_command(self, *arguments: object) -> bytes:
        command = ("-m", "polaris_relay", *arguments, "--config", self._config_path)
        process = await asyncio.create_subprocess_exec(
            sys.executable, *map(str, command), stdout=asyncio.subprocess.PIPE, env=self._environment
        )
        output, _ = await process.communicate()
        if process.returncode:
            raise AssertionError(f"exit status {process.returncode}: arguments={arguments}")
        return output

    async def time_command(self, label: str, is_right: Callable[[bytes], bool], *arguments: object) -> None:
        """`{run}` in an argument becomes the number of the run."""
        elapsed_s, cpu_s = [], []
        for run in range(any("{run}" in str(item) for item in arguments), self._repeats + 1):
            shutil.rmtree(self.output_directory, ignore_errors=True)
            start_cpu_s, start_time = get_children_cpu_time(), time.monotonic()
            output = await self.run_command(*(str(item).format(run=run) for item in arguments))
            if run:
                elapsed_s.append(time.monotonic() - start_time)
                cpu_s.append(get_children_cpu_time() - start_cpu_s)
            if not await asyncio.to_thread(is_right, output):
                raise AssertionError(f"wrong output: {label}: {output[:300]!r}")
        times = " ".join(f"{item:.2f}" for item in elapsed_s)
        print(f"{label:34} {times} s, CPU {statistics.median(cpu_s):.2f} s", flush=True)


def get_children_cpu_time() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


async def load_cluster(cluster: LocalCluster, directory: Path, image_count: int) -> dict[str, int]:
    """Ingest the frames, `image_count` small images and the crowded ones. Return the alerts by image ID."""
    for name, shape in FRAME_SHAPES.items():
        write_frame(directory / name, *shape)
    async with AsyncIngestClient(cluster.config, directory / "journal") as client:
        for name in FRAME_SHAPES:
            await client.ingest_image([directory / name], name, is_calibration=True, wait=Milestone.SAVED)
        for name, profile, count in (
            ("small", "tiny", image_count),
            ("crowded", "standin", CROWDED_IMAGE_COUNT),
        ):
            sky = SyntheticSky(PROFILES[profile], seed=48)
            detectors = [0] if name == "small" else None
            reference = sky.write_reference(directory / f"{name}-reference", detectors=detectors)
            await client.add_reference(reference, name, field=name)
            paths = sky.write_exposure(directory / name, 0, detectors=detectors).paths
            for start in range(0, count, window := 32 if name == "small" else 1):
                await asyncio.gather(
                    *(
                        client.ingest_image(paths, f"{name}-{index}", field=name, wait=Milestone.SAVED)
                        for index in range(start, min(start + window, count))
                    )
                )
    async with AsyncSubscriber(*get_gateway_access(cluster.config)) as subscriber:
        while True:
            images = await subscriber.list_images(limit=None, allow_partial=True)
            counts = {image.image_id: image.alert_count for image in images if image.batch_digest}
            if len(counts) == len(FRAME_SHAPES) + image_count + CROWDED_IMAGE_COUNT:
                return counts
            await asyncio.sleep(1)


async def time_queries(timer: CommandTimer, directory: Path, alert_counts: dict[str, int]) -> None:
    output_option, output_directory = ("--output", timer.output_directory), timer.output_directory
    small_ids = {image_id for image_id in alert_counts if image_id.startswith("small")}
    total_count = sum(alert_counts.values())
    await timer.time_command("status", lambda text: len(json.loads(text)["sites"]) == 4, "status", "--json")
    for name in FRAME_SHAPES:
        await timer.time_command(
            f"status {name}", lambda text: json.loads(text)["saved"], "status", name, "--json"
        )
        await timer.time_command(
            f"fetch {name}",
            lambda _, name=name: read_files(output_directory) == read_files(directory / name),
            *("fetch", name, *output_option),
        )
    expected = dict.fromkeys(small_ids, read_files(directory / "small"))
    await timer.time_command(
        f"fetch {len(small_ids)} images",
        lambda _: {path.name: read_files(path) for path in output_directory.iterdir()} == expected,
        *("fetch", "--field", "small", *ALL_TIME, *output_option),
    )
    for label, selection, image_ids in (
        ("small", ["small-0"], {"small-0"}),
        ("crowded", ["crowded-0"], {"crowded-0"}),
        (f"{len(small_ids)} images", ["--field", "small", *ALL_TIME], small_ids),
    ):
        await timer.time_command(
            f"fetch --batch {label}",
            lambda text, image_ids=image_ids: (
                {batch["image_id"]: len(batch["alerts"]) for batch in map(json.loads, text.splitlines())}
                == {image_id: alert_counts[image_id] for image_id in image_ids}
            ),
            *("fetch", *selection, "--batch", "--json"),
        )
    for label, options, row_count in (
        ("images, 10", ["images", "--limit", 10], 10),
        (f"images, {len(alert_counts)}", ["images"], len(alert_counts)),
        ("alerts, 10", ["alerts", "--limit", 10], 10),
        (f"alerts, {total_count}", ["alerts"], total_count),
    ):
        await timer.time_command(
            label, lambda text, count=row_count: text.count(b"\n") == count + 1, *options, *ALL_TIME
        )
    await timer.time_command(
        f"alerts --format csv, {total_count}",
        lambda text: len(list(csv.DictReader(io.StringIO(text.decode())))) == total_count,
        *("alerts", "--format", "csv", *ALL_TIME),
    )


async def time_references(timer: CommandTimer, directory: Path) -> None:
    for name, (file_count, _) in FRAME_SHAPES.items():
        await timer.time_command(
            f"reference add {name}",
            lambda text, count=file_count: json.loads(text)["file_count"] == count,
            *("reference", "add", directory / name, "--reference-id", name + "-{run}", "--json"),
            *("--field", name, "--band", "r"),
        )


async def measure_commands(directory: Path, arguments: argparse.Namespace) -> None:
    await compile_pipeline()
    async with LocalCluster(directory / "cluster", ClusterOptions(network="netns")) as cluster:
        alert_counts = await load_cluster(cluster, directory, arguments.image_count)
        timer = CommandTimer(cluster.config_path, directory, arguments.repeats)
        await time_queries(timer, directory, alert_counts)
        await time_references(timer, directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--image-count", type=int, default=500)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        asyncio.run(measure_commands(Path(directory), arguments))


if __name__ == "__main__":
    main()
