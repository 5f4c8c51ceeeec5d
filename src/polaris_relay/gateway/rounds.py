"""A *round*: the fresh batches that all streams with one cursor get next, and its division into writes."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from polaris_relay.gateway.encoding import StreamFormat, encode_checkpoint
from polaris_relay.gateway.interned_cursors import InternedCursor
from polaris_relay.gateway.payloads import BatchList
from polaris_relay.gateway_api.cursor import format_suffix
from polaris_relay.gateway_api.stream import Checkpoint

SLICE_BYTES = 65_528
"""With its 8 bytes of chunk framing, a slice fills four TLS records."""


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


class Round:
    def __init__(
        self,
        start_cursor: InternedCursor,
        batches: BatchList,
        entries: Sequence[RoundEntry],
        due_time: float,
        *,
        allows_suffixes: bool,
    ) -> None:
        """`due_time` is when the round could have begun at an idle gateway."""
        self.start_cursor = start_cursor
        self.batches = batches
        self.entries = entries
        self.due_time = due_time
        deadlines = zip((entry.deadline_monotonic for entry in entries), batches.late_flags, strict=True)
        self.expiry_time = min((deadline for deadline, is_late in deadlines if not is_late), default=math.inf)
        """From this time on, a late flag of `batches` is out of date."""
        self._allows_suffixes = allows_suffixes
        self._checkpoints: dict[StreamFormat, tuple[list[bytes], list[bytes]]] = {}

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
        parts: list[bytes] = []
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
