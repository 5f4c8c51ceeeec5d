"""The binary form of the stream: an unbounded Avro container of STREAM_SCHEMA records."""

import functools
import io
import struct
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import fastavro
import msgspec
import zstandard
from blake3 import blake3

from polaris_relay.model.alert_fields import (
    EXTRAS_SCHEMA_VERSION,
    LEGACY_SCHEMA_VERSION,
    SCHEMA_VERSION,
    SCHEMA_VERSIONS,
)
from polaris_relay.model.alerts import (
    SCHEMA_NAMESPACE,
    ExtendedPacket,
    Packet,
    define_alert_schema,
    define_packet_schema,
)
from polaris_relay.model.avro import (
    MAX_BLOCK_BYTES,
    SYNC_MARKER,
    BlockSplitter,
    Codec,
    decode_long,
    encode_block,
    encode_long,
    encode_optional_bytes,
    encode_string,
)
from polaris_relay.model.errors import CorruptDataError, ProtocolError
from polaris_relay.model.sky_selections import WatchlistMatch
from polaris_relay.model.stream import BatchDelivery, BatchEnvelope, Checkpoint, Heartbeat, StreamFailure

_MAGIC = b"Obj\x01"
_METADATA_SCHEMA = {"type": "map", "values": "bytes"}
_VERSION_KEY = "polaris.schema_version"
"""A key of the container's metadata. Gateways of release 0.3.0 omit it."""
_MATCH_FIELDS = {"alert_id": "string", "name": "string", "separation_arcsec": "double"}
_MATCH_SCHEMA = {
    "type": "record",
    "name": f"{SCHEMA_NAMESPACE}.WatchlistMatch",
    "fields": [{"name": name, "type": field_type} for name, field_type in _MATCH_FIELDS.items()],
}
_DOUBLE = struct.Struct("<d")
_ADDED_FIELDS: dict[str, dict[str, object]] = {
    "BatchEnvelope": {
        "parent_image_id": "string",
        "time_source": "string",
        "matches": {"type": "array", "items": _MATCH_SCHEMA},
    },
    "DetectorProblem": {"extension": "string"},
    "Checkpoint": {"deadline_monotonic": "double"},
    "Heartbeat": {"monotonic_time": "double", "delivery_delay_s": "double"},
}
"""By record name, the nullable fields that LEGACY_SCHEMA_VERSION lacks."""


def _define_record(schema_version: int, name: str, **field_types: object) -> dict[str, Any]:
    fields = [{"name": field_name, "type": field_type} for field_name, field_type in field_types.items()]
    if schema_version > LEGACY_SCHEMA_VERSION:
        fields += [
            {"name": field_name, "type": ["null", field_type], "default": None}
            for field_name, field_type in _ADDED_FIELDS.get(name, {}).items()
        ]
    return {"type": "record", "name": f"{SCHEMA_NAMESPACE}.{name}", "fields": fields}


def _define_array(item_type: object) -> dict[str, Any]:
    return {"type": "array", "items": item_type}


def define_stream_schema(schema_version: int) -> list[dict[str, Any]]:
    """Return a union of the records of _EVENT_TYPES and of Batch."""
    define_record = functools.partial(_define_record, schema_version)
    envelope = define_record(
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
            define_record("DetectorProblem", detector="string", status="string", reason=["null", "string"])
        ),
        empty_reason=["null", "string"],
    )
    return [
        define_record("Checkpoint", cursor="string", pending_count="long"),
        define_record(
            "Heartbeat",
            cursor=["null", "string"],
            pending_count="long",
            gateway="string",
            is_current="boolean",
            gateway_urls=_define_array("string"),
            standby_urls=_define_array("string"),
        ),
        define_record("StreamFailure", status="int", error="string"),
        define_packet_schema(schema_version),
        define_record("Batch", envelope=envelope, alerts=_define_array(define_alert_schema(schema_version))),
    ]


@functools.cache
def _parse_branch_schema(branch: int, schema_version: int) -> Any:
    """Of a Batch, only the envelope passes through fastavro."""
    schema = define_stream_schema(schema_version)[branch]
    return fastavro.parse_schema(schema["fields"][0]["type"] if branch == _BATCH_BRANCH else schema)


STREAM_SCHEMA = define_stream_schema(SCHEMA_VERSION)
_EVENT_TYPES: list[type[Checkpoint | Heartbeat | StreamFailure | Packet]] = [
    Checkpoint,
    Heartbeat,
    StreamFailure,
    Packet,
]
_BATCH_BRANCH = len(_EVENT_TYPES)

StreamEvent = BatchDelivery | Heartbeat | StreamFailure | Packet
StreamRecord = tuple[BatchEnvelope, bytes] | Checkpoint | Heartbeat | StreamFailure | Packet


def encode_header(codec: Codec, schema_version: int = SCHEMA_VERSION) -> bytes:
    output = io.BytesIO()
    metadata = {
        "avro.schema": msgspec.json.encode(define_stream_schema(schema_version)),
        "avro.codec": codec.encode(),
        _VERSION_KEY: b"%d" % schema_version,
    }
    fastavro.schemaless_writer(output, _METADATA_SCHEMA, metadata)
    return _MAGIC + output.getvalue() + SYNC_MARKER


