"""The binary form of the stream: an unbounded Avro container of the records of `define_stream_schema`."""

import functools
import io
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, Self

import fastavro
import msgspec
import zstandard
from blake3 import blake3
from fastavro.schema import SchemaParseException

from polaris_relay.gateway_api.stream import (
    DEFAULT_STREAM_VERSION,
    SUFFIX_SEPARATOR,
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
    "searched_box": ["null", {"type": "array", "items": "double"}],
}
_FOOTPRINT_SCHEMA = {
    "type": "record",
    "name": f"{SCHEMA_NAMESPACE}.DetectorFootprint",
    "fields": [{"name": name, "type": field_type} for name, field_type in _FOOTPRINT_FIELDS.items()],
}
_NULL = _ARRAY_END = encode_long(0)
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
        "BatchEnvelope": {
            "instrument": "string",
            "footprints": {"type": "array", "items": _FOOTPRINT_SCHEMA},
            "withdrawn_image_id": "string",
            "withdrawn_image_ids": {"type": "array", "items": "string"},
            "withdrawal_reason": "string",
            "program": "string",
        }
    },
}
"""By stream version and record name, the nullable fields that the version appends."""


class StreamSchema(NamedTuple):
    version: int = DEFAULT_STREAM_VERSION
    has_extras: bool = False

    @property
    def alert_version(self) -> int:
        return (SCHEMA_VERSION if self.version >= 5 else MIN_SCHEMA_VERSION) + self.has_extras

    @property
    def has_withdrawals(self) -> bool:
        return self.version >= 5

    @property
    def has_columns(self) -> bool:
        """Whether a batch may be columnar or in fragments, and a Checkpoint may have a suffix."""
        return self.version >= 6


DEFAULT_SCHEMA = StreamSchema()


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
    """Return a union of the records of _EVENT_TYPES, of Batch, and of those that version 6 adds."""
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
        *[define_record("ColumnBatch", envelope=envelope["name"], columns="bytes")] * schema.has_columns,
        *[define_record("Fragment", data="bytes")] * schema.has_columns,
    ]


_EVENT_TYPES: list[type[Checkpoint | Heartbeat | StreamFailure | Packet]] = [
    Checkpoint,
    Heartbeat,
    StreamFailure,
    Packet,
]
_BATCH_BRANCH = len(_EVENT_TYPES)
_COLUMNS_BRANCH, _FRAGMENT_BRANCH = _BATCH_BRANCH + 1, _BATCH_BRANCH + 2


class BatchRecord(msgspec.Struct, frozen=True):
    envelope: BatchEnvelope
    data: bytes
    is_columnar: bool


class Fragment(msgspec.Struct, frozen=True):
    """A part of the compressed record of one batch. Other records may come between the parts.

    An empty one ends the batch, whose Checkpoint follows. If it is the first, it says that the gateway paces
    the others, which may then begin seconds later.
    """

    data: bytes


StreamEvent = BatchDelivery | Heartbeat | StreamFailure | Packet
StreamRecord = BatchRecord | Fragment | Checkpoint | Heartbeat | StreamFailure | Packet


def _write_value(parsed_schema: Any, value: object) -> bytes:
    output = io.BytesIO()
    fastavro.schemaless_writer(
        output, parsed_schema, msgspec.to_builtins(value, builtin_types=[bytes]), disable_tuple_notation=True
    )
    return output.getvalue()


def encode_header(codec: Codec, schema: StreamSchema = DEFAULT_SCHEMA) -> bytes:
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
    event: Checkpoint | Heartbeat | StreamFailure, codec: Codec, schema: StreamSchema = DEFAULT_SCHEMA
) -> bytes:
    branch = _EVENT_TYPES.index(type(event))
    return encode_block(encode_long(branch) + _write_value(_parse_event_schema(branch, schema), event), codec)


def encode_packet(alert_record: bytes, cutouts: Iterable[bytes | None], codec: Codec) -> bytes:
    """Return the block of a Packet. Deflate only stores it: cutouts are mostly noise."""
    fields = (encode_long(_EVENT_TYPES.index(Packet)), alert_record, *map(encode_optional_bytes, cutouts))
    return encode_block(b"".join(fields), codec, deflate_level=0)


def encode_fragment(data: bytes | memoryview) -> bytes:
    """Return the Zstandard block of a Fragment."""
    record = b"".join((encode_long(_FRAGMENT_BRANCH), encode_long(len(data)), data))
    return encode_block(record, Codec.ZSTANDARD, is_fast=True)


def encode_problems(problems: Sequence[DetectorProblem]) -> bytes:
    """Return one block of an Avro array, or b"" for no problems."""
    schema = _parse_envelope_parts(DEFAULT_SCHEMA).problems
    return _write_value(schema, {"detector_problems": problems})[:-1] if problems else b""


