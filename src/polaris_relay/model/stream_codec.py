"""The binary form of the stream: an unbounded Avro container of STREAM_SCHEMA records."""

import io
from collections.abc import Callable, Iterable
from typing import Any

import fastavro
import msgspec
import zstandard
from blake3 import blake3

from polaris_relay.model.alerts import ALERT_SCHEMA, PACKET_SCHEMA, SCHEMA_NAMESPACE, Packet
from polaris_relay.model.avro import (
    MAX_BLOCK_BYTES,
    SYNC_MARKER,
    BlockSplitter,
    Codec,
    decode_long,
    encode_block,
    encode_long,
    encode_optional_bytes,
)
from polaris_relay.model.errors import CorruptDataError, ProtocolError
from polaris_relay.model.stream import BatchDelivery, BatchEnvelope, Checkpoint, Heartbeat, StreamFailure


def _define_record(name: str, **field_types: object) -> dict[str, Any]:
    fields = [{"name": field_name, "type": field_type} for field_name, field_type in field_types.items()]
    return {"type": "record", "name": f"{SCHEMA_NAMESPACE}.{name}", "fields": fields}


def _define_array(item_type: object) -> dict[str, Any]:
    return {"type": "array", "items": item_type}


_ENVELOPE_SCHEMA = _define_record(
    "BatchEnvelope",
    image_id="string",
    batch_digest="string",
    readout_time="string",
    publication_time="string",
    late="boolean",
    processing_site="string",
    alert_count="long",
    total_alert_count="long",
    alerts_digest="string",
    detector_problems=_define_array(
        _define_record("DetectorProblem", detector="string", status="string", reason=["null", "string"])
    ),
    empty_reason=["null", "string"],
)
_EVENT_SCHEMAS: dict[type[Checkpoint | Heartbeat | StreamFailure | Packet], dict[str, Any]] = {
    Checkpoint: _define_record("Checkpoint", cursor="string", pending_count="long"),
    Heartbeat: _define_record(
        "Heartbeat",
        cursor=["null", "string"],
        pending_count="long",
        gateway="string",
        is_current="boolean",
        gateway_urls=_define_array("string"),
        standby_urls=_define_array("string"),
    ),
    StreamFailure: _define_record("StreamFailure", status="int", error="string"),
    Packet: PACKET_SCHEMA,
}
STREAM_SCHEMA = [
    *_EVENT_SCHEMAS.values(),
    _define_record("Batch", envelope=_ENVELOPE_SCHEMA, alerts=_define_array(ALERT_SCHEMA)),
]
_EVENT_TYPES = list(_EVENT_SCHEMAS)
_BATCH_BRANCH = len(_EVENT_TYPES)
_PARSED_SCHEMAS = [fastavro.parse_schema(schema) for schema in (*_EVENT_SCHEMAS.values(), _ENVELOPE_SCHEMA)]
"""By union branch. Of a Batch, only the envelope passes through fastavro."""

StreamEvent = BatchDelivery | Heartbeat | StreamFailure | Packet
StreamRecord = tuple[BatchEnvelope, bytes] | Checkpoint | Heartbeat | StreamFailure | Packet


def encode_header(codec: Codec) -> bytes:
    output = io.BytesIO()
    metadata = {"avro.schema": msgspec.json.encode(STREAM_SCHEMA), "avro.codec": codec.encode()}
    fastavro.schemaless_writer(output, {"type": "map", "values": "bytes"}, metadata)
    return b"Obj\x01" + output.getvalue() + SYNC_MARKER


def _encode_branch(branch: int, value: msgspec.Struct) -> bytes:
    output = io.BytesIO()
    fastavro.schemaless_writer(output, _PARSED_SCHEMAS[branch], msgspec.to_builtins(value))
    return encode_long(branch) + output.getvalue()


def encode_event(event: Checkpoint | Heartbeat | StreamFailure, codec: Codec) -> bytes:
    return encode_block(_encode_branch(_EVENT_TYPES.index(type(event)), event), codec)


def encode_packet(alert_record: bytes, cutouts: Iterable[bytes | None], codec: Codec) -> bytes:
    """Return the block of a Packet. Deflate only stores it: cutouts are mostly noise."""
    fields = (encode_long(_EVENT_TYPES.index(Packet)), alert_record, *map(encode_optional_bytes, cutouts))
    return encode_block(b"".join(fields), codec, deflate_level=0)


def encode_batch(envelope: BatchEnvelope, records: bytes, codec: Codec) -> bytes:
    """Return the block of a Batch whose alerts are the concatenated Avro `records`."""
    count = encode_long(envelope.alert_count) if records else b""
    return encode_block(
        b"".join((_encode_branch(_BATCH_BRANCH, envelope), count, records, encode_long(0))), codec
    )


def _decode_record(data: bytes) -> StreamRecord:
    branch, offset = decode_long(data, 0)
    source = io.BytesIO(data)
    source.seek(offset)
    fields = fastavro.schemaless_reader(source, _PARSED_SCHEMAS[branch], None)
    if branch != _BATCH_BRANCH:
        event: StreamRecord = msgspec.convert(fields, _EVENT_TYPES[branch])
        return event
    envelope = msgspec.convert(fields, BatchEnvelope)
    alert_count, offset = decode_long(data, source.tell())
    records = data[offset:-1]
    digest = blake3(records).hexdigest()
    if (digest, alert_count) != (envelope.alerts_digest, envelope.alert_count):
        raise CorruptDataError(
            f"alerts digest mismatch: image_id={envelope.image_id} alert_count={alert_count} "
            f"expected={envelope.alerts_digest} actual={digest}"
        )
    return envelope, records


def decode_block(body: bytes) -> StreamRecord:
    """Decode a Zstandard block. Raises CorruptDataError if it is damaged."""
    try:
        if not 0 <= (size := zstandard.frame_content_size(body)) <= MAX_BLOCK_BYTES:
            raise ProtocolError(f"invalid decompressed block size: size={size} limit={MAX_BLOCK_BYTES}")
        return _decode_record(zstandard.decompress(body))
    except (zstandard.ZstdError, msgspec.ValidationError, EOFError, IndexError, ValueError) as error:
        raise CorruptDataError(f"undecodable stream block: size={len(body)}: {error}") from error


class StreamDecoder:
    """Turns the body of one response to a request with BINARY_QUERY into verified events."""

    def __init__(self, decode: Callable[[bytes], StreamRecord] = decode_block) -> None:
        """A process with many streams can pass a caching wrapper of `decode_block` as `decode`."""
        self._decode_block = decode
        self._splitter = BlockSplitter()
        self._batch: tuple[BatchEnvelope, bytes] | None = None

    def decode_events(self, data: bytes) -> list[StreamEvent]:
        """Return the events that `data` completes. After ProtocolError or CorruptDataError, reconnect."""
        events: list[StreamEvent] = []
        for record in map(self._decode_block, self._splitter.split_blocks(data)):
            if isinstance(record, Checkpoint) and self._batch is not None:
                events.append(BatchDelivery(*self._batch, record.cursor, record.pending_count))
                self._batch = None
            elif isinstance(record, Checkpoint) or self._batch is not None:
                raise ProtocolError("expected exactly one Checkpoint directly after each Batch")
            elif isinstance(record, tuple):
                self._batch = record
            else:
                events.append(record)
        return events
