"""Version 3 of the cursor, whose size does not follow the number of epochs. See journal/decisions/cursor.md.

Each *section* describes the received batches of one *scope*: the programs that it names, or all other epochs.
It has a sketch (gateway_api.cursor_sketch) of batches that its issuer knew, and lists the differences.

Invariant: every sketched batch was published by the section's `quiet_time_s`, and an epoch with a later batch
is listed. A gateway that omits the later batches therefore has the sketched set, however old the cursor is.

Layout, in varints: version, start time in ms, whether the batches before that time are implied, and each
section with its length. A section has its scope, quiet time, boundary, maximum difference, listed epoch IDs
in runs, their counters, its clips, and the sketch unless the maximum difference is 0. A CRC-32 follows.
"""

import functools
import itertools
from collections.abc import Iterator
from typing import NamedTuple

from blake3 import blake3

from polaris_relay.gateway_api.cursor import (
    COUNTER_BITS,
    MAX_COUNTER,
    PRIMES,
    SUM_BYTES,
    ValueReader,
    encode_text,
    encode_values,
    flatten_counters,
)
from polaris_relay.gateway_api.cursor_sketch import MAX_DIFFERENCE, recover_differences
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet

VERSION = 3
_PRIME, _SUM_BYTES = PRIMES[2], SUM_BYTES[2]
_DIGEST_BITS = 128
_FIELD_BITS = 192
"""Of each sum and of the digest in a packed integer. The rest of a field takes the carries of additions."""
_CHUNK_MODULUS = 61
"""The sums are cached for chunks of about this many epochs."""
_MAX_PLAIN_BOUNDARIES = 32
"""An epoch with more is clipped, if that is shorter."""
_MAX_UNFETCHED_BOUNDARIES = 8

Epochs = dict[int, RangeSet]


class Section(NamedTuple):
    scope: tuple[int, ...]
    """The sorted results of `hash_program`, or none for the main section."""
    quiet_time_s: int
    boundary: int
    """The sketch has the epochs below it that are not listed."""
    listed: Epochs
    clips: dict[int, int]
    """The sketch also has these listed epochs below a counter. `listed` has their symmetric difference."""
    sums: tuple[int, ...]
    digest: int


class Knowledge(NamedTuple):
    """What the issuer knows of one scope. Only `known` is limited to that scope."""

    known: SequenceSet
    quiet_time_s: int = 0
    recent: SequenceSet = EMPTY_SEQUENCES
    """The batches that were published after `quiet_time_s`."""
    unfetched: SequenceSet = EMPTY_SEQUENCES
    """Those for which that is unknown."""


class SectionedCursor(NamedTuple):
    start_time_ms: int
    implies_earlier: bool
    """Whether the batches with a readout before `start_time_ms` may be omitted."""
    sections: list[bytes]


@functools.lru_cache(maxsize=4096)
def hash_program(name: str) -> int:
    return int.from_bytes(blake3(name.encode()).digest(4))


@functools.lru_cache(maxsize=4096)
def _compute_chunk_sums(chunk: tuple[tuple[int, RangeSet], ...]) -> int:
    ranges = [
        ((epoch << COUNTER_BITS | start) + 1, stop - start)
        for epoch, counters in chunk
        for start, stop in counters.ranges
    ]
    digests = (blake3((position << 64 | length).to_bytes(24)).digest(16) for position, length in ranges)
    packed, terms = sum(map(int.from_bytes, digests)), [length for _, length in ranges]
    for index in range(1, 2 * MAX_DIFFERENCE + 1):
        terms = [term * position % _PRIME for term, (position, _) in zip(terms, ranges, strict=True)]
        packed |= sum(terms) << index * _FIELD_BITS
    return packed


def _compute_sketch(epochs: Epochs, sum_count: int) -> tuple[tuple[int, ...], int]:
    """Return the sums and the digest. Both are additive, so the work follows the chunks that have changed."""
    items = sorted(epochs.items())
    cuts = [index for index, (epoch, _) in enumerate(items) if epoch % _CHUNK_MODULUS == 0]
    chunks = (tuple(items[start:stop]) for start, stop in itertools.pairwise([0, *cuts, len(items)]))
    packed, mask = sum(map(_compute_chunk_sums, chunks)), 2**_FIELD_BITS - 1
    sums = tuple((packed >> index * _FIELD_BITS & mask) % _PRIME for index in range(1, sum_count + 1))
    return sums, packed % 2**_DIGEST_BITS


