"""A *round*: the batches that the streams with one cursor get next, and its division into writes."""

from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple

from polaris_relay.gateway.encoding import SLICE_BYTES, StreamFormat, encode_checkpoint
from polaris_relay.gateway.fragments import (
    EMPTY_FRAGMENT,
    MAX_UNFRAGMENTED_BYTES,
    MAX_UNPACED_BYTES,
    split_payload,
)
from polaris_relay.gateway.interned_cursors import InternedCursor
from polaris_relay.gateway.payloads import PayloadKey
from polaris_relay.gateway.round_plans import RoundPlan
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway_api.stream import Checkpoint
from polaris_relay.model.sequence import SequenceSet

if TYPE_CHECKING:
    from polaris_relay.gateway.worker_state import WorkerState


class Chunk(NamedTuple):
    """One write. It holds whole batches, or one slice of a batch."""

    data: bytes
    batch_count: int
    """The batches of the round that are complete after this chunk."""
    offset: int
    """The bytes of the next batch's payload that are sent after this chunk."""
    is_fragment: bool = False


def slice_payload(payload: bytes, offset: int, checkpoint: bytes, stream_format: StreamFormat) -> bytes:
    """Return the slice at `offset`, with `checkpoint` if it belongs to that slice."""
    data = payload[offset : offset + SLICE_BYTES]
    if stream_format.is_checkpoint_first:
        return data if offset else checkpoint + data
    return data if offset + SLICE_BYTES < len(payload) else data + checkpoint


class Round:
    def __init__(
        self, worker: "WorkerState", cursor: InternedCursor, plan: RoundPlan, *, is_replay: bool = False
    ) -> None:
        """Raises RetryableError."""
        self.start_cursor = cursor
        self.end_cursor = worker.cursors.extend_cursor(cursor, plan.covered_set)
        self.plan, self.batches, self.expiry_time = plan, plan.batches, plan.expiry_time
        self.is_replay, self.is_fresh_large = is_replay, plan.is_large and not is_replay
        self._worker, self._counters = worker, worker.counters
        self._successor: Round | None = None
        self._pending_count = worker.cursors.get_backlog(cursor).batch_count + (not worker.state.is_current)
        self._allows_suffixes = worker.cursors.may_sketch
        self._cursors = {len(plan.covered): self.end_cursor}
        """By the number of covered batches. Most are never needed, because a suffix stands for them."""
        self._checkpoints: dict[tuple[StreamFormat, int], bytes] = {}

    def get_cursor(self, index: int) -> InternedCursor:
        """Return the cursor of a stream that has received `batches` up to and including `index`."""
        if (cursor := self._cursors.get(stop := self.plan.stops[index])) is None:
            sequences = SequenceSet.from_numbers(self.plan.covered[:stop])
            cursor = self._cursors[stop] = self._worker.cursors.extend_cursor(self.start_cursor, sequences)
        return cursor

    def get_payload_key(self, index: int, stream_format: StreamFormat, selector: AlertSelector) -> PayloadKey:
        sequence = self.batches.batches[index].served.sequence
        return PayloadKey(sequence, stream_format, selector.key, self.batches.late_flags[index])

    def get_successor(self, now: float) -> "Round":
        """Return the round that replaces this one after `expiry_time`. Raises RetryableError."""
        if self._successor is None:
            self._successor = Round(self._worker, self.start_cursor, self.plan.omit_expired_batches(now))
        return self._successor

    def count_deliveries(self, payloads: list[bytes], stream_count: int) -> None:
        """`payloads` are those of the first batches."""
        self._counters["delivered_batches"] += stream_count * len(payloads)
        self._counters["delivered_bytes"] += (size_bytes := stream_count * sum(map(len, payloads)))
        if self._worker.pacer is not None:
            self._worker.pacer.charge_unpaced_bytes(size_bytes)
        if late_count := sum(self.batches.late_flags[: len(payloads)]):
            self._counters["late_deliveries"] += stream_count * late_count

    def get_checkpoint(self, stream_format: StreamFormat, index: int) -> bytes:
        """Return the Checkpoint with the whole cursor of the batch at `index`."""
        if (data := self._checkpoints.get((stream_format, index))) is None:
            pending_count = self._pending_count - self.plan.stops[index]
            checkpoint = Checkpoint(self.get_cursor(index).text, pending_count, self.plan.deadlines[index])
            data = self._checkpoints[stream_format, index] = encode_checkpoint(stream_format, checkpoint)
        return data

    def create_chunks(
        self, payloads: list[bytes], stream_format: StreamFormat, frame_chunk: Callable[[bytes], bytes]
    ) -> list[Chunk]:
        max_whole_bytes = MAX_UNFRAGMENTED_BYTES if self._worker.pacer is None else MAX_UNPACED_BYTES
        if self.is_fresh_large and stream_format.has_fragments and len(payloads[0]) > max_whole_bytes:
            end = Chunk(frame_chunk(EMPTY_FRAGMENT + self.get_checkpoint(stream_format, 0)), 1, 0)
            return [*(Chunk(data, 0, 0, True) for data in split_payload(payloads[0], frame_chunk)), end]
        if self._allows_suffixes and stream_format.has_suffixes and len(payloads) > 1:
            inner = self.plan.get_suffixes(stream_format)
        else:
            inner = [self.get_checkpoint(stream_format, index) for index in range(len(payloads))]
        if payloads and sum(map(len, payloads)) + sum(map(len, inner)) <= SLICE_BYTES:
            parts, checkpoint_index = [b""] * (2 * len(payloads)), not stream_format.is_checkpoint_first
            parts[1 - checkpoint_index :: 2], parts[checkpoint_index::2] = payloads, inner
            parts[checkpoint_index - 2] = self.get_checkpoint(stream_format, len(payloads) - 1)
            return [Chunk(frame_chunk(b"".join(parts)), len(payloads), 0)]
        parts = []
        chunks, size, last_index = [], 0, len(payloads) - 1
        for index, payload in enumerate(payloads):
            size += len(payload) + len(inner[index])
            if len(payload) > SLICE_BYTES:
                checkpoint = self.get_checkpoint(stream_format, index)
                for offset in range(0, len(payload), SLICE_BYTES):
                    data = frame_chunk(slice_payload(payload, offset, checkpoint, stream_format))
                    is_last = offset + SLICE_BYTES >= len(payload)
                    chunks.append(Chunk(data, index + is_last, 0 if is_last else offset + SLICE_BYTES))
                size = 0
                continue
            is_last = index == last_index or size + len(payloads[index + 1]) > SLICE_BYTES
            checkpoint = self.get_checkpoint(stream_format, index) if is_last else inner[index]
            parts += (checkpoint, payload) if stream_format.is_checkpoint_first else (payload, checkpoint)
            if is_last:
                chunks.append(Chunk(frame_chunk(b"".join(parts)), index + 1, 0))
                parts, size = [], 0
        return chunks
