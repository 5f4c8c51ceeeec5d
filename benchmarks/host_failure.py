"""Alert latency while whole hosts fail, with three hosts a site, 60 MB frames and packet-level links.

A host is one ledger, one relay and, at base and main, one gateway. A fault hits the host of a site's active
ledger, at a seeded random delay after readout. One library subscriber starts at each gateway. An image's
latency lasts until every subscriber holds its batch. Every batch is compared with the sky, and every copy
with the camera's files.

    healthy   No fault. Compare --ledgers-per-site 1 with 3.
    hosts     Pauses, cuts off, restarts and empties a host of each site in turn, then kills one at each site
              for good. A host that is cut off sends no packet, not even an acknowledgement or a reset.
              The limit is 1 s more than the median of three healthy images.
    sites     Kills each site, and times the first batch at its gateways from the start of its processes.
"""

import argparse
import asyncio
import contextlib
import json
import logging
import math
import os
import random
import re
import shutil
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import aiohttp

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.gateway_api.stream import BATCH_PATH
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.conditions import LinkChange, LinkState
from polaris_relay.testbed.network.namespace import run_setup_command
from polaris_relay.testbed.network.netns import IP_BATCH_COMMAND
from polaris_relay.testbed.precompilation import compile_pipeline
from polaris_relay.testbed.scenario.definition import CameraTable, Scenario
from polaris_relay.testbed.scenario.frames import Frame, generate_frames, score_alerts
from polaris_relay.testbed.subscriber_load import SubscriberLoad
from polaris_relay.testbed.subscriber_load.mix import create_standard_mix

MAX_LATENCY_S = 2.0
MAX_FAULT_COST_S = 1.0
MAX_RESTART_LATENCY_S = 4.0
MIN_COMPLETENESS = 0.99
MAX_FAULT_DELAY_S = 0.9
PAUSE_BETWEEN_IMAGES_S = 3.0
TIMEOUT_S = 120.0
ACTIONS = ("pause", "cut-off", "restart", "empty", "destroy")
STAGE_PATTERN = re.compile(r"image-(\d+) reached stage (declared|first_file|manifest|processed|committed)")
OCEAN_LINKS = ("base-main-primary", "base-main-backup", "base-archive")


