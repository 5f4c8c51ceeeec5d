"""Times alert searches at a real gateway through HTTP, Python and the command line, and checks each result.

A batch has 10,000 alerts in a field of 3.5 degrees. A fifth of the images are of one deep field, and the
others revisit 1,000 fields. The gateway's own code builds the index, and the newest 7 batches are outside it.
The expected counts come from astropy's separations. 100 million alerts need 12 GB. Examples:

    python benchmarks/search.py --images 100
    python benchmarks/search.py --images 10000 --directory /var/tmp
"""

import argparse
import asyncio
import contextlib
import io
import ssl
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import aiohttp
import numpy as np
import pyarrow.parquet as pq
from astropy.coordinates import angular_separation
from astropy.table import Table
from msgspec.structs import replace

from polaris_relay.client import read_watchlist
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.gateway_api.alert_search import MAX_LIMIT
from polaris_relay.model.alert_values import concatenate_detections
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.search.index import DIRECTORY_NAME, MIN_BATCHES_PER_FILE, AlertIndex
from polaris_relay.security.tokens import issue_token
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness

START_TIME = 1_760_000_000
FIELD_SIDE_DEGREES = 3.5
_rng = np.random.default_rng(0)
FIELDS = np.column_stack((_rng.uniform(5, 355, 1000), np.degrees(np.arcsin(_rng.uniform(-0.9, 0.3, 1000)))))
"""The first is the deep field."""
CONES = {
    "cone of 10 arcsec, deep field": (*FIELDS[0], 10 / 3600),
    "cone of 0.1 deg, deep field": (*FIELDS[0], 0.1),
    "cone of 2 arcmin": (*FIELDS[1], 2 / 60),
    "cone of 1 deg": (*FIELDS[2], 1.0),
}
WATCHLIST_RADIUS_DEGREES = 30 / 3600
WATCHLIST = FIELDS[1:101]
RARE_FILTER = "snr > 59.9 AND reliability > 0.99 AND band = 'r'"


