"""Encodes a batch once for each format, and assembles the bytes of each stream from that."""

import operator
import zlib
from collections.abc import Hashable, Iterator
from functools import cache, cached_property, lru_cache
from typing import Protocol

import msgspec
import numpy as np
import zstandard
from blake3 import blake3
from numpy.typing import NDArray

from polaris_relay.gateway.columns import AlertColumns
from polaris_relay.gateway.extras import encode_avro_maps, encode_json_objects
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.selector import SelectedAlerts
from polaris_relay.gateway.state import ServedBatch
from polaris_relay.gateway_api import stream_codec
from polaris_relay.gateway_api.stream import (
    BatchEnvelope,
    Checkpoint,
    DetectorProblem,
    Heartbeat,
    StreamFailure,
)
from polaris_relay.gateway_api.stream_codec import StreamSchema
from polaris_relay.model.alert_fields import EXTRAS_SCHEMA_VERSION, LEGACY_SCHEMA_VERSION, SCHEMA_VERSION
from polaris_relay.model.alert_values import create_alerts, encode_records
from polaris_relay.model.avro import Codec, encode_block, frame_block
from polaris_relay.model.batch import Batch, DetectorStatus, TimeSource
from polaris_relay.model.records import decode_record
from polaris_relay.model.times import format_time

ControlEvent = Checkpoint | Heartbeat | StreamFailure
_DEFLATE_STEP_BYTES = 128 * 1024
_MAX_UNSLICED_BYTES = 256 * 1024
"""A longer record with matches or extra fields, which can multiply its size, is compressed in steps."""
_ALL_DETECTORS = "*"
_ALERT_MEMORY_BYTES = 1000
"""The memory of one alert's columns, Avro record and JSON object."""
_OBJECT_STARTS = (b'{"alertId":', b'{"detector":', b'{"alert_id":')
"""The start of an alert, a DetectorProblem and a match. JSON escapes quotes, so no string contains one."""
_GZIP_HEADER = b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
"""RFC 1952, section 2.3: deflate, with no optional field."""


