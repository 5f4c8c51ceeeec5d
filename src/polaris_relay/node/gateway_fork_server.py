"""The process from which a gateway's stream workers are forked, and the main process's handle on it.

The fork server imports the workers' modules and creates their TLS context once. The workers therefore start
in milliseconds, and share the context's session ticket keys, which Python has no function to set. It has no
threads and no event loop, and it exits when its socket to the main process closes.
"""

import asyncio
import contextlib
import gc
import logging
import os
import pickle
import signal
import socket
import sys
from collections.abc import Callable, Sequence

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import RetryableError
from polaris_relay.node.logs import exit_after_crash

_PID_BYTES = 4
_MAX_DESCRIPTORS = 8
_START_TIMEOUT_S = 60.0

logger = logging.getLogger(__name__)


class ForkServer:
    """Starts the process again if it has exited or hangs."""

    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self._config = config
        self._node_name = node_name
        self._lock = asyncio.Lock()
        self._process: asyncio.subprocess.Process | None = None
        self._socket: socket.socket

    async def fork_worker(self, descriptors: Sequence[int], previous_pid: int) -> int:
        """Return the new worker's process ID. Raises RetryableError if the fork server has failed.

        `previous_pid` is the killed worker that the new one replaces, or 0. It is reaped only now, so that
        no other process could have taken its ID when it was killed.
        """
        async with self._lock:
            try:
                if self._process is None:
                    await self.start_process()
                socket.send_fds(self._socket, [previous_pid.to_bytes(_PID_BYTES)], descriptors)
                async with asyncio.timeout(_START_TIMEOUT_S):
                    reply = await asyncio.get_running_loop().sock_recv(self._socket, _PID_BYTES)
                if not reply:
                    raise ConnectionResetError("the process has exited")
            except OSError as error:
                await self.close()
                raise RetryableError(f"the fork server has failed: {error!r}") from error
        return int.from_bytes(reply)

    async def close(self) -> None:
        if (process := self._process) is not None:
            self._process = None
            self._socket.close()
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def start_process(self) -> None:
        # Only the main process reports to systemd. A worker uses no BLAS threads.
        environment = os.environ | {"NOTIFY_SOCKET": "", "OPENBLAS_NUM_THREADS": "1"}
        command = sys.executable, "-P", "-m", "polaris_relay.node.gateway_worker"
        log_level = logging.getLevelName(logger.getEffectiveLevel())
        self._socket, server_socket = socket.socketpair()
        self._socket.setblocking(False)
        with server_socket:
            descriptor = server_socket.fileno()
            self._process = await asyncio.create_subprocess_exec(
                *command, stdin=asyncio.subprocess.PIPE, pass_fds=[descriptor], env=environment
            )
        assert self._process.stdin is not None
        self._process.stdin.write(pickle.dumps((self._config, self._node_name, log_level, descriptor)))
        self._process.stdin.close()


def serve_fork_requests(descriptor: int, run_worker: Callable[..., None]) -> None:
    """Call `run_worker` in a new process for each request on `descriptor`, with the request's descriptors."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the main process too.
    gc.freeze()  # The workers' collections would otherwise copy the shared pages.
    with socket.socket(fileno=descriptor) as connection, contextlib.suppress(ConnectionError):
        while True:
            request, descriptors, _, _ = socket.recv_fds(connection, _PID_BYTES, _MAX_DESCRIPTORS)
            if not request:
                return
            if previous_pid := int.from_bytes(request):
                with contextlib.suppress(ChildProcessError):  # An earlier fork server started that worker.
                    os.waitpid(previous_pid, 0)
            if (pid := os.fork()) == 0:
                connection.close()
                try:
                    run_worker(*descriptors)
                except BaseException as error:
                    exit_after_crash(error)
                os._exit(0)
            for worker_descriptor in descriptors:
                os.close(worker_descriptor)
            connection.sendall(pid.to_bytes(_PID_BYTES))
