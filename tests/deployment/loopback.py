"""A deployment written by `polaris init`, in which each site's host is a loopback address."""

import asyncio
import contextlib
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import aiohttp
import pytest

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.deployment.doctor.network_checks import find_bind_error, probe_node
from polaris_relay.deployment.layout import HostLayout
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.model.config_file import load_config, write_config
from polaris_relay.model.credentials import create_client_context
from polaris_relay.testbed.cluster_processes import SupervisedProcess, run_reaper

POLARIS_COMMAND = [sys.executable, "-m", "polaris_relay"]


def run_polaris(*arguments, expected_status=0) -> str:
    result = subprocess.run([*POLARIS_COMMAND, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result.stdout + result.stderr


def create_loopback_layout(directory: Path) -> HostLayout:
    prefix = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    if find_bind_error(f"{prefix}.201", 0):
        pytest.skip("this system has only one loopback address")
    hosts = {site: [f"{prefix}.{201 + index}"] for index, site in enumerate(STANDARD_SITES)}
    return HostLayout(hosts, data_root=str(directory / "data"))


class Deployment:
    """Runs each node from a copy of its host's bundle, as its systemd unit would."""

    def __init__(self, config_path: Path, reaper: asyncio.StreamWriter):
        self.config_path = config_path
        self.directory = config_path.parent
        self.config = load_config(config_path)
        self.processes: dict[str, SupervisedProcess] = {}
        self._reaper = reaper

    async def apply_config(self):
        write_config(self.config, self.config_path)
        await asyncio.to_thread(run_polaris, "init", "--directory", self.directory)

    async def run_command(self, *arguments) -> str:
        return await asyncio.to_thread(run_polaris, *arguments, "--config", self.config_path)

    def list_nodes(self, site: str) -> list[str]:
        return [name for name, node in self.config.nodes.items() if node.site == site]

    async def start_nodes(self, *names: str):
        for name in names:
            bundle = self.directory / "installed" / name
            shutil.copytree(
                self.directory / "hosts" / self.config.nodes[name].host, bundle, dirs_exist_ok=True
            )
            command = [*POLARIS_COMMAND, "node", name, "--config", str(bundle / "polaris.toml")]
            self.processes[name] = SupervisedProcess(
                command, os.environ, self.directory / f"{name}.log", self._reaper
            )
            await self.processes[name].start()
        connector = aiohttp.TCPConnector(ssl=create_client_context(self.config, "monitor"))
        async with aiohttp.ClientSession(connector=connector) as session, asyncio.timeout(90):
            for name in names:
                while not (await probe_node(self.config, session, name)).is_ready:
                    _assert_no_crash(self.processes[name])
                    await asyncio.sleep(0.05)
            await self._wait_for_recovery()

    async def _wait_for_recovery(self):
        async with AsyncOperatorClient(self.config) as client:
            for site in self.config.sites:
                while not (await client.get_site_status(site)).is_recovered:
                    await asyncio.sleep(0.05)

    async def stop_nodes(self, *names: str):
        processes = [self.processes.pop(name) for name in names]
        await asyncio.gather(*(process.stop() for process in processes))
        for process in processes:
            _assert_no_crash(process)

    async def restart_nodes(self, *names: str):
        await self.stop_nodes(*(name for name in names if name in self.processes))
        await self.start_nodes(*names)

    async def restart_each_site(self):
        for site in self.config.sites:
            await self.restart_nodes(*self.list_nodes(site))


def _assert_no_crash(process: SupervisedProcess):
    assert process.restart_count == 0, process.log_path.read_text()[-4000:]


@contextlib.asynccontextmanager
async def run_deployment(config_path: Path):
    async with run_reaper() as reaper:
        deployment = Deployment(config_path, reaper)
        try:
            await deployment.apply_config()
            await deployment.start_nodes(*deployment.config.nodes)
            yield deployment
        finally:
            await deployment.stop_nodes(*deployment.processes)
