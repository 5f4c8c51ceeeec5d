"""The threads that run a file store's blocking calls for the event loop.

A thread gets its next call only once the event loop has taken the last result. The loop waits for the
interpreter lock after each of its system calls, so threads that fetched their own calls would starve it
under a backlog. Thus a thread costs an iteration one call at most, and a slow loop makes larger batches.

Invariants:
- The calls of a pool start in ascending `order`, then in the order in which they were made.
- At most `max_running_count` calls of one `limit_key` run at once. The others let later calls pass.
- No bulk write starts while an urgent write is queued.
- No item waits for its batch to fill, so batches form only while no thread can take them.
"""

import asyncio
import contextlib
import enum
import heapq
import itertools
import math
import threading
from collections import Counter
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Any, TypeVar, TypeVarTuple

from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.runtime.durable import convert_os_error

MAX_BATCH_ITEMS = 64
MAX_BATCH_BYTES = 16 * 1024**2
_CLOSED_MESSAGE = "the file store is closed"

T = TypeVar("T")
Item = TypeVar("Item")
Arguments = TypeVarTuple("Arguments")


class PoolName(enum.Enum):
    """Each pool has its own threads, so that none queues behind the syncs or long reads of another."""

    URGENT_WRITE = enum.auto()
    URGENT_READ = enum.auto()
    BULK_WRITE = enum.auto()
    BULK_READ = enum.auto()
    QUERY = enum.auto()
    CONFIRMATION = enum.auto()
    VERIFICATION = enum.auto()


THREAD_COUNTS = {
    PoolName.URGENT_WRITE: 16,
    PoolName.URGENT_READ: 4,
    PoolName.BULK_WRITE: 8,
    PoolName.BULK_READ: 4,
    PoolName.QUERY: 4,
    PoolName.CONFIRMATION: 4,
    PoolName.VERIFICATION: 4,
}


@dataclass(eq=False, slots=True)
class Call:
    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    """The first argument of a batch is the list of its items."""
    futures: list["asyncio.Future[Any]"]
    """A batch has one future for each item."""
    batch_key: Hashable = None
    payload_bytes: int = 0
    limit_key: Hashable = None
    max_running_count: float = math.inf

    def set_results(self, results: list[Any]) -> None:
        for future, result in zip(self.futures, results, strict=True):
            if not future.cancelled():
                future.set_result(result)

    def set_error(self, error: Exception) -> None:
        for future in self.futures:
            if not future.cancelled():
                future.set_exception(error)


_QueueEntry = tuple[float, int, Call]
"""The order, the arrival index and the call."""


@dataclass
class _Pool:
    idle_count: int
    queued_calls: list[_QueueEntry] = field(default_factory=list)
    """A heap."""
    deferred_calls: dict[Hashable, list[_QueueEntry]] = field(default_factory=dict)
    """By limit key, the calls that wait for a running call of that key."""
    running_counts: Counter[Hashable] = field(default_factory=Counter)
    started_calls: SimpleQueue[Call | None] = field(default_factory=SimpleQueue)
    """Calls for which a thread is reserved. None ends one thread."""

    def release_thread(self, limit_key: Hashable) -> None:
        self.idle_count += 1
        self.running_counts[limit_key] -= 1
        if not self.running_counts[limit_key]:
            del self.running_counts[limit_key]
        for entry in self.deferred_calls.pop(limit_key, ()):
            heapq.heappush(self.queued_calls, entry)


