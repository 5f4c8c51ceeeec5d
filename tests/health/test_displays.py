"""Injects each fault into one running cluster, and compares what every display says about it."""

import asyncio
import json

import pytest
import pytest_asyncio
from blake3 import blake3
from msgspec.structs import replace
from playwright.async_api import expect

from polaris_relay.client.declaration import create_declaration
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.site_pipeline import register_pipelines
from tests.dashboard.browser import isolate_network, open_dashboard  # noqa: F401
from tests.dashboard.test_browser import check_layout
from tests.end_to_end.cli_cluster import POLARIS
from tests.health.displays import retry_assertions
from tests.health.observatory import MARKS, run_observatory
from tests.polling import wait_until

pytestmark = MARKS

DEADLINE_S = 5
PROCESSING_RELAYS = ["base-relay-0", "main-relay-0"]
FAILING_PIPELINE = """
from polaris_relay.pipeline.plugin import Detections

def detect_changes(science, reference, parameters):
    if science.path.name.startswith("D001"):
        raise ZeroDivisionError("bad flat field")
    return Detections([1], [2], [100], [1])
"""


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
        edit_config=lambda config: replace(config, settings=replace(config.settings, deadline_s=DEADLINE_S)),
    )
    async with run_observatory(directory, options) as observatory:
        yield observatory


async def test_healthy_cluster_is_healthy_everywhere(observatory):
    status = await observatory.compare_displays()
    assert status["publishing"]["site"] is not None
    (row,) = (await observatory.read_json("report"))["instruments"]
    assert row["latency_s"]["max"] > 0 and "INSTRUMENT" in await observatory.read_output("report")
    assert (await observatory.read_json("report", "--instrument", "absent"))["image_count"] == 0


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
    status = await observatory.compare_displays("subtraction_failed", "detectors_lost")
    message = status["problems"][1]["message"]
    assert f"most recently {skipped_id}: 6 skipped" in message and "bad flat field" not in message
    assert message.endswith(f"Earlier: {failing_id}")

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

    async def list_selected_ids(kind):
        return [image["image_id"] for image in await observatory.read_json("images", "--problems", kind)]

    assert await list_selected_ids("any") == [failing_id, skipped_id]
    assert (await observatory.run_command("reprocess"))[0] == 2
    # K798: a selection refuses the reference of another field, which the image's own ID accepts.
    selection = "--problems", "no_reference", "--reference-id", "sky"
    assert (await observatory.run_command("reprocess", *selection))[0] == 1
    result = await observatory.read_json("reprocess", skipped_id, "--reference-id", "sky")
    assert result["parent_image_id"] == skipped_id
    await observatory.read_output("reprocess", failing_id)
    status = await observatory.compare_displays()
    assert status["timeliness"]["recovered_detector_count"] == 7

    report = await observatory.read_json("report")
    assert (report["failed_image_ids"], report["repaired_image_ids"]) == ([], [failing_id, skipped_id])
    assert (await list_selected_ids("any"), await list_selected_ids("repaired")) == (
        [],
        [failing_id, skipped_id],
    )
    for output in [await observatory.read_output(command) for command in ("status", "report", "images")]:
        assert "repaired" in output and "failed (" not in output and "skipped (" not in output
    await observatory.find_image(skipped_id, "of 6 detectors 6 repaired")
    await expect(observatory.page.locator(f"[data-image-id={skipped_id}]")).to_have_attribute(
        "data-state", "repaired"
    )
    await expect(observatory.page.locator(f"[data-image-id={failing_id}] .mark")).to_have_count(0)


