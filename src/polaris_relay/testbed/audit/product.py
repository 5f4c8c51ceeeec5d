"""Runs the commands and the client libraries of the audited product, each in a process of its own."""

import asyncio
import contextlib
import itertools
import json
import os
import signal
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

_PROGRAM_PATH = Path(__file__).with_name("client_program.py")
_MAX_LINE_BYTES = 2**30


class ClientError(Exception):
    """A client library raised the exception `error_type`, or a client process exited."""

    def __init__(self, error_type: str, message: str) -> None:
        super().__init__(f"{error_type}: {message}")
        self.error_type = error_type


def signal_process(process: asyncio.subprocess.Process, signal_number: int) -> None:
    if process.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal_number)


class ClientProgram:
    """A running client_program.py."""

    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self.process = process
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Queue[dict[str, Any]]] = {}
        self._reader = asyncio.create_task(self._read_replies())

    async def call_method(
        self, method: str, on_event: Callable[[Any], None] = lambda event: None, **arguments: object
    ) -> Any:
        if self._reader.done():
            raise ClientError("ProcessExit", f"exit_status={self.process.returncode}")
        assert self.process.stdin is not None
        request_id = next(self._request_ids)
        replies = self._replies[request_id] = asyncio.Queue()
        request = {"request_id": request_id, "method": method, "arguments": arguments}
        self.process.stdin.write(json.dumps(request, default=str).encode() + b"\n")
        while "event" in (reply := await replies.get()):
            on_event(reply["event"])
        del self._replies[request_id]
        if "error" in reply:
            raise ClientError(reply["error_type"], reply["error"])
        return reply["result"]

    async def _read_replies(self) -> None:
        assert self.process.stdout is not None
        async for line in self.process.stdout:
            reply = json.loads(line)
            self._replies[reply["request_id"]].put_nowait(reply)
        error = f"exit_status={await self.process.wait()}"
        for replies in self._replies.values():
            replies.put_nowait({"error_type": "ProcessExit", "error": error})


class Product:
    """A client with the `name` has its own journal and log. Leaving its context kills its process."""

    def __init__(self, python_path: str, config_path: Path, directory: Path) -> None:
        self.directory = directory
        self._python_path = python_path
        self._config_path = config_path
        directory.mkdir(parents=True)

    def start_command(
        self, name: str, *arguments: object
    ) -> contextlib.AbstractAsyncContextManager[asyncio.subprocess.Process]:
        return self._start_process(name, "-m", "polaris_relay", *arguments, "--config", self._config_path)

    async def run_command(self, name: str, *arguments: object) -> str:
        """Return the standard output of `polaris ARGUMENTS`."""
        async with self.start_command(name, *arguments) as process:
            return await self.wait_for_command(name, process)

    async def wait_for_command(self, name: str, process: asyncio.subprocess.Process) -> str:
        output, _ = await process.communicate()
        if process.returncode:
            last_line = self._get_log_path(name).read_text(errors="replace").strip().rpartition("\n")[2]
            raise ClientError("ProcessExit", f"exit_status={process.returncode} {last_line}")
        return output.decode().strip()

    @contextlib.asynccontextmanager
    async def start_program(self, name: str) -> AsyncIterator[ClientProgram]:
        arguments = "-P", _PROGRAM_PATH, self._config_path, self.directory / name
        async with self._start_process(name, *arguments) as process:
            yield ClientProgram(process)

    @contextlib.asynccontextmanager
    async def _start_process(
        self, name: str, *arguments: object
    ) -> AsyncIterator[asyncio.subprocess.Process]:
        with self._get_log_path(name).open("ab") as log_file:
            process = await asyncio.create_subprocess_exec(
                self._python_path,
                *map(str, arguments),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                stderr=log_file,
                env=os.environ | {"POLARIS_JOURNAL_DIRECTORY": str(self.directory / name)},
                start_new_session=True,
                limit=_MAX_LINE_BYTES,
            )
        try:
            yield process
        finally:
            signal_process(process, signal.SIGKILL)
            await process.wait()

    def _get_log_path(self, name: str) -> Path:
        return self.directory / f"{name}.log"