class EncodedBatch:
    """A batch with the encoding of each alert, from which a filter's output is a concatenation."""

    def __init__(self, served: ServedBatch) -> None:
        self.served = served
        self.batch = decode_record(served.data, Batch)
        self.size_bytes = _ALERT_MEMORY_BYTES * (self.batch.alert_count + len(self.batch.results) + 10)
        self.size_bytes += 2 * sum(len(part.data) for result in self.batch.results for part in result.columns)
        self._avro_records: dict[int, NDArray[np.object_]] = {}

    @cached_property
    def columns(self) -> AlertColumns:
        return AlertColumns(self.batch)

    def get_avro_records(self, schema_version: int) -> NDArray[np.object_]:
        if schema_version not in self._avro_records:
            records = encode_records(self.columns.values, schema_version)
            self._avro_records[schema_version] = np.array(records, object)
        return self._avro_records[schema_version]

    @cached_property
    def _json_objects(self) -> NDArray[np.object_]:
        return np.array(list(map(msgspec.json.encode, create_alerts(self.columns.values))), object)

    @cached_property
    def _is_legacy(self) -> bool:
        """Whether the batch holds nothing that release 0.3.0 could not have committed."""
        return not any(
            result.time_source or result.columns or result.extension_names for result in self.batch.results
        )

    @cached_property
    def _problems(self) -> list[DetectorProblem]:
        return [
            DetectorProblem(result.detector, problem.status, problem.reason, problem.extension)
            for result in self.batch.results
            for problem in result.list_problems()
        ]

    @cached_property
    def problem_block(self) -> bytes:
        return stream_codec.encode_problems(self._problems)

    @cached_property
    def _envelope_template(self) -> BatchEnvelope:
        time_sources = {result.time_source for result in self.batch.results}
        return BatchEnvelope(
            image_id=self.batch.image_id,
            batch_digest=self.served.digest,
            readout_time=format_time(self.served.readout_time),
            publication_time=format_time(self.served.publication_time),
            late=False,
            processing_site=self.served.processing_site,
            alert_count=0,
            total_alert_count=self.batch.alert_count,
            alerts_digest="",
            detector_problems=[],
            empty_reason=self.batch.empty_reason,
            parent_image_id=self.batch.parent_image_id,
            time_source=next((source for source in reversed(TimeSource) if source in time_sources), None),
            reference_id=self.served.reference_id,
            pipeline_id=self.served.pipeline_id,
            field=self.served.field,
        )

    def list_records(self, selected: SelectedAlerts, schema_version: int) -> Steps[list[bytes]]:
        """Return the Avro record of each selected alert."""
        records: list[bytes] = self.get_avro_records(min(schema_version, SCHEMA_VERSION))[
            selected.indexes
        ].tolist()
        if schema_version < EXTRAS_SCHEMA_VERSION:
            return records
        maps = yield from encode_avro_maps(selected.extras or [], selected.indexes)
        yield
        return list(map(operator.add, records, maps))

    def select_records(
        self, selected: SelectedAlerts, is_late: bool, schema_version: int
    ) -> Steps[tuple[BatchEnvelope, bytes]]:
        """Return the envelope without the batch's own problems, and the selected alerts' Avro records."""
        records = b"".join((yield from self.list_records(selected, schema_version)))
        digest = blake3(records).hexdigest()
        warnings = [DetectorProblem(_ALL_DETECTORS, DetectorStatus.OK, text) for text in selected.warnings]
        envelope = msgspec.structs.replace(
            self._envelope_template,
            late=is_late,
            alert_count=len(selected.indexes),
            alerts_digest=digest,
            detector_problems=warnings,
        )
        return envelope, records

    def encode_json(self, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        """Return one line: the envelope's fields and `alerts`. A legacy batch keeps its `alerts_digest`."""
        envelope, _ = yield from self.select_records(
            selected, is_late, LEGACY_SCHEMA_VERSION if self._is_legacy else SCHEMA_VERSION
        )
        yield
        objects = self._json_objects[selected.indexes].tolist()
        if selected.extras is not None:
            extras = yield from encode_json_objects(selected.extras, selected.indexes)
            yield
            objects = [
                b'%b,"extras":%b}' % (data[:-1], extra) for data, extra in zip(objects, extras, strict=True)
            ]
            yield
        alerts = msgspec.Raw(b"[%b]" % b",".join(objects))
        yield
        fields = msgspec.structs.asdict(envelope) | {
            "detector_problems": envelope.detector_problems + self._problems,
            "alerts": alerts,
        }
        if selected.matches is not None:
            parts = yield from selected.matches.encode_chunks(lambda chunk: msgspec.json.encode(chunk)[1:-1])
            fields["matches"] = msgspec.Raw(b"[%b]" % b",".join(parts))
            yield
        return msgspec.json.encode(fields)


class StreamFormat(Hashable, Protocol):
    """Each result is deterministic and independent of earlier ones, so streams can share it."""

    headers: dict[str, str]
    preamble: bytes
    is_checkpoint_first: bool
    """Whether a Checkpoint precedes its batch. An SSE `id:` takes effect only when its event is complete."""

    def encode_batch(self, batch: EncodedBatch, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        """Return the bytes of a batch with the selected alerts, without its Checkpoint."""

    def encode_event(self, event: ControlEvent) -> bytes: ...


class AvroFormat:
    is_checkpoint_first = False

    def __init__(self, codec: Codec, schema: StreamSchema) -> None:
        self.codec = codec
        self.schema = schema
        self.headers = {"Content-Type": "application/avro"}
        self.preamble = stream_codec.encode_header(codec, schema)

    def encode_batch(self, batch: EncodedBatch, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        envelope, records = yield from batch.select_records(selected, is_late, self.schema.alert_version)
        yield
        report = selected.matches
        blocks = None if report is None else (yield from report.encode_chunks(stream_codec.encode_matches))
        record = stream_codec.encode_batch_record(envelope, records, self.schema, batch.problem_block, blocks)
        if (blocks is None and selected.extras is None) or len(record) <= _MAX_UNSLICED_BYTES:
            return encode_block(record, self.codec)
        return frame_block((yield from self._compress_in_steps(record)))

    def _compress_in_steps(self, record: bytes) -> Steps[bytes]:
        compressor = (
            zstandard.ZstdCompressor(level=1, write_checksum=True).compressobj(len(record))
            if self.codec is Codec.ZSTANDARD
            else zlib.compressobj(1, wbits=-zlib.MAX_WBITS)
        )
        parts = []
        for offset in range(0, len(record), _DEFLATE_STEP_BYTES):
            yield
            parts.append(compressor.compress(record[offset : offset + _DEFLATE_STEP_BYTES]))
        return b"".join((*parts, compressor.flush()))

    def encode_event(self, event: ControlEvent) -> bytes:
        return stream_codec.encode_event(event, self.codec, self.schema)


class _EventStreamFormat:
    """Server-sent events. Heartbeats and failures are comments, so every event with data is a batch."""

    is_checkpoint_first = True

    def __init__(self, is_multiline: bool) -> None:
        """With `is_multiline`, each alert has its own `data:` line. A reader joins them with newlines."""
        self._is_multiline = is_multiline
        self.headers = {"Content-Type": "text/event-stream; charset=utf-8"}
        self.preamble = b""

    def encode_batch(self, batch: EncodedBatch, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        data = yield from batch.encode_json(selected, is_late)
        for start in _OBJECT_STARTS if self._is_multiline else ():
            yield
            data = data.replace(start, b"\ndata: " + start)
        return b"data: %b\n\n" % data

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

    def encode_batch(self, batch: EncodedBatch, selected: SelectedAlerts, is_late: bool) -> Steps[bytes]:
        data = yield from super().encode_batch(batch, selected, is_late)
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


@lru_cache(maxsize=256)
def encode_checkpoint(stream_format: StreamFormat, checkpoint: Checkpoint) -> bytes:
    return stream_format.encode_event(checkpoint)