class Benchmark:
    def __init__(
        self, cluster: LocalCluster, camera: AsyncIngestClient, frames: list[Frame], seed: int
    ) -> None:
        self.cluster, self.camera, self.frames, self.rng = cluster, camera, frames, random.Random(seed)
        self.inspector = CopyInspector(cluster.config, {})
        self.access = get_gateway_access(cluster.config)
        self.deliveries: dict[str, dict[str, tuple[float, AlertBatch]]] = defaultdict(dict)
        """By image ID and subscriber, the time of receipt and the batch."""
        self.problems: list[str] = []
        self.dead_gateways: list[str] = []
        self.blackhole_rules: list[str] = []

    async def receive_batches(self, name: str, urls: list[str]) -> None:
        async with AsyncSubscriber(urls, *self.access[1:], start="earliest") as subscriber:
            async for batch in subscriber:
                if name in self.deliveries[batch.image_id]:
                    self.problems.append(f"{name} received {batch.image_id} twice")
                self.deliveries[batch.image_id][name] = time.time(), batch

    def submit_image(self) -> tuple[str, float, asyncio.Task[object]]:
        index = len(self.inspector.originals)
        image_id, paths = f"image-{index}", self.frames[index % len(self.frames)].exposure.paths
        self.inspector.originals[ObjectKey(ObjectKind.IMAGE, image_id)] = paths
        readout_time = time.time()
        ingest = self.camera.ingest_image(
            paths, image_id, readout_time=readout_time, wait=Milestone.SAVED, timeout_s=TIMEOUT_S
        )
        return image_id, readout_time, asyncio.create_task(ingest)

    async def wait_for_batch(self, image_id: str) -> list[float]:
        """Return the times at which the subscribers received the batch, in order."""
        async with asyncio.timeout(TIMEOUT_S):
            while len(self.deliveries[image_id]) < len(self.access.urls):
                await asyncio.sleep(0.02)
        return sorted(receipt_time for receipt_time, _ in self.deliveries[image_id].values())

    async def measure_image(self, label: str, action: str = "", nodes: tuple[str, ...] = ()) -> float:
        await asyncio.sleep(PAUSE_BETWEEN_IMAGES_S)
        image_id, readout_time, ingest = self.submit_image()
        delay_s = self.rng.uniform(0, MAX_FAULT_DELAY_S) if nodes else 0.0
        await asyncio.sleep(delay_s)
        fault_time = time.time()
        await asyncio.gather(*(self.inject_fault(action, name) for name in nodes))
        times = await self.wait_for_batch(image_id)
        await ingest
        if fault_time > times[0]:
            self.problems.append(f"the fault came after the delivery of {image_id}")
        site = next(iter(self.deliveries[image_id].values()))[1].processing_site
        print(
            f"{image_id:9} {label:34} fault_delay_s={delay_s:.2f} first_s={times[0] - readout_time:.2f} "
            f"latency_s={times[-1] - readout_time:.2f} site={site} load={os.getloadavg()[0]:.0f}",
            flush=True,
        )
        return times[-1] - readout_time

    async def inject_fault(self, action: str, name: str) -> None:
        if action in ("pause", "cut-off"):
            await self.cluster.pause_nodes(name)
            if action == "cut-off":
                await self.drop_packets(name)
            return
        await self.cluster.kill_nodes(name)
        if action in ("empty", "destroy"):
            await asyncio.to_thread(shutil.rmtree, self.cluster.config.nodes[name].data_directory)
        if action != "destroy":
            await self.cluster.start_nodes(name)

    async def run_ip_commands(self, site: str, lines: list[str]) -> None:
        await run_setup_command(self.cluster.network.wrap_command(site, IP_BATCH_COMMAND), lines)

    async def drop_packets(self, name: str) -> None:
        """Drop all that the sockets of a node send. It is paused, so it opens no others."""
        node = self.cluster.config.nodes[name]
        command = self.cluster.network.wrap_command(node.site, ["ss", "-Htnp"])
        output = await asyncio.to_thread(subprocess.check_output, command, text=True)
        sockets = (
            line.split() for line in output.splitlines() if f"pid={self.cluster.get_pid(name)}," in line
        )
        ports = [[address.rpartition(":")[2] for address in fields[3:5]] for fields in sockets]
        assert ports, f"{name} has no connection"
        selectors = [f"sport {node.port}", f"sport {node.http_port}"]
        selectors += [f"sport {local} dport {remote}" for local, remote in ports]
        rules = [f"pref 1 iif lo ipproto tcp {selector} blackhole" for selector in dict.fromkeys(selectors)]
        await self.run_ip_commands(node.site, [f"rule add {rule}" for rule in rules])
        self.blackhole_rules += rules

    async def restore_packets(self, site: str) -> None:
        await self.run_ip_commands(site, [f"rule del {rule}" for rule in self.blackhole_rules])
        self.blackhole_rules.clear()

    async def find_active_host(self, site: str) -> tuple[str, ...]:
        config = self.cluster.config
        async with AsyncOperatorClient(config) as operator:
            ledger = (await operator.get_site_status(site)).active_ledger
        index = config.list_ledgers(site).index(ledger)
        nodes = (name for role in NodeRole for name in config.list_nodes(site, role)[index : index + 1])
        return tuple(name for name in nodes if name not in self.dead_gateways)

    async def change_ocean(self, state: LinkState) -> None:
        for link in OCEAN_LINKS:
            await self.cluster.change_link(link, LinkChange(state=state))

    async def wait_for_copies(self, sites: set[str]) -> None:
        async with asyncio.timeout(TIMEOUT_S):
            for key in self.inspector.originals:
                while not sites.issubset(await asyncio.to_thread(self.inspector.list_identical_sites, key)):
                    await asyncio.sleep(1)

    async def measure_host_faults(
        self, sites: list[str], actions: list[str], *, is_outage: bool
    ) -> list[float]:
        latencies = []
        for site in sites:
            # The rule for local addresses comes first by default, and would exempt a site's inner traffic.
            await self.run_ip_commands(site, ["rule add pref 2 lookup local", "rule del pref 0"])
        for action in actions:
            for site in sites:
                nodes = await self.find_active_host(site)
                if action == "empty" or (action == "destroy" and is_outage):
                    # The other site may have the only other copy, so the previous loss is repaired first.
                    await self.wait_for_copies(set(sites))
                latencies.append(await self.measure_image(f"{action} {nodes[1]}", action, nodes))
                await self.restore_packets(site)
                for name in nodes if action != "destroy" else ():
                    await self.cluster.start_nodes(name)
                    await self.cluster.wait_until_ready(name)
        return [*latencies, await self.measure_image("after the last fault")]

    async def measure_site_restart(self, site: str, *, image_count: int = 3) -> float:
        await asyncio.sleep(PAUSE_BETWEEN_IMAGES_S)
        await self.cluster.kill_nodes(site)
        submissions = []
        for _ in range(image_count):
            submissions.append(self.submit_image())
            await asyncio.sleep(PAUSE_BETWEEN_IMAGES_S)
        start_time = time.time()
        await self.cluster.start_nodes(site)
        urls = self.cluster.list_gateway_urls("base" if site == "summit" else site)
        image_ids = {image_id for image_id, _, _ in submissions}
        latency_s = await self.poll_gateway(urls[0], image_ids) - start_time
        times = [await self.wait_for_batch(image_id) for image_id in image_ids]
        await asyncio.gather(*(ingest for _, _, ingest in submissions))
        backlog_s = max(latency_s, max(map(max, times)) - start_time)
        print(f"restart {site:7} first_batch_s={latency_s:.2f} all_delivered_s={backlog_s:.2f}", flush=True)
        print(" ", *self.list_log_events(start_time, start_time + latency_s, {site, "base"}), flush=True)
        return latency_s

    def list_log_events(self, start_time: float, end_time: float, sites: set[str]) -> list[str]:
        """Return when each stage of an image was first logged at `sites`, as SITE:IMAGE:STAGE=SECONDS."""
        times: dict[str, float] = {}
        for name, node in self.cluster.config.nodes.items():
            lines = self.cluster.get_log_path(name).read_text().splitlines() if node.site in sites else []
            for record in (json.loads(line) for line in lines if line.startswith("{")):
                record_time = datetime.fromisoformat(record["time"]).timestamp()
                if start_time < record_time < end_time and (match := STAGE_PATTERN.search(record["message"])):
                    event = f"{node.site}:{match[1]}:{match[2]}"
                    times[event] = min(record_time - start_time, times.get(event, math.inf))
        return [f"{event}={times[event]:.2f}" for event in sorted(times, key=times.__getitem__)]

    async def poll_gateway(self, url: str, image_ids: set[str]) -> float:
        """Return when the gateway first serves one of the batches. A subscriber's backoff does not count."""
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=self.cluster.ca_path))
        headers = {"Authorization": f"Bearer {self.cluster.subscriber_token}"}
        async with (
            aiohttp.ClientSession(url, connector=connector, headers=headers) as session,
            asyncio.timeout(TIMEOUT_S),
        ):
            while True:
                for image_id in image_ids:
                    with contextlib.suppress(aiohttp.ClientError):
                        async with session.get(BATCH_PATH.format(image_id=image_id)) as response:
                            if response.ok:
                                return time.time()
                await asyncio.sleep(0.05)

    def check_batches(self) -> None:
        for index, key in enumerate(self.inspector.originals):
            batches = [batch for _, batch in self.deliveries[key.object_id].values()]
            score = score_alerts(batches[0].alerts, self.frames[index % len(self.frames)].exposure)
            if len({batch.batch_digest for batch in batches}) != 1 or score.completeness < MIN_COMPLETENESS:
                self.problems.append(f"{key} has two batches or lacks alerts: {score}")
        self.problems += [
            f"{name} exited" for name in filter(self.cluster.get_restart_count, self.cluster.list_nodes())
        ]


