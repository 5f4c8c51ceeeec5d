"""Tells the standby connections of one stream worker which fresh batches it could deliver.

Invariants:
- A batch is announced ANNOUNCEMENT_DELAY_S after its arrival at the earliest. A subscriber whose own gateway
  works has the batch by then, and ignores the announcement.
- A worker that needed some time to serve its own streams waits as long again, up to a limit. Gateways
  that are about equally loaded therefore exchange no subscribers.
- Nothing is announced while a fresh batch is being encoded, also for the subscribers that have just come. A
  worker therefore attracts subscribers only as fast as it serves them, and an overloaded one attracts none.
- A busy worker still sends its status, so that no subscriber takes the connection for dead.
- The messages do not follow the batch rate. Above one batch a second, a connection is paused: it gets only
  the newest IDs with its periodic status, until its client reports that the stream has stalled.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import NamedTuple

import msgspec

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.encoding import EncodedBatch
from polaris_relay.gateway.framing import encode_text_frame
from polaris_relay.gateway.scheduler import WorkScheduler
from polaris_relay.gateway.timing_wheel import TimingWheel
from polaris_relay.gateway.tls_transport import TlsTransport
from polaris_relay.gateway_api.cursor import Cursor
from polaris_relay.gateway_api.socket_messages import STANDBY_INTERVAL_S, Announcement
from polaris_relay.gateway_api.stream import OVERLOAD_DELAY_S
from polaris_relay.model.errors import AuthenticationError, LimitExceededError, RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.security.tokens import TokenClaims

ANNOUNCEMENT_DELAY_S = 0.3
"""Exceeds the fan-out of a healthy gateway (journal/decisions/standby-announcements.md)."""
_MAX_EXTRA_DELAY_S = 1.0
_MAX_ANNOUNCED_IDS = 8
_MIN_BATCH_INTERVAL_S = 1.0
"""A shorter mean interval pauses a connection, for this long if its client cannot report a stall."""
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
    exposure: Exposure
    readout_time: float
    arrival_time: float
    deadline: float


class _Status(NamedTuple):
    is_current: bool = False
    delivery_delay_s: float = 0.0
    return_after_s: int = 0


class Standby(msgspec.Struct, eq=False):
    transport: TlsTransport
    claims: TokenClaims
    cursor: Cursor
    batch_selection: BatchSelection
    activation_count: int
    reports_stalls: bool = False
    is_paused: bool = False
    horizon_time: float = -math.inf
    """The batches that had arrived by this time have been considered."""
    announcement_time: float = -math.inf
    """When it was last sent an image ID."""


@lru_cache(maxsize=64)
def _encode_announcement(
    status: _Status, image_ids: tuple[str, ...], activation_count: int, is_paused: bool
) -> bytes:
    is_current, delay_s, return_after_s = status
    message = Announcement(is_current, list(image_ids), delay_s, return_after_s, activation_count, is_paused)
    return encode_text_frame(msgspec.json.encode(message))


class Announcer:
    def __init__(self, scheduler: WorkScheduler, check_claims: Callable[[TokenClaims], None]) -> None:
        self._scheduler = scheduler
        self._check_claims = check_claims
        self._standbys = TimingWheel[Standby]()
        """Each is paused, or in one of the next two."""
        self._listening: defaultdict[BatchSelection, set[Standby]] = defaultdict(set)
        self._due: set[Standby] = set()
        self._counts_by_token: Counter[str] = Counter()
        self._young_batches: deque[_FreshBatch] = deque()
        self._released_batches: deque[_FreshBatch] = deque()
        self._horizon_time = -math.inf
        """The arrival of the newest released batch."""
        self._status = _Status()
        self._overload_time = self._hold_time = -math.inf
        self._delay_s = 0.0
        """The longest delay of a recent delivery. It holds announcements back until `_hold_time`."""
        self._has_work = asyncio.Event()

    def add_batch(self, batch: EncodedBatch, remaining_s: float, added_delay_s: float = 0.0) -> None:
        """`added_delay_s` is the time for which a working gateway may hold `batch` back on purpose."""
        served, now = batch.served, time.monotonic()
        previous_time = self._young_batches[-1].arrival_time if self._young_batches else now
        times = served.readout_time, max(now + added_delay_s, previous_time), now + remaining_s
        self._young_batches.append(
            _FreshBatch(served.sequence, batch.batch.image_id, served.exposure, *times)
        )
        self._has_work.set()

    def record_delivery(self, delay_s: float) -> None:
        """Call when a stream of this worker starts to send a fresh batch that has waited for `delay_s`."""
        now = time.monotonic()
        if delay_s >= self._delay_s or now >= self._hold_time:
            self._delay_s, self._hold_time = delay_s, now + min(delay_s, _MAX_EXTRA_DELAY_S)
        if delay_s >= OVERLOAD_DELAY_S / 2:
            self._overload_time = now

    def set_status(self, is_current: bool, delivery_delay_s: float, backlog_time: float) -> None:
        """Call every UPDATE_INTERVAL_S. `backlog_time` is when handshakes last had a backlog."""
        now, has_changed = time.monotonic(), is_current != self._status.is_current
        return_after_s = max(0.0, max(self._overload_time, backlog_time) + _RETURN_DELAY_S - now)
        self._status = _Status(is_current, delivery_delay_s, math.ceil(return_after_s))
        while self._released_batches and self._released_batches[0].deadline <= now:
            self._released_batches.popleft()
        for standby in list(self._standbys) if has_changed else self._standbys.take_due_items(now):
            self._update_standby(standby, now, needs_status=True)

    def check_limit(self, claims: TokenClaims) -> None:
        if self._counts_by_token[claims.token_id] >= claims.max_streams:
            raise LimitExceededError(
                f"token {claims.token_id} has max_streams={claims.max_streams} standby connections"
            )

    @contextlib.contextmanager
    def serve_standby(self, standby: Standby) -> Iterator[None]:
        self._counts_by_token[standby.claims.token_id] += 1
        self._update_standby(standby, time.monotonic(), needs_status=True)
        try:
            yield
        finally:
            self._standbys.remove_item(standby)
            self._stop_waiting(standby)
            self._counts_by_token[standby.claims.token_id] -= 1

    def resume_standby(self, standby: Standby, cursor: Cursor) -> None:
        """End the pause of `standby`, whose stream has stalled at `cursor`."""
        standby.cursor, standby.reports_stalls = cursor, True
        self._update_standby(standby, time.monotonic(), needs_status=False)

    async def run_rounds(self) -> None:
        """Run until cancelled."""
        while True:
            await self._has_work.wait()
            now, delay_s = time.monotonic(), _POLL_INTERVAL_S
            if remaining_s := self._release_batches(now):
                delay_s = min(delay_s, remaining_s + _STEP_INTERVAL_S)
            if self._due and not self._is_busy(now):
                for _ in range(min(len(self._due), _CONNECTIONS_PER_STEP)):
                    self._update_standby(self._due.pop(), now, needs_status=False)
                delay_s = _STEP_INTERVAL_S
            if not (self._due or self._young_batches):
                self._has_work.clear()
            await asyncio.sleep(delay_s)

    def _get_min_age_s(self, now: float) -> float:
        delay_s = self._delay_s if now < self._hold_time else 0.0
        return max(ANNOUNCEMENT_DELAY_S, delay_s + min(delay_s, _MAX_EXTRA_DELAY_S))

    def _release_batches(self, now: float) -> float | None:
        """Release the batches of sufficient age to their listeners. Return the time until the next one."""
        while self._young_batches:
            if (remaining_s := self._young_batches[0].arrival_time + self._get_min_age_s(now) - now) > 0:
                return remaining_s
            self._released_batches.append(batch := self._young_batches.popleft())
            self._horizon_time = batch.arrival_time
            for selection in [item for item in self._listening if item.matches(batch.exposure)]:
                self._due |= self._listening.pop(selection)
        return None

    def _is_busy(self, now: float) -> bool:
        return self._scheduler.has_urgent_work() or now < self._horizon_time + self._get_min_age_s(now)

    def _stop_waiting(self, standby: Standby) -> None:
        self._due.discard(standby)
        if (listening := self._listening.get(standby.batch_selection)) is not None:
            listening.discard(standby)
            if not listening:
                del self._listening[standby.batch_selection]

    def _update_standby(self, standby: Standby, now: float, *, needs_status: bool) -> None:
        self._stop_waiting(standby)
        image_ids = () if (is_busy := self._is_busy(now)) else self._take_image_ids(standby, now)
        standby.is_paused = now - standby.announcement_time < len(image_ids) * _MIN_BATCH_INTERVAL_S
        if is_busy:
            self._due.add(standby)
            self._has_work.set()
        elif not standby.is_paused:
            self._listening[standby.batch_selection].add(standby)
        if image_ids:
            standby.announcement_time = now
        if image_ids or needs_status:
            self._send_announcement(standby, image_ids, now)

    def _take_image_ids(self, standby: Standby, now: float) -> tuple[str, ...]:
        horizon_time, standby.horizon_time, cursor = standby.horizon_time, self._horizon_time, standby.cursor
        if horizon_time == self._horizon_time:
            return ()
        new = itertools.takewhile(
            lambda item: item.arrival_time > horizon_time, reversed(self._released_batches)
        )
        selected = (batch for batch in new if standby.batch_selection.matches(batch.exposure))
        return tuple(
            batch.image_id
            for batch in itertools.islice(selected, _MAX_ANNOUNCED_IDS)
            if batch.deadline > now
            and batch.sequence not in cursor.received
            and batch.readout_time >= cursor.start_time_ms / 1000
        )[::-1]

    def _send_announcement(self, standby: Standby, image_ids: tuple[str, ...], now: float) -> None:
        try:
            self._check_claims(standby.claims)
        except (AuthenticationError, RetryableError):
            standby.transport.abort()
        if standby.transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:  # The subscriber does not read.
            standby.transport.abort()
        awaits_report = standby.is_paused and standby.reports_stalls
        standby.transport.write(
            _encode_announcement(self._status, image_ids, standby.activation_count, awaits_report)
        )
        is_timed_pause = standby.is_paused and not standby.reports_stalls
        interval_s = _MIN_BATCH_INTERVAL_S if is_timed_pause else STANDBY_INTERVAL_S
        self._standbys.schedule_item(standby, now + interval_s)
