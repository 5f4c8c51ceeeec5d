"""A deployment written by `polaris init`, in which each site's host is a loopback address."""

import asyncio
import contextlib
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.file import load_config, write_config
from polaris_relay.deployment.doctor.network_checks import find_bind_error, probe_node
from polaris_relay.deployment.layout import HostLayout, create_config
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.model.errors import RetryableError
from polaris_relay.security.credentials import create_client_context
from polaris_relay.testbed.cluster_processes import SupervisedProcess, run_reaper

POLARIS_COMMAND = [sys.executable, "-m", "polaris_relay"]
TIMEOUT_S = 90


def run_polaris(*arguments, expected_status=0, environment=None) -> str:
    command = [*POLARIS_COMMAND, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, env=environment)
    assert result.returncode == expected_status, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result.stdout + result.stderr


def write_loopback_config(directory: Path, host_counts=None, **layout_options) -> Path:
    """Write polaris.toml, with one host at each site that `host_counts` does not list."""
    prefix = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    if find_bind_error(f"{prefix}.201", 0):
        pytest.skip("this system has only one loopback address")
    hosts = {
        site: [
            f"{prefix}.{201 + 10 * site_index + index}" for index in range((host_counts or {}).get(site, 1))
        ]
        for site_index, site in enumerate(STANDARD_SITES)
    }
    config = create_config(HostLayout(hosts, data_root=str(directory / "data"), **layout_options))
    nodes = {name: replace(node, worker_count=1) for name, node in config.nodes.items()}
    write_config(replace(config, nodes=nodes), directory / "polaris.toml")
    return directory / "polaris.toml"


class Deployment:
    """Runs each node from a copy of its host's bundle, as its systemd unit would."""

    def __init__(self, config_path: Path, reaper: asyncio.StreamWriter, environment=os.environ):
        self.environment = environment
        """Selects the release of the commands and nodes that start from now on."""
        self.config_path = config_path
        self.directory = config_path.parent
        self.config = load_config(config_path)
        self.processes: dict[str, SupervisedProcess] = {}
        self.created_processes: list[SupervisedProcess] = []
        """Also those of clients and of replaced hosts."""
        self._reaper = reaper

    async def apply_config(self):
        write_config(self.config, self.config_path)
        await asyncio.to_thread(
            run_polaris, "init", "--directory", self.directory, environment=self.environment
        )

    async def run_command(self, *arguments, **options) -> str:
        options = {"environment": self.environment, **options}
        return await asyncio.to_thread(run_polaris, *arguments, "--config", self.config_path, **options)

    def create_process(self, name: str, *arguments, environment=None) -> SupervisedProcess:
        command = [*POLARIS_COMMAND, *map(str, arguments)]
        log_path = self.directory / f"{name}.log"
        process = SupervisedProcess(command, environment or self.environment, log_path, self._reaper)
        self.created_processes.append(process)
        return process

    def list_nodes(self, site: str) -> list[str]:
        return [name for name, node in self.config.nodes.items() if node.site == site]

    def list_holding_sites(self, image_id: str, paths) -> list[str]:
        """Return the sites whose disks have a byte-identical copy of each of `paths`."""
        expected_files = {(path.name, path.read_bytes()) for path in paths}
        return [site for site in self.config.sites if self._read_files(site, image_id) == expected_files]

    def _read_files(self, site: str, image_id: str) -> set[tuple[str, bytes]]:
        files = set()
        for name in self.list_nodes(site):
            for path in Path(self.config.nodes[name].data_directory).glob(f"images/*/{image_id}/*.fz"):
                with contextlib.suppress(FileNotFoundError):  # A relay may release a surplus copy.
                    files.add((path.name, path.read_bytes()))
        return files

    async def wait_for_site(self, site, is_expected):
        async with AsyncOperatorClient(self.config) as client:
            deadline = time.monotonic() + TIMEOUT_S
            while not is_expected(status := await client.get_site_status(site)):
                assert time.monotonic() < deadline, status
                await asyncio.sleep(0.1)

    async def wait_for_copies(self, paths_by_image):
        """Wait until every site reports a copy and a batch of each image, and check the copies on disk."""
        for site in self.config.sites:
            await self.wait_for_site(
                site,
                lambda status: (
                    status.held_count == status.batch_count == len(paths_by_image)
                    and not status.backlog_count
                    and not status.misplaced_count
                ),
            )
        for image_id, paths in paths_by_image.items():
            assert self.list_holding_sites(image_id, paths) == list(self.config.sites), image_id

    def get_installed_directory(self, name: str) -> Path:
        """Return what /etc/polaris is on the node's host. A replacement has an empty one."""
        return self.directory / "installed" / f"{name}.{self.config.nodes[name].generation}"

    async def launch_nodes(self, *names: str, install_bundle=True):
        for name in names:
            bundle = self.get_installed_directory(name)
            if install_bundle:
                shutil.copytree(
                    self.directory / "hosts" / self.config.nodes[name].host, bundle, dirs_exist_ok=True
                )
            self.processes[name] = self.create_process(
                bundle.name, "node", name, "--config", bundle / "polaris.toml"
            )
            await self.processes[name].start()

    async def start_nodes(self, *names: str, install_bundle=True):
        await self.launch_nodes(*names, install_bundle=install_bundle)
        await self.wait_for_readiness(*names)
        await self.wait_for_recovery()

    async def wait_for_readiness(self, *names: str):
        connector = aiohttp.TCPConnector(ssl=create_client_context(self.config, "monitor"))
        async with aiohttp.ClientSession(connector=connector) as session, asyncio.timeout(TIMEOUT_S):
            for name in names:
                while not (await probe_node(self.config, session, name)).is_ready:
                    assert_no_crash(self.processes[name])
                    await asyncio.sleep(0.05)

    async def wait_for_recovery(self):
        """Wait for every ledger that answers. One that is stopped, or is not admitted yet, does not."""
        async with AsyncOperatorClient(self.config) as client, asyncio.timeout(TIMEOUT_S):
            for ledger in (name for site in self.config.sites for name in self.config.list_ledgers(site)):
                with contextlib.suppress(RetryableError):
                    while not (await client.get_ledger_status(ledger)).is_recovered:
                        await asyncio.sleep(0.05)

    async def stop_nodes(self, *names: str):
        processes = [self.processes.pop(name) for name in names]
        await asyncio.gather(*(process.stop() for process in processes))
        for process in processes:
            assert_no_crash(process)

    async def restart_nodes(self, *names: str):
        await self.stop_nodes(*(name for name in names if name in self.processes))
        await self.start_nodes(*names)

    async def restart_each_site(self):
        for site in self.config.sites:
            await self.restart_nodes(*self.list_nodes(site))


def assert_no_crash(process: SupervisedProcess):
    log = process.log_path.read_text()
    assert process.restart_count == 0, log[-4000:]
    assert [line for line in log.splitlines() if '"exception": ' in line][:1] == []


@contextlib.asynccontextmanager
async def run_deployment(config_path: Path, environment=os.environ):
    async with run_reaper() as reaper:
        deployment = Deployment(config_path, reaper, environment)
        try:
            await deployment.apply_config()
            await deployment.start_nodes(*deployment.config.nodes)
            yield deployment
        finally:
            try:
                await deployment.stop_nodes(*deployment.processes)
            finally:
                await asyncio.gather(*(process.kill() for process in deployment.created_processes))
