"""The one budget for the pixels that a relay keeps in memory.

Invariants:
- The reservations of all uses together stay within `limit_bytes`.
- Buffers that nothing has reserved, such as those of frames being sent, displace the optional uses. Idle
  buffers are kept only in what the other uses leave of `limit_bytes`.
- The optional uses leave TRANSFER_HEADROOM_BYTES to transfers, so a transfer waits only for other transfers.
"""

import asyncio
import contextlib
import enum
import threading
from collections.abc import AsyncIterator

from polaris_relay.runtime.buffers import BufferPool

BASE_LIMIT_BYTES = 768 * 1024**2
BYTES_PER_WORKER = 64 * 1024**2
TRANSFER_HEADROOM_BYTES = 128 * 1024**2


class MemoryUse(enum.IntEnum):
    """Every use but TRANSFER is optional: without memory, the relay reads the file or refuses the chunk."""

    TRANSFER = enum.auto()
    """Uploads and received chunks that are not durable yet."""
    FORWARDING = enum.auto()
    REORDERING = enum.auto()
    PIPELINE_COPY = enum.auto()
    TRANSIT = enum.auto()


_MEMORY_FILE_USES = (MemoryUse.PIPELINE_COPY, MemoryUse.TRANSIT)
"""The other uses hold buffers of the pool."""
CACHE_LIMIT_BYTES = {MemoryUse.FORWARDING: 320 * 1024**2, MemoryUse.REORDERING: 128 * 1024**2}
"""A cache fills whenever a link is slower than the disk. These limits keep it from displacing other uses."""


class MemoryBudget:
    """Thread-safe, except that TRANSFER memory is reserved and released on the event loop."""

    def __init__(self, worker_count: int = 0, pool: BufferPool | None = None) -> None:
        """The budget also covers the buffers of `pool`."""
        worker_bytes = worker_count * BYTES_PER_WORKER
        self.limit_bytes = BASE_LIMIT_BYTES + worker_bytes
        self.used_bytes = dict.fromkeys(MemoryUse, 0)
        self._use_limits = CACHE_LIMIT_BYTES | {MemoryUse.PIPELINE_COPY: worker_bytes}
        self._pool = pool or BufferPool()
        self._pool.set_limit(self.limit_bytes)
        self._mutex = threading.Lock()
        self._waiter_lock = asyncio.Lock()
        """Orders the transfers that wait for memory."""
        self._has_released_transfer = asyncio.Event()

    def try_reserve(self, use: MemoryUse, byte_count: int, *, is_forced: bool = False) -> bool:
        """Return whether the bytes were reserved. Use `is_forced` only for bytes that are reserved twice."""
        with self._mutex:
            total_bytes = sum(self.used_bytes.values()) + byte_count
            if use is not MemoryUse.TRANSFER:
                total_bytes = max(total_bytes, self._pool.used_bytes + self._sum_file_bytes() + byte_count)
                total_bytes += max(TRANSFER_HEADROOM_BYTES - self.used_bytes[MemoryUse.TRANSFER], 0)
            use_limit = self._use_limits.get(use, self.limit_bytes)
            if not is_forced and (
                total_bytes > self.limit_bytes or self.used_bytes[use] + byte_count > use_limit
            ):
                return False
            self._add_bytes(use, byte_count)
            return True

    def release_bytes(self, use: MemoryUse, byte_count: int) -> None:
        with self._mutex:
            self._add_bytes(use, -byte_count)
        if use is MemoryUse.TRANSFER:
            self._has_released_transfer.set()

    @contextlib.asynccontextmanager
    async def reserve_transfer(self, byte_count: int) -> AsyncIterator[None]:
        """Wait for `byte_count` bytes, at most TRANSFER_HEADROOM_BYTES, in the order of the calls."""
        async with self._waiter_lock:
            while not self.try_reserve(MemoryUse.TRANSFER, byte_count):
                self._has_released_transfer.clear()
                await self._has_released_transfer.wait()
        try:
            yield
        finally:
            self.release_bytes(MemoryUse.TRANSFER, byte_count)

    def _sum_file_bytes(self) -> int:
        return sum(self.used_bytes[use] for use in _MEMORY_FILE_USES)

    def _add_bytes(self, use: MemoryUse, byte_count: int) -> None:
        self.used_bytes[use] += byte_count
        if use in _MEMORY_FILE_USES:
            self._pool.set_limit(self.limit_bytes - self._sum_file_bytes())