def create_batch(index: int) -> tuple[CommittedBatch, Counter[str]]:
    """Return the batch, and how many of its alerts each search finds."""
    batch, rng = create_random_batch(f"image-{index}", 10_000, index), np.random.default_rng([1, index])
    detections, center = (
        concatenate_detections(batch).copy(),
        FIELDS[0 if index % 5 == 0 else index * 4 // 5 % 999 + 1],
    )
    detections["ra"], detections["dec"] = (
        center + FIELD_SIDE_DEGREES * rng.uniform(-0.5, 0.5, (10_000, 2))
    ).T
    parts = np.split(detections, np.cumsum([result.alert_count for result in batch.results])[:-1])
    results = tuple(
        replace(r, detections=part.tobytes()) for r, part in zip(batch.results, parts, strict=True)
    )

    def match_cone(ra: float, dec: float, radius: float) -> np.ndarray:
        if abs(dec - center[1]) > FIELD_SIDE_DEGREES or abs(ra - center[0]) > 2 * FIELD_SIDE_DEGREES:
            return np.zeros(len(detections), bool)
        angles = map(np.radians, (detections["ra"], detections["dec"], ra, dec))
        return np.degrees(angular_separation(*angles)) <= radius

    counts = Counter({name: int(match_cone(*cone).sum()) for name, cone in CONES.items()})
    counts["watch list"] = int(
        np.any([match_cone(*row, WATCHLIST_RADIUS_DEGREES) for row in WATCHLIST], 0).sum()
    )
    reliability = np.frombuffer(b"".join(result.columns[2].data for result in results), "<f4")
    counts["filter on all alerts"] = int(((detections["snr"] > 59.9) & (reliability > 0.99)).sum())
    sequence = SequenceNumber(1, index)
    return create_committed_batch(replace(batch, results=results), sequence, START_TIME + 35 * index), counts


def write_part(directory: Path, indexes: list[int]) -> tuple[Counter[str], float]:
    """Return the expected counts, and the CPU time of indexing."""
    totals: Counter[str] = Counter()
    with contextlib.closing(FileBatchStore(part_directory := directory / f"part-{indexes[0]}")) as store:
        for batch, counts in map(create_batch, indexes):
            store.put_batch(batch)
            totals.update(counts)
        store.commit()
    index, start_s = AlertIndex(part_directory), time.process_time()
    while index.update_files(store.durable):
        pass
    for path in [*part_directory.glob("batches/*/*"), *part_directory.glob(f"{DIRECTORY_NAME}/*.parquet")]:
        (target := directory / path.relative_to(part_directory)).parent.mkdir(parents=True, exist_ok=True)
        path.rename(target)
    return totals, time.process_time() - start_s


def write_history(directory: Path, image_count: int, process_count: int) -> Counter[str]:
    parts = [part.tolist() for part in np.array_split(np.arange(image_count), process_count)]
    with ProcessPoolExecutor(process_count) as executor:
        counts, cpu_times = zip(*executor.map(partial(write_part, directory), parts), strict=True)
    with contextlib.closing(FileBatchStore(directory)) as store:
        index, start_s = AlertIndex(directory), time.process_time()
        index.load_files()
        while index.update_files(store.durable):
            pass
    cpu_s, size_bytes = sum(cpu_times) + time.process_time() - start_s, sum(f.size_bytes for f in index.files)
    bytes_per_alert = size_bytes / image_count / 10_000
    print(f"index: file_count={len(index.files)} {bytes_per_alert=:.0f} {cpu_s=:.0f}")
    return sum(counts, Counter())


async def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    harness, history_count = GatewayHarness(directory, 1, 2), arguments.images - (MIN_BATCHES_PER_FILE - 1)
    data_directory = directory / harness.config.nodes["main-gateway-0"].data_directory
    counts = write_history(data_directory, history_count, min(arguments.processes, history_count // 500 + 1))
    table = Table(
        {"ra": WATCHLIST[:, 0], "dec": WATCHLIST[:, 1], "radius_deg": [WATCHLIST_RADIUS_DEGREES] * 100}
    )
    table.write(watchlist_path := directory / "targets.csv")
    alert_id, limit = f"image-{history_count // 2}:D007:3", min(MAX_LIMIT, arguments.images * 10_000)
    searches = {
        name: {"filter": "cone({}, {}, {})".format(*cone), "limit": MAX_LIMIT} for name, cone in CONES.items()
    } | {
        "watch list": {"watchlist": watchlist_path},
        "filter on all alerts": {"filter": RARE_FILTER},
        "alert ID": {"alert_id": alert_id},
        "newest": {"limit": limit},
    }
    counts.update({"alert ID": 1, "newest": limit})
    async with harness:
        for batch, batch_counts in map(create_batch, range(history_count, arguments.images)):
            harness.commit_batch(batch, None)
            counts.update(batch_counts)
        (url,), _, ca_path = harness.access
        token = issue_token(harness.config, "search")
        async with AsyncSubscriber(url, token, ca_path) as subscriber:
            while True:
                with contextlib.suppress(NotFoundError, RetryableError):
                    await subscriber.fetch_batch(batch.manifest.object_id)
                    break
                await asyncio.sleep(0.1)

        async def search_http(options: dict) -> int:
            query = {name: options[name] for name in ("filter", "limit") if name in options} | {
                "format": "parquet"
            }
            query |= {"watchlist": read_watchlist(watchlist_path).digest} if "watchlist" in options else {}
            path = f"/{options['alert_id']}" if "alert_id" in options else ""
            headers, context = (
                {"Authorization": f"Bearer {token}"},
                ssl.create_default_context(cafile=ca_path),
            )
            async with aiohttp.ClientSession(headers=headers, raise_for_status=True) as session:
                response = await session.get(f"{url}/v1/alerts{path}", params=query, ssl=context)
                return pq.read_metadata(io.BytesIO(await response.read())).num_rows

        async def search_python(options: dict) -> int:
            async with AsyncSubscriber(url, token, ca_path, watchlist=options.get("watchlist")) as subscriber:
                return len(
                    await subscriber.search_alerts(**{k: v for k, v in options.items() if k != "watchlist"})
                )

        async def search_command(options: dict) -> int:
            words = [value if name == "alert_id" else f"--{name}={value}" for name, value in options.items()]
            words += ["--format=csv", f"--url={url}", f"--token={token}", f"--ca-certificate={ca_path}"]
            pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.DEVNULL}
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-m", "polaris_relay", "alerts", *words, **pipes
            )
            return (await process.communicate())[0].count(b"\n") - 1

        for name, options in searches.items():
            columns = []
            for label, search in {
                "Python": search_python,
                "HTTP": search_http,
                "CLI": search_command,
            }.items():
                times = []
                for _ in range(arguments.repeats):
                    start_time = time.monotonic()
                    if (row_count := await search(options)) != counts[name]:
                        raise AssertionError(
                            f"wrong result: search={name!r} {row_count=} expected={counts[name]}"
                        )
                    times.append(f"{time.monotonic() - start_time:.2f}")
                columns.append(f"{label} {' '.join(times)}")
            print(f"{name} ({counts[name]:,} alerts), s:", " | ".join(columns), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--images", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--processes", type=int, default=8, help="processes that write the history")
    parser.add_argument("--directory", help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        asyncio.run(run_benchmark(Path(directory), arguments))


if __name__ == "__main__":
    main()
