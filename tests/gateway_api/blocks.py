"""Encodes the blocks of a scripted stream."""

from polaris_relay.gateway_api.stream import BatchEnvelope
from polaris_relay.gateway_api.stream_codec import DEFAULT_SCHEMA, BatchTemplate
from polaris_relay.model.avro import Codec, encode_block


def encode_batch(envelope: BatchEnvelope, records: bytes, codec: Codec) -> bytes:
    """Return the block of a Batch whose alerts are the concatenated Avro `records`."""
    template = BatchTemplate(envelope, DEFAULT_SCHEMA)
    parts = template.encode_parts(envelope.alert_count, envelope.alerts_digest, [records])
    return encode_block(b"".join(parts), codec)
