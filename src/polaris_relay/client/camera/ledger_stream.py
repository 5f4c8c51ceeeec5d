"""A client's end of an ingest stream, which carries all its requests and waits to one summit ledger."""

import asyncio
import itertools
from collections.abc import Callable
from typing import TypeVar

import msgspec

from polaris_relay.client.connections import DEFAULT_TIMEOUT_S, ConnectionPool
from polaris_relay.model.errors import NotFoundError, PolarisError, ProtocolError, RetryableError
from polaris_relay.model.http_errors import create_http_error
from polaris_relay.protocol.ingest_stream import (
    INGEST_STREAM_PATH,
    MAX_REPLY_MESSAGE_BYTES,
    NO_BODY,
    RequestKind,
    StreamRequest,
    encode_messages,
    reply_decoder,
)
from polaris_relay.protocol.wire import decode_untrusted
from polaris_relay.runtime.message_stream import MessageStream

_TICK_INTERVAL_S = 1.0
"""Silence is counted in ticks, so that a stall of the client's own event loop is no timeout."""
_MIN_PROBE_INTERVAL_S, _MAX_PROBE_INTERVAL_S = 3.0, 20.0
"""The interval doubles while no wait has an update, because an outage makes every camera wait."""

T = TypeVar("T")
ReplyHandler = Callable[[msgspec.Raw | PolarisError], None]


class LedgerStream:
    """It connects in the background. A failure closes it, and every open request gets the error."""

    def __init__(self, connections: ConnectionPool, ledger: str) -> None:
        self._connections = connections
        self._ledger = ledger
        self._revision = connections.revision
        self._loop = asyncio.get_running_loop()
        self._stream: MessageStream | None = None
        self._handlers: dict[int, ReplyHandler] = {}
        self._numbers = itertools.count()
        self._unsent: list[StreamRequest] = []
        self._timer: asyncio.TimerHandle | None = None
        self._silent_s, self._probe_interval_s, self._expects_reply = 0.0, _MIN_PROBE_INTERVAL_S, False
        self.error: PolarisError | None = None
        self.has_timed_out = False
        self.connection_task = asyncio.create_task(self._connect())

    @property
    def is_usable(self) -> bool:
        is_current = self._revision == self._connections.revision and not self._loop.is_closed()
        return self.error is None and is_current

    def close(self, error: PolarisError | None = None) -> None:
        if self.error is None:
            self.error = error or RetryableError(f"the stream to {self._ledger} was closed")
            if self._loop.is_closed():
                return
            self.connection_task.cancel()
            if self._timer is not None:
                self._timer.cancel()
            if self._stream is not None:
                self._stream.close()
            while self._handlers:
                self._handlers.popitem()[1](self.error)

    def start_request(self, kind: RequestKind, body: msgspec.Raw, handle_reply: ReplyHandler) -> int:
        """Return the request's number. `handle_reply` gets its replies until `end_request` or an error."""
        self._handlers[number := next(self._numbers)] = handle_reply
        self._queue_request(StreamRequest(number, kind, body))
        if kind is not RequestKind.WAIT:
            self._expect_reply()
        if self._timer is None:
            self._timer = self._loop.call_later(_TICK_INTERVAL_S, self._handle_tick)
        return number

    def end_request(self, number: int, *, is_pending_wait: bool = False) -> None:
        if self._handlers.pop(number, None) and is_pending_wait:
            self._queue_request(StreamRequest(number, RequestKind.CANCELLATION))

    async def send_request(self, kind: RequestKind, reply_type: type[T], body: msgspec.Raw = NO_BODY) -> T:
        reply: asyncio.Future[msgspec.Raw | PolarisError] = self._loop.create_future()
        number = self.start_request(kind, body, lambda item: None if reply.done() else reply.set_result(item))
        try:
            outcome = self.decode_reply(await reply, reply_type)
        finally:
            self.end_request(number)
        if isinstance(outcome, PolarisError):
            raise type(outcome)(*outcome.args)  # Other requests may share the error, but not its traceback.
        return outcome

    def decode_reply(self, reply: msgspec.Raw | PolarisError, reply_type: type[T]) -> T | PolarisError:
        try:
            return reply if isinstance(reply, PolarisError) else msgspec.json.decode(reply, type=reply_type)
        except msgspec.DecodeError as error:
            return ProtocolError(f"{self._ledger}: invalid reply on an ingest stream: {error}")

    async def _connect(self) -> None:
        error: PolarisError | None = None
        try:
            frame_socket = await self._connections.open_stream(self._ledger, INGEST_STREAM_PATH)
            stream = MessageStream(
                frame_socket, MAX_REPLY_MESSAGE_BYTES, self._handle_message, self._handle_close
            )
            await stream.start()
            self._stream, self._silent_s = stream, 0.0
            self._flush_requests()
        except NotFoundError:
            error = RetryableError(
                f"{self._ledger} has no route {INGEST_STREAM_PATH}: upgrade the summit first"
            )
        except PolarisError as connection_error:
            error = connection_error
        finally:
            if self._stream is None:
                self.close(error)

    def _queue_request(self, request: StreamRequest) -> None:
        """The requests of one iteration of the event loop share a message."""
        if not self._unsent:
            self._loop.call_soon(self._flush_requests)
        self._unsent.append(request)

    def _flush_requests(self) -> None:
        if self._stream is not None:
            requests, self._unsent = self._unsent, []
            for message in encode_messages(requests):
                self._stream.send_message(message)

    def _expect_reply(self) -> None:
        if not self._expects_reply:
            self._silent_s, self._expects_reply = 0.0, True

    def _handle_message(self, message: bytes) -> None:
        replies = decode_untrusted(reply_decoder, message)
        self._silent_s, self._expects_reply = 0.0, False
        interval_s = min(2 * self._probe_interval_s, _MAX_PROBE_INTERVAL_S)
        self._probe_interval_s = _MIN_PROBE_INTERVAL_S if replies else interval_s
        for reply in replies:
            if reply.status < 300 and (handler := self._handlers.get(reply.number)):
                handler(reply.body)
            elif handler := self._handlers.pop(reply.number, None):
                handler(create_http_error(self._ledger, reply.status, bytes(reply.body)))

    def _handle_close(self) -> None:
        if self.error is None:
            self.close(self._connections.convert_error(self._ledger, ConnectionError("connection closed")))

    def _handle_tick(self) -> None:
        self._timer = self._loop.call_later(_TICK_INTERVAL_S, self._handle_tick) if self._handlers else None
        self._connections.get_config()
        if not self.is_usable:
            self.close()
        elif self._stream is not None and self._handlers:
            self._silent_s += _TICK_INTERVAL_S
            if self._expects_reply and self._silent_s > DEFAULT_TIMEOUT_S:
                self.has_timed_out = True
                self.close(self._connections.convert_error(self._ledger, TimeoutError()))
            elif not self._expects_reply and self._silent_s >= self._probe_interval_s:
                self._stream.send_message(b"[]")
                self._expect_reply()
