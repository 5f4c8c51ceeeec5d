"""Calls from the event loop to the threads of the store process.

A channel starts its next call inside the callback that receives a reply. A coroutine would resume one
iteration of the event loop later, and a busy iteration takes longer than a call.

Invariants:
- The calls of a pool start in ascending `order`, then in the order in which they were made.
- No bulk write starts while an urgent write is queued, because all threads share one interpreter lock.
- The state of a StoreClient includes the effects of every call that has returned.
"""

import asyncio
import contextlib
import functools
import heapq
import itertools
import math
import os
import pickle
import socket
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar, TypeVarTuple, cast

import msgspec

from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, ShareClaims, StorageFault
from polaris_relay.runtime.shared_memory import create_memory_file
from polaris_relay.storage.process.channel import (
    CHANNEL_POOLS,
    LENGTH_PREFIX,
    MAX_SHARED_PAYLOAD_BYTES,
    SHARED_MEMORY_BYTES,
    PoolName,
    Reply,
    encode_message,
    iterate_payloads,
    map_channel_memory,
    release_channel_memory,
)
from polaris_relay.storage.process.server import StoreOperations

_STOPPED_MESSAGE = "the file store has stopped"
_IDLE_MEMORY_TIMEOUT_S = 2.0
"""A channel keeps its pages during a burst of chunks. Faulting them in again costs at most a few ms."""

T = TypeVar("T")
Item = TypeVar("Item")
Arguments = TypeVarTuple("Arguments")


@functools.lru_cache(maxsize=1)
def _decode_sequence_sets(encoded: bytes) -> tuple[SequenceSet, ShareClaims]:
    return msgspec.msgpack.decode(encoded, type=tuple[SequenceSet, ShareClaims])


@dataclass(slots=True)
class Call(Generic[T]):
    method_name: str
    arguments: tuple[object, ...]
    """Encoded when the call starts. Until then the caller may add to a list among them."""
    result: "asyncio.Future[T]"
    is_started: bool = False

    def set_result(self, result: T | PolarisError) -> None:
        if self.result.cancelled():
            return
        if isinstance(result, PolarisError):
            self.result.set_exception(result)
        else:
            self.result.set_result(result)


@dataclass(slots=True)
class _Batch:
    call: Call[list[Any]]
    items: list[Any]
    """The argument of `call`."""
    payload_bytes: int

    def has_capacity(self, payload_bytes: int, max_item_count: int) -> bool:
        is_open = not self.call.is_started and len(self.items) < max_item_count
        return is_open and self.payload_bytes + payload_bytes <= MAX_SHARED_PAYLOAD_BYTES


@dataclass
class _Pool:
    queued_calls: list[tuple[float, int, Call[Any]]] = field(default_factory=list)
    """A heap of (order, arrival index, call)."""
    idle_channels: list["_Channel"] = field(default_factory=list)

    def start_calls(self) -> None:
        while self.queued_calls and self.idle_channels:
            call = heapq.heappop(self.queued_calls)[-1]
            call.is_started = True
            if not call.result.cancelled():
                self.idle_channels.pop().send_call(call)


