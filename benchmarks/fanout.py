"""Gateway CPU time, and time from a commit to its last subscriber, over real TLS on loopback (Linux).

A mock ledger feeds real gateway nodes. Every delivery is checked against its digest and its filter's oracle.
Usage: python benchmarks/fanout.py [CASE...] [--nats]
"""

import argparse
import asyncio
import contextlib
import json
import logging
import os
import random
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Collection
from pathlib import Path

import numpy as np
import uvloop
from fanout_nats import start_nats
from msgspec.structs import replace

from polaris_relay.gateway.encoding import EncodedBatch, get_avro_format
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.state import ServedBatch
from polaris_relay.gateway_api.stream import STREAM_VERSION
from polaris_relay.gateway_api.stream_codec import StreamSchema
from polaris_relay.model.avro import Codec
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness
from polaris_relay.testbed.subscriber_load import SubscriberLoad, group_receive_times
from polaris_relay.testbed.subscriber_load.mix import LoadFilter, create_distinct_filters, create_standard_mix

SINGLE_BATCH_CASES = ("standard", "unfiltered", "distinct", "crowded")
CASES = (
    *SINGLE_BATCH_CASES,
    "small",
    "small-distinct",
    "small-late",
    "small-mosaic",
    "small-burst",
    "burst",
    "interference",
    "kill",
    "pause",
)
DELIVERY_TIMEOUT_S = 60
IDLE_INTERVAL_S = 7
"""The period of slow heartbeats."""
BURST_BATCH_COUNT = 15
"""Batches committed at once in the burst case, as after an outage. Every seventh is crowded."""
SMALL_BATCHES_PER_S = 22
"""In the case small-late, every second one is past its deadline, as while a backlog drains.

The case small-mosaic has one batch of 10,000 alerts among them.
"""
BURST_BATCHES_PER_S = 100
"""For the first third of the case small-burst, during which every second load process is stopped."""
FAST_AGE_S = 45
"""In that case every 23rd batch has this age at its commit, and so passes its deadline first."""
MAX_REORDERING = 12
"""A small batch is committed up to this many positions after its sequence number."""


def log_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


def list_processes(group_ids: Collection[int]) -> list[int]:
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            pids += [int(path.name)] * (os.getpgid(int(path.name)) in group_ids)
    return pids


def measure_processes(pids: list[int]) -> tuple[float, int]:
    """Return the CPU seconds and the resident bytes of the processes."""
    cpu_ns = resident_pages = 0
    for pid in pids:
        with contextlib.suppress(OSError):
            cpu_ns += time.clock_gettime_ns(~pid << 3 | 2)  # The clock ID of clock_getcpuclockid(3).
            resident_pages += int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return cpu_ns / 1e9, resident_pages * os.sysconf("SC_PAGE_SIZE")


def encode_payloads(committed: CommittedBatch, filters: list[LoadFilter]) -> dict[int, bytes]:
    """Return what a gateway sends to the Python client, by the index of the filter."""
    batch = EncodedBatch(ServedBatch.from_batch(committed, 0.0))
    stream_format = get_avro_format(Codec.ZSTANDARD, StreamSchema(STREAM_VERSION))
    selections = (
        run_steps(batch.select_alerts(AlertSelector(compile_filter(item.text)))) for item in filters
    )
    return dict(enumerate(run_steps(stream_format.encode_batch(batch, item, False)) for item in selections))


