"""A complete cluster on one machine: a process for each node, joined by emulated links."""

import asyncio
import contextlib
import fcntl
import json
import os
import sys
import time
import urllib.request
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Self

import aiohttp

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import load_config, validate_config, write_config
from polaris_relay.config.toml_tables import suggest_choice
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.model.errors import ConflictError, InvalidInputError, PolarisError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.runtime.durable import write_private_file
from polaris_relay.security.credentials import (
    SUBSCRIBER_TOKEN_FILE,
    create_client_context,
    get_ca_path,
    get_credential_path,
)
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.cluster_control import (
    Command,
    EmulatedLinkStatus,
    LinkCommand,
    LocalClusterStatus,
    NodeCommand,
    ProcessStatus,
    serve_commands,
)
from polaris_relay.testbed.cluster_processes import NodeState, SupervisedProcess, run_reaper
from polaris_relay.testbed.network.addresses import reserve_address_block
from polaris_relay.testbed.network.conditions import (
    DIRECTIONS,
    Direction,
    LinkChange,
    LinkConditions,
    LinkCounters,
)
from polaris_relay.testbed.network.emulator import NetworkEmulator, NetworkName
from polaris_relay.testbed.network.selection import select_emulator
from polaris_relay.testbed.site_pipeline import install_site_pipeline

MAX_STARTUP_RESTARTS = 3
READINESS_POLL_INTERVAL_S = 0.1


def _exclude_from_proxy(hosts: Iterable[str]) -> None:
    """Make the subscribers of this process and its children reach `hosts` directly."""
    proxies = urllib.request.getproxies()
    if "https" in proxies and proxies.get("no") != "*":
        os.environ["no_proxy"] = ",".join(sorted({*hosts, *proxies.get("no", "").split(",")} - {""}))


class ClusterStartError(PolarisError):
    """A node did not become ready. The message ends with the last line of its log."""


