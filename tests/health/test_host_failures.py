"""What the displays say about a cluster with three ledgers and two relays at each site."""

import asyncio
import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path

import pytest
import pytest_asyncio
from msgspec.structs import replace
from playwright.async_api import expect

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.deployment.topology import OCEAN_LINKS
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.conditions import LinkChange
from tests.dashboard.browser import isolate_network, open_dashboard  # noqa: F401
from tests.health.displays import retry_assertions
from tests.health.observatory import MARKS, run_observatory

pytestmark = MARKS


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def shared_observatory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("hosts")
    topology = "[sites.archive]\ncapacity_gb = 0.05\nrelay_count = 1\nledger_count = 1\n"
    (directory / "topology.toml").write_text(topology)
    options = ClusterOptions(
        profile="tiny",
        network="proxy",
        ledgers_per_site=3,
        worker_count=1,
        topology=directory / "topology.toml",
    )
    async with run_observatory(directory, options) as observatory:
        yield observatory


def find_problem(status, kind):
    return next(problem for problem in status["problems"] if problem["kind"] == kind)


@contextlib.asynccontextmanager
async def hide_sites(config, sites):
    """Yield the configuration of an operator whose requests to the ledgers and relays of `sites` time out."""
    writers = []
    async with await asyncio.start_server(
        lambda reader, writer: writers.append(writer), "127.0.0.1"
    ) as server:
        port = server.sockets[0].getsockname()[1]
        hidden_nodes = {
            name: replace(node, http_port=port)
            for name, node in config.nodes.items()
            if node.site in sites and node.role is not NodeRole.GATEWAY
        }
        try:
            yield replace(config, nodes=config.nodes | hidden_nodes)
        finally:
            for writer in writers:
                writer.close()


async def test_no_image_is_overdue_while_batches_commit_in_time(observatory):
    overdue_counts = []

    async def sample_ledger(name):
        while True:
            overdue_counts.append((await client.get_ledger_status(name)).overdue_count)
            await asyncio.sleep(0.01)

    async with AsyncOperatorClient(observatory.cluster.config) as client, asyncio.TaskGroup() as tasks:
        samplers = [tasks.create_task(sample_ledger(f"{site}-ledger")) for site in ("summit", "base", "main")]
        await observatory.repeat_exposure(70, wait=Milestone.SAVED)
        for sampler in samplers:
            sampler.cancel()
    assert set(overdue_counts) == {0}
    await observatory.compare_displays()
    await expect(observatory.page.locator("#events .critical")).to_have_count(0)


async def test_advice_after_one_and_two_dead_ledgers_is_what_happens(observatory):
    page, cluster = observatory.page, observatory.cluster
    await cluster.kill_nodes("base-ledger")
    problem = find_problem(await observatory.compare_displays("node_down"), "node_down")
    assert (
        "base still votes with 2 of 3 ledgers; if another fails, images that name base" in problem["message"]
    )
    assert "`polaris hosts replace 127.0.0.1`" in problem["action"]
    await expect(page.locator("#problems code")).to_have_text("polaris hosts replace 127.0.0.1")
    await observatory.find_image(await observatory.ingest_exposure(), "alerts, published by")

    await cluster.kill_nodes("base-ledger-1")
    status = await observatory.compare_displays("ledger_majority_lost", "node_down")
    message = find_problem(status, "ledger_majority_lost")["message"]
    assert "base cannot vote with 1 of 3 ledgers" in message and "new images need main" in message
    await expect(page.locator("[data-site=base] .badge")).to_have_text(["cannot vote", "degraded"])
    assert "degraded, cannot vote" in await observatory.read_output("status")
    await observatory.find_image(await observatory.ingest_exposure(), "alerts, published by main")
    await cluster.start_nodes("base")
    await observatory.wait_for_problems()

    await asyncio.gather(*map(cluster.kill_nodes, ["summit-ledger", "summit-ledger-1"]))
    status = await observatory.compare_displays("ledger_majority_lost", "node_down")
    message = find_problem(status, "ledger_majority_lost")["message"]
    assert "no image gets its batch. The camera can still submit images" in message
    assert status["publishing"]["site"] is None
    image_id = await observatory.ingest_exposure()
    await observatory.find_image(image_id, "it waits for a majority of the ledgers of summit")
    await cluster.start_nodes("summit")
    await observatory.find_image(image_id, "alerts, published by")


async def test_dead_relays_are_named_with_their_files_and_the_network_is_not_blamed(observatory):
    page = observatory.page
    await observatory.cluster.kill_nodes("base-relay-0")  # Unlike main, base keeps no second copies here.
    status = await observatory.compare_displays("node_down", "files_unavailable")
    message, base = find_problem(status, "files_unavailable")["message"], status["sites"]["base"]
    assert "which are on base-relay-0: 0 at risk" in message and "fetched again" in message
    assert 0 < base["unavailable_count"] == base["image_count"] - base["held_count"]
    assert status["site_health"]["base"]["backlog"]["image_count"] == base["unavailable_count"]
    await expect(page.locator("[data-site=base]")).to_contain_text("awaits a relay")
    await observatory.cluster.start_nodes("base")
    await observatory.wait_for_problems()

    await asyncio.gather(*map(observatory.cluster.kill_nodes, ["main-relay-0", "main-relay-1"]))
    kinds = ("relays_down", "node_down", "files_unavailable")
    # The ledgers of other sites cannot tell dead relays from cut links.
    status = await observatory.compare_displays(
        *kinds, metric_kinds=[*kinds, "site_partitioned", "link_down"]
    )
    assert "Every relay of main is down (main-relay-0, main-relay-1)" in status["problems"][0]["message"]
    assert status["publishing"]["reason"] == "no relay of main is up; base takes over"
    assert "Repair the" not in await observatory.read_output("status")


