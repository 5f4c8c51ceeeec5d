"""Times searches, light curves and histories at a real gateway, and checks each result.

A batch has 189 footprints and 10,000 alerts in a field of 3.5 degrees, of which 1,000 are of variable stars
that every visit detects. A fifth of the images are of one deep field, and the others revisit 1,000 fields.
The gateway's own code builds the index, and the newest 7 batches are outside it. To save disk space, the
indexed batches are stored without their alerts, which no timed request reads. The expected values come from
astropy's separations and scipy's k-d tree. 100 million alerts need 11 GB. Examples:

    python benchmarks/search.py --images 100
    python benchmarks/search.py --images 10000 --directory /var/tmp
"""

import argparse
import asyncio
import contextlib
import functools
import io
import ssl
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import aiohttp
import numpy as np
import pyarrow.parquet as pq
from astropy.coordinates import angular_separation, spherical_to_cartesian
from astropy.table import Table
from msgspec.structs import replace
from scipy.spatial import KDTree

from polaris_relay.client import read_watchlist
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.gateway_api.alert_search import MAX_LIMIT
from polaris_relay.model.alert_values import concatenate_detections
from polaris_relay.model.batch import Batch, CommittedBatch, Footprint
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.search import history_files
from polaris_relay.search.index import DIRECTORY_NAME, MIN_BATCHES_PER_FILE, AlertIndex
from polaris_relay.search.tables import DecodedBatch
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
VARIABLE_STAR_COUNT = 1000
MATCH_CHORD = 2 * np.sin(np.radians(1.5 / 3600) / 2)