async def test_overdue_images_give_one_share_beyond_the_chart_and_after_a_restart(observatory):
    await observatory.set_link_state("summit-base", "down")
    try:
        await observatory.ingest_data_files(2)
        image_ids = await observatory.repeat_exposure(50)

        async def check_overdue_count():
            assert (await observatory.read_json("status"))["timeliness"]["state_counts"]["overdue"] == 50

        await retry_assertions(check_overdue_count)
        kinds = ("publication_stalled", "site_partitioned", "link_down")
        await observatory.compare_displays(*kinds)
        await observatory.wait_for_backlogs(summit=0, base=52, main=52)
        await expect(observatory.page.locator("#problems")).to_contain_text(
            f"No batch for 50 images past the deadline: {', '.join(image_ids[:5])} and 45 more"
        )
        await check_layout(observatory.page)
        await observatory.page.locator(f"[data-affected-id={image_ids[0]}]").click()
        await expect(observatory.page.locator("#details")).to_contain_text("overdue")
        await observatory.page.keyboard.press("Escape")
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
    await observatory.find_image(
        "x" * 121, "No ledger answers at main, which may have it", expected_status=75
    )

    await observatory.cluster.start_nodes("main-ledger")
    await expect(observatory.page.locator("[data-node=main-ledger]")).to_contain_text("up")
    await observatory.cluster.start_nodes("main")
    await observatory.wait_for_backlogs(main=0)
    assert "peak 3" in await observatory.read_page("[data-site=main]")
    assert "lacks files" not in await observatory.read_page("#events")
    await observatory.find_image("image-0", "main committed")


async def test_batch_without_a_gateway_is_not_delivered_and_then_late(observatory):
    await asyncio.gather(*map(observatory.cluster.kill_nodes, ["base-gateway-0", "main-gateway-0"]))
    image_id = await observatory.ingest_exposure()
    column = observatory.page.locator(f"[data-image-id={image_id}]")
    await expect(column).to_have_attribute("data-state", "undelivered")
    await asyncio.sleep(DEADLINE_S)
    status = await observatory.compare_displays("alerts_not_delivered", "node_down")
    assert status["problems"][0]["message"].startswith("Alerts are not being delivered")
    assert (await observatory.read_json("report"))["undelivered_image_ids"] == [image_id]
    await observatory.find_image(image_id, "not delivered by any gateway")

    await observatory.cluster.start_nodes("main")
    await expect(column).to_have_attribute("data-state", "late")
    assert image_id in (await observatory.read_json("report"))["late_image_ids"]


async def test_dead_single_ledger_is_a_node_down_and_no_site_down(observatory):
    await observatory.cluster.kill_nodes("main-ledger")
    status = await observatory.compare_displays("ledger_majority_lost", "node_down")
    assert [problem["subject"] for problem in status["problems"]] == ["main", "main-ledger"]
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
        await observatory.find_image("partial", "archive partial partial: 2 declared files have not arrived")
        await expect(observatory.page.locator("[data-image-id=partial] .copy.partial")).to_have_count(4)
        await expect(observatory.page.locator("#problems")).to_contain_text("1 partial image: partial")
        assert "partial: 2 files missing" in await observatory.read_output("images")
        assert (await observatory.read_json("report"))["partial_image_ids"] == ["partial"]
        await expect(observatory.page.locator("[data-image-id=partial] .mark")).to_be_visible()
    finally:
        await camera.upload_files(declaration, paths[4:])
    await observatory.compare_displays()
    await observatory.find_image("partial", f"repaired {paths[5].name} did not arrive before sealing; its")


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


async def test_overdue_images_become_unknown_when_the_summit_dies(observatory):
    page, cluster = observatory.page, observatory.cluster
    await observatory.set_link_state("summit-base", "down")
    try:
        await observatory.repeat_exposure(3)
        await expect(page.locator("#problems")).to_contain_text("No batch for 3 images")
        await cluster.kill_nodes("summit")
        await expect(page.locator("#events .unknown", has_text="No batch for 3 images")).to_have_count(1)
        for figure in ("on-time", "latency"):
            await expect(page.locator(f"[data-figure={figure}] strong")).to_have_text("unknown")
        await expect(page.locator("[data-figure=publishing]")).to_contain_text("summit is down")
        assert (await observatory.read_json("status"))["timeliness"]["on_time_share"] is None
        for command in ("status", "report"):
            assert "unknown within 5 s (summit does not answer" in await observatory.read_output(command)

        await asyncio.gather(*map(cluster.kill_nodes, ["base", "main", "archive"]))
        await expect(page.locator("#summary strong")).to_have_text(["none", *["unknown"] * 5])
        await expect(page.locator("#events .resolved", has_text="No batch for 3")).to_have_count(0)
    finally:
        await observatory.set_link_state("summit-base", "up")
    await asyncio.gather(*map(cluster.start_nodes, cluster.config.sites))
    await observatory.compare_displays()
    await expect(page.locator("#events .resolved", has_text="No batch for").first).to_be_attached()


