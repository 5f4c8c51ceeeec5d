"""Decides when a subscriber stops waiting for a batch that its standby gateway has announced. No I/O.

The active stream has a credit of time. Waiting uses it up, and bytes of a batch restore it. A dead, paused,
cut-off and slow gateway all exhaust it.

Invariants, which keep a slow link or a costly filter from sending a subscriber back and forth:
- A subscriber moves at most once for one image. Until that image arrives, it waits 2 s for later ones.
- The required rate is a fraction of the rate at which this subscriber received its last batch.
- The time that a batch took at the standby gateway is added to the wait for later batches, unless the old
  gateway turns out to be down. If every gateway is slow, the moves therefore stop after the first.
"""

import math
import sys
import time
from collections import deque
from collections.abc import Iterable, Sequence

from polaris_relay.gateway_api.stream import SILENCE_TIMEOUT_S, BatchDelivery, BatchEnvelope
from polaris_relay.gateway_api.stream_codec import StreamEvent
from polaris_relay.model.alerts import Packet
from polaris_relay.model.times import decode_time

_IDLE_CREDIT_S = 0.03
"""For a stream that has not begun the batch. The gateway has already delayed the announcement."""
_TRANSFER_CREDIT_S = 0.25
"""Outlasts one round trip or one TCP retransmission."""
_PACKET_CREDIT_S = 2.0
"""Relays compute the cutouts on demand."""
_PENALTY_DECAY = 0.8
_DECAY_INTERVAL_S = 5.0
"""The factor applies for each batch that arrives before its announcement, at most once in this time."""
_MAX_CREDIT_S = 10.0
_REQUIRED_RATE_FRACTION = 1 / 8
_MAX_REQUIRED_BYTES_PER_S = 1e6
_MIN_MEASURED_BYTES = 16_384
_MIN_MEASURED_S = 0.02
_MAX_LAG_GROWTH_S = 1.0
"""Exceeds the variation from grouping, and from the distance of the two publishing sites."""
_REMEMBERED_IMAGE_COUNT = 2048
"""Exceeds the batches that are within a deadline of 60 s at 22 a second."""


