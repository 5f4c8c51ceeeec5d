"""The messages of an ingest stream, which carries a camera's requests to a summit ledger.

A message is a JSON array of requests, or of replies. The ledger answers an empty one with an empty one, after
a step of its core. See docs/http-api.md.
"""

import enum
from collections.abc import Sequence

import msgspec

INGEST_STREAM_PATH = "/v1/ingest-stream"
MAX_REQUEST_MESSAGE_BYTES = 32 * 1024**2
MAX_REPLY_MESSAGE_BYTES = 256 * 1024**2
_BUNDLE_BYTES = 1024**2
"""A message takes no further item once it has this size."""
NO_BODY = msgspec.Raw(b"null")


class RequestKind(enum.StrEnum):
    INCARNATION = "incarnation"
    """The reply is a SummitIdentity."""
    DECLARATION = "declaration"
    """The body is a Declaration, and the reply an UploadPlan."""
    WAIT = "wait"
    """The body is a Wait. Each change of its state is a reply, with a WaitUpdate."""
    CANCELLATION = "cancellation"
    """Ends the wait with the same number."""


class StreamRequest(msgspec.Struct, frozen=True, array_like=True):
    number: int
    kind: RequestKind
    body: msgspec.Raw = NO_BODY


class StreamReply(msgspec.Struct, frozen=True, array_like=True):
    number: int
    status: int
    """As in HTTP. An error has an ErrorBody, and ends its request."""
    body: msgspec.Raw


def encode_body(value: object) -> msgspec.Raw:
    return msgspec.Raw(msgspec.json.encode(value))


def encode_messages(items: Sequence[StreamRequest | StreamReply]) -> list[bytes]:
    messages, start, size_bytes = [], 0, 0
    for stop, item in enumerate(items, 1):
        size_bytes += len(item.body)
        if size_bytes >= _BUNDLE_BYTES or stop == len(items):
            messages.append(msgspec.json.encode(items[start:stop]))
            start, size_bytes = stop, 0
    return messages


request_decoder = msgspec.json.Decoder(list[StreamRequest])
reply_decoder = msgspec.json.Decoder(list[StreamReply])
