"""A *round*: the batches that the streams with one cursor get next, and its division into writes."""

import math
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, NamedTuple

from polaris_relay.gateway.encoding import EncodedBatch, StreamFormat, encode_checkpoint
from polaris_relay.gateway.interned_cursors import InternedCursor
from polaris_relay.gateway.payloads import BatchList
from polaris_relay.gateway_api.cursor import format_suffix
from polaris_relay.gateway_api.stream import GROUP_INTERVAL_S, MAX_GROUPED_BATCHES, Checkpoint

if TYPE_CHECKING:
    from polaris_relay.gateway.worker_state import WorkerState

SLICE_BYTES = 65_528
"""With its 8 bytes of chunk framing, a slice fills four TLS records."""
_MAX_ROUND_ALERTS = 16_384
_UPDATE_MARGIN_S = 0.008
"""The time in which a batch reaches every worker. With GROUP_INTERVAL_S it stays below 0.25 s."""


class RoundEntry(NamedTuple):
    cursor: InternedCursor
    """Of a stream that has received this batch."""
    pending_count: int
    deadline_monotonic: float


class Chunk(NamedTuple):
    """One write. It holds whole batches, or one slice of a batch."""

    data: bytes
    batch_count: int
    """The batches of the round that are complete after this chunk."""
    offset: int
    """The bytes of the next batch's payload that are sent after this chunk."""


def slice_payload(payload: bytes, offset: int, checkpoint: bytes, stream_format: StreamFormat) -> bytes:
    """Return the slice at `offset`, with `checkpoint` if it belongs to that slice."""
    data = payload[offset : offset + SLICE_BYTES]
    if stream_format.is_checkpoint_first:
        return data if offset else checkpoint + data
    return data if offset + SLICE_BYTES < len(payload) else data + checkpoint


def is_round_full(batches: Sequence[EncodedBatch]) -> bool:
    alert_count = sum(batch.alert_count for batch in batches)
    return len(batches) == MAX_GROUPED_BATCHES or alert_count >= _MAX_ROUND_ALERTS


def cut_at_large_batch(
    batches: list[EncodedBatch], selected: list[EncodedBatch]
) -> tuple[list[EncodedBatch], list[EncodedBatch]]:
    """Shorten both lists so that a large batch has a round of its own, whose encodings all cohorts share."""
    for index, batch in enumerate(selected):
        if batch.is_large:
            return batches[: batches.index(batch) + (index == 0)], selected[: max(index, 1)]
    return batches, selected


def cut_at_interval(
    batches: list[EncodedBatch], selected: list[EncodedBatch], now: float
) -> tuple[list[EncodedBatch], list[EncodedBatch]]:
    """Omit the batches of the present interval, unless no other is selected.

    Workers that plan at different moments of an interval thus form the same round, and share its encodings.
    """
    cutoff_time = now // GROUP_INTERVAL_S * GROUP_INTERVAL_S - _UPDATE_MARGIN_S
    if earlier := [batch for batch in selected if batch.served.load_monotonic < cutoff_time]:
        return [batch for batch in batches if batch.served.load_monotonic < cutoff_time], earlier
    return batches, selected


