"""The latency of one ordinary subscriber while another token sends costly but valid requests, on loopback.

A mock ledger feeds one real gateway with one stream worker. Both tokens have the default limits,
unless --shared-token gives both clients the cluster's token.
Usage: python benchmarks/costly_subscribers.py [--shared-token] [CASE...]
"""

import argparse
import asyncio
import contextlib
import itertools
import logging
import ssl
import tempfile
import time
from pathlib import Path

import aiohttp
import uvloop

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.security.tokens import issue_token
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness

ALERT_COUNT = 40_000
STORED_BATCH_COUNT = 6
DELIVERY_TIMEOUT_S = 20
STREAM_PATH, BATCH_PATH = "/v1/batches/stream", "/v1/images/i{index}/batch"
NESTED_FILTER = "(" * 6 + "x>1" + (") IN (" + ",".join(["TRUE"] * 10) + ")") * 6
LIST_FILTER = "alertId IN (" + ",".join(f"'{index}'" for index in range(500)) + ")"
PATTERN_FILTER = " OR ".join(f"alertId LIKE '%{index}_9'" for index in range(150))
CASES = {
    "idle": (0, STREAM_PATH, "TRUE", {}),
    "nested": (2, STREAM_PATH, NESTED_FILTER, {}),
    "list": (20, STREAM_PATH, LIST_FILTER, {}),
    "patterns": (20, STREAM_PATH, PATTERN_FILTER, {}),
    "distinct": (20, STREAM_PATH, "TRUE", {}),
    "replay": (20, STREAM_PATH, "TRUE", {"start": "earliest"}),
    "one_shot": (40, BATCH_PATH, PATTERN_FILTER, {}),
}
"""By name: the connection count, the path, the filter and other query parameters of the costly token."""


async def repeat_request(session: aiohttp.ClientSession, case: str, serial_numbers: itertools.count) -> None:
    """Each request has a filter of its own, so the gateway can share nothing between them."""
    _, path, expression, query = CASES[case]
    while True:
        number = next(serial_numbers)
        with contextlib.suppress(aiohttp.ClientError):
            parameters = query | {"filter": f"x > -{number} AND ({expression})"}
            async with session.get(
                path.format(index=number % STORED_BATCH_COUNT), params=parameters
            ) as reply:
                while await reply.content.readany():
                    pass
        await asyncio.sleep(0.5)


def commit_batch(harness: GatewayHarness, index: int, age_s: float) -> None:
    batch = create_random_batch(f"i{index}", ALERT_COUNT, index)
    harness.commit_batch(create_committed_batch(batch, SequenceNumber(1, index), time.time() - age_s), age_s)


async def measure_latencies(harness: GatewayHarness, token: str, image_count: int) -> list[float]:
    """Return the seconds from each commit to its delivery. A timeout is infinite and ends the list."""
    urls, _, ca_path = harness.access
    latencies = []
    async with (
        AsyncSubscriber(urls, token, ca_path, filter="snr > 20") as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
    ):
        for index in range(STORED_BATCH_COUNT, STORED_BATCH_COUNT + image_count):
            delivery = asyncio.ensure_future(anext(batches))
            await asyncio.sleep(2)
            commit_batch(harness, index, 0.0)
            start_time = time.monotonic()
            try:
                batch = await asyncio.wait_for(delivery, DELIVERY_TIMEOUT_S)
            except TimeoutError:
                return [*latencies, float("inf")]
            latencies.append(time.monotonic() - start_time)
            expected = create_random_batch(f"i{index}", ALERT_COUNT, index)
            assert batch.alert_count == sum(alert.snr > 20 for alert in list_alerts(expected))
    return latencies


async def run_case(case: str, image_count: int, is_token_shared: bool) -> list[float]:
    with tempfile.TemporaryDirectory() as directory:
        async with GatewayHarness(Path(directory), 1, 1) as harness:
            for index in range(STORED_BATCH_COUNT):
                commit_batch(harness, index, 1000.0)
            await asyncio.sleep(1)
            (url,), cluster_token, ca_path = harness.access
            token, costly_token = (
                cluster_token if is_token_shared else issue_token(harness.config, name)
                for name in ("ordinary", "costly")
            )
            async with aiohttp.ClientSession(
                url,
                connector=aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=ca_path)),
                headers={"Authorization": f"Bearer {costly_token}"},
                auto_decompress=False,
            ) as session:
                serial_numbers = itertools.count()
                tasks = [
                    asyncio.create_task(repeat_request(session, case, serial_numbers))
                    for _ in range(CASES[case][0])
                ]
                try:
                    return await measure_latencies(harness, token, image_count)
                finally:
                    for task in tasks:
                        task.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--images", type=int, default=4)
    parser.add_argument("--shared-token", action="store_true")
    options = parser.parse_args()
    logging.getLogger("polaris_relay.client").setLevel(logging.ERROR)
    for case in options.cases or CASES:
        latencies = uvloop.run(run_case(case, options.images, options.shared_token))
        print(f"{case}: latency_s={' '.join(f'{latency:.2f}' for latency in latencies)}", flush=True)


if __name__ == "__main__":
    main()
