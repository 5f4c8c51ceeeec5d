"""One stream of frames that are encrypted with AES-GCM. Threads move its large frames.

A stream drives its socket directly. An asyncio transport would copy each byte twice more, and its buffers
would hide how much data is waiting, which is what the scheduler decides by.

Each direction has one owner at a time: the event loop, or a thread of a shared pool. The event loop handles a
small frame itself, without blocking or releasing the interpreter lock. An idle stream has no thread.

Invariants:
- Only the owner of a direction uses its keys and buffers, and only the event loop changes the owner.
- The descriptor stays open while a thread owns a direction.
"""

import asyncio
import contextlib
import select
import socket
import ssl
import struct
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from polaris_relay.model.errors import ProtocolError
from polaris_relay.runtime.blocking_sockets import detach_tls, interrupt_calls, set_kernel_timeout
from polaris_relay.runtime.encryption import create_codecs
from polaris_relay.runtime.framing import Buffer
from polaris_relay.transport import immediate_calls, read_selector
from polaris_relay.transport.congestion import CongestionControl
from polaris_relay.transport.frames import Frame, consume_bytes, encode_frame, parse_frame
from polaris_relay.transport.sockets import count_unacknowledged_bytes, enlarge_receive_buffer, set_tcp_option

MIN_THREADED_BYTES = 512 * 1024
"""For a smaller frame, passing it to a thread and back costs more than encrypting and copying it."""
_STAGING_BYTES = 16 * 1024
"""Between frames, one call reads up to this much, and so several small frames."""
_PROGRESS_INTERVAL_S = 0.05
"""A thread reports the bytes of an incomplete frame at this interval, and leaves a stream that is idle."""
_MAX_UNDELIVERED_COUNT = 4
"""A thread that is this many reports ahead of the event loop stops reading, which bounds their memory."""
_READ_BUDGET_BYTES = 512 * 1024
"""Bytes read in one callback before other streams get their turn."""
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)

_executor = ThreadPoolExecutor(4096, "stream")
"""It starts a thread only if none is idle, so its size follows the number of busy streams."""


class _Staging(threading.local):
    def __init__(self) -> None:
        self.buffer = memoryview(bytearray(_STAGING_BYTES))


_staging = _Staging()


class StreamCallbacks(NamedTuple):
    """They run on the event loop, never inside a call of the stream's methods, and never after `close`."""

    on_received: Callable[[int, list[Frame]], None]
    """Gets the bytes read since the last call, and the frames that they complete. May raise ProtocolError."""
    on_writable: Callable[[], None]
    on_error: Callable[[Exception], None]
    """Must close the stream."""


