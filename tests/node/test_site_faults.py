"""Alerts reach a subscriber while a whole site is full, dead, restarted or on the wrong time."""

import asyncio
import contextlib
import math
import os
import shutil
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.config.cluster import LinkConfig
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.partner import Partner, decode_partner
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.hosts import run_cluster_on_hosts
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

TIMEOUT_S = 120
SEAL_TIMEOUT_S = 5.0
SKY = SyntheticSky(PROFILES["tiny"], 1)


class Survey:
    """A camera, and a subscriber that stays connected."""

    def __init__(self, cluster, ingest, subscriber):
        self.cluster, self.ingest, self.batches = cluster, ingest, aiter(subscriber)
        self.inspector = CopyInspector(cluster.config, {})

    async def add_reference(self, reference_id):
        paths = SKY.write_reference(self.cluster.directory / reference_id)
        await self.ingest.add_reference(paths, reference_id, timeout_s=TIMEOUT_S)

    async def submit_image(self, wait=Milestone.SAVED, **options):
        index = len(self.inspector.originals)
        key = ObjectKey(ObjectKind.IMAGE, f"image-{index}")
        paths = SKY.write_exposure(self.cluster.directory / key.object_id, index).paths
        self.inspector.originals[key] = paths
        return await self.ingest.ingest_image(paths, key.object_id, wait=wait, timeout_s=TIMEOUT_S, **options)

    async def wait_for_partner(self, partner):
        async with asyncio.timeout(TIMEOUT_S):
            while (
                decode_partner((await self.ingest._summit._compare_clocks()).summit.incarnation)
                is not partner
            ):
                await asyncio.sleep(0.1)

    async def receive_batch(self, status):
        batch = await asyncio.wait_for(anext(self.batches), TIMEOUT_S)
        assert batch.image_id == status.summary.object_key.object_id
        assert batch.alert_count > 0 and not batch.detector_problems
        assert not any(map(self.cluster.get_restart_count, self.cluster.list_nodes()))
        return batch

    async def observe_image(self, **options):
        return await self.receive_batch(await self.submit_image(**options))

    async def wait_for_identical_sites(self):
        async with asyncio.timeout(TIMEOUT_S):
            for key in self.inspector.originals:
                while self.inspector.list_identical_sites(key) != list(self.cluster.config.sites):
                    await asyncio.sleep(0.1)
            for site in self.cluster.config.sites:
                while len(self.inspector.read_batches(site)) != len(self.inspector.originals):
                    await asyncio.sleep(0.1)
        assert not any(map(self.cluster.get_restart_count, self.cluster.list_nodes()))


@contextlib.asynccontextmanager
async def run_survey(cluster):
    async with (
        AsyncIngestClient(cluster.config, cluster.directory / "journal") as ingest,
        AsyncSubscriber(*get_gateway_access(cluster.config), start="earliest") as subscriber,
    ):
        survey = Survey(cluster, ingest, subscriber)
        await survey.add_reference("first")
        yield survey


def set_seal_timeout(config):
    return replace(config, settings=replace(config.settings, seal_timeout_s=SEAL_TIMEOUT_S))


@pytest.fixture
async def survey_and_hosts(tmp_path):
    has_programs = all(map(shutil.which, ("cc", "mkfs.ext4")))
    if os.geteuid() != 0 or not Path("/dev/loop-control").exists() or not has_programs:
        pytest.skip("a file system for each node needs root, loop devices, mkfs.ext4 and cc")
    options = ClusterOptions(profile="tiny", edit_config=set_seal_timeout)
    async with (
        run_cluster_on_hosts(tmp_path, options, sys.executable) as (cluster, hosts),
        run_survey(cluster) as survey,
    ):
        yield survey, hosts


async def test_site_with_no_free_block_keeps_alerting_and_refills_when_space_returns(survey_and_hosts):
    survey, hosts = survey_and_hosts
    for site in ("base", "main"):
        site_hosts = [hosts[name] for name in survey.cluster.list_nodes(site)]
        async with asyncio.TaskGroup() as tasks:
            fill_tasks = [tasks.create_task(host.keep_disk_full()) for host in site_hosts]
            for _ in range(4):
                await survey.observe_image()
            assert site not in survey.inspector.list_identical_sites(list(survey.inspector.originals)[-1])
            for task, host in zip(fill_tasks, site_hosts, strict=True):
                task.cancel()
                host.release_space()
        await survey.wait_for_identical_sites()


async def test_nodes_that_start_on_an_empty_failing_disk_wait_instead_of_exiting(survey_and_hosts):
    survey, hosts = survey_and_hosts
    names = survey.cluster.list_nodes("main")
    await survey.cluster.kill_nodes("main")
    for name in names:
        await hosts[name].erase_disk()
        hosts[name].set_process_faults(sync_failure_percent=100)
    await survey.cluster.start_nodes("main")
    await survey.observe_image()
    for name in ("main-ledger", "main-gateway-0"):
        while "disk I/O error" not in survey.cluster.get_log_path(name).read_text():
            await asyncio.sleep(0.1)
    for name in names:
        hosts[name].set_process_faults()
    await survey.wait_for_identical_sites()


