"""The MessagePack form of the messages between nodes. The transport's frame header carries the version."""

import functools
import operator
from typing import TypeVar

import msgspec

from polaris_relay.model.errors import ProtocolError
from polaris_relay.protocol import (
    custody_messages,
    gateway_messages,
    ingest_messages,
    membership_messages,
    object_store_messages,
    publication_messages,
)
from polaris_relay.protocol.network import Message

T = TypeVar("T")

MAX_MESSAGE_BYTES = 64 * 1024**2

_MESSAGE_MODULES = (
    custody_messages,
    gateway_messages,
    ingest_messages,
    membership_messages,
    object_store_messages,
    publication_messages,
)

MESSAGE_TYPES: list[type[Message]] = [
    value
    for module in _MESSAGE_MODULES
    for value in vars(module).values()
    if isinstance(value, type) and issubclass(value, Message) and value.__module__ == module.__name__
]

_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    functools.reduce(operator.or_, MESSAGE_TYPES)
)


def encode_message(message: Message) -> bytes:
    return msgspec.msgpack.encode(message)


def decode_message(data: bytes | bytearray | memoryview) -> Message:
    """Decode and validate `data`. Raises ProtocolError unless it is a message of MESSAGE_TYPES."""
    return decode_untrusted(_decoder, data)


def decode_untrusted(
    decoder: msgspec.msgpack.Decoder[T] | msgspec.json.Decoder[T], data: bytes | bytearray | memoryview
) -> T:
    """Decode bytes that a peer sent, and report every failure as a ProtocolError."""
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, ValueError, RecursionError, OverflowError) as error:
        raise ProtocolError(f"undecodable message: size={len(data)}: {str(error)[:300]}") from error
