"""Measures one hop's core-seconds per GB and its rate, beside MinIO and an optional probe. Needs Linux.

A calibration frame crosses three sites, on loopback without a link emulator. The relays at `base` forward
it, and those at `main` only receive it. The rate counts from the first upload to the last receipt.
Encryption, checksums and syncs are on, and every
copy is compared with its source. MinIO receives the same files as parallel PUTs over TLS.

The movers take turns. In each turn a mover starts afresh, and takes an unmeasured frame before the measured
one. The relays are those of the release that is installed in each `--python` interpreter.

Example: python benchmarks/hop.py --minio --python .venv/bin/python --python ../0.3.0/.venv/bin/python
"""

import argparse
import asyncio
import filecmp
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cpu_time import read_cpu_time
from ingest import check_stored_files, write_frame
from movers.polaris import remove_other_routes
from movers.s3 import MinioCommands
from msgspec.structs import replace

from polaris_relay.cli.signals import run_until_signal
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.model.api import Milestone
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.addresses import reserve_address_block

SITE_BY_ROLE = {"ingesting": "summit", "forwarding": "base", "receiving": "main"}
IMAGE_IDS = ("warm-up", "measured")
WARM_UP_FILE_COUNT = 32
SETTLING_DURATION_S = 1.0
"""CPU time is read this long after the last receipt, so that it includes deferred work."""

Figures = dict[str, float]


class LoopbackCluster(LocalCluster):
    """Its nodes dial each other directly, so no emulator limits the rate or adds CPU time."""

    def _write_config_and_credentials(self) -> None:
        config = self.network.config
        nodes = {name: replace(node, link_addresses={}) for name, node in config.nodes.items()}
        self.network.config = replace(config, nodes=nodes)
        super()._write_config_and_credentials()


def list_frames(paths: list[Path]) -> list[tuple[str, list[Path]]]:
    return list(zip(IMAGE_IDS, (paths[:WARM_UP_FILE_COUNT], paths), strict=True))


def sum_gigabytes(paths: list[Path]) -> float:
    return sum(path.stat().st_size for path in paths) / 1e9


async def measure_relays(paths: list[Path], directory: Path, relay_count: int) -> Figures:
    options = ClusterOptions(
        profile="full",
        network="proxy",
        relays_per_site=relay_count,
        gateways_per_site=0,
        worker_count=1,
        edit_config=remove_other_routes,
    )
    async with (
        LoopbackCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
    ):

        def read_site_cpu_time(role: str) -> float:
            names = (f"{SITE_BY_ROLE[role]}-relay-{index}" for index in range(relay_count))
            return sum(read_cpu_time(cluster.get_pid(name)) for name in names)

        await client.open_connections()
        for image_id, frame in list_frames(paths):
            start_cpu_times = {role: read_site_cpu_time(role) for role in SITE_BY_ROLE}
            start_time = time.monotonic()
            await client.ingest_image(
                frame, image_id, is_calibration=True, wait=Milestone.DISTRIBUTED, timeout_s=600
            )
            wall_s = time.monotonic() - start_time
            await asyncio.sleep(SETTLING_DURATION_S)
        figures = {
            role: (read_site_cpu_time(role) - start_cpu_times[role]) / sum_gigabytes(paths)
            for role in SITE_BY_ROLE
        }
    for site in SITE_BY_ROLE.values():
        check_stored_files(cluster, site, image_id, paths)
    return figures | {"gb_per_s": sum_gigabytes(paths) / wall_s}


def measure_release(python_path: str, relay_count: int, paths: list[Path], directory: Path) -> Figures:
    command = [python_path, __file__, "--single-run", "--frame", paths[0].parent, "--directory", directory]
    return json.loads(subprocess.check_output([*command, "--relays", str(relay_count)]))


