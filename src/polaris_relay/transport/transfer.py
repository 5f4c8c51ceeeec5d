"""Acknowledged frames, and the queue of those that carry message fragments. Sans-I/O."""

from collections import deque
from dataclasses import dataclass
from typing import Protocol

from polaris_relay.model.network import Priority
from polaris_relay.runtime.framing import Buffer
from polaris_relay.transport.congestion import CongestionControl
from polaris_relay.transport.frames import ChunkHeader, Fragment, Frame, Padding

MAX_QUEUED_BYTES = 96 * 1024**2
"""Limit on a node's unacknowledged fragments of one class."""


class Stream(Protocol):
    is_writable: bool
    congestion: CongestionControl

    def set_unsent_limit(self, limit_bytes: int) -> None: ...

    def write_frame(self, frame: Frame) -> None: ...

    def close(self) -> None: ...


@dataclass(eq=False)
class Transfer:
    """States: loading (no payload yet), ready, written (`stream` is set), then acknowledged or lost."""

    header: ChunkHeader | Fragment | Padding
    priority: Priority
    size: int
    payload: Buffer = b""
    stream: Stream | None = None
    write_time: float = 0.0
    original: "Transfer | None" = None
    """Set on a tail duplicate."""
    is_duplicated: bool = False
    is_delivered: bool = False
    """Whether this transfer or its duplicate has been acknowledged."""

    @property
    def cost_bytes(self) -> int:
        """Share of the read-ahead limit. The minimum bounds the number of tiny files that are loading."""
        return max(self.size, 16 * 1024)


def _get_fragment_key(fragment: Fragment) -> tuple[object, ...]:
    return (
        fragment.source,
        fragment.destination,
        fragment.digest,
        fragment.priority,
        fragment.is_erasure_coded,
        fragment.index,
    )


class FragmentQueue:
    """Fragments by next hop and class. A fragment counts from `add_fragment` until `release_fragment`."""

    def __init__(self) -> None:
        self._queues: dict[tuple[str, Priority], deque[Transfer]] = {}
        self._keys: set[tuple[object, ...]] = set()
        self._queued_bytes = dict.fromkeys(Priority, 0)

    def add_fragment(self, peer: str, fragment: Fragment, payload: Buffer) -> bool:
        """Return False if the class is full, or an identical fragment is already queued or in flight."""
        key = _get_fragment_key(fragment)
        if key in self._keys or self._queued_bytes[fragment.priority] + len(payload) > MAX_QUEUED_BYTES:
            return False
        self._keys.add(key)
        self._queued_bytes[fragment.priority] += len(payload)
        transfer = Transfer(fragment, fragment.priority, len(payload), payload)
        self._queues.setdefault((peer, fragment.priority), deque()).append(transfer)
        return True

    def list_waiting_peers(self) -> list[str]:
        return [peer for peer, _ in self._queues]

    def take_transfer(self, peer: str, priority: Priority) -> Transfer | None:
        queue = self._queues.get((peer, priority))
        if queue is not None and len(queue) == 1:
            del self._queues[peer, priority]
        return queue.popleft() if queue else None

    def release_fragment(self, fragment: Fragment, size: int) -> None:
        self._keys.remove(_get_fragment_key(fragment))
        self._queued_bytes[fragment.priority] -= size
