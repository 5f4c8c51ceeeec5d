"""Measures the CPU cost, latency, memory, completeness and purity of the pipeline on the synthetic sky.

Each exposure is a new field with its own reference. Exits with status 1 if a detector fails, a cutout is
wrong, or completeness or purity above signal-to-noise 8 is below 99%. Reads /proc, so it needs Linux.
"""

import argparse
import asyncio
import io
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from astropy.io import fits
from blake3 import blake3

from polaris_relay.model.batch import DETECTION_FIELDS, DetectorResult, DetectorStatus
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import BUILTIN_PIPELINE_ID, DetectorTask, Exposure
from polaris_relay.pipeline.cutout_format import CUTOUT_SIDE_PIXELS
from polaris_relay.pipeline.cutout_types import MAX_CUTOUTS_PER_CALL, CutoutPosition
from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from polaris_relay.testbed.sky.scoring import score_results

CACHE_BYTES_PER_FILE = 140_000_000
"""Twice a full-size reference, because the workers do not take equal numbers."""

Inputs = tuple[DetectorTask, Path, Path]


def list_descendants(process_id: int) -> list[int]:
    parents = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            state, parent = path.read_text().rpartition(")")[2].split()[:2]
        except OSError:
            continue
        if state != "Z":  # The worker that checked the pipelines has exited, and has no memory to read.
            parents[int(path.parent.name)] = int(parent)
    return [child for child, parent in parents.items() if process_id in (parent, parents.get(parent))]


def read_cpu_s(process_ids: list[int]) -> float:
    rows = [
        Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split() for process_id in process_ids
    ]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def read_memory_mib(process_ids: list[int]) -> float:
    """Return the proportional set size, which counts a shared page once."""
    texts = [Path(f"/proc/{process_id}/smaps_rollup").read_text() for process_id in process_ids]
    return sum(int(text.partition("Pss:")[2].split()[0]) for text in texts) / 1024


def create_inputs(science: Path, reference: Path) -> Inputs:
    def create_key(kind: ObjectKind, path: Path) -> FileKey:
        data = path.read_bytes()
        return FileKey(ObjectKey(kind, "benchmark"), path.name, len(data), blake3(data).digest())

    keys = create_key(ObjectKind.IMAGE, science), create_key(ObjectKind.REFERENCE, reference)
    return (
        DetectorTask(*keys, science.name.split(".")[0], BUILTIN_PIPELINE_ID, Exposure(0)),
        science,
        reference,
    )


async def fetch_cutouts(pool: WorkerPool, inputs: Inputs, result: DetectorResult) -> list[bytes]:
    """Compute the cutouts of every alert of `result`, and return the science cutouts."""
    detections = np.frombuffer(result.detections, DETECTION_FIELDS)
    positions = [CutoutPosition(0, x, y) for x, y in detections[["x", "y"]].tolist()]
    science_cutouts = []
    for start in range(0, len(positions), MAX_CUTOUTS_PER_CALL):
        cutouts = await pool.compute_cutouts(*inputs, positions[start : start + MAX_CUTOUTS_PER_CALL], (0, 0))
        science_cutouts += [cutout.science for cutout in cutouts]
    return science_cutouts


def verify_cutouts(science: Path, result: DetectorResult, cutouts: list[bytes]) -> bool:
    """Compare the central pixel of each cutout with the file as astropy decodes it."""
    detections, center = np.frombuffer(result.detections, DETECTION_FIELDS), CUTOUT_SIDE_PIXELS // 2
    expected = fits.getdata(science)[
        np.rint(detections["y"]).astype(int), np.rint(detections["x"]).astype(int)
    ]
    actual = [fits.getdata(io.BytesIO(cutout))[center, center] for cutout in cutouts]
    return np.array_equal(actual, expected.astype(np.float32))


