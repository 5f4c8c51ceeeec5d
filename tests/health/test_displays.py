"""Injects each fault into one running cluster, and compares what every display says about it."""

import asyncio
import itertools
import os
import shutil

import pytest
import pytest_asyncio
from blake3 import blake3
from msgspec.structs import replace
from playwright.async_api import async_playwright, expect

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.conditions import LinkChange
from polaris_relay.testbed.site_pipeline import register_pipelines
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.dashboard.browser import open_dashboard
from tests.health.displays import Displays, retry_assertions

CHROMIUM_PATH = shutil.which("chromium")
pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not CHROMIUM_PATH, reason="chromium is not on PATH"),
    pytest.mark.asyncio(loop_scope="module"),
]
expect.set_options(timeout=60_000)

DEADLINE_S = 5
PROCESSING_RELAYS = ["base-relay-0", "main-relay-0"]
FAILING_PIPELINE = """
from polaris_relay.pipeline.plugin import Detections

def detect_changes(science, reference, parameters):
    if science.path.name.startswith("D001"):
        raise ZeroDivisionError("bad flat field")
    return Detections([1], [2], [100], [1])
"""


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
            assert {
                name: sites[name]["backlog"]["image_count"] for name in expected_counts
            } == expected_counts

        await retry_assertions(check)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def shared_observatory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("health")
    environment = register_pipelines(directory / "plugins", {"failing-1": "failing_pipeline:detect_changes"})
    (directory / "plugins/failing_pipeline.py").write_text(FAILING_PIPELINE)
    options = ClusterOptions(
        profile="tiny",
        network="proxy",
        relays_per_site=1,
        environments={"*": environment},
        edit_config=lambda config: replace(config, cluster=replace(config.cluster, deadline_s=DEADLINE_S)),
    )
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


@pytest_asyncio.fixture(loop_scope="module")
async def observatory(shared_observatory):
    """A healthy cluster with a new dashboard. Every test must leave the cluster able to recover."""
    page, errors = shared_observatory.page, []
    await shared_observatory.wait_for_problems()
    await shared_observatory.wait_for_backlogs(base=0, main=0, archive=0)
    page.on("pageerror", lambda error: errors.append(error))
    async with serve_dashboard(shared_observatory.cluster.config) as url:
        await open_dashboard(page, url)
        yield shared_observatory
        await page.goto("about:blank")
    await asyncio.gather(
        *map(shared_observatory.cluster.start_nodes, shared_observatory.cluster.config.sites)
    )
    assert errors == []


async def test_healthy_cluster_is_healthy_everywhere(observatory):
    status = await observatory.compare_displays()
    assert status["publishing"]["site"] is not None


async def test_broken_workers_are_named_with_their_import_error(observatory):
    (path := observatory.directory / "plugins/numba.py").write_text("raise ImportError('libabsent.so.1')")
    try:
        await observatory.restart_nodes(PROCESSING_RELAYS)
        image_id = await observatory.ingest_exposure()
        await observatory.find_image(image_id, "ImportError: libabsent.so.1")
        status = await observatory.compare_displays("pipeline_broken", "publication_stalled")
        broken = [problem for problem in status["problems"] if problem["kind"] == "pipeline_broken"]
        assert sorted(problem["subject"] for problem in broken) == PROCESSING_RELAYS
        assert all("ImportError: libabsent.so.1" in problem["message"] for problem in broken)
        assert [status["site_health"][site]["state"] for site in ("base", "main")] == ["degraded"] * 2
        assert status["publishing"]["site"] is None
        listing = await observatory.read_output("pipeline", "list")
        assert ["builtin-1", "yes", "broken", "broken"] in map(str.split, listing.splitlines())
        assert "libabsent.so.1" in listing
        assert "libabsent.so.1" in (await observatory.run_command("pipeline", "activate", "failing-1"))[1]
    finally:
        path.unlink()


async def test_failed_and_skipped_detectors_are_counted_with_their_reasons(observatory):
    await observatory.read_output("pipeline", "activate", "failing-1")
    failing_id = await observatory.ingest_exposure()
    await observatory.read_output("pipeline", "activate", "builtin-1")
    await observatory.compare_displays("detectors_lost")
    skipped_id = await observatory.ingest_exposure(field="no-such-field")
    await observatory.compare_displays("subtraction_failed", "detectors_lost")

    for output in [await observatory.read_output(command) for command in ("status", "report", "images")]:
        assert "1 failed (D001: " in output and "bad flat field" in output
        assert "6 skipped (D000: no matching reference" in output
    await observatory.find_image(failing_id, "bad flat field")
    await observatory.find_image(skipped_id, "no matching reference")
    assert (await observatory.read_json("report"))["failed_image_ids"] == [skipped_id]
    await expect(observatory.page.locator(f"[data-image-id={skipped_id}]")).to_have_attribute(
        "data-state", "failed"
    )
    await expect(observatory.page.locator(f"[data-image-id={failing_id}] .mark")).to_be_visible()
    metrics = await observatory.read_metrics("main-ledger")
    assert (metrics["polaris_failed_detectors_total"], metrics["polaris_skipped_detectors_total"]) == (1, 6)
    assert "bad flat field" in observatory.cluster.get_log_path("main-ledger").read_text()

    await observatory.read_output("reprocess", skipped_id, "--reference-id", "sky")
    await observatory.read_output("reprocess", failing_id)
    status = await observatory.compare_displays()
    assert status["timeliness"]["recovered_detector_count"] == 7


