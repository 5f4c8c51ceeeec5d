"""Lets the subscribers of one process share the decoding of equal bytes. Every byte is still compared."""

from xxhash import xxh3_64_intdigest

from polaris_relay.gateway_api.stream_codec import BlockDecoder, StreamDecoder, StreamEvent, StreamRecord
from polaris_relay.model.avro import decode_long

_CAPACITY_BYTES = 128 * 1024**2
_ENTRY_OVERHEAD_BYTES = 1024
_MAX_HEADER_BYTES = 11


class DecodingCache:
    def __init__(self) -> None:
        self.results: dict[tuple[object, ...], tuple[list[bytes], list[StreamEvent], str]] = {}
        """By a cursor and the `id` of each read after it: the reads, their events and the next cursor."""
        self._reads: dict[int, bytes] = {}
        self._blocks: dict[bytes, tuple[bytes, StreamRecord]] = {}
        self._size_bytes = 0

    def _reserve_space(self, data: bytes) -> None:
        self._size_bytes += len(data) + _ENTRY_OVERHEAD_BYTES
        if self._size_bytes > _CAPACITY_BYTES:
            self.results, self._reads, self._blocks, self._size_bytes = {}, {}, {}, 0

    def intern_read(self, data: bytes) -> bytes:
        if (known := self._reads.get(key := xxh3_64_intdigest(data))) == data:
            return known
        self._reserve_space(data)
        self._reads[key] = data
        return data

    def decode_block(self, decoder: BlockDecoder, body: bytes) -> StreamRecord:
        entry = self._blocks.get(body[-16:])  # A Zstandard frame ends with the checksum of its content.
        if entry is None or entry[0] != body:
            self._reserve_space(body)
            entry = self._blocks[body[-16:]] = body, decoder.decode_block(body)
        return entry[1]


class SharingDecoder(StreamDecoder):
    """All streams of one cache must have the same schema."""

    def __init__(self, cache: DecodingCache) -> None:
        super().__init__(cache.decode_block)
        self._cache = cache
        self._reads: list[bytes] = []
        """Those that the base class has not seen, because their first block lacks `_missing_bytes`."""
        self._missing_bytes = 0

    @property
    def is_inside_event(self) -> bool:
        return bool(self._reads) or super().is_inside_event

    def decode_events(self, data: bytes) -> list[StreamEvent]:
        if not self._reads:
            if self._decoder is None or len(data) < _MAX_HEADER_BYTES or self.is_inside_event:
                return super().decode_events(data)
            self._missing_bytes = sum(decode_long(data, 1))
        self._reads.append(self._cache.intern_read(data))
        self._missing_bytes -= len(data)
        if self._missing_bytes > 0:
            return []
        reads, self._reads = self._reads, []
        if (result := self._cache.results.get(key := (self._cursor, *map(id, reads)))) is not None:
            _, events, self._cursor = result
            return events
        events = super().decode_events(b"".join(reads))
        if not self.is_inside_event:
            self._cache.results[key] = reads, events, self._cursor
        return events
