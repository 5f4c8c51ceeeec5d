"""Runs one node of any role as the current process."""

import asyncio
import contextlib
import errno
import faulthandler
import fcntl
import importlib
import logging
import os
import signal
import sys
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path

import uvloop

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import get_node
from polaris_relay.model.errors import ConfigError, ConflictError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.node.disk_monitor import DiskMonitor, probe_disk
from polaris_relay.node.garbage_collection import start_periodic_collection
from polaris_relay.node.logs import configure_logging, exit_after_crash, handle_loop_exception
from polaris_relay.node.watchdog import monitor_event_loop, monitor_progress, start_watchdog
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.security.credentials import create_server_context
from polaris_relay.security.generations import GenerationTable

LOCK_FILE_NAME = "node.lock"
_LOCK_TIMEOUT_S = 3.0
"""A killed predecessor holds the lock until the kernel has completed its pending disk writes."""

logger = logging.getLogger(__name__)

_DISK_TIMEOUT_SHARE = 1 / 3
"""Of `watchdog_timeout_s`. The default leaves an image most of its deadline after a takeover."""
_SWITCH_INTERVAL_S = 0.001
"""Behind an event loop that is never idle, a thread waits this long after each system call."""


def run_node(config: ClusterConfig, node_name: str, log_level: str = "info") -> None:
    """Run `node_name` until SIGINT or SIGTERM. An unhandled exception in any thread ends the process."""
    node = get_node(config, node_name)
    create_server_context(config, node_name)  # Raises ConfigError before anything is written to disk.
    generations = GenerationTable(config)
    generations.validate_own_generation(node_name)
    configure_logging(node_name, log_level)
    generations.store_configured_generations()
    faulthandler.enable()
    raise_open_file_limit()
    # Only this role's modules are imported, which bounds start-up time and memory.
    run_role = getattr(importlib.import_module(f"polaris_relay.node.{node.role}"), f"run_{node.role}")
    start_periodic_collection()
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    timeout_s = config.settings.watchdog_timeout_s

    async def run_monitored_role() -> None:
        disk_monitor = DiskMonitor(partial(probe_disk, lock_descriptor), _DISK_TIMEOUT_SHARE * timeout_s)
        monitor_task = asyncio.create_task(disk_monitor.run_checks())
        options = {"disk_monitor": disk_monitor} if node.role is NodeRole.RELAY else {}
        try:
            await run_role(config, node_name, **options)
        finally:
            monitor_task.cancel()

    with lock_data_directory(Path(node.data_directory)) as lock_descriptor:
        logger.info("node starting", extra={"pid": os.getpid(), "data_directory": node.data_directory})
        run_under_watchdog(run_monitored_role, timeout_s)
        logger.info("node stopped")


def run_under_watchdog(run_role: Callable[[], Awaitable[None]], watchdog_timeout_s: float) -> None:
    """Run `run_role` under the watchdog, and cancel it on SIGINT or SIGTERM."""
    threading.excepthook = lambda arguments: exit_after_crash(arguments.exc_value)
    start_watchdog(watchdog_timeout_s)
    with contextlib.ExitStack() as shutdown_monitor:

        async def supervise_role() -> None:
            asyncio.get_running_loop().set_exception_handler(handle_loop_exception)
            monitor_task = asyncio.create_task(monitor_event_loop(watchdog_timeout_s))
            role_task = asyncio.ensure_future(run_role())

            def handle_signal() -> None:
                # Shutdown never reports progress, so it is limited to `watchdog_timeout_s`.
                shutdown_monitor.enter_context(monitor_progress("shutdown"))
                role_task.cancel()

            for signal_number in (signal.SIGINT, signal.SIGTERM):
                asyncio.get_running_loop().add_signal_handler(signal_number, handle_signal)
            await _wait_for_role(role_task)
            monitor_task.cancel()

        uvloop.run(supervise_role())


async def _wait_for_role(role_task: Awaitable[None]) -> None:
    try:
        await role_task
    except asyncio.CancelledError:
        return
    except ConfigError:
        raise
    except OSError as error:
        if error.errno in (errno.EADDRINUSE, errno.EADDRNOTAVAIL, errno.EACCES):
            raise ConfigError(f"cannot start the node: {error}; `polaris doctor` checks this host") from error
        exit_after_crash(error)
    except Exception as error:
        exit_after_crash(error)


@contextlib.contextmanager
def lock_data_directory(directory: Path) -> Iterator[int]:
    """Lock `directory`, and yield the lock's descriptor. Raises ConflictError if another process holds it.

    Unlike flock, a POSIX record lock is not inherited, so an orphaned worker never blocks a restart.
    """
    directory.mkdir(parents=True, exist_ok=True)
    deadline = time.monotonic() + _LOCK_TIMEOUT_S
    with (directory / LOCK_FILE_NAME).open("ab") as lock_file:
        while True:
            try:
                fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except (BlockingIOError, PermissionError) as error:
                if time.monotonic() > deadline:
                    raise ConflictError(
                        f"another node process is using data_directory={directory}"
                    ) from error
                time.sleep(0.05)
        yield lock_file.fileno()