async def test_overdue_images_give_one_share_beyond_the_chart_and_after_a_restart(observatory):
    await observatory.set_link_state("summit-base", "down")
    try:
        image_ids = await observatory.ingest_data_files(50)

        async def check_overdue_count():
            assert (await observatory.read_json("status"))["timeliness"]["state_counts"]["overdue"] == 50

        await retry_assertions(check_overdue_count)
        kinds = ("publication_stalled", "site_partitioned", "link_down")
        await observatory.compare_displays(*kinds)
        await observatory.wait_for_backlogs(summit=0, base=50, main=50)
        await observatory.find_image(image_ids[0], "no link is up")
        async with serve_dashboard(observatory.cluster.config) as url:
            await open_dashboard(observatory.page, url)
            await observatory.compare_displays(*kinds)
            figure = await observatory.read_page("[data-figure=on-time]")
            assert "last 24 h" in figure and "50 overdue" in figure
    finally:
        await observatory.set_link_state("summit-base", "up")


async def test_dead_main_site_is_down_with_an_estimated_backlog(observatory):
    await observatory.cluster.kill_nodes("main")
    await observatory.wait_for_problems("site_down")
    publishing = observatory.page.locator("[data-figure=publishing]")
    await expect(publishing).to_contain_text("main is down; base takes over")
    image_ids = [await observatory.ingest_exposure() for _ in range(3)]
    await observatory.wait_for_backlogs(main=3, archive=0)
    # A ledger cannot tell a dead site from a cut one. The rule PolarisSiteDown uses the scrape's result.
    status = await observatory.compare_displays("site_down", metric_kinds=["site_partitioned", "link_down"])
    assert status["site_health"]["main"]["state"] == "down" and status["publishing"]["site"] == "base"
    backlog = observatory.page.locator("[data-figure=backlog]")
    await expect(backlog).to_contain_text("3 images")
    await expect(backlog).to_contain_text("at main, estimated")
    await observatory.find_image(image_ids[-1], "because main was unreachable")


async def test_batch_without_a_gateway_is_not_delivered_and_then_late(observatory):
    await asyncio.gather(*map(observatory.cluster.kill_nodes, ["base-gateway-0", "main-gateway-0"]))
    image_id = await observatory.ingest_exposure()
    column = observatory.page.locator(f"[data-image-id={image_id}]")
    await expect(column).to_have_attribute("data-state", "undelivered")
    await asyncio.sleep(DEADLINE_S)
    status = await observatory.compare_displays("alerts_not_delivered", "node_down")
    assert status["problems"][0]["message"].startswith("Alerts are not being delivered")
    assert (await observatory.read_json("report"))["undelivered_image_ids"] == [image_id]
    await observatory.find_image(image_id, "not delivered, because no gateway is up")

    await observatory.cluster.start_nodes("main")
    await expect(column).to_have_attribute("data-state", "late")
    assert image_id in (await observatory.read_json("report"))["late_image_ids"]


async def test_dead_ledger_is_one_node_down(observatory):
    await observatory.cluster.kill_nodes("main-ledger")
    status = await observatory.compare_displays("node_down")
    assert [problem["subject"] for problem in status["problems"]] == ["main-ledger"]
    assert status["site_health"]["main"]["state"] == "degraded" and status["unreachable_sites"] == {}
    await expect(observatory.page.locator("[data-node=main-ledger]")).to_contain_text("down")
    await expect(observatory.page.locator("[data-node=main-gateway-0]")).to_contain_text("up")


async def test_partial_image_is_named_until_its_files_arrive(observatory):
    camera, paths = observatory.camera, sorted((observatory.directory / "image-0").iterdir())
    declaration = await camera.declare_object(
        create_declaration(ObjectKey(ObjectKind.IMAGE, "partial"), paths)
    )
    await camera.upload_files(declaration, paths[:4])
    try:
        await observatory.compare_displays("images_partial", "detectors_lost")
        await observatory.find_image("partial", f"{paths[4].name}, {paths[5].name}")
        assert "partial: 2 files missing" in await observatory.read_output("images")
        assert (await observatory.read_json("report"))["partial_image_ids"] == ["partial"]
        await expect(observatory.page.locator("[data-image-id=partial] .mark")).to_be_visible()
    finally:
        await camera.upload_files(declaration, paths[4:])
    await observatory.compare_displays()


async def test_lost_file_is_named_with_what_to_do(observatory):
    await observatory.set_link_state("summit-base", "down")
    await observatory.wait_for_problems("site_partitioned", "link_down")
    (image_id,) = await observatory.ingest_data_files(1)
    (directory,) = observatory.cluster.list_data_directories("summit-relay-0")
    (path,) = directory.glob(f"images/*/{image_id}/log.dat")
    path.chmod(0o644)
    path.write_bytes(bytes(2000))
    # For BLOCK_TIMEOUT_S after the upload, the relay would forward the intact bytes from its cache.
    await observatory.restart_nodes(["summit-relay-0"])
    await observatory.set_link_state("summit-base", "up")
    try:
        status = await observatory.compare_displays("files_lost")
        assert f"log.dat of image/{image_id}" in status["problems"][0]["message"]
        await observatory.find_image(image_id, "no site has an intact copy of log.dat: ingest it again")
    finally:
        await observatory.camera.ingest_image([observatory.directory / "log.dat"], image_id)


async def test_storage_error_is_named_with_its_cause(observatory):
    (directory,) = observatory.cluster.list_data_directories("archive-relay-0")
    path = directory / "images" / blake3(b"blocked").hexdigest()[:3] / "blocked"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("A regular file in place of the image's directory makes each write fail with ENOTDIR.")
    try:
        await observatory.camera.ingest_image([__file__], "blocked")
        status = await observatory.compare_displays("storage_failing")
        assert status["problems"][0]["subject"] == "archive-relay-0"
        await observatory.find_image("blocked", "Not a directory")
    finally:
        path.unlink()