class BatchTemplate:
    """The parts of a batch's record that no selector changes."""

    def __init__(self, envelope: BatchEnvelope, schema: StreamSchema) -> None:
        """Ignores `alert_count`, `alerts_digest` and `matches` of `envelope`."""
        parts = _parse_envelope_parts(schema)
        head = msgspec.structs.replace(envelope, alert_count=0, total_alert_count=0, alerts_digest="")
        self._head = _write_value(parts.head, head)[:-3]  # Each of those last three fields is one byte.
        self._total_count = encode_long(envelope.total_alert_count)
        problems = encode_problems(envelope.detector_problems)
        self._middle = problems + _ARRAY_END + _write_value(parts.middle, envelope)
        self._tail = _write_value(parts.tail, envelope)

    def encode_parts(
        self,
        alert_count: int,
        alerts_digest: str,
        data: Sequence[bytes],
        warnings: Sequence[DetectorProblem] = (),
        match_blocks: Sequence[bytes] | None = None,
        *,
        is_columnar: bool = False,
    ) -> list[bytes]:
        """Return the consecutive parts of the record. `data` has the alerts' records or their columns."""
        count = encode_long(alert_count)
        branch = encode_long(_COLUMNS_BRANCH if is_columnar else _BATCH_BRANCH)
        parts = [branch, self._head, count, self._total_count, encode_string(alerts_digest)]
        parts += encode_problems(warnings) if warnings else b"", self._middle
        parts += [_NULL] if match_blocks is None else [encode_long(1), *match_blocks, _ARRAY_END]
        if is_columnar:
            return [*parts, self._tail, encode_long(sum(map(len, data))), *data]
        return [*parts, self._tail, count if alert_count else b"", *data, _ARRAY_END]


def check_records(records: bytes, envelope: BatchEnvelope) -> None:
    """Raises CorruptDataError unless `records` have the `alerts_digest` of `envelope`."""
    if (digest := blake3(records).hexdigest()) != envelope.alerts_digest:
        raise CorruptDataError(
            f"alerts digest mismatch: image_id={envelope.image_id} alert_count={envelope.alert_count} "
            f"expected={envelope.alerts_digest} actual={digest}"
        )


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
        if branch == _FRAGMENT_BRANCH:  # The checksum of the joined frame covers its length.
            return Fragment(data[decode_long(data, offset)[1] :])
        source = io.BytesIO(data)
        source.seek(offset)
        if branch < _BATCH_BRANCH:
            fields = fastavro.schemaless_reader(source, self._schemas[branch], None)
            is_extended = _EVENT_TYPES[branch] is Packet and has_extras(self.alert_version)
            event: StreamRecord = msgspec.convert(
                fields, ExtendedPacket if is_extended else _EVENT_TYPES[branch]
            )
            return event
        envelope = self._decode_envelope(data, source)
        count, offset = decode_long(data, source.tell())
        expected_count = len(data) - offset if branch == _COLUMNS_BRANCH else envelope.alert_count
        if count != expected_count or branch > _COLUMNS_BRANCH:
            raise ValueError(f"image_id={envelope.image_id} {branch=} {count=} {expected_count=}")
        if branch == _COLUMNS_BRANCH:
            return BatchRecord(envelope, data[offset:], True)
        check_records(records := data[offset:-1], envelope)
        return BatchRecord(envelope, records, False)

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
        self._decoder: BlockDecoder | None = None
        self._batch: BatchRecord | None = None
        self._group: list[tuple[BatchRecord, Checkpoint]] = []
        """The batches with a suffix, until the whole cursor and `pending_count` that end their group."""
        self._cursor = ""
        self._fragments: list[bytes] = []

    @property
    def is_inside_event(self) -> bool:
        return (
            self._batch is not None
            or bool(self._group or self._fragments)
            or self._splitter.has_partial_block
        )

    @property
    def is_paced(self) -> bool:
        """Whether a batch is incomplete whose fragments the gateway paces."""
        return bool(self._fragments) and not self._fragments[0]

    def decode_events(self, data: bytes) -> list[StreamEvent]:
        """Return the events that `data` completes. After ProtocolError or CorruptDataError, reconnect."""
        events: list[StreamEvent] = []
        if not (blocks := self._splitter.split_blocks(data)):
            return events
        decoder = self._decoder = self._decoder or _get_block_decoder(self._splitter.header)
        decode_block, batch = self._decode_block, self._batch
        for block in blocks:
            record = decode_block(decoder, block)
            if batch is not None and type(record) is Checkpoint:
                self._group.append((batch, record))
                if record.cursor[:1] != SUFFIX_SEPARATOR:
                    self._finish_group(events, decoder.alert_version)
                batch = None
            elif batch is None and type(record) is BatchRecord:
                batch = record
            elif batch is not None or self._group or isinstance(record, Checkpoint | BatchRecord):
                raise ProtocolError("expected exactly one Checkpoint directly after each Batch")
            elif isinstance(record, Fragment):
                batch = self._add_fragment(record, decoder)
            else:
                if isinstance(record, Heartbeat) and record.cursor:
                    self._cursor = record.cursor
                events.append(record)
        self._batch = batch
        return events

    def _add_fragment(self, fragment: Fragment, decoder: BlockDecoder) -> BatchRecord | None:
        """Return the batch that `fragment` completes."""
        if fragment.data or not self._fragments:
            self._fragments.append(fragment.data)
            return None
        body, self._fragments = b"".join(self._fragments), []
        if not isinstance(record := self._decode_block(decoder, body), BatchRecord):
            raise ProtocolError(f"expected a batch in the fragments, found {type(record).__name__}")
        return record

    def _finish_group(self, events: list[StreamEvent], version: int) -> None:
        group, self._group, cursor = self._group, [], self._cursor
        final = group[-1][1]
        pending_count = final.pending_count + len(group)
        for batch, checkpoint in group:
            is_final, pending_count = checkpoint is final, pending_count - 1
            cursor = checkpoint.cursor if is_final else cursor + checkpoint.cursor
            deadline = checkpoint.deadline_monotonic
            events.append(
                BatchDelivery(
                    batch.envelope,
                    batch.data,
                    cursor,
                    pending_count,
                    deadline,
                    version,
                    batch.is_columnar,
                    is_final,
                )
            )
        self._cursor = cursor
