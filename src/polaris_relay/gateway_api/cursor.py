"""The cursor: the set of batches that a subscriber has received, as URL-safe text.

Invariant: decoding returns exactly the encoded set or raises. It never returns another set.

This module has versions 1 and 2. A gateway issues version 1 for a short cursor, and otherwise version 3
(gateway_api.cursor_sections), or version 2 while another gateway runs release 0.7.0.

Each restart of the summit adds a random epoch ID, but every gateway knows nearly the same batches of the old
epochs. A long cursor therefore lists only the epochs from a boundary on, and the earlier ones in which the
subscriber differs from the issuing gateway. A sketch of fixed size (gateway_api.cursor_sketch) stands for the
rest, and repairs any small difference between what two gateways know.

Layout, in varints: version, start time in ms, boundary epoch, listed epoch count, listed epoch IDs, counters
of each. Then come the sketch, unless the boundary is 0, and a CRC-32. Version 1 has the number of sketched
epochs in place of the boundary. It sketches only their IDs, and has their counters ahead of the others.

A *suffix* adds one batch to a cursor, so that a group of batches needs only one whole cursor. It is a period
and, in the same text encoding, the batch's epoch and counter with their own CRC-32.
"""

import base64
import contextlib
import functools
import itertools
import struct
import zlib
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator

import msgspec
from blake3 import blake3

from polaris_relay.gateway_api.cursor_sketch import MAX_DIFFERENCE, Vector, compute_sums, recover_vector
from polaris_relay.gateway_api.stream import MAX_GROUPED_BATCHES, SUFFIX_SEPARATOR
from polaris_relay.model.avro import decode_varint, encode_varint
from polaris_relay.model.errors import InvalidInputError, ProtocolError, RetryableError
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet

MAX_CURSOR_LENGTH = 32_768
MAX_UNSKETCHED_EPOCHS = 128
"""Up to this many epochs, a cursor lists every ID and depends on nothing that a gateway knows."""
MAX_LISTED_EPOCHS = 1800
"""The IDs and counters of this many epochs fit in MAX_CURSOR_LENGTH."""
_RECENT_EPOCHS = 64
"""The newest epochs, which may still get batches, are never sketched."""
COUNTER_BITS = 40
MAX_COUNTER = 2**COUNTER_BITS
PRIMES = {1: 2**64 - 59, 2: 2**107 - 1}
SUM_BYTES = {1: 8, 2: 14}
"""By version. A position of version 2 is an epoch and the first counter of a range, and has its length."""
_DIGEST_BYTES = 16
_encode_value = functools.lru_cache(maxsize=4096)(encode_varint)


class Cursor(msgspec.Struct, frozen=True):
    received: SequenceSet = EMPTY_SEQUENCES
    start_time_ms: int = 0
    """A batch with an earlier readout is skipped, however late it is committed."""
    earlier: SequenceSet = EMPTY_SEQUENCES
    """A part of `received` that has such a readout, and so need not be encoded."""
    hidden_sections: tuple[bytes, ...] = ()
    """The encoded batches of programs that the present token may not see."""


def flatten_counters(counters: RangeSet) -> list[int]:
    """Return [2 * count] for the counters 0 to count - 1, else an odd length tag and boundary deltas."""
    boundaries = counters.boundaries or (0, 0)
    if len(boundaries) == 2 and boundaries[0] == 0:
        return [2 * boundaries[1]]
    return [len(boundaries) - 1, *(stop - start for start, stop in itertools.pairwise((0, *boundaries)))]


def encode_values(values: Iterable[int]) -> bytes:
    return b"".join(map(_encode_value, values))


def encode_text(payload: bytes) -> str:
    return base64.urlsafe_b64encode(payload + zlib.crc32(payload).to_bytes(4)).decode().rstrip("=")


def _decode_text(text: str) -> bytes:
    data = base64.urlsafe_b64decode(text + "==")
    if data[-4:] != zlib.crc32(data[:-4]).to_bytes(4):
        raise ValueError("checksum mismatch")
    return data[:-4]