async def test_watcher_names_saved_files_and_is_reported_when_it_exits(observatory):
    (watched := observatory.directory / "watched").mkdir()
    notices = observatory.directory / "saved"
    exit_status, output = await observatory.run_command(
        "ingest", "--watch", watched, "--saved-directory", watched / "saved"
    )
    assert exit_status == 1 and "inside the watched directory" in output
    options = [
        "--watch",
        watched,
        "--settle",
        "0.1",
        "--image-id-pattern",
        ".+",
        "--saved-directory",
        notices,
    ]
    options += ["--journal-directory", observatory.directory / "watch-journal"]
    watcher = await asyncio.create_subprocess_exec(
        *POLARIS, "ingest", *options, "--config", observatory.cluster.config_path
    )
    try:
        await observatory.set_link_state("summit-base", "down")
        paths = observatory.sky.write_exposure(watched / "watched-1", 1000).paths
        await observatory.find_image("watched-1", "no second site has confirmed a copy")
        assert list(notices.iterdir()) == []
        await observatory.set_link_state("summit-base", "up")

        def list_saved_files():
            items = (json.loads(path.read_text()) for path in notices.glob("*.json"))
            return sorted((notice["image_id"], path) for notice in items for path in notice["paths"])

        await wait_until(lambda: len(list_saved_files()) >= len(paths))
        assert list_saved_files() == sorted(("watched-1", str(path)) for path in paths)
        for path in paths:
            path.unlink()
        status = await observatory.compare_displays()
        ((name, is_up),) = status["sites"]["summit"]["watchers"].items()
        assert is_up and name.endswith(f":{watched}")
    finally:
        watcher.kill()
        await watcher.wait()
        await observatory.set_link_state("summit-base", "up")
    assert (await observatory.compare_displays("watcher_down"))["problems"][0]["subject"] == name
    await observatory.restart_nodes(["summit-ledger"])
    await observatory.cluster.wait_until_ready("summit-ledger")
    assert (await observatory.read_json("status"))["sites"]["summit"]["watchers"] == {name: False}
    assert name in (await observatory.run_command("ingest", "--forget-watcher", "absent"))[1]
    await observatory.read_output("ingest", "--forget-watcher", name)
    await observatory.compare_displays()


async def test_search_finds_an_old_alert_with_its_cutouts_or_says_not_found(observatory):
    page = observatory.page
    for _ in range(2):
        image_id = await observatory.ingest_exposure()
    await expect(page.locator("#alerts")).to_contain_text(image_id)
    alert = (await observatory.read_json("fetch", "image-0", "--batch"))["alerts"][-1]
    await page.fill("#search input", alert["alertId"])
    await page.keyboard.press("Enter")
    await expect(page.locator("#details img")).to_have_count(3)
    await expect(page.locator("#details img").last).not_to_have_js_property("naturalWidth", 0)
    await expect(page.locator("#details dt:text-is('alertId') + dd")).to_have_text(alert["alertId"])
    assert float(await observatory.read_page("#details dt:text-is('x') + dd")) == pytest.approx(alert["x"])
    await page.keyboard.press("Escape")
    for text, expected in (
        ("image-0:D000:999999", "not found"),
        ("absent:D000:0", "not found"),
        ("image-0:D000", "invalid alert ID"),
    ):
        await page.fill("#search input", text)
        await page.keyboard.press("Enter")
        await expect(page.locator("#details")).to_contain_text(expected)
        await page.keyboard.press("Escape")


async def test_focus_stays_on_its_alert_and_the_stale_banner_stays_in_view(observatory):
    page = observatory.page
    async with serve_dashboard(observatory.cluster.config) as url:
        await open_dashboard(page, url)
        await expect(page.locator("#alerts")).to_contain_text(await observatory.ingest_exposure())
        await page.locator("[data-alert-id]").first.focus()
        alert_id = await page.evaluate("document.activeElement.dataset.alertId")
        for _ in range(3):
            await expect(page.locator("#alerts")).to_contain_text(await observatory.ingest_exposure())
            assert await page.evaluate("document.activeElement.dataset.alertId") == alert_id
    await expect(page.locator("#error")).to_contain_text("not updating")
    await page.evaluate("scrollTo(0, document.body.scrollHeight)")
    assert await page.evaluate("scrollY") > 200
    await expect(page.locator("#error")).to_be_in_viewport(ratio=1)
