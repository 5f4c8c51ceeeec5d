"""Encodes a batch once for each format, and assembles the bytes of each stream from that."""

import copy
import operator
import zlib
from collections.abc import Callable, Hashable, Iterator
from functools import cache, cached_property, lru_cache, partial
from typing import Protocol

import msgspec
import numpy as np
import zstandard
from blake3 import blake3

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.columns import AlertColumns
from polaris_relay.gateway.extras import (
    MAX_EXTRAS_BYTES,
    count_deliverable_columns,
    encode_avro_maps,
    encode_json_objects,
)
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.selector import AlertSelector, MatchReport, SelectedAlerts
from polaris_relay.gateway.state import ServedBatch
from polaris_relay.gateway_api import stream_codec
from polaris_relay.gateway_api.column_codec import BLOCK_ROW_COUNT, ColumnEncoders
from polaris_relay.gateway_api.cursor import Cursor
from polaris_relay.gateway_api.stream import (
    MAX_SMALL_BATCH_ALERTS,
    BatchEnvelope,
    Checkpoint,
    DetectorFootprint,
    DetectorProblem,
    Heartbeat,
    StreamFailure,
    list_footprints,
)
from polaris_relay.gateway_api.stream_codec import BatchTemplate, StreamSchema
from polaris_relay.model.alert_fields import (
    ALERT_FIELDS,
    LEGACY_SCHEMA_VERSION,
    MIN_SCHEMA_VERSION,
    has_extras,
)
from polaris_relay.model.alert_values import AlertValues, collect_values, create_alerts, encode_records
from polaris_relay.model.avro import Codec, encode_block, frame_block
from polaris_relay.model.batch import Batch, DetectorStatus, TimeSource
from polaris_relay.model.records import decode_record
from polaris_relay.model.times import format_time

ControlEvent = Checkpoint | Heartbeat | StreamFailure
_DEFLATE_STEP_BYTES = 128 * 1024
_MAX_UNSLICED_BYTES = 256 * 1024
"""A longer record is compressed in steps."""
_ALERTS_PER_STEP = 16_384
_EXTRAS_PER_ALERT_SIZE = 4
"""About this many extra fields take as many bytes as the rest of an alert."""
_MAX_FAST_BYTES = 4096
"""Entropy coding gains nothing for a record of at most this size, or for columns that share a block."""
SLICE_BYTES = 65_528
"""With its 8 bytes of chunk framing, a slice fills four TLS records."""
_MIN_TRAILING_FLAG_BYTES = SLICE_BYTES // 2
"""A shorter event is one slice, whose flag is decided as it is written."""
_TIMELY_FIELD = b',"late":false'
_ALL_DETECTORS = "*"
_ALERT_MEMORY_BYTES = 1250
"""The memory of one alert's columns, Avro record and JSON object."""
_OBJECT_STARTS = (b'{"alertId":', b'{"detector":', b'{"alert_id":')
"""The start of an alert, a DetectorProblem and a match. JSON escapes quotes, so no string contains one."""
_GZIP_HEADER = b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
"""RFC 1952, section 2.3: deflate, with no optional field."""


class _AlertEncodings:
    """The bytes of each alert of a batch in one format. Concurrent computations share the steps."""

    def __init__(
        self, batch: Batch, columns: AlertColumns, encode: Callable[[AlertValues], list[bytes]]
    ) -> None:
        self._batch = batch
        self._columns = columns
        self._encode = encode
        self.items = np.empty(columns.alert_count, object)
        self.is_complete = False
        self._item_count = self._result_count = 0

    def encode_items(self) -> Steps[None]:
        while not self.is_complete:
            results, values = self._batch.results[self._result_count :], self._columns.values
            if len(self.items) > _ALERTS_PER_STEP:
                counts = np.cumsum([result.alert_count for result in results])
                results = results[: int(np.searchsorted(counts, _ALERTS_PER_STEP)) + 1]
                values = collect_values(msgspec.structs.replace(self._batch, results=results))
            items = self._encode(values)
            self.items[self._item_count : self._item_count + len(items)] = np.array(items, object)
            self._item_count += len(items)
            self._result_count += len(results)
            self.is_complete = self._item_count == len(self.items)
            yield


def _encode_json_alerts(values: AlertValues) -> list[bytes]:
    return list(map(msgspec.json.encode, create_alerts(values)))


