"""The digests that the deliveries of a committed batch must have."""

import numpy as np
from blake3 import blake3

from polaris_relay.gateway_api.column_codec import BLOCK_ROW_COUNT, ColumnEncoders
from polaris_relay.model.alert_values import collect_values, concatenate_detections, encode_alerts
from polaris_relay.model.batch import DETECTION_FIELDS, Batch
from polaris_relay.model.records import decode_record
from polaris_relay.testbed.subscriber_load.mix import LoadFilter


class BatchOracle:
    def __init__(self, data: bytes) -> None:
        """`data` is the batch's record."""
        self.batch, self._batch_digest = decode_record(data, Batch), blake3(data).hexdigest()
        detections = concatenate_detections(self.batch)
        self._columns = {name: detections[name].astype(np.float64) for name, _ in DETECTION_FIELDS}
        self._records = np.array(encode_alerts(self.batch), object)
        self._encoders = ColumnEncoders(collect_values(self.batch))

    def compute_digests(self, load_filter: LoadFilter) -> tuple[str, str, str | None]:
        """Return `batch_digest`, `alerts_digest` and `columns_digest` of the filter's ReceivedBatch."""
        indexes = np.flatnonzero(load_filter.select_detections(self._columns))
        columns_digest = None
        if encoder := self._encoders.find_encoder(len(indexes)):
            parts = np.split(indexes, range(0, len(indexes), BLOCK_ROW_COUNT))
            blocks = map(encoder.encode_block, parts)
            columns_digest = blake3(b"".join((encoder.header, *blocks))).hexdigest()
        return self._batch_digest, blake3(b"".join(self._records[indexes])).hexdigest(), columns_digest
