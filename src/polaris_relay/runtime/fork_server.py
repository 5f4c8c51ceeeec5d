"""A child process that imports a node's worker code once, and forks workers that share those pages.

Invariants:
- The server's standard input is a socket whose other end only the node holds. At its end of file, however the
  node ended, the server kills every worker and exits. On Linux, the workers also end with a killed server.
- A worker is reaped only after it has been sent SIGKILL, so its process ID cannot have been reused.
- On Linux, a worker's descendants end with it, also those in another process group or session. The worker
  adopts their orphans while it lives, so each child of the server that is no worker is a dead worker's.
- The server has one thread and no event loop, so forking is safe.
- Workers keep the node's CPU priority.
"""

import asyncio
import contextlib
import ctypes
import gc
import glob
import os
import pickle
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Callable, Collection, Mapping
from typing import NoReturn

from polaris_relay.model.errors import RetryableError

_START_TIMEOUT_S = 180.0
"""The first start after an installation compiles the pipeline's pixel loops, possibly on a busy machine."""
_FORK_TIMEOUT_S = 20.0
_STOP_TIMEOUT_S = 2.0
_MAX_ERROR_BYTES = 600
_MAX_DESCRIPTORS = 8
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_INTEGER = struct.Struct("<I")
"""A worker's index in a request, and its process ID as the first bytes on its connection."""
_READY = b"\0"
"""From the server once it has started. Any other message is the text of the error that stopped it."""

RunWorker = Callable[..., None]
"""Takes the worker's connection to the node, and the further descriptors of the request."""


class ForkServer:
    """Starts the module `module_name`, which calls `serve_fork_requests`, on demand and after it has died."""

    def __init__(
        self, module_name: str, description: str, environment: Mapping[str, str], *arguments: object
    ) -> None:
        """`description` names the workers in errors, and `environment` is added to the node's."""
        self._command = sys.executable, "-P", "-m", module_name
        self._description = description
        self._environment = {"NOTIFY_SOCKET": "", **environment}  # Only the node reports to systemd.
        self._arguments = arguments
        self._process: subprocess.Popen[bytes] | None = None
        self._control: socket.socket
        self._is_ready = False
        self._lock = asyncio.Lock()

    async def start_process(self) -> None:
        """Return while the server imports. `fork_worker` calls this unless a server is running."""
        self._control, server_end = socket.socketpair()
        self._control.setblocking(False)
        self._is_ready = False
        with server_end:
            self._process = subprocess.Popen(
                self._command, stdin=server_end.fileno(), env=os.environ | self._environment
            )
        await asyncio.get_running_loop().sock_sendall(self._control, pickle.dumps(self._arguments))

    async def fork_worker(self, worker_index: int, *descriptors: int) -> tuple[socket.socket, int]:
        """Kill the worker `worker_index`, if any. Return the connection and process ID of its replacement.

        Raises RetryableError if it cannot start.
        """
        try:
            with contextlib.ExitStack() as on_failure:
                connection, worker_end = socket.socketpair()
                on_failure.enter_context(connection).setblocking(False)
                with worker_end:
                    await self._send_request(worker_index, [worker_end.fileno(), *descriptors])
                if not (reply := await self._receive_reply(connection, _INTEGER.size, _FORK_TIMEOUT_S)):
                    raise ConnectionResetError("the fork server has exited")
                on_failure.pop_all()
        except OSError as error:
            raise RetryableError(f"cannot start {self._description}: {error!r}") from error
        return connection, _INTEGER.unpack(reply)[0]

    async def stop(self) -> None:
        """End the server and all its workers."""
        if (process := self._process) is None:
            return
        self._process = None
        self._control.close()
        try:
            await asyncio.to_thread(process.wait, _STOP_TIMEOUT_S if self._is_ready else 0)
        except subprocess.TimeoutExpired:
            process.kill()
            await asyncio.to_thread(process.wait)

    async def _send_request(self, worker_index: int, descriptors: list[int]) -> None:
        async with self._lock:
            if self._process is None or _is_closed_by_peer(self._control):
                await self.stop()
                await self.start_process()
            if not self._is_ready:
                message = await self._receive_reply(self._control, _MAX_ERROR_BYTES, _START_TIMEOUT_S)
                if message != _READY:
                    await self.stop()
                    cause = message.decode(errors="replace") or "the fork server exited during its start"
                    raise RetryableError(f"cannot start {self._description}: {cause}")
                self._is_ready = True
            socket.send_fds(self._control, [_INTEGER.pack(worker_index)], descriptors)

    async def _receive_reply(self, connection: socket.socket, size: int, timeout_s: float) -> bytes:
        """Stop the server if it hangs, so that the next request starts another."""
        process = self._process
        try:
            async with asyncio.timeout(timeout_s):
                return await asyncio.get_running_loop().sock_recv(connection, size)
        except TimeoutError:
            if process is self._process:
                await self.stop()
            raise


