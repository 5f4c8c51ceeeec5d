"""The binary form of the stream: an unbounded Avro container of the records of `define_stream_schema`."""

import functools
import io
import operator
import struct
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, Self

import fastavro
import msgspec
import zstandard
from blake3 import blake3
from fastavro.schema import SchemaParseException

from polaris_relay.gateway_api.sky_selections import WatchlistMatch
from polaris_relay.gateway_api.stream import (
    STREAM_VERSION,
    BatchDelivery,
    BatchEnvelope,
    Checkpoint,
    DetectorProblem,
    Heartbeat,
    StreamFailure,
)
from polaris_relay.model.alert_fields import (
    MIN_SCHEMA_VERSION,
    SCHEMA_VERSION,
    SCHEMA_VERSIONS,
    has_extras,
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
from polaris_relay.model.records import decompress_frame

_MAGIC = b"Obj\x01"
_METADATA_SCHEMA = {"type": "map", "values": "bytes"}
_VERSION_KEY = "polaris.schema_version"
"""A key of the container's metadata. Its value is the version of the alert records."""
_MATCH_FIELDS = {"alert_id": "string", "name": "string", "separation_arcsec": "double"}
_MATCH_SCHEMA = {
    "type": "record",
    "name": f"{SCHEMA_NAMESPACE}.WatchlistMatch",
    "fields": [{"name": name, "type": field_type} for name, field_type in _MATCH_FIELDS.items()],
}
_CORNERS_SCHEMA = {"type": "array", "items": {"type": "array", "items": "double"}}
_FOOTPRINT_FIELDS = {
    "detector": "string",
    "extension": ["null", "string"],
    "status": "string",
    "corners": ["null", _CORNERS_SCHEMA],
    **{name: ["null", "double"] for name in ("zero_point", "limiting_flux", "limiting_magnitude")},
    "unsearched_areas": {"type": "array", "items": _CORNERS_SCHEMA},
    "limiting_host_fraction": ["null", "double"],
}
_FOOTPRINT_SCHEMA = {
    "type": "record",
    "name": f"{SCHEMA_NAMESPACE}.DetectorFootprint",
    "fields": [{"name": name, "type": field_type} for name, field_type in _FOOTPRINT_FIELDS.items()],
}
_NULL = _ARRAY_END = encode_long(0)
_DOUBLE = struct.Struct("<d")
_OPTIONAL_FIELDS: dict[int, dict[str, dict[str, object]]] = {
    2: {
        "BatchEnvelope": {
            "parent_image_id": "string",
            "time_source": "string",
            "matches": {"type": "array", "items": _MATCH_SCHEMA},
        },
        "DetectorProblem": {"extension": "string"},
        "Checkpoint": {"deadline_monotonic": "double"},
        "Heartbeat": {"monotonic_time": "double", "delivery_delay_s": "double"},
    },
    4: {
        "BatchEnvelope": {"reference_id": "string", "pipeline_id": "string", "field": "string"},
        "Heartbeat": {"load": "long", "gateway_loads": {"type": "array", "items": ["null", "long"]}},
    },
    5: {
        "BatchEnvelope": {"instrument": "string", "footprints": {"type": "array", "items": _FOOTPRINT_SCHEMA}}
    },
}
"""By stream version and record name, the nullable fields that the version appends."""
_CONSTANT_FIELDS = (
    "empty_reason",
    "parent_image_id",
    "time_source",
    "reference_id",
    "pipeline_id",
    "field",
    "instrument",
    "footprints",
)
"""The envelope's fields after `detector_problems`, except `matches`. No filter changes them."""
_get_constant_fields = operator.attrgetter(*_CONSTANT_FIELDS)


class StreamSchema(NamedTuple):
    version: int = STREAM_VERSION
    has_extras: bool = False

    @property
    def alert_version(self) -> int:
        return (SCHEMA_VERSION if self.version >= 5 else MIN_SCHEMA_VERSION) + self.has_extras


LATEST_SCHEMA = StreamSchema()


def _define_record(stream_version: int, name: str, **field_types: object) -> dict[str, Any]:
    fields = [{"name": field_name, "type": field_type} for field_name, field_type in field_types.items()]
    fields += [
        {"name": field_name, "type": ["null", field_type], "default": None}
        for version, records in _OPTIONAL_FIELDS.items()
        if version <= stream_version
        for field_name, field_type in records.get(name, {}).items()
    ]
    return {"type": "record", "name": f"{SCHEMA_NAMESPACE}.{name}", "fields": fields}


def _define_array(item_type: object) -> dict[str, Any]:
    return {"type": "array", "items": item_type}


def define_stream_schema(schema: StreamSchema) -> list[dict[str, Any]]:
    """Return a union of the records of _EVENT_TYPES and of Batch."""
    define_record = functools.partial(_define_record, schema.version)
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
        define_packet_schema(schema.alert_version),
        define_record(
            "Batch", envelope=envelope, alerts=_define_array(define_alert_schema(schema.alert_version))
        ),
    ]