def _split_selection(selected: SelectedAlerts) -> list[SelectedAlerts]:
    """Return parts of `selected` whose bytes can be copied in one step."""
    size = max(1, _ALERTS_PER_STEP // (1 + len(selected.extras or ()) // _EXTRAS_PER_ALERT_SIZE))
    if 0 < len(selected.indexes) <= size:
        return [selected]
    starts = range(0, len(selected.indexes), size)
    return [selected._replace(indexes=selected.indexes[start : start + size]) for start in starts]


def _list_warnings(selected: SelectedAlerts) -> list[DetectorProblem]:
    return [DetectorProblem(_ALL_DETECTORS, DetectorStatus.OK, text) for text in selected.warnings]


class EncodedBatch:
    """A batch with the encoding of each alert, from which a filter's output is a concatenation."""

    def __init__(self, served: ServedBatch) -> None:
        self.served = served
        self.batch = decode_record(served.data, Batch)
        self.alert_count = self.batch.alert_count
        self.is_large = self.alert_count > MAX_SMALL_BATCH_ALERTS
        self.identity = msgspec.msgpack.encode(served.identity)
        self.common_payloads: dict[Hashable, bytes] = {}
        """Those with no alert and, for a small batch, with every alert, by all that distinguishes them."""
        self._templates: dict[tuple[StreamSchema, bool, bool], BatchTemplate] = {}
        self.size_bytes = _ALERT_MEMORY_BYTES * (self.alert_count + len(self.batch.results) + 10)
        self.size_bytes += 2 * sum(len(part.data) for result in self.batch.results for part in result.columns)
        self._alert_encodings: dict[int | None, _AlertEncodings] = {}
        """By schema version, and None for JSON."""

    def copy_encodings(self, served: ServedBatch) -> "EncodedBatch":
        """Return the batch `served`, which has this one's `data`, with the alerts encoded so far."""
        batch = copy.copy(self)
        batch.served, batch.common_payloads, batch._templates = served, {}, {}
        batch.identity = msgspec.msgpack.encode(served.identity)
        return batch

    @cached_property
    def columns(self) -> AlertColumns:
        return AlertColumns(self.batch)

    @cached_property
    def column_encoders(self) -> ColumnEncoders:
        return ColumnEncoders(self.columns.values)

    def is_selected(self, cursor: Cursor, batch_selection: BatchSelection) -> bool:
        """Return whether a stream sends this batch. If not, the batch only advances the stream's cursor."""
        is_early = self.served.readout_time < cursor.start_time_ms / 1000
        return not is_early and batch_selection.matches(self.served.exposure)

    def select_alerts(self, selector: AlertSelector) -> Steps[SelectedAlerts]:
        """Apply `selector`, and omit the extra fields beyond MAX_EXTRAS_BYTES with a warning."""
        yield from selector.verify_selections()
        columns = self.columns
        yield
        selected = yield from selector.select_alerts(columns, selector.histories.get(self.served.sequence))
        extras = selected.extras or []
        if extras and (omitted := extras[count_deliverable_columns(extras, len(selected.indexes)) :]):
            selected.warnings.append(
                f"{len(omitted)} extra fields from {omitted[0].name} on are omitted, because the fields "
                f"exceed {MAX_EXTRAS_BYTES >> 20} MiB: fetch this batch with fewer of them"
            )
            del extras[-len(omitted) :]
        return selected

    @cached_property
    def _stored_version(self) -> int:
        """The earliest schema version that has all values of the batch."""
        results = self.batch.results
        if not any(result.time_source or result.columns or result.extension_names for result in results):
            return LEGACY_SCHEMA_VERSION
        names = {column.name for result in results for column in result.columns}
        return max(
            [MIN_SCHEMA_VERSION, *(item.schema_version for item in ALERT_FIELDS if item.name in names)]
        )

    @cached_property
    def _footprints(self) -> tuple[DetectorFootprint, ...]:
        return list_footprints(self.batch.results)

    @cached_property
    def _problems(self) -> list[DetectorProblem]:
        return [
            DetectorProblem(result.detector, problem.status, problem.reason, problem.extension)
            for result in self.batch.results
            for problem in result.list_problems()
        ]

    def get_template(self, schema: StreamSchema, is_late: bool, has_footprints: bool) -> BatchTemplate:
        if (key := (schema, is_late, has_footprints)) not in self._templates:
            envelope = self._create_envelope(is_late, has_footprints)
            if self.batch.withdrawal and not schema.has_withdrawals:
                warning = DetectorProblem(_ALL_DETECTORS, DetectorStatus.OK, str(self.batch.withdrawal))
                envelope = msgspec.structs.replace(envelope, detector_problems=[warning, *self._problems])
            self._templates[key] = BatchTemplate(envelope, schema)
        return self._templates[key]

    def _create_envelope(self, is_late: bool, has_footprints: bool) -> BatchEnvelope:
        time_sources = {result.time_source for result in self.batch.results}
        withdrawal = self.batch.withdrawal or None
        return BatchEnvelope(
            image_id=self.batch.image_id,
            batch_digest=self.served.digest,
            readout_time=format_time(self.served.readout_time),
            publication_time=format_time(self.served.publication_time),
            late=is_late,
            processing_site=self.served.processing_site,
            alert_count=0,
            total_alert_count=self.alert_count,
            alerts_digest="",
            detector_problems=self._problems,
            empty_reason=self.batch.empty_reason,
            parent_image_id=self.batch.parent_image_id,
            time_source=next((source for source in reversed(TimeSource) if source in time_sources), None),
            reference_id=self.served.reference_id,
            pipeline_id=self.served.pipeline_id,
            field=self.served.field,
            instrument=self.served.instrument,
            program=self.served.exposure.program,
            footprints=self._footprints if has_footprints else None,
            withdrawn_image_id=withdrawal.image_id if withdrawal else None,
            withdrawn_image_ids=withdrawal.image_ids if withdrawal else None,
            withdrawal_reason=withdrawal.reason if withdrawal else None,
        )

    def list_records(self, selected: SelectedAlerts, schema_version: int) -> Steps[list[bytes]]:
        """Return the Avro record of each selected alert."""
        records: list[bytes] = []
        for part in _split_selection(selected):
            records += yield from self._list_part(part, schema_version)
        return records

    def _get_encodings(self, version: int | None) -> _AlertEncodings:
        if version not in self._alert_encodings:
            encode = (
                _encode_json_alerts if version is None else partial(encode_records, schema_version=version)
            )
            self._alert_encodings[version] = _AlertEncodings(self.batch, self.columns, encode)
        return self._alert_encodings[version]

    def _list_items(self, part: SelectedAlerts, version: int | None) -> Steps[list[bytes]]:
        encodings = self._get_encodings(version)
        yield from encodings.encode_items()
        items: list[bytes] = encodings.items[part.indexes].tolist()
        return items

    def _list_part(self, part: SelectedAlerts, schema_version: int) -> Steps[list[bytes]]:
        version = schema_version - has_extras(schema_version)
        items = yield from self._list_items(part, version)
        if version == schema_version:
            return items
        return list(map(operator.add, items, (yield from encode_avro_maps(part.extras or [], part.indexes))))

    def select_records(self, selected: SelectedAlerts, schema_version: int) -> Steps[tuple[str, list[bytes]]]:
        """Return the `alerts_digest`, and the alerts' Avro records in chunks."""
        encodings = self._alert_encodings.get(schema_version)  # None for a version with extra fields.
        if encodings and encodings.is_complete and len(selected.indexes) <= _ALERTS_PER_STEP:
            data = b"".join(encodings.items[selected.indexes].tolist())
            return blake3(data).hexdigest(), [data]
        chunks, digest = [], blake3()
        for part in _split_selection(selected):
            chunks.append(b"".join((yield from self._list_part(part, schema_version))))
            digest.update(chunks[-1])
            yield
        return digest.hexdigest(), chunks

    def select_columns(self, selected: SelectedAlerts) -> Steps[list[bytes] | None]:
        """Return None unless the columns of `selected` are smaller than its records."""
        if selected.extras is not None or not (
            encoder := self.column_encoders.find_encoder(len(selected.indexes))
        ):
            return None
        chunks = [encoder.header]
        for start in range(0, len(selected.indexes), BLOCK_ROW_COUNT):
            yield
            chunks.append(encoder.encode_block(selected.indexes[start : start + BLOCK_ROW_COUNT]))
        return chunks

    def encode_json(self, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        """Return one line: the envelope's fields and `alerts`. A stored batch keeps its `alerts_digest`."""
        digest, _ = yield from self.select_records(selected, self._stored_version)
        alerts = bytearray(b"[")
        for part in _split_selection(selected):
            objects = yield from self._list_items(part, None)
            if part.extras is not None:
                extras = yield from encode_json_objects(part.extras, part.indexes)
                objects = [
                    b'%b,"extras":%b}' % (data[:-1], extra)
                    for data, extra in zip(objects, extras, strict=True)
                ]
            alerts += b"," * (len(alerts) > 1) + b",".join(objects)
            yield
        alerts += b"]"
        fields = msgspec.structs.asdict(self._create_envelope(is_late, selected.has_footprints)) | {
            "alert_count": len(selected.indexes),
            "alerts_digest": digest,
            "detector_problems": _list_warnings(selected) + self._problems,
            "alerts": msgspec.Raw(alerts),
        }
        if selected.matches is not None:
            parts = yield from selected.matches.encode_chunks(MatchReport.encode_json)
            fields["matches"] = msgspec.Raw(b"[%b]" % b",".join(parts))
            yield
        return msgspec.json.encode(fields)


class StreamFormat(Hashable, Protocol):
    """Each result is deterministic and independent of earlier ones, so streams can share it."""

    headers: dict[str, str]
    preamble: bytes
    digest: bytes
    """Identifies the format in every worker."""
    has_suffixes: bool
    """Whether a Checkpoint may have a suffix in place of a cursor."""
    has_fragments: bool
    """Whether a payload may be sent in fragments (gateway.fragments)."""
    is_checkpoint_first: bool
    """Whether a Checkpoint precedes its batch. An SSE `id:` takes effect only when its event is complete."""

    def encode_batch(self, batch: EncodedBatch, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        """Return the bytes of a batch with the selected alerts, without its Checkpoint."""

    def encode_event(self, event: ControlEvent) -> bytes: ...

    def set_late_flag(self, last_slice: bytes) -> bytes | None:
        """Return `last_slice` of a payload with `late` set, or None unless it has `late` as false."""


class AvroFormat:
    is_checkpoint_first = False

    def __init__(self, codec: Codec, schema: StreamSchema) -> None:
        self.codec = codec
        self.schema = schema
        self.headers = {"Content-Type": "application/avro"}
        self.preamble = stream_codec.encode_header(codec, schema)
        self.digest = blake3(repr((codec, schema)).encode()).digest()
        self.has_suffixes = schema.has_columns
        self.has_fragments = schema.has_columns and codec is Codec.ZSTANDARD

    def encode_batch(self, batch: EncodedBatch, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        digest, chunks = yield from batch.select_records(selected, self.schema.alert_version)
        columns = (yield from batch.select_columns(selected)) if self.schema.has_columns else None
        chunks, is_columnar = columns or chunks, columns is not None
        report = selected.matches
        blocks = None if report is None else (yield from report.encode_chunks(MatchReport.encode_avro))
        parts = batch.get_template(self.schema, is_late, selected.has_footprints).encode_parts(
            len(selected.indexes), digest, chunks, _list_warnings(selected), blocks, is_columnar=is_columnar
        )
        if (size := sum(map(len, parts))) > _MAX_UNSLICED_BYTES:
            plane_bytes = min(len(selected.indexes), BLOCK_ROW_COUNT) if is_columnar else None
            return frame_block((yield from self._compress_in_steps(parts, plane_bytes)))
        return encode_block(b"".join(parts), self.codec, is_fast=is_columnar or size <= _MAX_FAST_BYTES)

    def _compress_in_steps(self, chunks: list[bytes], plane_bytes: int | None) -> Steps[bytes]:
        """A byte plane that is a Zstandard block of its own gets its own entropy code, which saves 6%."""
        plane_bytes = plane_bytes if self.codec is Codec.ZSTANDARD else None
        step_bytes = max(plane_bytes, _MAX_FAST_BYTES // 2) if plane_bytes else _DEFLATE_STEP_BYTES
        compressor = (
            zstandard.ZstdCompressor(level=1, write_checksum=True).compressobj(sum(map(len, chunks)))
            if self.codec is Codec.ZSTANDARD
            else zlib.compressobj(1, wbits=-zlib.MAX_WBITS)
        )
        parts = []
        for chunk in chunks:
            for offset in range(0, len(chunk), step_bytes):
                yield
                parts.append(compressor.compress(chunk[offset : offset + step_bytes]))
                if plane_bytes and len(chunk) > step_bytes:
                    parts.append(compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK))
        return b"".join((*parts, compressor.flush()))

    def encode_event(self, event: ControlEvent) -> bytes:
        return stream_codec.encode_event(event, self.codec, self.schema)

    def set_late_flag(self, last_slice: bytes) -> bytes | None:
        """The reader has the deadline in the Checkpoint."""
        return None


class _EventStreamFormat:
    """Server-sent events. Heartbeats and failures are comments, so every event with data is a batch."""

    is_checkpoint_first = True
    has_suffixes = has_fragments = False
    _trailers = b',"late":false}\n\n', b',"late":true}\n\n'

    def __init__(self, is_multiline: bool) -> None:
        """With `is_multiline`, each alert has its own `data:` line. A reader joins them with newlines."""
        self._is_multiline = is_multiline
        self.headers = {"Content-Type": "text/event-stream; charset=utf-8"}
        self.preamble = b""
        self.digest = blake3(repr((type(self), is_multiline)).encode()).digest()

    def encode_batch(self, batch: EncodedBatch, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        data = yield from batch.encode_json(selected, is_late)
        for start in _OBJECT_STARTS if self._is_multiline else ():
            yield
            data = data.replace(start, b"\ndata: " + start)
        if is_late or len(data) < _MIN_TRAILING_FLAG_BYTES:
            return (yield from self._compress(b"data: %b\n\n" % data))
        yield
        # Only at the end of a long event does the gateway know whether it has gone out in time.
        head = yield from self._compress(b"data: %b" % data.replace(_TIMELY_FIELD, b"", 1)[:-1])
        trailer = self._trailers[False]
        while 0 < (len(head) + len(trailer)) % SLICE_BYTES < len(trailer):  # The last slice has all of it.
            head += yield from self._compress(b" ")
        return head + trailer

    def _compress(self, data: bytes) -> Steps[bytes]:
        yield from ()
        return data

    def set_late_flag(self, last_slice: bytes) -> bytes | None:
        timely, late = self._trailers
        return last_slice.removesuffix(timely) + late if last_slice.endswith(timely) else None

    def encode_event(self, event: ControlEvent) -> bytes:
        fields = msgspec.structs.asdict(event)
        fields.pop("monotonic_time", None)
        if fields.get("delivery_delay_s") is None:
            fields.pop("delivery_delay_s", None)
        cursor = fields.pop("cursor", None)
        id_line = f"id: {cursor}\n".encode() if cursor else b""
        if isinstance(event, Checkpoint):
            return b"event: batch\n" + id_line
        name = b"heartbeat" if isinstance(event, Heartbeat) else b"error"
        return b": %b %b\n%b\n" % (name, msgspec.json.encode(fields), id_line)


class _GzipEventStreamFormat(_EventStreamFormat):
    """One unbounded gzip member, made of deflate segments that refer to no earlier segment."""

    def __init__(self, is_multiline: bool) -> None:
        super().__init__(is_multiline)
        self.headers["Content-Encoding"] = "gzip"
        self.preamble = _GZIP_HEADER
        timely, late = (b"".join(_deflate_segment(trailer)) for trailer in self._trailers)
        self._trailers = timely, late

    def _compress(self, data: bytes) -> Steps[bytes]:
        parts = []
        for part in _deflate_segment(data):
            parts.append(part)
            yield
        return b"".join(parts)

    def encode_event(self, event: ControlEvent) -> bytes:
        return b"".join(_deflate_segment(super().encode_event(event)))


def _deflate_segment(data: bytes) -> Iterator[bytes]:
    compressor = zlib.compressobj(1, wbits=-zlib.MAX_WBITS)
    for offset in range(0, len(data), _DEFLATE_STEP_BYTES):
        yield compressor.compress(data[offset : offset + _DEFLATE_STEP_BYTES])
    yield compressor.flush(zlib.Z_SYNC_FLUSH)


@cache
def get_avro_format(codec: Codec, schema: StreamSchema) -> AvroFormat:
    return AvroFormat(codec, schema)


@cache
def get_event_stream_format(is_compressed: bool, is_multiline: bool = False) -> StreamFormat:
    return (_GzipEventStreamFormat if is_compressed else _EventStreamFormat)(is_multiline)


@lru_cache(maxsize=2048)
def encode_checkpoint(stream_format: StreamFormat, checkpoint: Checkpoint) -> bytes:
    return stream_format.encode_event(checkpoint)
