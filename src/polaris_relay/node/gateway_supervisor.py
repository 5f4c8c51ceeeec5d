"""Starts one stream worker, keeps it up to date, and replaces it when it exits or hangs."""

import asyncio
import contextlib
import logging
import math
import socket
import time
from collections import deque

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.arrival_log import MAX_LOGGED_BATCHES
from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.state import UPDATE_INTERVAL_S, Arrival, GatewayState, ServedBatch, UpdateReceiver
from polaris_relay.gateway.state_changes import compute_changes
from polaris_relay.model.errors import RetryableError
from polaris_relay.runtime.fork_server import ForkServer
from polaris_relay.runtime.rpc import RpcChannel

_RESTART_DELAY_S = 0.2
_START_TIMEOUT_S = 60.0
_MAX_QUEUED_BYTES = 4 * 1024**2
"""A worker that misses a fresh batch in an update reads it from the store instead."""

logger = logging.getLogger(__name__)


class WorkerSupervisor:
    def __init__(
        self,
        config: ClusterConfig,
        fork_server: ForkServer,
        index: int,
        backend: GatewayBackend,
        listener: socket.socket,
    ) -> None:
        """Connections wait in the backlog of `listener` while its worker restarts."""
        self._config = config
        self._fork_server = fork_server
        self._index = index
        self._backend = backend
        self._listener = listener
        self._state = GatewayState()
        self._fresh_batches: list[ServedBatch] = []
        self._arrivals = deque[Arrival](maxlen=MAX_LOGGED_BATCHES)
        self._preview: ServedBatch | None = None
        self._is_update_due = asyncio.Event()
        self._reply_time = -math.inf
        self.has_started = False

    @property
    def is_responsive(self) -> bool:
        return time.monotonic() < self._reply_time + UPDATE_INTERVAL_S + self._config.settings.link_timeout_s

    def publish_state(
        self, state: GatewayState, fresh_batches: list[ServedBatch], arrivals: list[Arrival]
    ) -> None:
        self._state = state
        self._arrivals += arrivals
        self._fresh_batches += fresh_batches
        excess_bytes = sum(len(batch.data) for batch in self._fresh_batches[:-1]) - _MAX_QUEUED_BYTES
        while excess_bytes > 0:
            excess_bytes -= len(self._fresh_batches.pop(0).data)
        self._is_update_due.set()

    def publish_preview(self, preview: ServedBatch) -> None:
        self._preview = preview
        self._is_update_due.set()

    async def supervise_worker(self) -> None:
        while True:
            try:
                await self._run_worker()
            except* RetryableError as errors:
                logger.error("restarting a stream worker: %s", errors.exceptions[0])
            self._backend.counters["worker_restarts"] += 1
            await asyncio.sleep(_RESTART_DELAY_S)

    async def _run_worker(self) -> None:
        """The fork server kills a hung worker when it starts the replacement."""
        descriptors = self._listener.fileno(), self._backend.cutouts.ring.descriptor
        connection, pid = await self._fork_server.fork_worker(self._index, *descriptors)
        self._backend.processes.add_worker(pid)
        try:
            channel = await RpcChannel.open(connection)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(channel.serve_object(self._backend))
                await self._send_updates(channel)
        finally:
            self._backend.processes.remove_worker(pid)
            await self._backend.close_worker_streams(pid)

    async def _send_updates(self, channel: RpcChannel) -> None:
        """Raises RetryableError when the worker has exited or hangs."""
        sent_state: GatewayState | None = None
        while True:
            self._is_update_due.clear()
            state, batches, self._fresh_batches = self._state, self._fresh_batches, []
            preview, self._preview = self._preview, None
            arrivals = list(self._arrivals)
            self._arrivals.clear()
            changes = None if state is sent_state else compute_changes(sent_state or GatewayState(), state)
            update = channel.call_method(UpdateReceiver.apply_update, changes, batches, preview, arrivals)
            timeout_s = (
                _START_TIMEOUT_S if sent_state is None else self._config.settings.watchdog_timeout_s / 3
            )
            self._backend.counters.update(await _wait_for_reply(asyncio.create_task(update), timeout_s))
            sent_state, self.has_started = state, True
            self._reply_time = time.monotonic()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(UPDATE_INTERVAL_S):
                    await self._is_update_due.wait()


async def _wait_for_reply(call: asyncio.Task[dict[str, int]], timeout_s: float) -> dict[str, int]:
    """Count intervals instead of reading a clock, so that a pause of the whole node is not a hang."""
    try:
        for _ in range(1 + int(timeout_s / UPDATE_INTERVAL_S)):
            await asyncio.wait([call], timeout=UPDATE_INTERVAL_S)
            if call.done():
                return call.result()
    finally:
        call.cancel()
    raise RetryableError(f"no reply for timeout_s={timeout_s:g}")