class ThreadPools:
    """Methods run on the event loop. An OSError of a call is raised as a RetryableError."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._pools = {name: _Pool(count) for name, count in THREAD_COUNTS.items()}
        self._open_batches: dict[Hashable, Call] = {}
        self._arrival_indexes = itertools.count()
        self._is_closed = False
        self._threads = [
            threading.Thread(target=self._run_thread, args=(pool,), name=name.name.lower(), daemon=True)
            for name, pool in self._pools.items()
            for _ in range(pool.idle_count)
        ]
        for thread in self._threads:
            thread.start()

    def submit_call(
        self, name: PoolName, function: Callable[[*Arguments], T], *arguments: *Arguments, order: float = 0.0
    ) -> "asyncio.Future[T]":
        """Queue a call. Cancelling its future prevents the call only until it starts."""
        future: asyncio.Future[T] = self._loop.create_future()
        self._queue_call(name, Call(function, arguments, [future]), order)
        return future

    def submit_item(
        self,
        name: PoolName,
        function: Callable[[list[Item], *Arguments], list[T]],
        item: Item,
        *arguments: *Arguments,
        batch_key: Hashable = None,
        payload_bytes: int = 0,
        limit_key: Hashable = None,
        max_running_count: float = math.inf,
        order: float,
    ) -> "asyncio.Future[T]":
        """Add `item` to a queued call of `function` with the same `arguments` and `batch_key`, or queue one.

        The first item of a batch sets its `order`.
        """
        key = (function, arguments, batch_key)
        future: asyncio.Future[T] = self._loop.create_future()
        call = self._open_batches.get(key)
        if (
            call is None
            or len(call.futures) >= MAX_BATCH_ITEMS
            or call.payload_bytes + payload_bytes > MAX_BATCH_BYTES
        ):
            self._queue_call(
                name,
                Call(
                    function,
                    ([item], *arguments),
                    [future],
                    key,
                    payload_bytes,
                    (function, limit_key),
                    max_running_count,
                ),
                order,
            )
        else:
            call.arguments[0].append(item)
            call.futures.append(future)
            call.payload_bytes += payload_bytes
        return future

    def stop(self) -> None:
        """Fail the queued calls, and end each thread after its current call."""
        self._is_closed = True
        self._open_batches.clear()
        for name, pool in self._pools.items():
            for *_, call in itertools.chain(pool.queued_calls, *pool.deferred_calls.values()):
                call.set_error(RetryableError(_CLOSED_MESSAGE))
            pool.queued_calls.clear()
            pool.deferred_calls.clear()
            for _ in range(THREAD_COUNTS[name]):
                pool.started_calls.put(None)

    def join_threads(self) -> None:
        """Block until the running calls have returned. It follows `stop`, outside the event loop."""
        for thread in self._threads:
            thread.join()

    def _queue_call(self, name: PoolName, call: Call, order: float) -> None:
        if self._is_closed:
            raise RetryableError(_CLOSED_MESSAGE)
        if call.batch_key is not None:
            self._open_batches[call.batch_key] = call
        heapq.heappush(self._pools[name].queued_calls, (order, next(self._arrival_indexes), call))
        self._start_calls(self._pools[name])

    def _start_calls(self, pool: _Pool) -> None:
        """Start the calls that a new call or a newly idle thread of `pool` allows."""
        urgent_pool, bulk_pool = self._pools[PoolName.URGENT_WRITE], self._pools[PoolName.BULK_WRITE]
        if pool is not bulk_pool:
            self._fill_pool(pool)
        if not (urgent_pool.queued_calls or urgent_pool.deferred_calls):
            self._fill_pool(bulk_pool)

    def _fill_pool(self, pool: _Pool) -> None:
        while pool.queued_calls and pool.idle_count:
            *_, call = entry = heapq.heappop(pool.queued_calls)
            if pool.running_counts[call.limit_key] >= call.max_running_count:
                pool.deferred_calls.setdefault(call.limit_key, []).append(entry)
                continue
            if self._open_batches.get(call.batch_key) is call:
                del self._open_batches[call.batch_key]
            if not all(future.cancelled() for future in call.futures):
                self._start_call(pool, call)

    def _start_call(self, pool: _Pool, call: Call) -> None:
        pool.idle_count -= 1
        pool.running_counts[call.limit_key] += 1
        pool.started_calls.put(call)

    def _finish_call(self, pool: _Pool, call: Call, outcome: list[Any] | Exception) -> None:
        if isinstance(outcome, Exception):
            call.set_error(outcome)
        else:
            call.set_results(outcome)
        pool.release_thread(call.limit_key)
        self._start_calls(pool)

    def _run_thread(self, pool: _Pool) -> None:
        while call := pool.started_calls.get():
            outcome = self._run_call(call)
            with contextlib.suppress(RuntimeError):  # A cancelled start-up may have closed the loop.
                self._loop.call_soon_threadsafe(self._finish_call, pool, call, outcome)
            if isinstance(outcome, Exception) and not isinstance(outcome, PolarisError):
                raise outcome  # The store's state is unknown, and `threading.excepthook` ends a node.
            del call, outcome  # An idle thread references no payload.

    def _run_call(self, call: Call) -> list[Any] | Exception:
        try:
            result = call.function(*call.arguments)
        except OSError as error:
            return convert_os_error(error, "files")
        except Exception as error:
            return error
        return [result] if call.batch_key is None else list(result)
