"""A cache in memory that the stream workers of a gateway share, without locks.

Invariant: a read returns exactly a value that was stored under its key, or nothing. Each entry has its key
and a checksum, so a concurrent write, an overwritten entry or a killed writer causes only a miss.
"""

import mmap
import struct

from xxhash import xxh3_64_intdigest

_CAPACITY_BYTES = 128 * 1024**2
"""Holds the payloads of a thousand filters for a batch of 80,000 alerts, or for 300 small batches."""
_SLOT_COUNT = 2**16
_SLOT = struct.Struct("<IIQ")
"""The offset, size and checksum of an entry."""
_END_OFFSET = struct.Struct("<Q")
"""It grows without bound, and wraps onto the entries."""
_SLOTS_START = _SLOT.size
_ENTRIES_START = _SLOTS_START + _SLOT_COUNT * _SLOT.size
_COUNTER_COUNT = 2**19


class SharedCache:
    """Processes that are forked after the construction share the content. The oldest values are replaced."""

    def __init__(self, capacity_bytes: int = _CAPACITY_BYTES) -> None:
        self.capacity_bytes = capacity_bytes
        self._memory = mmap.mmap(-1, _ENTRIES_START + capacity_bytes)
        self._stream_counts = memoryview(mmap.mmap(-1, 4 * _COUNTER_COUNT)).cast("i")

    def count_stream(self, selector_digest: bytes, change: int) -> None:
        """Races, collisions and killed workers falsify a count, which costs only time."""
        index = _locate_counter(selector_digest)
        self._stream_counts[index] = max(0, self._stream_counts[index] + change)

    def has_single_stream(self, selector_digest: bytes) -> bool:
        """Return whether nobody else would read the payloads of this selector."""
        return self._stream_counts[_locate_counter(selector_digest)] == 1

    @property
    def written_bytes(self) -> int:
        """An entry is replaced when this has grown by `capacity_bytes`."""
        offset: int = _END_OFFSET.unpack_from(self._memory)[0]
        return offset

    def get_value(self, key: bytes) -> bytes | None:
        offset, size, checksum = _SLOT.unpack_from(self._memory, _locate_slot(key))
        start = _ENTRIES_START + offset + len(key)
        if not size or self._memory[start - len(key) : start] != key:
            return None
        value = self._memory[start : start + size]
        return value if xxh3_64_intdigest(value, xxh3_64_intdigest(key)) == checksum else None

    def store_value(self, key: bytes, value: bytes) -> None:
        """All keys must have the same length. A value above half the capacity is not stored."""
        if (size := len(key) + len(value)) > self.capacity_bytes // 2:
            return
        end_offset = self.written_bytes
        if (remaining_bytes := -end_offset % self.capacity_bytes) < size:
            end_offset += remaining_bytes
        _END_OFFSET.pack_into(self._memory, 0, end_offset + size)
        offset = end_offset % self.capacity_bytes
        start = _ENTRIES_START + offset + len(key)
        self._memory[start - len(key) : start] = key
        self._memory[start : start + len(value)] = value
        checksum = xxh3_64_intdigest(value, xxh3_64_intdigest(key))
        _SLOT.pack_into(self._memory, _locate_slot(key), offset, len(value), checksum)


def _locate_counter(digest: bytes) -> int:
    return int.from_bytes(digest[-4:]) % _COUNTER_COUNT


def _locate_slot(key: bytes) -> int:
    return _SLOTS_START + xxh3_64_intdigest(key) % _SLOT_COUNT * _SLOT.size
