"""A subscriber's connection to a second gateway, which announces batches and can take over the stream.

Invariants:
- At most one connection attempt is in progress, and a standby is closed only when a better one has answered.
- A silent standby stays open, because its gateway may be busy. It is not current until it answers again.
- A gateway without standby connections, because of its release or a proxy, is polled for its status instead.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable

from polaris_relay.client.stall_timeout import StallTolerantTimeout
from polaris_relay.client.subscription.gateway_ranking import ADVERTISEMENT_LAG_S
from polaris_relay.client.subscription.gateway_socket import GatewaySocket
from polaris_relay.client.subscription.gateways import GatewayPool, StreamRequest
from polaris_relay.gateway_api.socket_messages import STANDBY_INTERVAL_S, Announcement, StandBy
from polaris_relay.gateway_api.stream import CURSOR_HEADER, OVERLOAD_DELAY_S
from polaris_relay.model.errors import PolarisError, RetryableError

_SILENCE_TIMEOUT_S = 2.5 * STANDBY_INTERVAL_S
_CONNECTION_DELAY_RANGE_S = (0.05, 0.2)
_REPLACEMENT_DELAY_RANGE_S = (1.0, 9.0)
_REPLACEMENT_SPREAD_FACTOR = 6
"""These two apply while a current standby exists, so that a better one is not urgent."""
_POSTPONEMENT_RANGE_S = (0.5, 2.0)
_MAX_POSTPONEMENT_COUNT = 4
"""An optional connection waits for a delivery, but a subscriber that is always busy gets its standby too."""
_MAX_TIMER_LAG_S = 0.25
"""A later timer shows that the subscriber's own host or event loop is busy."""
_RETRY_DELAY_RANGE_S = (20.0, 60.0)
"""For a failed gateway of which nothing better is known. It is also the interval for a polled gateway."""
_SEARCH_INTERVAL_RANGE_S = (0.25, 4.0)
"""Grows between the attempts while no gateway is current."""
_MAX_EARLY_RETRIES = 2
"""For a failed gateway that its peers report as current. This subscriber may have no route to it."""


