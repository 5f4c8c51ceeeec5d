"""Background tasks with one owner."""

import asyncio
import functools
from collections.abc import Callable, Coroutine
from typing import Any, ParamSpec, TypeVar

FATAL_CONTEXT_KEY = "is_fatal"
"""In the context that an exception handler receives: whether the process must exit."""


Parameters = ParamSpec("Parameters")
T = TypeVar("T")


def exit_on_error(function: Callable[Parameters, T]) -> Callable[Parameters, T]:
    """Report any exception of `function` to the event loop's handler as fatal, whoever calls it."""

    @functools.wraps(function)
    def call_function(*arguments: Parameters.args, **keywords: Parameters.kwargs) -> T:
        try:
            return function(*arguments, **keywords)
        except Exception as error:
            context = {"message": f"{function.__name__} failed", "exception": error, FATAL_CONTEXT_KEY: True}
            asyncio.get_running_loop().call_exception_handler(context)
            raise

    return call_function


class TaskSet:
    """Holds running tasks. A task's exception goes to the event loop's exception handler."""

    def __init__(self, *, is_essential: bool = False) -> None:
        """With `is_essential`, an exception is fatal. Set it for loops that the process depends on."""
        self._is_essential = is_essential
        self._tasks: set[asyncio.Task[None]] = set()

    def __len__(self) -> int:
        return sum(not task.done() for task in self._tasks)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)

    async def close(self) -> None:
        """Cancel the tasks and wait for them."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            task.get_loop().call_exception_handler(
                {
                    "message": "background task failed",
                    "exception": error,
                    FATAL_CONTEXT_KEY: self._is_essential,
                }
            )
