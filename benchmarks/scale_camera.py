"""The checked alert latency measurement of scale.py. Subscribers alternate between base and main."""

import argparse
import asyncio
import itertools
import statistics
import time
from pathlib import Path
from typing import NamedTuple

from scale_usage import report_usage

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import GatewayAccess
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.records import decode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.storage.batch_files import get_batch_path
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.sky import PROFILES, SyntheticExposure, SyntheticSky
from polaris_relay.testbed.sky.scoring import score_results
from polaris_relay.testbed.subscriber_load import SubscriberLoad, group_receive_times
from polaris_relay.testbed.subscriber_load.mix import create_standard_mix

MIN_SCORE = 0.98
TIMEOUT_S = 600
STANDBY_CONNECTION_DELAY_S = 10
"""Subscribers open their second connection within this time."""


class IngestedImage(NamedTuple):
    image_id: str
    sequence: SequenceNumber
    readout_monotonic: float
    exposure: SyntheticExposure


class Camera:
    """Ingests `standin` exposures, and times and checks their batches at the last subscriber."""

    def __init__(self, directory: Path, exposure_count: int) -> None:
        sky = SyntheticSky(PROFILES["standin"], seed=1)
        self._journal_directory = directory / "journal"
        self._reference_paths = sky.write_reference(directory / "reference", thread_count=4)
        self.exposures = [
            sky.write_exposure(directory / f"exposure-{index}", index, thread_count=4)
            for index in range(exposure_count)
        ]
        self.image_count = 0

    async def add_reference(self, cluster: LocalCluster) -> None:
        async with AsyncIngestClient(cluster.config, self._journal_directory) as client:
            await client.add_reference(self._reference_paths, "reference", timeout_s=TIMEOUT_S)

    async def report_latency(self, cluster: LocalCluster, label: str, arguments: argparse.Namespace) -> None:
        urls = cluster.list_gateway_urls("base") + cluster.list_gateway_urls("main")
        access = GatewayAccess(urls, cluster.subscriber_token, cluster.ca_path)
        images = []
        async with (
            SubscriberLoad(access, create_standard_mix(arguments.subscribers), start="latest") as load,
            report_usage(cluster, label),
            AsyncIngestClient(cluster.config, self._journal_directory) as client,
        ):
            await client.open_connections()
            await asyncio.sleep(STANDBY_CONNECTION_DELAY_S)
            for exposure in itertools.islice(itertools.cycle(self.exposures), arguments.images):
                images.append(await self._ingest_exposure(client, exposure))
                if not await load.wait_for_batches(len(images), TIMEOUT_S):
                    raise AssertionError(f"a batch did not arrive: image_id={images[-1].image_id}")
                await asyncio.sleep(images[-1].readout_monotonic + arguments.cadence_s - time.monotonic())
            logs = await load.collect_logs()
        if problems := await load.find_problems(logs):
            raise AssertionError(f"wrong deliveries: {problems[:5]}")
        ledger_directory = cluster.list_data_directories("base-ledger")[0]
        for image, batch in zip(images, logs[0].batches, strict=True):
            check_batch(get_batch_path(ledger_directory, image.sequence), batch.batch_digest, image.exposure)
        receive_times = group_receive_times(logs)
        latencies = [max(receive_times[image.image_id]) - image.readout_monotonic for image in images]
        values = " ".join(f"{latency:.2f}" for latency in latencies)
        print(f"{label} latency_s: median={statistics.median(latencies):.3f} all={values}", flush=True)

    async def _ingest_exposure(self, client: AsyncIngestClient, exposure: SyntheticExposure) -> IngestedImage:
        self.image_count += 1
        image_id, readout_monotonic = f"fresh-{self.image_count}", time.monotonic()
        status = await client.ingest_image(exposure.paths, image_id, readout_time=time.time())
        return IngestedImage(image_id, status.manifests[0].sequence, readout_monotonic, exposure)


def check_batch(path: Path, delivered_digest: str, exposure: SyntheticExposure) -> None:
    committed = decode_record(path.read_bytes(), CommittedBatch)
    score = score_results(committed.decode_batch().results, exposure.truth)
    if committed.digest != delivered_digest or min(score.completeness, score.purity) < MIN_SCORE:
        raise AssertionError(f"wrong batch: path={path} delivered_digest={delivered_digest} score={score}")
