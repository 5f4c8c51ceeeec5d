"""Times a site's object store against MinIO on loopback, and checks every answer. Needs `minio` on PATH.

`images`: upload, release, verification and download of small and large images.
`rebuild`: an empty site reads its catalog from the bucket.
`latency`: alert latency without a bucket, and with one that works, is frozen or refuses
connections. Give MinIO other cores than the cluster's, with `taskset` and `--minio-cores`.
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operations.download import download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.bucket import Bucket
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.minio import run_minio
from polaris_relay.testbed.network.conditions import LinkChange
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

FILE_COUNT = 189
TIMEOUT_S = 600
BUCKET_STATES = ["absent", "working", "frozen", "refused"]


async def wait_until(get_result):
    """Return the seconds until the coroutine function `get_result` returns a true value."""
    start_time = time.monotonic()
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(NotFoundError, RetryableError):
                if await get_result():
                    return time.monotonic() - start_time
            await asyncio.sleep(0.02)


@contextlib.asynccontextmanager
async def run_cluster(directory, minio, sites, profile="tiny"):
    def edit_config(config):
        stores = {
            site: ObjectStoreConfig("survey", site, minio.endpoint_url, local_retention_days=0)
            for site in sites
        }
        return replace(
            config,
            sites={name: replace(site, object_store=stores.get(name)) for name, site in config.sites.items()},
            settings=replace(config.settings, scrub_mb_per_s=1e-6),
        )

    options = ClusterOptions(
        profile=profile,
        network="proxy",
        rate_scale=100,
        edit_config=edit_config,
        environments={"*": minio.environment},
    )
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "cluster" / "journal") as camera,
        AsyncOperatorClient(cluster.config) as operator,
    ):
        yield cluster, camera, operator
    shutil.rmtree(directory / "cluster")


async def measure_image(directory, minio, cluster, camera, operator, file_bytes):
    """The bucket is the summit's, and its link is cut, so no other transfer competes."""
    key, size_mb = ObjectKey(ObjectKind.IMAGE, f"image-{file_bytes}"), FILE_COUNT * file_bytes / 1e6
    paths = [directory / f"D{index:03}.bin" for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(os.urandom(file_bytes))
    stored_count = (await operator.get_site_status("summit")).held_count
    await camera.ingest_image(
        paths, key.object_id, is_calibration=True, readout_time=time.time() - 60, timeout_s=TIMEOUT_S
    )

    async def is_uploaded():
        return len(await asyncio.to_thread(minio.list_keys, "survey", "summit/manifests/")) > stored_count

    async def is_released():
        return not any(any(path.glob("images/*/*/*")) for path in cluster.list_data_directories("summit"))

    times_s = {"upload": await wait_until(is_uploaded), "release": await wait_until(is_released)}
    start_time = time.monotonic()
    report = await operator.verify_site("summit", image_id=key.object_id)
    times_s["verify"], start_time = time.monotonic() - start_time, time.monotonic()
    await download_object(operator, key, directory / "fetched", site="summit")
    times_s["fetch"] = time.monotonic() - start_time
    assert report.verified_bytes == FILE_COUNT * file_bytes, report
    assert all(path.read_bytes() == (directory / "fetched" / path.name).read_bytes() for path in paths)
    shutil.rmtree(directory / "fetched")
    print(f"size_mb={size_mb:.0f}", *(f"{name}_s={time_s:.2f}" for name, time_s in times_s.items()))


async def measure_images(directory, minio, arguments):
    async with run_cluster(directory, minio, ["summit"]) as (cluster, camera, operator):
        await cluster.change_link("summit-base", LinkChange(state="down"))
        for size_mb in arguments.sizes_mb:
            await measure_image(directory, minio, cluster, camera, operator, int(size_mb * 1e6 / FILE_COUNT))


async def measure_rebuild(directory, minio, arguments):
    """The bucket has only the manifests. A rebuild reads no file."""
    bucket = Bucket(ObjectStoreConfig("survey", "archive", minio.endpoint_url))

    def write_manifest(index):
        key, sequence = ObjectKey(ObjectKind.IMAGE, f"old-{index}"), SequenceNumber(1, index)
        entries = tuple(
            FileEntry(FileKey(key, f"D{i:03}.fits", 1, os.urandom(32)), i) for i in range(FILE_COUNT)
        )
        exposure = Exposure(1.7e9 + index, is_calibration=True)
        manifest = ImageManifest(sequence=sequence, object_key=key, exposure=exposure, entries=entries)
        bucket.write_record(RecordKind.MANIFEST, sequence, manifest)

    async with run_cluster(directory, minio, ["archive"]) as (cluster, _, operator):
        for name in ("main-archive", "base-archive"):
            await cluster.change_link(name, LinkChange(state="down"))
        for count in arguments.manifest_counts:
            await cluster.kill_nodes("archive")
            for path in cluster.list_data_directories("archive"):
                shutil.rmtree(path)
            with ThreadPoolExecutor(4) as threads:
                await asyncio.to_thread(list, threads.map(write_manifest, range(count)))

            async def is_rebuilt(count=count):
                await asyncio.sleep(0.1)
                return (await operator.get_site_status("archive")).image_count == count

            start_time = time.monotonic()
            await cluster.start_nodes("archive")
            await wait_until(is_rebuilt)
            print(f"manifest_count={count} rebuild_s={time.monotonic() - start_time:.1f}")


async def measure_latency(directory, minio, arguments):
    sky = SyntheticSky(PROFILES["standin"], 1)
    reference = sky.write_reference(directory / "reference")
    frames = [sky.write_exposure(directory / f"frame-{index}", index).paths for index in range(2)]
    for run_index, state in enumerate(arguments.states * arguments.round_count):
        if arguments.minio_cores:
            command = ["taskset", "-apc", arguments.minio_cores, str(minio.process.pid)]
            await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)
        sites = [] if state == "absent" else ["summit", "base", "main", "archive"]
        async with (
            run_cluster(directory, minio, sites, "standin") as (cluster, camera, _),
            AsyncSubscriber(
                cluster.list_gateway_urls("main"), cluster.subscriber_token, cluster.ca_path
            ) as reader,
        ):
            await camera.add_reference(reference, f"reference-{run_index}", timeout_s=TIMEOUT_S)
            if state == "frozen":
                minio.process.send_signal(signal.SIGSTOP)
            elif state == "refused":
                minio.kill_process()
            latencies_s = []
            for index in range(arguments.image_count + 1):
                image_id, start_time = f"{state}-{run_index}-{index}", time.monotonic()
                await camera.ingest_image(frames[index % 2], image_id)
                await wait_until(lambda image_id=image_id: reader.fetch_batch(image_id))
                latencies_s.append(time.monotonic() - start_time)
                assert (await reader.fetch_batch(image_id)).alerts
                await asyncio.sleep(arguments.cadence_s - latencies_s[-1])
            del latencies_s[0]
            print(
                f"bucket={state} median_s={statistics.median(latencies_s):.2f} max_s={max(latencies_s):.2f}",
                f"min_s={min(latencies_s):.2f} load={os.getloadavg()[0]:.0f}",
                flush=True,
            )
        minio.process.send_signal(signal.SIGCONT)
        if state == "refused":
            await asyncio.to_thread(minio.start_process)
        # The next cluster must not restore this one's records.
        for key in minio.list_keys("survey"):
            if "/images/" not in key and "/references/" not in key:
                minio.client.delete_object(Bucket="survey", Key=key)


def main():
    measurements = {"images": measure_images, "rebuild": measure_rebuild, "latency": measure_latency}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+", choices=measurements)
    parser.add_argument("--directory", help="parent of the temporary files; a 6 GB image needs 30 GB")
    parser.add_argument("--sizes-mb", nargs="+", type=float, default=[60, 6000])
    parser.add_argument("--manifest-counts", nargs="+", type=int, default=[1000, 10_000])
    parser.add_argument("--image-count", type=int, default=5)
    parser.add_argument("--cadence-s", type=float, default=4.0)
    parser.add_argument("--states", nargs="+", choices=BUCKET_STATES, default=BUCKET_STATES)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--minio-cores", help="for `latency`, a core list as `taskset -c` takes it")
    arguments = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    for name in arguments.measurements:
        with (
            tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
            run_minio(Path(directory) / "minio") as minio,
        ):
            os.environ.update(minio.environment)
            minio.client.create_bucket(Bucket="survey")
            asyncio.run(measurements[name](Path(directory), minio, arguments))


if __name__ == "__main__":
    main()
