"""One subscriber's WebSocket, which alternates between the standby state and the active state.

Invariants:
- Text messages are sent only in the standby state, and binary messages only in the active state.
- Each activation starts a new Avro stream. The standby state begins with an Announcement, which tells the
  client that the previous stream has no more bytes in transit.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

import msgspec
from aiohttp import WSMsgType, web

from polaris_relay.gateway.announcer import Announcer, Standby
from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.interned_cursors import InternedCursor
from polaris_relay.gateway.subscription import Subscription
from polaris_relay.gateway.tls_transport import TlsTransport
from polaris_relay.gateway_api.socket_messages import (
    Activate,
    Command,
    SetHeartbeats,
    StandBy,
    decode_command,
)
from polaris_relay.security.tokens import TokenClaims

_COMMAND_INTERVAL_S = 0.1
_COMMAND_BURST_S = 1.0
"""A connection's commands beyond 10 a second, or a burst of 10, wait in its socket."""


class StreamSocket(msgspec.Struct, kw_only=True):
    socket: web.WebSocketResponse
    transport: TlsTransport
    announcer: Announcer
    claims: TokenClaims
    batch_selection: BatchSelection
    parse_cursor: Callable[[str], Awaitable[InternedCursor]]
    create_subscription: Callable[[InternedCursor], Subscription]
    run_subscription: Callable[[Subscription], Coroutine[Any, Any, None]]
    on_activation: Callable[[], None]
    _activation_count: int = 0
    _refill_time: float = 0.0

    async def serve_commands(self, cursor: InternedCursor, is_active: bool) -> None:
        """Run until the connection ends. Raises PolarisError after an invalid command."""
        while True:
            cursor = await (self._serve_stream if is_active else self._serve_standby)(cursor)
            is_active = not is_active

    async def _serve_standby(self, cursor: InternedCursor) -> InternedCursor:
        """Return the cursor of the Activate command."""
        self.announcer.check_limit(self.claims)
        standby = Standby(
            self.transport, self.claims, cursor.value, self.batch_selection, self._activation_count
        )
        standby.reports_stalls = self._activation_count > 0
        with self.announcer.serve_standby(standby):
            while not isinstance(command := await self._read_command(), Activate):
                if isinstance(command, StandBy):
                    self.announcer.resume_standby(standby, (await self.parse_cursor(command.cursor)).value)
        self.on_activation()
        return await self.parse_cursor(command.cursor)

    async def _serve_stream(self, cursor: InternedCursor) -> InternedCursor:
        """Return the cursor of the StandBy command."""
        self._activation_count += 1
        delivery = asyncio.create_task(
            self.run_subscription(subscription := self.create_subscription(cursor))
        )
        delivery.add_done_callback(lambda task: None if task.cancelled() else self.transport.close())
        try:
            while not isinstance(command := await self._read_command(), StandBy):
                if isinstance(command, SetHeartbeats):
                    subscription.set_heartbeats(is_slow=command.is_slow)
        finally:
            delivery.cancel()
            await asyncio.wait([delivery])
            with contextlib.suppress(asyncio.CancelledError):
                delivery.result()
        self.transport.set_cork(False)
        return await self.parse_cursor(command.cursor)

    async def _read_command(self) -> Command:
        message, now = await self.socket.receive(), time.monotonic()
        if message.type is not WSMsgType.TEXT:
            raise ConnectionResetError("the WebSocket is closed")
        self._refill_time = max(self._refill_time, now) + _COMMAND_INTERVAL_S
        if (delay_s := self._refill_time - now - _COMMAND_BURST_S) > 0:
            await asyncio.sleep(delay_s)
        return decode_command(message.data)
