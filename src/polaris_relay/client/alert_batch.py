"""The batch that subscribers receive, and the forms in which it gives its alerts."""

import functools
import io
import time
from typing import TYPE_CHECKING, Self

import fastavro
import msgspec
import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.alerts import ALERT_SCHEMA, Alert, decode_alerts
from polaris_relay.model.stream import BatchDelivery, BatchEnvelope
from polaris_relay.model.times import parse_time

if TYPE_CHECKING:
    from astropy.table import Table

_PARSED_ALERT_SCHEMA = fastavro.parse_schema(ALERT_SCHEMA)
_DTYPES_BY_AVRO_TYPE = {"string": np.str_, "float": np.float32, "double": np.float64, "boolean": np.bool_}
_UNITS_BY_COLUMN = {"x": "pix", "y": "pix", "ra": "deg", "dec": "deg", "midpointMjdTai": "d"}


class AlertBatch(BatchEnvelope, frozen=True, dict=True):
    """The envelope and the verified alerts of one image. Alerts are decoded on first use."""

    records: bytes
    """The concatenated Avro records of the alerts."""
    cursor: str
    """Resumes the stream after this batch, at any gateway. Empty for a batch fetched by image ID."""
    pending_count: int
    """Batches that the gateway has yet to send on this stream."""
    received_time: float
    """Unix time, on the subscriber's clock."""

    @classmethod
    def from_delivery(cls, delivery: BatchDelivery) -> Self:
        return cls(
            **msgspec.structs.asdict(delivery.envelope),
            records=delivery.records,
            cursor=delivery.cursor,
            pending_count=delivery.pending_count,
            received_time=time.time(),
        )

    def __repr__(self) -> str:
        return f"AlertBatch(image_id={self.image_id!r}, alert_count={self.alert_count}, late={self.late})"

    @property
    def lag_s(self) -> float:
        """Seconds from readout until this batch was received."""
        return self.received_time - parse_time(self.readout_time, "readout_time")

    @functools.cached_property
    def alerts(self) -> list[Alert]:
        return decode_alerts(self.records, self.alert_count)

    def split_records(self) -> list[tuple[str, bytes]]:
        """Return the alert ID and the Avro record of each alert."""
        source = io.BytesIO(self.records)
        records = []
        for _ in range(self.alert_count):
            offset = source.tell()
            fields = fastavro.schemaless_reader(source, _PARSED_ALERT_SCHEMA, None)
            assert isinstance(fields, dict)
            records.append((fields["alertId"], self.records[offset : source.tell()]))
        return records

    def to_dict(self) -> dict[str, object]:
        """Return the envelope fields, `cursor` and `alerts` as JSON-compatible values."""
        envelope = {name: getattr(self, name) for name in BatchEnvelope.__struct_fields__}
        fields: dict[str, object] = msgspec.to_builtins(
            envelope | {"cursor": self.cursor, "alerts": self.alerts}
        )
        return fields

    def to_table(self) -> "Table":
        """Return one row per alert, with the Avro field names as columns. Null values are masked."""
        from astropy.table import Column, MaskedColumn, Table

        table = Table(meta={"image_id": self.image_id, "readout_time": self.readout_time, "late": self.late})
        for attribute, field in zip(Alert.__struct_fields__, ALERT_SCHEMA["fields"], strict=True):
            name, avro_type = field["name"], field["type"]
            values = [getattr(alert, attribute) for alert in self.alerts]
            if isinstance(avro_type, list):
                dtype = _DTYPES_BY_AVRO_TYPE[avro_type[1]]
                data: NDArray[np.generic] = np.array(
                    [dtype() if value is None else value for value in values], dtype
                )
                table[name] = MaskedColumn(data, mask=[value is None for value in values])
            else:
                table[name] = Column(np.array(values, _DTYPES_BY_AVRO_TYPE[avro_type]))
            table[name].unit = _UNITS_BY_COLUMN.get(name)
        return table