class HedgePolicy:
    def __init__(self, has_packets: bool) -> None:
        self.awaited_ids: set[str] = set()
        """The images that the standby has announced and the active stream has not delivered."""
        self.credit_s = 0.0
        self.penalty_s = 0.0
        """The least credit, after moves that may have been needless."""
        self.is_paced = False
        """Whether a batch is queued at a gateway that paces its egress. Only silence then shows a fault."""
        self.is_lagging = False
        """Whether the stream's lag has grown by _MAX_LAG_GROWTH_S since `reset_lag`."""
        self._lag_s = self._min_lag_s = math.inf
        """From publication to receipt. They include the difference of the two clocks."""
        self._has_lag_baseline = False
        self._has_reported_lag = False
        """Until a move or the last awaited batch, a delivery restores no credit, because it is behind."""
        self._has_packets = has_packets
        self._known_ids: deque[str] = deque(maxlen=_REMEMBERED_IMAGE_COUNT)
        self._required_bytes_per_s = _MAX_REQUIRED_BYTES_PER_S
        self._moved_ids: set[str] = set()
        """The images that the last move was for, until one of them arrives."""
        self._move_time = self._decay_time = -math.inf
        self._transfer_bytes, self._transfer_s = 0, 0.0

    @property
    def is_transferring(self) -> bool:
        return self._transfer_bytes > 0

    @property
    def is_waiting_long(self) -> bool:
        """Whether an announced batch has so much time that silence would reveal a dead gateway sooner."""
        return (
            bool(self.awaited_ids) and self._get_full_credit_s(is_transferring=True) > SILENCE_TIMEOUT_S / 2
        )

    def add_announced_ids(self, image_ids: Iterable[str]) -> None:
        if not self.awaited_ids:
            self.credit_s = self._get_full_credit_s(is_transferring=self.is_transferring)
        self.awaited_ids.update(image_id for image_id in image_ids if image_id not in self._known_ids)

    def record_read(
        self,
        size: int,
        wait_s: float,
        events: Sequence[StreamEvent],
        is_inside_event: bool,
        is_paced: bool = False,
    ) -> None:
        """Account for `size` bytes, which arrived after `wait_s` and completed `events`."""
        deliveries = [event for event in events if type(event) is BatchDelivery]
        envelopes = [delivery.envelope for delivery in deliveries]
        has_content = envelopes or any(isinstance(event, Packet) for event in events)
        has_pacing_changed, self.is_paced = is_paced != self.is_paced, is_paced
        full_credit_s = self._get_full_credit_s(is_transferring=True)
        if has_pacing_changed:
            self.credit_s = full_credit_s
        elif has_content or (is_inside_event and not self._transfer_bytes):
            if not (self._has_reported_lag and envelopes):
                self.credit_s = full_credit_s
        elif is_inside_event:
            self.credit_s = min(self.credit_s + size / self._required_bytes_per_s, full_credit_s)
        self._transfer_s += wait_s if self._transfer_bytes else 0.0
        self._transfer_bytes += size
        if envelopes:
            if not self._has_lag_baseline and not envelopes[-1].late and not deliveries[-1].pending_count:
                # The gateway may lag from the start. A wrong wall clock costs one message to the standby.
                self._has_lag_baseline = True
                self._min_lag_s = min(self._min_lag_s, time.monotonic() - time.time())
            self._record_batches(envelopes)
        if not is_inside_event:
            self._transfer_bytes, self._transfer_s = 0, 0.0

    def reset_lag(self) -> None:
        """Call when the standby has been asked for its newest batches."""
        self._has_reported_lag |= self.is_lagging
        self.is_lagging, self._min_lag_s = False, self._lag_s

    def record_move(self) -> None:
        self._known_ids.extendleft(self.awaited_ids)
        self._moved_ids, self.awaited_ids, self._move_time = self.awaited_ids, set(), time.monotonic()
        self._transfer_bytes, self._transfer_s, self._has_reported_lag = 0, 0.0, False
        self.is_paced = False

    def _record_batches(self, envelopes: list[BatchEnvelope]) -> None:
        if self._transfer_bytes >= _MIN_MEASURED_BYTES:
            bytes_per_s = self._transfer_bytes / max(self._transfer_s, _MIN_MEASURED_S)
            self._required_bytes_per_s = min(_REQUIRED_RATE_FRACTION * bytes_per_s, _MAX_REQUIRED_BYTES_PER_S)
        if self._moved_ids or self.penalty_s or self.awaited_ids:
            for envelope in envelopes:
                self._record_awaited_batch(envelope.image_id)
        if not envelopes[-1].late:
            self._lag_s = time.monotonic() - decode_time(envelopes[-1].publication_time)
            self._min_lag_s = min(self._min_lag_s, self._lag_s)
            self.is_lagging = self._lag_s > self._min_lag_s + _MAX_LAG_GROWTH_S
        self._known_ids.extendleft([sys.intern(item.image_id) for item in envelopes if not item.late])

    def _record_awaited_batch(self, image_id: str) -> None:
        if image_id in self._moved_ids:
            self.penalty_s = min(self.penalty_s + time.monotonic() - self._move_time, _MAX_CREDIT_S)
            self._moved_ids, self._decay_time = set(), time.monotonic()
        elif image_id not in self.awaited_ids and time.monotonic() - self._decay_time >= _DECAY_INTERVAL_S:
            self.penalty_s, self._decay_time = _PENALTY_DECAY * self.penalty_s, time.monotonic()
        if image_id in self.awaited_ids:
            self.awaited_ids.remove(image_id)
            self._has_reported_lag &= bool(self.awaited_ids)

    def _get_full_credit_s(self, *, is_transferring: bool) -> float:
        credit_s = _TRANSFER_CREDIT_S if is_transferring else _IDLE_CREDIT_S
        if self._moved_ids and time.monotonic() - self._move_time < _MAX_CREDIT_S:
            credit_s = SILENCE_TIMEOUT_S
        return max(
            credit_s, self.penalty_s, _MAX_CREDIT_S * self.is_paced, _PACKET_CREDIT_S * self._has_packets
        )
