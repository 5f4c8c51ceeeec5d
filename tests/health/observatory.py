"""A running cluster with a camera and a browser, which the tests of one module share."""

import asyncio
import contextlib
import itertools
import os
import shutil

import pytest
from playwright.async_api import async_playwright, expect

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.model.api import Milestone
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.network.conditions import LinkChange
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.dashboard.browser import open_dashboard
from tests.health.displays import Displays, retry_assertions

CHROMIUM_PATH = shutil.which("chromium")
MARKS = [
    pytest.mark.slow,
    pytest.mark.skipif(not CHROMIUM_PATH, reason="chromium is not on PATH"),
    pytest.mark.asyncio(loop_scope="module"),
]
expect.set_options(timeout=60_000)


class Observatory(Displays):
    def __init__(self, cluster, page, camera, directory):
        super().__init__(cluster, page)
        self.camera = camera
        self.directory = directory
        self.sky = SyntheticSky(PROFILES["tiny"], seed=1)
        self._indexes = itertools.count()

    async def ingest_exposure(self, **options):
        index = next(self._indexes)
        paths = self.sky.write_exposure(self.directory / f"image-{index}", index).paths
        await self.camera.ingest_image(paths, f"image-{index}", **options)
        return f"image-{index}"

    async def repeat_exposure(self, count, **options):
        """Ingest one file of "image-0" as `count` science images, and return their IDs."""
        paths = sorted((self.directory / "image-0").iterdir())[:1]
        image_ids = [f"copy-{next(self._indexes)}" for _ in range(count)]
        for image_id in image_ids:
            await self.camera.ingest_image(paths, image_id, **options)
        return image_ids

    async def ingest_data_files(self, count, **options):
        """Ingest `count` images of one small file that has no detector, and return their IDs."""
        (path := self.directory / "log.dat").write_bytes(os.urandom(2000))
        image_ids = [f"data-{next(self._indexes)}" for _ in range(count)]
        for image_id in image_ids:
            await self.camera.ingest_image([path], image_id, **options)
        return image_ids

    async def restart_nodes(self, names):
        for action in (self.cluster.kill_nodes, self.cluster.start_nodes):
            await asyncio.gather(*map(action, names))

    async def set_link_state(self, name, state):
        await self.cluster.change_link(name, LinkChange(state=state))

    async def wait_for_backlogs(self, **expected_counts):
        async def check():
            sites = (await self.read_json("status"))["site_health"]
            assert all(sites[name]["backlog"] for name in expected_counts)
            assert {
                name: sites[name]["backlog"]["image_count"] for name in expected_counts
            } == expected_counts

        await retry_assertions(check)


@contextlib.asynccontextmanager
async def run_observatory(directory, options):
    """The cluster holds the reference "sky" and the image "image-0"."""
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as camera,
        async_playwright() as playwright,
    ):
        browser = await playwright.chromium.launch(executable_path=CHROMIUM_PATH)
        observatory = Observatory(cluster, await browser.new_page(), camera, directory)
        await camera.add_reference(observatory.sky.write_reference(directory / "reference"), "sky")
        await observatory.ingest_exposure(wait=Milestone.SAVED)
        yield observatory
        await browser.close()


@contextlib.asynccontextmanager
async def open_new_dashboard(observatory):
    """Wait until the cluster is healthy. Afterwards, start every node that the test has killed."""
    page, errors = observatory.page, []
    await observatory.wait_for_problems()
    await observatory.wait_for_backlogs(base=0, main=0, archive=0)
    page.on("pageerror", lambda error: errors.append(error))
    async with serve_dashboard(observatory.cluster.config) as url:
        await open_dashboard(page, url)
        yield
        await page.goto("about:blank")
    await asyncio.gather(*map(observatory.cluster.start_nodes, observatory.cluster.config.sites))
    assert errors == []
