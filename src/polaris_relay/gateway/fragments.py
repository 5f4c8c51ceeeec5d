"""Divides a long payload into fragments, between which a stream can send small batches.

Without them, every small batch would wait until the network has carried a mosaic's batch to all subscribers.
See journal/decisions/large-batches.md.
"""

from collections.abc import Callable

import msgspec

from polaris_relay.gateway.pacing import Priority
from polaris_relay.gateway.payloads import PayloadKey
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway_api.stream_codec import encode_fragment
from polaris_relay.model.avro import get_block_body

MAX_UNFRAGMENTED_BYTES = 384 * 1024
"""Holds an unfiltered batch of 10,000 alerts."""
MAX_UNPACED_BYTES = 16 * 1024
"""Replaces that limit at a gateway with an EgressPacer."""
FRAGMENT_QUEUE_BYTES = 192 * 1024
"""What the kernel queues ahead of a small batch. With less, the worker wakes more often."""
_FRAGMENT_BYTES = 65_472
"""With its framing, a fragment fills four TLS records."""
EMPTY_FRAGMENT = encode_fragment(b"")
"""Ends the fragments of a batch. Ahead of them, it says that they are paced."""


class Transfer(msgspec.Struct):
    """The rest of a batch whose fragments the kernel has not taken at once."""

    key: PayloadKey
    selector: AlertSelector
    deadline_monotonic: float
    size_bytes: int
    fragments: list[bytes]
    """Empty while the subscriber is stalled."""
    sent_count: int
    priority: Priority | None
    """None without an EgressPacer."""


def split_payload(payload: bytes, frame_chunk: Callable[[bytes], bytes]) -> list[bytes]:
    """Return the writes of `payload`, without EMPTY_FRAGMENT."""
    body = get_block_body(payload)
    offsets = range(0, len(body), _FRAGMENT_BYTES)
    return [frame_chunk(encode_fragment(body[offset : offset + _FRAGMENT_BYTES])) for offset in offsets]
