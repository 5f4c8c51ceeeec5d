"""Tells the summit's ledgers that a watcher runs, and its problems, or that it has been retired."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable
from pathlib import Path

from blake3 import blake3

from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.errors import NotFoundError, PolarisError
from polaris_relay.model.watchers import WATCHERS_PATH, WatcherHeartbeat, WatcherProblems
from polaris_relay.security.credentials import choose_client_name


def _open_pool(config: ClusterConfig) -> contextlib.closing[ConnectionPool]:
    credential_name = choose_client_name(config, "ingest", "admin")
    return contextlib.closing(ConnectionPool(config, credential_name, reloads_config=True))


def _list_summit_ledgers(config: ClusterConfig) -> list[str]:
    return config.list_ledgers(config.get_site(SiteRole.SOURCE))


async def send_heartbeats(
    config: ClusterConfig, directory: Path, journal_path: Path, get_problems: Callable[[], WatcherProblems]
) -> None:
    """Run until cancelled. A heartbeat that fails is not logged, because `polaris status` reports it."""
    host, directory_name = socket.gethostname(), os.fsencode(directory).decode(errors="replace")
    journal_id = blake3(os.fsencode(journal_path)).hexdigest(16)
    interval_s = config.settings.link_timeout_s

    async def send_to_ledger(ledger: str) -> None:
        heartbeat = WatcherHeartbeat(host, directory_name, get_problems(), journal_id)
        with contextlib.suppress(PolarisError):
            await connections.send_request(
                ledger, Request.with_json("PUT", WATCHERS_PATH, heartbeat, interval_s)
            )

    requests: dict[str, asyncio.Task[None]] = {}
    with _open_pool(config) as connections:
        async with asyncio.TaskGroup() as tasks:
            while True:
                for ledger in _list_summit_ledgers(connections.get_config()):
                    if ledger not in requests or requests[ledger].done():
                        requests[ledger] = tasks.create_task(send_to_ledger(ledger))
                await asyncio.sleep(interval_s)


async def forget_watcher(config: ClusterConfig, name: str) -> None:
    """Raises RetryableError unless every summit ledger answers, and NotFoundError if none knows `name`."""
    request = Request("DELETE", WATCHERS_PATH, {"name": name})
    with _open_pool(config) as connections:
        requests = (connections.send_request(ledger, request) for ledger in _list_summit_ledgers(config))
        results = await asyncio.gather(*requests, return_exceptions=True)
    errors = [result for result in results if isinstance(result, BaseException)]
    for error in errors:
        if len(errors) == len(results) or not isinstance(error, NotFoundError):
            raise error
