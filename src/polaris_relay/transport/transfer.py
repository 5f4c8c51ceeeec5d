"""Acknowledged frames, and the queue of those that carry message fragments. Sans-I/O."""

from collections import deque
from dataclasses import dataclass
from typing import Protocol

from polaris_relay.protocol.network import Priority
from polaris_relay.runtime.framing import Buffer
from polaris_relay.transport.congestion import CongestionControl
from polaris_relay.transport.frames import ChunkHeader, Fragment, Frame, Padding

MAX_QUEUED_BYTES = 96 * 1024**2
"""Limit on a node's unacknowledged fragments of one class."""


class Stream(Protocol):
    is_writable: bool
    congestion: CongestionControl

    @property
    def is_idle(self) -> bool: ...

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
    """Set on a duplicate of a chunk."""
    is_hedge: bool = False
    """Whether this duplicate or padding tests an overdue stream. It bypasses the window and the queues."""
    is_express: bool = False
    """Whether this chunk of a small image is written before the other fresh chunks."""
    is_duplicated: bool = False
    is_delivered: bool = False
    """Whether this transfer, its duplicate, or its fragment on another link has been acknowledged."""

    @property
    def cost_bytes(self) -> int:
        """Share of the read-ahead limit. The minimum bounds the number of tiny files that are loading."""
        return max(self.size, 16 * 1024)

    def create_duplicate(self, *, is_hedge: bool = False) -> "Transfer":
        self.is_duplicated = True
        return Transfer(self.header, self.priority, self.size, original=self, is_hedge=is_hedge)


def _get_fragment_key(fragment: Fragment) -> tuple[object, ...]:
    return (
        fragment.source,
        fragment.destination,
        fragment.digest,
        fragment.priority,
        fragment.required_count,
        fragment.index,
        fragment.copy_index,
    )


class FragmentQueue:
    """Fragments by next hop, link and class.

    A fragment has one transfer on each link that it takes. It counts until the first is acknowledged, or the
    last is lost.
    """

    def __init__(self) -> None:
        self._queues: dict[tuple[str, str | None, Priority], deque[Transfer]] = {}
        self._transfers: dict[tuple[object, ...], set[Transfer]] = {}
        self._queued_bytes = dict.fromkeys(Priority, 0)

    def add_fragment(self, peer: str, links: list[str | None], fragment: Fragment, payload: Buffer) -> bool:
        """Return False if the class is full, or an identical fragment is already queued or in flight."""
        key, priority = _get_fragment_key(fragment), fragment.priority
        if key in self._transfers or self._queued_bytes[priority] + len(payload) > MAX_QUEUED_BYTES:
            return False
        self._queued_bytes[priority] += len(payload)
        for link in links:
            transfer = Transfer(fragment, priority, len(payload), payload)
            self._transfers.setdefault(key, set()).add(transfer)
            self._queues.setdefault((peer, link, priority), deque()).append(transfer)
        return True

    def list_waiting_peers(self) -> list[str]:
        return [peer for peer, _, _ in self._queues]

    def take_transfer(self, peer: str, link: str | None, priority: Priority) -> Transfer | None:
        """Return the oldest transfer whose fragment no other link has delivered."""
        while queue := self._queues.get((peer, link, priority)):
            if len(queue) == 1:
                del self._queues[peer, link, priority]
            if not (transfer := queue.popleft()).is_delivered:
                return transfer
        return None

    def handle_acknowledged(self, transfer: Transfer, fragment: Fragment) -> None:
        if not transfer.is_delivered:
            self._queued_bytes[transfer.priority] -= transfer.size
            for other in self._transfers.pop(_get_fragment_key(fragment)):
                other.is_delivered = True

    def handle_lost(self, transfer: Transfer, fragment: Fragment) -> bool:
        """Return whether `fragment` must be routed again, because no other link carries or delivered it."""
        if transfer.is_delivered:
            return False
        key = _get_fragment_key(fragment)
        self._transfers[key].remove(transfer)
        if self._transfers[key]:
            return False
        del self._transfers[key]
        self._queued_bytes[transfer.priority] -= transfer.size
        return True
