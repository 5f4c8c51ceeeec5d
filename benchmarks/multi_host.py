"""Real-size frames on a deployed cluster, with a camera whose detectors are spread over several hosts.

Run `camera` on each camera host with the same --start-time, `python -m polaris_relay.testbed.subscriber_load`
on the subscriber hosts, then `trace` and `polaris verify` anywhere. The hosts' clocks must be synchronized.
"""

import asyncio
import json
import math
import os
import pickle
import time
from pathlib import Path
from typing import Annotated

import typer
import uvloop

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import get_gateway_access
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.config.file import load_config
from polaris_relay.custody.placement import interleave_index, rank_positions
from polaris_relay.gateway_api.stream import BATCH_PATH
from polaris_relay.model.api import Declaration, DeclaredFile, Milestone, ObjectStatus
from polaris_relay.model.batch import Batch
from polaris_relay.model.errors import NotFoundError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.records import decode_record
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from polaris_relay.testbed.sky.scoring import score_results

MIN_SCORE = 0.99
ANNOUNCEMENT_LEAD_S = 20.0
REFERENCE_TIME, CAMERA_ID = 1.7e9, "camera"
"""The hosts of one camera must send identical declarations, or the summit treats them as rivals."""
DETECTOR_FILE_BYTES = 32_000_000

app = typer.Typer(add_completion=False, help=__doc__)
ConfigOption = Annotated[Path, typer.Option()]


def list_host_detectors(detector_count, host_index, host_count):
    owners = (rank_positions(interleave_index(index), host_count)[0] for index in range(detector_count))
    return [index for index, owner in enumerate(owners) if owner == host_index]


def load_frames(directory, sky, detectors, frame_count):
    """Return the reference's paths and the exposures, which are generated only if `directory` lacks them."""
    cache_path = directory / f"{frame_count}-frames.pickle"
    if not cache_path.exists():
        options = {"detectors": detectors, "thread_count": os.cpu_count()}
        reference_paths = sky.write_reference(directory / "reference", **options)
        frames = [
            sky.write_exposure(directory / str(index), index, **options) for index in range(frame_count)
        ]
        cache_path.write_bytes(pickle.dumps((reference_paths, frames)))
    return pickle.loads(cache_path.read_bytes())


async def fetch_batch(gateways, image_id):
    while True:
        try:
            data = await gateways.fetch_body(BATCH_PATH.format(image_id=image_id), {"format": "record"})
            return decode_record(data, Batch)
        except NotFoundError:
            await asyncio.sleep(1)


async def fetch_stage_ages(client, object_key):
    """Return the seconds from readout by "SITE.STAGE", for the sites that answer."""
    statuses = await client.query_sites(lambda site: client.get_object_status(site, object_key))
    return {
        f"{site}.{event.stage}": round(event.age_s, 2)
        for site, status in statuses.items()
        if isinstance(status, ObjectStatus)
        for event in status.events
    }


