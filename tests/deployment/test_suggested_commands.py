"""The commands that `polaris status` suggests, in a deployment whose hosts have different addresses."""

import asyncio
import json
import re

import pytest

from polaris_relay.config.file import load_config
from polaris_relay.deployment.bundles import group_nodes_by_host
from tests.deployment.loopback import TIMEOUT_S, run_deployment, write_loopback_config

pytestmark = pytest.mark.slow


async def test_suggested_command_replaces_exactly_the_dead_host(tmp_path):
    async with run_deployment(write_loopback_config(tmp_path, {"base": 3})) as deployment:
        host = deployment.config.nodes["base-ledger-1"].host
        names = group_nodes_by_host(deployment.config)[host]
        await deployment.stop_nodes(*names)
        problems = []
        async with asyncio.timeout(TIMEOUT_S):
            while {problem["subject"] for problem in problems} != set(names):
                problems = json.loads(await deployment.run_command("status", "--json"))["problems"]
        (command,) = {re.search("`polaris (.*)`", problem["action"])[1] for problem in problems}
        assert command == f"hosts replace {host}"
        await deployment.run_command(*command.split())
        assert [
            name for name, node in load_config(deployment.config_path).nodes.items() if node.generation
        ] == names
