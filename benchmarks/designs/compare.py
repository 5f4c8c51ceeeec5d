"""Compares two designs of a relay's data path on one frame, through a source, a forwarder and a receiver.

A design is TRANSPORT:WORKER_COUNT. `tls:8` is design A, with eight worker processes that each own TLS streams
and files. `gcm:0` is design B, with threads in the coordinator's process. `gcm:8` combines the two. All use
the product's streams, store and certificates. Needs Linux. CPU figures are core-seconds per GB.

Example: PYTHONPATH=benchmarks python benchmarks/designs/compare.py tls:8 gcm:0
"""

import argparse
import asyncio
import filecmp
import tempfile
import threading
import time
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

from coordinator import SPAWN, get_plane_index, run_node
from cpu_time import read_cpu_time
from data_plane import HOST, PlaneSettings
from msgspec.structs import replace

from polaris_relay.client.local_files import compute_file_key, read_parts
from polaris_relay.model.config import ClusterConfig, Settings
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.storage.file_store import FileStore

NODES = ("summit-relay-0", "base-relay-0", "main-relay-0")
STREAM_COUNT = 8


def read_memory_bytes(pid: int) -> int:
    """Return the anonymous resident memory of `pid` and its children. Shared libraries are excluded."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    own_bytes = next(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) * 1024
    child_pids = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return own_bytes + sum(read_memory_bytes(int(child_pid)) for child_pid in child_pids)


async def fill_source_stores(directory: Path, plane_count: int, paths: dict[FileKey, Path]) -> None:
    async def fill_store(index: int) -> None:
        async def iterate_parts(file: FileKey) -> AsyncIterator[memoryview]:
            for part in read_parts(paths[file], file.size, 4 * 1024**2):
                yield part

        async def write_file(file: FileKey) -> None:
            async with write_slots:
                await store.write_file(file, iterate_parts(file))
                stored_path = await store.get_path(file)
                link_path = directory / f"{file.object_key.object_id}-{file.name}"
                link_path.hardlink_to(paths[file])  # This saves the space of one frame for each design.
                link_path.replace(stored_path)

        async with await FileStore.open(directory / str(index)) as store:
            await asyncio.gather(
                *(write_file(file) for file in paths if get_plane_index(file, plane_count) == index)
            )

    write_slots = asyncio.Semaphore(16)
    await asyncio.gather(*map(fill_store, range(plane_count)))


def measure_design(
    design: str,
    config: ClusterConfig,
    frames: list[dict[FileKey, Path]],
    source_directory: Path,
    directory: Path,
) -> dict[str, float]:
    """The source's stores are kept for every design with the same number of data planes."""
    transport, worker_count = design.partition(":")[0], int(design.partition(":")[2])
    plane_count = max(worker_count, 1)
    source_directory /= str(plane_count)
    if not source_directory.exists():
        asyncio.run(fill_source_stores(source_directory, plane_count, frames[0] | frames[1]))
    processes, commands, next_ports = {}, {}, None
    is_finished, memory_samples = threading.Event(), []

    def sample_memory() -> None:
        while not is_finished.wait(0.05):
            memory_samples.append(read_memory_bytes(processes[1].pid))

    def call_node(index: int, method: str, files: list[FileKey]) -> None:
        commands[index].send((method, files))
        if not commands[index].poll(120):
            raise TimeoutError(f"no reply: node={NODES[index]} method={method}")
        commands[index].recv()

    try:
        for index in (2, 1, 0):
            settings = PlaneSettings(
                config,
                NODES[index],
                previous_node=NODES[index - 1] if index else None,
                next_node=NODES[index + 1] if index < 2 else None,
                directory=directory / NODES[index] if index else source_directory,
                next_port=None,
                stream_count=max(STREAM_COUNT // plane_count, 1),
                uses_tls=transport == "tls",
            )
            commands[index], node_end = SPAWN.Pipe()
            processes[index] = SPAWN.Process(
                target=run_node, args=(settings, worker_count, next_ports, node_end)
            )
            processes[index].start()
            node_end.close()
            next_ports = commands[index].recv()
        idle_bytes = read_memory_bytes(processes[1].pid)
        threading.Thread(target=sample_memory, daemon=True).start()
        for frame in frames:
            start_cpu_times = [read_cpu_time(processes[index].pid) for index in (1, 2)]
            start_time = time.monotonic()
            call_node(0, "send_files", list(frame))
            call_node(1, "wait_for_custody", list(frame))
            wall_s = time.monotonic() - start_time
            time.sleep(0.2)
        gigabytes = sum(file.size for file in frame) / 1e9
        figures = {
            role: (read_cpu_time(processes[index].pid) - start_cpu_times[index - 1]) / gigabytes
            for index, role in ((1, "forwarding"), (2, "receiving"))
        }
    finally:
        is_finished.set()
        for process in processes.values():
            process.kill()
            process.join()
    copies = list(directory.rglob("measured/*.fits*"))
    sources = {path.name: path for path in frame.values()}
    match_count = sum(filecmp.cmp(copy, sources[copy.name], shallow=False) for copy in copies)
    if match_count != 2 * len(frame):
        raise AssertionError(f"wrong number of intact copies: expected={2 * len(frame)} {match_count=}")
    return figures | {"wall_s": wall_s, "idle_gb": idle_bytes / 1e9, "peak_gb": max(memory_samples) / 1e9}


def main() -> None:
    # Spawned processes import this module, and these imports would count towards their memory.
    from hop import compare_movers, list_frames
    from ingest import write_frame

    from polaris_relay.deployment.certificates import create_credentials
    from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("designs", nargs="+")
    parser.add_argument("--file-count", type=int, default=189)
    parser.add_argument("--file-kb", type=int, default=31_750)
    parser.add_argument("--frame", type=Path, help="directory of FITS files, on the same file system")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory_name:
        directory = Path(directory_name)
        config = plan_cluster(ClusterOptions(relays_per_site=1)).config
        config = replace(
            config,
            cluster=Settings(credentials_directory=str(directory / "credentials")),
            nodes={name: replace(node, host=HOST) for name, node in config.nodes.items()},
        )
        create_credentials(config)
        if arguments.frame:
            paths = sorted(arguments.frame.iterdir())
        else:
            paths = write_frame(directory / "frame", arguments.file_count, arguments.file_kb)
        frames = [
            {compute_file_key(ObjectKey(ObjectKind.IMAGE, image_id), path): path for path in frame}
            for image_id, frame in list_frames(paths)
        ]
        movers = {
            design: partial(measure_design, design, config, frames, directory / "source")
            for design in arguments.designs
        }
        compare_movers(movers, directory, arguments.repeats)


if __name__ == "__main__":
    main()
