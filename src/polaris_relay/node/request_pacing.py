"""Limits the number of one kind of request at a ledger, and their share of the ledger's thread."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Generator, Iterator
from typing import TypeVar

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.errors import RetryableError
from polaris_relay.node.ledger_driver import LedgerDriver

MAX_PENDING_REQUESTS = 256
_SLICE_S = 0.005

T = TypeVar("T")


class RequestPacer:
    """Runs the work of its requests one slice at a time, so that a step of the ledger has at most one."""

    def __init__(self, driver: LedgerDriver, description: str, thread_share: float) -> None:
        self._driver, self._description, self._thread_share = driver, description, thread_share
        self._lock = asyncio.Lock()
        self._next_slice_time = 0.0
        self._pending_count = 0

    @contextlib.contextmanager
    def admit_request(self) -> Iterator[None]:
        """Raises RetryableError beyond MAX_PENDING_REQUESTS."""
        if self._pending_count >= MAX_PENDING_REQUESTS:
            raise RetryableError(f"{MAX_PENDING_REQUESTS} {self._description} are in progress at this ledger")
        self._pending_count += 1
        try:
            yield
        finally:
            self._pending_count -= 1

    async def call_core(self, function: Callable[[LedgerCore, float], T]) -> T:
        def run_function(core: LedgerCore, now: float) -> T:
            start_time = time.monotonic()
            try:
                return function(core, now)
            finally:
                self._next_slice_time = start_time + (time.monotonic() - start_time) / self._thread_share

        async with self._lock:
            await asyncio.sleep(self._next_slice_time - time.monotonic())
            return await self._driver.call_core(run_function)

    async def run_in_slices(self, start_work: Callable[[LedgerCore], Generator[None, None, T]]) -> T:
        work: Generator[None, None, T] | None = None
        results: list[T] = []

        def run_slice(core: LedgerCore, now: float) -> None:
            nonlocal work
            work, start_time = work or start_work(core), time.monotonic()
            try:
                while time.monotonic() < start_time + _SLICE_S:
                    next(work)
            except StopIteration as stop:
                results.append(stop.value)

        while not results:
            await self.call_core(run_slice)
        return results[0]
