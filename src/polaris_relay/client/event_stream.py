"""One endless event stream over any number of connections and gateways.

Invariants:
- Each connection resumes from the cursor of the last event yielded, so there is no gap and no duplicate.
- A gateway that is silent or not current is left only for one that reports itself current. Until then its
  stream stays open, because it may be the first to recover.
- After a failover the stream returns to its first gateway, at a moment when no batch is pending.
- Only time in which the subscriber's own event loop runs counts as a gateway's silence.
- A failure is raised, or logged as a warning and retried. It is never yielded.
"""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence

import aiohttp

from polaris_relay.client.gateway_clock import GatewayClock
from polaris_relay.client.gateways import GatewayPool
from polaris_relay.client.stall_timeout import StallTolerantTimeout
from polaris_relay.model.alerts import Packet
from polaris_relay.model.errors import CorruptDataError, ProtocolError, RetryableError
from polaris_relay.model.http_errors import get_error_type
from polaris_relay.model.stream import (
    CURSOR_HEADER,
    SILENCE_TIMEOUT_S,
    BatchDelivery,
    Heartbeat,
    StreamFailure,
)
from polaris_relay.model.stream_codec import StreamDecoder

logger = logging.getLogger(__name__)

_DEAD_CONNECTION_TIMEOUT_S = 10.0
"""Silence after which a connection is closed even if no other gateway is current."""
_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 1.5
"""With full jitter. It is short, because neither a refused connection nor a 503 costs a handshake."""
_REPEATED_OVERLOAD_INTERVAL_S = 120.0
"""Two delayed batches within this time are an overload that persists."""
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
        self._path = path
        self._query = query
        self._cursor = cursor
        self._create_decoder = create_decoder
        self._standby_urls: list[str] = []
        self._search: asyncio.Task[str] | None = None
        """Looks for a current gateway, while this one is silent or not current."""
        self._relocation: asyncio.Task[str | None] | None = None
        """Looks for a faster gateway, after this one has reported a delayed batch."""
        self._overload_time = -math.inf
        self._read_timeout: StallTolerantTimeout | None = None
        self._warning_times: dict[str, float] = {}
        """When each kind of warning was last logged."""

    async def read_events(self) -> AsyncGenerator[Event, None]:
        """Yield events forever. Raises InvalidInputError or AuthenticationError if retrying cannot help."""
        delay_s = _MIN_RETRY_DELAY_S
        while True:
            start_time = math.inf
            try:
                headers = {CURSOR_HEADER: self._cursor} if self._cursor else {}
                self.gateway_url, response = await self._gateways.open_stream(
                    self._path, self._query, headers
                )
                start_time = time.monotonic()
                logger.info("connected to %s", self.gateway_url)
                async with contextlib.aclosing(self._read_connection(response)) as events:
                    async for event in events:
                        yield event
            except (RetryableError, ProtocolError, CorruptDataError) as error:
                self._log_warning("%s; reconnecting", error)
                self._gateways.demote_url(self.gateway_url)
            if time.monotonic() - start_time > _MAX_RETRY_DELAY_S:
                delay_s = _MIN_RETRY_DELAY_S
            await asyncio.sleep(random.uniform(0, delay_s))
            delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)

    async def _read_connection(self, response: aiohttp.ClientResponse) -> AsyncGenerator[Event, None]:
        """Yield the events of `response`. Returns when a better gateway has been found and promoted."""
        decoder, clock = self._create_decoder(), GatewayClock()
        failback = asyncio.create_task(self._gateways.wait_for_failback(self.gateway_url))
        standby: asyncio.Task[None] | None = None
        silence_s = 0.0
        self.is_current, self._overload_time = True, -math.inf
        try:
            while self._search is None or not self._search.done():
                if silence_s >= _DEAD_CONNECTION_TIMEOUT_S:
                    raise RetryableError(f"{self.gateway_url}: no data for {silence_s:.0f} s")
                data = await self._read_data(response)
                silence_s = 0.0 if data else silence_s + SILENCE_TIMEOUT_S
                for event in decoder.decode_events(data):
                    if standby is None and isinstance(event, Heartbeat):
                        standby = asyncio.create_task(
                            self._gateways.maintain_standby(self.gateway_url, event.standby_urls)
                        )
                    yield self._record_event(event, clock)
                    if failback.done() and isinstance(event, Heartbeat) and not event.pending_count:
                        self._gateways.promote_url(failback.result())
                        return
                    if faster_url := self._take_faster_url():
                        self._log_warning("%s is overloaded; moving to another gateway", self.gateway_url)
                        self._gateways.promote_url(faster_url)
                        return
                if silence_s or not self.is_current:
                    self._start_search(() if silence_s else self._standby_urls)
                else:
                    self._cancel_search()
            self._gateways.demote_url(self.gateway_url)
            self._gateways.promote_url(self._search.result())
        finally:
            response.close()
            self._cancel_search()
            for task in filter(None, (failback, standby, self._relocation)):
                task.cancel()
            self._relocation = None

    def _start_relocation(self, delay_s: float) -> None:
        previous_time, self._overload_time = self._overload_time, time.monotonic()
        is_repeated = self._overload_time - previous_time < _REPEATED_OVERLOAD_INTERVAL_S
        if self._relocation is None:
            search = self._gateways.find_faster_gateway(self.gateway_url, delay_s, is_repeated)
            self._relocation = asyncio.create_task(search)

    def _take_faster_url(self) -> str | None:
        if self._relocation is None or not self._relocation.done():
            return None
        url, self._relocation = self._relocation.result(), None
        return url

    def _start_search(self, first_urls: Sequence[str]) -> None:
        self._log_warning("%s is silent or not current; polling the other gateways", self.gateway_url)
        if self._search is None:
            self._search = asyncio.create_task(self._search_gateways(first_urls))

    def _cancel_search(self) -> None:
        if self._search is not None:
            self._search.cancel()
            self._search = None

    async def _search_gateways(self, first_urls: Sequence[str]) -> str:
        """Return the URL of another gateway that is current, and interrupt the read in progress."""
        url = await self._gateways.find_current_gateway(self.gateway_url, first_urls)
        if self._read_timeout is not None:
            self._read_timeout.expire_now()
        return url

    async def _read_data(self, response: aiohttp.ClientResponse) -> bytes:
        """Return the next bytes of `response`, or b"" after SILENCE_TIMEOUT_S or a successful search."""
        with self._gateways.convert_errors(self.gateway_url):
            try:
                async with StallTolerantTimeout(SILENCE_TIMEOUT_S) as self._read_timeout:
                    data = await response.content.readany()
            except TimeoutError:
                return b""
            except RuntimeError as error:  # aiohttp has closed the connection after invalid chunk framing.
                raise RetryableError(f"{self.gateway_url}: {error}") from error
            finally:
                self._read_timeout = None
        if not data:
            raise RetryableError(f"{self.gateway_url}: the stream ended")
        return data

    def _record_event(self, event: Event | StreamFailure, clock: GatewayClock) -> Event:
        if isinstance(event, StreamFailure):
            raise get_error_type(event.status)(f"{self.gateway_url}: {event.error}")
        if isinstance(event, Heartbeat):
            self.is_current, self._standby_urls = event.is_current, event.standby_urls
            self._gateways.add_urls(event.gateway_urls)
            if event.monotonic_time is not None:
                clock.add_sample(event.monotonic_time)
            if event.delivery_delay_s:
                self._start_relocation(event.delivery_delay_s)
        if not isinstance(event, Packet):
            self._cursor = event.cursor or self._cursor
        return clock.update_late_flag(event) if isinstance(event, BatchDelivery) else event

    def _log_warning(self, template: str, argument: object) -> None:
        now = time.monotonic()
        if now - self._warning_times.get(template, float("-inf")) >= _WARNING_INTERVAL_S:
            self._warning_times[template] = now
            logger.warning(template, argument)
