"""The demo's script, while a user presses the dashboard's buttons."""

import asyncio
import contextlib
import random

import playwright.async_api
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from polaris_relay.model.errors import ConflictError
from polaris_relay.testbed.scenario.definition import (
    CameraTable,
    Fault,
    Scenario,
)
from polaris_relay.testbed.scenario.demo import create_demo_scenario
from polaris_relay.testbed.scenario.record import RunClock
from polaris_relay.testbed.scenario.runner import ScenarioRun, run_scenario
from polaris_relay.testbed.scenario.scaling import scale_scenario
from polaris_relay.testbed.scenario.script import FaultScript
from tests.dashboard.browser import isolate_network, open_dashboard  # noqa: F401
from tests.polling import wait_until

pytestmark = pytest.mark.slow

LINK = "base-main-primary"


async def test_script_never_undoes_what_the_user_did(start_cluster):
    cluster = await start_cluster(relays_per_site=1, network="proxy")

    async def start_script():
        script = FaultScript(cluster, Scenario(CameraTable(1), faults=(Fault(links=(LINK,), duration_s=1),)))
        script.start(RunClock(), lambda description, is_recovery: None)
        return script

    def list_step_states(script):
        return [step.state for step in script.get_states().script[:2]]

    # The user cuts the link before the script does, and restores it before the script would.
    script = await start_script()
    await script.set_state("links", LINK, False)
    task = asyncio.create_task(script.play_fault(0))
    await wait_until(lambda: list_step_states(script)[0] == "skipped")
    await script.set_state("links", LINK, True)
    await task
    assert script.get_states().links[LINK] and list_step_states(script) == ["skipped", "skipped"]

    # The user restores the link that the script cut, and cuts it again.
    script = await start_script()
    task = asyncio.create_task(script.play_fault(0))
    await wait_until(lambda: list_step_states(script)[0] == "done")
    await asyncio.gather(script.set_state("links", LINK, True), script.set_state("links", LINK, False))
    await task
    assert not script.get_states().links[LINK] and list_step_states(script) == ["done", "skipped"]

    await script.finish()
    assert script.get_states().links[LINK]
    with pytest.raises(ConflictError, match="locked"):
        await script.set_state("links", LINK, False)


@pytest.mark.parametrize("core_count", [2, 8], ids=["one ledger", "three ledgers"])
async def test_demo_passes_while_its_buttons_are_pressed_at_random(page, tmp_path, monkeypatch, core_count):
    scenario = scale_scenario(create_demo_scenario(core_count), speedup=3)
    scenario = replace(scenario, cluster=replace(scenario.cluster, profile="tiny", relays_per_site=1))
    messages, errors, is_page_open = [], [], asyncio.Event()
    record_run = ScenarioRun.record_run

    async def record_run_with_open_page(*arguments):
        await is_page_open.wait()  # On two cores, the first step can otherwise pass while the page loads.
        return await record_run(*arguments)

    monkeypatch.setattr(ScenarioRun, "record_run", record_run_with_open_page)
    page.on("pageerror", lambda error: errors.append(error))
    run = asyncio.create_task(run_scenario(scenario, tmp_path, dashboard_port=0, on_progress=messages.append))
    try:
        await wait_until(lambda: run.done() or any("Dashboard: " in text for text in messages), timeout_s=200)
        await open_dashboard(page, next(text for text in messages if "Dashboard: " in text).split()[-1])
        is_page_open.set()
        await expect(page.locator("#script [aria-current]")).to_contain_text("Cut base-main-primary")
        buttons, rng = page.locator("[data-fault-path]"), random.Random(14)
        await expect(buttons.first).to_be_enabled()
        while await buttons.first.is_enabled():
            with contextlib.suppress(playwright.async_api.TimeoutError):  # The buttons have just been locked.
                await buttons.nth(rng.randrange(await buttons.count())).click(timeout=3000)
            await asyncio.sleep(rng.expovariate(1.0))
        report = await run
    finally:
        run.cancel()
        await asyncio.wait([run])
    assert report.is_passed, (report.violations, messages)
    assert sum(event.description.startswith("USER") for event in report.fault_events) >= 5
    assert errors == []
