"""Method calls between a process and one of its workers, over a private socket pair.

Both ends run the same code and no other process can reach the socket, so values are pickled.
Calls start in the order in which they were made.
"""

import asyncio
import itertools
import logging
import pickle
import socket
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from polaris_relay.model.errors import InvariantError, PolarisError, RetryableError

P = ParamSpec("P")
R = TypeVar("R")
_LENGTH_BYTES = 4
_CLOSED_MESSAGE = "the process that serves this call has stopped"

logger = logging.getLogger(__name__)


class RpcChannel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._call_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Any]] = {}

    @classmethod
    async def open(cls, connection: socket.socket) -> Self:
        return cls(*await asyncio.open_unix_connection(sock=connection, limit=4 * 1024**2))

    async def call_method(
        self, method: Callable[Concatenate[Any, P], Coroutine[Any, Any, R]], *args: P.args, **kwargs: P.kwargs
    ) -> R:
        """Run the unbound `method` on the object that the peer serves. A PolarisError is raised here too."""
        if self._writer.is_closing():
            raise RetryableError(_CLOSED_MESSAGE)
        call_id = next(self._call_ids)
        reply = self._replies[call_id] = asyncio.get_running_loop().create_future()
        self._write_frame(call_id, method.__name__, (args, kwargs))
        result: R | PolarisError = await reply
        if isinstance(result, PolarisError):
            raise result
        return result

    async def serve_object(self, target: object) -> None:
        """Run the peer's calls on `target` and deliver its replies, until the peer closes the socket."""
        try:
            async with asyncio.TaskGroup() as tasks:
                await self._read_frames(target, tasks)
        except* (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            self._writer.close()
            for call_id in list(self._replies):
                self._complete_call(call_id, RetryableError(_CLOSED_MESSAGE))

    async def _read_frames(self, target: object, tasks: asyncio.TaskGroup) -> None:
        while True:
            size = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES))
            call_id, method_name, value = pickle.loads(await self._reader.readexactly(size))
            if method_name is None:
                self._complete_call(call_id, value)
            else:
                tasks.create_task(self._run_call(call_id, getattr(target, method_name), *value))

    async def _run_call(
        self, call_id: int, method: Any, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> None:
        try:
            result = await method(*args, **kwargs)
        except PolarisError as error:
            result = error
        except InvariantError:
            raise
        except Exception:
            logger.exception("call failed: method=%s", method.__name__)
            result = RetryableError(f"internal error: method={method.__name__}")
        if not self._writer.is_closing():
            self._write_frame(call_id, None, result)

    def _complete_call(self, call_id: int, result: object) -> None:
        reply = self._replies.pop(call_id)
        if not reply.done():
            reply.set_result(result)

    def _write_frame(self, call_id: int, method_name: str | None, value: object) -> None:
        frame = pickle.dumps((call_id, method_name, value), pickle.HIGHEST_PROTOCOL)
        self._writer.writelines((len(frame).to_bytes(_LENGTH_BYTES), frame))
