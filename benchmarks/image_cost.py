"""Images a second and CPU time an image of a local cluster, on the cores that this process may use.

  idle      cores that the nodes use without a load
  capacity  a closed loop, and the CPU time from its first readout until every site holds every image
  burst     the capacity, then five times that rate, then a fifth of it until the backlog has drained
  verify    `polaris verify` of the images of a closed loop

Files have 32 kB, the pipeline finds nothing, links are those of the `standin` profile, and fsync and TLS are
on. Every image must be saved, get one complete batch and reach every site unchanged, or the exit status is 1.
The script also runs in the environment of release 0.6.0. Linux only.
"""

import argparse
import asyncio
import contextlib
import fnmatch
import os
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
from cpu_time import list_process_tree, read_cpu_time, read_process_cpu_time
from image_cost_load import ImageLoad

from polaris_relay.client import AsyncIngestClient
from polaris_relay.client.operations.report import compute_percentile
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.site_pipeline import register_pipelines
from polaris_relay.testbed.sky.generator import SkyProfile, SyntheticSky

FRAME_COUNT = 3
SIDE_PIXELS = 110
PIPELINE_ID = "empty-1"
IDLE_DELAY_S = 16.0
"""Nodes probe their links, and gateways start their query processes, within this time."""
BURST_FACTOR, DRAIN_FACTOR = 5.0, 0.2
MAX_IN_FLIGHT_IMAGES, MAX_IN_FLIGHT_FILES = 96, 2400
SYSTEM_CALLS = {
    "syncs": ("fsync", "fdatasync", "syncfs"),
    "writes": ("write", "writev", "sendto", "sendmsg"),
    "polls": ("epoll_wait", "epoll_pwait"),
    "futexes": ("futex",),
}


def read_usage(cluster: LocalCluster, load: ImageLoad) -> Counter[tuple[str, str]]:
    """Return CPU seconds by role and site. `subscriber` is this process."""
    usage: Counter[tuple[str, str]] = Counter()
    for name, node in cluster.config.nodes.items():
        own_s, total_s = read_process_cpu_time(cluster.get_pid(name)), read_cpu_time(cluster.get_pid(name))
        usage[f"{node.role}s", node.site] += own_s
        usage["workers" if node.role is NodeRole.RELAY else f"{node.role}s", node.site] += total_s - own_s
    usage["client", ""] = sum(read_cpu_time(camera.pid) for camera in load.cameras)
    usage["subscriber", ""] = read_process_cpu_time(os.getpid())
    return usage