class _Channel(asyncio.Protocol):
    def __init__(self, client: "StoreClient", pool: _Pool, memory: memoryview) -> None:
        self.call: Call[Any] | None = None
        self.memory_expiry_time = math.inf
        self._client = client
        self._pool = pool
        self.memory = memory
        self._received = bytearray()
        self._sequence_sets = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._pool.idle_channels.append(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._client.disconnect()

    def send_call(self, call: Call[Any]) -> None:
        self.call = call
        self.memory_expiry_time = time.monotonic() + _IDLE_MEMORY_TIMEOUT_S
        self.transport.write(encode_message((call.method_name, call.arguments), self.memory))

    def data_received(self, data: bytes) -> None:
        self._received += data
        body_bytes = len(self._received) - LENGTH_PREFIX.size
        if self.call is None or body_bytes < 0 or body_bytes < LENGTH_PREFIX.unpack_from(self._received)[0]:
            return
        payloads = map(bytes, iterate_payloads(self.memory))
        reply = Reply(*pickle.loads(self._received[LENGTH_PREFIX.size :], buffers=payloads))
        self._received.clear()
        self._update_state(reply)
        self.call.set_result(reply.result)
        self.call = None
        self._pool.idle_channels.append(self)
        self._client.start_calls(self._pool)

    def _update_state(self, reply: Reply) -> None:
        client = self._client
        self._sequence_sets = reply.sequence_sets or self._sequence_sets
        if reply.state_version > client.state_version:
            client.state_version = reply.state_version
            client.manifests, client.claims = _decode_sequence_sets(self._sequence_sets)
            client.used_bytes, client.counters = reply.used_bytes, reply.counters
            client.faults = reply.faults


class StoreClient:
    def __init__(self, control: socket.socket) -> None:
        """`serve_store` runs at the other end of `control`."""
        self.state_version = 0
        self.manifests, self.claims = EMPTY_SEQUENCES, NO_CLAIMS
        self.faults: tuple[StorageFault, ...] = ()
        self.used_bytes = 0
        self.counters: dict[str, int] = {}
        self.is_stopped = asyncio.Event()
        self._control = control
        self._pools = {name: _Pool() for name in PoolName}
        self._channels: list[_Channel] = []
        self._newest_batches: dict[Hashable, _Batch] = {}
        self._arrival_indexes = itertools.count()
        self._loop = asyncio.get_running_loop()

    @property
    def has_running_calls(self) -> bool:
        return any(channel.call for channel in self._channels)

    async def open_channels(self) -> None:
        client_ends, server_ends = zip(*(socket.socketpair() for _ in CHANNEL_POOLS), strict=True)
        with os.fdopen(create_memory_file(), "r+b") as memory_file:
            memory_file.truncate(SHARED_MEMORY_BYTES)
            memories = map_channel_memory(memory_file.fileno())
            socket.send_fds(self._control, [b"\0"], [file.fileno() for file in (memory_file, *server_ends)])
        for server_end in server_ends:
            server_end.close()
        for name, client_end, memory in zip(CHANNEL_POOLS, client_ends, memories, strict=True):
            create_channel = functools.partial(_Channel, self, self._pools[name], memory)
            _, channel = await self._loop.create_unix_connection(create_channel, sock=client_end)
            self._channels.append(channel)

    def submit_call(
        self,
        pool_name: PoolName,
        method: Callable[[StoreOperations, *Arguments], T],
        *arguments: *Arguments,
        order: float = 0.0,
    ) -> Call[T]:
        """Queue a call of the unbound `method`. Cancelling its result prevents it only until it starts."""
        if self.is_stopped.is_set():
            raise RetryableError(_STOPPED_MESSAGE)
        call: Call[T] = Call(method.__name__, arguments, self._loop.create_future())
        pool = self._pools[pool_name]
        heapq.heappush(pool.queued_calls, (order, next(self._arrival_indexes), call))
        self.start_calls(pool)
        return call

    async def call_in_batch(
        self,
        pool_name: PoolName,
        method: Callable[[StoreOperations, list[Item]], list[T]],
        item: Item,
        *,
        batch_key: Hashable = None,
        payload_bytes: int = 0,
        max_item_count: int,
        order: float,
    ) -> T:
        """Return the result for `item`, which joins an unstarted call of `method` with the same `batch_key`.

        The `payload_bytes` of a batch fit one channel's memory, and its first item sets its `order`.
        """
        key = (method, batch_key)
        batch = self._newest_batches.get(key)
        if batch and batch.has_capacity(payload_bytes, max_item_count):
            batch.items.append(item)
            batch.payload_bytes += payload_bytes
        else:
            items = [item]
            call = self.submit_call(pool_name, method, items, order=order)
            batch = self._newest_batches[key] = _Batch(call, items, payload_bytes)
            call.result.add_done_callback(functools.partial(self._remove_batch, key))
        index = len(batch.items) - 1
        results: list[T] = await asyncio.shield(batch.call.result)
        return results[index]

    def start_calls(self, pool: _Pool) -> None:
        """Start the calls that a new call or a newly idle channel of `pool` allows."""
        urgent_pool, bulk_pool = self._pools[PoolName.URGENT_WRITE], self._pools[PoolName.BULK_WRITE]
        if pool is not bulk_pool:
            pool.start_calls()
        if not urgent_pool.queued_calls:
            bulk_pool.start_calls()

    def release_idle_memory(self) -> None:
        for index, channel in enumerate(self._channels):
            if channel.call is None and channel.memory_expiry_time <= time.monotonic():
                channel.memory_expiry_time = math.inf
                with contextlib.suppress(OSError):  # A sandboxed kernel may not implement it.
                    release_channel_memory(channel.memory, index)

    def disconnect(self) -> None:
        """Fail every unfinished call, and make `serve_store` return."""
        self.is_stopped.set()
        self._control.close()
        calls = [channel.call for channel in self._channels if channel.call]
        for channel in self._channels:
            channel.call = None
            channel.transport.abort()
        for pool in self._pools.values():
            calls += [call for *_, call in pool.queued_calls]
            pool.queued_calls.clear()
        for call in calls:
            call.set_result(RetryableError(_STOPPED_MESSAGE))

    def _remove_batch(self, key: Hashable, result: object) -> None:
        if (batch := self._newest_batches.get(key)) and batch.call.result is result:
            del self._newest_batches[key]