class LocalCluster:
    """An asynchronous context manager that runs the cluster. Entering it waits until every node is ready.

    A `directory` that held a cluster before keeps its data and credentials. A `target` is the name of a node,
    or of a site for all of its nodes.
    """

    config: ClusterConfig
    network: NetworkEmulator
    network_notice: str | None
    """Why the `proxy` emulator is in use and what it cannot do. None with `netns`."""
    subscriber_token: str

    def __init__(
        self, directory: Path, options: ClusterOptions | None = None, python_path: str = sys.executable
    ) -> None:
        """The nodes run in the interpreter `python_path`, which may have another release installed."""
        self._python_path = python_path
        self.directory = directory.resolve()
        self.options = options or ClusterOptions()
        self.config_path = self.directory / "polaris.toml"
        self.description_path = self.directory / "cluster.json"
        """Exists only while the cluster is running, from the time when it is ready."""
        self._processes: dict[str, SupervisedProcess] = {}
        self._exit_stack = contextlib.AsyncExitStack()

    async def __aenter__(self) -> Self:
        plan = plan_cluster(self.options)
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(self._lock_directory())
            self.description_path.unlink(missing_ok=True)
            addresses = stack.enter_context(contextlib.closing(reserve_address_block(str(self.directory))))
            emulator_class, self.network_notice = await select_emulator(self.options.network)
            self.network = emulator_class(plan.config, addresses)
            self._write_config_and_credentials()
            _exclude_from_proxy(node.host for node in self.config.nodes.values())
            stack.push_async_callback(self.network.close)
            await self.network.start(plan.link_conditions)
            self._create_processes(await stack.enter_async_context(run_reaper()))
            stack.push_async_callback(self._stop_nodes)
            for process in self._processes.values():
                await process.start()
            await stack.enter_async_context(
                serve_commands(self.directory, addresses.listener, self._run_command)
            )
            await self.wait_until_ready(timeout_s=180)
            self._write_description()
            stack.callback(self.description_path.unlink, missing_ok=True)
            self._exit_stack = stack.pop_all()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._exit_stack.aclose()

    @property
    def ca_path(self) -> Path:
        return get_ca_path(self.config)

    @property
    def network_name(self) -> NetworkName:
        return self.network.name

    def list_nodes(self, target: str | None = None) -> list[str]:
        names = [name for name, node in self.config.nodes.items() if target in (None, name, node.site)]
        if not names:
            suggestion = suggest_choice(str(target), [*self.config.all_sites, *self.config.nodes])
            raise InvalidInputError(f"unknown site or node {target!r}; {suggestion}")
        return names

    def list_gateway_urls(self, site: str | None = None) -> list[str]:
        nodes = [self.config.nodes[name] for name in self.list_nodes(site)]
        return [node.url for node in nodes if node.role is NodeRole.GATEWAY]

    def list_data_directories(self, target: str) -> list[Path]:
        return [Path(self.config.nodes[name].data_directory) for name in self.list_nodes(target)]

    def get_log_path(self, node_name: str) -> Path:
        return self.directory / "logs" / f"{node_name}.log"

    def get_pid(self, node_name: str) -> int | None:
        return self._processes[node_name].pid

    def get_node_state(self, node_name: str) -> NodeState:
        return self._processes[node_name].state

    def get_restart_count(self, node_name: str) -> int:
        """Return how often the node exited by itself and was restarted."""
        return self._processes[node_name].restart_count

    async def kill_nodes(self, target: str) -> None:
        """Send SIGKILL to the nodes and their child processes. They stay down until `start_nodes`."""
        await asyncio.gather(*(self._processes[name].kill() for name in self.list_nodes(target)))

    async def pause_nodes(self, target: str) -> None:
        for name in self.list_nodes(target):
            self._processes[name].pause()

    async def resume_nodes(self, target: str) -> None:
        for name in self.list_nodes(target):
            self._processes[name].resume()

    async def start_nodes(self, target: str) -> None:
        """Start the killed nodes and resume the paused ones, without waiting until they are ready."""
        await asyncio.gather(*(self._processes[name].start() for name in self.list_nodes(target)))

    async def wait_until_ready(self, target: str | None = None, timeout_s: float = 60) -> None:
        """Wait until each node that is neither killed nor paused has answered /readyz with status 200."""
        await self._wait_for_route("/readyz", target, timeout_s)

    async def change_link(self, link_name: str, change: LinkChange) -> None:
        await self.network.change_link(link_name, change)

    def get_link_conditions(self, link_name: str, direction: Direction = "forward") -> LinkConditions:
        return self.network.get_conditions(link_name, direction)

    async def get_link_counters(self, link_name: str, direction: Direction = "forward") -> LinkCounters:
        return await self.network.get_counters(link_name, direction)

    async def get_status(self) -> LocalClusterStatus:
        nodes = {
            name: ProcessStatus(
                self.config.nodes[name].site, process.state, process.pid, process.restart_count
            )
            for name, process in self._processes.items()
        }
        links = [
            EmulatedLinkStatus(
                name,
                direction,
                self.get_link_conditions(name, direction),
                await self.get_link_counters(name, direction),
            )
            for name in self.config.links
            for direction in DIRECTIONS
        ]
        return LocalClusterStatus(self.network_name, self.network_notice, nodes, links)

    async def _run_command(self, command: Command) -> LocalClusterStatus:
        match command:
            case NodeCommand("kill", target):
                await self.kill_nodes(target)
            case NodeCommand("pause", target):
                await self.pause_nodes(target)
            case NodeCommand("resume", target):
                await self.resume_nodes(target)
            case NodeCommand("start", target):
                await self.start_nodes(target)
                # Readiness can depend on other nodes and links that are still down.
                await self._wait_for_route("/healthz", target, timeout_s=50)
            case LinkCommand(link_name, change):
                await self.change_link(link_name, change)
        return await self.get_status()

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[None]:
        lock_path = self.directory / "cluster.lock"
        if self.config_path.exists() and not lock_path.exists():
            raise ConflictError(
                f"{self.config_path} does not belong to a local cluster; use another directory"
            )
        self.directory.mkdir(parents=True, exist_ok=True)
        with lock_path.open("ab") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConflictError(f"a cluster is already running in directory={self.directory}") from None
            yield

    def _write_config_and_credentials(self) -> None:
        validate_config(self.network.config)
        write_config(self.network.config, self.config_path)
        self.config = load_config(self.config_path)
        create_credentials(self.config)
        self.subscriber_token = get_credential_path(self.config, SUBSCRIBER_TOKEN_FILE).read_text().strip()

    def _write_description(self) -> None:
        description = {
            "config": str(self.config_path),
            "ca_certificate": str(self.ca_path),
            "subscriber_token": self.subscriber_token,
            "sites": {
                site: {
                    "data_directories": list(map(str, self.list_data_directories(site))),
                    "gateway_urls": self.list_gateway_urls(site),
                }
                for site in self.config.all_sites
            },
        }
        write_private_file(self.description_path, json.dumps(description, indent=2).encode())

    def _create_processes(self, reaper: asyncio.StreamWriter) -> None:
        for name, node in self.config.nodes.items():
            command = [
                self._python_path,
                "-m",
                "polaris_relay",
                "node",
                name,
                "--config",
                str(self.config_path),
            ]
            environment = {**os.environ, **install_site_pipeline(self.directory, node.site)}
            for scope in ("*", node.site, name):
                environment.update(self.options.environments.get(scope, {}))
            log_path = self.get_log_path(name)
            log_path.parent.mkdir(exist_ok=True)
            self._processes[name] = SupervisedProcess(
                self.network.wrap_command(node.site, command), environment, log_path, reaper
            )

    async def _stop_nodes(self) -> None:
        await asyncio.gather(*(process.stop() for process in self._processes.values()))

    async def _wait_for_route(self, route: str, target: str | None, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        restart_limits = {
            name: self.get_restart_count(name) + MAX_STARTUP_RESTARTS for name in self.list_nodes(target)
        }
        connector = aiohttp.TCPConnector(ssl=create_client_context(self.config, "monitor"))
        async with aiohttp.ClientSession(
            connector=connector, timeout=aiohttp.ClientTimeout(total=5)
        ) as session:
            for name in restart_limits:
                url = self.config.nodes[name].url + route
                while self.get_node_state(name) == "running" and not await _probe_url(session, url):
                    self._check_restart_limits(restart_limits)
                    if time.monotonic() > deadline:
                        raise self._create_start_error(name, f"did not answer {route} within {timeout_s} s")
                    await asyncio.sleep(READINESS_POLL_INTERVAL_S)

    def _check_restart_limits(self, restart_limits: dict[str, int]) -> None:
        for name, limit in restart_limits.items():
            if self.get_restart_count(name) >= limit:
                raise self._create_start_error(name, f"exited {MAX_STARTUP_RESTARTS} times while starting")

    def _create_start_error(self, node_name: str, problem: str) -> ClusterStartError:
        log_path = self.get_log_path(node_name)
        last_line = log_path.read_text(errors="replace").strip().rpartition("\n")[2]
        return ClusterStartError(f"node {node_name} {problem}; {log_path} ends with: {last_line}")


async def _probe_url(session: aiohttp.ClientSession, url: str) -> bool:
    try:
        async with session.get(url) as response:
            return response.ok
    except (aiohttp.ClientError, TimeoutError):
        return False