class Round:
    def __init__(
        self,
        worker: "WorkerState",
        cursor: InternedCursor,
        covered: Sequence[EncodedBatch],
        batches: BatchList,
        *,
        is_replay: bool = False,
    ) -> None:
        """Advance `cursor` past `covered`, of which the streams select `batches`. Raises RetryableError."""
        self.start_cursor = cursor
        self.batches = batches
        self.is_replay = is_replay
        self._worker, self._covered = worker, covered
        self._counters = worker.counters
        self._successor: Round | None = None
        pending_count = worker.cursors.get_backlog(cursor).batch_count + (not worker.state.is_current)
        selected = {batch.served.sequence for batch in batches.batches}
        entries: list[RoundEntry] = []
        for batch in covered:
            cursor = worker.cursors.advance_cursor(cursor, batch.served.sequence)
            pending_count -= 1
            if batch.served.sequence in selected:
                entries.append(RoundEntry(cursor, pending_count, worker.get_deadline(batch)))
            elif entries:
                entries[-1] = entries[-1]._replace(cursor=cursor, pending_count=pending_count)
        self.entries, self.end_cursor = entries, cursor
        deadlines = zip((entry.deadline_monotonic for entry in entries), batches.late_flags, strict=True)
        self.expiry_time = min((deadline for deadline, is_late in deadlines if not is_late), default=math.inf)
        """From this time on, a late flag of `batches` is out of date."""
        self._allows_suffixes = worker.cursors.may_sketch
        self._checkpoints: dict[StreamFormat, tuple[list[bytes], list[bytes]]] = {}

    def get_successor(self, now: float) -> "Round":
        """Return the round that replaces this one after `expiry_time`. Raises RetryableError.

        It omits the batches whose late flag is out of date. If that is all of them, it has them all as late.
        """
        if self._successor is None:
            items = zip(self.batches.batches, self.batches.late_flags, self.entries, strict=True)
            valid = {
                batch: is_late
                for batch, is_late, entry in items
                if is_late or now <= entry.deadline_monotonic
            }
            flags = valid or dict.fromkeys(self.batches.batches, True)
            omitted = set(self.batches.batches) - flags.keys()
            covered = [batch for batch in self._covered if batch not in omitted]
            batch_list = BatchList(list(flags), list(flags.values()))
            self._successor = Round(self._worker, self.start_cursor, covered, batch_list)
        return self._successor

    def count_deliveries(self, payloads: list[bytes], stream_count: int) -> None:
        """`payloads` are those of the first batches."""
        self._counters["delivered_batches"] += stream_count * len(payloads)
        self._counters["delivered_bytes"] += stream_count * sum(map(len, payloads))
        if late_count := sum(self.batches.late_flags[: len(payloads)]):
            self._counters["late_deliveries"] += stream_count * late_count

    def get_checkpoints(self, stream_format: StreamFormat) -> tuple[list[bytes], list[bytes]]:
        """Return the Checkpoint of each batch for the end of a chunk, and for any other position."""
        if stream_format not in self._checkpoints:
            cursors = [entry.cursor.text for entry in self.entries]
            final = inner = self._encode_checkpoints(stream_format, cursors)
            if self._allows_suffixes and stream_format.has_suffixes and len(cursors) > 1:
                suffixes = [format_suffix(batch.served.sequence) for batch in self.batches.batches]
                inner = self._encode_checkpoints(stream_format, suffixes)
            self._checkpoints[stream_format] = final, inner
        return self._checkpoints[stream_format]

    def _encode_checkpoints(self, stream_format: StreamFormat, cursors: list[str]) -> list[bytes]:
        return [
            encode_checkpoint(stream_format, Checkpoint(text, entry.pending_count, entry.deadline_monotonic))
            for text, entry in zip(cursors, self.entries, strict=True)
        ]

    def create_chunks(
        self, payloads: list[bytes], stream_format: StreamFormat, frame_chunk: Callable[[bytes], bytes]
    ) -> list[Chunk]:
        final, inner = self.get_checkpoints(stream_format)
        if payloads and sum(map(len, payloads)) + sum(map(len, inner)) <= SLICE_BYTES:
            parts, checkpoint_index = [b""] * (2 * len(payloads)), not stream_format.is_checkpoint_first
            parts[1 - checkpoint_index :: 2], parts[checkpoint_index::2] = payloads, inner
            parts[checkpoint_index - 2] = final[-1]
            return [Chunk(frame_chunk(b"".join(parts)), len(payloads), 0)]
        parts = []
        chunks, size, last_index = [], 0, len(payloads) - 1
        for index, payload in enumerate(payloads):
            size += len(payload) + len(inner[index])
            if len(payload) > SLICE_BYTES:
                for offset in range(0, len(payload), SLICE_BYTES):
                    data = frame_chunk(slice_payload(payload, offset, final[index], stream_format))
                    is_last = offset + SLICE_BYTES >= len(payload)
                    chunks.append(Chunk(data, index + is_last, 0 if is_last else offset + SLICE_BYTES))
                size = 0
                continue
            is_last = index == last_index or size + len(payloads[index + 1]) > SLICE_BYTES
            checkpoint = final[index] if is_last else inner[index]
            parts += (checkpoint, payload) if stream_format.is_checkpoint_first else (payload, checkpoint)
            if is_last:
                chunks.append(Chunk(frame_chunk(b"".join(parts)), index + 1, 0))
                parts, size = [], 0
        return chunks