def _select_sketched(known: SequenceSet, boundary: int, listed: Epochs, clips: dict[int, int]) -> Epochs:
    epochs = {epoch: item for epoch, item in known.epochs.items() if epoch < boundary and epoch not in listed}
    for epoch, stop in clips.items():
        epochs[epoch] = known.epochs.get(epoch, EMPTY_RANGES) & RangeSet.from_range(0, stop)
    return epochs


def _choose_boundary(known: Epochs, differing: set[int], explicit: Epochs, max_difference: int) -> int:
    """Return the epoch that leaves the fewest to list. In a replay, it is where the replay has arrived."""
    if len(explicit) <= 8 * max_difference:
        return 0
    # The newest epochs stay listed, so a gateway whose clock or index misleads it can still decode.
    epochs = sorted(known)[: -max(1, max_difference**2 // 4)]
    changes = [(epoch in explicit) - (epoch in differing) for epoch in epochs]
    return max(zip(itertools.accumulate(changes, initial=0), epochs, strict=False), default=(0, 0))[1]


def _clip_epoch(epoch: int, counters: RangeSet, knowledge: Knowledge) -> tuple[int, RangeSet, RangeSet]:
    """Return the best clip, the sketched counters and the difference. Images that wait leave many gaps."""
    known, recent, unfetched = (
        item.epochs.get(epoch, EMPTY_RANGES)
        for item in (knowledge.known, knowledge.recent, knowledge.unfetched)
    )
    quiet, limit = known - recent - unfetched, counters.boundaries[-1]
    if len(unfetched.boundaries) > _MAX_UNFETCHED_BOUNDARIES:  # A sketch could not repair them all.
        limit = min(limit, unfetched.boundaries[0])
    stops = 0, min(limit, next(iter(quiet - counters), limit)), limit
    candidates = ((stop, quiet & RangeSet.from_range(0, stop)) for stop in stops)
    return min(
        ((stop, sketched, counters ^ sketched) for stop, sketched in candidates),
        key=lambda item: len(item[2].boundaries),
    )


def create_section(
    scope: tuple[int, ...], received: Epochs, implied: set[int], knowledge: Knowledge, max_difference: int
) -> Section:
    """The epochs `implied` need not be listed. With a `max_difference` of 0, the section has no sketch."""
    explicit = (
        {epoch: item for epoch, item in received.items() if epoch not in implied} if implied else received
    )
    if not max_difference:
        return Section(scope, 0, 0, explicit, {}, (), 0)
    known = knowledge.known.epochs
    differing = {epoch for epoch, counters in known.items() if received.get(epoch) != counters}
    differing |= known.keys() & (knowledge.recent.epochs.keys() | knowledge.unfetched.epochs.keys())
    boundary = _choose_boundary(known, differing, explicit, max_difference)
    listed = {epoch: item for epoch, item in explicit.items() if epoch >= boundary or epoch not in known}
    listed |= {epoch: received.get(epoch, EMPTY_RANGES) for epoch in differing if epoch < boundary}
    sketched, clips = _select_sketched(knowledge.known, boundary, listed, {}), {}
    for epoch in [epoch for epoch, item in listed.items() if len(item.boundaries) > _MAX_PLAIN_BOUNDARIES]:
        stop, counters, difference = _clip_epoch(epoch, listed[epoch], knowledge)
        if stop:
            clips[epoch], sketched[epoch], listed[epoch] = stop, counters, difference
    if not sketched:
        return Section(scope, 0, 0, explicit, {}, (), 0)
    sums, digest = _compute_sketch(sketched, 2 * max_difference)
    return Section(scope, knowledge.quiet_time_s, boundary, listed, clips, sums, digest)


def recover_section(section: Section, known: SequenceSet) -> SequenceSet | None:
    """Return the received batches, or None if `known` differs too much from the sketched ones."""
    epochs: Epochs = {}
    if section.sums:
        epochs = _select_sketched(known, section.boundary, section.listed, section.clips)
        sums, _ = _compute_sketch(epochs, len(section.sums))
        terms = tuple((first - second) % _PRIME for first, second in zip(section.sums, sums, strict=True))
        differences = recover_differences(terms, _PRIME)
        if differences is None or not _apply_differences(epochs, differences):
            return None
        if _compute_sketch(epochs, 0)[1] != section.digest:
            return None
    for epoch, counters in section.listed.items():
        epochs[epoch] = counters ^ epochs.get(epoch, EMPTY_RANGES) if epoch in section.clips else counters
    return SequenceSet({epoch: counters for epoch, counters in epochs.items() if counters.boundaries})


def _apply_differences(epochs: Epochs, differences: tuple[tuple[int, int], ...]) -> bool:
    """Return False if a range is impossible."""
    removed: list[tuple[int, RangeSet]] = []
    added: list[tuple[int, RangeSet]] = []
    for position, difference in differences:
        epoch, start = divmod(position - 1, MAX_COUNTER)
        stop = dict(epochs.get(epoch, EMPTY_RANGES).ranges).get(start, start)
        if epoch >= 2**63 or (new_stop := (stop + difference) % _PRIME) < start or new_stop > MAX_COUNTER:
            return False
        removed.append((epoch, RangeSet.from_range(start, stop)))
        added.append((epoch, RangeSet.from_range(start, new_stop)))
    for epoch, counters in removed:
        epochs[epoch] = epochs.get(epoch, EMPTY_RANGES) - counters
    for epoch, counters in added:
        epochs[epoch] |= counters
    return True


def _flatten_runs(values: list[int]) -> Iterator[int]:
    """Yield the number of runs of consecutive `values`, and the gap before each and its length."""
    boundaries = RangeSet.from_values(values).boundaries
    yield len(boundaries) // 2
    yield from (stop - start for start, stop in itertools.pairwise((0, *boundaries)))


def _read_runs(reader: ValueReader) -> list[int]:
    """Each value of a run stands for at least one later byte, or is alone."""
    (run_count,) = reader.read_values(1)
    boundaries = tuple(itertools.accumulate(reader.read_values(2 * run_count)))
    length = sum(boundaries[1::2]) - sum(boundaries[::2])
    if length > len(reader.payload) or max(boundaries, default=0) > 2**63:
        raise ValueError(f"invalid runs: {length=}")
    return [value for run in zip(boundaries[::2], boundaries[1::2], strict=True) for value in range(*run)]


def encode_section(section: Section) -> bytes:
    epochs = sorted(section.listed)
    values = [
        len(section.scope),
        *(stop - start for start, stop in itertools.pairwise((0, *section.scope))),
        *(section.quiet_time_s, section.boundary, len(section.sums) // 2),
        *_flatten_runs(epochs),
    ]
    for epoch in epochs:
        values += flatten_counters(section.listed[epoch])
    values.append(len(section.clips))
    for index, epoch in enumerate(epochs if section.clips else ()):
        values += (index, section.clips[epoch]) if epoch in section.clips else ()
    sketch = b"".join(value.to_bytes(_SUM_BYTES) for value in section.sums)
    return encode_values(values) + (sketch and sketch + section.digest.to_bytes(_DIGEST_BITS // 8))


def decode_section(data: bytes) -> Section:
    """Raises ValueError, IndexError or ProtocolError."""
    reader = ValueReader(data)
    scope = tuple(itertools.accumulate(reader.read_values(*reader.read_values(1))))
    quiet_time_s, boundary, max_difference = reader.read_values(3)
    epochs = _read_runs(reader)
    listed = {epoch: reader.read_counters() for epoch in epochs}
    pairs = [reader.read_values(2) for _ in range(*reader.read_values(1))]
    sketch, size = data[reader.offset :], 2 * max_difference * _SUM_BYTES
    if max_difference > MAX_DIFFERENCE or len(sketch) != (size and size + _DIGEST_BITS // 8):
        raise ValueError(f"invalid sketch: {max_difference=} size={len(sketch)}")
    sums = tuple(int.from_bytes(sketch[start : start + _SUM_BYTES]) for start in range(0, size, _SUM_BYTES))
    clips = {epochs[index]: min(stop, MAX_COUNTER) for index, stop in pairs}
    return Section(scope, quiet_time_s, boundary, listed, clips, sums, int.from_bytes(sketch[size:]))


def encode_sections(cursor: SectionedCursor) -> str:
    sections = (encode_values([len(section)]) + section for section in cursor.sections)
    header = encode_values([VERSION, cursor.start_time_ms, cursor.implies_earlier])
    return encode_text(header + b"".join(sections))


def decode_sections(payload: bytes) -> SectionedCursor:
    """Raises ValueError, IndexError or ProtocolError."""
    reader, sections = ValueReader(payload), []
    _, start_time_ms, implies_earlier = reader.read_values(3)
    while reader.offset < len(payload):
        (size,) = reader.read_values(1)
        sections.append(payload[reader.offset : reader.offset + size])
        reader.offset += size
    return SectionedCursor(start_time_ms, bool(implies_earlier), sections)