class FanoutRun:
    def __init__(self, case: str, options: argparse.Namespace, harness: GatewayHarness) -> None:
        self.case = case
        self.options = options
        self.harness = harness
        self.gateway = next(iter(harness.gateways.values()))
        self.is_failover = case in ("kill", "pause")
        self.pids = list_processes([gateway.pid for gateway in harness.gateways.values()])
        self.batches: list[CommittedBatch] = []
        self.commit_times: dict[str, float] = {}
        self.load_cpu_s = 0.0
        """Of the subscribers' processes, during the small batches."""
        self.cpu_times: list[float] = []
        """Of all gateway processes, from each commit or preview until its last delivery."""

    def create_batch(self, alert_count: int, detector_count: int = 189, age_s: float = 0.0) -> CommittedBatch:
        index = len(self.batches)
        image_id = f"MC_O_20270108_{index:06}"
        batch = create_random_batch(image_id, alert_count, self.options.seed + index, detector_count)
        counter, epoch = divmod(index, self.options.epochs)
        sequence = SequenceNumber(1 + epoch, counter)
        instrument = "fast" if index % 23 == 0 and self.case == "small-burst" else None
        self.batches.append(create_committed_batch(batch, sequence, time.time() - age_s, instrument))
        return self.batches[-1]

    def commit_batch(self, batch: CommittedBatch) -> None:
        self.commit_times[batch.manifest.object_id] = time.monotonic()
        is_late = self.case == "small-late" and len(self.commit_times) % 2
        self.harness.commit_batch(
            batch, 3600 * is_late + FAST_AGE_S * bool(batch.manifest.exposure.instrument)
        )

    def create_load(self, filters: list[LoadFilter], process_count: int, start: str) -> SubscriberLoad:
        """In a failover, every subscriber starts at the first gateway, and learns of the second from it."""
        access = self.harness.access
        access = access._replace(urls=access.urls[:1]) if self.is_failover else access
        return SubscriberLoad(access, filters, process_count=process_count, start=start, is_loopback=True)

    def create_filters(self) -> list[LoadFilter]:
        count, seed = self.options.subscribers, self.options.seed
        if self.case == "unfiltered":
            return [LoadFilter()] * count
        return (create_distinct_filters if "distinct" in self.case else create_standard_mix)(count, seed)

    async def start_interference(self, stack: contextlib.AsyncExitStack) -> SubscriberLoad:
        """Add 10% who stop reading inside an unfiltered batch. Return another 20%, who replay a night."""
        for _ in range(self.options.history):
            self.harness.commit_batch(self.create_batch(10_000, age_s=3600), 3600)
            await asyncio.sleep(0.01)
        await asyncio.sleep(3)
        count = self.options.subscribers
        stalled = await stack.enter_async_context(
            self.create_load([LoadFilter()] * (count // 10), 1, "earliest")
        )
        stalled.processes[0].send_signal(signal.SIGSTOP)
        replay_filters = create_standard_mix(count // 5, self.options.seed)
        return await stack.enter_async_context(self.create_load(replay_filters, 2, "earliest"))

    async def wait_for_deliveries(self, load: SubscriberLoad, start_cpu_s: float) -> None:
        assert await load.wait_for_batches(len(self.commit_times), DELIVERY_TIMEOUT_S), "a batch is missing"
        self.cpu_times.append(measure_processes(self.pids)[0] - start_cpu_s)
        log_progress(f"delivered: gateway_cpu_s={self.cpu_times[-1]:.2f}")

    async def deliver_large_batches(self, load: SubscriberLoad) -> None:
        """A failover case has one image, interrupted by the fault."""
        for _ in range(1 if self.is_failover else self.options.images):
            indexes = range(BURST_BATCH_COUNT if self.case == "burst" else 1)
            counts = (40_000 if self.case == "crowded" or index % 7 == 6 else 10_000 for index in indexes)
            batches = [self.create_batch(round(count * self.options.alert_factor)) for count in counts]
            await asyncio.sleep(self.options.interval_s)
            start_cpu_s, _ = measure_processes(self.pids)
            if self.options.preview_s:
                self.harness.send_preview(batches[0])
                await asyncio.sleep(self.options.preview_s)
            for batch in batches:
                self.commit_batch(batch)
            if self.is_failover:
                await asyncio.sleep(0.1)
                await self.gateway.kill() if self.case == "kill" else self.gateway.pause()
            await self.wait_for_deliveries(load, start_cpu_s)

    async def deliver_small_batches(self, load: SubscriberLoad) -> None:
        """Arrivals are a Poisson process. A fifth of the batches is empty, and the mean has 120 alerts."""
        rng = random.Random(self.options.seed)
        duration_s, burst_s = (
            self.options.duration_s,
            self.options.duration_s / 3 * (self.case == "small-burst"),
        )
        offsets_s = [rng.uniform(0, duration_s) for _ in range(SMALL_BATCHES_PER_S * duration_s)]
        burst_count = round((BURST_BATCHES_PER_S - SMALL_BATCHES_PER_S) * burst_s)
        offsets_s = sorted(offsets_s + [rng.uniform(0, burst_s) for _ in range(burst_count)])
        sizes = [min(round(rng.lognormvariate(4.5, 1.1)), 1000) * (rng.random() > 0.2) for _ in offsets_s]
        if self.case == "small-mosaic":
            sizes[len(sizes) // 3] = round(10_000 * self.options.alert_factor)
        batches = [self.create_batch(size, 1 if size <= 1000 else 189) for size in sizes]
        order = sorted(range(len(batches)), key=lambda index: index + rng.uniform(0, MAX_REORDERING))
        batches = [batches[index] for index in order]
        await asyncio.sleep(self.options.interval_s)
        for process in load.processes[1::2] if burst_s else ():
            process.send_signal(signal.SIGSTOP)
            asyncio.get_running_loop().call_later(burst_s, process.send_signal, signal.SIGCONT)
        load_pids = [process.pid for process in load.processes]
        self.load_cpu_s = -measure_processes(load_pids)[0]
        (start_cpu_s, _), start_time = measure_processes(self.pids), time.monotonic()
        for batch, offset_s in zip(batches, offsets_s, strict=True):
            await asyncio.sleep(start_time + offset_s - time.monotonic())
            self.commit_batch(batch)
        await self.wait_for_deliveries(load, start_cpu_s)
        self.load_cpu_s += measure_processes(load_pids)[0]

    async def measure_nats(self, filters: list[LoadFilter]) -> dict[str, object]:
        subjects = {item: index for index, item in enumerate(dict.fromkeys(filters))}
        directory, name = self.harness.config_path.parent, next(iter(self.harness.gateways))
        arguments = [subjects[item] for item in filters], self.options.load_processes
        cpu_times, latencies = [], []
        with start_nats(directory, self.harness.config, name, *arguments) as nats:
            for batch in self.batches:
                nats.expect_payloads(payloads := encode_payloads(batch, list(subjects)))
                await asyncio.sleep(self.options.interval_s)
                start_cpu_s, _ = measure_processes([nats.pid])
                latencies.append(round(await nats.publish_payloads(), 3))
                cpu_times.append(round(measure_processes([nats.pid])[0] - start_cpu_s, 3))
        return {
            "megabytes": round(sum(len(payloads[subjects[item]]) for item in filters) / 1e6),
            "nats_cpu_s": cpu_times,
            "nats_last_subscriber_s": latencies,
            "cpu_ratio_to_nats": round(statistics.median(self.cpu_times) / statistics.median(cpu_times), 2),
        }

    async def measure_case(self) -> dict[str, object]:
        filters, is_small = self.create_filters(), self.case.startswith("small")
        _, idle_bytes = measure_processes(self.pids)
        log_progress(f"connecting {len(filters)} subscribers")
        checker = SubscriberLoad(self.harness.access, [])
        async with contextlib.AsyncExitStack() as stack:
            replay = await self.start_interference(stack) if self.case == "interference" else None
            load = await stack.enter_async_context(
                self.create_load(filters, self.options.load_processes, "latest")
            )
            while self.options.two_sites and await load.count_handshakes() < 1.98 * len(filters):
                await asyncio.sleep(0.5)
            log_progress("connected")
            await asyncio.sleep(1)  # The clients ask for slow heartbeats.
            start_cpu_s, _ = measure_processes(self.pids)
            await asyncio.sleep(IDLE_INTERVAL_S)
            idle_cores = (measure_processes(self.pids)[0] - start_cpu_s) / IDLE_INTERVAL_S
            await (self.deliver_small_batches if is_small else self.deliver_large_batches)(load)
            _, resident_bytes = measure_processes(self.pids)
            logs, replay_logs = await load.collect_logs(), await replay.collect_logs() if replay else []
        log_progress("checking every delivery")
        problems = await checker.find_problems(logs) + await checker.find_wrong_deliveries(replay_logs)
        assert not problems, problems[:5]
        receive_times = group_receive_times(logs)
        latencies = [round(max(receive_times[key]) - start, 3) for key, start in self.commit_times.items()]
        result = {"case": self.case, "subscribers": len(filters), "median_s": statistics.median(latencies)}
        if is_small:
            delays = [np.subtract(receive_times[key], start) for key, start in self.commit_times.items()]
            result["delivery_p50_and_p99_s"] = np.percentile(delays, [50, 99]).round(3).tolist()
            if self.case == "small-burst":
                parts = np.array_split(np.array(delays), 12)
                result["p10_p50_max_s_by_twelfth"] = [
                    np.percentile(part, [10, 50, 100]).round(1).tolist() for part in parts
                ]
            if self.case == "small-mosaic":
                index = list(self.commit_times).index(self.batches[len(self.batches) // 3].manifest.object_id)
                result["mosaic_median_and_last_s"] = np.percentile(delays[index], [50, 100]).round(2).tolist()
                result["slowest_small_batch_s"] = max(np.delete(latencies, index).tolist())
            result["p99_and_max_s"] = np.percentile(latencies, [99, 100]).round(3).tolist()
            result["deliveries_per_core_s"] = round(len(filters) * len(latencies) / self.cpu_times[0])
            result["subscriber_us_per_delivery"] = round(
                1e6 * self.load_cpu_s / len(filters) / len(latencies), 1
            )
        else:
            result["last_subscriber_s"] = latencies
        if not self.is_failover:
            connection_count = len(filters) * (1.3 if replay else 1)
            result["idle_cores"] = round(idle_cores, 2)
            result["gateway_cpu_s"] = [round(cpu_s, 3) for cpu_s in self.cpu_times]
            result["gateway_kb_per_connection"] = round(
                (resident_bytes - idle_bytes) / connection_count / 1e3
            )
        if self.options.two_sites:
            urls = self.harness.access.urls
            result["subscribers_by_gateway"] = [sum(log.gateway_url == url for log in logs) for url in urls]
        if replay:
            result["replayed_batches"] = sum(len(log.batches) for log in replay_logs)
            result["still_replaying"] = sum(len(log.batches) < len(self.batches) for log in replay_logs)
        if self.options.nats and self.case in SINGLE_BATCH_CASES:
            result |= await self.measure_nats(filters)
        return result | {"load_average": round(os.getloadavg()[0], 1)}


async def run_cases(options: argparse.Namespace) -> None:
    for case in options.cases or CASES:
        gateway_count = 2 if case in ("kill", "pause") else options.gateways
        with tempfile.TemporaryDirectory() as directory:
            sites = ("main", "base")[: 1 + options.two_sites]
            harness = GatewayHarness(Path(directory), gateway_count, options.workers, sites=sites)
            harness.remove_unstarted_gateways()
            for name, node in harness.config.nodes.items():
                if node.role is NodeRole.GATEWAY:
                    harness.config.nodes[name] = replace(node, egress_mbps=options.egress_mbps)
            async with harness:
                print(json.dumps(await FanoutRun(case, options, harness).measure_case()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--subscribers", type=int, default=5000)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--two-sites", action="store_true", help="each has half the streams and standbys")
    parser.add_argument("--workers", type=int, default=8, help="stream workers of each gateway")
    parser.add_argument("--load-processes", type=int, default=8)
    parser.add_argument("--alert-factor", type=float, default=1, help="scales the large batches")
    parser.add_argument("--images", type=int, default=7)
    parser.add_argument("--interval-s", type=float, default=1.5, help="idle time before each image")
    parser.add_argument("--duration-s", type=int, default=15, help="of the cases with small batches")
    parser.add_argument("--history", type=int, default=1000, help="batches to replay")
    parser.add_argument("--preview-s", type=float, default=0, help="time from a preview to its commit")
    parser.add_argument("--nats", action="store_true", help="then send the same payloads with nats-server")
    parser.add_argument("--egress-mbps", type=float, help="the setting of each gateway")
    parser.add_argument("--epochs", type=int, default=1, help="sites of eight relays have about 40")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if unknown_cases := set(options.cases).difference(CASES):
        parser.error(f"unknown cases: {', '.join(sorted(unknown_cases))}")
    logging.basicConfig(level=logging.ERROR)
    raise_open_file_limit()
    uvloop.run(run_cases(options))


if __name__ == "__main__":
    main()
