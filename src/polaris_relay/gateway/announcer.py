"""Tells the standby connections of one stream worker which fresh batches it could deliver.

Invariants:
- A batch is announced ANNOUNCEMENT_DELAY_S after its arrival at the earliest. A subscriber whose own gateway
  works has the batch by then, and ignores the announcement.
- A worker that needed some time to serve its own streams waits as long again, up to a limit. Gateways
  that are about equally loaded therefore exchange no subscribers.
- Nothing is announced while a fresh batch is being encoded, also for the subscribers that have just come. A
  worker therefore attracts subscribers only as fast as it serves them, and an overloaded one attracts none.
- A busy worker still sends its status, so that no subscriber takes the connection for dead.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import NamedTuple

import msgspec

from polaris_relay.gateway.encoding import EncodedBatch
from polaris_relay.gateway.framing import encode_text_frame
from polaris_relay.gateway.scheduler import WorkScheduler
from polaris_relay.gateway.tls_transport import TlsTransport
from polaris_relay.gateway_api.cursor import Cursor
from polaris_relay.gateway_api.instruments import InstrumentSelection, is_selected
from polaris_relay.gateway_api.socket_messages import STANDBY_INTERVAL_S, Announcement
from polaris_relay.gateway_api.stream import OVERLOAD_DELAY_S
from polaris_relay.model.errors import AuthenticationError, LimitExceededError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.security.tokens import TokenClaims

ANNOUNCEMENT_DELAY_S = 0.3
"""Exceeds the fan-out of a healthy gateway (journal/decisions/standby-announcements.md)."""
_MAX_EXTRA_DELAY_S = 1.0
_CONNECTIONS_PER_STEP = 16
_STEP_INTERVAL_S = 0.001
_POLL_INTERVAL_S = 0.02
_MAX_UNSENT_BYTES = 256 * 1024
"""Exceeds the unsent rest of a stream that the connection has just carried."""
_RETURN_DELAY_S = 20
"""From a slow delivery or a backlog of handshakes until the worker invites optional moves again."""


class _FreshBatch(NamedTuple):
    sequence: SequenceNumber
    image_id: str
    instrument: str | None
    readout_time: float
    due_time: float
    deadline: float


class _Status(NamedTuple):
    is_current: bool = False
    delivery_delay_s: float = 0.0
    return_after_s: int = 0


class _Standby(msgspec.Struct, eq=False):
    transport: TlsTransport
    claims: TokenClaims
    cursor: Cursor
    instruments: InstrumentSelection
    activation_count: int
    announced_time: float = 0.0
    """The batches that were due by this time have been announced."""


@lru_cache(maxsize=16)
def _encode_announcement(status: _Status, image_ids: tuple[str, ...], activation_count: int) -> bytes:
    announcement = Announcement(
        image_ids=list(image_ids), activation_count=activation_count, **status._asdict()
    )
    return encode_text_frame(msgspec.json.encode(announcement))


class Announcer:
    def __init__(self, scheduler: WorkScheduler, check_claims: Callable[[TokenClaims], None]) -> None:
        self._scheduler = scheduler
        self._check_claims = check_claims
        self._standbys: set[_Standby] = set()
        self._counts_by_token: Counter[str] = Counter()
        self._batches: list[_FreshBatch] = []
        self._status = _Status()
        self._status_time = 0.0
        self._overload_time = -math.inf
        self._hold_time = 0.0
        self._is_round_due = asyncio.Event()

    def add_batch(self, batch: EncodedBatch, remaining_s: float) -> None:
        served, now = batch.served, time.monotonic()
        times = served.readout_time, now + ANNOUNCEMENT_DELAY_S, now + remaining_s
        self._batches.append(_FreshBatch(served.sequence, batch.batch.image_id, served.instrument, *times))
        # The margin covers the rounding of the event loop's clock.
        asyncio.get_running_loop().call_later(ANNOUNCEMENT_DELAY_S + 0.002, self._is_round_due.set)

    def record_delivery(self, delay_s: float) -> None:
        """Call when a stream of this worker starts to send a fresh batch that has waited for `delay_s`."""
        now = time.monotonic()
        self._hold_time = max(self._hold_time, now + min(delay_s, _MAX_EXTRA_DELAY_S))
        if delay_s >= OVERLOAD_DELAY_S / 2:
            self._overload_time = now

    def set_status(self, is_current: bool, delivery_delay_s: float, backlog_time: float) -> None:
        """`backlog_time` is when handshakes last had a backlog."""
        now, has_changed = time.monotonic(), is_current != self._status.is_current
        return_after_s = max(0.0, max(self._overload_time, backlog_time) + _RETURN_DELAY_S - now)
        self._status = _Status(is_current, delivery_delay_s, math.ceil(return_after_s))
        if has_changed or now - self._status_time > STANDBY_INTERVAL_S:
            self._status_time = now
            for standby in self._standbys:
                self._send_status(standby)

    def check_limit(self, claims: TokenClaims) -> None:
        if self._counts_by_token[claims.token_id] >= claims.max_streams:
            raise LimitExceededError(
                f"token {claims.token_id} has max_streams={claims.max_streams} standby connections"
            )

    @contextlib.contextmanager
    def serve_standby(
        self,
        transport: TlsTransport,
        claims: TokenClaims,
        cursor: Cursor,
        instruments: InstrumentSelection = None,
        activation_count: int = 0,
    ) -> Iterator[None]:
        standby = _Standby(transport, claims, cursor, instruments, activation_count)
        self._standbys.add(standby)
        self._counts_by_token[claims.token_id] += 1
        try:
            self._send_status(standby, self._take_due_ids(standby))
            yield
        finally:
            self._standbys.remove(standby)
            self._counts_by_token[claims.token_id] -= 1

    async def run_rounds(self) -> None:
        """Run until cancelled."""
        while True:
            await self._is_round_due.wait()
            self._is_round_due.clear()
            self._batches = [batch for batch in self._batches if batch.deadline > time.monotonic()]
            for index, standby in enumerate(list(self._standbys)):
                if index % _CONNECTIONS_PER_STEP == 0:
                    await asyncio.sleep(_STEP_INTERVAL_S)
                    while self._is_busy():
                        await asyncio.sleep(_POLL_INTERVAL_S)
                if standby in self._standbys and (image_ids := self._take_due_ids(standby)):
                    self._send_status(standby, image_ids)

    def _is_busy(self) -> bool:
        return self._scheduler.has_urgent_work() or time.monotonic() < self._hold_time

    def _send_status(self, standby: _Standby, image_ids: tuple[str, ...] = ()) -> None:
        try:
            self._check_claims(standby.claims)
        except AuthenticationError:
            standby.transport.abort()
        if standby.transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:  # The subscriber does not read.
            standby.transport.abort()
        standby.transport.write(_encode_announcement(self._status, image_ids, standby.activation_count))

    def _take_due_ids(self, standby: _Standby) -> tuple[str, ...]:
        now, cursor = time.monotonic(), standby.cursor
        image_ids = tuple(
            batch.image_id
            for batch in self._batches
            if standby.announced_time < batch.due_time <= now
            and batch.sequence not in cursor.received
            and batch.readout_time >= cursor.start_time_ms / 1000
            and is_selected(batch.instrument, standby.instruments)
        )
        standby.announced_time = now
        return image_ids
