"""The cursor: the set of batches that a subscriber has received, as URL-safe text.

Invariant: decoding returns exactly the encoded set or raises. It never returns another set.

A thousand random epoch IDs do not fit in 4 KB, but every gateway knows nearly all of them. A long cursor
therefore lists the counters of its old epochs in epoch order and replaces their IDs with a sketch
(gateway_api.cursor_sketch), which repairs any small difference between what two gateways know.

Layout, in varints: version, start time in ms, sketched epoch count, listed epoch count, listed epoch IDs,
counters of every epoch. Then come the sketch, if any epoch is sketched, and a CRC-32.
"""

import base64
import itertools
import zlib

import msgspec

from polaris_relay.gateway_api.cursor_sketch import (
    MAX_DIFFERENCE,
    SKETCH_BYTES,
    create_sketch,
    recover_members,
)
from polaris_relay.model.avro import decode_varint, encode_varint
from polaris_relay.model.errors import InvalidInputError, ProtocolError, RetryableError
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet

MAX_CURSOR_LENGTH = 32_768
_VERSION = 1
_MAX_UNSKETCHED_EPOCHS = 128
"""Up to this many epochs, a cursor lists every ID and depends on nothing that a gateway knows."""
_MAX_LISTED_EPOCHS = 1800
"""The IDs and counters of this many epochs fit in MAX_CURSOR_LENGTH."""
_RECENT_EPOCHS = 16
"""The newest epochs, which a gateway that is behind may lack, are always listed."""
_MAX_BOUNDARY = 2**40


class Cursor(msgspec.Struct, frozen=True):
    received: SequenceSet = EMPTY_SEQUENCES
    start_time_ms: int = 0
    """A batch with an earlier readout is skipped, however late it is committed."""


def _flatten_counters(counters: RangeSet) -> list[int]:
    """Return [2 * count] for the counters 0 to count - 1, else an odd length tag and boundary deltas."""
    boundaries = counters.boundaries or (0, 0)
    if len(boundaries) == 2 and boundaries[0] == 0:
        return [2 * boundaries[1]]
    return [len(boundaries) - 1, *(stop - start for start, stop in itertools.pairwise((0, *boundaries)))]


def _compute_checksum(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(4)


def encode_cursor(cursor: Cursor, known_epochs: frozenset[int], *, may_sketch: bool = True) -> str:
    """`known_epochs` holds every epoch of which the caller knows that it has a batch.

    `may_sketch` is False if that may lack many epochs, because no other gateway could then decode a sketch.
    """
    listed = sorted(cursor.received.epochs)
    sketched: list[int] = []
    if len(listed) > (_MAX_UNSKETCHED_EPOCHS if may_sketch else _MAX_LISTED_EPOCHS):
        sketched = sorted(epoch for epoch in known_epochs.union(listed) if epoch < listed[-_RECENT_EPOCHS])
        listed = listed[-_RECENT_EPOCHS:]
    values = [_VERSION, cursor.start_time_ms, len(sketched), len(listed), *listed]
    for epoch in sketched + listed:
        values += _flatten_counters(cursor.received.epochs.get(epoch, EMPTY_RANGES))
    payload = b"".join(map(encode_varint, values)) + (create_sketch(frozenset(sketched)) if sketched else b"")
    return base64.urlsafe_b64encode(payload + _compute_checksum(payload)).decode().rstrip("=")


class _CursorFields:
    """The parsed fields of a cursor. Construction raises ValueError, IndexError or ProtocolError."""

    def __init__(self, text: str) -> None:
        if len(text) > MAX_CURSOR_LENGTH:
            raise ValueError(f"length={len(text)} exceeds {MAX_CURSOR_LENGTH}")
        data = base64.urlsafe_b64decode(text + "==")
        self._payload, self._offset = data[:-4], 0
        if data[-4:] != _compute_checksum(self._payload):
            raise ValueError("checksum mismatch")
        version, self.start_time_ms, self.sketched_count, listed_count = self._read_values(4)
        if version != _VERSION:
            raise ValueError(f"version={version}, expected {_VERSION}")
        self.listed_epochs = self._read_values(listed_count)
        self.counters = [self._read_counters() for _ in range(self.sketched_count + listed_count)]
        self.sketch = self._payload[self._offset :]
        if len(self.sketch) != SKETCH_BYTES * bool(self.sketched_count) or (self.sketch and not listed_count):
            raise ValueError(f"{len(self.sketch)} unexpected trailing bytes")

    def _read_values(self, count: int) -> list[int]:
        values = []
        for _ in range(count):
            value, self._offset = decode_varint(self._payload, self._offset)
            if value >= 2**63:
                raise ValueError(f"value={value} exceeds 63 bits")
            values.append(value)
        return values

    def _read_counters(self) -> RangeSet:
        (tag,) = self._read_values(1)
        boundaries = tuple(itertools.accumulate(self._read_values(tag + 1))) if tag % 2 else (0, tag // 2)
        if boundaries[-1] > _MAX_BOUNDARY:
            raise ValueError(f"counter={boundaries[-1]} exceeds {_MAX_BOUNDARY}")
        return RangeSet(boundaries) if tag else EMPTY_RANGES


def decode_cursor(text: str, known_epochs: frozenset[int]) -> Cursor:
    """Raises InvalidInputError for a damaged cursor, and RetryableError if `known_epochs` is too far off."""
    try:
        fields = _CursorFields(text)
    except (ValueError, IndexError, ProtocolError) as error:
        raise InvalidInputError(f"invalid cursor {text[:40]!r}: {error}") from error
    epochs = fields.listed_epochs
    if fields.sketch:
        similar_epochs = frozenset(epoch for epoch in known_epochs if epoch < epochs[0])
        sketched = recover_members(fields.sketch, similar_epochs)
        if sketched is None or len(sketched) != fields.sketched_count:
            raise RetryableError(
                f"the cursor and this gateway differ by more than {MAX_DIFFERENCE} old epochs, so it is "
                f"still catching up: cursor_epochs={fields.sketched_count} known_epochs={len(similar_epochs)}"
            )
        epochs = sorted(sketched) + epochs
    received = {epoch: counters for epoch, counters in zip(epochs, fields.counters, strict=True) if counters}
    return Cursor(SequenceSet(received), fields.start_time_ms)