def get_center(index: int) -> np.ndarray:
    return FIELDS[0 if index % 5 == 0 else index * 4 // 5 % 999 + 1]


@functools.lru_cache(maxsize=64)
def list_variable_stars(ra: float, dec: float) -> np.ndarray:
    offsets = np.random.default_rng(int(ra * 1e6)).uniform(-0.5, 0.5, (VARIABLE_STAR_COUNT, 2))
    return (ra, dec) + FIELD_SIDE_DEGREES * offsets


LIGHT_CURVES = {
    "light curve of a variable star, deep field": list_variable_stars(*FIELDS[0])[0].tolist(),
    "light curve of empty sky, deep field": (FIELDS[0] + 0.1).tolist(),
    "light curve of a variable star, other field": list_variable_stars(*FIELDS[1])[0].tolist(),
}


def create_positions(index: int, center: np.ndarray) -> np.ndarray:
    rng = np.random.default_rng([1, index])
    positions = center + FIELD_SIDE_DEGREES * rng.uniform(-0.5, 0.5, (10_000, 2))
    positions[::10] = list_variable_stars(*center) + rng.normal(0, 0.1 / 3600, (VARIABLE_STAR_COUNT, 2))
    return positions


def list_corners(center: np.ndarray) -> np.ndarray:
    """The detectors are the first 189 squares of a grid of 14 by 14."""
    origins = np.column_stack(np.divmod(np.arange(189), 14))
    return center + FIELD_SIDE_DEGREES * ((origins[:, None] + [(0, 0), (1, 0), (1, 1), (0, 1)]) / 14 - 0.5)


def create_batch(index: int, center: np.ndarray) -> Batch:
    batch = create_random_batch(f"image-{index}", 10_000, index)
    detections = concatenate_detections(batch).copy()
    detections["ra"], detections["dec"] = create_positions(index, center).T
    parts = np.split(detections, np.cumsum([result.alert_count for result in batch.results])[:-1])
    results = tuple(
        replace(result, detections=part.tobytes(), footprints=(Footprint(None, corners, 30.0, 500.0),))
        for result, part, corners in zip(batch.results, parts, list_corners(center).tolist(), strict=True)
    )
    return replace(batch, results=results)


def wrap_batch(index: int, batch: Batch) -> CommittedBatch:
    return create_committed_batch(batch, SequenceNumber(1, index), START_TIME + 35 * index)


def create_tree(positions: np.ndarray) -> KDTree:
    return KDTree(
        np.transpose(spherical_to_cartesian(1, *np.radians(positions.T[::-1]))), balanced_tree=False
    )


class Oracle:
    """Adds up the expected results. A *probe* is a batch whose history is timed."""

    def __init__(self, image_count: int, repeats: int) -> None:
        self.probes = {image_count + index: FIELDS[index % 2] for index in range(2 * repeats + 2)}
        self.totals: Counter[str] = Counter()
        self.history_counts = {index: np.zeros(10_000, int) for index in self.probes}
        self._trees = {index: create_tree(create_positions(index, c)) for index, c in self.probes.items()}

    def add_batch(self, batch: Batch, center: np.ndarray) -> None:
        detections = concatenate_detections(batch)

        def is_near(position: Sequence[float]) -> bool:
            return bool((abs(center - position) < (2 * FIELD_SIDE_DEGREES, 1.01 * FIELD_SIDE_DEGREES)).all())

        def match_cone(ra: float, dec: float, radius: float) -> np.ndarray:
            if not is_near((ra, dec)):
                return np.zeros(len(detections), bool)
            angles = map(np.radians, (detections["ra"], detections["dec"], ra, dec))
            return np.degrees(angular_separation(*angles)) <= radius

        self.totals.update({name: int(match_cone(*cone).sum()) for name, cone in CONES.items()})
        is_watched = np.any([match_cone(*row, WATCHLIST_RADIUS_DEGREES) for row in WATCHLIST], 0)
        self.totals["watch list"] += int(is_watched.sum())
        reliability = np.frombuffer(b"".join(result.columns[2].data for result in batch.results), "<f4")
        self.totals["filter on all alerts"] += int(((detections["snr"] > 59.9) & (reliability > 0.99)).sum())
        corners = list_corners(center)
        for name, position in LIGHT_CURVES.items():
            if match_cone(*position, 1.5 / 3600).any():
                self.totals[f"{name}: detected"] += 1
            elif ((corners[:, 0] < position) & (position < corners[:, 2])).all(axis=1).any():
                self.totals[f"{name}: limit"] += 1
        if indexes := [index for index, position in self.probes.items() if is_near(position)]:
            tree = create_tree(np.column_stack([detections["ra"], detections["dec"]]))
            for index in indexes:
                pairs = self._trees[index].sparse_distance_matrix(tree, MATCH_CHORD, output_type="ndarray")
                self.history_counts[index] += np.bincount(pairs["i"], minlength=10_000)


class GeneratedIndex(AlertIndex):
    """Indexes batches that it generates, so that they are never on disk."""

    oracle: Oracle

    def read_batch(self, sequence: SequenceNumber) -> DecodedBatch:
        batch = create_batch(index := sequence.counter, get_center(index))
        self.oracle.add_batch(batch, get_center(index))
        return DecodedBatch(wrap_batch(index, batch))


def write_part(directory: Path, oracle: Oracle, indexes: range) -> Oracle:
    """The files have the sizes that they have at a gateway which gets one batch at a time."""
    (part_directory := directory / f"part-{indexes[0]}").mkdir()
    index = GeneratedIndex(part_directory)
    index.oracle = oracle
    for count in range(64, len(indexes) + 64, 64):
        while index.update_files(SequenceSet.from_numbers(SequenceNumber(1, i) for i in indexes[:count])):
            pass
    for file in index.files:
        file.path.rename(directory / DIRECTORY_NAME / file.path.name)
    return oracle


def write_history(directory: Path, image_count: int, oracle: Oracle, process_count: int) -> None:
    (directory / DIRECTORY_NAME).mkdir(parents=True)
    parts = [range(image_count)[start : start + 512] for start in range(0, image_count, 512)]
    with ProcessPoolExecutor(process_count) as executor:
        oracles = list(executor.map(partial(write_part, directory, oracle), parts))
    for part in oracles:
        oracle.totals += part.totals
        for index, counts in part.history_counts.items():
            oracle.history_counts[index] += counts
    with contextlib.closing(FileBatchStore(directory)) as store:
        for index in range(image_count):
            is_read = index == image_count // 2  # By the lookup of an alert ID.
            batch = (
                create_batch(index, get_center(index))
                if is_read
                else Batch(image_id=f"image-{index}", results=())
            )
            store.put_batch(wrap_batch(index, batch))
            if index % 100 == 0:
                store.commit()
        store.commit()
    sizes = [path.stat().st_size for path in (directory / DIRECTORY_NAME).iterdir()]
    print(
        f"index: file_count={len(sizes)} bytes_per_alert={sum(sizes) / image_count / 10_000:.0f}", flush=True
    )


async def time_light_curves(subscriber: AsyncSubscriber, oracle: Oracle, repeats: int) -> None:
    for name, position in LIGHT_CURVES.items():
        times = []
        for _ in range(repeats + 1):
            start_time = time.monotonic()
            points = await subscriber.list_light_curve_points(*position)
            times.append(f"{time.monotonic() - start_time:.2f}")
            counts = Counter(f"{name}: {point.status}" for point in points)
            if counts != (
                expected := Counter({k: v for k, v in oracle.totals.items() if k.startswith(name)})
            ):
                raise AssertionError(f"wrong light curve: {counts=} {expected=}")
        print(f"{name} ({len(points):,} exposures), s: {' '.join(times)}", flush=True)


async def time_histories(
    harness: GatewayHarness, directory: Path, token: str, oracle: Oracle, idle_s: float
) -> None:
    """Time each probe from its commit to its delivery, with and without a history, on concurrent streams.

    The first probe comes 2 + `idle_s` seconds after the streams open. The third waits for a complete cache.
    """
    (url,), _, ca_path = harness.access
    conditions = "reliability < 0.4", "history.count = 1 OR history.count > 5"
    times: dict[str, list[str]] = {"deep field": [], "other field": []}
    async with contextlib.AsyncExitStack() as stack:
        queues: list[asyncio.Queue] = [asyncio.Queue(), asyncio.Queue()]

        async def receive_batches(subscriber: AsyncSubscriber, queue: asyncio.Queue) -> None:
            async for batch in subscriber:
                queue.put_nowait((time.monotonic(), batch))

        for condition, queue in zip(conditions, queues, strict=True):
            subscriber = await stack.enter_async_context(
                AsyncSubscriber(url, token, ca_path, filter=condition)
            )
            stack.callback(asyncio.create_task(receive_batches(subscriber, queue)).cancel)
        await asyncio.sleep(idle_s)
        for number, (index, center) in enumerate(oracle.probes.items()):
            await asyncio.sleep(2)
            while number > 1 and not all(
                (directory / history_files.DIRECTORY_NAME / path.stem).exists()
                for path in (directory / DIRECTORY_NAME).glob("*.parquet")
            ):
                await asyncio.sleep(1)
            committed = wrap_batch(index, batch := create_batch(index, center))
            start_time = time.monotonic()
            harness.commit_batch(committed)
            (plain_time, _), (history_time, delivered) = [await queue.get() for queue in queues]
            counts = oracle.history_counts[index]
            expected = concatenate_detections(batch)["ra"][(counts == 1) | (counts > 5)].tolist()
            if [alert.ra for alert in delivered.alerts] != expected:
                raise AssertionError(
                    f"wrong history: {index=} count={len(delivered.alerts)} expected={len(expected)}"
                )
            list(times.values())[number % 2].append(
                f"{plain_time - start_time:.2f}+{history_time - plain_time:.2f}"
            )
            oracle.add_batch(batch, center)
    for name, items in times.items():
        print(f"delivery + history, {name}, s: {' '.join(items)}", flush=True)


async def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    harness, history_count = GatewayHarness(directory, 1, 2), arguments.images - (MIN_BATCHES_PER_FILE - 1)
    data_directory = directory / harness.config.nodes["main-gateway-0"].data_directory
    oracle = Oracle(arguments.images, arguments.repeats)
    write_history(data_directory, history_count, oracle, arguments.processes)
    counts = oracle.totals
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
        for index in range(history_count, arguments.images):
            harness.commit_batch(wrap_batch(index, batch := create_batch(index, get_center(index))), None)
            oracle.add_batch(batch, get_center(index))
        (url,), _, ca_path = harness.access
        token = issue_token(harness.config, "search")
        async with AsyncSubscriber(url, token, ca_path) as subscriber:
            while True:
                with contextlib.suppress(NotFoundError, RetryableError):
                    await subscriber.fetch_batch(batch.image_id)
                    break
                await asyncio.sleep(0.1)
            await subscriber.search_alerts(alert_id=alert_id)  # It starts the query process.
            await asyncio.sleep(arguments.idle_s)
            await time_light_curves(subscriber, oracle, arguments.repeats)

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

        for name, options in searches.items() if arguments.searches else ():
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
        await time_histories(harness, data_directory, token, oracle, arguments.idle_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--images", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--processes", type=int, default=7, help="processes that write the history")
    parser.add_argument("--idle-s", type=float, default=0, help="before the first light curve and history")
    parser.add_argument("--searches", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--directory", help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        asyncio.run(run_benchmark(Path(directory), arguments))


if __name__ == "__main__":
    main()
