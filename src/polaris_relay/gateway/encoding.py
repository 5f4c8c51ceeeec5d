"""Encodes a batch once for each format, and assembles the bytes of each stream from that."""

import zlib
from collections.abc import Hashable
from functools import cached_property, lru_cache
from typing import Protocol

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from polaris_relay.gateway.columns import AlertColumns
from polaris_relay.gateway.filters import AlertFilter
from polaris_relay.gateway.state import ServedBatch
from polaris_relay.model import stream_codec
from polaris_relay.model.alerts import encode_alerts, list_alerts
from polaris_relay.model.avro import Codec
from polaris_relay.model.batch import Batch, DetectorStatus
from polaris_relay.model.records import decode_record
from polaris_relay.model.stream import BatchEnvelope, Checkpoint, DetectorProblem, Heartbeat, StreamFailure
from polaris_relay.model.times import format_time

ControlEvent = Checkpoint | Heartbeat | StreamFailure
_ALERT_MEMORY_BYTES = 600
"""The memory of one alert's columns, Avro record and JSON object."""
_GZIP_HEADER = b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
"""RFC 1952, section 2.3: deflate, with no optional field."""


class EncodedBatch:
    """A batch with the encoding of each alert, from which a filter's output is a concatenation."""

    def __init__(self, served: ServedBatch) -> None:
        self.served = served
        self.batch = decode_record(served.data, Batch)
        self.size_bytes = _ALERT_MEMORY_BYTES * (self.batch.alert_count + len(self.batch.results) + 10)

    @cached_property
    def columns(self) -> AlertColumns:
        return AlertColumns(self.batch)

    @cached_property
    def avro_records(self) -> NDArray[np.object_]:
        return np.array(encode_alerts(self.batch), object)

    @cached_property
    def _json_objects(self) -> NDArray[np.object_]:
        return np.array(list(map(msgspec.json.encode, list_alerts(self.batch))), object)

    @cached_property
    def _envelope_template(self) -> BatchEnvelope:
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
            detector_problems=[
                DetectorProblem(result.detector, result.status, result.reason)
                for result in self.batch.results
                if result.status is not DetectorStatus.OK
            ],
            empty_reason=self.batch.empty_reason,
        )

    def select_records(self, indexes: NDArray[np.intp], is_late: bool) -> tuple[BatchEnvelope, bytes]:
        """Return the envelope and the concatenated Avro records of the alerts at `indexes`."""
        records = b"".join(self.avro_records[indexes].tolist())
        digest = blake3(records).hexdigest()
        envelope = msgspec.structs.replace(
            self._envelope_template, late=is_late, alert_count=len(indexes), alerts_digest=digest
        )
        return envelope, records

    def encode_json(self, alert_filter: AlertFilter, is_late: bool) -> bytes:
        """Return one line: the envelope's fields and `alerts`."""
        indexes = alert_filter.select_indexes(self.columns)
        envelope, _ = self.select_records(indexes, is_late)
        alerts = msgspec.Raw(b"[%b]" % b",".join(self._json_objects[indexes].tolist()))
        return msgspec.json.encode(msgspec.structs.asdict(envelope) | {"alerts": alerts})


class StreamFormat(Hashable, Protocol):
    """Each result is deterministic and independent of earlier ones, so streams can share it."""

    headers: dict[str, str]
    preamble: bytes
    is_checkpoint_first: bool
    """Whether a Checkpoint precedes its batch. An SSE `id:` takes effect only when its event is complete."""

    def encode_batch(self, batch: EncodedBatch, alert_filter: AlertFilter, is_late: bool) -> bytes:
        """Return the bytes of a batch, without its Checkpoint."""

    def encode_event(self, event: ControlEvent) -> bytes: ...


class _AvroFormat:
    is_checkpoint_first = False

    def __init__(self, codec: Codec) -> None:
        self._codec = codec
        self.headers = {"Content-Type": "application/avro"}
        self.preamble = stream_codec.encode_header(codec)

    def encode_batch(self, batch: EncodedBatch, alert_filter: AlertFilter, is_late: bool) -> bytes:
        envelope, records = batch.select_records(alert_filter.select_indexes(batch.columns), is_late)
        return stream_codec.encode_batch(envelope, records, self._codec)

    def encode_event(self, event: ControlEvent) -> bytes:
        return stream_codec.encode_event(event, self._codec)


class _EventStreamFormat:
    """Server-sent events. Heartbeats and failures are comments, so every `data:` line is a batch."""

    is_checkpoint_first = True

    def __init__(self) -> None:
        self.headers = {"Content-Type": "text/event-stream; charset=utf-8"}
        self.preamble = b""

    def encode_batch(self, batch: EncodedBatch, alert_filter: AlertFilter, is_late: bool) -> bytes:
        return b"data: %b\n\n" % batch.encode_json(alert_filter, is_late)

    def encode_event(self, event: ControlEvent) -> bytes:
        fields = msgspec.structs.asdict(event)
        cursor = fields.pop("cursor", None)
        id_line = f"id: {cursor}\n".encode() if cursor else b""
        if isinstance(event, Checkpoint):
            return b"event: batch\n" + id_line
        name = b"heartbeat" if isinstance(event, Heartbeat) else b"error"
        return b": %b %b\n%b\n" % (name, msgspec.json.encode(fields), id_line)


class _GzipEventStreamFormat(_EventStreamFormat):
    """One unbounded gzip member, made of deflate segments that refer to no earlier segment."""

    def __init__(self) -> None:
        super().__init__()
        self.headers["Content-Encoding"] = "gzip"
        self.preamble = _GZIP_HEADER

    def encode_batch(self, batch: EncodedBatch, alert_filter: AlertFilter, is_late: bool) -> bytes:
        return _deflate_segment(super().encode_batch(batch, alert_filter, is_late))

    def encode_event(self, event: ControlEvent) -> bytes:
        return _deflate_segment(super().encode_event(event))


def _deflate_segment(data: bytes) -> bytes:
    compressor = zlib.compressobj(1, wbits=-zlib.MAX_WBITS)
    return compressor.compress(data) + compressor.flush(zlib.Z_SYNC_FLUSH)


AVRO_FORMATS: dict[str, StreamFormat] = {codec: _AvroFormat(codec) for codec in Codec}
EVENT_STREAM_FORMAT: StreamFormat = _EventStreamFormat()
GZIP_EVENT_STREAM_FORMAT: StreamFormat = _GzipEventStreamFormat()


@lru_cache(maxsize=256)
def encode_checkpoint(stream_format: StreamFormat, cursor: str, pending_count: int) -> bytes:
    return stream_format.encode_event(Checkpoint(cursor, pending_count))
