"""Times ingest from the call until the summit holds the image, and checks the stored bytes.

The summit's link is cut, so the figure excludes forwarding. TLS, checksums and syncs are on. `command` is
`polaris ingest`, from its launch, and `watcher` has `--settle 0`. The clients take turns.

Example: python benchmarks/ingest.py --file-count 189 --file-kb 8000 --relays 4
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import resource
import sys
import tempfile
import time
from pathlib import Path

from cpu_time import read_process_cpu_time
from image_cost_load import stop_process

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.fits.header import format_hdu
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.conditions import LinkChange


def write_frame(directory: Path, file_count: int, file_kb: int) -> list[Path]:
    directory.mkdir()
    paths = [directory / f"D{index:05}.fits" for index in range(file_count)]
    pixels = os.urandom(1000 * file_kb)
    cards = {"SIMPLE": True, "BITPIX": 8, "NAXIS": 2, "NAXIS1": 1000, "NAXIS2": file_kb}
    for path in paths:
        path.write_bytes(format_hdu(cards | {"DETECTOR": path.stem}, pixels))
    return paths


def check_stored_files(cluster: LocalCluster, site: str, image_id: str, paths: list[Path]) -> list[Path]:
    """Compare the copies at `site` with `paths`, and return the paths of the copies."""
    directories = cluster.list_data_directories(site)

    def list_copies() -> dict[str, Path]:
        return {path.name: path for directory in directories for path in directory.rglob(f"{image_id}/*")}

    stored = list_copies()
    for path in paths:
        try:
            content = stored[path.name].read_bytes()
        except FileNotFoundError:  # The site has moved the file to the relay that placement names.
            stored = list_copies()
            content = stored[path.name].read_bytes()
        if content != path.read_bytes():
            raise AssertionError(f"stored file differs: image_id={image_id} name={path.name}")
    return list(stored.values())


async def start_command(
    cluster: LocalCluster, directory: Path, *options: object
) -> asyncio.subprocess.Process:
    command = ("-m", "polaris_relay", "ingest", "--config", cluster.config_path, "--json")
    options = (*command, "--journal-directory", directory / "command-journal", *options)
    return await asyncio.create_subprocess_exec(
        sys.executable, *map(str, options), stdout=asyncio.subprocess.PIPE, limit=2**24
    )


async def measure_ingest(directory: Path, arguments: argparse.Namespace) -> None:
    options = ClusterOptions(profile="tiny", network="proxy", relays_per_site=arguments.relays)
    (watched := directory / "watched").mkdir()
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
        contextlib.AsyncExitStack() as stack,
    ):
        await cluster.change_link("summit-base", LinkChange(state="down"))
        await client.open_connections()
        if "watcher" in arguments.client:
            watch_options = (
                "--settle",
                0,
                "--file-count",
                arguments.file_count,
                "--image-id-pattern",
                "^[^/]+",
            )
            watcher = await start_command(cluster, directory, "--watch", watched, *watch_options)
            stack.push_async_callback(stop_process, watcher)
            await asyncio.sleep(3)
        relay_pids = list(map(cluster.get_pid, cluster.config.list_nodes("summit", NodeRole.RELAY)))
        for index, name in itertools.product(range(arguments.repeats), arguments.client):
            image_id = f"{name}-{index}"
            paths = write_frame(directory / image_id, arguments.file_count, arguments.file_kb)
            total_bytes = sum(path.stat().st_size for path in paths)
            pids = [*relay_pids, watcher.pid if name == "watcher" else os.getpid()]
            start_times_s, start_time = list(map(read_process_cpu_time, pids)), time.time()
            if name == "python":
                await client.ingest_image(paths, image_id)
            else:
                if name == "command":
                    process = await start_command(cluster, directory, paths[0].parent, "--image-id", image_id)
                else:
                    process, _ = watcher, paths[0].parent.rename(watched / image_id)
                    paths = [watched / image_id / path.name for path in paths]
                await process.stdout.readline()
            elapsed_s = time.time() - start_time
            relay_cpu_s = sum(map(read_process_cpu_time, relay_pids)) - sum(start_times_s[:-1])
            client_cpu_s = read_process_cpu_time(pids[-1]) - start_times_s[-1]
            if name == "command":
                client_cpu_s = read_process_cpu_time(process.pid)
                await process.communicate()
            status = await client.get_object_status(ObjectKey(ObjectKind.IMAGE, image_id))
            await asyncio.to_thread(check_stored_files, cluster, "summit", image_id, paths)
            offset_s = status.summary.exposure.readout_time - start_time
            print(
                f"{name:7} held={elapsed_s:.3f}s rate={total_bytes * 8 / elapsed_s / 1e9:.2f}Gb/s",
                f"client_cpu={client_cpu_s:.2f}s relay_cpu={relay_cpu_s:.2f}s",
                *(f"{event.stage}={event.age_s + offset_s:.3f}s" for event in status.events),
                f"max_rss={resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024}MiB",
                f"load={os.getloadavg()[0]:.0f}",
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=189)
    parser.add_argument("--file-kb", type=int, default=315)
    parser.add_argument("--client", nargs="+", choices=("python", "command", "watcher"), default=["python"])
    parser.add_argument("--relays", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        asyncio.run(measure_ingest(Path(directory), arguments))


if __name__ == "__main__":
    main()
