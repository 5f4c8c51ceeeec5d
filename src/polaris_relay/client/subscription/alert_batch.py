"""The batch that subscribers receive, and the forms in which it gives its alerts."""

import functools
import itertools
import time
from typing import TYPE_CHECKING, Any, Self

import msgspec

from polaris_relay.client.subscription.table_columns import create_column
from polaris_relay.gateway_api.sky_selections import WatchlistMatch
from polaris_relay.gateway_api.stream import BatchDelivery, BatchEnvelope
from polaris_relay.gateway_api.stream_codec import check_records
from polaris_relay.model.alert_fields import ALERT_FIELDS, DTYPES, SCHEMA_VERSION
from polaris_relay.model.alerts import Alert, ExtendedAlert, decode_alerts, split_records
from polaris_relay.model.extra_fields import PREFIX, convert_to_json
from polaris_relay.model.times import decode_time

if TYPE_CHECKING:
    from astropy.table import Table

    from polaris_relay.model.alert_values import AlertValues

ENVELOPE_METADATA_KEY = "polaris.envelope"


class AlertBatch(BatchEnvelope, frozen=True, dict=True, kw_only=True):
    """The envelope and the verified alerts of one image. Alerts are decoded on first use."""

    data: bytes
    """The alerts as they were sent: their Avro records, or if `is_columnar` their columns."""
    cursor: str
    """Resumes the stream after this batch, at any gateway. Empty for a batch fetched by image ID."""
    pending_count: int
    """Batches that the gateway has yet to send on this stream."""
    received_time: float
    """Unix time, on the subscriber's clock."""
    schema_version: int = SCHEMA_VERSION
    """The version of `records`. It depends on the gateway's release, and on extra fields."""
    is_columnar: bool = False
    withdrawn_by: str | None = None
    """The image that has withdrawn a batch of `fetch_batch`. A stream delivers that image's batch instead."""
    may_be_withdrawn: bool = False
    """Whether `fetch_batch` has reached only gateways that may lack a withdrawal of this batch."""

    @classmethod
    def from_delivery(cls, delivery: BatchDelivery) -> Self:
        return cls(
            **msgspec.structs.asdict(delivery.envelope),
            data=delivery.data,
            cursor=delivery.cursor,
            pending_count=delivery.pending_count,
            received_time=time.time(),
            schema_version=delivery.schema_version,
            is_columnar=delivery.is_columnar,
        )

    def __repr__(self) -> str:
        return f"AlertBatch(image_id={self.image_id!r}, alert_count={self.alert_count}, late={self.late})"

    @property
    def lag_s(self) -> float:
        """Seconds from readout until this batch was received."""
        return self.received_time - decode_time(self.readout_time)

    @property
    def provenance(self) -> dict[str, str]:
        """Those of `reference_id`, `pipeline_id`, `field` and `instrument` that are set, by name."""
        values = {
            name: getattr(self, name) for name in ("reference_id", "pipeline_id", "field", "instrument")
        }
        return {name: value for name, value in values.items() if value is not None}

    @functools.cached_property
    def _values(self) -> "AlertValues":
        from polaris_relay.gateway_api.column_codec import decode_columns  # It imports numpy.

        return decode_columns(self.data, self.image_id, self.alert_count)

    @functools.cached_property
    def records(self) -> bytes:
        """The concatenated Avro records of the alerts, whose hash is `alerts_digest`."""
        return b"".join(self._encode_records()) if self.is_columnar else self.data

    def _encode_records(self) -> list[bytes]:
        from polaris_relay.model.alert_values import encode_records

        records = encode_records(self._values, self.schema_version)
        check_records(b"".join(records), self)
        return records

    @functools.cached_property
    def alerts(self) -> list[Alert]:
        if not self.is_columnar:
            return decode_alerts(self.data, self.alert_count, self.schema_version)
        from polaris_relay.model.alert_values import create_alerts

        return create_alerts(self._values)

    @functools.cached_property
    def matches_by_alert(self) -> dict[str, list[WatchlistMatch]]:
        """By alert ID, its matches with the watch list, nearest first. Empty without a watch list."""
        groups = itertools.groupby(self.matches or (), lambda match: match.alert_id)
        return {alert_id: list(matches) for alert_id, matches in groups}

    def list_extra_columns(self) -> dict[str, list[Any]]:
        """Return the value of each delivered extra field for each alert, by the name `extras.NAME`."""
        rows = [alert.extras for alert in self.alerts if isinstance(alert, ExtendedAlert)]
        return {PREFIX + name: [row[name] for row in rows] for name in (rows[0] if rows else ())}

    def split_records(self) -> list[tuple[str, bytes]]:
        """Return the alert ID and the ALERT_SCHEMA record of each alert, with `extras` if requested."""
        if self.is_columnar:
            return list(zip(self._values["alertId"].texts, self._encode_records(), strict=True))
        return split_records(self.data, self.alert_count, self.schema_version)

    def get_envelope(self) -> dict[str, object]:
        envelope = {name: getattr(self, name) for name in BatchEnvelope.__struct_fields__}
        withdrawal = {"withdrawn_by": self.withdrawn_by, "may_be_withdrawn": self.may_be_withdrawn}
        return envelope | {name: value for name, value in withdrawal.items() if value}

    def to_avro_metadata(self) -> dict[str, str]:
        """Return the metadata of an Avro file with this batch: its envelope as JSON."""
        return {ENVELOPE_METADATA_KEY: msgspec.json.encode(self.get_envelope()).decode()}

    def to_dict(self) -> dict[str, object]:
        """Return the envelope fields, `cursor` and `alerts` as JSON-compatible values."""
        fields: dict[str, Any] = msgspec.to_builtins(
            self.get_envelope() | {"cursor": self.cursor, "alerts": self.alerts}
        )
        for alert in fields["alerts"]:
            if "extras" in alert:
                alert["extras"] = convert_to_json(alert["extras"])
        return fields

    def to_table(self) -> "Table":
        """Return one row per alert, with the Avro field names as columns. Null values are masked.

        With a watch list, `matchName` and `matchSeparation` describe the nearest match.
        """
        import numpy as np
        from astropy.table import Column, MaskedColumn, Table

        table = Table(meta={"image_id": self.image_id, "readout_time": self.readout_time, "late": self.late})
        table.meta |= self.provenance
        for field in ALERT_FIELDS:
            values = list(map(field.get_table_value, self.alerts))
            table[field.name] = create_column(
                values, DTYPES[field.type], is_masked=field.is_nullable, unit=field.unit
            )
        for name, values in self.list_extra_columns().items():
            fill_value = type(next((value for value in values if value is not None), 0.0))()
            filled = [fill_value if value is None else value for value in values]
            table[name] = MaskedColumn(filled, mask=[value is None for value in values])
        if self.matches is not None:
            nearest = [self.matches_by_alert[alert.alert_id][0] for alert in self.alerts]
            table["matchName"] = np.array([match.name for match in nearest], str)
            table["matchSeparation"] = Column([match.separation_arcsec for match in nearest], unit="arcsec")
        return table
