"""Lets the subscribers of one process share the decoding of equal bytes. Every byte is still compared."""

from xxhash import xxh3_64_intdigest

from polaris_relay.gateway_api.stream_codec import BlockDecoder, StreamDecoder, StreamEvent, StreamRecord

_CAPACITY_BYTES = 128 * 1024**2
_ENTRY_OVERHEAD_BYTES = 1024


class DecodingCache:
    def __init__(self) -> None:
        self.messages: dict[tuple[int, str], tuple[bytes, list[StreamEvent], str]] = {}
        """By the hash of a read and the cursor before it: the read, its events and the cursor after it."""
        self._blocks: dict[bytes, tuple[bytes, StreamRecord]] = {}
        self._size_bytes = 0

    def reserve_space(self, data: bytes) -> None:
        self._size_bytes += len(data) + _ENTRY_OVERHEAD_BYTES
        if self._size_bytes > _CAPACITY_BYTES:
            self.messages, self._blocks, self._size_bytes = {}, {}, 0

    def decode_block(self, decoder: BlockDecoder, body: bytes) -> StreamRecord:
        entry = self._blocks.get(body[-16:])  # A Zstandard frame ends with the checksum of its content.
        if entry is None or entry[0] != body:
            self.reserve_space(body)
            entry = self._blocks[body[-16:]] = body, decoder.decode_block(body)
        return entry[1]


class SharingDecoder(StreamDecoder):
    """All streams of one cache must have the same schema."""

    def __init__(self, cache: DecodingCache) -> None:
        super().__init__(cache.decode_block)
        self._cache = cache

    def decode_events(self, data: bytes) -> list[StreamEvent]:
        if self._decoder is None or self.is_inside_event:
            return super().decode_events(data)
        key = xxh3_64_intdigest(data), self._cursor
        if (entry := self._cache.messages.get(key)) is not None and entry[0] == data:
            _, events, self._cursor = entry
            return events
        events = super().decode_events(data)
        if not self.is_inside_event:
            self._cache.reserve_space(data)
            self._cache.messages[key] = data, events, self._cursor
        return events
