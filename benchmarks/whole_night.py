"""A night of stand-in images on a deployed cluster. The hosts' clocks must be synchronized.

Run `resources` on each node's host, `python -m polaris_relay.testbed.subscriber_load` on the subscriber hosts
and `camera` on one host, and inject faults by any means. Each prints JSON lines, which
whole_night_report.py reads.
"""

import asyncio
import contextlib
import json
import math
import os
import re
import time
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import msgspec
import typer
import uvloop
from multi_host import ConfigOption, fetch_batch, fetch_stage_ages

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import get_gateway_access
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.config.file import load_config
from polaris_relay.model.api import Milestone, SiteStatus
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from polaris_relay.testbed.sky.scoring import score_results

FIELD_OPTIONS = {
    "normal": {},
    "crowded": {"alert_count": 40_000},
    "empty": {"alert_count": 0},
    "concentrated": {"alert_count": 4000, "crowded_detector_count": 10},
}
FIELD_CYCLE = ["normal"] * 20 + ["crowded"] * 3 + ["normal"] * 19 + ["empty"] * 6 + ["concentrated"] * 2
FRAMES_PER_FIELD = 3
TRACE_DELAY_S = 20.0
"""A ledger loses its stage times when it restarts, so they are read this long after each image is saved."""
STATUS_INTERVAL_S = 2.0
DRAIN_TIMEOUT_S = 300.0
PROC_DIRECTORY = Path("/proc")

app = typer.Typer(add_completion=False, help=__doc__)


def print_record(kind, **values):
    print(json.dumps({"kind": kind, "time": round(time.time(), 3), **values}), flush=True)


async def record_statuses(operator, image_count):
    """Return when every site holds `image_count` images and batches."""
    while True:
        replies = await operator.query_sites(operator.get_site_status)
        statuses = [status for status in replies.values() if isinstance(status, SiteStatus)]
        for status in statuses:
            print_record("status", time=status.wall_time, site=status.site, held_count=status.held_count)
        if len(statuses) == len(replies) and all(
            min(status.held_count, status.batch_count) >= image_count for status in statuses
        ):
            return
        await asyncio.sleep(STATUS_INTERVAL_S)


async def submit_image(client, operator, image_id, field, frame, readout_time):
    await asyncio.sleep(readout_time - time.time())
    await client.ingest_image(
        frame.paths, image_id, readout_time=readout_time, wait=Milestone.SAVED, timeout_s=math.inf
    )
    print_record("saved", image_id=image_id, field=field, readout_time=readout_time)
    await asyncio.sleep(TRACE_DELAY_S)
    ages = await fetch_stage_ages(operator, ObjectKey(ObjectKind.IMAGE, image_id))
    print_record("trace", image_id=image_id, ages_s=ages)


async def record_batches(cluster, operator, frames_by_image_id):
    gateways = GatewayPool(*get_gateway_access(cluster))
    summaries = await operator.list_objects("base", ObjectKind.IMAGE)
    publishers = {item.object_key.object_id: item.batch.processing_site for item in summaries if item.batch}
    scores = {}
    for image_id, frame in frames_by_image_id.items():
        results = (await fetch_batch(gateways, image_id)).results
        key = frame.paths[0], tuple((result.detector, result.detections) for result in results)
        if key not in scores:
            scores[key] = await asyncio.to_thread(score_results, results, frame.truth)
        detectors = [result.detector for result in results if result.status is DetectorStatus.OK]
        print_record(
            "batch",
            image_id=image_id,
            alert_count=sum(result.alert_count for result in results),
            processing_site=publishers.get(image_id),
            has_each_detector_once=len(detectors) == len(results) and detectors == sorted(frame.truth),
            **vars(scores[key]),
        )
    await gateways.close()


async def record_verification(operator, site):
    print_record("verification", **msgspec.to_builtins(await operator.verify_site(site)))


