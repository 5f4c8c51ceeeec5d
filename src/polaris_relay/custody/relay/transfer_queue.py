"""The files that one relay is sending to one peer, by urgency and by the instruments' weights.

Invariants:
- A block is sent only if the peer is not known to hold it and it is not in flight.
- After a lost chunk, a refusal or a timeout, the peer is queried before a block is sent again.
- After a refusal, one block is sent alone until the peer has accepted it, so a peer that keeps refusing a
  file costs one query and at most one block per back-off interval.
- A fresh image does not start while an earlier one awaits the answer to a query.
- Fresh images that the link cannot deliver while they are fresh get a fifth of it at most. The rest goes to
  the oldest images, so an overloaded link completes whole ones.
- While a large fresh image is being sent, small images of other instruments may pass it as *express* chunks.
  These are charged to their instruments, and take at most a third of the link.
- A transfer ends only with a custody signal for the whole file, or when the caller removes it.
"""

import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey, ObjectKey, ObjectKind
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.protocol.custody_messages import (
    Chunk,
    CustodyQuery,
    FileCustody,
    Forwarding,
    Urgency,
)
from polaris_relay.protocol.flow_control import FairQueue
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.scheduling import SchedulingKey

QUERY_TIMEOUT_S = 2.0
"""For each unanswered query, so that repeats slow down."""
MAX_UNANSWERED_QUERIES = 4
SIGNAL_TIMEOUT_S = 15.0
"""The transport reports lost chunks at once, so this timeout only covers lost custody signals.

It does not expire while the peer is still confirming the chunks that were sent before or soon after.
"""
MIN_BACKOFF_S = 0.25
MAX_BACKOFF_S = 16.0
MAX_FILES_PER_QUERY = 256
FIRST_QUERY_FILES = 64
"""The link idles until the first query is answered, so that query is small enough to be sent as copies."""
QUERY_WINDOW_FILES = 2048
"""Files queried ahead of sending. It bounds the control traffic that a reconnection causes."""
BACKLOG_CREDIT_RATIO = 4
"""Bytes of older images that precede fresh ones, for each byte of an image that was demoted unfinished."""
SMALL_IMAGE_BYTES = 4 * 1024**2
"""Only this much of an image can be express chunks."""
LARGE_IMAGE_BYTES = 16 * 1024**2
"""Past this, each byte of an image allows half a byte of express chunks. It also limits their burst."""
_MAX_FRESH_OBJECTS = 256
"""Objects whose fresh bytes are counted. A fresh reference is never demoted, so its entry must expire."""


@dataclass(eq=False, slots=True)
class FileTransfer:
    file: FileKey
    order: SchedulingKey
    available: RangeSet
    """Blocks that this relay holds."""
    forwarding: Forwarding | None = None
    acknowledged: RangeSet | None = None
    """Blocks that the peer holds. None until a query answers it."""
    in_flight: RangeSet = EMPTY_RANGES
    query_ids: tuple[int, ...] = ()
    """Unanswered queries since the last loss. A late answer counts, so a slow peer still makes progress."""
    backoff_s: float = MIN_BACKOFF_S
    is_probing: bool = False
    """The peer has refused the file, and has accepted no block of it since."""
    send_time: float = 0.0
    """When the last chunk was taken."""
    arrival_index: int = 0

    @property
    def urgency(self) -> Urgency:
        return self.order.urgency

    @property
    def heap_entry(self) -> tuple[SchedulingKey, int]:
        return self.order, self.arrival_index

    @property
    def unsent(self) -> RangeSet:
        if self.acknowledged is None or (self.is_probing and self.in_flight):
            return EMPTY_RANGES
        return self.available - self.acknowledged - self.in_flight

    @property
    def accepts_transit(self) -> bool:
        """Whether a batch waits for this science file, so that a copy in the peer's memory suffices."""
        is_image = self.file.object_key.kind is ObjectKind.IMAGE
        return self.urgency <= (Urgency.REFERENCE if is_image else Urgency.UNPROCESSED)

    @property
    def has_started(self) -> bool:
        return bool(self.acknowledged or self.in_flight)


@dataclass(slots=True)
class _Progress:
    """The last custody signal that confirmed a chunk of one class."""

    signal_time: float = -math.inf
    send_time: float = -math.inf
    """That of the confirmed transfer."""


def _set_membership(queue: FairQueue[FileTransfer], transfer: FileTransfer, is_member: bool) -> None:
    if not is_member:
        queue.remove_item(transfer)
    elif transfer not in queue:
        queue.add_item(transfer, transfer.order, transfer.arrival_index)


