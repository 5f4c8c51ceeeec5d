"""Messages between a relay's event loop and one thread of its store process.

Both ends run the same code and no other process can reach the socket, so messages are pickled. A
`pickle.PickleBuffer` in a message travels through the channel's shared memory instead of the socket.

Invariant: a channel has at most one call in progress, so the two ends never use its memory at once.
"""

import enum
import mmap
import pickle
import struct
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple, cast

from polaris_relay.model.shares import StorageFault

LENGTH_PREFIX = struct.Struct("=I")
MAX_SHARED_PAYLOAD_BYTES = 4 * 1024**2
"""Payloads of one message beyond this size go through the socket."""
_MEMORY_BYTES_PER_CHANNEL = MAX_SHARED_PAYLOAD_BYTES + mmap.PAGESIZE


class PoolName(enum.Enum):
    """Each pool has its own threads, so that none queues behind the syncs or long reads of another."""

    URGENT_WRITE = enum.auto()
    URGENT_READ = enum.auto()
    BULK_WRITE = enum.auto()
    BULK_READ = enum.auto()
    """A read behind 96 MiB of queued writes would starve the next hop (journal/catalog-scale.md)."""
    QUERY = enum.auto()
    VERIFICATION = enum.auto()


CHANNEL_POOLS = (
    [PoolName.URGENT_WRITE] * 8
    + [PoolName.URGENT_READ] * 4
    + [PoolName.BULK_WRITE] * 8
    + [PoolName.BULK_READ] * 4
    + [PoolName.QUERY] * 8
    + [PoolName.VERIFICATION] * 4
)
"""The pool of each channel. journal/group-commit.md compares thread counts."""
SHARED_MEMORY_BYTES = len(CHANNEL_POOLS) * _MEMORY_BYTES_PER_CHANNEL


class Reply(NamedTuple):
    """The outcome of a call, and the state of the store after it."""

    result: Any
    """The return value, or a PolarisError."""
    state_version: int
    """Orders the states in the replies of all channels."""
    used_bytes: int
    counters: dict[str, int]
    sequence_sets: bytes | None
    """MessagePack of `manifests` and `claims`, or None if they are as in this channel's previous reply."""
    faults: tuple[StorageFault, ...]


def map_channel_memory(descriptor: int) -> list[memoryview]:
    """Return the shared memory of each channel."""
    memory, size = memoryview(mmap.mmap(descriptor, SHARED_MEMORY_BYTES)), _MEMORY_BYTES_PER_CHANNEL
    return [memory[offset : offset + size] for offset in range(0, SHARED_MEMORY_BYTES, size)]


def release_channel_memory(memory: memoryview, channel_index: int) -> None:
    """Return the pages of an item of `map_channel_memory` to the kernel. Its channel must be idle."""
    if sys.platform == "linux":
        cast(mmap.mmap, memory.obj).madvise(mmap.MADV_REMOVE, channel_index * len(memory), len(memory))


def encode_message(message: object, memory: memoryview) -> bytes:
    """Copy the payloads of `message` to `memory`, and return the rest with its length prefix."""
    free_memory = memory

    def copy_payload(buffer: pickle.PickleBuffer) -> bool:
        nonlocal free_memory
        payload = buffer.raw()
        stop = LENGTH_PREFIX.size + len(payload)
        is_in_band = stop > len(free_memory)
        if not is_in_band:
            LENGTH_PREFIX.pack_into(free_memory, 0, len(payload))
            free_memory[LENGTH_PREFIX.size : stop] = payload
            free_memory = free_memory[stop:]
        return is_in_band

    body = pickle.dumps(message, pickle.HIGHEST_PROTOCOL, buffer_callback=copy_payload)
    return LENGTH_PREFIX.pack(len(body)) + body


def iterate_payloads(memory: memoryview) -> Iterator[memoryview]:
    """Yield the `buffers` for `pickle.loads`. They are valid until the channel's next message."""
    while True:
        stop = LENGTH_PREFIX.size + LENGTH_PREFIX.unpack_from(memory)[0]
        yield memory[LENGTH_PREFIX.size : stop]
        memory = memory[stop:]
