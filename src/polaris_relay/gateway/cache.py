"""A size-bounded cache whose concurrent misses share one load."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

from cachetools import LRUCache

K = TypeVar("K", bound=Hashable)
V = TypeVar("V")


class LoadingCache(Generic[K, V]):
    def __init__(self, capacity_bytes: int, get_size: Callable[[V], int]) -> None:
        """A value larger than `capacity_bytes` is kept too, as the only one."""
        self.values: LRUCache[K, V] = LRUCache(
            capacity_bytes, lambda value: min(get_size(value), capacity_bytes)
        )
        self._loads: dict[K, asyncio.Task[V]] = {}

    async def get_value(self, key: K, load_value: Callable[[], Awaitable[V]]) -> V:
        """A failed load is not cached, and a cancelled caller does not cancel the load."""
        if key in self.values:
            return self.values[key]
        if key not in self._loads:
            self._loads[key] = asyncio.create_task(self._store_value(key, load_value))
            # Marks the exception as retrieved, in case every caller has been cancelled.
            self._loads[key].add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._loads[key])

    async def _store_value(self, key: K, load_value: Callable[[], Awaitable[V]]) -> V:
        try:
            value = self.values[key] = await load_value()
        finally:
            del self._loads[key]
        return value
