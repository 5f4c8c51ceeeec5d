"""Full-packet delivery to brokers on a local cluster, and its effect on the other subscribers.

By default frames have the stand-in size, and each image has 10,000 packets of the real size. Images
alternate between none and all of the brokers being connected. For a deployed cluster, use
`python -m polaris_relay.testbed.subscriber_load --broker-count 7`.
"""

import argparse
import asyncio
import json
import math
import os
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import GatewayAccess
from polaris_relay.gateway_api.stream import PACKET_STREAM_PATH
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from polaris_relay.testbed.subscriber_load import SubscriberLoad, group_receive_times
from polaris_relay.testbed.subscriber_load.mix import LoadFilter, create_standard_mix

TIMEOUT_S = 300
PROBE_DELAY_S = 5
"""A probe image with 100 alerts follows each image after this long, while the brokers are receiving."""


async def measure_image(
    sky: SyntheticSky,
    directory: Path,
    index: int,
    ingest: AsyncIngestClient,
    load: SubscriberLoad,
    brokers: SubscriberLoad,
) -> dict[str, float]:
    """Return the seconds from readout to the last subscriber and to the last broker."""
    image_id, probe_id = f"image-{index}", f"probe-{index}"
    image = await asyncio.to_thread(sky.write_exposure, directory / image_id, 2 * index, thread_count=8)
    probe = await asyncio.to_thread(
        sky.write_exposure, directory / probe_id, 2 * index + 1, alert_count=100, thread_count=8
    )
    async with brokers:
        image_time = time.monotonic()
        await ingest.ingest_image(image.paths, image_id, timeout_s=math.inf)
        await asyncio.sleep(PROBE_DELAY_S)
        probe_time = time.monotonic()
        await ingest.ingest_image(probe.paths, probe_id, timeout_s=math.inf)
        assert await load.wait_for_batches(2 * index + 2, TIMEOUT_S) and await brokers.wait_for_batches(
            2, TIMEOUT_S
        )
        broker_logs = await brokers.collect_logs()
    assert not await brokers.find_problems(broker_logs)
    # A reconnection repeats the packets of an unfinished batch, and fails this check.
    for log in broker_logs:
        assert log.packet_count == sum(batch.total_alert_count for batch in log.batches), log
    receive_times = group_receive_times(await load.collect_logs())
    return {
        "broker_count": len(broker_logs),
        "last_broker_s": max((log.receive_times[0] - image_time for log in broker_logs), default=0),
        "last_subscriber_s": max(receive_times[image_id]) - image_time,
        "probe_last_subscriber_s": max(receive_times[probe_id]) - probe_time,
        "load_average": os.getloadavg()[0],
    }


async def run_benchmark(options: argparse.Namespace, directory: Path) -> None:
    profile = replace(PROFILES[options.profile], detector_count=options.detectors, alert_count=options.alerts)
    sky = SyntheticSky(profile, options.seed)
    reference_paths = sky.write_reference(directory / "reference", thread_count=8)
    cluster_options = ClusterOptions(profile=options.profile, network=options.network)
    async with (
        LocalCluster(directory / "cluster", cluster_options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as ingest,
    ):
        await ingest.add_reference(reference_paths, "reference")
        access = GatewayAccess(cluster.list_gateway_urls("main"), cluster.subscriber_token, cluster.ca_path)
        async with SubscriberLoad(access, create_standard_mix(options.subscribers, options.seed)) as load:
            for index in range(2 * options.rounds):
                filters = [LoadFilter()] * (options.brokers if index % 2 else 0)
                brokers = SubscriberLoad(access, filters, start="latest", path=PACKET_STREAM_PATH)
                result = await measure_image(sky, directory, index, ingest, load, brokers)
                print(json.dumps({name: round(value, 2) for name, value in result.items()}), flush=True)
            assert not await load.find_problems(await load.collect_logs())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=["standin", "full"], default="standin")
    parser.add_argument("--network", choices=["netns", "proxy"])
    parser.add_argument("--detectors", type=int, default=189)
    parser.add_argument("--alerts", type=int, default=10_000, help="on all of --detectors together")
    parser.add_argument("--brokers", type=int, default=7)
    parser.add_argument("--subscribers", type=int, default=5000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