class EncryptedStream:
    def __init__(
        self, connection: ssl.SSLSocket, stream_secret: bytes, callbacks: StreamCallbacks, *, is_dialer: bool
    ) -> None:
        """`connection` has just carried `stream_secret`. The stream takes its socket, and ends TLS."""
        self._encoder, self._decoder = create_codecs(stream_secret, is_dialer=is_dialer)
        self._connection = detach_tls(connection)
        self.is_writable = True
        """Whether less than the unsent limit is waiting, here and in the kernel."""
        self.congestion = CongestionControl(self._connection)
        self._descriptor = self._connection.fileno()
        self._callbacks = callbacks
        self._unsent: deque[memoryview] = deque()
        self._unsent_limit_bytes = 0
        self._is_closed = False
        self._poller = select.poll()
        self._poller.register(self._descriptor, select.POLLOUT)
        self._loop = asyncio.get_running_loop()
        enlarge_receive_buffer(self._connection)
        self._unsent_frames: deque[Frame] = deque()
        """Frames for the sending thread, not yet encrypted."""
        self._thread_count = 0
        self._posted_count = self._delivered_count = 0
        set_kernel_timeout(self._connection, socket.SO_RCVTIMEO, _PROGRESS_INTERVAL_S)
        self._connection.setblocking(True)
        self._watch_socket()

    @property
    def is_idle(self) -> bool:
        """Whether TCP has delivered all that was written, and no received frame is incomplete."""
        return (
            self.is_writable
            and self._decoder.is_between_frames
            and not count_unacknowledged_bytes(self._connection)
        )

    def set_unsent_limit(self, limit_bytes: int) -> None:
        if limit_bytes != self._unsent_limit_bytes:
            self._unsent_limit_bytes = limit_bytes
            set_tcp_option(self._connection, "TCP_NOTSENT_LOWAT", limit_bytes)

    def write_frame(self, frame: Frame) -> None:
        """Queue `frame`, whether or not the stream is writable. Its payload must not change afterwards."""
        if not self.is_writable:
            self._unsent_frames.append(frame)
        elif len(frame.payload) >= MIN_THREADED_BYTES:
            self._unsent_frames.append(frame)
            self._start_sending()
        else:
            [data] = encode_frame(frame, self._encoder)
            self._send_immediately(data)

    def close(self) -> None:
        """Reset the connection, so that its unsent data does not occupy the link later."""
        self._is_closed = True
        if self._connection.fileno() < 0:
            return  # Another stream may have the descriptor by now.
        read_selector.remove_reader(self._loop, self._descriptor)
        if self._thread_count:
            interrupt_calls(self._connection)
            return
        with self._connection, contextlib.suppress(OSError):
            self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)

    def _send_immediately(self, data: Buffer) -> None:
        """After an error, the thread repeats the call and reports it."""
        if self._is_closed:
            return
        if (sent_bytes := immediate_calls.send_immediately(self._connection, data)) < len(data):
            self._unsent.append(memoryview(data)[sent_bytes:])
        if self._unsent or (self._unsent_limit_bytes and not immediate_calls.is_writable(self._connection)):
            self._start_sending()

    def _start_sending(self) -> None:
        self.is_writable = False
        self._start_thread(self._send_until_writable, self._finish_sending)

    def _start_thread(self, run: Callable[[], None], on_finished: Callable[[], None]) -> None:
        self._thread_count += 1
        _executor.submit(self._run_thread, run, on_finished)

    def _run_thread(self, run: Callable[[], None], on_finished: Callable[[], None]) -> None:
        try:
            run()
        except Exception as error:  # Any failure ends the stream. The executor would discard it.
            self._loop.call_soon_threadsafe(self._finish_thread, self._callbacks.on_error, error)
        else:
            self._loop.call_soon_threadsafe(self._finish_thread, on_finished)

    def _finish_thread(self, callback: Callable[..., None], *arguments: object) -> None:
        self._thread_count -= 1
        if self._is_closed:
            self.close()
        else:
            callback(*arguments)

    def _send_frames(self) -> None:
        while self._unsent or self._unsent_frames:
            if not self._unsent:
                self._unsent.extend(map(memoryview, encode_frame(self._unsent_frames[0], self._encoder)))
                self._unsent_frames.popleft()
            self._drop_sent_bytes(self._connection.send(self._unsent[0]))

    def _send_until_writable(self) -> None:
        self._send_frames()
        [(_, events)] = self._poller.poll()
        if events & (select.POLLERR | select.POLLHUP):
            raise ConnectionError("the stream was reset")

    def _finish_sending(self) -> None:
        if self._unsent_frames:
            self._start_sending()
        else:
            self.is_writable = True
            self._callbacks.on_writable()

    def _handle_readable(self) -> None:
        if self._is_closed:
            return
        try:
            self._callbacks.on_received(*self._read_frames())
        except (OSError, ProtocolError) as error:
            self._callbacks.on_error(error)

    def _drop_sent_bytes(self, byte_count: int) -> None:
        self._unsent[0] = self._unsent[0][byte_count:]
        if not self._unsent[0]:
            self._unsent.popleft()

    def _watch_socket(self) -> None:
        read_selector.add_reader(self._loop, self._descriptor, self._handle_readable)

    def _call_receive(self, receive: Callable[[socket.socket, memoryview], int], buffer: memoryview) -> int:
        """Return the number of bytes read, which is zero if the call would block."""
        try:
            byte_count = receive(self._connection, buffer)
        except BlockingIOError:
            return 0
        if not byte_count:
            raise ConnectionError("the peer closed the stream")
        return byte_count

    def _receive_bytes(self, receive: Callable[[socket.socket, memoryview], int]) -> tuple[int, Frame | None]:
        """Read into the current frame. Return the number of bytes, and the frame if they complete it."""
        byte_count = self._call_receive(receive, self._decoder.get_buffer())
        return byte_count, consume_bytes(self._decoder, byte_count) if byte_count else None

    def _read_frames(self) -> tuple[int, list[Frame]]:
        """Read until a call returns less than it could have."""
        total_bytes, is_drained = 0, False
        frames: list[Frame] = []
        while total_bytes < _READ_BUDGET_BYTES and not is_drained:
            if len(self._decoder.get_buffer()) < _STAGING_BYTES:
                byte_count = self._call_receive(immediate_calls.receive_immediately, _staging.buffer)
                frames += map(parse_frame, self._decoder.decode_frames(_staging.buffer[:byte_count]))
                is_drained = byte_count < _STAGING_BYTES
            else:
                byte_count, frame = self._receive_bytes(immediate_calls.receive_immediately)
                frames += [frame] if frame else []
                is_drained = frame is None
            total_bytes += byte_count
            if len(self._decoder.get_buffer()) >= MIN_THREADED_BYTES:
                read_selector.remove_reader(self._loop, self._descriptor)
                self._start_thread(self._receive_large_frames, self._watch_socket)
                break
        return total_bytes, frames

    def _receive_large_frames(self) -> None:
        """Read until the stream is idle or has delivered a small frame."""
        unreported_bytes = 0
        while not self._is_closed:
            requested_bytes = len(self._decoder.get_buffer())
            byte_count, frame = self._receive_bytes(_receive_until_timeout)
            unreported_bytes += byte_count
            if unreported_bytes and (frame or byte_count < requested_bytes):
                self._posted_count += 1
                self._loop.call_soon_threadsafe(
                    self._deliver_report, unreported_bytes, [frame] if frame else []
                )
                unreported_bytes = 0
            if self._decoder.is_between_frames and (
                requested_bytes < MIN_THREADED_BYTES
                or self._posted_count - self._delivered_count >= _MAX_UNDELIVERED_COUNT
            ):
                return

    def _deliver_report(self, byte_count: int, frames: list[Frame]) -> None:
        self._delivered_count += 1
        if not self._is_closed:
            try:
                self._callbacks.on_received(byte_count, frames)
            except ProtocolError as error:
                self._callbacks.on_error(error)


def _receive_until_timeout(connection: socket.socket, buffer: memoryview) -> int:
    return connection.recv_into(buffer, 0, socket.MSG_WAITALL)
