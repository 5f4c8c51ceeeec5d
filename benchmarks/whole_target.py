"""The load of scenario `target` on a deployed cluster. The hosts' clocks must be synchronized.

1. `configure` writes a deployment with the scenario beside it. Run `polaris init` there, and start the nodes.
2. Run `mosaic` for each --host-index, `arrays` for each --process-index, and `subscribe` on each subscriber
   host. All get the same --start-time, except with --prepare, which only generates and adds the references.
   Where the disks are too small for the run, also run `deduplicate` on each relay's host.
3. Inject faults by any means. Each command prints JSON lines as it goes, which whole_target_report.py reads.
4. Run `batches` for each --process-index, and `polaris verify`.
"""

import asyncio
import contextlib
import filecmp
import math
import os
import pickle
import time
from pathlib import Path
from typing import Annotated
from uuid import uuid4

import msgspec
import typer
import uvloop
from blake3 import blake3
from msgspec.structs import replace
from multi_host import ANNOUNCEMENT_LEAD_S, REFERENCE_TIME, fetch_batch, fetch_stage_ages, list_host_detectors
from whole_night import print_record
from whole_target_tally import (
    SCENARIO_FILE_NAME,
    TallyLoad,
    compute_expected_checksums,
    list_image_ids,
    load_run_scenario,
)

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import get_gateway_access
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.config.file import load_config, write_config
from polaris_relay.deployment.layout import HostLayout, create_config, select_listen_host
from polaris_relay.gateway_api.stream import BATCH_PATH
from polaris_relay.model.api import Declaration, DeclaredFile, Milestone, SiteStatus
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.testbed.scenario.definition import load_scenario
from polaris_relay.testbed.scenario.frames import generate_frames, resize_profile, write_sidecar
from polaris_relay.testbed.scenario.runner import apply_settings
from polaris_relay.testbed.scenario.scaling import reduce_load
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from polaris_relay.testbed.sky.generator import get_detector_name
from polaris_relay.testbed.sky.scoring import score_results
from polaris_relay.testbed.subscriber_load.mix import create_standard_mix
from polaris_relay.testbed.subscriber_load.oracle import BatchOracle

MOSAIC_REFERENCE_ID = "mosaic"
TRACE_DELAY_S = 15.0
TRACE_STRIDE = 32
"""One in this many images of an array is traced."""
RECORD_INTERVAL_S = 5.0
FETCH_TASK_COUNT = 4
DEDUPLICATION_AGE_S = 25.0

app = typer.Typer(add_completion=False, help=__doc__)
DirectoryArgument = Annotated[Path, typer.Argument(help="The deployment.")]
ScratchOption = Annotated[Path, typer.Option(help="Directory for this host's frames and journals.")]
StartOption = Annotated[float, typer.Option(help="Unix time at which the scenario starts.")]
PrepareOption = Annotated[bool, typer.Option("--prepare", help="Submit the references and no image.")]
HostsOption = Annotated[list[str], typer.Option(metavar="SITE=HOST[,HOST...]")]


def parse_hosts(assignments):
    return {site: hosts.split(",") for site, _, hosts in (item.partition("=") for item in assignments)}