async def measure_exposure(
    pool: WorkerPool, arguments: argparse.Namespace, directory: Path, index: int
) -> bool:
    sky = SyntheticSky(PROFILES[arguments.profile], arguments.seed)
    detectors = range(arguments.detectors or sky.profile.detector_count)
    options = {"field_index": index, "detectors": detectors, "thread_count": arguments.workers}
    references = await asyncio.to_thread(sky.write_reference, directory / "reference", **options)
    exposure = await asyncio.to_thread(
        sky.write_exposure,
        directory / "science",
        index,
        alert_count=arguments.alerts,
        crowded_detector_count=arguments.crowded,
        **options,
    )
    all_inputs = list(map(create_inputs, exposure.paths, references))
    process_ids, image_share = list_descendants(os.getpid()), len(detectors) / sky.profile.detector_count

    if arguments.announce:
        start_cpu_s, prepared_count = read_cpu_s(process_ids), pool.counters["prepared_references"]
        for task, _, reference_path in all_inputs:
            pool.prepare_reference(task.reference, reference_path, None)
        async with asyncio.timeout(120):
            while pool.counters["prepared_references"] < prepared_count + len(all_inputs):
                await asyncio.sleep(0.01)
        print(f"before exposure {index}: {(read_cpu_s(process_ids) - start_cpu_s) / image_share:.2f} core-s")

    start_cpu_s, start_time = read_cpu_s(process_ids), time.perf_counter()
    results = await asyncio.gather(*(pool.run_task(*inputs, (0, 0)) for inputs in all_inputs))
    wall_s, cpu_s = time.perf_counter() - start_time, read_cpu_s(process_ids) - start_cpu_s
    score = score_results(results, exposure.truth)
    is_correct = min(score.completeness, score.purity) >= 0.99
    is_correct &= all(result.status is DetectorStatus.OK for result in results)
    latencies_s = []
    for inputs, expected in zip(all_inputs[:5], results, strict=False):
        start_time = time.perf_counter()
        is_correct &= await pool.run_task(*inputs, (0, 0)) == expected
        latencies_s.append(time.perf_counter() - start_time)
    print(
        f"exposure {index}: {cpu_s / image_share:.2f} core-s per image, "
        f"{wall_s:.2f} s for {len(detectors)} files, "
        f"{1000 * statistics.median(latencies_s):.1f} ms for one, {read_memory_mib(process_ids):.0f} MiB, "
        f"{sum(result.alert_count for result in results)} alerts, "
        f"completeness {score.completeness:.2%}, purity {score.purity:.2%}"
    )
    if arguments.cutouts:
        start_cpu_s = read_cpu_s(process_ids)
        cutouts = await asyncio.gather(
            *(fetch_cutouts(pool, *pair) for pair in zip(all_inputs, results, strict=True))
        )
        print(f"  all cutouts: {(read_cpu_s(process_ids) - start_cpu_s) / image_share:.2f} core-s per image")
        is_correct &= all(map(verify_cutouts, exposure.paths, results, cutouts))
    return is_correct


async def run_benchmark(arguments: argparse.Namespace) -> bool:
    file_count = arguments.detectors or PROFILES[arguments.profile].detector_count
    cache_bytes = CACHE_BYTES_PER_FILE * file_count * arguments.announce
    pool, start_time = (
        WorkerPool(arguments.workers, {}, reference_cache_bytes=cache_bytes),
        time.perf_counter(),
    )
    await pool.start()
    try:
        async with asyncio.timeout(90):
            while not pool.is_ready:
                await asyncio.sleep(0.01)
        print(f"ready in {time.perf_counter() - start_time:.2f} s, load average {os.getloadavg()[0]:.0f}")
        with tempfile.TemporaryDirectory() as directory:
            indexes = range(arguments.exposures)
            return all([await measure_exposure(pool, arguments, Path(directory), index) for index in indexes])
    finally:
        await pool.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="standin")
    parser.add_argument(
        "--detectors", type=int, help="process this many files and scale the cost to an image"
    )
    parser.add_argument("--exposures", type=int, default=3)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--alerts", type=int, help="changes per image")
    parser.add_argument("--crowded", type=int, help="put the changes on this many detectors")
    parser.add_argument("--cutouts", action="store_true", help="also compute the cutouts of every alert")
    parser.add_argument("--announce", action="store_true", help="prepare the references before each exposure")
    parser.add_argument("--seed", type=int, default=2027)
    sys.exit(0 if uvloop.run(run_benchmark(parser.parse_args())) else 1)


if __name__ == "__main__":
    main()
