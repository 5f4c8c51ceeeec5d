"""Times ingest from the call until the summit holds the image, and checks the stored bytes.

The summit's link is cut, so the figure excludes forwarding. TLS, checksums and syncs are on.

Example: python benchmarks/ingest.py --file-count 189 --file-kb 8000 --relays 4
"""

import argparse
import asyncio
import os
import resource
import tempfile
import time
from pathlib import Path

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.fits.header import format_hdu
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


async def measure_ingest(directory: Path, arguments: argparse.Namespace) -> None:
    paths = write_frame(directory / "frame", arguments.file_count, arguments.file_kb)
    total_bytes = sum(path.stat().st_size for path in paths)
    options = ClusterOptions(profile="tiny", network="proxy", relays_per_site=arguments.relays)
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
    ):
        await cluster.change_link("summit-base", LinkChange(state="down"))
        await client.open_connections()
        for image_id in (f"image-{index}" for index in range(arguments.repeats)):
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            status = await client.ingest_image(paths, image_id)
            elapsed_s, cpu_s = time.perf_counter() - start_time, time.process_time() - start_cpu_time
            await asyncio.to_thread(check_stored_files, cluster, "summit", image_id, paths)
            print(
                f"held={elapsed_s:.3f}s rate={total_bytes * 8 / elapsed_s / 1e9:.2f}Gb/s",
                f"client_cpu={cpu_s:.2f}s",
                *(f"{event.stage}={event.age_s:.3f}s" for event in status.events),
                f"max_rss={resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024}MiB",
                f"load={os.getloadavg()[0]:.0f}",
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=189)
    parser.add_argument("--file-kb", type=int, default=315)
    parser.add_argument("--relays", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        asyncio.run(measure_ingest(Path(directory), arguments))


if __name__ == "__main__":
    main()