def measure_minio(paths: list[Path], directory: Path) -> Figures:
    addresses = reserve_address_block(str(directory))
    minio = MinioCommands(directory, "127.0.0.1", addresses.allocate_port())
    server = subprocess.Popen(minio.server_command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        subprocess.run(minio.create_bucket_command, check=True, capture_output=True)
        for image_id, frame in list_frames(paths):
            start_cpu_time, start_time = read_cpu_time(server.pid), time.monotonic()
            commands = minio.build_upload_commands(frame, 16, 8, key_prefix=f"{image_id}/")
            clients = list(map(subprocess.Popen, commands))
            if any(exit_statuses := [client.wait() for client in clients]):
                raise RuntimeError(f"an upload to MinIO failed: {exit_statuses=}")
            wall_s = time.monotonic() - start_time
            time.sleep(SETTLING_DURATION_S)
        cpu_s = read_cpu_time(server.pid) - start_cpu_time
        keys = [f"{image_id}/{path.name}" for path in paths]
        subprocess.run(minio.build_download_command(keys, directory), check=True)
    finally:
        server.kill()
        server.wait()
        addresses.close()
    for path in paths:
        if not filecmp.cmp(path, directory / path.name, shallow=False):
            raise AssertionError(f"the object in MinIO differs: name={path.name}")
    return {"receiving": cpu_s / sum_gigabytes(paths), "gb_per_s": sum_gigabytes(paths) / wall_s}


def measure_probe(command: str, paths: list[Path], directory: Path) -> Figures:
    environment = os.environ | {"DIRECTORY": str(directory), "GIGABYTES": str(sum_gigabytes(paths))}
    output = subprocess.check_output(command, shell=True, env=environment, text=True)
    figures = {
        role: float(value) for role, value in re.findall(r"(forwarding|receiving|gb_per_s)=([\d.]+)", output)
    }
    if not figures:
        raise RuntimeError(f"the probe printed neither forwarding= nor receiving=: output={output[-500:]!r}")
    return figures


def compare_movers(
    movers: dict[str, Callable[[Path], Figures]], directory: Path, repeat_count: int
) -> dict[str, Figures]:
    """Run each mover in turn in an empty directory. Print every figure, and return the medians."""
    values: dict[str, dict[str, list[float]]] = {name: defaultdict(list) for name in movers}
    for _ in range(repeat_count):
        for name, measure_mover in movers.items():
            run_directory = Path(tempfile.mkdtemp(dir=directory))
            run_figures = measure_mover(run_directory)
            print(name, run_figures, file=sys.stderr)
            for figure, value in run_figures.items():
                values[name][figure].append(value)
            shutil.rmtree(run_directory)
    for name, figures in values.items():
        fields = (f"{figure}={','.join(f'{value:.2f}' for value in row)}" for figure, row in figures.items())
        print(name, *fields)
    print(f"load_average={os.getloadavg()[0]:.0f}")
    return {
        name: {figure: statistics.median(row) for figure, row in figures.items()}
        for name, figures in values.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--file-count", type=int, default=189)
    parser.add_argument("--file-kb", type=int, default=31_750)
    parser.add_argument("--frame", type=Path, help="directory of FITS files to use instead of random ones")
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    parser.add_argument(
        "--relays", type=int, default=4, help="relays a site; `polaris init` gives a host four"
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--python", action="append", help="interpreter of a release; default: this one")
    parser.add_argument("--minio", action="store_true", help="measure the `minio` on PATH too")
    parser.add_argument(
        "--probe",
        help="shell command that moves $GIGABYTES through $DIRECTORY, and prints its core-seconds\n"
        "per GB as forwarding=NUMBER, receiving=NUMBER or both, and its rate as gb_per_s=NUMBER",
    )
    parser.add_argument("--single-run", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory_name:
        directory = Path(directory_name)
        if arguments.frame:
            paths = sorted(arguments.frame.iterdir())
        else:
            paths = write_frame(directory / "frame", arguments.file_count, arguments.file_kb)
        if arguments.single_run:
            run_until_signal(print_relay_figures(paths, directory, arguments.relays))
            return
        releases = arguments.python or [sys.executable]
        movers = {
            python_path: partial(measure_release, python_path, arguments.relays, paths)
            for python_path in releases
        }
        if arguments.minio:
            movers["minio"] = partial(measure_minio, paths)
        if arguments.probe:
            movers["probe"] = partial(measure_probe, arguments.probe, paths)
        medians = compare_movers(movers, directory, arguments.repeats)
    first = medians.pop(releases[0])
    for name, figures in medians.items():
        ratios = (f"{role}={first[role] / figures[role]:.2f}" for role in figures)
        print(f"ratio of medians, {releases[0]} to {name}:", *ratios)


async def print_relay_figures(paths: list[Path], directory: Path, relay_count: int) -> None:
    print(json.dumps(await measure_relays(paths, directory, relay_count)))


if __name__ == "__main__":
    main()
