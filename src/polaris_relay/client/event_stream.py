"""One endless event stream over any number of connections and gateways.

Invariants:
- Each connection resumes from the cursor of the last event yielded, so there is no gap and no duplicate.
- One connection delivers at a time. A move to the standby closes the old one, so no batch is sent twice.
- A gateway that is behind, silent or not current is left only for one that reports itself current. Until then
  its stream stays open, because it may be the first to recover.
- Only time in which the subscriber waits for data, and its own event loop runs, counts against a gateway.
- A failure is raised, or logged as a warning and retried. It is never yielded.
"""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from functools import partial
from typing import NamedTuple

import aiohttp

from polaris_relay.client.gateway_clock import GatewayClock
from polaris_relay.client.gateways import GatewayPool, StreamRequest, convert_early_expiry
from polaris_relay.client.hedging import HedgePolicy
from polaris_relay.client.stall_timeout import StallTolerantTimeout
from polaris_relay.client.standby import Socket, Standby
from polaris_relay.gateway_api.stream import (
    CURSOR_HEADER,
    OVERLOAD_DELAY_S,
    PACKET_STREAM_PATH,
    SILENCE_TIMEOUT_S,
    BatchDelivery,
    Heartbeat,
    StreamFailure,
)
from polaris_relay.gateway_api.stream_codec import StreamDecoder
from polaris_relay.model.alerts import Packet
from polaris_relay.model.errors import (
    AuthenticationError,
    CorruptDataError,
    PolarisError,
    ProtocolError,
    RetryableError,
)
from polaris_relay.model.http_errors import get_error_type

logger = logging.getLogger(__name__)

_DEAD_CONNECTION_TIMEOUT_S = 10.0
"""Silence after which a connection is closed even if no other gateway is current."""
_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 1.5
"""With full jitter. It is short, because neither a refused connection nor a 503 costs a handshake."""
_FIRST_BALANCING_RANGE_S = (1.0, 8.0)
_BALANCING_INTERVAL_RANGE_S = (20.0, 60.0)
"""Spreads out the subscribers that return to one gateway, and outlasts a short flap."""
_WARNING_INTERVAL_S = 30.0

Event = BatchDelivery | Heartbeat | Packet


class _Connection(NamedTuple):
    read_bytes: Callable[[], Awaitable[bytes]]
    """Returns b"" at the end."""
    close: Callable[[], None]


async def _read_message(socket: Socket) -> bytes:
    while (message := await socket.receive()).type is aiohttp.WSMsgType.TEXT:
        pass  # An announcement that crossed the activation.
    return message.data if message.type is aiohttp.WSMsgType.BINARY else b""


