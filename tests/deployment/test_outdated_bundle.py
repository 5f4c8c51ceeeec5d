"""An outdated bundle readmits no replaced host and no retired key."""

import pytest

from polaris_relay.config.file import load_config
from polaris_relay.security.generations import GenerationTable
from polaris_relay.testbed.cluster_processes import run_reaper
from tests.deployment.loopback import Deployment, run_deployment, write_loopback_config
from tests.polling import wait_until


@pytest.mark.slow
async def test_outdated_bundle_does_not_readmit_a_replaced_host(tmp_path):
    async with run_reaper() as reaper:
        deployment = Deployment(write_loopback_config(tmp_path), reaper)
        await deployment.apply_config()
        nodes = deployment.config.nodes
        outdated_text = (tmp_path / "hosts" / nodes["summit-ledger"].host / "polaris.toml").read_text()
        await deployment.run_command("hosts", "replace", nodes["base-ledger"].host)
        await deployment.launch_nodes("summit-relay-0")
        log_path = deployment.processes["summit-relay-0"].log_path
        await wait_until(lambda: log_path.exists() and "node starting" in log_path.read_text())
        await deployment.processes["summit-relay-0"].kill()
    installed_path = deployment.get_installed_directory("summit-relay-0") / "polaris.toml"
    installed_path.write_text(outdated_text)
    assert not GenerationTable(load_config(installed_path)).accept_generation("base-relay-0", 0)


@pytest.mark.slow
async def test_gateway_whose_every_key_is_retired_exits(tmp_path):
    async with run_deployment(write_loopback_config(tmp_path)) as deployment:
        for step in ("add-key", "use-key", "retire-key"):
            await deployment.run_command("token", step)
        process = deployment.processes.pop("main-gateway-0")
        await deployment.restart_nodes(*deployment.list_nodes("base"))
        await wait_until(lambda: "Error: every token key" in process.log_path.read_text())