async def measure_latencies(benchmark: Benchmark, arguments: argparse.Namespace) -> tuple[list[float], float]:
    """Return the latencies of the chosen mode, and their limit."""
    await benchmark.measure_image("warm-up")
    sites = arguments.sites or (["summit", "base"] if arguments.outage else ["summit", "base", "main"])
    if arguments.outage:
        await benchmark.change_ocean("blackhole")
        await benchmark.measure_image("start of the outage")
    if arguments.dead_gateway:
        config = benchmark.cluster.config
        benchmark.dead_gateways = [
            config.list_nodes(site, NodeRole.GATEWAY)[-1] for site in config.processing_sites
        ]
        await asyncio.gather(*map(benchmark.cluster.kill_nodes, benchmark.dead_gateways))
    latencies = [
        await benchmark.measure_image("healthy") for _ in range(10 if arguments.mode == "healthy" else 3)
    ]
    healthy_s = statistics.median(latencies)
    limits_s = {
        "healthy": MAX_LATENCY_S,
        "hosts": healthy_s + MAX_FAULT_COST_S,
        "sites": MAX_RESTART_LATENCY_S,
    }
    if arguments.mode == "hosts":
        latencies = await benchmark.measure_host_faults(sites, arguments.actions, is_outage=arguments.outage)
    elif arguments.mode == "sites":
        latencies = [await benchmark.measure_site_restart(site) for site in sites]
    await benchmark.change_ocean("up")
    # A site fetches what a dead relay held only after relay_replacement_timeout_s.
    await benchmark.wait_for_copies(
        set(benchmark.cluster.config.sites) - set(sites if arguments.mode == "hosts" else ())
    )
    await asyncio.to_thread(benchmark.check_batches)
    return latencies, limits_s[arguments.mode]