@app.command("configure")
def write_deployment(
    directory: DirectoryArgument,
    host: HostsOption,
    gateway_host: HostsOption,
    data_root: Annotated[str, typer.Option()],
    duration_s: float = 1200.0,
    burst_s: Annotated[float, typer.Option(help="Start of the burst.")] = 600.0,
    fraction: Annotated[float, typer.Option(help="Share of the instruments and of the detectors.")] = 1.0,
    subscriber_count: int = 50_000,
    mosaic_side_pixels: Annotated[int, typer.Option(help="205 detectors of the default have 6 GB.")] = 3840,
    worker_count: Annotated[int | None, typer.Option(help="Of each relay and gateway.")] = None,
    egress_mbps: Annotated[float | None, typer.Option(help="Of each gateway.")] = None,
):
    """Write polaris.toml, with a relay on each --host and a gateway on each --gateway-host."""

    def stretch_table(table):
        interval_s, burst = table.cadence_s / table.instrument_count, table.burst
        exposure_count = math.ceil((duration_s - table.start_s) / interval_s)
        if burst and burst_s < duration_s:
            exposure_count += round(burst.exposure_count * (1 - burst.cadence_s / interval_s))
        burst = burst and replace(burst, start_index=round(burst_s / interval_s))
        return replace(table, exposure_count=exposure_count, burst=burst)

    scenario = reduce_load(load_scenario("target"), fraction)
    frames = tuple(replace(frame, side_pixels=mosaic_side_pixels) for frame in scenario.camera.frames)
    scenario = replace(
        scenario,
        camera=stretch_table(replace(scenario.camera, frames=frames)),
        arrays=tuple(map(stretch_table, scenario.arrays)),
        load=replace(scenario.load, subscriber_count=subscriber_count),
    )
    gateway_hosts = parse_hosts(gateway_host)
    layout = HostLayout(parse_hosts(host), gateways_per_site=len(gateway_hosts["main"]), data_root=data_root)
    config = apply_settings(scenario, create_config(layout))
    for name, node in config.nodes.items():
        if node.role is NodeRole.GATEWAY:
            address = gateway_hosts[node.site].pop(0)
            node = replace(
                node, host=address, listen_host=select_listen_host(address), egress_mbps=egress_mbps
            )
        if node.role is not NodeRole.LEDGER:
            config.nodes[name] = replace(node, worker_count=worker_count)
    directory.mkdir(parents=True)
    write_config(config, directory / "polaris.toml")
    (directory / SCENARIO_FILE_NAME).write_bytes(msgspec.json.encode(scenario))


def load_cached(path, generate):
    if not path.exists():
        path.write_bytes(pickle.dumps(generate()))
    return pickle.loads(path.read_bytes())


async def record_trace(operator, image_id):
    await asyncio.sleep(TRACE_DELAY_S)
    ages = await fetch_stage_ages(operator, ObjectKey(ObjectKind.IMAGE, image_id))
    print_record("trace", image_id=image_id, ages_s=ages)


async def record_scores(cluster, exposures_by_image_id):
    gateways = GatewayPool(*get_gateway_access(cluster))
    for image_id, exposure in exposures_by_image_id.items():
        score = score_results((await fetch_batch(gateways, image_id)).results, exposure.truth)
        print_record("score", image_id=image_id, **vars(score))
    await gateways.close()


async def wait_for_readout(readout_time):
    if (delay_s := readout_time - time.time()) > 0:
        await asyncio.sleep(delay_s)


@app.command("mosaic")
def run_mosaic(
    directory: DirectoryArgument,
    scratch: ScratchOption,
    start_time: StartOption = 0.0,
    prepare: PrepareOption = False,
    host_index: int = 0,
    host_count: int = 1,
):
    """Submit the detectors that placement gives to summit relay --host-index, with their sidecars."""
    cluster, table = load_config(directory / "polaris.toml"), load_run_scenario(directory).camera
    profile_name = "full" if table.frames[0].side_pixels > 1000 else "standin"
    sky = SyntheticSky(resize_profile(PROFILES[profile_name], table, table.frames[0]), table.seed)
    options = {
        "detectors": list_host_detectors(table.detector_count, host_index, host_count),
        "thread_count": os.cpu_count(),
    }
    scratch = scratch / f"mosaic-{host_index}-of-{host_count}"

    def generate_exposure(index, frame):
        counts = {"alert_count": frame.alert_count, "crowded_detector_count": frame.crowded_detector_count}
        exposure = sky.write_exposure(scratch / str(index), index, **counts, **options)
        exposure.paths.extend([write_sidecar(path, exposure) for path in exposure.paths])
        return exposure

    reference_paths, exposures = load_cached(
        scratch / "frames.pickle",
        lambda: (
            sky.write_reference(scratch / "reference", **options),
            [generate_exposure(index, frame) for index, frame in enumerate(table.frames)],
        ),
    )
    detectors = list(map(get_detector_name, range(table.detector_count)))
    files = [DeclaredFile(f"{detector}.fits.fz", True, detector) for detector in detectors]
    sidecars = [DeclaredFile(f"{detector}.json", False) for detector in detectors]
    image_ids = list_image_ids(table)

    async def submit_image(client, operator, index):
        readout_time = start_time + table.compute_readout_s(index)
        if host_index == 0:
            await wait_for_readout(readout_time - ANNOUNCEMENT_LEAD_S)
            with contextlib.suppress(RetryableError):
                await client.announce_field(instrument=table.name, reference_id=MOSAIC_REFERENCE_ID)
        await wait_for_readout(readout_time)
        key, exposure = ObjectKey(ObjectKind.IMAGE, image_ids[index]), exposures[index % len(exposures)]
        declaration = Declaration(
            key,
            Exposure(readout_time, instrument=table.name),
            files + sidecars,
            MOSAIC_REFERENCE_ID,
            camera_id=table.name,
        )
        await client.submit_object(declaration, exposure.paths, Milestone.SAVED, timeout_s=math.inf)
        print_record("saved", image_id=key.object_id, readout_time=readout_time)
        if host_index == 0:
            await record_trace(operator, key.object_id)

    async def run_camera():
        async with (
            AsyncIngestClient(cluster, scratch / f"journal-{start_time}") as client,
            AsyncOperatorClient(cluster) as operator,
        ):
            if prepare:
                key = ObjectKey(ObjectKind.REFERENCE, MOSAIC_REFERENCE_ID)
                exposure = Exposure(REFERENCE_TIME, instrument=table.name)
                declaration = Declaration(key, exposure, files, camera_id=table.name)
                await client.submit_object(
                    declaration, reference_paths, Milestone.DISTRIBUTED, False, math.inf
                )
                return
            await client.open_connections()
            await asyncio.gather(*(submit_image(client, operator, index) for index in range(len(image_ids))))
        await record_scores(cluster, dict(zip(image_ids, exposures, strict=False)))

    uvloop.run(run_camera())