class TransferQueue:
    def __init__(self, config: ClusterConfig, create_query_id: Callable[[], int]) -> None:
        self._create_query_id = create_query_id
        self._transfers: dict[ObjectKey, dict[FileKey, FileTransfer]] = {}
        self._sendable: FairQueue[FileTransfer] = FairQueue(config)
        self._fresh_sent_bytes: dict[ObjectKey, int] = {}
        self._credit_bytes, self._credit_urgency, self._credit_instrument = 0, Urgency.BACKLOG, ""
        """Bytes of transfers of that urgency or a higher one that replace the instrument's fresh chunks."""
        self._small_transfers: dict[FileTransfer, None] = {}
        """The sendable fresh transfers of files up to SMALL_IMAGE_BYTES, in the order of their arrival."""
        self._large_transfer: FileTransfer | None = None
        """That of the last chunk of a large image."""
        self._express_credit_bytes = 0
        self._unqueried: FairQueue[FileTransfer] = FairQueue(config)
        self._awaiting_answer: FairQueue[FileTransfer] = FairQueue(config)
        """Fresh transfers that wait only for a query, unless the peer has ignored many."""
        self._progress = {priority: _Progress() for priority in Priority}
        self._timers: dict[FileTransfer, float] = {}
        """When to query again: the end of a backoff, or the timeout of a query or a custody signal."""
        self._arrival_indexes = itertools.count()
        self._has_queried = False
        self.lowest_sent_urgency = Urgency.REFILL
        """Less urgent transfers wait."""

    @property
    def has_transfers(self) -> bool:
        return bool(self._transfers)

    @property
    def has_sendable_transfer(self) -> bool:
        return bool(self._transfers) and self._get_next_transfer() is not None

    def get_transfer(self, file: FileKey) -> FileTransfer | None:
        return self._transfers.get(file.object_key, {}).get(file)

    def list_transfers(self) -> list[FileTransfer]:
        return [transfer for transfers in self._transfers.values() for transfer in transfers.values()]

    def add_transfer(self, transfer: FileTransfer) -> None:
        """Queue `transfer`, or merge it into the transfer of the same file."""
        existing = self.get_transfer(transfer.file)
        if existing is None:
            transfer.arrival_index = next(self._arrival_indexes)
            self._transfers.setdefault(transfer.file.object_key, {})[transfer.file] = transfer
            self._update_queues(transfer)
        else:
            existing.available |= transfer.available
            existing.forwarding = existing.forwarding or transfer.forwarding
            urgency = min(existing.urgency, transfer.urgency)
            # The receiving site reassigns the last two classes whenever the numbers of copies change.
            self._set_urgency(existing, urgency if urgency < Urgency.BACKLOG else transfer.urgency)

    def add_blocks(self, file: FileKey, blocks: RangeSet) -> bool:
        """Make `blocks` available to the push of `file`. Returns False if there is none."""
        if (transfer := self.get_transfer(file)) is None or transfer.forwarding is None:
            return False
        if blocks != transfer.available:
            transfer.available |= blocks
            self._update_queues(transfer)
        return True

    def remove_transfer(self, file: FileKey) -> None:
        transfers = self._transfers.get(file.object_key, {})
        if (transfer := transfers.pop(file, None)) is None:
            return
        if not transfers:
            del self._transfers[file.object_key]
        self._timers.pop(transfer, None)
        self._remove_from_queues(transfer)

    def demote_object(self, object_key: ObjectKey, urgency: Urgency) -> None:
        sent_bytes = self._fresh_sent_bytes.pop(object_key, 0)
        if object_key not in self._transfers:
            return
        transfers = self._transfers[object_key].values()
        if sent_bytes and any(transfer.unsent for transfer in transfers):
            self._credit_bytes += BACKLOG_CREDIT_RATIO * sent_bytes
            self._credit_urgency = urgency
            self._credit_instrument = next(iter(transfers)).order.instrument
        for transfer in transfers:
            self._set_urgency(transfer, max(transfer.urgency, urgency))

    def get_pending_priority(self) -> Priority | None:
        transfer = self._get_next_transfer()
        return None if transfer is None else transfer.urgency.priority

    def take_chunk(
        self, max_bytes: int, priority: Priority, now: float, *, allows_bulk: bool = True
    ) -> Chunk | None:
        transfer = self._get_next_transfer()
        if transfer is None or transfer.urgency.priority is not priority:
            return None
        oldest, is_credited = self._sendable.get_first(Urgency.UNPROCESSED), False
        if oldest is None or oldest.urgency > min(self._credit_urgency, self.lowest_sent_urgency):
            self._credit_bytes = 0
        else:
            is_credited = transfer.order.instrument == self._credit_instrument and self._credit_bytes > 0
        if allows_bulk and oldest and oldest.urgency <= self.lowest_sent_urgency:
            # It takes the fresh chunk's class, so that no pause of bulk idles the link.
            transfer = oldest if is_credited else self._sendable.get_starved() or transfer
        return self._take_blocks(transfer, max_bytes, now)

    def take_express_chunk(self, max_bytes: int, now: float) -> Chunk | None:
        """Return a chunk of a small image that would otherwise wait behind those of a large one."""
        if (transfer := self.find_express_transfer()) is None:
            return None
        chunk = self._take_blocks(transfer, max_bytes, now)
        self._express_credit_bytes -= chunk.size
        return chunk

    def find_express_transfer(self) -> FileTransfer | None:
        large = self._large_transfer
        if large is None or self._express_credit_bytes <= 0 or large.file.object_key not in self._transfers:
            return None
        while transfer := next(iter(self._small_transfers), None):
            sent_bytes = self._fresh_sent_bytes.get(transfer.file.object_key, 0)
            if sent_bytes < SMALL_IMAGE_BYTES and transfer.order.instrument != large.order.instrument:
                return transfer
            del self._small_transfers[transfer]
        return None

    def _take_blocks(self, transfer: FileTransfer, max_bytes: int, now: float) -> Chunk:
        start, stop = transfer.unsent.boundaries[:2]
        max_blocks = 1 if transfer.is_probing else max(1, max_bytes // BLOCK_BYTES)
        if stop - start > max_blocks:
            # Chunks end at multiples of a power of two, so the next hop forwards them without joining two.
            alignment = 1 << (max_blocks.bit_length() - 1)
            stop = (start // alignment + 1) * alignment
        chunk = Chunk(
            transfer.file,
            start,
            stop,
            transfer.urgency,
            now - transfer.order.readout_monotonic,
            transfer.forwarding,
        )
        size = chunk.size
        if transfer.order.is_fresh:
            key = chunk.file.object_key
            sent_bytes = self._fresh_sent_bytes[key] = self._fresh_sent_bytes.get(key, 0) + size
            if sent_bytes > LARGE_IMAGE_BYTES:
                self._large_transfer = transfer
                self._express_credit_bytes = min(self._express_credit_bytes + size // 2, LARGE_IMAGE_BYTES)
            if len(self._fresh_sent_bytes) > _MAX_FRESH_OBJECTS:
                del self._fresh_sent_bytes[next(iter(self._fresh_sent_bytes))]
        else:
            self._credit_bytes = max(self._credit_bytes - size, 0)
        self._sendable.record_service(transfer.order, size, now)
        transfer.in_flight |= chunk.blocks
        transfer.send_time = now
        self._timers[transfer] = now + SIGNAL_TIMEOUT_S
        self._update_queues(transfer)
        return chunk

    def handle_chunk_lost(self, chunk: Chunk) -> None:
        if (transfer := self.get_transfer(chunk.file)) is not None:
            transfer.in_flight -= chunk.blocks
            transfer.query_ids = ()
            self._require_query(transfer)

    def handle_custody(self, custody: FileCustody, query_id: int | None, now: float) -> bool:
        """Apply one entry of a custody signal. Returns True if it completes a transfer."""
        transfer = self.get_transfer(custody.file)
        if transfer is None:
            return False
        if transfer.in_flight & custody.blocks:
            self._progress[transfer.urgency.priority] = _Progress(now, transfer.send_time)
        if custody.is_complete:
            self.remove_transfer(custody.file)
            return True
        if custody.refusal is not None:
            self._back_off(transfer, now)
        elif query_id in transfer.query_ids:
            transfer.query_ids = ()
            self._acknowledge_blocks(transfer, custody.blocks, now)
        elif transfer.acknowledged is not None:
            self._acknowledge_blocks(transfer, transfer.acknowledged | custody.blocks, now)
        return False

    def handle_tick(self, now: float) -> None:
        for transfer in [transfer for transfer, due_time in self._timers.items() if due_time <= now]:
            progress = self._progress[transfer.urgency.priority]
            due_time = progress.signal_time + SIGNAL_TIMEOUT_S
            is_overtaken = progress.send_time > transfer.send_time + SIGNAL_TIMEOUT_S
            if (
                transfer.in_flight
                and transfer.acknowledged is not None
                and now < due_time
                and not is_overtaken
            ):
                self._timers[transfer] = due_time
            else:
                transfer.in_flight = EMPTY_RANGES
                self._require_query(transfer)

    def take_queries(self, now: float) -> Iterator[CustodyQuery]:
        while (first := self._unqueried.get_first()) is not None and self._is_query_due(first):
            query = CustodyQuery(
                self._create_query_id(),
                [],
                first.accepts_transit,
                first.urgency.request_priority if self._has_queried else Priority.CONTROL,
            )
            is_promoted = query.priority is not first.urgency.request_priority
            max_file_count = FIRST_QUERY_FILES if is_promoted else MAX_FILES_PER_QUERY
            self._has_queried = True
            transfer: FileTransfer | None = first
            while (
                transfer
                and (transfer.urgency, transfer.accepts_transit) == (first.urgency, first.accepts_transit)
                and len(query.files) < max_file_count
            ):
                query.files.append(transfer.file)
                self._unqueried.record_service(transfer.order, transfer.file.size, now)
                transfer.query_ids = (*transfer.query_ids, query.query_id)[-MAX_UNANSWERED_QUERIES:]
                self._timers[transfer] = now + QUERY_TIMEOUT_S * len(transfer.query_ids)
                self._update_queues(transfer)
                transfer = self._unqueried.get_first()
            yield query

    def _get_next_transfer(self) -> FileTransfer | None:
        """A later fresh image would fill the window and the peer's write queue ahead of the earlier one."""
        if (transfer := self._sendable.get_first()) is None:
            return None
        awaiting = self._awaiting_answer.get_first()
        if awaiting and transfer.order.is_fresh and awaiting.order < transfer.order:
            return None if awaiting.order.instrument == transfer.order.instrument else transfer
        return transfer if transfer.order.urgency <= self.lowest_sent_urgency else None

    def _is_query_due(self, transfer: FileTransfer) -> bool:
        if transfer.urgency is Urgency.FRESH or len(self._sendable) + len(self._timers) < QUERY_WINDOW_FILES:
            return True
        first_sendable = self._sendable.get_first()
        if first_sendable is None or first_sendable.heap_entry < transfer.heap_entry:
            return False
        return transfer.urgency < first_sendable.urgency or len(self._timers) < QUERY_WINDOW_FILES

    def _acknowledge_blocks(self, transfer: FileTransfer, blocks: RangeSet, now: float) -> None:
        transfer.acknowledged = blocks
        if transfer.in_flight & blocks:
            transfer.is_probing = False
        transfer.in_flight -= blocks
        if transfer.unsent and not transfer.in_flight:
            self._timers.pop(transfer, None)
        else:
            self._timers[transfer] = now + SIGNAL_TIMEOUT_S
        self._update_queues(transfer)

    def _back_off(self, transfer: FileTransfer, now: float) -> None:
        if transfer.acknowledged is None and not transfer.query_ids:
            return
        transfer.acknowledged, transfer.query_ids, transfer.in_flight = None, (), EMPTY_RANGES
        transfer.is_probing = True
        self._timers[transfer] = now + transfer.backoff_s
        transfer.backoff_s = min(2 * transfer.backoff_s, MAX_BACKOFF_S)
        self._update_queues(transfer)

    def _require_query(self, transfer: FileTransfer) -> None:
        transfer.acknowledged = None
        self._timers.pop(transfer, None)
        self._update_queues(transfer)

    def _set_urgency(self, transfer: FileTransfer, urgency: Urgency) -> None:
        if urgency is not transfer.urgency:
            self._remove_from_queues(transfer)
            transfer.order = transfer.order._replace(urgency=urgency)
        self._update_queues(transfer)

    def _remove_from_queues(self, transfer: FileTransfer) -> None:
        for queue in (self._sendable, self._unqueried, self._awaiting_answer):
            queue.remove_item(transfer)
        self._small_transfers.pop(transfer, None)

    def _update_queues(self, transfer: FileTransfer) -> None:
        _set_membership(self._sendable, transfer, is_sendable := bool(transfer.unsent))
        if is_sendable and transfer.file.size <= SMALL_IMAGE_BYTES and transfer.order.is_fresh:
            self._small_transfers[transfer] = None
        else:
            self._small_transfers.pop(transfer, None)
        if transfer.acknowledged is not None:
            self._awaiting_answer.remove_item(transfer)
            self._unqueried.remove_item(transfer)
            return
        is_responsive = not transfer.is_probing and len(transfer.query_ids) < MAX_UNANSWERED_QUERIES
        _set_membership(self._awaiting_answer, transfer, transfer.order.is_fresh and is_responsive)
        _set_membership(self._unqueried, transfer, transfer not in self._timers)
