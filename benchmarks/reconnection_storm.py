"""A site's gateways die under many library subscribers, two thirds of which replay (Linux, loopback).

Mock ledgers feed real gateway nodes at main and base, and every subscriber starts at main.

1. The live subscribers connect, which gives the CPU time of a connection. With --steady-s, the cores that
   their streams (main), their standby connections (base) and they themselves then use are measured too.
2. The replaying subscribers connect and start on the stored batches, one of which is crowded.
3. A live batch is committed and main's gateways are killed, paused, or throttled so that they stay current
   but deliver slowly. Further live batches follow.
4. Main's gateways start again, and the subscribers return.

Every delivery is checked against its digest and its filter's oracle. From main's restart on, each gateway
gets a health check on a new connection twice a second.
"""

import argparse
import asyncio
import contextlib
import json
import logging
import os
import random
import ssl
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import aiohttp
import uvloop
from cpu_time import GATEWAY_QUERY_MODULE, read_cpu_time

from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness
from polaris_relay.testbed.subscriber_load import SubscriberLoad, group_receive_times
from polaris_relay.testbed.subscriber_load.mix import LoadFilter, create_distinct_filters

ALERT_COUNT, CROWDED_ALERT_COUNT = 10_000, 40_000
STORED_AGE_S = 3600.0
FAULT_DELAY_S = 0.05
"""From the commit of the first live batch to the fault."""
THROTTLE_PAUSE_S, THROTTLE_RUN_S = 0.2, 0.01
HEALTH_INTERVAL_S, HEALTH_TIMEOUT_S = 0.5, 10.0