class Standby:
    def __init__(
        self,
        gateways: GatewayPool,
        create_request: Callable[[], StreamRequest],
        on_change: Callable[[list[str]], None],
        is_delivering: Callable[[], bool] = bool,
    ) -> None:
        """`on_change` gets the announced image IDs, and is also called when `is_current` changes."""
        self.url = ""
        self.is_current = False
        self.is_paused = False
        """Whether the gateway announces new batches only after `report_stall`."""
        self.return_time = 0.0
        """The gateway at `url` invites no optional move before this time."""
        self._is_delivering = is_delivering
        self._gateways = gateways
        self._ranking = gateways.ranking
        self._create_request = create_request
        self._on_change = on_change
        self._socket: GatewaySocket | None = None
        self._reader: asyncio.Task[None] | None = None
        self._attempt: asyncio.Task[None] | None = None
        self._is_needed = asyncio.Event()
        self._search_interval_s = 0.0
        self._retry_delay_s = random.uniform(*_RETRY_DELAY_RANGE_S)
        self._attempt_count = 0
        """Since the last adopted connection."""
        self._poll_time = -math.inf

    @property
    def is_connecting(self) -> bool:
        return self._attempt is not None

    @property
    def is_announcing(self) -> bool:
        """Whether a batch that the stream fails to deliver would be announced."""
        return self.is_current and self._socket is not None

    async def report_stall(self, cursor: str) -> None:
        self.is_paused = False
        if self._socket is not None:
            await self._socket.send_command(StandBy(cursor))

    def review_choice(self, is_needed: bool) -> None:
        """Start a connection attempt if one is due. `is_needed` is True while the active gateway fails."""
        # A standby that has answered since the active gateway began to fail overrides that gateway's report.
        is_report_stale = is_needed and self._is_needed.is_set()
        if is_needed:
            self._is_needed.set()
        else:
            self._is_needed.clear()
            self._search_interval_s = 0.0
        if self.url == self._ranking.active_url or (self._socket is None and not is_needed):
            self._drop_connection()
        elif self.is_current and not is_report_stale and self._ranking.is_reported_down(self.url):
            self.is_current = False
            self.cancel_attempt()  # It may be waiting for a replacement's longer delay.
        if (self._attempt is None or self._attempt.done()) and self._list_candidates():
            self._attempt = asyncio.create_task(self._connect_later())

    def cancel_attempt(self) -> None:
        if self._attempt is not None:
            self._attempt.cancel()
            self._attempt = None

    async def take_socket(self) -> GatewaySocket | None:
        """Give up the connection to `url`. None means a polled gateway."""
        tasks = [task for task in (self._attempt, self._reader) if task is not None and task.cancel()]
        socket, self._socket, self._attempt, self._reader = self._socket, None, None, None
        self.url, self.is_current = "", False
        if tasks:
            await asyncio.wait(tasks)
        return socket

    async def close(self) -> None:
        self._gateways.close_connection(await self.take_socket())

    async def adopt_stream(self, url: str, socket: GatewaySocket, cursor: str) -> None:
        """Make the connection that the stream has left the standby. It is current once it answers."""
        self._set_connection(url, socket)
        await socket.send_command(StandBy(cursor))

    def _list_candidates(self) -> list[str]:
        ranking, now = self._ranking, time.monotonic()
        if self._is_needed.is_set():
            urls = [] if self.is_current else ranking.list_standby_urls()
            return [url for url in urls if url != self.url or self._socket is None]
        if now - self._poll_time < self._retry_delay_s or (self.url and ranking.is_best_standby(self.url)):
            return []
        is_early_retry = self._attempt_count < _MAX_EARLY_RETRIES
        return [
            url
            for url in ranking.list_standby_urls()
            if url != self.url
            and not ranking.is_reported_down(url)
            and not self._gateways.delays.get_delay_s(url)
            and now - ranking.get_failure_time(url)
            > (
                ADVERTISEMENT_LAG_S
                if is_early_retry and ranking.is_reported_current(url)
                else self._retry_delay_s
            )
        ]

    def _choose_delay_s(self) -> float:
        """Spread out the handshakes of subscribers that have moved or connected at the same moment."""
        minimum_s, maximum_s = _REPLACEMENT_DELAY_RANGE_S if self.is_current else _CONNECTION_DELAY_RANGE_S
        spread_factor = _REPLACEMENT_SPREAD_FACTOR if self.is_current else 1
        return random.uniform(minimum_s, maximum_s + spread_factor * self._ranking.spread_s)

    async def _wait_for_idle_time(self) -> None:
        """Delay an optional connection. Returns at once when the standby becomes needed."""
        delay_s = self._choose_delay_s()
        for _ in range(1 + _MAX_POSTPONEMENT_COUNT):
            due_time = time.monotonic() + delay_s
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay_s):
                    await self._is_needed.wait()
                return
            if time.monotonic() - due_time < _MAX_TIMER_LAG_S and not self._is_delivering():
                return
            delay_s = random.uniform(*_POSTPONEMENT_RANGE_S) + random.uniform(0, self._ranking.spread_s / 2)

    async def _connect_later(self) -> None:
        if self._is_needed.is_set():
            await asyncio.sleep(self._search_interval_s * random.uniform(0.5, 1))
        else:
            await self._wait_for_idle_time()
        (minimum_s, maximum_s), spread_s = _SEARCH_INTERVAL_RANGE_S, self._ranking.spread_s
        self._search_interval_s = min(max(2 * self._search_interval_s, minimum_s), maximum_s + spread_s)
        urls, added_stagger_s = self._list_candidates(), spread_s / 5
        if not self._is_needed.is_set():  # A busy gateway is no reason for handshakes with all the others.
            urls, added_stagger_s = urls[: 1 if self.is_current else 2], spread_s
        if urls:
            self._attempt_count += 1
            with contextlib.suppress(PolarisError):
                url, (socket, announcement) = await self._gateways.race_connections(
                    urls,
                    self._open_standby,
                    lambda result: self._gateways.close_connection(result[0]),
                    added_stagger_s,
                )
                self._adopt_connection(url, socket, announcement)
        self._attempt = None
        if self._is_needed.is_set() and self._list_candidates():
            self._attempt = asyncio.create_task(self._connect_later())

    async def _open_standby(self, url: str) -> tuple[GatewaySocket | None, Announcement]:
        request = self._create_request()
        if socket := await self._gateways.open_socket(url, request, is_active=False):
            with contextlib.ExitStack() as on_failure:
                on_failure.callback(self._gateways.close_connection, socket)
                announcement = await socket.read_announcement()
                if socket.accepts_commands and (cursor := request.headers.get(CURSOR_HEADER)):
                    await socket.send_command(StandBy(cursor))
                on_failure.pop_all()
            return socket, announcement
        status = await self._gateways.fetch_status(url)
        return None, Announcement(status.is_current, [], status.delivery_delay_s or 0.0)

    def _adopt_connection(self, url: str, socket: GatewaySocket | None, announcement: Announcement) -> None:
        if url == self._ranking.active_url or (self._socket is not None and not announcement.is_current):
            self._gateways.close_connection(socket)
            if not announcement.is_current:
                self._ranking.record_failure(url)
            return
        self._set_connection(url, socket)
        if socket is None:
            self._poll_time = time.monotonic()
        self._record_announcement(announcement)

    def _set_connection(self, url: str, socket: GatewaySocket | None) -> None:
        self._drop_connection()
        self.url, self._socket, self._attempt_count = url, socket, 0
        if socket is not None:
            self._reader = asyncio.create_task(self._read_announcements(socket))

    def _drop_connection(self) -> None:
        if self._reader is not None:
            self._reader.cancel()
        self._gateways.close_connection(self._socket)
        self.url, self.is_current, self._socket, self._reader = "", False, None, None

    async def _read_announcements(self, socket: GatewaySocket) -> None:
        silence_s = 0.0
        with contextlib.suppress(RetryableError):
            while silence_s < self._ranking.extend_dead_timeout(_SILENCE_TIMEOUT_S):
                try:
                    async with StallTolerantTimeout(_SILENCE_TIMEOUT_S):
                        announcement = await socket.read_announcement()
                except TimeoutError:
                    silence_s += _SILENCE_TIMEOUT_S
                    self._record_announcement(Announcement(False, []))
                else:
                    silence_s = 0.0
                    self._record_announcement(announcement)
        self._gateways.record_failure(self.url)
        self._drop_connection()
        self._on_change([])

    def _record_announcement(self, announcement: Announcement) -> None:
        was_current, self.is_current = self.is_current, announcement.is_current
        self.is_paused = announcement.is_paused
        is_slow = announcement.delivery_delay_s >= OVERLOAD_DELAY_S / 2
        self.return_time = time.monotonic() + (math.inf if is_slow else announcement.return_after_s)
        if not (was_current and self.is_current):
            (self._ranking.record_success if self.is_current else self._ranking.record_failure)(self.url)
        if self.is_current != was_current or announcement.image_ids:
            self._on_change(announcement.image_ids)