@app.command("arrays")
def run_arrays(
    directory: DirectoryArgument,
    scratch: ScratchOption,
    start_time: StartOption = 0.0,
    prepare: PrepareOption = False,
    process_index: int = 0,
    process_count: int = 1,
):
    """Submit the images of every --process-count-th instrument, whether or not earlier ones are saved."""
    cluster, scenario = load_config(directory / "polaris.toml"), load_run_scenario(directory)
    # A small stand-in for the mosaic takes field 0, so that the arrays get other fields.
    stand_in = replace(scenario.camera, detector_count=1, frames=(scenario.arrays[0].frames[0],))
    references, frames_by_camera = load_cached(
        scratch / "arrays.pickle",
        lambda: uvloop.run(generate_frames(replace(scenario, camera=stand_in), scratch / "arrays")),
    )
    raise_open_file_limit()

    async def submit_image(client, operator, table, index, image_id, paths):
        readout_time = start_time + table.compute_readout_s(index)
        await client.ingest_image(
            paths,
            image_id,
            readout_time=readout_time,
            instrument=table.get_instrument_name(index % table.instrument_count),
            wait=Milestone.SAVED,
            timeout_s=math.inf,
        )
        print_record("saved", image_id=image_id, readout_time=readout_time)
        if index // process_count % TRACE_STRIDE == 0:
            await record_trace(operator, image_id)

    async def run_array(client, operator, table, frames):
        image_ids = list_image_ids(table)
        async with asyncio.TaskGroup() as submissions:
            for index, image_id in enumerate(image_ids):
                if index % table.instrument_count % process_count == process_index:
                    await wait_for_readout(start_time + table.compute_readout_s(index))
                    paths = frames[index % len(frames)].exposure.paths
                    submissions.create_task(submit_image(client, operator, table, index, image_id, paths))
        if process_index == 0:
            exposures = (frame.exposure for frame in frames)
            await record_scores(cluster, dict(zip(image_ids, exposures, strict=False)))

    async def run_cameras():
        async with (
            AsyncIngestClient(cluster, scratch / f"journal-{start_time}-{process_index}") as client,
            AsyncOperatorClient(cluster) as operator,
        ):
            if prepare:
                for index, paths in enumerate(references[1:], 1):
                    await client.add_reference(paths, f"reference-{index}", timeout_s=math.inf)
                return
            await client.open_connections()
            print_record("start", start_time=start_time)
            arrays = zip(scenario.arrays, frames_by_camera[1:], strict=True)
            await asyncio.gather(*(run_array(client, operator, table, frames) for table, frames in arrays))

    uvloop.run(run_cameras())


