"""The connection through which `polaris cluster` commands reach a running local cluster.

A request and its reply are one line of JSON each. The port is on loopback, and a request must carry the
secret from control.json, which only the cluster's owner can read.
"""

import asyncio
import contextlib
import secrets
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Literal

import msgspec

from polaris_relay.model.errors import NotFoundError, PolarisError
from polaris_relay.runtime.durable import write_private_file
from polaris_relay.testbed.cluster_processes import NodeState
from polaris_relay.testbed.network.addresses import LOOPBACK_HOST
from polaris_relay.testbed.network.conditions import Direction, LinkChange, LinkConditions, LinkCounters

CONTROL_FILE_NAME = "control.json"
REQUEST_TIMEOUT_S = 60.0


class NodeCommand(msgspec.Struct, frozen=True, tag=True):
    action: Literal["kill", "pause", "resume", "start"]
    target: str


class LinkCommand(msgspec.Struct, frozen=True, tag=True):
    link_name: str
    change: LinkChange


class StatusCommand(msgspec.Struct, frozen=True, tag=True):
    pass


Command = NodeCommand | LinkCommand | StatusCommand


class ProcessStatus(msgspec.Struct, frozen=True):
    site: str
    state: NodeState
    pid: int | None
    restart_count: int


class EmulatedLinkStatus(msgspec.Struct, frozen=True):
    name: str
    direction: Direction
    conditions: LinkConditions
    counters: LinkCounters


class LocalClusterStatus(msgspec.Struct, frozen=True):
    network: str
    network_notice: str | None
    nodes: dict[str, ProcessStatus]
    links: list[EmulatedLinkStatus]


class _Endpoint(msgspec.Struct, frozen=True):
    port: int
    secret: str


class _Request(msgspec.Struct, frozen=True):
    secret: str
    command: Command


@contextlib.asynccontextmanager
async def serve_commands(
    directory: Path, listener: socket.socket, run_command: Callable[[Command], Awaitable[LocalClusterStatus]]
) -> AsyncIterator[None]:
    """Answer each request with the status after its command, or with an error message."""
    endpoint = _Endpoint(listener.getsockname()[1], secrets.token_hex(16))

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, ValueError):
            line = await asyncio.wait_for(reader.readline(), REQUEST_TIMEOUT_S)
            try:
                request = msgspec.json.decode(line, type=_Request)
                if secrets.compare_digest(request.secret.encode(), endpoint.secret.encode()):
                    writer.write(msgspec.json.encode(await run_command(request.command)) + b"\n")
            except (PolarisError, msgspec.DecodeError) as error:
                writer.write(msgspec.json.encode(str(error)) + b"\n")

    control_path = directory / CONTROL_FILE_NAME
    with contextlib.closing(await asyncio.start_server(handle_connection, sock=listener.dup())):
        write_private_file(control_path, msgspec.json.encode(endpoint))
        try:
            yield
        finally:
            control_path.unlink(missing_ok=True)


def send_command(directory: Path, command: Command) -> LocalClusterStatus:
    """Run `command` on the cluster that is running in `directory`. This call blocks."""
    try:
        endpoint = msgspec.json.decode((directory / CONTROL_FILE_NAME).read_bytes(), type=_Endpoint)
        with socket.create_connection((LOOPBACK_HOST, endpoint.port), REQUEST_TIMEOUT_S) as connection:
            connection.sendall(msgspec.json.encode(_Request(endpoint.secret, command)) + b"\n")
            with connection.makefile("rb") as replies:
                reply: LocalClusterStatus | str = msgspec.json.decode(
                    replies.readline(), type=LocalClusterStatus | str
                )
    except (FileNotFoundError, ConnectionError, msgspec.DecodeError):
        raise NotFoundError(
            f"no cluster is running in directory={directory}; start one with `polaris cluster up`"
        ) from None
    if isinstance(reply, str):
        raise PolarisError(reply)
    return reply