@app.command("camera")
def run_camera(
    config: ConfigOption,
    directory: Annotated[Path, typer.Option(help="Scratch space for the frames.")],
    start_time: Annotated[float, typer.Option(help="Unix time of the first readout.")],
    image_count: int = 1000,
    cadence_s: float = 1.25,
    seed: int = 0,
):
    """Submit the images to an empty cluster, then score every batch and have every site verify its copies."""
    cluster = load_config(config)
    sky = SyntheticSky(PROFILES["standin"], seed)
    reference_paths = sky.write_reference(directory / "reference", thread_count=os.cpu_count())
    frames = {field: [] for field in FIELD_OPTIONS}
    for index, field in enumerate(list(FIELD_OPTIONS) * FRAMES_PER_FIELD):
        options = FIELD_OPTIONS[field] | {"thread_count": os.cpu_count()}
        frames[field].append(sky.write_exposure(directory / str(index), index, **options))
    images = []
    for index in range(image_count):
        field = FIELD_CYCLE[index % len(FIELD_CYCLE)]
        frame = frames[field][index % FRAMES_PER_FIELD]
        images.append((f"night-{index:04}", field, frame, start_time + index * cadence_s))

    async def run_night():
        async with (
            AsyncIngestClient(cluster, directory / "journal") as client,
            AsyncOperatorClient(cluster) as operator,
        ):
            await client.add_reference(reference_paths, f"sky-{seed}", timeout_s=math.inf)
            await client.open_connections()
            if (lateness_s := time.time() - start_time) > 0:
                raise typer.BadParameter(f"the camera was ready {lateness_s:.1f} s after --start-time")
            print_record("night", start_time=start_time, image_count=image_count, cadence_s=cadence_s)
            status_task = asyncio.create_task(record_statuses(operator, image_count))
            await asyncio.gather(*(submit_image(client, operator, *image) for image in images))
            with contextlib.suppress(TimeoutError):  # The verification then reports the missing copies.
                await asyncio.wait_for(status_task, DRAIN_TIMEOUT_S)
            await asyncio.gather(
                record_batches(cluster, operator, {image_id: frame for image_id, _, frame, _ in images}),
                *(record_verification(operator, site) for site in cluster.sites),
            )

    uvloop.run(run_night())


def group_processes_by_parent():
    children_by_parent = defaultdict(list)
    for directory in PROC_DIRECTORY.glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            state, parent_pid = (directory / "stat").read_text().rpartition(")")[2].split()[:2]
            if state != "Z":  # A zombie has no memory map to read.
                children_by_parent[parent_pid].append(directory)
    return children_by_parent


def list_process_tree(process_directory, children_by_parent):
    """Return the /proc directory of a process, followed by those of its descendants."""
    directories = [process_directory]
    for child_directory in children_by_parent.get(process_directory.name, []):
        directories += list_process_tree(child_directory, children_by_parent)
    return directories


def measure_pss_mib(process_directory):
    """Return the proportional set size, which divides each shared page among the processes that map it."""
    match = re.search(r"^Pss: +(\d+) kB", (process_directory / "smaps_rollup").read_text(), re.MULTILINE)
    return round(int(match[1]) / 1024, 1)


def measure_cpu_s(process_directory):
    """Return the user and system time of all threads of a process."""
    fields = (process_directory / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def record_node_resources(process_directory, children_by_parent, config_path):
    match (process_directory / "cmdline").read_text(errors="replace").split("\0"):
        case [*_, "node", node_name, "--config", node_config, ""]:
            if config_path is None or config_path.samefile(process_directory / "cwd" / node_config):
                directories = list_process_tree(process_directory, children_by_parent)
                print_record(
                    "resources",
                    node=node_name,
                    pid=int(process_directory.name),
                    core_count=os.cpu_count(),
                    cpu_s=list(map(measure_cpu_s, directories)),
                    pss_mib=list(map(measure_pss_mib, directories)),
                    descriptor_counts=[len(os.listdir(directory / "fd")) for directory in directories],
                )


@app.command("resources")
def record_resources(
    config: Annotated[Path | None, typer.Option(help="Sample only the nodes that use this file.")] = None,
    interval_s: float = 5.0,
):
    """Sample the CPU time, memory and descriptors of each `polaris node` process, until interrupted."""
    while True:
        children_by_parent = group_processes_by_parent()
        for process_directory in PROC_DIRECTORY.glob("[0-9]*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                record_node_resources(process_directory, children_by_parent, config)
        time.sleep(interval_s)


if __name__ == "__main__":
    app()