def format_suffix(sequence: SequenceNumber) -> str:
    return SUFFIX_SEPARATOR + encode_text(encode_varint(sequence.epoch) + encode_varint(sequence.counter))


def _parse_suffix(text: str) -> SequenceNumber:
    payload = _decode_text(text)
    epoch, offset = decode_varint(payload, 0)
    counter, offset = decode_varint(payload, offset)
    if offset != len(payload) or epoch >= 2**63 or counter >= MAX_COUNTER:
        raise ValueError(f"invalid suffix: {epoch=} {counter=}")
    return SequenceNumber(epoch, counter)


def _list_old_ranges(known: SequenceSet, boundary: int, listed_epochs: Container[int]) -> Vector:
    return frozenset(
        ((epoch << COUNTER_BITS | start) + 1, stop - start)
        for epoch, counters in known.epochs.items()
        if epoch < boundary and epoch not in listed_epochs
        for start, stop in counters.ranges
    )


def _compute_digest(ranges: Vector) -> bytes:
    words = (word for position, length in sorted(ranges) for word in (*divmod(position, 2**64), length))
    return blake3(struct.pack(f"<{3 * len(ranges)}Q", *words)).digest(_DIGEST_BYTES)


def _choose_boundary(received: SequenceSet, known: SequenceSet) -> int:
    """Return the epoch that leaves the fewest to list. In a replay, it is where the replay has arrived."""
    epochs = sorted(received.epochs.keys() | known.epochs.keys())[: 1 - _RECENT_EPOCHS]
    changes = (
        (received.epochs.get(epoch) != known.epochs.get(epoch)) - (epoch in received.epochs)
        for epoch in epochs
    )
    return min(zip(itertools.accumulate(changes, initial=0), epochs, strict=False))[1]


def encode_cursor(cursor: Cursor, known: SequenceSet, max_listed_epochs: int = MAX_UNSKETCHED_EPOCHS) -> str:
    """Beyond `max_listed_epochs`, only a gateway that knows nearly `known` can decode the result."""
    counters, version, boundary, sketch = cursor.received.epochs, 1, 0, b""
    if len(counters) > max_listed_epochs and (boundary := _choose_boundary(cursor.received, known)):
        epochs = counters.keys() | {epoch for epoch in known.epochs if epoch < boundary}
        counters = {
            epoch: counters.get(epoch, EMPTY_RANGES)
            for epoch in epochs
            if epoch >= boundary or counters.get(epoch) != known.epochs.get(epoch)
        }
        version, ranges = 2, _list_old_ranges(known, boundary, counters)
        sums = (value.to_bytes(SUM_BYTES[2], "little") for value in compute_sums(ranges, PRIMES[2]))
        sketch = b"".join(sums) + _compute_digest(ranges)
    values = [version, cursor.start_time_ms, boundary, len(counters), *sorted(counters)]
    for epoch in sorted(counters):
        values += flatten_counters(counters[epoch])
    return encode_text(encode_values(values) + sketch)


@contextlib.contextmanager
def convert_cursor_errors(text: str) -> Iterator[None]:
    try:
        yield
    except (ValueError, IndexError, ProtocolError) as error:
        raise InvalidInputError(f"invalid cursor {text[:40]!r}: {error}") from error


def split_cursor(text: str) -> tuple[bytes, SequenceSet]:
    """Return the payload, and the batches of the suffixes. Raises ValueError, IndexError or ProtocolError."""
    if len(text) > MAX_CURSOR_LENGTH:
        raise ValueError(f"length={len(text)} exceeds {MAX_CURSOR_LENGTH}")
    text, *suffixes = text.split(SUFFIX_SEPARATOR)
    if len(suffixes) > MAX_GROUPED_BATCHES:
        raise ValueError(f"suffix_count={len(suffixes)} exceeds {MAX_GROUPED_BATCHES}")
    return _decode_text(text), SequenceSet.from_numbers(map(_parse_suffix, suffixes))


