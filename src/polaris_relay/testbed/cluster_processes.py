"""Runs a node in its own process group, restarts it when it exits, and injects process faults."""

import asyncio
import contextlib
import logging
import os
import signal
import sys
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Literal

from polaris_relay.testbed import cluster_reaper

NodeState = Literal["running", "paused", "killed"]

MIN_RESTART_INTERVAL_S = 1.0
SHUTDOWN_TIMEOUT_S = 3.0
"""Time from SIGTERM to SIGKILL. Nodes keep their promises through a SIGKILL, so this can be short."""

logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def run_reaper() -> AsyncIterator[asyncio.StreamWriter]:
    """Run the process of `cluster_reaper` and yield its standard input."""
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-I", "-S", cluster_reaper.__file__),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.DEVNULL,
        start_new_session=True,
    )
    assert process.stdin is not None
    try:
        yield process.stdin
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


class SupervisedProcess:
    """A command and its child processes. Every method is idempotent."""

    def __init__(
        self,
        command: Sequence[str],
        environment: Mapping[str, str],
        log_path: Path,
        reaper: asyncio.StreamWriter,
    ) -> None:
        self.log_path = log_path
        self.state: NodeState = "killed"
        self.pid: int | None = None
        """Also the process group ID. None while no process runs."""
        self.restart_count = 0
        """Number of times that the process exited without a call of `kill` or `stop`."""
        self._command = command
        self._environment = environment
        self._reaper = reaper
        self._lock = asyncio.Lock()
        self._supervisor: asyncio.Task[None] | None = None
        self._stop_requested = asyncio.Event()

    async def start(self) -> None:
        """Start a killed process, or resume a paused one."""
        async with self._lock:
            self.resume()
            if self.state == "killed":
                await self._wait_for_exit()
                process = await self._spawn_process()
                self.state = "running"
                self._stop_requested.clear()
                self._supervisor = asyncio.create_task(self._supervise_process(process))

    def pause(self) -> None:
        if self.state == "running":
            self.state = "paused"
            self._signal_group(signal.SIGSTOP)

    def resume(self) -> None:
        if self.state == "paused":
            self.state = "running"
            self._signal_group(signal.SIGCONT)

    async def kill(self) -> None:
        async with self._lock:
            self._disable_restarts()
            self._signal_group(signal.SIGKILL)
            await self._wait_for_exit()

    async def stop(self) -> None:
        self.resume()
        self._disable_restarts()
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGTERM)
        try:
            await self._wait_for_exit(SHUTDOWN_TIMEOUT_S)
        finally:
            await self.kill()

    def _disable_restarts(self) -> None:
        self.state = "killed"
        self._stop_requested.set()

    async def _wait_for_exit(self, timeout_s: float | None = None) -> None:
        if self._supervisor is not None:
            await asyncio.wait([self._supervisor], timeout=timeout_s)

    async def _spawn_process(self) -> asyncio.subprocess.Process:
        with self.log_path.open("ab") as log_file:
            process = await asyncio.create_subprocess_exec(
                *self._command,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=self._environment,
                start_new_session=True,
            )
        self.pid = process.pid
        self._reaper.write(f"{process.pid}\n".encode())
        return process

    async def _supervise_process(self, process: asyncio.subprocess.Process) -> None:
        while True:
            earliest_restart_time = time.monotonic() + MIN_RESTART_INTERVAL_S
            exit_status = await process.wait()
            self._signal_group(signal.SIGKILL)
            self._reaper.write(f"{-process.pid}\n".encode())
            self.pid = None
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._stop_requested.wait(), earliest_restart_time - time.monotonic())
            if self._stop_requested.is_set():
                return
            logger.warning("restarting a node: exit_status=%d log=%s", exit_status, self.log_path)
            self.restart_count += 1
            process = await self._spawn_process()
            # A fault that was requested while no process ran applies to the new one.
            if self.state != "running":
                self._signal_group(signal.SIGSTOP if self.state == "paused" else signal.SIGKILL)

    def _signal_group(self, signal_number: int) -> None:
        # macOS reports EPERM instead of ESRCH for a group that holds only zombies.
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(self.pid, signal_number)
