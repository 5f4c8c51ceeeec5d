"""Anonymous Linux network namespaces.

A namespace is held by a file descriptor instead of a name under /run/netns, so the kernel removes it, with
its devices and routes, once its owner and the processes inside it have ended for any reason.
"""

import asyncio
import os
import shlex
from collections.abc import Sequence
from typing import Self

from polaris_relay.testbed.network.emulator import EmulatorError


class NetworkNamespace:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self.path = f"/proc/{os.getpid()}/fd/{descriptor}"

    @classmethod
    async def create(cls) -> Self:
        pipe = asyncio.subprocess.PIPE
        holder = await asyncio.create_subprocess_exec(
            "unshare", "--net", "sh", "-c", "echo && read line", stdin=pipe, stdout=pipe, stderr=pipe
        )
        assert holder.stdout is not None and holder.stderr is not None
        try:
            if not await holder.stdout.readline():
                reason = (await holder.stderr.read()).decode().strip()
                raise EmulatorError(f"cannot create a network namespace: {reason}")
            return cls(os.open(f"/proc/{holder.pid}/ns/net", os.O_RDONLY))
        finally:
            await holder.communicate(b"\n")

    def wrap_command(self, command: Sequence[str]) -> list[str]:
        return ["nsenter", f"--net={self.path}", *command]

    def close(self) -> None:
        os.close(self._descriptor)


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