class ValueReader:
    def __init__(self, payload: bytes) -> None:
        self.payload, self.offset = payload, 0

    def read_values(self, count: int) -> list[int]:
        values = []
        for _ in range(count):
            value, self.offset = decode_varint(self.payload, self.offset)
            if value >= 2**63:
                raise ValueError(f"value={value} exceeds 63 bits")
            values.append(value)
        return values

    def read_counters(self) -> RangeSet:
        (tag,) = self.read_values(1)
        boundaries = tuple(itertools.accumulate(self.read_values(tag + 1))) if tag % 2 else (0, tag // 2)
        if boundaries[-1] > MAX_COUNTER:
            raise ValueError(f"counter={boundaries[-1]} exceeds {MAX_COUNTER}")
        return RangeSet(boundaries) if tag else EMPTY_RANGES


class _CursorFields(ValueReader):
    """The parsed fields of a cursor. Construction raises ValueError, IndexError or ProtocolError."""

    def __init__(self, text: str) -> None:
        payload, self.appended = split_cursor(text)
        super().__init__(payload)
        self.version, self.start_time_ms, self.boundary, listed_count = self.read_values(4)
        if self.version not in PRIMES:
            raise ValueError(f"version={self.version}, expected 1 or 2")
        epochs = self.read_values(listed_count)
        self.sketched_counters = [self.read_counters() for _ in range(self.boundary * (self.version == 1))]
        self.listed = {epoch: self.read_counters() for epoch in epochs}
        sketch, size = self.payload[self.offset :], SUM_BYTES[self.version]
        if len(sketch) != (2 * MAX_DIFFERENCE * size + _DIGEST_BYTES) * bool(self.boundary):
            raise ValueError(f"{len(sketch)} unexpected trailing bytes")
        offsets = range(0, len(sketch) - _DIGEST_BYTES, size)
        self.sums = tuple(int.from_bytes(sketch[offset : offset + size], "little") for offset in offsets)
        self.digest = sketch[-_DIGEST_BYTES:]


def _recover_ranges(fields: _CursorFields, known: SequenceSet) -> dict[int, RangeSet] | None:
    ranges = recover_vector(fields.sums, _list_old_ranges(known, fields.boundary, fields.listed), PRIMES[2])
    if ranges is None or any(length > MAX_COUNTER for _, length in ranges):
        return None
    if _compute_digest(ranges) != fields.digest:
        return None
    counters: defaultdict[int, RangeSet] = defaultdict(RangeSet)
    for position, length in ranges:
        epoch, start = divmod(position - 1, MAX_COUNTER)
        if epoch >= fields.boundary or start + length > MAX_COUNTER:
            return None
        counters[epoch] |= RangeSet.from_range(start, start + length)
    return counters


def _recover_epochs_of_version_1(fields: _CursorFields, known: SequenceSet) -> dict[int, RangeSet] | None:
    boundary = min(fields.listed, default=0)
    similar = frozenset((epoch + 1, 1) for epoch in known.epochs if epoch < boundary)
    positions = sorted(position for position, _ in recover_vector(fields.sums, similar, PRIMES[1]) or ())
    digest = blake3(struct.pack(f"<{len(positions)}Q", *positions)).digest(_DIGEST_BYTES)
    if (digest, len(positions)) != (fields.digest, len(fields.sketched_counters)):
        return None
    return dict(zip((position - 1 for position in positions), fields.sketched_counters, strict=True))


def list_explicit_epochs(text: str) -> dict[int, RangeSet]:
    with convert_cursor_errors(text):
        return _CursorFields(text).listed


def decode_cursor(text: str, known: SequenceSet) -> Cursor:
    """Raises InvalidInputError for a damaged cursor, and RetryableError if `known` is too far off."""
    with convert_cursor_errors(text):
        fields = _CursorFields(text)
    recover_counters = _recover_ranges if fields.version == 2 else _recover_epochs_of_version_1
    if (sketched := recover_counters(fields, known) if fields.sums else {}) is None:
        raise RetryableError(
            f"the cursor and this gateway differ by more than {MAX_DIFFERENCE} ranges of old batches, so it "
            f"is still catching up: known_epoch_count={len(known.epochs)}"
        )
    received = {epoch: counters for epoch, counters in (sketched | fields.listed).items() if counters}
    return Cursor(SequenceSet(received) | fields.appended, fields.start_time_ms)