@app.command("camera")
def run_camera(
    config: ConfigOption,
    directory: Annotated[Path, typer.Option(help="Scratch space for this host's frames.")],
    prefix: Annotated[str, typer.Option(help="Start of each image ID.")],
    start_time: Annotated[float, typer.Option(help="Unix time of the first readout.")],
    host_index: int = 0,
    host_count: int = 1,
    detector_count: int = 189,
    image_count: int = 10,
    frame_count: Annotated[int, typer.Option(help="Distinct exposures, which the images use in turn.")] = 3,
    cadence_s: float = 35.0,
    profile: str = "full",
    seed: int = 0,
):
    """Submit the detectors that placement gives to summit relay --host-index, and check their alerts."""
    cluster = load_config(config)
    sky = SyntheticSky(PROFILES[profile], seed)
    detectors = list_host_detectors(detector_count, host_index, host_count)
    frame_directory = directory / f"{profile}-{seed}-{detector_count}-{host_index}-of-{host_count}"
    reference_paths, frames = load_frames(frame_directory, sky, detectors, frame_count)
    files = [DeclaredFile(f"D{index:03}.fits.fz", True, f"D{index:03}") for index in range(detector_count)]
    reference_id = f"sky-{seed}-{detector_count}"

    async def submit_image(client, index):
        readout_time = start_time + index * cadence_s
        if host_index == 0:
            await asyncio.sleep(readout_time - ANNOUNCEMENT_LEAD_S - time.time())
            await client.announce_field(reference_id=reference_id)
        await asyncio.sleep(readout_time - time.time())
        key = ObjectKey(ObjectKind.IMAGE, f"{prefix}-{index:03}")
        declaration = Declaration(key, Exposure(readout_time), files, reference_id, camera_id=CAMERA_ID)
        paths = frames[index % frame_count].paths
        await client.submit_object(declaration, paths, Milestone.SAVED, timeout_s=math.inf)
        print(
            json.dumps({"image_id": key.object_id, "saved_s": round(time.time() - readout_time, 2)}),
            flush=True,
        )

    async def run_night():
        async with AsyncIngestClient(cluster, directory / "journal") as client:
            declaration = Declaration(
                ObjectKey(ObjectKind.REFERENCE, reference_id),
                Exposure(REFERENCE_TIME),
                files,
                camera_id=CAMERA_ID,
            )
            await client.submit_object(
                declaration, reference_paths, Milestone.DISTRIBUTED, timeout_s=math.inf
            )
            print(json.dumps({"ready_before_start_s": round(start_time - time.time(), 1)}), flush=True)
            await asyncio.gather(*(submit_image(client, index) for index in range(image_count)))
        gateways = GatewayPool(*get_gateway_access(cluster))
        batches = [await fetch_batch(gateways, f"{prefix}-{index:03}") for index in range(image_count)]
        await gateways.close()
        return [
            score_results(batch.results, frames[index % frame_count].truth)
            for index, batch in enumerate(batches)
        ]

    scores = uvloop.run(run_night())
    worst_score = min((min(score.completeness, score.purity) for score in scores), default=1.0)
    print(json.dumps({"worst_completeness_or_purity": round(worst_score, 4)}))
    raise typer.Exit(worst_score < MIN_SCORE)


@app.command("throughput")
def measure_throughput(
    config: ConfigOption,
    directory: Annotated[Path, typer.Option(help="Scratch space for this host's files.")],
    image_id: Annotated[str, typer.Option()],
    start_time: Annotated[float, typer.Option(help="Unix time of the readout.")],
    host_index: int = 0,
    host_count: int = 1,
    files_per_host: int = 64,
):
    """Submit one calibration image of random files, and print the site's rate from readout to saved."""
    files = [DeclaredFile(f"D{index:03}.bin", False) for index in range(files_per_host * host_count)]
    paths = [
        directory / files[index].name for index in list_host_detectors(len(files), host_index, host_count)
    ]
    directory.mkdir(parents=True, exist_ok=True)
    for path in paths:
        if not path.exists():
            path.write_bytes(os.urandom(DETECTOR_FILE_BYTES))
    key = ObjectKey(ObjectKind.IMAGE, image_id)
    declaration = Declaration(key, Exposure(start_time, is_calibration=True), files, camera_id=CAMERA_ID)

    async def submit_image():
        async with AsyncIngestClient(load_config(config), directory / "journal") as client:
            margin_s = start_time - time.time()
            await asyncio.sleep(margin_s)
            await client.submit_object(declaration, paths, Milestone.SAVED)
            return margin_s, time.time() - start_time

    margin_s, saved_s = uvloop.run(submit_image())
    rate_gbps = len(files) * DETECTOR_FILE_BYTES * 8e-9 / saved_s
    figures = {"ready_before_start_s": margin_s, "saved_s": saved_s, "rate_gbps": rate_gbps}
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


@app.command("trace")
def print_trace(config: ConfigOption, prefix: Annotated[str, typer.Option()]):
    """Print the seconds from readout to each stage, for every image whose ID starts with --prefix."""
    cluster = load_config(config)
    columns = [f"{site}.last_file" for site in cluster.sites] + ["summit.saved"]
    columns += [f"{site}.{stage}" for stage in ("processed", "committed") for site in ("base", "main")]

    async def print_rows():
        async with AsyncOperatorClient(cluster) as client:
            for summary in reversed(
                await client.list_objects("summit", ObjectKind.IMAGE, None, None, 10_000)
            ):
                key = summary.object_key
                if key.object_id.startswith(prefix):
                    ages = await fetch_stage_ages(client, key)
                    publisher = summary.batch.processing_site if summary.batch else "-"
                    print(key.object_id, *(ages.get(column, "-") for column in columns), publisher)

    print("image", *columns, "publisher")
    uvloop.run(print_rows())


if __name__ == "__main__":
    app()