async def test_failing_summit_disks_do_not_seal_an_image_as_partial(survey_and_hosts, tmp_path):
    survey, hosts = survey_and_hosts
    paths = SKY.write_exposure(tmp_path / "image", 0).paths
    declaration = create_declaration(ObjectKey(ObjectKind.IMAGE, "image"), paths)
    await survey.ingest.upload_files(await survey.ingest.declare_object(declaration), paths[:1])
    for name in ("summit-relay-0", "summit-relay-1"):
        hosts[name].set_process_faults(sync_failure_percent=100)
        asyncio.get_running_loop().call_later(1.5 * SEAL_TIMEOUT_S, hosts[name].set_process_faults)
    await survey.receive_batch(await survey.ingest.ingest_image(paths, "image", timeout_s=TIMEOUT_S))


async def test_clock_step_at_the_summit_changes_neither_late_flags_nor_the_newest_reference(survey_and_hosts):
    survey, hosts = survey_and_hosts
    hosts["summit-ledger"].set_process_faults(clock_offset_s=86_400)
    batch = await survey.observe_image()
    assert batch.late == (batch.lag_s > survey.cluster.config.settings.deadline_s)

    hosts["summit-ledger"].set_process_faults(clock_offset_s=-86_400)
    assert (await survey.observe_image(readout_time=time.time() - 3600)).late

    await survey.cluster.kill_nodes("summit-ledger")
    await survey.cluster.start_nodes("summit-ledger")
    await survey.add_reference("second")
    assert (await survey.submit_image()).manifests[0].reference_id == "second"


async def test_restarted_nodes_with_wrong_clocks_learn_the_age_of_an_image_from_a_peer(survey_and_hosts):
    survey, hosts = survey_and_hosts
    cluster = survey.cluster
    await survey.observe_image()
    await survey.wait_for_identical_sites()
    await cluster.kill_nodes("base")
    status = await survey.submit_image(Milestone.HELD)
    names = [name for site in ("summit", "base", "main") for name in cluster.list_nodes(site)]
    for name in names:
        await cluster.kill_nodes(name)
        hosts[name].set_process_faults(clock_offset_s=3600)
    await cluster.start_nodes("main")
    await cluster.wait_until_ready("main")
    await asyncio.gather(*map(cluster.start_nodes, names))
    batch = await survey.receive_batch(status)
    assert batch.late == (batch.lag_s > cluster.config.settings.deadline_s)


async def test_images_and_alerts_go_around_a_dead_processing_site(start_cluster):
    def add_bypass(config):
        return replace(config, links=config.links | {"summit-main": LinkConfig(("summit", "main"), cost=300)})

    async with run_survey(await start_cluster(edit_config=add_bypass)) as survey:
        for dead_site, live_site in (("main", "base"), ("base", "main")):
            await survey.cluster.kill_nodes(dead_site)
            await survey.wait_for_partner(Partner(survey.cluster.config.sites[live_site].role))
            status = await survey.submit_image()
            assert (await survey.receive_batch(status)).processing_site == live_site
            async with asyncio.timeout(TIMEOUT_S):
                while not survey.inspector.has_object("archive", status.summary.object_key):
                    await asyncio.sleep(0.1)
            await survey.cluster.start_nodes(dead_site)
            await survey.wait_for_identical_sites()


async def test_image_in_flight_survives_a_restart_of_the_whole_cluster(tiny_cluster):
    async with run_survey(tiny_cluster) as survey:
        await survey.observe_image()
        await tiny_cluster.pause_nodes("base")
        status = await survey.submit_image(Milestone.HELD)
        await asyncio.gather(*map(tiny_cluster.kill_nodes, tiny_cluster.config.sites))
        await asyncio.gather(*map(tiny_cluster.start_nodes, tiny_cluster.config.sites))
        await survey.receive_batch(status)
        await survey.observe_image()
        await survey.wait_for_identical_sites()


async def test_new_reference_is_used_once_one_processing_site_holds_it(tiny_cluster):
    async with run_survey(tiny_cluster) as survey:
        await asyncio.gather(*map(tiny_cluster.pause_nodes, ("base", "main")))
        paths = SKY.write_exposure(tiny_cluster.directory / "second", 100, alert_count=0).paths
        await survey.ingest.add_reference(paths, "second", wait=Milestone.HELD)
        before = await survey.submit_image(Milestone.HELD)
        await tiny_cluster.resume_nodes("base")
        await survey.receive_batch(before)
        await survey.ingest.add_reference(paths, "second", wait=Milestone.SAVED)
        during = await survey.submit_image()
        await survey.receive_batch(during)
        await tiny_cluster.resume_nodes("main")
        await survey.ingest.add_reference(paths, "second", timeout_s=math.inf)
        after = await survey.submit_image()
        await survey.receive_batch(after)
        reference_ids = [status.manifests[0].reference_id for status in (before, during, after)]
        assert reference_ids == ["first", "second", "second"]