def read_core_times() -> Counter[str]:
    """Return the seconds that this process's cores have spent in each state, whichever process ran."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    states = ("user", "user", "system", "idle", "iowait", "irq", "irq", "steal")
    times: Counter[str] = Counter()
    for row in rows:
        for state, ticks in zip(states, row[1:], strict=False) if row[0] in names else ():
            times[state] += int(ticks) / os.sysconf("SC_CLK_TCK")
    return times


class Benchmark:
    def __init__(self, cluster: LocalCluster, load: ImageLoad, arguments: argparse.Namespace) -> None:
        self.lines: list[str] = []
        self._cluster, self._load, self._arguments = cluster, load, arguments

    async def measure_idle(self) -> None:
        await asyncio.sleep(IDLE_DELAY_S)
        async with self._report_usage(), self._record_profiles():
            await asyncio.sleep(self._arguments.duration_s)

    async def measure_capacity(self) -> None:
        async with self._report_usage():
            async with self._record_profiles():
                await self._run_closed_loop()
            self.lines.append(f"archive_lag_s={await self._load.wait_until_archived():.1f}")

    async def measure_burst(self) -> None:
        load, capacity = self._load, await self._run_closed_loop()
        stop_time = time.monotonic() + self._arguments.burst_s
        async with self._report_usage():
            async with self._record_profiles():
                for name, factor, is_finished in (
                    ("burst", BURST_FACTOR, lambda: time.monotonic() >= stop_time),
                    ("drain", DRAIN_FACTOR, lambda: load.in_flight_count <= self._arguments.in_flight),
                ):
                    start_time, start_count = time.monotonic(), len(load.batch_latencies_s)
                    await load.offer_rate(factor * capacity, is_finished)
                    elapsed_s = time.monotonic() - start_time
                    rate = (len(load.batch_latencies_s) - start_count) / elapsed_s
                    self.lines.append(
                        f"{name}_share={rate / capacity:.2f} batches_per_s={rate:.2f} {elapsed_s=:.0f} "
                        f"backlog_count={load.in_flight_count}"
                    )
            self.lines.append(f"archive_lag_s={await load.wait_until_archived():.1f}")

    async def measure_verify(self) -> None:
        load = self._load
        load.set_in_flight_limit(self._arguments.in_flight)
        while len(load.readout_times) < self._arguments.image_count:
            completed_count = load.completed_count
            await load.wait_until(lambda count=completed_count: load.completed_count > count)
        await load.wait_until_archived()
        command = (sys.executable, "-m", "polaris_relay", "verify", "--config", self._cluster.config_path)
        async with self._report_usage(), self._record_profiles():
            start_time = time.monotonic()
            if exit_status := await (await asyncio.create_subprocess_exec(*command)).wait():
                raise RuntimeError(f"polaris verify failed: {exit_status=}")
            elapsed_s = time.monotonic() - start_time
            self.lines.append(f"verified_per_s={load.completed_count / elapsed_s:.0f} {elapsed_s=:.1f}")

    async def _run_closed_loop(self) -> float:
        """Return the images a second from the first readout until the last image is complete."""
        load = self._load
        start_time, start_count = time.monotonic(), load.completed_count
        load.set_in_flight_limit(self._arguments.in_flight)
        await asyncio.sleep(self._arguments.duration_s)
        load.set_in_flight_limit(0)
        await load.wait_until(lambda: not load.in_flight_count)
        images_per_s = (load.completed_count - start_count) / (time.monotonic() - start_time)
        parts = [f"{images_per_s=:.2f} in_flight={self._arguments.in_flight}"]
        for name, latencies in (("batch", load.batch_latencies_s), ("saved", load.saved_latencies_s)):
            values = list(latencies.values())[start_count:]
            parts += [f"{name}_p{rank}_s={compute_percentile(values, rank):.2f}" for rank in (50, 99)]
        self.lines.append(" ".join(parts))
        return images_per_s

    @contextlib.asynccontextmanager
    async def _report_usage(self) -> AsyncIterator[None]:
        """Report core-ms for each image that completes in the block, or cores if none does."""
        cluster, load = self._cluster, self._load
        async with self._count_system_calls() as call_counts:
            start_time, start_count = time.monotonic(), load.completed_count
            start_usage, start_core_times = read_usage(cluster, load), read_core_times()
            yield
            usage, core_times = read_usage(cluster, load) - start_usage, read_core_times() - start_core_times
            elapsed_s, image_count = time.monotonic() - start_time, load.completed_count - start_count
        scale, digits = (1000 / image_count, 1) if image_count else (1 / elapsed_s, 2)
        unit = "core_ms_per_image" if image_count else "cores"
        node_s = sum(seconds for (_, site), seconds in usage.items() if site)
        self.lines.append(f"nodes_{unit}={node_s * scale:.{digits}f} (includes the cost of idle nodes)")
        for role in ("ledgers", "relays", "workers", "gateways", "client", "subscriber"):
            values = {site: seconds * scale for (name, site), seconds in usage.items() if name == role}
            sites = " ".join(f"{site}={value:.{digits}f}" for site, value in values.items() if site)
            self.lines.append(f"  {role:10} {sum(values.values()):7.{digits}f}  {sites}".rstrip())
        states = " ".join(f"{state}={seconds / elapsed_s:.2f}" for state, seconds in core_times.items())
        busy_s = core_times["user"] + core_times["system"] + core_times["irq"]
        self.lines.append(
            f"cores: {states}; emulator, kernel and others={(busy_s - usage.total()) / elapsed_s:.2f}"
        )
        for role, counts in call_counts.items():
            text = " ".join(
                f"{name}={count / (image_count or elapsed_s):.1f}" for name, count in counts.items()
            )
            self.lines.append(f"{role}s per {'image' if image_count else 'second'}: {text}")

    @contextlib.asynccontextmanager
    async def _count_system_calls(self) -> AsyncIterator[dict[NodeRole, Counter[str]]]:
        """Yield a dictionary that has the counts by role, with child processes, after the block."""
        groups = {
            f"syscalls:sys_enter_{call}": name for name, calls in SYSTEM_CALLS.items() for call in calls
        }
        processes, counts = {}, {}
        for role in NodeRole if self._arguments.count_calls else ():
            names = [name for name, node in self._cluster.config.nodes.items() if node.role is role]
            pids = [str(pid) for name in names for pid in list_process_tree(self._cluster.get_pid(name))]
            command = ("perf", "stat", "-x", ",", "-e", ",".join(groups), "-p", ",".join(pids))
            processes[role] = await asyncio.create_subprocess_exec(*command, stderr=asyncio.subprocess.PIPE)
        await asyncio.sleep(2 if processes else 0)  # perf attaches to every thread first.
        try:
            yield counts
        finally:
            for process in processes.values():
                process.send_signal(signal.SIGINT)
        for role, process in processes.items():
            counts[role] = Counter()
            for line in (await process.communicate())[1].decode().splitlines():
                if len(fields := line.split(",")) > 2 and fields[0].isdigit():
                    counts[role][groups[fields[2]]] += int(fields[0])

    @contextlib.asynccontextmanager
    async def _record_profiles(self) -> AsyncIterator[None]:
        pids = {name: self._cluster.get_pid(name) for name in self._cluster.list_nodes()}
        pids |= {f"camera-{index}": camera.pid for index, camera in enumerate(self._load.cameras)}
        print("PIDs:", *(f"{name}={pid}" for name, pid in pids.items()), file=sys.stderr, flush=True)
        processes = []
        for name in (name for pattern in self._arguments.profile for name in fnmatch.filter(pids, pattern)):
            self._arguments.profile_directory.mkdir(parents=True, exist_ok=True)
            command = ("py-spy", "record", "--subprocesses", "--nonblocking", "--gil", "--format", "raw")
            options = ("--pid", str(pids[name]), "-o", self._arguments.profile_directory / f"{name}.folded")
            processes.append(
                await asyncio.create_subprocess_exec(*command, *options, stdout=asyncio.subprocess.DEVNULL)
            )
        try:
            yield
        finally:
            for process in processes:
                process.send_signal(signal.SIGINT)
            await asyncio.gather(*(process.wait() for process in processes))


def select_empty_pipeline(config: ClusterConfig) -> ClusterConfig:
    settings = msgspec.structs.replace(config.settings, pipeline_id=PIPELINE_ID)
    return msgspec.structs.replace(config, settings=settings)


async def run_benchmark(arguments: argparse.Namespace, directory: Path) -> bool:
    """Print the figures, and return whether every answer was right."""
    file_count = arguments.file_count
    sky = SyntheticSky(SkyProfile(file_count, SIDE_PIXELS, file_count, 8, 32_000 * file_count, 5000.0), 1)
    frame_directories = [directory / f"frame-{index}" for index in range(FRAME_COUNT)]
    for index, frame_directory in enumerate(frame_directories):
        sky.write_exposure(frame_directory, index)
    environment = register_pipelines(directory / "plugins", {PIPELINE_ID: "empty_pipeline:detect_no_changes"})
    environment["PYTHONPATH"] += os.pathsep + str(Path(__file__).resolve().parent)
    options = ClusterOptions(
        network=arguments.network,
        ledgers_per_site=arguments.ledgers_per_site,
        relays_per_site=arguments.relays_per_site or (4 if arguments.mode == "idle" else 2),
        edit_config=select_empty_pipeline,
        environments={"*": environment},
    )
    async with LocalCluster(directory / "cluster", options) as cluster, contextlib.AsyncExitStack() as stack:
        async with AsyncIngestClient(cluster.config, directory / "journal") as client:
            await client.add_reference(sky.write_reference(directory / "reference"), "reference")
        load = ImageLoad(cluster, frame_directories, arguments.timeout_s)
        await load.start_cameras(arguments.camera_count, stack)
        benchmark = Benchmark(cluster, load, arguments)
        try:
            async with asyncio.TaskGroup() as tasks:
                recording = tasks.create_task(load.record_answers())
                load.set_in_flight_limit(arguments.camera_count)  # Workers load their code for these images.
                await load.wait_until_archived()
                await getattr(benchmark, f"measure_{arguments.mode}")()
                recording.cancel()
            problems = load.list_problems()
        except* TimeoutError:
            problems = [f"timeout_s={arguments.timeout_s:g} expired: in_flight_count={load.in_flight_count}"]
    print(
        f"mode={arguments.mode} {file_count=} node_count={len(cluster.config.nodes)} "
        f"core_count={len(os.sched_getaffinity(0))} network={cluster.network_name} "
        f"image_count={len(load.readout_times)} machine_load={os.getloadavg()[0]:.0f}",
        *benchmark.lines,
        f"FAILED problem_count={len(problems)}: {problems[0][:200]}"
        if problems
        else "Every answer is right.",
        sep="\n",
    )
    return not problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "mode", nargs="?", default="capacity", choices=("idle", "capacity", "burst", "verify")
    )
    parser.add_argument("--file-count", type=int, default=1, help="files in an image")
    parser.add_argument("--in-flight", type=int, help="images; default: 96, and at most 2,400 files")
    parser.add_argument("--duration-s", type=float, default=15, help="of the closed loop, or of `idle`")
    parser.add_argument("--burst-s", type=float, default=10, help="the drain takes five times as long")
    parser.add_argument("--image-count", type=int, default=500, help="for `verify`")
    parser.add_argument("--camera-count", type=int, default=3, help="client processes")
    parser.add_argument("--ledgers-per-site", type=int, default=3)
    parser.add_argument(
        "--relays-per-site", type=int, help="default: 2, and 4 for `idle`, which makes 30 nodes"
    )
    parser.add_argument("--network", choices=("netns", "proxy"))
    parser.add_argument("--timeout-s", type=float, default=180, help="for each wait")
    parser.add_argument("--count-calls", action="store_true", help="count system calls with perf, as root")
    parser.add_argument(
        "--profile",
        nargs="+",
        default=[],
        metavar="PATTERN",
        help="nodes for py-spy, such as 'base-*' camera-0",
    )
    parser.add_argument("--profile-directory", type=Path, default=Path("profiles"))
    arguments = parser.parse_args()
    if arguments.in_flight is None:
        arguments.in_flight = min(MAX_IN_FLIGHT_IMAGES, MAX_IN_FLIGHT_FILES // arguments.file_count)
    raise_open_file_limit()
    with tempfile.TemporaryDirectory(prefix="polaris-") as directory:
        is_correct = asyncio.run(run_benchmark(arguments, Path(directory)))
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
