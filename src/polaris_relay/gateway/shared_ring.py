"""A ring buffer in an anonymous file, which one process appends to and its children read.

Offsets grow without bound and wrap onto the file. Invariant: the writer publishes the end offset of a value
before it writes the value, so a reader that checks that offset after reading detects any overwrite.
"""

import os

from polaris_relay.model.errors import RetryableError

RING_BYTES = 1024**3
"""Holds the 780 MB of cutouts of an image with 10,000 alerts, so that brokers share one computation."""
_HEADER_BYTES = 8

RingSpan = tuple[int, int]
"""Offset and size."""


class SharedRing:
    def __init__(self, descriptor: int, capacity_bytes: int = RING_BYTES) -> None:
        self.descriptor = descriptor
        self._capacity_bytes = capacity_bytes

    def append_value(self, value: bytes) -> RingSpan:
        offset = self._read_end_offset()
        if (remaining_bytes := -offset % self._capacity_bytes) < len(value):
            offset += remaining_bytes
        os.pwrite(self.descriptor, (offset + len(value)).to_bytes(_HEADER_BYTES), 0)
        os.pwrite(self.descriptor, value, _HEADER_BYTES + offset % self._capacity_bytes)
        return offset, len(value)

    def read_value(self, span: RingSpan) -> bytes:
        """Raises RetryableError if later values have overwritten `span`."""
        offset, size = span
        value = os.pread(self.descriptor, size, _HEADER_BYTES + offset % self._capacity_bytes)
        if self.is_overwritten(span):
            raise RetryableError(f"a cached value was evicted before it was read: offset={offset}")
        return value

    def is_overwritten(self, span: RingSpan) -> bool:
        return self._read_end_offset() - span[0] > self._capacity_bytes

    def _read_end_offset(self) -> int:
        return int.from_bytes(os.pread(self.descriptor, _HEADER_BYTES, 0))
