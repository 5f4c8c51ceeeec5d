"""Time from the commit of a batch to the last of many subscribers with distinct watch lists (Linux).

A mock ledger feeds one real gateway over loopback. Each subscriber has its own token and TLS connection.
The bytes are decoded after each measurement, and every delivery is compared with a k-d tree's matches.
Usage: python benchmarks/watchlists.py [CASE...]
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import ssl
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import uvloop
from fanout import list_processes, log_progress, measure_processes
from scipy.spatial import KDTree

from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.gateway_api.stream import (
    BINARY_QUERY,
    SCHEMA_VERSION_HEADER,
    STREAM_PATH,
    STREAM_VERSION,
    BatchDelivery,
)
from polaris_relay.gateway_api.stream_codec import StreamDecoder
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.avro import BlockSplitter
from polaris_relay.model.batch import Batch
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.runtime.host import get_core_count, raise_open_file_limit
from polaris_relay.security.tokens import issue_token
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness
from polaris_relay.testbed.subscriber_load.mix import FIELD_CENTER, FIELD_SIDE_DEGREES

CASES = {
    "none": "No watch lists, and a filter of each subscriber's own, for comparison.",
    "sky": "1%% of each list is in the image's field, and the rest covers the sky.",
    "field": "Every position is in the field.",
    "costly": "Like sky. Another token uploads a million overlapping circles and streams their matches.",
}
POSITION_COUNT = 10_000
RADIUS_RANGE_ARCSEC = (1, 30)
TIMEOUT_S = 120
MAX_HEARTBEAT_BYTES = 160


def compute_vectors(ra: np.ndarray, dec: np.ndarray) -> np.ndarray:
    ra, dec = np.radians(ra), np.radians(dec)
    return np.column_stack((np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)))


def create_positions(seed: int, count: int, field_count: int) -> np.ndarray:
    """Return the rows ra, dec and radius. The first `field_count` positions are in the field."""
    rng = np.random.default_rng(seed)
    positions = np.array([rng.uniform(0, 360, count), np.degrees(np.arcsin(rng.uniform(-1, 1, count)))])
    positions[:, :field_count] = (FIELD_CENTER + FIELD_SIDE_DEGREES * (rng.random((field_count, 2)) - 0.5)).T
    return np.vstack((positions, np.exp(rng.uniform(*np.log(RADIUS_RANGE_ARCSEC), count)) / 3600))


def encode_document(positions: np.ndarray) -> bytes:
    names = map(str, range(positions.shape[1]))
    return msgspec.json.Encoder().encode_lines(zip(names, *positions.tolist(), strict=True))


class Reader:
    """Keeps the bytes of one stream with their arrival times."""

    def __init__(self, session: aiohttp.ClientSession, token: str) -> None:
        self._session = session
        self._headers = {"Authorization": f"Bearer {token}", SCHEMA_VERSION_HEADER: str(STREAM_VERSION)}
        self._decoder = StreamDecoder()
        self._chunks: list[tuple[float, bytes]] = []
        self._splitter = BlockSplitter()
        self.batch_count = 0

    async def upload_document(self, document: bytes) -> str:
        body = aiohttp.BytesPayload(memoryview(document))
        async with self._session.post("/v1/watchlists", data=body, headers=self._headers) as response:
            return (await response.json())["digest"]

    async def open_stream(self, **query: str) -> None:
        response = await self._session.get(STREAM_PATH, params=BINARY_QUERY | query, headers=self._headers)
        self.task = asyncio.create_task(self._read_chunks(response))

    async def _read_chunks(self, response: aiohttp.ClientResponse) -> None:
        async with response:
            while data := await response.content.readany():
                self._chunks.append((time.monotonic(), data))
                sizes = map(len, self._splitter.split_blocks(data))
                self.batch_count += sum(size > MAX_HEARTBEAT_BYTES for size in sizes)

    async def take_delivery(self) -> tuple[float, BatchDelivery]:
        while True:
            while not self._chunks:
                await asyncio.sleep(0.05)
            arrival_time, data = self._chunks.pop(0)
            for event in self._decoder.decode_events(data):
                if isinstance(event, BatchDelivery):
                    return arrival_time, event


async def run_costly_token(session: aiohttp.ClientSession, token: str, document: bytes) -> None:
    readers = [Reader(session, token) for _ in range(20)]
    digest = await readers[0].upload_document(document)
    try:
        for index, reader in enumerate(readers):
            await reader.open_stream(watchlist=digest, filter=f"x > -{index}")
        while True:
            await readers[0].upload_document(document)
    finally:
        for reader in readers:
            reader.task.cancel()


def check_deliveries(images: list[tuple[Batch, list[BatchDelivery]]], seeds: range, field_count: int) -> int:
    """Each image has a delivery for the list of each of `seeds`. Return the number of matches."""
    for batch, deliveries in images:
        alerts = list_alerts(batch)
        tree = KDTree(compute_vectors(*np.array([(alert.ra, alert.dec) for alert in alerts]).T))
        for seed, delivery in zip(seeds, deliveries, strict=True):
            ra, dec, radii = create_positions(seed, POSITION_COUNT, field_count)
            groups = tree.query_ball_point(compute_vectors(ra, dec), 2 * np.sin(np.radians(radii) / 2))
            pairs = {(index, str(row)) for row, group in enumerate(groups) for index in group}
            received = AlertBatch.from_delivery(delivery)
            assert {(match.alert_id, match.name) for match in received.matches} == {
                (alerts[index].alert_id, name) for index, name in pairs
            }
            assert received.alerts == [alerts[index] for index in sorted({index for index, _ in pairs})]
    return sum(len(delivery.envelope.matches) for _, deliveries in images for delivery in deliveries)


def create_document(seed: int, field_count: int) -> bytes:
    return encode_document(create_positions(seed, POSITION_COUNT, field_count))


async def measure_case(
    case: str,
    options: argparse.Namespace,
    harness: GatewayHarness,
    session: aiohttp.ClientSession,
    executor: ProcessPoolExecutor,
) -> dict[str, object]:
    pids = list_processes([gateway.pid for gateway in harness.gateways.values()])
    readers = [Reader(session, issue_token(harness.config, str(index))) for index in range(options.lists)]
    field_count = POSITION_COUNT // (1 if case == "field" else 100)
    slots, run_call = asyncio.Semaphore(2 * options.workers), asyncio.get_running_loop().run_in_executor

    async def connect_reader(index: int) -> None:
        async with slots:
            if case == "none":
                await readers[index].open_stream(filter=f"snr > 58 AND x > -{index}")
            else:
                document = await run_call(executor, create_document, index, field_count)
                digest = await readers[index].upload_document(document)
                await readers[index].open_stream(watchlist=digest)

    start_cpu_s, _ = measure_processes(pids)
    await asyncio.gather(*map(connect_reader, range(options.lists)))
    result = {"case": case, "connect_cpu_s": round(measure_processes(pids)[0] - start_cpu_s, 1)}
    tasks = [reader.task for reader in readers]
    if case == "costly":
        document = encode_document(
            create_positions(0, 1_000_000, 1_000_000) * [[1], [1], [0]] + [[0], [0], [5]]
        )
        token = issue_token(harness.config, "costly")
        tasks.append(asyncio.create_task(run_costly_token(session, token, document)))
        await asyncio.sleep(10)
    latencies, cpu_times, results = [], [], []
    for index in range(options.images):
        batch = create_random_batch(f"image{index}", options.alerts, index)
        committed = create_committed_batch(batch, SequenceNumber(1, index), time.time())
        await asyncio.sleep(1)
        (start_cpu_s, _), commit_time = measure_processes(pids), time.monotonic()
        harness.commit_batch(committed)
        async with asyncio.timeout(TIMEOUT_S):  # Decoding would delay the reads of the other streams.
            while not all(reader.batch_count > index for reader in readers):
                await asyncio.sleep(0.05)
        cpu_times.append(round(measure_processes(pids)[0] - start_cpu_s, 2))
        log_progress(f"delivered: gateway_cpu_s={cpu_times[-1]}")
        async with asyncio.timeout(TIMEOUT_S):
            times, deliveries = zip(*[await reader.take_delivery() for reader in readers], strict=True)
        latencies.append(round(max(times) - commit_time, 2))
        results.append((batch, deliveries))
    result |= {"last_subscriber_s": latencies, "gateway_cpu_s": cpu_times, "load": round(os.getloadavg()[0])}
    for task in tasks:
        assert task.cancel(), task.exception()
    if case != "none":
        checks = []
        for start in range(0, options.lists, 50):
            seeds = range(start, min(start + 50, options.lists))
            images = [(batch, deliveries[start : seeds.stop]) for batch, deliveries in results]
            checks.append(run_call(executor, check_deliveries, images, seeds, field_count))
        match_count = sum(await asyncio.gather(*checks))
        result["matches_per_delivery"] = round(match_count / len(results) / options.lists, 1)
    return result


async def run_cases(options: argparse.Namespace, executor: ProcessPoolExecutor) -> None:
    for case in options.cases or CASES:
        with tempfile.TemporaryDirectory() as directory:
            async with GatewayHarness(Path(directory), 1, options.workers) as harness:
                (url,), _, ca_path = harness.access
                connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=ca_path), limit=0)
                async with aiohttp.ClientSession(
                    url, connector=connector, raise_for_status=True, timeout=aiohttp.ClientTimeout()
                ) as session:
                    print(
                        json.dumps(await measure_case(case, options, harness, session, executor)), flush=True
                    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=" ".join(map(": ".join, CASES.items())))
    parser.add_argument("--lists", type=int, default=1000)
    parser.add_argument("--alerts", type=int, default=10_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--images", type=int, default=4)
    options = parser.parse_args()
    if unknown_cases := set(options.cases).difference(CASES):
        parser.error(f"unknown cases: {', '.join(sorted(unknown_cases))}")
    raise_open_file_limit()
    gc.disable()  # Each collection would visit millions of matches.
    with ProcessPoolExecutor(get_core_count(), multiprocessing.get_context("spawn")) as executor:
        uvloop.run(run_cases(options, executor))


if __name__ == "__main__":
    main()
