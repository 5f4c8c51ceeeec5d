"""One endless event stream over any number of connections and gateways.

Invariants:
- Each connection resumes from the cursor of the last event yielded, so there is no gap and no duplicate.
- One connection delivers at a time. A move exchanges the stream and the standby, so it costs no handshake.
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
from collections.abc import AsyncGenerator, Callable, Mapping

from polaris_relay.client.stall_timeout import StallTolerantTimeout
from polaris_relay.client.subscription.gateway_clock import GatewayClock, StallMeter, read_local_clock
from polaris_relay.client.subscription.gateway_socket import GatewaySocket
from polaris_relay.client.subscription.gateways import (
    GatewayPool,
    StreamConnection,
    StreamRequest,
    convert_early_expiry,
)
from polaris_relay.client.subscription.hedging import HedgePolicy
from polaris_relay.client.subscription.standby import Standby
from polaris_relay.gateway_api.socket_messages import SLOW_HEARTBEAT_INTERVAL_S, Activate, SetHeartbeats
from polaris_relay.gateway_api.stream import (
    CURSOR_HEADER,
    HEARTBEAT_INTERVAL_S,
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
_STALL_TIMEOUT_S = 0.35
"""Time without a batch after which a paused standby is asked. It exceeds the interval of grouped batches."""
_MAX_SILENCE_DOUBLINGS = 3
_SILENT_MOVE_RESET_S = 30.0
_FIRST_BALANCING_RANGE_S = (1.0, 8.0)
_BALANCING_INTERVAL_RANGE_S = (20.0, 60.0)
"""Spreads out the subscribers that return to one gateway, and outlasts a short flap."""
_WARNING_INTERVAL_S = 30.0

Event = BatchDelivery | Heartbeat | Packet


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
        self._standby = Standby(
            gateways, self._create_request, self._handle_announcement, self._is_delivering
        )
        self._hedge = HedgePolicy(has_packets=path == PACKET_STREAM_PATH)
        self._connection: StreamConnection | None = None
        self._pending_count = 0
        self._silent_move_count, self._silent_move_time = 0, -math.inf
        self._silence_s = 0.0
        """It starts below 0 if the next heartbeat is a slow one."""
        self._has_slow_heartbeats = False
        self._stall_s = 0.0
        """The time spent waiting since the last batch."""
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
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._standby.close)
            stack.callback(self._close_connection)
            while True:
                meter = StallMeter()
                try:
                    connection = self._connection = await self._open_connection(meter)
                    logger.info("connected to %s", self.gateway_url)
                    async with contextlib.aclosing(self._read_connection(connection, meter)) as events:
                        async for event in events:
                            yield event
                except (RetryableError, ProtocolError, CorruptDataError) as error:
                    self._log_warning("%s; reconnecting", error)
                    if self._connection is not None:
                        self._gateways.record_failure(self.gateway_url)
                    self._close_connection()
                finally:
                    meter.stop_measurement()
                self._hedge.record_move()
                self._previous_url = self.gateway_url
                self._balancing_time = time.monotonic() + random.uniform(*_BALANCING_INTERVAL_RANGE_S)

    def _create_request(self) -> StreamRequest:
        return StreamRequest(self._path, self._query, {CURSOR_HEADER: self._cursor} if self._cursor else {})

    def _close_connection(self) -> None:
        self._gateways.close_connection(self._connection)
        self._connection = None

    async def _open_connection(self, meter: StallMeter) -> StreamConnection:
        """Move to the standby, which the previous connection replaces, or else connect to a gateway."""
        url, self._next_url = self._next_url, ""
        if self._standby.is_current and self._cursor and url in ("", self._standby.url):
            url, previous = self._standby.url, self._connection
            if (socket := await self._standby.take_socket()) is not None:
                self._connection = socket
                if isinstance(previous, GatewaySocket) and previous.accepts_commands:
                    await self._standby.adopt_stream(self.gateway_url, previous, self._cursor)
                else:
                    self._gateways.close_connection(previous)
                self.gateway_url, meter.request_time = url, read_local_clock()
                await socket.send_command(Activate(self._cursor))
                return socket
        self._close_connection()
        self._standby.cancel_attempt()  # Both would connect to the same gateway.
        request = self._create_request()
        self.gateway_url, connection, meter.request_time = await self._gateways.open_stream(request, url)
        return connection

    async def _read_connection(
        self, connection: StreamConnection, meter: StallMeter
    ) -> AsyncGenerator[Event, None]:
        """Yield the events of `connection`. Returns when another gateway is better."""
        decoder, clock = self._create_decoder(), GatewayClock()
        self.is_current, self._silence_s, self._has_slow_heartbeats = True, 0.0, False
        self._ranking.set_active_url(self.gateway_url)
        if self._previous_url:  # This gateway may have failed too, and then sends no heartbeat.
            self._standby.review_choice(is_needed=False)
        try:
            while not self._next_url and not self._should_leave():
                await self._send_commands(connection)
                data, wait_s = await self._read_data(connection)
                events = decoder.decode_events(data)
                if data and self._has_slow_heartbeats and (decoder.is_paced or not decoder.is_inside_event):
                    self._silence_s = HEARTBEAT_INTERVAL_S - SLOW_HEARTBEAT_INTERVAL_S
                self._hedge.record_read(len(data), wait_s, events, decoder.is_inside_event, decoder.is_paced)
                for event in events:
                    if type(event) is BatchDelivery:
                        self._cursor, self._pending_count = event.cursor, event.pending_count
                        self._stall_s = 0.0
                        yield clock.update_late_flag(event)
                        continue
                    if isinstance(event, Heartbeat):
                        stall_s = meter.stop_measurement()
                        if event.monotonic_time is not None:
                            clock.add_sample(event.monotonic_time, stall_s, wait_s)
                        if await self._replace_stale_start(event):
                            return
                    yield self._record_event(event)
                if not data or (events and isinstance(events[-1], Heartbeat)) or not self.is_current:
                    self._standby.review_choice(self._is_failing())
                self._balance_load()
        finally:
            if self._balancing is not None:
                self._balancing.cancel()
                self._balancing = None

    async def _send_commands(self, connection: StreamConnection) -> None:
        """Have the gateways send as few messages as will still reveal a failure of the stream in time."""
        standby = self._standby
        if (
            standby.is_paused
            and (self._stall_s >= _STALL_TIMEOUT_S or self._hedge.is_lagging)
            and self._cursor
        ):
            self._hedge.reset_lag()
            await standby.report_stall(self._cursor)
        if not (isinstance(connection, GatewaySocket) and connection.accepts_commands):
            return
        is_slow = not self._hedge.is_waiting_long if standby.is_announcing else self._ranking.is_last_gateway
        if is_slow != self._has_slow_heartbeats:
            self._has_slow_heartbeats = is_slow
            grace_s = SLOW_HEARTBEAT_INTERVAL_S - HEARTBEAT_INTERVAL_S
            self._silence_s = self._silence_s - grace_s if is_slow else max(self._silence_s, 0.0)
            await connection.send_command(SetHeartbeats(is_slow))

    async def _replace_stale_start(self, heartbeat: Heartbeat) -> bool:
        """Take `latest` from a current gateway unless `heartbeat` is from one. Return whether to move."""
        if self._cursor is not None or heartbeat.is_current or self._query.get("start") != "latest":
            return False
        self._ranking.record_heartbeat(heartbeat)
        if current := await self._gateways.find_current_gateway(self._ranking.list_standby_urls()):
            self._next_url, self._cursor = current[0], current[1].cursor
        return current is not None

    def _get_silence_timeout_s(self) -> float:
        """It doubles with each recent move from a silent gateway, because all gateways may be busy."""
        if time.monotonic() - self._silent_move_time > _SILENT_MOVE_RESET_S:
            self._silent_move_count = 0
        return SILENCE_TIMEOUT_S * (1 << min(self._silent_move_count, _MAX_SILENCE_DOUBLINGS))

    def _is_failing(self) -> bool:
        return self._silence_s >= self._get_silence_timeout_s() or not self.is_current

    def _is_delivering(self) -> bool:
        return bool(self._pending_count) or self._hedge.is_transferring

    def _should_leave(self) -> bool:
        """Return whether to move to the standby. Raises RetryableError if the connection is dead."""
        if self._silence_s >= self._ranking.extend_dead_timeout(_DEAD_CONNECTION_TIMEOUT_S):
            raise RetryableError(f"{self.gateway_url}: no data for {self._silence_s:.0f} s")
        if is_failing := self._is_failing():
            self._log_warning("%s is silent or not current; looking for another gateway", self.gateway_url)
        is_behind = bool(self._hedge.awaited_ids) and self._hedge.credit_s <= 0
        if not ((is_failing or is_behind) and self._standby.is_current):
            return False
        if not is_failing:
            self._log_warning("%s is behind another gateway; moving there", self.gateway_url)
        self._ranking.record_failure(self.gateway_url)
        if is_failing and self.is_current:
            self._silent_move_count, self._silent_move_time = self._silent_move_count + 1, time.monotonic()
        return True

    def _handle_announcement(self, image_ids: list[str]) -> None:
        self._hedge.add_announced_ids(image_ids)
        if not image_ids or self._standby.is_paused or self._hedge.awaited_ids or self._is_failing():
            self._interrupt_read()

    def _interrupt_read(self) -> None:
        if self._read_timeout is not None:
            self._is_interrupted = True
            self._read_timeout.expire_now()

    async def _read_data(self, connection: StreamConnection) -> tuple[bytes, float]:
        """Return the next bytes, or b"" after a timeout or an announcement, and the time spent waiting."""
        is_awaited = bool(self._hedge.awaited_ids) and self._standby.is_current
        timeout_s = min(
            SILENCE_TIMEOUT_S - min(self._silence_s, 0.0),
            self._hedge.credit_s if is_awaited else math.inf,
            _STALL_TIMEOUT_S - self._stall_s if self._standby.is_paused and self._cursor else math.inf,
        )
        read_bytes = (
            connection.read_bytes if isinstance(connection, GatewaySocket) else connection.content.readany
        )
        data, start_time, self._is_interrupted = b"", time.monotonic(), False
        try:
            async with StallTolerantTimeout(timeout_s) as self._read_timeout:
                if not (data := await read_bytes()):
                    raise RetryableError(f"{self.gateway_url}: the stream ended")
            wait_s, self._silence_s = min(time.monotonic() - start_time, timeout_s), 0.0
        except TimeoutError:
            wait_s = 0.0 if self._is_interrupted else timeout_s
            self._silence_s += wait_s
        except RuntimeError as error:  # aiohttp has closed the connection after invalid chunk framing.
            raise RetryableError(f"{self.gateway_url}: {error}") from error
        except Exception:
            with self._gateways.convert_errors(self.gateway_url):
                raise
        finally:
            self._read_timeout = None
        self._hedge.credit_s -= wait_s * is_awaited
        self._stall_s += wait_s
        return data, wait_s

    def _record_event(self, event: Event | StreamFailure) -> Event:
        if isinstance(event, StreamFailure):
            error_type = get_error_type(event.status)
            if error_type is AuthenticationError and self._gateways.has_replaced_token():
                error_type = RetryableError  # The next request raises if the new token is refused too.
            raise convert_early_expiry(error_type(f"{self.gateway_url}: {event.error}"))
        if isinstance(event, Heartbeat):
            self.is_current = event.is_current
            self._cursor, self._pending_count = event.cursor or self._cursor, event.pending_count
            self._ranking.record_heartbeat(event)
            if self._ranking.is_reported_down(self._previous_url):
                self._hedge.penalty_s, self._silent_move_count, self._previous_url = 0.0, 0, ""
        else:
            self._stall_s = 0.0
        return event

    def _balance_load(self) -> None:
        if self._is_delivering() or not self.is_current:
            return
        if self._balancing is not None and self._balancing.done():
            self._next_url, self._balancing = self._balancing.result(), None
        elif self._balancing is None and time.monotonic() >= self._balancing_time:
            self._balancing_time = time.monotonic() + random.uniform(*_BALANCING_INTERVAL_RANGE_S)
            if url := self._ranking.choose_balancing_url(self._standby.url):
                self._balancing = asyncio.create_task(self._probe_gateway(url))
                self._balancing.add_done_callback(lambda task: self._interrupt_read())

    async def _probe_gateway(self, url: str) -> str:
        """Return `url` if the stream should move there, and otherwise ""."""
        if url == self._standby.url:  # A request would need another handshake.
            return url if self._standby.is_current and time.monotonic() >= self._standby.return_time else ""
        if self._standby.is_connecting:  # It may be about to connect to `url`.
            return ""
        with contextlib.suppress(PolarisError):
            if self._ranking.is_worth_moving(await self._gateways.fetch_status(url)):
                return url
        return ""

    def _log_warning(self, template: str, argument: object) -> None:
        now = time.monotonic()
        if now - self._warning_times.get(template, float("-inf")) >= _WARNING_INTERVAL_S:
            self._warning_times[template] = now
            logger.warning(template, argument)
