"""Derives the synchronous clients from the asynchronous ones."""

import asyncio
import functools
import threading
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class AsyncClient:
    """Base class of the asynchronous clients: `async with` closes them."""

    async def close(self) -> None:
        raise NotImplementedError

    async def finish_background_work(self) -> None:
        """Called before a BlockingClient cancels every task."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()


ClientT = TypeVar("ClientT", bound=AsyncClient)


class BlockingClient(Generic[ClientT]):
    """Runs `async_client` on an event loop in its own thread, so that it also works in a notebook."""

    def __init__(self, async_client: ClientT) -> None:
        self._async_client = async_client
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="polaris-client", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the connections. Calls that are in progress in other threads are cancelled."""
        if not self._loop.is_closed():
            self._run_coroutine(self._shut_down())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _shut_down(self) -> None:
        await self._async_client.finish_background_work()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._loop.shutdown_asyncgens()
        await self._async_client.close()

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()


def create_blocking_method(
    method: Callable[Concatenate[ClientT, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[BlockingClient[ClientT], P], T]:
    """Return a method for a BlockingClient that has the signature and the docstring of `method`."""

    def call_method(self: BlockingClient[ClientT], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._run_coroutine(method(self._async_client, *args, **kwargs))

    functools.update_wrapper(call_method, method)
    return call_method