async def run_benchmark(arguments: argparse.Namespace, directory: Path) -> list[str]:
    scenario = Scenario(CameraTable(exposure_count=2, seed=arguments.seed))
    [reference_paths], [frames] = await generate_frames(scenario, directory / "camera")
    await compile_pipeline()
    options = ClusterOptions(
        network="netns", relays_per_site=3, gateways_per_site=3, ledgers_per_site=arguments.ledgers_per_site
    )
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(LocalCluster(directory / "cluster", options))
        camera = await stack.enter_async_context(AsyncIngestClient(cluster.config, directory / "camera"))
        await camera.add_reference(reference_paths, "reference-0", timeout_s=math.inf)
        benchmark = Benchmark(cluster, camera, frames, arguments.seed)
        urls = list(benchmark.access.urls)
        for index in range(len(urls)):
            task = asyncio.create_task(
                benchmark.receive_batches(f"subscriber-{index}", urls[index:] + urls[:index])
            )
            stack.callback(task.cancel)
        filters = create_standard_mix(arguments.subscribers, arguments.seed)
        load = await stack.enter_async_context(SubscriberLoad(benchmark.access, filters))
        latencies, limit_s = await measure_latencies(benchmark, arguments)
        await load.wait_for_batches(len(benchmark.inspector.originals), TIMEOUT_S)
        problems = benchmark.problems + await load.find_problems(await load.collect_logs())
    print(f"median_s={statistics.median(latencies):.2f} max_s={max(latencies):.2f} limit_s={limit_s:.2f}")
    return problems + ["a latency is above the limit"] * (max(latencies) > limit_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=("healthy", "hosts", "sites"))
    parser.add_argument("--outage", action="store_true", help="cut the ocean first")
    parser.add_argument("--dead-gateway", action="store_true", help="kill a gateway of base and main first")
    parser.add_argument("--actions", nargs="+", choices=ACTIONS, default=ACTIONS)
    parser.add_argument(
        "--sites", nargs="+", help="the sites whose hosts fail; default: every reachable voting site"
    )
    parser.add_argument("--ledgers-per-site", type=int, choices=(1, 3), default=3)
    parser.add_argument("--subscribers", type=int, default=0, help="further subscribers, as load")
    parser.add_argument("--directory", type=Path, help="keeps the data and the logs")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    logging.getLogger("polaris_relay.client").setLevel(logging.ERROR)
    with tempfile.TemporaryDirectory(prefix="polaris-") as directory:
        if problems := asyncio.run(run_benchmark(arguments, arguments.directory or Path(directory))):
            sys.exit("\n".join(problems))


if __name__ == "__main__":
    main()
