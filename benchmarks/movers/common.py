"""The interface between goodput.py and a mover, and the link and process handling that the peers share."""

import asyncio
import contextlib
import os
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from pathlib import Path
from typing import NamedTuple

from polaris_relay.testbed.network.conditions import LinkChange, LinkConditions
from polaris_relay.testbed.network.netns import NetnsEmulator
from polaris_relay.testbed.network.single_link import LINK_NAME, run_single_link

SERVER_STARTUP_TIMEOUT_S = 20


class Workload(NamedTuple):
    source_directory: Path
    source_paths: list[Path]
    run_directory: Path
    """Empty at first, and deleted after the run."""
    conditions: LinkConditions


class PreparedTransfer(NamedTuple):
    """A transfer whose servers are running and whose bytes have not started to cross the link."""

    run_transfer: Callable[[], Coroutine[None, None, None]]
    count_received_bytes: Callable[[], Awaitable[int]]
    change_link: Callable[[LinkChange], Awaitable[None]]
    output_directories: list[Path]
    """The copies are somewhere below these directories, under their original names."""


class PeerLink:
    """Runs a peer's programs at the two ends of one emulated link."""

    def __init__(self, network: NetnsEmulator, workload: Workload) -> None:
        self.sender_address = network.get_link_address(LINK_NAME, 0)
        self.receiver_address = network.get_link_address(LINK_NAME, 1)
        self.output_directory = workload.run_directory / "output"
        self.output_directory.mkdir()
        self.log_path = workload.run_directory / "peer.log"
        self._network = network
        self._processes: list[asyncio.subprocess.Process] = []

    async def start_program(self, site: str, command: Sequence[str]) -> asyncio.subprocess.Process:
        with self.log_path.open("ab") as log_file:
            process = await asyncio.create_subprocess_exec(
                *self._network.wrap_command(site, command),
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                cwd=self.log_path.parent,
                start_new_session=True,
            )
        self._processes.append(process)
        return process

    async def start_servers(self, *commands: Sequence[str]) -> list[asyncio.subprocess.Process]:
        servers = [await self.start_program("receiver", command) for command in commands]
        list_command = self._network.wrap_command(
            "receiver", ["ss", "-H", "--listening", "--tcp", "--udp", "-n"]
        )
        deadline = time.monotonic() + SERVER_STARTUP_TIMEOUT_S
        while len(subprocess.check_output(list_command).splitlines()) < len(commands):
            if time.monotonic() > deadline:
                raise RuntimeError(f"the server is not listening: log={self.log_path.read_text()[-1000:]}")
            await asyncio.sleep(0.1)
        return servers

    async def run_clients(self, *commands: Sequence[str], site: str = "sender") -> None:
        for process in [await self.start_program(site, command) for command in commands]:
            if await process.wait() != 0:
                log_tail = self.log_path.read_text()[-1000:]
                raise RuntimeError(f"client failed: exit_status={process.returncode} log={log_tail}")

    def describe_transfer(self, run_transfer: Callable[[], Coroutine[None, None, None]]) -> PreparedTransfer:
        return PreparedTransfer(
            run_transfer,
            lambda: asyncio.to_thread(self._count_written_bytes),
            lambda change: self._network.change_link(LINK_NAME, change),
            [self.output_directory],
        )

    async def aclose(self) -> None:
        for process in self._processes:
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                await process.wait()

    def _count_written_bytes(self) -> int:
        """Count allocated blocks, because a file that is written out of order has holes."""
        statuses = [path.stat() for path in self.output_directory.rglob("*.bin")]
        return sum(min(status.st_size, status.st_blocks * 512) for status in statuses)


@contextlib.asynccontextmanager
async def open_peer_link(workload: Workload) -> AsyncIterator[PeerLink]:
    async with (
        run_single_link(NetnsEmulator, workload.conditions) as network,
        contextlib.aclosing(PeerLink(network, workload)) as link,
    ):
        yield link


def partition_files(workload: Workload, process_count: int) -> list[Path]:
    """Return a directory for each process, with hard links to an equal share of the source files."""
    directories = []
    for index in range(min(process_count, len(workload.source_paths))):
        directories.append(workload.run_directory / f"share-{index}")
        directories[-1].mkdir()
        for path in workload.source_paths[index::process_count]:
            (directories[-1] / path.name).hardlink_to(path)
    return directories
