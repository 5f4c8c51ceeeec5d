"""Compression, fragmentation and reassembly of messages. Sans-I/O.

Invariants:
- Equal messages yield equal fragments, so the fragments of a retry complete an earlier attempt.
- A message is delivered only if it matches its digest.
"""

import math
import threading
from dataclasses import dataclass, field

import zstandard
from blake3 import blake3

from polaris_relay.model.errors import ProtocolError
from polaris_relay.protocol.wire import MAX_MESSAGE_BYTES
from polaris_relay.runtime.framing import Buffer
from polaris_relay.transport.frames import Fragment

SMALL_MESSAGE_BYTES = 16_000
MAX_RACED_BYTES = 4 * 1024**2
"""An urgent message to another site is sent redundantly up to this size, which is ten typical batches."""
_PLAIN_FRAGMENT_BYTES = 64 * 1024
RACED_FRAGMENT_BYTES = 14_000
"""Fits TCP's initial window of ten packets, so even an unused stream delivers it in half a round trip."""
_MAX_RACED_COUNT = 64
"""Each fragment costs a system call and a header on every hop."""
_MIN_COMPRESSED_BYTES = 512
_MAX_PARTIAL_BYTES = 3 * MAX_MESSAGE_BYTES
_MAX_PARTIAL_COUNT = 4096
_PARTIAL_TIMEOUT_S = 120.0


class _Contexts(threading.local):
    """For a small message, creating a context takes longer than using it."""

    def __init__(self) -> None:
        self.compressor, self.decompressor = zstandard.ZstdCompressor(1), zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compute_digest(body: bytes) -> bytes:
    return blake3(body).digest(16)


def compress_message(data: bytes) -> bytes | None:
    """Return the compressed form of `data`, or None if that saves less than a tenth."""
    if len(data) < _MIN_COMPRESSED_BYTES:
        return None
    compressed = _contexts.compressor.compress(data)
    return compressed if len(compressed) < 0.9 * len(data) else None


def decompress_message(body: bytes, max_bytes: int = MAX_MESSAGE_BYTES) -> bytes:
    try:
        size = zstandard.frame_content_size(body)
        if not 0 <= size <= max_bytes:
            raise ProtocolError(f"decompressed size out of range: size={size} limit={max_bytes}")
        return _contexts.decompressor.decompress(body)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"invalid compressed message: size={len(body)}: {error}") from error


def split_body(body: bytes, *, is_raced: bool = False) -> list[Buffer]:
    size = _PLAIN_FRAGMENT_BYTES
    if is_raced and len(body) > SMALL_MESSAGE_BYTES:
        size = max(RACED_FRAGMENT_BYTES, math.ceil(len(body) / _MAX_RACED_COUNT))
    return [memoryview(body)[offset : offset + size] for offset in range(0, len(body), size)]


@dataclass
class _PartialMessage:
    payloads: dict[int, bytes] = field(default_factory=dict)
    size: int = 0
    update_time: float = 0.0


_PartialKey = tuple[str, bytes, int]


class Reassembler:
    """Holds incomplete messages. Past its limits it drops the least recently extended one."""

    def __init__(self) -> None:
        self._partials: dict[_PartialKey, _PartialMessage] = {}
        self._total_bytes = 0

    def add_fragment(self, fragment: Fragment, payload: Buffer, now: float) -> bytes | None:
        """Return the encoded message if `fragment` completes it. Raises ProtocolError if it is invalid."""
        if fragment.index >= fragment.required_count:
            raise ProtocolError(
                f"fragment out of range: index={fragment.index} count={fragment.required_count}"
            )
        key = (fragment.source, fragment.digest, fragment.required_count)
        self._evict_partials(now)
        partial = self._remove_partial(key)
        if fragment.index not in partial.payloads:
            partial.payloads[fragment.index] = bytes(payload)
            partial.size += len(payload)
        if partial.size > MAX_MESSAGE_BYTES:
            raise ProtocolError(f"message too large: source={fragment.source} limit={MAX_MESSAGE_BYTES}")
        if len(partial.payloads) == fragment.required_count:
            return _restore_message(fragment, partial.payloads)
        partial.update_time = now
        self._partials[key] = partial
        self._total_bytes += partial.size
        self._evict_partials(now)
        return None

    def _remove_partial(self, key: _PartialKey) -> _PartialMessage:
        partial = self._partials.pop(key, None) or _PartialMessage()
        self._total_bytes -= partial.size
        return partial

    def _evict_partials(self, now: float) -> None:
        while self._partials:
            key, oldest = next(iter(self._partials.items()))
            is_full = self._total_bytes > _MAX_PARTIAL_BYTES or len(self._partials) > _MAX_PARTIAL_COUNT
            if not is_full and now - oldest.update_time < _PARTIAL_TIMEOUT_S:
                return
            self._remove_partial(key)


def _restore_message(fragment: Fragment, payloads: dict[int, bytes]) -> bytes:
    body = b"".join(payloads[index] for index in sorted(payloads))
    if compute_digest(body) != fragment.digest:
        raise ProtocolError(f"message digest mismatch: source={fragment.source} size={len(body)}")
    return decompress_message(body) if fragment.is_compressed else body
