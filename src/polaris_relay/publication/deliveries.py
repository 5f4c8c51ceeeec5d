"""Records when a gateway can first serve each batch, and passes the earliest record to every ledger.

A record is stored with its batch, and travels with each BatchTransfer. A node also lists each improved record
in its advertisements to every ledger, until that ledger echoes it. Records merge by minimum, so their order
and repetition do not matter, and a lost one can only make a batch look later than it was.
"""

import itertools
from collections import OrderedDict, defaultdict
from collections.abc import Callable

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.deliveries import UNDELIVERED, Delivery, select_first_delivery
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.publication_messages import BatchAdvertisement, DeliveryRecords
from polaris_relay.storage.batch_store import BatchStore

_MAX_PENDING_RECORDS = 20_000
"""For each ledger, and for batches that have not arrived. A ledger that lags further gets transfers."""
_MAX_ADVERTISED_RECORDS = 1024
_RESTART_RECORD_COUNT = 1024
"""A node that starts repeats the records of this many batches, because it has forgotten the echoes."""

_Records = OrderedDict[SequenceNumber, Delivery]


def _add_record(records: _Records, sequence: SequenceNumber, delivery: Delivery) -> None:
    records[sequence] = delivery
    if len(records) > _MAX_PENDING_RECORDS:
        records.popitem(last=False)


class DeliveryLog:
    def __init__(
        self, config: ClusterConfig, batches: BatchStore, ledgers: list[str], is_gateway: bool
    ) -> None:
        """`ledgers` are all but this node."""
        self._config = config
        self._batches = batches
        self._is_gateway = is_gateway
        self._unconfirmed = {name: _Records() for name in ledgers}
        self._without_batch = _Records()
        self._echoes: defaultdict[str, DeliveryRecords] = defaultdict(list)
        self._unserved: list[SequenceNumber] = []
        self._old_gateways: set[str] = set()
        """Those of release 0.6.0, which serve batches without a record."""
        for header in batches.list_headers(None, None, _RESTART_RECORD_COUNT):
            if header.summary.delivery == UNDELIVERED:
                self._unserved += [header.sequence] * is_gateway
            elif header.summary.delivery is not None:
                self._queue_record(header.sequence, header.summary.delivery, None)

    def add_batch(self, sequence: SequenceNumber, delivery: Delivery | None) -> Delivery | None:
        """Return the record to store with a new batch that has arrived with `delivery`."""
        self._unserved += [sequence] * self._is_gateway
        if self._old_gateways and delivery == UNDELIVERED:
            delivery = None
        header = self._batches.get_listed_header(sequence)  # Of a quarantined batch.
        stored = header.summary.delivery if header else None
        return select_first_delivery([delivery, stored, self._without_batch.pop(sequence, None)])

    def record_served_batches(
        self,
        get_readout_monotonic: Callable[[SequenceNumber], float | None],
        camera_clock: CameraClock,
        wall_time: float,
        now: float,
    ) -> None:
        """A gateway calls this while it accepts subscribers."""
        sequences, self._unserved = self._unserved, []
        for header in filter(None, map(self._batches.get_listed_header, sequences)):
            summary, readout = header.summary, get_readout_monotonic(header.sequence)
            instrument = summary.exposure.instrument if summary.exposure else None
            deadline_s = self._config.get_deadline_s(instrument)
            if readout is not None and now - readout < deadline_s:
                delivery = Delivery(max(now - readout, 0.0), is_on_time=True, deadline_s=deadline_s)
                self._merge_record(header.sequence, delivery, None)
            elif summary.delivery is not None:  # Otherwise an earlier release may have delivered it.
                # The monotonic age of a late batch is a lower bound.
                camera_time = camera_clock.estimate_time(instrument, wall_time, now)
                latency_s = max(camera_time, summary.commit_time or 0.0) - header.readout_time
                age_s = 0.0 if readout is None else now - readout
                self._merge_record(
                    header.sequence, Delivery(max(latency_s, age_s), deadline_s=deadline_s), None
                )

    def handle_advertisement(self, source: str, advertisement: BatchAdvertisement) -> None:
        self._old_gateways.discard(source)
        if advertisement.echoed_deliveries is None and source not in self._unconfirmed:
            self._old_gateways.add(source)
        for sequence, delivery in advertisement.deliveries:
            self._merge_record(sequence, delivery, source)
        if advertisement.deliveries:
            self._echoes[source] = advertisement.deliveries
        if unconfirmed := self._unconfirmed.get(source):
            for sequence, delivery in advertisement.echoed_deliveries or ():
                sent = unconfirmed.get(sequence)
                # A ledger of release 0.7.0 echoes no `deadline_s`.
                if sent and (sent.latency_s, sent.is_on_time) == (delivery.latency_s, delivery.is_on_time):
                    del unconfirmed[sequence]

    def list_unconfirmed_records(self, peer_name: str) -> DeliveryRecords:
        return list(itertools.islice(self._unconfirmed.get(peer_name, {}).items(), _MAX_ADVERTISED_RECORDS))

    def take_echoes(self, peer_name: str) -> DeliveryRecords:
        return self._echoes.pop(peer_name, [])

    def _merge_record(self, sequence: SequenceNumber, delivery: Delivery, source: str | None) -> None:
        header = self._batches.get_listed_header(sequence)
        known = header.summary.delivery if header else self._without_batch.get(sequence)
        if known == delivery or select_first_delivery([known, delivery]) == known:
            return
        if header is None:
            _add_record(self._without_batch, sequence, delivery)
        else:
            self._batches.put_delivery(sequence, delivery)
        self._queue_record(sequence, delivery, source)

    def _queue_record(self, sequence: SequenceNumber, delivery: Delivery, source: str | None) -> None:
        for name, unconfirmed in self._unconfirmed.items():
            if name != source:
                _add_record(unconfirmed, sequence, delivery)
