"""Measures what concurrent image listings over a large catalog cost an alert.

Periods without and with listings alternate on one cluster. Each lister has its own token, asks a gateway for
the default 10,000 images, checks them, and asks again. Listers run at the lowest priority, because real ones
use other hosts. Examples:

    python benchmarks/listings.py
    taskset -c 0,1 python benchmarks/listings.py
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import ssl
import statistics
import tempfile
import time
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import aiohttp
import msgspec

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.runtime.query_process import lower_cpu_priority
from polaris_relay.security.tokens import issue_token
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.listing_history import format_image_id, write_listing_history
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

LISTED_COUNT = 10_000
SETTLING_S = 3


class ListedImage(msgspec.Struct):
    image_id: str


def run_listers(urls: list[str], tokens: list[str], ca_path: Path, history: int, count: Synchronized) -> None:
    lower_cpu_priority()
    expected = [ListedImage(format_image_id(index)) for index in reversed(range(history))][:LISTED_COUNT]

    async def repeat_listing(session: aiohttp.ClientSession, url: str, token: str) -> None:
        while True:
            headers = {"Authorization": f"Bearer {token}"}
            async with session.get(f"{url}/v1/images?until=2026-01-01", headers=headers) as response:
                images = msgspec.json.decode(await response.read(), type=list[ListedImage])
            if images != expected:
                raise AssertionError(f"wrong listing: url={url} image_count={len(images)}")
            count.value += 1

    async def repeat_listings() -> None:
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=ca_path), limit=0)
        async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as session:
            await asyncio.gather(*(repeat_listing(session, url, token) for url in urls for token in tokens))

    asyncio.run(repeat_listings())


async def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    options = ClusterOptions(profile=arguments.profile, relays_per_site=1)
    write_listing_history(directory / "cluster", options, arguments.history)
    sky = SyntheticSky(PROFILES[arguments.profile], 1)
    exposure = sky.write_exposure(directory / "exposure", 0)
    async with LocalCluster(directory / "cluster", options) as cluster, contextlib.AsyncExitStack() as stack:
        camera = await stack.enter_async_context(AsyncIngestClient(cluster.config, directory / "journal"))
        await camera.add_reference(sky.write_reference(directory / "reference"), "reference")
        urls, streams, alert_counts = cluster.list_gateway_urls(), [], []
        for url in urls:
            subscriber = AsyncSubscriber(url, cluster.subscriber_token, cluster.ca_path, start="earliest")
            await stack.enter_async_context(subscriber)
            streams.append(await stack.enter_async_context(contextlib.aclosing(aiter(subscriber))))
            for _ in range(2):
                start_time = time.monotonic()
                await subscriber.list_images()
                print(f"one listing: {time.monotonic() - start_time:.2f} s")

        async def measure_latency() -> float:
            await asyncio.sleep(arguments.cadence_s)
            image_id, start_time = f"fresh-{len(alert_counts)}", time.monotonic()
            *batches, _ = await asyncio.gather(
                *map(anext, streams), camera.ingest_image(exposure.paths, image_id)
            )
            alert_counts.append(batches[0].alert_count)
            if {(batch.image_id, batch.alert_count) for batch in batches} != {
                (image_id, alert_counts[0] or -1)
            }:
                raise AssertionError(f"wrong batches: {batches}")
            return time.monotonic() - start_time

        await measure_latency()
        tokens = [issue_token(cluster.config, f"lister-{index}") for index in range(arguments.listers)]
        context, idle, loaded = multiprocessing.get_context("spawn"), [], []
        count = context.Value("i", 0, lock=False)
        for _ in range(arguments.rounds):
            idle += [await measure_latency() for _ in range(arguments.images)]
            process = context.Process(
                target=run_listers, args=(urls, tokens, cluster.ca_path, arguments.history, count)
            )
            process.start()
            try:
                completed_count = count.value
                while count.value == completed_count and process.is_alive():
                    await asyncio.sleep(0.1)
                loaded += [await measure_latency() for _ in range(arguments.images)]
                if not process.is_alive():
                    raise AssertionError("a listing has failed")
            finally:
                process.kill()
            await asyncio.sleep(SETTLING_S)
        if not count.value or any(map(cluster.get_restart_count, cluster.list_nodes())):
            raise AssertionError(f"no listing was completed, or a node has restarted: count={count.value}")
    for label, latencies in (("idle", idle), ("listings", loaded)):
        print(
            f"{label} latency_s: median={statistics.median(latencies):.3f}", *(f"{s:.2f}" for s in latencies)
        )
    print(
        f"completed_listings={count.value} cost_s={statistics.median(loaded) - statistics.median(idle):.3f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--history", type=int, default=100_000, help="images in the catalog")
    parser.add_argument("--listers", type=int, default=100, help="concurrent listings at each gateway")
    parser.add_argument("--profile", default="tiny", choices=PROFILES)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--images", type=int, default=3, help="images in each period")
    parser.add_argument("--cadence-s", type=float, default=2.0, help="pause before each image")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
