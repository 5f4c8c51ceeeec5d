"""Encodes the blocks of a scripted stream."""

from polaris_relay.gateway_api.stream import BatchEnvelope
from polaris_relay.gateway_api.stream_codec import LATEST_SCHEMA, encode_batch_parts
from polaris_relay.model.avro import Codec, encode_block


def encode_batch(envelope: BatchEnvelope, records: bytes, codec: Codec) -> bytes:
    """Return the block of a Batch whose alerts are the concatenated Avro `records`."""
    return encode_block(b"".join(encode_batch_parts(envelope, [records], LATEST_SCHEMA)), codec)
