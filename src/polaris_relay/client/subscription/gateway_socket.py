"""A subscriber's WebSocket to one gateway, which carries either the stream or announcements.

Invariant: after a change of state, no message of the earlier state is returned.
"""

import contextlib
import socket

import aiohttp
import msgspec

from polaris_relay.gateway_api.socket_messages import Activate, Announcement, Command, encode_command
from polaris_relay.model.errors import RetryableError

_DECODER = msgspec.json.Decoder(Announcement)
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 7, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 3, "TCP_USER_TIMEOUT": 10_000}
"""The kernel ends the connection after 10 s without the gateway's host, which answers for a busy gateway."""


def _enable_keepalive(connection: socket.socket | None) -> None:
    if connection is not None:
        with contextlib.suppress(OSError):  # The connection is closed already.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for name in _KEEPALIVE_OPTIONS.keys() & vars(socket).keys():
                connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), _KEEPALIVE_OPTIONS[name])


class GatewaySocket:
    def __init__(self, websocket: aiohttp.ClientWebSocketResponse, *, is_active: bool) -> None:
        self.websocket = websocket
        self.accepts_commands = is_active
        """False for a gateway of release 0.6.0, which accepts only one Activate."""
        self._activation_count = int(is_active)
        _enable_keepalive(websocket.get_extra_info("socket"))

    async def send_command(self, command: Command) -> None:
        """Send Activate only after `read_announcement` has returned, because it discards stream bytes."""
        self._activation_count += isinstance(command, Activate)
        with contextlib.suppress(OSError, aiohttp.ClientError):  # The next read reports it.
            await self.websocket.send_str(encode_command(command))

    async def read_bytes(self) -> bytes:
        """Return the next bytes of the stream, or b"" at its end."""
        while (message := await self.websocket.receive()).type is aiohttp.WSMsgType.TEXT:
            pass  # An announcement that crossed the activation.
        return message.data if message.type is aiohttp.WSMsgType.BINARY else b""

    async def read_announcement(self) -> Announcement:
        while True:
            message = await self.websocket.receive()
            if message.type is aiohttp.WSMsgType.TEXT:
                try:
                    announcement = _DECODER.decode(message.data)
                except msgspec.DecodeError as error:
                    raise RetryableError(f"invalid announcement: {error}") from error
                self.accepts_commands = announcement.activation_count is not None
                if (announcement.activation_count or 0) == self._activation_count:
                    return announcement
            elif message.type is not aiohttp.WSMsgType.BINARY:
                raise RetryableError("the standby connection is closed")
