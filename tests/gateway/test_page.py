"""The live alerts of the page for scientists, in Chromium against a real gateway."""

import asyncio
import contextlib
import json
import os
import re
import sys
import time
from pathlib import Path

import pytest
from playwright.async_api import expect
from yarl import URL

from polaris_relay.model.batch import Batch, DetectorResult, DetectorStatus
from polaris_relay.model.withdrawals import Withdrawal
from polaris_relay.security.credentials import create_client_context
from polaris_relay.security.tokens import issue_token, list_tokens, revoke_token
from tests.dashboard.browser import isolate_network, press_by_keyboard  # noqa: F401
from tests.gateway.page_driver import apply_filter, check_layout, open_gateway_page

pytestmark = pytest.mark.asyncio(loop_scope="module")

MAX_ROW_COUNT = 100


async def wait_for_totals(page, **totals):
    for name, count in totals.items():
        await expect(page.locator(f"[data-total={name}]")).to_have_text(f"{count:,}")


class TruncatingProxy:
    """Forwards TCP to a gateway, and closes the connection that exceeds `remaining_bytes`."""

    def __init__(self, url):
        self._url = URL(url)
        self.remaining_bytes = None
        self.truncation_count = 0

    async def forward_connection(self, client_reader, client_writer):
        reader, writer = await asyncio.open_connection(self._url.host, self._url.port)
        await asyncio.gather(self._copy_bytes(client_reader, writer), self._copy_bytes(reader, client_writer))

    async def _copy_bytes(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(4096):
                if self.remaining_bytes is not None:
                    self.remaining_bytes -= len(data)
                    if self.remaining_bytes < 0:
                        self.remaining_bytes, self.truncation_count = None, self.truncation_count + 1
                        return
                writer.write(data)
                await writer.drain()


async def test_stream_resumes_inside_a_large_batch_and_the_list_stays_bounded(gateway):
    proxy = TruncatingProxy(gateway.url)
    server = await asyncio.start_server(proxy.forward_connection, "127.0.0.1")
    url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    with contextlib.closing(server):
        async with open_gateway_page(url, gateway.token) as page:
            await gateway.commit_image("before", 7)
            await wait_for_totals(page, batches=1, alerts=7)
            proxy.remaining_bytes = 200_000
            await gateway.commit_image("large", 40_000)
            for index in range(44):
                await gateway.commit_image(f"small-{index}", 10)
            await wait_for_totals(page, batches=46, alerts=40_447)
            await gateway.commit_image("last", 3)
            await expect(page.locator("#alerts button").first).to_contain_text("last:")
            await wait_for_totals(page, batches=47, alerts=40_450)
            assert proxy.truncation_count == 1
            assert await page.locator("#alerts button").count() == MAX_ROW_COUNT


async def test_withdrawals_and_late_batches_are_marked_while_the_list_is_paused(gateway):
    rows_selector, reason = "#alerts button", "<u>wrong</u> reference"

    async def withdraw_image(image_id):
        withdrawal = Withdrawal((image_id,), reason)
        await gateway.commit_batch(Batch(image_id=f"{image_id}+supp1", results=(), withdrawal=withdrawal))

    async with open_gateway_page(gateway.url, gateway.token) as page:
        await gateway.commit_image("retracted", 3, readout_time=time.time() - 7200)
        await wait_for_totals(page, batches=1)
        await gateway.commit_image("delayed", 4, age_s=3600)
        await expect(page.locator(f"{rows_selector}:has(.badge)")).to_have_text(
            [re.compile("delayed:.*late")] * 4
        )
        await press_by_keyboard(page, rows_selector)
        await page.keyboard.press("End")
        await page.keyboard.press("Enter")
        await withdraw_image("retracted")
        await withdraw_image("overtaken")
        await gateway.commit_image("overtaken", 2)
        await wait_for_totals(page, batches=5, alerts=9, late=1, withdrawals=2)
        await expect(page.locator("#pause-note")).to_contain_text("2 new alerts")
        await expect(page.locator(f"{rows_selector}.withdrawn")).to_have_count(3)
        await expect(page.locator(rows_selector).last).to_be_focused()
        await expect(page.locator("#selection")).to_contain_text(f"Withdrawn: {reason}")
        await expect(page.locator("#notices")).to_contain_text(f"retracted: {reason}")
        await page.keyboard.press("Tab")
        await expect(page.locator(f"{rows_selector}.withdrawn")).to_have_count(5)
        await check_layout(page)


async def test_filter_error_is_at_the_field_and_the_command_selects_the_same_alerts(gateway, tmp_path):
    await gateway.commit_image("command", 60)
    condition = "alertId LIKE 'command:%' AND snr > 10\nAND detector <> 'it''s \"$(exit)\" `x` \\ <u>é</u>!'"
    async with open_gateway_page(gateway.url, gateway.token) as page:
        field = page.locator("#filter")
        running_command = await page.locator("#command").inner_text()
        await apply_filter(page, "band = '🔭' AND snrr > 5")
        await expect(field).to_have_accessible_description(re.compile("snrr"))
        await expect(field).to_have_attribute("aria-invalid", "true")
        assert await page.evaluate("getSelection().toString()") == "snrr"
        await expect(page.locator("#command")).to_have_text(running_command)
        for example in await page.locator("#examples button").all():
            await example.click()
            await expect(page.locator("#connection .badge")).to_have_text("Live")
        await apply_filter(page, condition, "earliest")
        await expect(page.locator("#alerts button").first).to_be_visible()
        await expect(field).to_have_attribute("aria-invalid", "false")
        alert_ids = await page.locator("#alerts b").all_inner_texts()
        await press_by_keyboard(page, "#copy")
        await expect(page.locator("#copy")).to_have_text("Copied")
        command = await page.evaluate("navigator.clipboard.readText()")
        await page.get_by_role("button", name="Sign out").click()
        await page.get_by_label("Subscriber token").fill(gateway.token[:-9])
        await page.keyboard.press("Enter")
        await expect(page.locator("#token")).to_have_accessible_description(re.compile("whole token"))
        await check_layout(page)
    (tmp_path / "polaris.token").write_text(gateway.token)
    (tmp_path / "ca.pem").write_bytes(gateway.ca_path.read_bytes())
    process = await asyncio.create_subprocess_shell(
        f"{command} --no-follow --json",
        cwd=tmp_path,
        env=os.environ | {"PATH": str(Path(sys.executable).parent)},
        stdout=asyncio.subprocess.PIPE,
    )
    batches = map(json.loads, (await process.communicate())[0].splitlines())
    assert sorted(alert["alertId"] for batch in batches for alert in batch["alerts"]) == sorted(alert_ids)
    assert 0 < len(alert_ids) < 60


async def test_revoked_token_returns_to_the_sign_in_form(gateway):
    config = gateway.harness.config
    async with open_gateway_page(gateway.url, issue_token(config, "visitor")) as page:
        await gateway.commit_image("revocation", 3)
        await wait_for_totals(page, alerts=3)
        (token_id,) = (claims.token_id for claims in list_tokens(config) if claims.subject == "visitor")
        context, revocation = create_client_context(config, "admin"), revoke_token(config, token_id)
        (await gateway.http.post("/v1/revocations", data=revocation, ssl=context)).close()
        await expect(page.locator("#token")).to_have_accessible_description(f"token {token_id} is revoked")
        await expect(page.locator("#token")).to_be_focused()
        await expect(page.locator("#alerts button")).to_have_count(0)


async def test_signing_out_leaves_nothing_of_the_user(gateway):
    async with open_gateway_page(gateway.url, gateway.token) as page:
        await page.locator("#filter").press_sequentially("alertId LIKE 'confidential%'")
        await page.get_by_label("Start").select_option("earliest")
        await page.get_by_role("button", name="Apply").click()
        await gateway.commit_image("confidential", 1)
        await page.locator("#alerts button", has_text="confidential").click()
        await page.locator("#ra").press_sequentially("confidential")
        await page.get_by_role("button", name="Plot").click()
        await expect(page.locator("#position-error")).to_contain_text("confidential")
        await page.get_by_role("button", name="Sign out").click()
        assert "confidential" not in await page.content()
        await page.get_by_label("Subscriber token").fill(gateway.token)
        await page.keyboard.press("Enter")
        await expect(page.locator("#connection .badge")).to_have_text("Live")
        for name in ("filter", "ra", "dec"):
            await page.locator(f"#{name}").press("Control+z")
            await expect(page.locator(f"#{name}")).to_have_value("", timeout=1)
        await expect(page.get_by_label("Start")).to_have_value("latest")


async def test_list_is_ordered_by_readout_and_names_what_was_not_searched(gateway):
    async with open_gateway_page(gateway.url, gateway.token) as page:
        await gateway.commit_image("newest", 2)
        await gateway.commit_image("replayed", 2 * MAX_ROW_COUNT, readout_time=1e9)
        await wait_for_totals(page, batches=2)
        await expect(page.locator("#alerts button").first).to_contain_text("newest:")
        await expect(page.locator("#alerts button").last).to_contain_text("2001-09-09")
        failure = DetectorResult("R11", DetectorStatus.FAILED, "unreadable pixels")
        await gateway.commit_batch(Batch(image_id="failed", results=(failure,)))
        await gateway.commit_batch(Batch(image_id="unpaired", results=(), empty_reason="no reference"))
        await wait_for_totals(page, batches=4, incomplete=2)
        await expect(page.locator("#notices")).to_contain_text("failed: detector R11: unreadable pixels")
        await expect(page.locator("#notices")).to_contain_text("unpaired: no reference")
        await check_layout(page)


async def test_subscription_continues_if_a_new_filter_is_invalid_or_meets_an_outage(gateway):
    async with open_gateway_page(gateway.url, gateway.token) as page:
        await gateway.commit_image("first", 1)
        await wait_for_totals(page, batches=1)
        await apply_filter(page, "snrr > 5")
        await expect(page.locator("#filter")).to_have_accessible_description(re.compile("snrr"))
        await gateway.commit_image("second", 1)
        await wait_for_totals(page, batches=2)
        await gateway.process.kill()
        await expect(page.locator("#connection .badge")).to_have_text("Reconnecting")
        await apply_filter(page, "snr > 0")
        await expect(page.locator("#filter")).to_have_accessible_description(re.compile("previous filter"))
        await gateway.process.start()
        await gateway.harness.wait_until_ready()
        await gateway.commit_image("third", 1)
        await wait_for_totals(page, batches=3)


async def test_open_light_curve_follows_the_gateway(gateway):
    point = {
        "image_id": "old",
        "status": "detected",
        "readout_time": "2027-01-01T00:00:00Z",
        "magnitude": None,
    }
    reply = {"json": [point | {"midpoint_mjd_tai": 61406.0}], "headers": {"Polaris-Warning": "see `attest`"}}
    async with open_gateway_page(gateway.url, gateway.token) as page:
        await page.clock.install()
        await page.route("**/v1/lightcurve?*", lambda route: route.fulfill(**reply))
        for name in ("ra", "dec"):
            await page.locator(f"#{name}").fill("10")
        await page.get_by_role("button", name="Plot").click()
        curve = page.locator("#curve")
        await expect(curve).to_contain_text("1 detection")
        await expect(curve).to_contain_text("zero point")
        await expect(curve.locator(".caution code")).to_have_text("attest")
        reply = {"status": 503, "json": {"error": "the gateway is starting"}}
        await page.clock.fast_forward(60_000)
        await expect(curve).to_contain_text("may be outdated: the gateway is starting")
        reply = {"json": []}
        await page.clock.fast_forward(60_000)
        await expect(curve).to_have_text("No exposure covers this position.")


async def test_only_the_files_of_the_page_are_served(gateway):
    for name in ("topology.js", "..%2Fpage.py"):
        async with gateway.http.get(URL(f"/static/{name}", encoded=True)) as response:
            assert response.status == 404