def _is_closed_by_peer(control: socket.socket) -> bool:
    """A killed fork server closes `control` before its exit status is available."""
    try:
        return not control.recv(1, socket.MSG_PEEK)
    except OSError as error:
        return not isinstance(error, BlockingIOError)


def end_with_parent() -> None:
    """Have Linux kill this process when its parent exits."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _adopt_orphans() -> None:
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)


def reap_children() -> set[int]:
    """Release this worker's exited children, including adopted ones, and return the IDs of the others."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return set()
    return _list_children()


def serve_fork_requests(load_worker: Callable[..., RunWorker]) -> NoReturn:
    """Call `load_worker` once with the arguments of the ForkServer, and its result in each worker."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the node too.
    control = socket.socket(fileno=sys.stdin.fileno())
    gc.disable()  # Collections would take a sixth of the start, and free almost nothing.
    try:
        run_worker = load_worker(*pickle.load(sys.stdin.buffer))
    except Exception as error:
        with contextlib.suppress(ConnectionError):
            control.sendall(f"{type(error).__name__}: {error}".encode(errors="replace"))
        os._exit(1)
    gc.freeze()  # Collections in a worker would otherwise copy every page that holds an imported object.
    gc.enable()
    _adopt_orphans()
    process_ids: dict[int, int] = {}
    try:
        control.sendall(_READY)
        while (request := socket.recv_fds(control, _INTEGER.size, _MAX_DESCRIPTORS))[0]:
            (worker_index,), descriptors = _INTEGER.unpack(request[0]), request[1]
            if worker_index in process_ids:
                _kill_workers([process_ids.pop(worker_index)], process_ids.values())
            if (process_id := os.fork()) == 0:
                _run_worker(run_worker, *descriptors)
            process_ids[worker_index] = process_id
            for descriptor in descriptors:
                os.close(descriptor)
    except ConnectionError:
        pass
    finally:
        _kill_workers(process_ids.values(), ())
    os._exit(0)


def _run_worker(run_worker: RunWorker, connection_descriptor: int, *descriptors: int) -> NoReturn:
    try:
        end_with_parent()
        _adopt_orphans()
        os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
        connection = socket.socket(fileno=connection_descriptor)
        connection.sendall(_INTEGER.pack(os.getpid()))
        run_worker(connection, *descriptors)
    finally:
        os._exit(0)


def _list_children() -> set[int]:
    children = set()
    for path in glob.glob("/proc/[0-9]*"):
        with contextlib.suppress(OSError, IndexError), open(f"{path}/stat", "rb") as stat:
            if int(stat.read().rpartition(b")")[2].split()[1]) == os.getpid():
                children.add(int(os.path.basename(path)))
    return children


def _kill_workers(process_ids: Collection[int], other_worker_ids: Collection[int]) -> None:
    """Kill `process_ids`, and then each generation of their descendants as the server adopts it."""
    spared_ids = set(other_worker_ids)
    while process_ids:
        for process_id in process_ids:
            try:
                os.kill(process_id, signal.SIGKILL)
            except PermissionError:  # It has changed its user.
                spared_ids.add(process_id)
        for process_id in set(process_ids) - spared_ids:
            os.waitpid(process_id, 0)
        process_ids = _list_children() - spared_ids
