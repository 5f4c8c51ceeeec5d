"""Anonymous Linux network namespaces.

A namespace has no name under /run/netns. A holder process inside it waits for the end of its standard input,
which comes when the owner closes the namespace or ends for any reason. The kernel removes the namespace, with
its devices and routes, after the last process and the last socket in it.
"""

import asyncio
import shlex
from collections.abc import Sequence
from typing import Self

from polaris_relay.testbed.network.emulator import EmulatorError

HOLDER_SCRIPT = """
echo
read line
exec >/dev/null 2>&1
echo 1 >/proc/sys/net/ipv4/tcp_orphan_retries
ss --kill --tcp --all --numeric
"""
"""Closed sockets with unacknowledged data would otherwise keep the namespace for minutes."""


class NetworkNamespace:
    def __init__(self, holder: asyncio.subprocess.Process) -> None:
        self._holder = holder
        self.path = f"/proc/{holder.pid}/ns/net"

    @classmethod
    async def create(cls) -> Self:
        holder = await asyncio.create_subprocess_exec(
            *("unshare", "--net", "sh", "-c", HOLDER_SCRIPT),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
            start_new_session=True,
        )
        assert holder.stdout is not None
        first_line = await holder.stdout.readline()
        if first_line != b"\n":
            await holder.wait()
            raise EmulatorError(f"cannot create a network namespace: {first_line.decode().strip()}")
        return cls(holder)

    def wrap_command(self, command: Sequence[str]) -> list[str]:
        return ["nsenter", f"--net={self.path}", *command]

    async def close(self) -> None:
        await self._holder.communicate(b"\n")


async def run_setup_command(command: Sequence[str], input_lines: Sequence[str] = ()) -> None:
    """Run `command` to completion. Raise EmulatorError with its output if it fails."""
    process = await asyncio.create_subprocess_exec(
        *command,
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        start_new_session=True,
    )
    output, _ = await process.communicate("".join(f"{line}\n" for line in input_lines).encode())
    if process.returncode != 0:
        description = " ".join([shlex.join(command), *map(repr, input_lines)])
        raise EmulatorError(f"command failed: {description}: {' '.join(output.decode().split())}")
