"""Decides when a subscriber stops waiting for a batch that its standby gateway has announced. No I/O.

The active stream has a credit of time. Waiting uses it up, and bytes of a batch restore it. A dead, paused,
cut-off and slow gateway all exhaust it.

Invariants, which keep a slow link or a costly filter from sending a subscriber back and forth:
- A subscriber moves at most once for one image.
- The required rate is a fraction of the rate at which this subscriber received its last batch.
- The time that a batch took at the standby gateway is added to the wait for later batches, unless the old
  gateway turns out to be down. If every gateway is slow, the moves therefore stop after the first.
"""

import time
from collections import deque
from collections.abc import Iterable, Sequence

from polaris_relay.gateway_api.stream import BatchDelivery
from polaris_relay.gateway_api.stream_codec import StreamEvent
from polaris_relay.model.alerts import Packet

_IDLE_CREDIT_S = 0.03
"""For a stream that has not begun the batch. The gateway has already delayed the announcement."""
_TRANSFER_CREDIT_S = 0.25
"""Outlasts one round trip or one TCP retransmission."""
_PACKET_CREDIT_S = 2.0
"""Relays compute the cutouts on demand."""
_PENALTY_DECAY = 0.8
"""For each batch that arrives before its announcement."""
_MAX_CREDIT_S = 10.0
_REQUIRED_RATE_FRACTION = 1 / 8
_MAX_REQUIRED_BYTES_PER_S = 1e6
_MIN_MEASURED_BYTES = 16_384
_MIN_MEASURED_S = 0.02
_REMEMBERED_IMAGE_COUNT = 256


class HedgePolicy:
    def __init__(self, has_packets: bool) -> None:
        self.awaited_ids: set[str] = set()
        """The images that the standby has announced and the active stream has not delivered."""
        self.credit_s = 0.0
        self.penalty_s = 0.0
        """The least credit, after moves that may have been needless."""
        self._has_packets = has_packets
        self._known_ids: deque[str] = deque(maxlen=_REMEMBERED_IMAGE_COUNT)
        self._required_bytes_per_s = _MAX_REQUIRED_BYTES_PER_S
        self._move_time: float | None = None
        self._transfer_bytes, self._transfer_s = 0, 0.0

    def add_announced_ids(self, image_ids: Iterable[str]) -> None:
        if not self.awaited_ids:
            self.credit_s = self._get_full_credit_s(is_transferring=self._transfer_bytes > 0)
        self.awaited_ids.update(image_id for image_id in image_ids if image_id not in self._known_ids)

    def record_read(
        self, size: int, wait_s: float, events: Sequence[StreamEvent], is_inside_event: bool
    ) -> None:
        """Account for `size` bytes, which arrived after `wait_s` and completed `events`."""
        has_content = any(isinstance(event, BatchDelivery | Packet) for event in events)
        full_credit_s = self._get_full_credit_s(is_transferring=True)
        if has_content or (is_inside_event and not self._transfer_bytes):
            self.credit_s = full_credit_s
        elif is_inside_event:
            self.credit_s = min(self.credit_s + size / self._required_bytes_per_s, full_credit_s)
        self._transfer_s += wait_s if self._transfer_bytes else 0.0
        self._transfer_bytes += size
        for event in events:
            if isinstance(event, BatchDelivery):
                self._record_delivery(event)
        if not is_inside_event:
            self._transfer_bytes, self._transfer_s = 0, 0.0

    def record_move(self) -> None:
        self._move_time = time.monotonic() if self.awaited_ids else None
        self._known_ids += self.awaited_ids
        self.awaited_ids.clear()
        self._transfer_bytes, self._transfer_s = 0, 0.0

    def _record_delivery(self, delivery: BatchDelivery) -> None:
        image_id = delivery.envelope.image_id
        if self._transfer_bytes >= _MIN_MEASURED_BYTES:
            bytes_per_s = self._transfer_bytes / max(self._transfer_s, _MIN_MEASURED_S)
            self._required_bytes_per_s = min(_REQUIRED_RATE_FRACTION * bytes_per_s, _MAX_REQUIRED_BYTES_PER_S)
        if self._move_time is not None:
            self.penalty_s = min(self.penalty_s + time.monotonic() - self._move_time, _MAX_CREDIT_S)
            self._move_time = None
        elif image_id not in self.awaited_ids:
            self.penalty_s *= _PENALTY_DECAY
        self.awaited_ids.discard(image_id)
        if not delivery.envelope.late:
            self._known_ids.append(image_id)

    def _get_full_credit_s(self, *, is_transferring: bool) -> float:
        credit_s = _TRANSFER_CREDIT_S if is_transferring else _IDLE_CREDIT_S
        return max(credit_s, self.penalty_s, _PACKET_CREDIT_S * self._has_packets)
