"""Real nodes whose storage returns errors, is full, or has lost the only copy of a file."""

import asyncio
import contextlib
import os
import sys

import pytest
from msgspec.structs import replace

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import CopyState
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.storage.files.chunk_cache import BLOCK_TIMEOUT_S
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from tests.node.test_recovery import wait_until
from tests.storage.samples import flip_bit

pytestmark = pytest.mark.slow

ARCHIVE_CAPACITY_BYTES = 3_000_000


class Site:
    """The operations of these tests on one cluster. Each image is a directory of random files."""

    def __init__(self, cluster, ingest, operator, directory):
        self.cluster, self.ingest, self.operator, self.directory = cluster, ingest, operator, directory

    async def ingest_image(self, image_id, size=2000, file_count=1):
        (directory := self.directory / image_id).mkdir()
        for index in range(file_count):
            (directory / f"{index}.dat").write_bytes(os.urandom(size))
        await self.ingest.ingest_image(directory, image_id)

    def get_directory(self, site, image_id):
        layout = StoreLayout(self.cluster.list_data_directories(f"{site}-relay-0")[0])
        return layout.get_object_directory(ObjectKey(ObjectKind.IMAGE, image_id))

    async def wait_for_status(self, site, image_id, condition):
        async def get_matching_status():
            status = await self.operator.get_object_status(site, ObjectKey(ObjectKind.IMAGE, image_id))
            return condition(status) and status

        return await wait_until(get_matching_status)

    async def wait_for_copy(self, site, image_id):
        await self.wait_for_status(
            site, image_id, lambda status: status.summary.copies[site] is CopyState.HELD
        )

    async def get_archive_relay(self):
        nodes = (await self.operator.get_site_status("archive")).nodes
        return next(node for node in nodes if node.name == "archive-relay-0")


@pytest.fixture
async def site(tmp_path):
    def edit_config(config):
        relay = replace(config.nodes["archive-relay-0"], capacity_gb=ARCHIVE_CAPACITY_BYTES / 1e9)
        settings = replace(config.settings, deadline_s=4.0)
        return replace(config, nodes=config.nodes | {"archive-relay-0": relay}, settings=settings)

    options = ClusterOptions(profile="tiny", relays_per_site=1, worker_count=1, edit_config=edit_config)
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(LocalCluster(tmp_path / "cluster", options))
        ingest = await stack.enter_async_context(AsyncIngestClient(cluster.config, tmp_path / "journal"))
        operator = await stack.enter_async_context(AsyncOperatorClient(cluster.config))
        yield Site(cluster, ingest, operator, tmp_path)


async def test_storage_error_is_named_by_verify_and_status_and_the_rest_is_scrubbed(site):
    blocked = site.get_directory("archive", "blocked")
    blocked.parent.mkdir(parents=True)
    blocked.write_text("A regular file gives ENOTDIR for every path below it.")
    for image_id in ("blocked", "healthy"):
        await site.ingest_image(image_id)
    await site.wait_for_copy("archive", "healthy")
    await site.wait_for_status(
        "archive", "blocked", lambda status: str(blocked) in (status.waiting_reason or "")
    )
    assert str(blocked) in (await site.get_archive_relay()).storage_error

    config_path = site.directory / "cluster" / "polaris.toml"
    command = [sys.executable, "-m", "polaris_relay", "verify", "--site", "archive", "--config", config_path]
    process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    output, _ = await asyncio.wait_for(process.communicate(), 120)
    assert process.returncode == 1 and str(blocked / "0.dat") in output.decode()

    path = site.get_directory("archive", "healthy") / "0.dat"
    expected = path.read_bytes()
    flip_bit(path, 0)

    async def is_repaired():
        return path.read_bytes() == expected

    await wait_until(is_repaired)
    blocked.unlink()
    await site.wait_for_copy("archive", "blocked")
    assert (await site.get_archive_relay()).storage_error is None


async def test_full_archive_is_not_sent_a_refused_file_again(site):
    async def get_refused_count():
        return (await site.get_archive_relay()).counters.get("refused_chunks", 0)

    await site.cluster.pause_nodes("archive")
    await site.ingest_image("large", size=2 * ARCHIVE_CAPACITY_BYTES)
    await site.wait_for_status("main", "large", lambda status: status.summary.batch)
    await site.wait_for_copy("main", "large")
    await site.cluster.resume_nodes("archive")
    await site.wait_for_status("archive", "large", lambda status: status.waiting_reason)
    # A file that fits crosses the same link, after the one that does not.
    await site.ingest_image("small")
    await site.wait_for_copy("archive", "small")
    await asyncio.sleep(2.0)
    refused_count = await get_refused_count()
    await asyncio.sleep(10.0)  # The sender and the archive's ledger each retry at least once in this time.
    assert await get_refused_count() == refused_count
    status = await site.wait_for_status("archive", "large", lambda status: status.waiting_reason)
    assert "1 of 1 files are missing" in status.waiting_reason


async def test_status_names_a_file_that_no_site_has(site):
    await site.cluster.kill_nodes("base-relay-0")
    await site.ingest_image("damaged", file_count=3)
    await asyncio.sleep(BLOCK_TIMEOUT_S)  # Until then the summit would forward its intact copy in memory.
    (site.get_directory("summit", "damaged") / "1.dat").write_bytes(b"other bytes")
    await site.cluster.start_nodes("base-relay-0")
    for name in ("summit", "main"):
        await site.wait_for_status(
            name, "damaged", lambda status: "copy of 1.dat" in (status.waiting_reason or "")
        )
        assert (await site.operator.get_site_status(name)).lost_files == {"image/damaged": ["1.dat"]}
    await site.ingest.ingest_image(site.directory / "damaged", "damaged")
    await site.wait_for_copy("main", "damaged")
    assert not (await site.operator.get_site_status("main")).lost_files


async def test_verify_reads_the_batches_of_every_replica(start_cluster, tmp_path):
    (tmp_path / "topology.toml").write_text("[sites.archive]\nledger_count = 3\n")
    cluster = await start_cluster(relays_per_site=1, worker_count=1, topology=tmp_path / "topology.toml")
    async with (
        AsyncIngestClient(cluster.config, tmp_path / "journal") as ingest,
        AsyncOperatorClient(cluster.config) as operator,
    ):
        await Site(cluster, ingest, operator, tmp_path).ingest_image("image")
        ledgers = cluster.config.list_ledgers("archive")

        async def list_batch_paths():
            directories = (cluster.list_data_directories(ledger)[0] for ledger in ledgers)
            paths = [path for directory in directories for path in directory.glob("batches/*/*.batch")]
            return (
                len(paths) == len(ledgers) and not (await operator.verify_site("archive")).problems and paths
            )

        paths = await wait_until(list_batch_paths)
        expected = paths[0].read_bytes()
        for path in paths[1:]:
            flip_bit(path, 30)
        await operator.verify_site("archive")
        # The scrubber or the verification has quarantined both, whichever replica was asked first.
        assert all(not path.exists() or path.read_bytes() == expected for path in paths)
        assert [path.read_bytes() for path in await wait_until(list_batch_paths)] == [expected] * 3