_EVENT_TYPES: list[type[Checkpoint | Heartbeat | StreamFailure | Packet]] = [
    Checkpoint,
    Heartbeat,
    StreamFailure,
    Packet,
]
_BATCH_BRANCH = len(_EVENT_TYPES)

StreamEvent = BatchDelivery | Heartbeat | StreamFailure | Packet
StreamRecord = tuple[BatchEnvelope, bytes] | Checkpoint | Heartbeat | StreamFailure | Packet


def _write_value(parsed_schema: Any, value: object) -> bytes:
    output = io.BytesIO()
    fastavro.schemaless_writer(
        output, parsed_schema, msgspec.to_builtins(value, builtin_types=[bytes]), disable_tuple_notation=True
    )
    return output.getvalue()


def encode_header(codec: Codec, schema: StreamSchema = LATEST_SCHEMA) -> bytes:
    metadata = {
        "avro.schema": msgspec.json.encode(define_stream_schema(schema)),
        "avro.codec": codec.encode(),
        _VERSION_KEY: b"%d" % schema.alert_version,
    }
    return _MAGIC + _write_value(_METADATA_SCHEMA, metadata) + SYNC_MARKER


@functools.cache
def _parse_event_schema(branch: int, schema: StreamSchema) -> Any:
    return fastavro.parse_schema(define_stream_schema(schema)[branch])


class _EnvelopeParts(NamedTuple):
    """The schemas of runs of an envelope's fields. The two arrays can be long, and are handled apart."""

    head: Any
    problems: Any
    middle: Any
    tail: Any
    """The fields after `matches`."""
    remainder: Any
    """`middle`, `matches` and `tail` together."""

    @classmethod
    def from_schema(cls, schema: list[dict[str, Any]]) -> Self:
        fields = schema[_BATCH_BRANCH]["fields"][0]["type"]["fields"]
        first, second = map([field["name"] for field in fields].index, ("detector_problems", "matches"))
        bounds = (0, first), (first, first + 1), (first + 1, second), (second + 1, None), (first + 1, None)
        records = ({"type": "record", "name": "Part", "fields": fields[start:stop]} for start, stop in bounds)
        return cls(*map(fastavro.parse_schema, records))


@functools.cache
def _parse_envelope_parts(schema: StreamSchema) -> _EnvelopeParts:
    return _EnvelopeParts.from_schema(define_stream_schema(schema))


def encode_event(
    event: Checkpoint | Heartbeat | StreamFailure, codec: Codec, schema: StreamSchema = LATEST_SCHEMA
) -> bytes:
    branch = _EVENT_TYPES.index(type(event))
    return encode_block(encode_long(branch) + _write_value(_parse_event_schema(branch, schema), event), codec)


def encode_packet(alert_record: bytes, cutouts: Iterable[bytes | None], codec: Codec) -> bytes:
    """Return the block of a Packet. Deflate only stores it: cutouts are mostly noise."""
    fields = (encode_long(_EVENT_TYPES.index(Packet)), alert_record, *map(encode_optional_bytes, cutouts))
    return encode_block(b"".join(fields), codec, deflate_level=0)


def encode_matches(matches: Sequence[WatchlistMatch]) -> bytes:
    """Return one block of an Avro array. `matches` must not be empty."""
    return encode_long(len(matches)) + b"".join(
        encode_string(match.alert_id) + encode_string(match.name) + _DOUBLE.pack(match.separation_arcsec)
        for match in matches
    )


def encode_problems(problems: Sequence[DetectorProblem]) -> bytes:
    """Return one block of an Avro array, or b"" for no problems."""
    schema = _parse_envelope_parts(LATEST_SCHEMA).problems
    return _write_value(schema, {"detector_problems": problems})[:-1] if problems else b""


def encode_batch_parts(
    envelope: BatchEnvelope,
    records: Sequence[bytes],
    schema: StreamSchema,
    problem_block: bytes = b"",
    match_blocks: Sequence[bytes] | None = None,
) -> list[bytes]:
    """Return the consecutive parts of a Batch record.

    `problem_block` follows the envelope's own problems, and `match_blocks` replace `envelope.matches`.
    """
    head = _write_value(_parse_envelope_parts(schema).head, envelope)
    own_problems = encode_problems(envelope.detector_problems)
    middle, tail = _encode_constant_fields(schema, _get_constant_fields(envelope))
    matches = [_NULL] if match_blocks is None else [encode_long(1), *match_blocks, _ARRAY_END]
    count = encode_long(envelope.alert_count) if any(records) else b""
    parts = encode_long(_BATCH_BRANCH), head, own_problems, problem_block, _ARRAY_END, middle, *matches, tail
    return [*parts, count, *records, _ARRAY_END]


@functools.lru_cache(maxsize=64)
def _encode_constant_fields(schema: StreamSchema, values: tuple[object, ...]) -> tuple[bytes, bytes]:
    parts, fields = _parse_envelope_parts(schema), dict(zip(_CONSTANT_FIELDS, values, strict=True))
    return _write_value(parts.middle, fields), _write_value(parts.tail, fields)