def _decode_schema_version(header: bytes) -> int:
    try:
        metadata = fastavro.schemaless_reader(io.BytesIO(header[len(_MAGIC) :]), _METADATA_SCHEMA, None)
        assert isinstance(metadata, dict)
        schema_version = int(metadata.get(_VERSION_KEY, LEGACY_SCHEMA_VERSION))
    except (EOFError, IndexError, ValueError) as error:
        raise ProtocolError(f"undecodable Avro header: size={len(header)}: {error}") from error
    if schema_version not in SCHEMA_VERSIONS:
        raise ProtocolError(f"unsupported stream: {schema_version=} latest_version={SCHEMA_VERSION}")
    return schema_version


def _encode_branch(branch: int, value: msgspec.Struct, schema_version: int) -> bytes:
    output = io.BytesIO()
    fastavro.schemaless_writer(
        output, _parse_branch_schema(branch, schema_version), msgspec.to_builtins(value)
    )
    return encode_long(branch) + output.getvalue()


def encode_event(
    event: Checkpoint | Heartbeat | StreamFailure, codec: Codec, schema_version: int = SCHEMA_VERSION
) -> bytes:
    return encode_block(_encode_branch(_EVENT_TYPES.index(type(event)), event, schema_version), codec)


def encode_packet(alert_record: bytes, cutouts: Iterable[bytes | None], codec: Codec) -> bytes:
    """Return the block of a Packet. Deflate only stores it: cutouts are mostly noise."""
    fields = (encode_long(_EVENT_TYPES.index(Packet)), alert_record, *map(encode_optional_bytes, cutouts))
    return encode_block(b"".join(fields), codec, deflate_level=0)


def encode_batch(
    envelope: BatchEnvelope, records: bytes, codec: Codec, schema_version: int = SCHEMA_VERSION
) -> bytes:
    """Return the block of a Batch whose alerts are the concatenated Avro `records`."""
    return encode_block(encode_batch_record(envelope, records, schema_version), codec)


def encode_matches(matches: Sequence[WatchlistMatch]) -> bytes:
    """Return one block of an Avro array. `matches` must not be empty."""
    return encode_long(len(matches)) + b"".join(
        encode_string(match.alert_id) + encode_string(match.name) + _DOUBLE.pack(match.separation_arcsec)
        for match in matches
    )


def encode_batch_record(
    envelope: BatchEnvelope, records: bytes, schema_version: int, match_blocks: Sequence[bytes] | None = None
) -> bytes:
    """`match_blocks`, from `encode_matches`, replace `envelope.matches`, which is the last field and null."""
    parts = [_encode_branch(_BATCH_BRANCH, envelope, schema_version)]
    if match_blocks is not None and schema_version > LEGACY_SCHEMA_VERSION:
        parts = [parts[0].removesuffix(encode_long(0)), encode_long(1), *match_blocks, encode_long(0)]
    count = encode_long(envelope.alert_count) if records else b""
    return b"".join((*parts, count, records, encode_long(0)))


def _decode_record(data: bytes, schema_version: int) -> StreamRecord:
    branch, offset = decode_long(data, 0)
    source = io.BytesIO(data)
    source.seek(offset)
    fields = fastavro.schemaless_reader(source, _parse_branch_schema(branch, schema_version), None)
    if branch != _BATCH_BRANCH:
        has_extras = _EVENT_TYPES[branch] is Packet and schema_version == EXTRAS_SCHEMA_VERSION
        event: StreamRecord = msgspec.convert(fields, ExtendedPacket if has_extras else _EVENT_TYPES[branch])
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


def decode_block(body: bytes, schema_version: int) -> StreamRecord:
    """Decode a Zstandard block. Raises CorruptDataError if it is damaged."""
    try:
        if not 0 <= (size := zstandard.frame_content_size(body)) <= MAX_BLOCK_BYTES:
            raise ProtocolError(f"invalid decompressed block size: size={size} limit={MAX_BLOCK_BYTES}")
        return _decode_record(zstandard.decompress(body), schema_version)
    except (zstandard.ZstdError, msgspec.ValidationError, EOFError, IndexError, ValueError) as error:
        raise CorruptDataError(f"undecodable stream block: size={len(body)}: {error}") from error


class StreamDecoder:
    """Turns the body of one response to a request with BINARY_QUERY into verified events."""

    def __init__(self, decode: Callable[[bytes, int], StreamRecord] = decode_block) -> None:
        """A process with many streams can pass a caching wrapper of `decode_block` as `decode`."""
        self._decode_block = decode
        self._splitter = BlockSplitter()
        self._schema_version = 0
        self._batch: tuple[BatchEnvelope, bytes] | None = None

    def decode_events(self, data: bytes) -> list[StreamEvent]:
        """Return the events that `data` completes. After ProtocolError or CorruptDataError, reconnect."""
        events: list[StreamEvent] = []
        for block in self._splitter.split_blocks(data):
            self._schema_version = self._schema_version or _decode_schema_version(self._splitter.header)
            record = self._decode_block(block, self._schema_version)
            if isinstance(record, Checkpoint) and self._batch is not None:
                events.append(
                    BatchDelivery(
                        *self._batch,
                        record.cursor,
                        record.pending_count,
                        record.deadline_monotonic,
                        self._schema_version,
                    )
                )
                self._batch = None
            elif isinstance(record, Checkpoint) or self._batch is not None:
                raise ProtocolError("expected exactly one Checkpoint directly after each Batch")
            elif isinstance(record, tuple):
                self._batch = record
            else:
                events.append(record)
        return events