@app.command("deduplicate")
def deduplicate_files(data_root: Path):
    """Replace each stored file of the mosaic with a hard link to an equal one, until interrupted."""
    originals = {}
    while True:
        for path in data_root.glob("*/images/*/mosaic-*/*.fz"):
            with contextlib.suppress(FileNotFoundError):  # The relay has evicted the file.
                status = path.stat()
                if status.st_nlink == 1 and time.time() - status.st_mtime > DEDUPLICATION_AGE_S:
                    original = originals.setdefault((path.name, status.st_size), data_root / uuid4().hex)
                    if not original.exists():
                        original.hardlink_to(path)
                    elif filecmp.cmp(original, path, shallow=False):
                        (link := data_root / "link").hardlink_to(original)
                        link.replace(path)
        time.sleep(RECORD_INTERVAL_S)


@app.command("statuses")
def record_statuses(directory: DirectoryArgument):
    """Print each site's counts, until interrupted."""

    async def poll_sites():
        async with AsyncOperatorClient(load_config(directory / "polaris.toml")) as operator:
            while True:
                for status in (await operator.query_sites(operator.get_site_status)).values():
                    if isinstance(status, SiteStatus):
                        names = "site", "image_count", "held_count", "batch_count", "publishing_site"
                        print_record("status", **{name: getattr(status, name) for name in names})
                await asyncio.sleep(RECORD_INTERVAL_S)

    uvloop.run(poll_sites())


@app.command("subscribe")
def run_subscribers(
    directory: DirectoryArgument,
    host_index: int = 0,
    host_count: int = 1,
    process_count: int = 8,
    timeout_s: Annotated[float, typer.Option(help="Counted from the connection.")] = 3600.0,
):
    """Run this host's share of the standard mix, until each subscriber has every batch."""
    scenario = load_run_scenario(directory)
    filters = create_standard_mix(scenario.load.subscriber_count)[host_index::host_count]
    access = get_gateway_access(load_config(directory / "polaris.toml"))

    async def record_deliveries():
        async with TallyLoad(access, filters, scenario, process_count) as load:
            print_record("connected", subscriber_count=len(filters))
            deadline = time.monotonic() + timeout_s
            missing_count = sum(table.exposure_count for table in scenario.cameras)
            while missing_count > 0 and time.monotonic() < deadline:
                await asyncio.sleep(RECORD_INTERVAL_S)
                rows = await load.take_complete_images()
                missing_count -= len(rows)
                print_record("deliveries", rows=rows, handshake_count=await load.count_handshakes())
            print_record("tallies", **await load.collect_tallies())

    uvloop.run(record_deliveries())


@app.command("batches")
def check_batches(directory: DirectoryArgument, process_index: int = 0, process_count: int = 1):
    """Describe every --process-count-th batch, and print what those add to each filter's checksum."""
    scenario = load_run_scenario(directory)
    urls, token, ca_path = get_gateway_access(load_config(directory / "polaris.toml"))
    filters = list(dict.fromkeys(create_standard_mix(scenario.load.subscriber_count)))
    images = [(table, image_id) for table in scenario.cameras for image_id in list_image_ids(table)]
    unchecked_images, checksums, rows = iter(images[process_index::process_count]), [0] * len(filters), []

    async def check_images(gateways):
        for table, image_id in unchecked_images:
            path = BATCH_PATH.format(image_id=image_id)
            oracle = BatchOracle(await gateways.fetch_body(path, {"format": "record"}))
            for index, term in enumerate(compute_expected_checksums(oracle, filters)):
                checksums[index] += term
            results = oracle.batch.results
            is_complete = [(result.detector, result.status) for result in results] == [
                (get_detector_name(index), DetectorStatus.OK) for index in range(table.detector_count)
            ]
            digest = blake3(b"".join(result.detections for result in results)).hexdigest(6)
            rows.append((image_id, oracle.batch.alert_count, is_complete, digest))

    async def check_share():
        gateways = GatewayPool([*urls[process_index % len(urls) :], *urls], token, ca_path)
        await asyncio.gather(*(check_images(gateways) for _ in range(FETCH_TASK_COUNT)))
        await gateways.close()

    uvloop.run(check_share())
    print_record("batches", rows=rows, checksums=checksums)


if __name__ == "__main__":
    app()
