"""Measures the transport alone, with TLS and without disks, across one packet-level link. Needs root.

burst    seconds to deliver an image of 189 files, after an idle interval
stream   seconds to deliver an image as bulk data, while one data stream has stopped
goodput  unique verified Mb/s of bulk data; with --flap-s, in each uptime between silent cuts of --cut-s
alert    seconds to deliver a message from ledger to ledger, from main to base unless --forward
collapse seconds to deliver a message to main, --delay-s after a fall to --changed-rate-mbps in an image
relay    seconds to deliver a message to main just after a relay was paused, at base and at main in turn
failure  seconds until both ledgers know of a silent cut: two-way, forward and reverse in turn
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.config.file import write_config
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.network.addresses import reserve_address_block
from polaris_relay.testbed.network.conditions import LinkChange, LinkConditions
from polaris_relay.testbed.network.netns import NetnsEmulator, check_netns_support

LINK, BACKUP_LINK = "base-main-primary", "base-main-backup"
FILE_COUNT = 189
NODE_PROGRAM = Path(__file__).with_name("transport_node.py")


class Benchmark:
    def __init__(self, options: argparse.Namespace, network: NetnsEmulator) -> None:
        self.options = options
        self.network = network
        self.cut_directions = itertools.cycle((None, "forward", "reverse"))
        self.paused_relays = itertools.cycle(("base-relay-0", "main-relay-0"))
        self.processes: dict[str, asyncio.subprocess.Process] = {}

    async def call_node(self, name: str, *command: object) -> Any:
        process = self.processes[name]
        assert process.stdin and process.stdout
        process.stdin.write(json.dumps(command).encode() + b"\n")
        return json.loads(await process.stdout.readline())

    async def get_statistic(self, name: str, key: str) -> Any:
        values = await self.call_node(name, "get_statistics")
        if values["mismatch_count"]:
            raise SystemExit(f"received bytes differ from sent bytes: node={name}")
        return values[key]

    async def list_statistics(self, site: str, key: str) -> list[Any]:
        return [
            await self.get_statistic(f"{site}-relay-{index}", key) for index in range(self.options.relays)
        ]

    async def send_files(self, urgency: Urgency, file_count: int, file_bytes: int) -> None:
        relay_count = self.options.sending_relays or self.options.relays
        for index in range(relay_count):
            count = len(range(index, file_count, relay_count))
            await self.call_node(
                f"base-relay-{index}", "send_files", f"main-relay-{index}", urgency, count, file_bytes
            )

    async def start_bulk(self) -> None:
        await self.send_files(Urgency.BACKLOG, 10_000, 32_000_000)
        await asyncio.sleep(3)

    async def measure_burst(self) -> float:
        await asyncio.sleep(self.options.interval_s)
        return await self.time_image(Urgency.FRESH)

    async def measure_stream(self) -> float:
        await asyncio.sleep(self.options.interval_s)
        await self.call_node("base-relay-0", "stop_stream", "main-relay-0")
        return await self.time_image(Urgency.BACKLOG)

    async def time_image(self, urgency: Urgency) -> float:
        name, file_bytes = urgency.priority.name.lower(), int(self.options.image_mb * 1e6 / FILE_COUNT)
        expected_bytes = sum(await self.list_statistics("main", f"{name}_bytes")) + FILE_COUNT * file_bytes
        start_time = time.monotonic()
        await self.send_files(urgency, FILE_COUNT, file_bytes)
        while sum(await self.list_statistics("main", f"{name}_bytes")) < expected_bytes:
            await asyncio.sleep(0.2)
        return max(await self.list_statistics("main", f"last_{name}_time")) - start_time

    async def measure_goodput(self) -> float:
        if self.options.flap_s:
            await self.network.change_link(
                LINK, LinkChange(state="blackhole", reset_connections=self.options.reset)
            )
            await asyncio.sleep(self.options.cut_s or self.options.flap_s)
        start_bytes, start_time = sum(await self.list_statistics("main", "bulk_bytes")), time.monotonic()
        await self.network.change_link(LINK, LinkChange(state="up"))
        await asyncio.sleep(self.options.flap_s or self.options.interval_s)
        byte_count = sum(await self.list_statistics("main", "bulk_bytes")) - start_bytes
        return byte_count * 8e-6 / (time.monotonic() - start_time)

    async def measure_alert(self) -> float:
        await asyncio.sleep(self.options.interval_s)
        return await self.time_message(
            *sorted(("base-ledger", "main-ledger"), reverse=not self.options.forward)
        )

    async def measure_collapse(self) -> float:
        await self.network.change_link(LINK, LinkChange(rate_mbps=self.options.rate_mbps))
        await self.measure_burst()
        await asyncio.sleep(2)
        await self.send_files(Urgency.FRESH, FILE_COUNT, int(self.options.image_mb * 1e6 / FILE_COUNT))
        await asyncio.sleep(0.1)
        await self.network.change_link(LINK, LinkChange(rate_mbps=self.options.changed_rate_mbps))
        await asyncio.sleep(self.options.delay_s)
        return await self.time_message("base-ledger", "main-ledger")

    async def measure_relay(self) -> float:
        await asyncio.sleep(self.options.interval_s)
        process = self.processes[next(self.paused_relays)]
        process.send_signal(signal.SIGSTOP)
        try:
            return await self.time_message("base-ledger", "main-ledger")
        finally:
            process.send_signal(signal.SIGCONT)

    async def time_message(self, source: str, destination: str) -> float:
        index = len(await self.get_statistic(destination, "arrival_times"))
        start_time = time.monotonic()
        await self.call_node(source, "send_message", destination, Priority.ALERT, self.options.message_bytes)
        while len(arrival_times := await self.get_statistic(destination, "arrival_times")) == index:
            await asyncio.sleep(0.1)
        return arrival_times[index] - start_time

    async def measure_failure(self) -> float:
        await self.network.change_link(LINK, LinkChange(state="up"))
        await self.wait_for_link(is_up=True)
        await asyncio.sleep(self.options.interval_s)
        start_time = time.monotonic()
        await self.network.change_link(LINK, LinkChange("blackhole", next(self.cut_directions)))
        await self.wait_for_link(is_up=False)
        return time.monotonic() - start_time

    async def wait_for_link(self, *, is_up: bool) -> None:
        for ledger in ("base-ledger", "main-ledger"):
            while bool(await self.get_statistic(ledger, "links")) != is_up:
                await asyncio.sleep(0.02)


@contextlib.asynccontextmanager
async def start_benchmark(options: argparse.Namespace) -> AsyncIterator[Benchmark]:
    await check_netns_support()
    plan = plan_cluster(ClusterOptions(relays_per_site=options.relays))
    conditions = dict.fromkeys(plan.config.links, LinkConditions(1, state="down"))
    conditions[LINK] = LinkConditions(
        options.rate_mbps,
        options.rtt_ms,
        options.loss_percent,
        options.queue_ms,
        options.reorder_percent,
        options.mtu,
    )
    if options.backup_mbps:
        conditions[BACKUP_LINK] = replace(conditions[LINK], rate_mbps=options.backup_mbps)
    async with contextlib.AsyncExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        addresses = stack.enter_context(contextlib.closing(reserve_address_block(directory)))
        settings = Settings(credentials_directory=directory, link_probe_mb=options.probe_mb)
        caps = {name: getattr(options, name) or None for name in ("max_mbps", "bulk_max_mbps")}
        links = plan.config.links | {LINK: replace(plan.config.links[LINK], **caps)}
        network = NetnsEmulator(replace(plan.config, settings=settings, links=links), addresses)
        stack.push_async_callback(network.close)
        await network.start(conditions)
        create_credentials(network.config)
        write_config(network.config, config_path := f"{directory}/cluster.toml")
        benchmark = Benchmark(options, network)
        for name, node in network.config.nodes.items():
            if node.site in ("base", "main") and node.role != "gateway":
                command = network.wrap_command(
                    node.site, [sys.executable, str(NODE_PROGRAM), config_path, name]
                )
                pipe = asyncio.subprocess.PIPE
                process = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)
                stack.push_async_callback(process.wait)
                stack.callback(process.terminate)
                benchmark.processes[name] = process
        await benchmark.wait_for_link(is_up=True)
        yield benchmark


async def run_benchmark(options: argparse.Namespace) -> None:
    async with start_benchmark(options) as benchmark:
        if options.measure == "goodput" or options.bulk:
            await benchmark.start_bulk()
        if options.changed_rate_mbps and options.measure != "collapse":
            await asyncio.sleep(10)
            await benchmark.network.change_link(LINK, LinkChange(rate_mbps=options.changed_rate_mbps))
        measure = getattr(benchmark, f"measure_{options.measure}")
        start_cpu_s = {site: sum(await benchmark.list_statistics(site, "cpu_s")) for site in ("base", "main")}
        start_counters, start_time = await benchmark.network.get_counters(LINK, "forward"), time.monotonic()
        values = [await asyncio.wait_for(measure(), 300) for _ in range(options.count)]
        median = statistics.median(values)
        print(f"{options.measure}: median={median:.4g} min={min(values):.4g} max={max(values):.4g}")
        print("  values:", " ".join(f"{value:.4g}" for value in values))
        duplicate_bytes = sum(await benchmark.list_statistics("base", "tail_duplicate_bytes"))
        counters = await benchmark.network.get_counters(LINK, "forward")
        packet_bytes = counters.delivered_bytes - start_counters.delivered_bytes
        print(
            f"  packet_mbps={packet_bytes * 8e-6 / (time.monotonic() - start_time):.1f}",
            f"duplicate_mb={duplicate_bytes / 1e6:.0f}",
            f"channel_failures={sum(await benchmark.list_statistics('base', 'channel_failures'))}",
            f"stopped_streams={sum(await benchmark.list_statistics('base', 'stopped_streams'))}",
            f"queue_overflow={counters.overflow_packets / counters.delivered_packets:.1%}",
            f"bulk_mb={sum(await benchmark.list_statistics('main', 'bulk_bytes')) / 1e6:.0f}",
            *[
                f"{site}_cpu_s={sum(await benchmark.list_statistics(site, 'cpu_s')) - start_s:.1f}"
                for site, start_s in start_cpu_s.items()
            ],
            f"load_average={os.getloadavg()[0]:.0f}",
            f"estimate={(await benchmark.get_statistic('base-ledger', 'links')).get(LINK)}",
        )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("measure", choices=[name[8:] for name in vars(Benchmark) if "measure_" in name])
    defaults = {
        "rate-mbps": 1000.0,
        "changed-rate-mbps": 0.0,
        "rtt-ms": 150.0,
        "loss-percent": 1.0,
        "queue-ms": 50.0,
        "reorder-percent": 0.0,
        "mtu": 1500,
        "max-mbps": 0.0,
        "bulk-max-mbps": 0.0,
        "relays": 2,
        "sending-relays": 0,
        "count": 5,
        "interval-s": 5.0,
        "delay-s": 1.0,
        "backup-mbps": 0.0,
        "flap-s": 0.0,
        "cut-s": 0.0,
        "image-mb": 60.0,
        "message-bytes": 400_000,
        "probe-mb": Settings().link_probe_mb,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default, help="default: %(default)s")
    parser.add_argument("--bulk", action="store_true", help="saturate the link with bulk data meanwhile")
    parser.add_argument("--reset", action="store_true", help="each cut also resets the connections")
    parser.add_argument("--forward", action="store_true")
    return parser.parse_args()


if __name__ == "__main__":
    asyncio.run(run_benchmark(parse_options()))
