"""The threads that run a file store's blocking calls for the event loop.

A thread gets its next call only once the event loop has taken the last result. The loop waits for the
interpreter lock after each of its system calls, so threads that fetched their own calls would starve it
under a backlog. Thus a thread costs an iteration one call at most, and a slow loop makes larger batches.

Invariants:
- The calls of a pool start in ascending `order`, then in the order in which they were made.
- At most `max_running_count` calls of one `limit_key` run at once. The others let later calls pass.
- No bulk write starts while an urgent write is queued.
- A batch forms when a thread is free, from the first items that are queued then. None waits for it to fill.
"""

import asyncio
import contextlib
import enum
import heapq
import itertools
import math
import threading
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Any, NamedTuple, TypeVar, TypeVarTuple

from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.runtime.durable import convert_os_error

MAX_BATCH_ITEMS = 128
"""A batch exceeds this, or MAX_BATCH_BYTES, only if its first request does."""
MAX_BATCH_BYTES = 16 * 1024**2
_CLOSED_MESSAGE = "the file store is closed"

T = TypeVar("T")
Item = TypeVar("Item")
Arguments = TypeVarTuple("Arguments")


class PoolName(enum.IntEnum):
    """Each pool has its own threads, so that none queues behind the syncs or long reads of another."""

    URGENT_WRITE = enum.auto()
    URGENT_READ = enum.auto()
    LARGE_WRITE = enum.auto()
    """The urgent calls for a file over LARGE_FILE_BYTES, whose threads also wait for the device's queue."""
    LARGE_READ = enum.auto()
    BULK_WRITE = enum.auto()
    BULK_READ = enum.auto()
    QUERY = enum.auto()
    CONFIRMATION = enum.auto()
    VERIFICATION = enum.auto()


THREAD_COUNTS = {
    PoolName.URGENT_WRITE: 16,
    PoolName.URGENT_READ: 4,
    PoolName.LARGE_WRITE: 16,
    PoolName.LARGE_READ: 4,
    PoolName.BULK_WRITE: 8,
    PoolName.BULK_READ: 4,
    PoolName.QUERY: 4,
    PoolName.CONFIRMATION: 4,
    PoolName.VERIFICATION: 4,
}


class _Request(NamedTuple):
    order: float
    arrival_index: int
    future: "asyncio.Future[Any]"
    items: list[Any] | None = None
    """None for a call that is no batch."""
    payload_bytes: int = 0


@dataclass(eq=False, slots=True)
class _RequestQueue:
    """The requests that may share a call."""

    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    key: Hashable = None
    limit_key: Hashable = None
    max_running_count: float = math.inf
    requests: list[_Request] = field(default_factory=list)
    """A heap."""

    def take_call(self) -> "Call":
        requests = [first := heapq.heappop(self.requests)]
        if first.items is None:
            return Call(self.function, self.arguments, requests, self.limit_key)
        items, payload_bytes = [*first.items], first.payload_bytes
        while self.requests:
            next_items, next_bytes = self.requests[0].items or [], self.requests[0].payload_bytes
            if len(items) + len(next_items) > MAX_BATCH_ITEMS or payload_bytes + next_bytes > MAX_BATCH_BYTES:
                break
            requests.append(heapq.heappop(self.requests))
            items += next_items
            payload_bytes += next_bytes
        return Call(self.function, (items, *self.arguments), requests, self.limit_key)


class Call(NamedTuple):
    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    """The first argument of a batch is the list of its items."""
    requests: list[_Request]
    limit_key: Hashable

    def set_outcome(self, outcome: Any) -> None:
        """`outcome` is the function's exception or result. A batch returns one result for each item."""
        start = 0
        for _, _, future, items, _ in self.requests:
            stop = start + len(items or ())
            if future.cancelled():
                pass
            elif isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome if items is None else outcome[start:stop])
            start = stop


_QueueEntry = tuple[float, int, _RequestQueue]
"""The order and the arrival index of a request. The entry is stale unless that is first in its queue."""


@dataclass
class _Pool:
    idle_count: int
    queued_entries: list[_QueueEntry] = field(default_factory=list)
    """A heap."""
    deferred_entries: dict[Hashable, list[_QueueEntry]] = field(default_factory=dict)
    """By limit key, the entries that wait for a running call of that key."""
    running_counts: dict[Hashable, int] = field(default_factory=dict)
    waiting_count: int = 0
    """The number of requests that have not started."""
    started_calls: SimpleQueue[Call | None] = field(default_factory=SimpleQueue)
    """Calls for which a thread is reserved. None ends one thread."""

    def add_entry(self, queue: _RequestQueue) -> None:
        first = queue.requests[0]
        heapq.heappush(self.queued_entries, (first.order, first.arrival_index, queue))

    def release_thread(self, limit_key: Hashable) -> None:
        self.idle_count += 1
        if (running_count := self.running_counts.pop(limit_key)) > 1:
            self.running_counts[limit_key] = running_count - 1
        for entry in self.deferred_entries.pop(limit_key, ()):
            heapq.heappush(self.queued_entries, entry)