class EventStream:
    def __init__(
        self,
        gateways: GatewayPool,
        path: str,
        query: Mapping[str, str],
        cursor: str | None,
        create_decoder: Callable[[], StreamDecoder] = StreamDecoder,
    ) -> None:
        self.gateway_url = ""
        self.is_current = True
        """From the latest heartbeat of the gateway at `gateway_url`."""
        self._gateways = gateways
        self._ranking = gateways.ranking
        self._path = path
        self._query = query
        self._cursor = cursor
        self._create_decoder = create_decoder
        self._standby = Standby(gateways, self._create_request, self._handle_announcement)
        self._hedge = HedgePolicy(has_packets=path == PACKET_STREAM_PATH)
        self._silence_s = 0.0
        self._previous_url = ""
        self._balancing_time = time.monotonic() + random.uniform(*_FIRST_BALANCING_RANGE_S)
        self._balancing: asyncio.Task[str] | None = None
        self._next_url = ""
        """Where the next connection goes, if not to the standby or by rank."""
        self._read_timeout: StallTolerantTimeout | None = None
        self._is_interrupted = False
        self._warning_times: dict[str, float] = {}
        """When each kind of warning was last logged."""

    async def read_events(self) -> AsyncGenerator[Event, None]:
        """Yield events forever. Raises InvalidInputError or AuthenticationError if retrying cannot help."""
        delay_s = _MIN_RETRY_DELAY_S
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._standby.close)
            while True:
                start_time = math.inf
                try:
                    connection, start_time = await self._open_connection(), time.monotonic()
                    logger.info("connected to %s", self.gateway_url)
                    async with contextlib.aclosing(self._read_connection(connection)) as events:
                        async for event in events:
                            yield event
                except (RetryableError, ProtocolError, CorruptDataError) as error:
                    self._log_warning("%s; reconnecting", error)
                    self._ranking.record_failure(self.gateway_url)
                self._hedge.record_move()
                self._previous_url = self.gateway_url
                self._balancing_time = time.monotonic() + random.uniform(*_BALANCING_INTERVAL_RANGE_S)
                if time.monotonic() - start_time > _MAX_RETRY_DELAY_S:
                    delay_s = _MIN_RETRY_DELAY_S
                if not self._standby.is_current:
                    await asyncio.sleep(random.uniform(0, delay_s))
                    delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)

    def _create_request(self) -> StreamRequest:
        return StreamRequest(self._path, self._query, {CURSOR_HEADER: self._cursor} if self._cursor else {})

    async def _open_connection(self) -> _Connection:
        url, self._next_url = self._next_url, ""
        if self._standby.is_current and self._cursor and url in ("", self._standby.url):
            url = self.gateway_url = self._standby.url
            if (socket := await self._standby.take_socket()) is not None:
                connection = _Connection(
                    partial(_read_message, socket), partial(self._gateways.close_socket, socket)
                )
                with contextlib.suppress(OSError, aiohttp.ClientError):  # The first read reports it.
                    await socket.send_str(self._cursor)
                return connection
        self.gateway_url, response = await self._gateways.open_stream(self._create_request(), url)
        return _Connection(response.content.readany, response.close)

    async def _read_connection(self, connection: _Connection) -> AsyncGenerator[Event, None]:
        """Yield the events of `connection`. Returns when another gateway is better."""
        decoder, clock = self._create_decoder(), GatewayClock()
        self.is_current, self._silence_s = True, 0.0
        self._ranking.set_active_url(self.gateway_url)
        if self._previous_url:  # This gateway may have failed too, and then sends no heartbeat.
            self._standby.review_choice(is_needed=False)
        try:
            while not self._next_url and not self._should_leave():
                data, wait_s = await self._read_data(connection)
                events = decoder.decode_events(data)
                self._hedge.record_read(len(data), wait_s, events, decoder.is_inside_event)
                for event in events:
                    if isinstance(event, Heartbeat) and await self._replace_stale_start(event):
                        return
                    yield self._record_event(event, clock)
                if not data or (events and isinstance(events[-1], Heartbeat)) or not self.is_current:
                    self._standby.review_choice(self._is_failing())
        finally:
            connection.close()
            if self._balancing is not None:
                self._balancing.cancel()
                self._balancing = None

    async def _replace_stale_start(self, heartbeat: Heartbeat) -> bool:
        """Take `latest` from a current gateway unless `heartbeat` is from one. Return whether to move."""
        if self._cursor is not None or heartbeat.is_current or self._query.get("start") != "latest":
            return False
        self._ranking.record_heartbeat(heartbeat)
        if current := await self._gateways.find_current_gateway(self._ranking.list_standby_urls()):
            self._next_url, self._cursor = current[0], current[1].cursor
        return current is not None

    def _is_failing(self) -> bool:
        return self._silence_s >= SILENCE_TIMEOUT_S or not self.is_current

    def _should_leave(self) -> bool:
        """Return whether to move to the standby. Raises RetryableError if the connection is dead."""
        if self._silence_s >= _DEAD_CONNECTION_TIMEOUT_S:
            raise RetryableError(f"{self.gateway_url}: no data for {self._silence_s:.0f} s")
        if is_failing := self._is_failing():
            self._log_warning("%s is silent or not current; looking for another gateway", self.gateway_url)
        is_behind = bool(self._hedge.awaited_ids) and self._hedge.credit_s <= 0
        if not ((is_failing or is_behind) and self._standby.is_current):
            return False
        if not is_failing:
            self._log_warning("%s is behind another gateway; moving there", self.gateway_url)
        self._ranking.record_failure(self.gateway_url)
        return True

    def _handle_announcement(self, image_ids: list[str]) -> None:
        self._hedge.add_announced_ids(image_ids)
        if self._read_timeout is not None and (self._hedge.awaited_ids or self._is_failing()):
            self._is_interrupted = True
            self._read_timeout.expire_now()

    async def _read_data(self, connection: _Connection) -> tuple[bytes, float]:
        """Return the next bytes, or b"" after a timeout or an announcement, and the time spent waiting."""
        is_awaited = bool(self._hedge.awaited_ids) and self._standby.is_current
        timeout_s = min(SILENCE_TIMEOUT_S, self._hedge.credit_s if is_awaited else math.inf)
        data, start_time, self._is_interrupted = b"", time.monotonic(), False
        with self._gateways.convert_errors(self.gateway_url):
            try:
                async with StallTolerantTimeout(timeout_s) as self._read_timeout:
                    if not (data := await connection.read_bytes()):
                        raise RetryableError(f"{self.gateway_url}: the stream ended")
                wait_s, self._silence_s = min(time.monotonic() - start_time, timeout_s), 0.0
            except TimeoutError:
                wait_s = 0.0 if self._is_interrupted else timeout_s
                self._silence_s += wait_s
            except RuntimeError as error:  # aiohttp has closed the connection after invalid chunk framing.
                raise RetryableError(f"{self.gateway_url}: {error}") from error
            finally:
                self._read_timeout = None
        self._hedge.credit_s -= wait_s * is_awaited
        return data, wait_s

    def _record_event(self, event: Event | StreamFailure, clock: GatewayClock) -> Event:
        if isinstance(event, StreamFailure):
            error_type = get_error_type(event.status)
            if error_type is AuthenticationError and self._gateways.has_replaced_token():
                error_type = RetryableError  # The next request raises if the new token is refused too.
            raise convert_early_expiry(error_type(f"{self.gateway_url}: {event.error}"))
        if isinstance(event, Heartbeat):
            self.is_current = event.is_current
            self._ranking.record_heartbeat(event)
            if self._ranking.is_reported_down(self._previous_url):
                self._hedge.penalty_s, self._previous_url = 0.0, ""
            if event.monotonic_time is not None:
                clock.add_sample(event.monotonic_time)
            if not event.pending_count:
                self._balance_load()
        if not isinstance(event, Packet):
            self._cursor = event.cursor or self._cursor
        return clock.update_late_flag(event) if isinstance(event, BatchDelivery) else event

    def _balance_load(self) -> None:
        """Call between batches."""
        if self._balancing is not None and self._balancing.done():
            self._next_url, self._balancing = self._balancing.result(), None
        elif self._balancing is None and time.monotonic() >= self._balancing_time:
            self._balancing_time = time.monotonic() + random.uniform(*_BALANCING_INTERVAL_RANGE_S)
            if url := self._ranking.choose_balancing_url(self._standby.url):
                self._balancing = asyncio.create_task(self._probe_gateway(url))

    async def _probe_gateway(self, url: str) -> str:
        """Return `url` if the stream should move there, and otherwise ""."""
        if url == self._standby.url and self._standby.is_current:  # A request would need another handshake.
            return url if self._standby.delivery_delay_s < OVERLOAD_DELAY_S / 2 else ""
        with contextlib.suppress(PolarisError):
            if self._ranking.is_worth_moving(await self._gateways.fetch_status(url)):
                return url
        return ""

    def _log_warning(self, template: str, argument: object) -> None:
        now = time.monotonic()
        if now - self._warning_times.get(template, float("-inf")) >= _WARNING_INTERVAL_S:
            self._warning_times[template] = now
            logger.warning(template, argument)