async def test_latency_is_the_longest_wait_and_ignores_a_readout_in_the_future(observatory):
    tile = observatory.page.locator("[data-figure=latency]")
    (future_id,) = await observatory.repeat_exposure(1, readout_time=time.time() + 86_400)
    await observatory.find_image(future_id, "alerts, published by")
    await observatory.set_link_state("summit-base", "down")
    try:
        image_ids = await observatory.repeat_exposure(3)

        async def check_wait():
            words = (await tile.locator("strong").inner_text()).split()
            assert words[0] == ">" and float(words[1]) >= 3
            assert f" s so far ({image_ids[0]}: " in await observatory.read_output("status")

        await retry_assertions(check_wait)
    finally:
        await observatory.set_link_state("summit-base", "up")
    await expect(tile.locator("strong")).not_to_contain_text(">")
    assert f"({image_ids[-1]}: " in await observatory.read_output("status")


async def test_dashboard_on_each_side_of_an_ocean_cut_says_what_it_cannot_see(observatory):
    page, config = observatory.page, observatory.cluster.config
    try:
        await asyncio.gather(*(observatory.set_link_state(name, "blackhole") for name in OCEAN_LINKS))
        await observatory.wait_for_problems("site_partitioned", "link_down")
        image_id = await observatory.ingest_exposure()
        for hidden_sites, expected_figures in (
            (["main", "archive"], {"publishing": "base", "on-time": "%", "latency": " s"}),
            (["summit", "base"], dict.fromkeys(["publishing", "on-time", "latency", "backlog"], "unknown")),
        ):
            async with hide_sites(config, hidden_sites) as side_config, serve_dashboard(side_config) as url:
                await open_dashboard(page, url)
                for site in hidden_sites:
                    await expect(page.locator(f"[data-site={site}]")).to_have_attribute(
                        "data-state", "unknown"
                    )
                    await expect(page.locator(f"[data-node={site}-ledger] b")).to_have_text("unknown")
                    await expect(page.locator("#problems")).to_contain_text(f"Site {site} is down or cut off")
                for figure, text in expected_figures.items():
                    await expect(page.locator(f"[data-figure={figure}] strong")).to_contain_text(text)
                await expect(page.locator("[data-site=main]")).not_to_contain_text("none")
                kinds = page.locator("#problems li").evaluate_all(
                    "items => items.map(item => item.dataset.kind)"
                )
                assert set(await kinds) == {"site_down", "site_partitioned", "link_down"}
                await expect(page.locator(f"[data-image-id={image_id}]")).to_have_count(
                    int("main" in hidden_sites)
                )
    finally:
        await asyncio.gather(*(observatory.set_link_state(name, "up") for name in OCEAN_LINKS))


async def test_relay_without_its_disk_is_named_during_and_after_the_refill(observatory):
    cluster, name = observatory.cluster, "archive-relay-0"
    (directory,) = cluster.list_data_directories(name)
    if not os.path.ismount("/dev/shm") or directory.stat().st_dev != os.stat("/").st_dev:
        pytest.skip("needs a second file system below the one of the data directory")
    links = ["main-archive", "base-archive"]
    conditions = {link: cluster.get_link_conditions(link) for link in links}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as mount_point:
        await cluster.kill_nodes(name)
        directory.symlink_to(disk := shutil.move(directory, mount_point))
        await cluster.start_nodes(name)
        await observatory.compare_displays()

        await cluster.kill_nodes(name)
        directory.unlink()
        for link in links:
            await cluster.change_link(link, LinkChange(rate_mbps=0.5))
        await cluster.start_nodes(name)
        try:
            status = await observatory.compare_displays("disk_not_mounted", "disk_refilling")
            assert "was on the file system at /dev/shm" in status["problems"][0]["message"]
            assert f"{name} started on an empty data directory" in status["problems"][1]["message"]
            await expect(observatory.page.locator("[data-site=archive]")).not_to_contain_text("stalled")
        finally:
            for link in links:
                await cluster.change_link(link, LinkChange(rate_mbps=conditions[link].rate_mbps))
        message = (await observatory.compare_displays("disk_not_mounted"))["problems"][0]["message"]
        shutil.rmtree(disk)
    Path(message.partition("delete ")[2].split()[0]).unlink()
    await observatory.restart_nodes([name])
    await observatory.compare_displays()


async def test_file_that_does_not_fit_is_named_although_the_disk_has_free_space(observatory):
    """It leaves the archive full, so it is the last test."""
    (path := observatory.directory / "large.dat").write_bytes(os.urandom(49 * 10**6))
    await observatory.camera.ingest_image([path], "large")
    status = await observatory.compare_displays("disk_full")
    assert "large.dat of image/large needs 49 MB" in status["problems"][0]["message"]
    assert not status["sites"]["archive"]["is_full"]
    await observatory.find_image("large", "the disk is full: archive-relay-0 has space for")