class ThreadPools:
    """Methods run on the event loop. An OSError of a call is raised as a RetryableError."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._pools = {name: _Pool(count) for name, count in THREAD_COUNTS.items()}
        self._batch_queues: dict[Hashable, _RequestQueue] = {}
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
        return self._queue_request(name, _RequestQueue(function, arguments), order)

    def submit_items(
        self,
        name: PoolName,
        function: Callable[[list[Item], *Arguments], list[T]],
        items: list[Item],
        *arguments: *Arguments,
        batch_key: Hashable = None,
        payload_bytes: int = 0,
        limit_key: Hashable = None,
        max_running_count: float = math.inf,
        order: float,
    ) -> "asyncio.Future[list[T]]":
        """Queue `items` for a call that others with the same `arguments` and `batch_key` may share."""
        key = (name, function, arguments, batch_key)
        if (queue := self._batch_queues.get(key)) is None:
            queue = _RequestQueue(function, arguments, key, (function, limit_key), max_running_count)
            self._batch_queues[key] = queue
        return self._queue_request(name, queue, order, items, payload_bytes)

    def stop(self) -> None:
        """Fail the queued calls, and end each thread after its current call."""
        self._is_closed = True
        self._batch_queues.clear()
        for name, pool in self._pools.items():
            for *_, queue in itertools.chain(pool.queued_entries, *pool.deferred_entries.values()):
                while queue.requests:
                    queue.take_call().set_outcome(RetryableError(_CLOSED_MESSAGE))
            for _ in range(THREAD_COUNTS[name]):
                pool.started_calls.put(None)

    def join_threads(self) -> None:
        """Block until the running calls have returned. It follows `stop`, outside the event loop."""
        for thread in self._threads:
            thread.join()

    def _queue_request(
        self,
        name: PoolName,
        queue: _RequestQueue,
        order: float,
        items: list[Any] | None = None,
        payload_bytes: int = 0,
    ) -> "asyncio.Future[Any]":
        if self._is_closed:
            raise RetryableError(_CLOSED_MESSAGE)
        pool, future = self._pools[name], self._loop.create_future()
        request = _Request(order, next(self._arrival_indexes), future, items, payload_bytes)
        heapq.heappush(queue.requests, request)
        pool.waiting_count += 1
        if queue.requests[0] is request:
            pool.add_entry(queue)
            self._start_calls(pool)
        return future

    def _start_calls(self, pool: _Pool) -> None:
        """Start the calls that a new request or a newly idle thread of `pool` allows."""
        bulk_pool = self._pools[PoolName.BULK_WRITE]
        if pool is not bulk_pool:
            self._fill_pool(pool)
        if bulk_pool.waiting_count and not any(
            self._pools[name].waiting_count for name in (PoolName.URGENT_WRITE, PoolName.LARGE_WRITE)
        ):
            self._fill_pool(bulk_pool)

    def _fill_pool(self, pool: _Pool) -> None:
        while pool.queued_entries and pool.idle_count:
            _, arrival_index, queue = entry = heapq.heappop(pool.queued_entries)
            if not queue.requests or queue.requests[0].arrival_index != arrival_index:
                continue
            if pool.running_counts.get(queue.limit_key, 0) >= queue.max_running_count:
                pool.deferred_entries.setdefault(queue.limit_key, []).append(entry)
                continue
            call = queue.take_call()
            pool.waiting_count -= len(call.requests)
            if queue.requests:
                pool.add_entry(queue)
            else:
                self._batch_queues.pop(queue.key, None)
            if not all(request.future.cancelled() for request in call.requests):
                self._start_call(pool, call)

    def _start_call(self, pool: _Pool, call: Call) -> None:
        pool.idle_count -= 1
        pool.running_counts[call.limit_key] = pool.running_counts.get(call.limit_key, 0) + 1
        pool.started_calls.put(call)

    def _finish_call(self, pool: _Pool, call: Call, outcome: object) -> None:
        call.set_outcome(outcome)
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

    def _run_call(self, call: Call) -> object:
        try:
            return call.function(*call.arguments)
        except OSError as error:
            return convert_os_error(error, "files")
        except Exception as error:
            return error
