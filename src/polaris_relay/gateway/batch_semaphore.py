"""The order in which bulk requests may load a batch."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator

from polaris_relay.model.sequence import SequenceNumber


class BatchSemaphore:
    """A semaphore that admits the waiters for one batch together, so that they share one load of it.

    The next group is alternately the one that has waited longest, so that none starves, and the one with the
    earliest batch, so that replays which are behind catch up with the others and merge with them.
    """

    def __init__(self, capacity: int) -> None:
        self._free_count = capacity
        self._groups: dict[SequenceNumber | None, deque[asyncio.Future[None]]] = {}
        self._current_group: deque[asyncio.Future[None]] = deque()
        self._is_earliest_next = False

    @contextlib.asynccontextmanager
    async def acquire_bulk_slot(self, sequence: SequenceNumber | None, is_first: bool) -> AsyncIterator[None]:
        """`sequence` is None if the batch is unknown. With `is_first`, the caller overtakes all waiters."""
        if self._free_count:
            self._free_count -= 1
        else:
            await self._wait_for_slot(sequence, is_first)
        try:
            yield
        finally:
            self._release_slot()

    async def _wait_for_slot(self, sequence: SequenceNumber | None, is_first: bool) -> None:
        slot = asyncio.get_running_loop().create_future()
        if is_first:
            self._current_group.appendleft(slot)
        else:
            self._groups.setdefault(sequence, deque()).append(slot)
        try:
            await slot
        except asyncio.CancelledError:
            if not slot.cancelled():
                self._release_slot()
            raise

    def _release_slot(self) -> None:
        while self._current_group or self._groups:
            if not self._current_group:
                self._current_group = self._groups.pop(self._choose_group())
            if not (slot := self._current_group.popleft()).cancelled():
                slot.set_result(None)
                return
        self._free_count += 1

    def _choose_group(self) -> SequenceNumber | None:
        self._is_earliest_next = not self._is_earliest_next
        if self._is_earliest_next:
            return min(filter(None, self._groups), default=None)
        return next(iter(self._groups))