class BlockDecoder:
    """Decodes by the schema in a stream's header, and ignores the fields that a later version appends."""

    def __init__(self, header: bytes) -> None:
        try:
            metadata: Any = fastavro.schemaless_reader(
                io.BytesIO(header[len(_MAGIC) :]), _METADATA_SCHEMA, None
            )
            self.alert_version = int(metadata[_VERSION_KEY])
            schema = msgspec.json.decode(metadata["avro.schema"])
            self._schemas = [*map(fastavro.parse_schema, schema[:_BATCH_BRANCH])]
            self._envelope_parts = _EnvelopeParts.from_schema(schema)
        except (EOFError, LookupError, TypeError, ValueError, SchemaParseException) as error:
            raise ProtocolError(f"undecodable Avro header: size={len(header)}: {error!r}") from error
        if self.alert_version not in SCHEMA_VERSIONS:
            raise ProtocolError(f"unsupported stream: schema_version={self.alert_version}")
        self._last_problems: tuple[bytes, list[DetectorProblem]] = _ARRAY_END, []
        """Their bytes and values. A camera's warnings usually repeat in every batch."""

    def decode_block(self, body: bytes) -> StreamRecord:
        """Decode a Zstandard block. Raises CorruptDataError if it is damaged."""
        try:
            if not 0 <= (size := zstandard.frame_content_size(body)) <= MAX_BLOCK_BYTES:
                raise ProtocolError(f"invalid decompressed block size: size={size} limit={MAX_BLOCK_BYTES}")
            return self._decode_record(decompress_frame(body))
        except (zstandard.ZstdError, msgspec.ValidationError, EOFError, IndexError, ValueError) as error:
            raise CorruptDataError(f"undecodable stream block: size={len(body)}: {error}") from error

    def _decode_record(self, data: bytes) -> StreamRecord:
        branch, offset = decode_long(data, 0)
        source = io.BytesIO(data)
        source.seek(offset)
        if branch != _BATCH_BRANCH:
            fields = fastavro.schemaless_reader(source, self._schemas[branch], None)
            is_extended = _EVENT_TYPES[branch] is Packet and has_extras(self.alert_version)
            event: StreamRecord = msgspec.convert(
                fields, ExtendedPacket if is_extended else _EVENT_TYPES[branch]
            )
            return event
        envelope = self._decode_envelope(data, source)
        alert_count, offset = decode_long(data, source.tell())
        records = data[offset:-1]
        digest = blake3(records).hexdigest()
        if (digest, alert_count) != (envelope.alerts_digest, envelope.alert_count):
            raise CorruptDataError(
                f"alerts digest mismatch: image_id={envelope.image_id} alert_count={alert_count} "
                f"expected={envelope.alerts_digest} actual={digest}"
            )
        return envelope, records

    def _decode_envelope(self, data: bytes, source: io.BytesIO) -> BatchEnvelope:
        def read_fields(schema: Any) -> Any:
            return fastavro.schemaless_reader(source, schema, None)

        parts, (encoded, problems) = self._envelope_parts, self._last_problems
        fields, offset = read_fields(parts.head), source.tell()
        if data.startswith(encoded, offset):  # An array's bytes are never a prefix of another's.
            source.seek(offset + len(encoded))
        else:
            problems = msgspec.convert(
                read_fields(parts.problems)["detector_problems"], list[DetectorProblem]
            )
            self._last_problems = data[offset : source.tell()], problems
        fields |= read_fields(parts.remainder)
        envelope = msgspec.convert(fields | {"detector_problems": []}, BatchEnvelope)
        envelope.detector_problems.extend(problems)
        return envelope


_get_block_decoder = functools.lru_cache(maxsize=8)(BlockDecoder)


class StreamDecoder:
    """Turns the body of one response to a request with BINARY_QUERY into verified events."""

    def __init__(
        self, decode: Callable[[BlockDecoder, bytes], StreamRecord] = BlockDecoder.decode_block
    ) -> None:
        """A process with many streams can pass a caching wrapper of the default as `decode`."""
        self._decode_block = decode
        self._splitter = BlockSplitter()
        self._batch: tuple[BatchEnvelope, bytes] | None = None

    @property
    def is_inside_event(self) -> bool:
        return self._batch is not None or self._splitter.has_partial_block

    def decode_events(self, data: bytes) -> list[StreamEvent]:
        """Return the events that `data` completes. After ProtocolError or CorruptDataError, reconnect."""
        events: list[StreamEvent] = []
        for block in self._splitter.split_blocks(data):
            decoder = _get_block_decoder(self._splitter.header)
            record = self._decode_block(decoder, block)
            if isinstance(record, Checkpoint) and self._batch is not None:
                events.append(
                    BatchDelivery(
                        *self._batch,
                        record.cursor,
                        record.pending_count,
                        record.deadline_monotonic,
                        decoder.alert_version,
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
