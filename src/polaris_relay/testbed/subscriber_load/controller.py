"""Starts the worker processes of a subscriber load, and checks their logs."""

import asyncio
import contextlib
import multiprocessing
import random
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Self

from polaris_relay.client.subscriber import GatewayAccess
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.gateway_api.stream import BATCH_PATH, PACKET_STREAM_PATH, STREAM_PATH
from polaris_relay.runtime.host import get_core_count
from polaris_relay.runtime.rpc import RpcChannel
from polaris_relay.testbed.subscriber_load.mix import LoadFilter
from polaris_relay.testbed.subscriber_load.oracle import BatchOracle
from polaris_relay.testbed.subscriber_load.worker import (
    LoadWorker,
    ReceivedBatch,
    SubscriberLog,
    serve_load_worker,
)
from polaris_relay.testbed.worker_process import start_worker

_MAX_RUN_LENGTH = 16
_VARIANTS_PER_IMAGE = 200
"""Decoding an image takes about as long as checking this many of its distinct deliveries."""
_VARIANTS_PER_CHECKING_PROCESS = 10_000
"""Checking this many takes longer than the start of a process."""


class SubscriberLoad:
    """Entering returns when every subscriber is connected. Subscriber i prefers URL i modulo their count."""

    _serve_worker = staticmethod(serve_load_worker)

    def __init__(
        self,
        access: GatewayAccess,
        filters: Sequence[LoadFilter],
        *,
        process_count: int = 8,
        start: str = "earliest",
        path: str = STREAM_PATH,
        is_loopback: bool = False,
    ) -> None:
        """With `is_loopback` each process has its own source address, because one has only 28,232 ports."""
        self._source_hosts = [
            f"127.0.9.{index + 1}" if is_loopback else None for index in range(process_count)
        ]
        self.processes: list[asyncio.subprocess.Process] = []
        self._access = access
        self._request = path, start
        self._shares = _distribute_filters(filters, process_count)
        self._channels: list[RpcChannel] = []

    async def __aenter__(self) -> Self:
        async with contextlib.AsyncExitStack() as stack:
            self._channels = [await self._start_process(stack) for share in self._shares if share]
            await asyncio.gather(
                *(
                    channel.call_method(
                        LoadWorker.start_subscribers, self._access, *self._request, share, host
                    )
                    for channel, share, host in zip(
                        self._channels, self._shares, self._source_hosts, strict=False
                    )
                )
            )
            self._stack = stack.pop_all()
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self._stack.aclose()

    async def _start_process(self, stack: contextlib.AsyncExitStack) -> RpcChannel:
        worker = await stack.enter_async_context(start_worker(self._serve_worker))
        self.processes.append(worker.process)
        return worker.channel

    async def wait_for_batches(self, batch_count: int, timeout_s: float) -> bool:
        """Return whether every subscriber has received `batch_count` batches within `timeout_s`."""
        calls = (
            channel.call_method(LoadWorker.wait_for_batches, batch_count, timeout_s)
            for channel in self._channels
        )
        return all(await asyncio.gather(*calls))

    async def count_handshakes(self) -> int:
        calls = (channel.call_method(LoadWorker.count_handshakes) for channel in self._channels)
        return sum(await asyncio.gather(*calls))

    async def collect_logs(self) -> list[SubscriberLog]:
        return [log for channel in self._channels for log in await channel.call_method(LoadWorker.get_logs)]

    async def find_problems(self, logs: Sequence[SubscriberLog]) -> list[str]:
        """Describe each error, gap, duplicate and wrong delivery in `logs`."""
        image_count = len({batch.image_id for log in logs for batch in log.batches})
        problems: Counter[str] = Counter(log.error for log in logs if log.error)
        for log in logs:
            distinct_count = len({batch.image_id for batch in log.batches})
            if not len(log.batches) == distinct_count == image_count:
                problems[
                    f"received {len(log.batches)} batches for {distinct_count} of {image_count} images"
                ] += 1
            alert_count = sum(batch.total_alert_count for batch in log.batches)
            is_broker = self._request[0] == PACKET_STREAM_PATH and log.load_filter == LoadFilter()
            if is_broker and log.packet_count < alert_count:
                problems[f"received {log.packet_count} packets with cutouts for {alert_count} alerts"] += 1
        summaries = [f"{count} subscribers: {problem}" for problem, count in problems.items()]
        return summaries + await self.find_wrong_deliveries(logs)

    async def find_wrong_deliveries(self, logs: Sequence[SubscriberLog]) -> list[str]:
        """Fetch each committed batch from a gateway, and compare every delivery with its filter's oracle."""
        deliveries: defaultdict[str, set[tuple[LoadFilter, ReceivedBatch]]] = defaultdict(set)
        batches_by_filter: defaultdict[LoadFilter, dict[int, ReceivedBatch]] = defaultdict(dict)
        for log in logs:  # Equal deliveries of one process are one object.
            batches_by_filter[log.load_filter].update(zip(map(id, log.batches), log.batches, strict=True))
        for load_filter, batches in batches_by_filter.items():
            for batch in batches.values():
                deliveries[batch.image_id].add((load_filter, batch))
        variant_count = sum(len(variants) + _VARIANTS_PER_IMAGE for variants in deliveries.values())
        process_count = min(variant_count // _VARIANTS_PER_CHECKING_PROCESS, get_core_count())
        urls, token, ca_path = self._access
        # The random order spreads the checks of several hosts over the gateways.
        gateways = GatewayPool(random.sample(urls, len(urls)), token, ca_path)
        problems: list[str] = []

        async def check_images(executor: ProcessPoolExecutor | None) -> None:
            while deliveries:
                image_id, variants = deliveries.popitem()
                data = await gateways.fetch_body(BATCH_PATH.format(image_id=image_id), {"format": "record"})
                loop, items = asyncio.get_running_loop(), list(variants)
                step = 1 + len(items) // _VARIANTS_PER_CHECKING_PROCESS
                checks = (
                    loop.run_in_executor(executor, _check_deliveries, data, items[start::step])
                    for start in range(step)
                )
                problems.extend(problem for found in await asyncio.gather(*checks) for problem in found)

        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(gateways.close)
            executor = None
            if process_count > 1:
                context = multiprocessing.get_context("spawn")
                executor = stack.enter_context(ProcessPoolExecutor(process_count, context))
            await asyncio.gather(*(check_images(executor) for _ in range(process_count + 1)))
        return problems


def _distribute_filters(filters: Sequence[LoadFilter], process_count: int) -> list[dict[int, LoadFilter]]:
    """Return each process's filters by index. Equal ones stay together, to share their decoding."""
    shares: list[dict[int, LoadFilter]] = [{} for _ in range(process_count)]
    run_length = 1 + min(len(filters) // (32 * process_count), _MAX_RUN_LENGTH)
    for position, (index, item) in enumerate(sorted(enumerate(filters), key=lambda pair: pair[1].values)):
        shares[position // run_length % process_count][index] = item
    return [dict(sorted(share.items())) for share in shares]


def _check_deliveries(data: bytes, deliveries: Iterable[tuple[LoadFilter, ReceivedBatch]]) -> list[str]:
    oracle = BatchOracle(data)
    return [
        f"wrong alerts: image_id={received.image_id} filter={load_filter.text!r}"
        for load_filter, received in deliveries
        if (received.batch_digest, received.alerts_digest, received.columns_digest)
        != oracle.compute_digests(load_filter)
    ]


def group_receive_times(logs: Iterable[SubscriberLog]) -> dict[str, list[float]]:
    """Return the monotonic receive times by image ID."""
    times = defaultdict(list)
    for log in logs:
        for batch, receive_time in zip(log.batches, log.receive_times, strict=True):
            times[batch.image_id].append(receive_time)
    return times
