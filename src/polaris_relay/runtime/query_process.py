"""A child process that answers a node's queries at the lowest CPU priority.

Queries therefore share neither an interpreter lock nor a fair share of a core with commits and live batches.
A child on which live batches depend has the normal priority instead (QueryProcess.raise_priority).
The child serves HTTP on the loopback interface, which gives each query flow control and cancellation. Only
the node knows the secret of that server, and both ends run the same code, so arguments are pickled.
"""

import asyncio
import contextlib
import gc
import logging
import os
import pickle
import secrets
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
from aiohttp import web

from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.model.http_errors import create_http_error
from polaris_relay.runtime.fork_server import end_with_parent
from polaris_relay.runtime.http import create_error_middleware

_HOST = "127.0.0.1"
_SECRET_HEADER = "Polaris-Query-Secret"
_NICENESS = 19
_AUTOGROUP_ATTEMPTS = 50
_AUTOGROUP_INTERVAL_S = 0.1
"""Linux accepts one change of an autogroup in this time from all unprivileged processes together."""
_COLLECTION_THRESHOLD = 100_000
"""Allocations between garbage collections. A listing creates about this many objects, and no cycle."""
_LISTEN_BACKLOG = 4096
_MAX_REQUEST_BYTES = 64 * 1024**2
_TIMEOUT = aiohttp.ClientTimeout(sock_read=300.0)
_UNAVAILABLE_STATUS = 503
CHUNK_BYTES = 128 * 1024
"""The part of a reply that a node forwards in one iteration of its event loop."""


class QueryAddress(NamedTuple):
    port: int
    secret: str


class QueryProcess:
    """Starts the module `module_name`, which calls `serve_queries`, on first use and after it has exited."""

    def __init__(self, module_name: str, *arguments: object) -> None:
        self._module_name = module_name
        self._arguments = arguments
        self._process: subprocess.Popen[bytes] | None = None
        self._address: QueryAddress
        self._has_low_priority = True

    def get_address(self) -> QueryAddress:
        """Connections wait in the listener's backlog until the process has started."""
        if self._process is None or self._process.poll() is not None:
            self.close()
            try:
                self._start_process()
            except OSError as error:
                raise RetryableError(f"cannot start the query process: {error}") from error
        return self._address

    def raise_priority(self) -> None:
        """From now on, the child has the node's priority. Only root could change that of a running one.

        The present child is therefore replaced, and its queries fail with a RetryableError.
        """
        if not self._has_low_priority:
            return
        self._has_low_priority, process, self._process = False, self._process, None
        if process is not None:
            process.kill()  # On a busy host, it takes seconds to exit.
            threading.Thread(target=process.communicate, daemon=True).start()

    def close(self) -> None:
        if (process := self._process) is not None:
            self._process = None
            with contextlib.suppress(OSError), process:
                process.kill()

    def _start_process(self) -> None:
        # Only the node reports to systemd.
        environment = os.environ | {"NOTIFY_SOCKET": "", "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
        command = sys.executable, "-P", "-m", self._module_name
        log_level = logging.getLevelName(logging.getLogger(__name__).getEffectiveLevel())
        with socket.create_server((_HOST, 0), backlog=_LISTEN_BACKLOG) as listener:
            self._address = QueryAddress(listener.getsockname()[1], secrets.token_hex(16))
            self._process = subprocess.Popen(
                command, stdin=subprocess.PIPE, pass_fds=[listener.fileno()], env=environment
            )
            assert self._process.stdin is not None
            arguments = log_level, *self._arguments
            settings = listener.fileno(), self._address.secret, self._has_low_priority, arguments
            self._process.stdin.write(pickle.dumps(settings))
            self._process.stdin.flush()


@contextlib.asynccontextmanager
async def send_query(
    address: QueryAddress, method_name: str, *arguments: object
) -> AsyncIterator[aiohttp.ClientResponse]:
    """Yield the response of a method of the served object, or raise its error."""
    url, headers = f"http://{_HOST}:{address.port}/{method_name}", {_SECRET_HEADER: address.secret}
    try:
        async with aiohttp.request(
            "POST", url, data=pickle.dumps(arguments), headers=headers, timeout=_TIMEOUT
        ) as response:
            if not response.ok:
                error = create_http_error("", response.status, await response.read())
                raise type(error)(str(error).removeprefix(": "))
            yield response
    except (aiohttp.ClientError, TimeoutError) as error:
        raise RetryableError(f"the query process has failed: {type(error).__name__}") from error


async def forward_reply(
    reply: aiohttp.ClientResponse, request: web.Request, wait_for_slice: Callable[[], Any] | None = None
) -> web.StreamResponse:
    """Answer `request` with `reply`, and await `wait_for_slice` before each chunk."""
    headers = [item for item in reply.headers.items() if item[0].startswith(("Content-", "Polaris-"))]
    response = web.StreamResponse(headers=headers)
    try:
        await response.prepare(request)
        async for chunk in reply.content.iter_chunked(CHUNK_BYTES):
            await (wait_for_slice() if wait_for_slice else asyncio.sleep(0))
            if request.method != "HEAD":
                await response.write(chunk)
    except (aiohttp.ClientError, OSError, PolarisError):
        # The client must not take the partial body for a complete one.
        if request.transport is not None:
            request.transport.abort()
    return response


def serve_queries(create_target: Callable[..., object]) -> None:
    """Serve the coroutine methods of `create_target(log_level, *arguments)` until the parent exits.

    A method takes the request and the query's arguments, and returns the response.
    """
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the parent too.
    descriptor, secret, has_low_priority, arguments = pickle.load(sys.stdin.buffer)
    # The thread below can wait long for a core, and a restarted node must find this process gone.
    end_with_parent()
    if has_low_priority:  # After the imports, which would take minutes at this priority on a busy host.
        lower_cpu_priority()
    gc.freeze()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    threading.Thread(target=_exit_with_parent, daemon=True).start()

    async def create_application() -> web.Application:
        target = create_target(*arguments)

        async def handle_query(request: web.Request) -> web.StreamResponse:
            if not secrets.compare_digest(request.headers.get(_SECRET_HEADER, "").encode(), secret.encode()):
                raise web.HTTPForbidden
            method = getattr(target, request.match_info["method_name"])
            response: web.StreamResponse = await method(request, *pickle.loads(await request.read()))
            return response

        middleware = create_error_middleware(_UNAVAILABLE_STATUS)
        app = web.Application(middlewares=[middleware], client_max_size=_MAX_REQUEST_BYTES)
        app.router.add_post("/{method_name}", handle_query)
        return app

    options: dict[str, Any] = {"handle_signals": False, "handler_cancellation": True, "access_log": None}
    listener = socket.socket(fileno=descriptor)
    web.run_app(create_application(), sock=listener, backlog=_LISTEN_BACKLOG, print=None, **options)


def lower_cpu_priority() -> None:
    """Let every other process of the host go first.

    Where Linux schedules each session as one *autogroup*, a nice value counts only within the session. The
    process therefore starts a session, and lowers the priority of that too.
    """
    os.nice(_NICENESS)
    os.setsid()
    for _ in range(_AUTOGROUP_ATTEMPTS):
        try:
            Path("/proc/self/autogroup").write_text(str(_NICENESS))
        except BlockingIOError:
            time.sleep(_AUTOGROUP_INTERVAL_S)
            continue
        except OSError:
            pass
        return


def _exit_with_parent() -> None:
    sys.stdin.buffer.read()
    os._exit(0)
