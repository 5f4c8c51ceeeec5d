"""Time from the commit of a batch to its last subscriber, over real TLS connections on loopback (Linux).

A mock ledger feeds real gateway nodes. Every delivery is checked against its digest and its filter's oracle.
Usage: python benchmarks/fanout.py [CASE...]
"""

import argparse
import asyncio
import contextlib
import json
import logging
import os
import signal
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness
from polaris_relay.testbed.subscriber_load import SubscriberLoad, group_receive_times
from polaris_relay.testbed.subscriber_load.mix import LoadFilter, create_distinct_filters, create_standard_mix

CASES = ("standard", "unfiltered", "distinct", "crowded", "burst", "interference", "kill", "pause")
DELIVERY_TIMEOUT_S = 60
BURST_BATCH_COUNT = 15
"""Batches committed at once in the burst case, as after an outage. Every seventh is crowded."""


def measure_process_group(group_id: int) -> tuple[float, int]:
    """Return the CPU seconds and the resident bytes of the group's processes."""
    cpu_ticks = resident_pages = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = path.read_text().rpartition(")")[2].split()
            if int(fields[2]) == group_id:
                cpu_ticks += int(fields[11]) + int(fields[12])
                resident_pages += int(fields[21])
    return cpu_ticks / os.sysconf("SC_CLK_TCK"), resident_pages * os.sysconf("SC_PAGE_SIZE")


class FanoutRun:
    def __init__(self, case: str, options: argparse.Namespace, harness: GatewayHarness) -> None:
        self.case = case
        self.options = options
        self.harness = harness
        self.gateway = next(iter(harness.gateways.values()))
        self.batch_count = 0

    def commit_batch(self, age_s: float = 0.0) -> tuple[str, float]:
        """Return the image ID and the monotonic time of the commit."""
        is_crowded = self.case == "crowded" or (self.case == "burst" and self.batch_count % 7 == 6)
        alert_count = 40_000 if is_crowded else 10_000
        batch = create_random_batch(
            f"MC_O_20270108_{self.batch_count:06}", alert_count, self.options.seed + self.batch_count
        )
        committed = create_committed_batch(batch, SequenceNumber(1, self.batch_count), time.time() - age_s)
        self.batch_count += 1
        commit_time = time.monotonic()
        self.harness.commit_batch(committed, age_s)
        return batch.image_id, commit_time

    def create_load(self, filters: list[LoadFilter], process_count: int, start: str) -> SubscriberLoad:
        """Every subscriber starts at the first gateway, and learns of the second from heartbeats."""
        access = self.harness.access._replace(urls=self.harness.access.urls[:1])
        return SubscriberLoad(access, filters, process_count=process_count, start=start)

    def create_filters(self) -> list[LoadFilter]:
        count, seed = self.options.subscribers, self.options.seed
        if self.case == "unfiltered":
            return [LoadFilter()] * count
        return (
            create_distinct_filters(count, seed)
            if self.case == "distinct"
            else create_standard_mix(count, seed)
        )

    async def start_interference(self, stack: contextlib.AsyncExitStack) -> SubscriberLoad:
        """Add 10% who stop reading inside an unfiltered batch. Return another 20%, who replay a night."""
        for _ in range(self.options.history):
            self.commit_batch(age_s=3600)
            await asyncio.sleep(0.01)
        await asyncio.sleep(3)
        count = self.options.subscribers
        stalled = await stack.enter_async_context(
            self.create_load([LoadFilter()] * (count // 10), 1, "earliest")
        )
        stalled.processes[0].send_signal(signal.SIGSTOP)
        replay_filters = create_standard_mix(count // 5, self.options.seed)
        return await stack.enter_async_context(self.create_load(replay_filters, 2, "earliest"))

    async def deliver_images(self, load: SubscriberLoad) -> dict[str, float]:
        """Return the commit times by image ID. A failover case has one image, interrupted by the fault."""
        commit_times: dict[str, float] = {}
        batches_per_commit = BURST_BATCH_COUNT if self.case == "burst" else 1
        is_failover = self.case in ("kill", "pause")
        for _ in range(1 if is_failover else self.options.images):
            await asyncio.sleep(self.options.interval_s)
            commit_times.update(self.commit_batch() for _ in range(batches_per_commit))
            if is_failover:
                await asyncio.sleep(0.1)
                await self.gateway.kill() if self.case == "kill" else self.gateway.pause()
            assert await load.wait_for_batches(len(commit_times), DELIVERY_TIMEOUT_S), (
                "a batch did not arrive"
            )
        return commit_times

    async def measure_case(self) -> dict[str, object]:
        filters, group_id = self.create_filters(), self.gateway.pid
        _, idle_bytes = measure_process_group(group_id)
        checker = SubscriberLoad(self.harness.access, [])
        async with contextlib.AsyncExitStack() as stack:
            replay = await self.start_interference(stack) if self.case == "interference" else None
            load = await stack.enter_async_context(
                self.create_load(filters, self.options.load_processes, "latest")
            )
            cpu_before_s, _ = measure_process_group(group_id)
            commit_times = await self.deliver_images(load)
            cpu_after_s, resident_bytes = measure_process_group(group_id)
            logs, replay_logs = await load.collect_logs(), await replay.collect_logs() if replay else []
        problems = await checker.find_problems(logs) + await checker.find_wrong_deliveries(replay_logs)
        assert not problems, problems[:5]
        receive_times = group_receive_times(logs)
        latencies = [
            round(max(receive_times[image_id]) - start, 3) for image_id, start in commit_times.items()
        ]
        result = {"case": self.case, "median_s": statistics.median(latencies), "last_subscriber_s": latencies}
        if self.gateway.state == "running":
            connection_count = len(filters) * (1.3 if replay else 1)
            result["gateway_cpu_s_per_image"] = round((cpu_after_s - cpu_before_s) / len(latencies), 2)
            result["gateway_kb_per_connection"] = round(
                (resident_bytes - idle_bytes) / connection_count / 1e3
            )
        if replay:
            result["replayed_batches"] = sum(len(log.batches) for log in replay_logs)
            result["still_replaying"] = sum(len(log.batches) < self.batch_count for log in replay_logs)
        return result | {"load_average": round(os.getloadavg()[0], 1)}


async def run_cases(options: argparse.Namespace) -> None:
    for case in options.cases or CASES:
        gateway_count = 2 if case in ("kill", "pause") else 1
        with tempfile.TemporaryDirectory() as directory:
            async with GatewayHarness(Path(directory), gateway_count, options.workers) as harness:
                print(json.dumps(await FanoutRun(case, options, harness).measure_case()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--subscribers", type=int, default=5000)
    parser.add_argument("--workers", type=int, default=8, help="stream workers of each gateway")
    parser.add_argument("--load-processes", type=int, default=8)
    parser.add_argument("--images", type=int, default=7)
    parser.add_argument("--interval-s", type=float, default=1.5, help="idle time before each image")
    parser.add_argument("--history", type=int, default=1000, help="batches to replay")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if unknown_cases := set(options.cases).difference(CASES):
        parser.error(f"unknown cases: {', '.join(sorted(unknown_cases))}")
    logging.basicConfig(level=logging.ERROR)
    uvloop.run(run_cases(options))


if __name__ == "__main__":
    main()
