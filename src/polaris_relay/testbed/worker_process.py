"""Runs an object in a child process, whose methods the parent calls through an RpcChannel."""

import asyncio
import contextlib
import os
import socket
import sys
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, NamedTuple

from polaris_relay.runtime.rpc import RpcChannel


class WorkerProcess(NamedTuple):
    process: asyncio.subprocess.Process
    channel: RpcChannel


@contextlib.asynccontextmanager
async def start_worker(
    function: Callable[..., Coroutine[Any, Any, None]], *arguments: str
) -> AsyncIterator[WorkerProcess]:
    """Run `function(*arguments)`, which calls `serve_parent`, in a new process. Leaving kills the process."""
    own_socket, worker_socket = socket.socketpair()
    # With -m, the worker would pickle its classes as members of __main__.
    program = (
        f"import sys, uvloop; from {function.__module__} import {function.__name__} as function; "
        "uvloop.run(function(*sys.argv[1:]))"
    )
    with worker_socket:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", program, *arguments, stdin=worker_socket.fileno(), start_new_session=True
        )
    channel = await RpcChannel.open(own_socket)
    channel_task = asyncio.create_task(channel.serve_object(None))
    try:
        yield WorkerProcess(process, channel)
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
        await channel_task


async def serve_parent(target: object) -> None:
    """Run the parent's calls on `target` until the parent closes the socket that is standard input."""
    channel = await RpcChannel.open(socket.socket(fileno=os.dup(sys.stdin.fileno())))
    await channel.serve_object(target)
