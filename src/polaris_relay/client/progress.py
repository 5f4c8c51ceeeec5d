"""Runs the transfers of an object's files concurrently, and reports their completion."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any

ProgressCallback = Callable[[int, int], None]
"""Receives the completed and the total number of files."""


async def run_with_progress(
    transfers: Iterable[Coroutine[Any, Any, None]], total_count: int, on_progress: ProgressCallback | None
) -> None:
    """Run `transfers`, the last of `total_count` in all. The first exception cancels the rest."""
    tasks = [asyncio.create_task(transfer) for transfer in transfers]
    try:
        for completed_count, completion in enumerate(
            asyncio.as_completed(tasks), total_count - len(tasks) + 1
        ):
            await completion
            if on_progress is not None:
                on_progress(completed_count, total_count)
    except BaseException:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        raise
