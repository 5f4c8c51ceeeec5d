"""Reads every display of one running cluster: the commands, the metrics and the dashboard in Chromium."""

import asyncio
import itertools
import json
import re
import time

import pytest

from polaris_relay.model.identifiers import NodeRole
from polaris_relay.security.credentials import create_client_context
from tests.deployment.servers import fetch_text
from tests.end_to_end.cli_cluster import POLARIS

TIMEOUT_S = 120
MESSAGE_MISMATCH = "a display has other problem messages"
MAX_COMPARISON_COUNT = 10
"""Displays sample at different times, so a few comparisons may fail after `status` shows a change."""


async def retry_assertions(check):
    """Return the result of `check` once its assertions hold, because each display samples at its own time."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return await check()
        except AssertionError:
            if time.monotonic() > deadline:
                raise
        await asyncio.sleep(0.3)


def list_messages(status):
    return [problem["message"] for problem in status["problems"]]


class Displays:
    def __init__(self, cluster, page):
        self.cluster = cluster
        self.page = page

    async def run_command(self, *arguments):
        """Return the exit status, and stdout followed by stderr if the command failed."""
        command = [*POLARIS, *map(str, arguments), "--config", self.cluster.config_path]
        process = await asyncio.create_subprocess_exec(*command, stdout=-1, stderr=-1)
        output, errors = await process.communicate()
        if b"Traceback" in errors:
            pytest.fail(errors.decode())
        return process.returncode, (output if output or not process.returncode else errors).decode()

    async def read_output(self, *arguments):
        exit_status, output = await self.run_command(*arguments)
        assert exit_status == 0, output
        return output

    async def read_json(self, *arguments):
        return json.loads(await self.read_output(*arguments, "--json"))

    async def read_metrics(self, node_name):
        config = self.cluster.config
        url = f"{config.nodes[node_name].url}/metrics"
        _, text = await fetch_text(url, create_client_context(config, "monitor"))
        samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
        return {name: float(value) for name, value in samples}

    async def read_page(self, selector):
        return await self.page.locator(selector).inner_text()

    async def list_metric_problems(self):
        """Return the kinds of problem that any running ledger exports."""
        kinds = set()
        for name, node in self.cluster.config.nodes.items():
            if node.role is NodeRole.LEDGER and self.cluster.get_node_state(name) == "running":
                for series, value in (await self.read_metrics(name)).items():
                    if value and (match := re.fullmatch(r'polaris_problems\{kind="(\w+)"\}', series)):
                        kinds.add(match[1])
        return kinds

    async def wait_for_problems(self, *expected_kinds):
        async def check():
            status = await self.read_json("status")
            assert {problem["kind"] for problem in status["problems"]} == set(expected_kinds), status[
                "problems"
            ]
            return status

        return await retry_assertions(check)

    async def compare_displays(self, *expected_kinds, metric_kinds=None):
        """Return `status --json` once every display shows exactly `expected_kinds` and one on-time share."""
        failure_counts = itertools.count(1)

        async def check():
            status = await self.wait_for_problems(*expected_kinds)
            if (status["health"] == "healthy") != (not expected_kinds):
                pytest.fail(f"health={status['health']} contradicts problems={status['problems']}")
            try:
                return await compare_with_status(status)
            except AssertionError as error:
                # A message can have a count that falls, such as that of a refill, between two samples.
                has_changed = str(error).startswith(MESSAGE_MISMATCH) and list_messages(
                    status
                ) != list_messages(await self.read_json("status"))
                if not has_changed and next(failure_counts) == MAX_COMPARISON_COUNT:
                    pytest.fail(f"a display differed from status in {MAX_COMPARISON_COUNT} comparisons")
                raise

        async def compare_with_status(status):
            text, report = await asyncio.gather(self.read_output("status"), self.read_json("report"))
            messages = list_messages(status)
            assert all(message in text for message in messages), MESSAGE_MISMATCH
            shown_messages = await self.page.locator("#problems p").all_text_contents()
            assert shown_messages == [message.replace("`", "") for message in messages], MESSAGE_MISMATCH
            assert (await self.read_page("#health .badge")).lower() == status["health"]
            assert (status["health"] == "healthy") == (not expected_kinds)
            for name, site in status["site_health"].items():
                assert await self.page.get_attribute(f"[data-site={name}]", "data-state") == site["state"]
            assert await self.list_metric_problems() == set(metric_kinds or expected_kinds)

            assert report["on_time_share"] == status["timeliness"]["on_time_share"]
            share = await self.read_page("[data-figure=on-time] strong")
            counts = await self.read_page("[data-figure=on-time] small")
            assert 0 <= 100 * report["on_time_share"] - float(share.rstrip("%")) + 1e-9 < 0.1
            assert f"{share} within {report['deadline_s']:g} s ({counts})" in text

            exit_status, output = await self.run_command("doctor", "summit-ledger", "--json")
            assert all(
                message in [row["detail"][: len(message)] for row in json.loads(output)]
                for message in messages
            ), MESSAGE_MISMATCH
            assert exit_status == (status["health"] == "critical")
            return status

        return await retry_assertions(check)

    async def find_image(self, image_id, expected_text, expected_status=0):
        """Wait until `status IMAGE_ID` and the dashboard's search show the words of `expected_text`."""
        await self.page.fill("#search input", image_id)
        await self.page.keyboard.press("Enter")

        async def check():
            exit_status, output = await self.run_command("status", image_id)
            assert exit_status == expected_status, output
            for text in (output, await self.read_page("#details")):
                assert expected_text in " ".join(text.split())

        await retry_assertions(check)
        size = self.page.viewport_size
        await self.page.set_viewport_size({"width": 390, "height": 800})
        overflow_px = await self.page.locator("#details").evaluate(
            "node => node.scrollWidth - node.clientWidth"
        )
        assert overflow_px == 0 and "`" not in await self.read_page("#details")
        await self.page.set_viewport_size(size)
        await self.page.keyboard.press("Escape")