def create_filters(options: argparse.Namespace) -> list[LoadFilter]:
    """A tenth of the subscribers take every alert. The others share `options.filters` filters evenly."""
    distinct = create_distinct_filters(options.filters, options.seed)
    filters = [LoadFilter()] * (options.subscribers // 10)
    filters += [distinct[index % len(distinct)] for index in range(options.subscribers - len(filters))]
    random.Random(options.seed).shuffle(filters)
    return filters


class StormRun:
    def __init__(self, options: argparse.Namespace, harness: GatewayHarness) -> None:
        self.options = options
        self.harness = harness
        self.main_gateways = {
            name: node for name, node in harness.gateways.items() if name.startswith("main")
        }
        self.main_urls = [harness.config.nodes[name].url for name in self.main_gateways]
        self.loads: list[SubscriberLoad] = []
        self.batch_count = 0
        self.commit_times: dict[str, float] = {}
        """Of the live batches, by image ID."""
        self.result: dict[str, object] = {"fault": options.fault, "subscribers": options.subscribers}

    def commit_batch(self, alert_count: int, age_s: float = 0.0) -> None:
        index, self.batch_count = self.batch_count, self.batch_count + 1
        batch = create_random_batch(f"MC_O_20270108_{index:06}", alert_count, self.options.seed + index)
        committed = create_committed_batch(batch, SequenceNumber(1, index), time.time() - age_s)
        if not age_s:
            self.commit_times[batch.image_id] = time.monotonic()
        self.harness.commit_batch(committed, age_s)

    def read_gateway_cpu_time(self, site: str) -> float:
        pids = [node.pid for name, node in self.harness.gateways.items() if name.startswith(site)]
        return sum(read_cpu_time(pid, GATEWAY_QUERY_MODULE) for pid in pids)

    def read_subscriber_cpu_time(self) -> float:
        return sum(read_cpu_time(process.pid) for load in self.loads for process in load.processes)

    async def count_handshakes(self) -> int:
        return sum(await asyncio.gather(*(load.count_handshakes() for load in self.loads)))

    async def start_load(
        self, stack: contextlib.AsyncExitStack, filters: list[LoadFilter], start: str
    ) -> None:
        process_count = max(1, round(self.options.load_processes * len(filters) / self.options.subscribers))
        access = self.harness.access._replace(urls=self.main_urls)
        load = SubscriberLoad(access, filters, process_count=process_count, start=start, is_loopback=True)
        self.loads.append(await stack.enter_async_context(load))

    async def commit_live_batches(self, count: int) -> None:
        for _ in range(count):
            alert_counts = self.options.alerts
            self.commit_batch(alert_counts[len(self.commit_times) % len(alert_counts)])
            await asyncio.sleep(self.options.interval_s)

    async def measure_steady_state(self) -> None:
        def read_times() -> tuple[float, ...]:
            gateway_times = map(self.read_gateway_cpu_time, ("main", "base"))
            return time.monotonic(), *gateway_times, self.read_subscriber_cpu_time()

        start_times, batch_count = read_times(), round(self.options.steady_s * self.options.steady_rate)
        for index in range(batch_count):
            await asyncio.sleep(start_times[0] + index / self.options.steady_rate - time.monotonic())
            self.commit_batch(1)
        await asyncio.sleep(start_times[0] + self.options.steady_s - time.monotonic())
        wall_s, *cpu_s = (stop - start for start, stop in zip(start_times, read_times(), strict=True))
        names = "main", "base", "subscribers"
        self.result["steady_cores"] = {
            name: round(value / wall_s, 3) for name, value in zip(names, cpu_s, strict=True)
        }

    async def inject_fault(self) -> None:
        await asyncio.sleep(FAULT_DELAY_S)
        if self.options.fault == "throttle":
            await self.throttle_main()
            return
        for gateway in self.main_gateways.values():
            gateway.pause()
        if self.options.fault == "kill":
            await asyncio.gather(*(gateway.kill() for gateway in self.main_gateways.values()))

    async def throttle_main(self) -> None:
        """Record how many subscribers remain at main after each live batch."""
        counts = self.result["at_main_after_each_batch"] = []
        start_time = time.monotonic()
        for index in range(self.options.images):
            while time.monotonic() < start_time + (index + 0.95) * self.options.interval_s:
                for gateway in self.main_gateways.values():
                    gateway.pause()
                await asyncio.sleep(THROTTLE_PAUSE_S)
                for gateway in self.main_gateways.values():
                    gateway.resume()
                await asyncio.sleep(THROTTLE_RUN_S)
            logs = [log for load in self.loads for log in await load.collect_logs()]
            counts.append(sum(log.gateway_url in self.main_urls for log in logs))

    async def restart_main(self) -> None:
        """Start main's gateways, and check the health of every gateway until cancelled."""
        start_time = time.monotonic()
        await asyncio.gather(*(gateway.start() for gateway in self.main_gateways.values()))
        context = ssl.create_default_context(cafile=self.harness.access.ca_certificate)
        connector = aiohttp.TCPConnector(ssl=context, force_close=True)
        durations_s: list[float] = []

        async def check_health(url: str) -> bool:
            check_time = time.monotonic()
            try:
                async with asyncio.timeout(HEALTH_TIMEOUT_S), session.get(f"{url}/healthz"):
                    durations_s.append(time.monotonic() - check_time)
                    return True
            except (aiohttp.ClientError, TimeoutError):
                return False

        self.result["healthz_s"] = None
        async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as session:
            for url in self.main_urls:
                while not await check_health(url):
                    await asyncio.sleep(0.05)
            self.result["healthz_s"] = round(time.monotonic() - start_time, 2)
            durations_s.clear()
            outcomes: list[bool] = []
            while True:
                outcomes += await asyncio.gather(*map(check_health, self.harness.access.urls))
                self.result["health_checks"] = {
                    "failed": outcomes.count(False),
                    "answered": len(durations_s),
                    "slowest_s": round(max(durations_s, default=0), 2),
                }
                await asyncio.sleep(HEALTH_INTERVAL_S)

    async def run_phases(self, stack: contextlib.AsyncExitStack) -> None:
        options, result, filters = self.options, self.result, create_filters(self.options)
        live_count = len(filters) - round(len(filters) * options.replay_fraction)
        for index in range(options.history):
            self.commit_batch(
                CROWDED_ALERT_COUNT if index == options.history // 2 else ALERT_COUNT, STORED_AGE_S
            )
            await asyncio.sleep(0.05)
        await asyncio.sleep(2)
        cpu_s = self.read_gateway_cpu_time("main")
        await self.start_load(stack, filters[:live_count], "latest")
        result["connection_cpu_ms"] = round(
            1e3 * (self.read_gateway_cpu_time("main") - cpu_s) / live_count, 2
        )
        await asyncio.sleep(options.settle_s)
        if options.steady_s:
            await self.measure_steady_state()
        self.replay_start_time = time.monotonic()
        await self.start_load(stack, filters[live_count:], "earliest")
        result["replay_connect_s"] = round(time.monotonic() - self.replay_start_time, 1)

        counts = [await self.count_handshakes()]
        cpu_s, subscriber_cpu_s = self.read_gateway_cpu_time("base"), self.read_subscriber_cpu_time()
        await asyncio.gather(self.commit_live_batches(options.images), self.inject_fault())
        counts.append(await self.count_handshakes())
        result["outage_gateway_cpu_s"] = round(self.read_gateway_cpu_time("base") - cpu_s, 1)
        result["outage_subscriber_cpu_s"] = round(self.read_subscriber_cpu_time() - subscriber_cpu_s, 1)
        health_checks = asyncio.create_task(self.restart_main())
        await self.commit_live_batches(options.return_images)
        health_checks.cancel()
        counts.append(await self.count_handshakes())
        result["handshakes_per_subscriber"] = {
            phase: round((stop - start) / len(filters), 2)
            for phase, start, stop in zip(("before", "outage", "return"), [0, *counts], counts, strict=False)
        }

    async def check_deliveries(self) -> list[str]:
        """Wait for the outstanding batches, record the latencies, and return the problems."""
        live_load, replay_load = self.loads
        await asyncio.gather(
            live_load.wait_for_batches(len(self.commit_times), self.options.timeout_s),
            replay_load.wait_for_batches(self.batch_count, self.options.timeout_s),
        )
        live_logs, replay_logs = await live_load.collect_logs(), await replay_load.collect_logs()
        for name, logs in (("live_last_s", live_logs), ("replaying_last_s", replay_logs)):
            times = group_receive_times(logs)
            self.result[name] = [
                round(max(times[image_id]) - start, 2) if len(times[image_id]) == len(logs) else None
                for image_id, start in self.commit_times.items()
                if logs
            ]
        stored_times = [
            receive_time
            for image_id, receive_times in group_receive_times(replay_logs).items()
            if image_id not in self.commit_times
            for receive_time in receive_times
        ]
        self.result["replay_s"] = (
            round(max(stored_times) - self.replay_start_time, 1) if stored_times else None
        )
        self.result["at_main_in_the_end"] = sum(
            log.gateway_url in self.main_urls for log in live_logs + replay_logs
        )
        counts = Counter(len(self.commit_times) - len(log.batches) for log in live_logs)
        counts.update(self.batch_count - len(log.batches) for log in replay_logs)
        if problems := [f"{count} subscribers lack {lack} batches" for lack, count in counts.items() if lack]:
            self.result["missing_deliveries"] = sum(lack * count for lack, count in counts.items())
            return problems
        checker = SubscriberLoad(self.harness.access, [])
        for load in self.loads:
            for process in load.processes:
                process.kill()
        return await checker.find_problems(live_logs) + await checker.find_problems(replay_logs)


async def run_benchmark(options: argparse.Namespace) -> list[str]:
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        harness = GatewayHarness(directory, options.gateways, options.workers, sites=("main", "base"))
        with mock.patch.object(sys, "executable", options.gateway_python):  # Works in older harnesses too.
            run = StormRun(options, await stack.enter_async_context(harness))
        await run.run_phases(stack)
        problems = await run.check_deliveries()
        summary = {"load_average": round(os.getloadavg()[0]), "problems": problems[:3]}
        print(json.dumps(run.result | summary), flush=True)
    return problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--fault", choices=("kill", "pause", "throttle"), default="kill")
    parser.add_argument("--subscribers", type=int, default=15_000)
    parser.add_argument("--replay-fraction", type=float, default=2 / 3)
    parser.add_argument("--filters", type=int, default=5000, help="distinct filters")
    parser.add_argument("--history", type=int, default=20, help="stored batches to replay")
    parser.add_argument("--gateways", type=int, default=1, help="at each site")
    parser.add_argument("--workers", type=int, default=12, help="stream workers of each gateway")
    parser.add_argument("--load-processes", type=int, default=18)
    parser.add_argument("--settle-s", type=float, default=12.0, help="idle time after the live connections")
    parser.add_argument("--steady-s", type=float, default=0.0, help="measured time after --settle-s")
    parser.add_argument("--steady-rate", type=float, default=0.0, help="batches of one alert a second")
    parser.add_argument("--images", type=int, default=4, help="live batches while main is down")
    parser.add_argument("--return-images", type=int, default=4, help="live batches after main's restart")
    parser.add_argument(
        "--alerts", type=int, nargs="+", default=[ALERT_COUNT], help="of live batches, in turn"
    )
    parser.add_argument(
        "--gateway-python", default=sys.executable, help="for newer gateways than this release"
    )
    parser.add_argument("--interval-s", type=float, default=5.0)
    parser.add_argument("--timeout-s", type=float, default=60.0, help="for the outstanding batches")
    parser.add_argument("--seed", type=int, default=0)
    logging.basicConfig(level=logging.ERROR)
    raise SystemExit(1 if uvloop.run(run_benchmark(parser.parse_args())) else 0)


if __name__ == "__main__":
    main()
