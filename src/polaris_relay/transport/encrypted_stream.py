"""One stream of frames that are encrypted with AES-GCM. Threads move its large frames.

Each direction has one owner at a time: the event loop, or a thread of a shared pool. The event loop handles a
small frame itself, without blocking or releasing the interpreter lock. An idle stream has no thread.

Invariants:
- Only the owner of a direction uses its keys and buffers, and only the event loop changes the owner.
- The descriptor stays open while a thread owns a direction.
"""

import contextlib
import select
import socket
import ssl
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from polaris_relay.model.errors import ProtocolError
from polaris_relay.runtime.blocking_sockets import detach_tls, interrupt_calls, set_kernel_timeout
from polaris_relay.runtime.encryption import create_codecs
from polaris_relay.transport import immediate_calls, read_selector
from polaris_relay.transport.frames import Frame, consume_bytes, encode_frame
from polaris_relay.transport.stream import READ_BUDGET_BYTES, SocketStream, StreamCallbacks

MIN_THREADED_BYTES = 512 * 1024
"""For a smaller frame, passing it to a thread and back costs more than encrypting and copying it."""
_MAX_JOINED_BYTES = 16 * 1024
"""Frames that need no acknowledgement share one call in each iteration of the event loop, up to this size."""
_PROGRESS_INTERVAL_S = 0.05
"""A thread reports the bytes of an incomplete frame at this interval, and leaves a stream that is idle."""
_MAX_UNDELIVERED_COUNT = 4
"""A thread that is this many reports ahead of the event loop stops reading, which bounds their memory."""

_executor = ThreadPoolExecutor(4096, "stream")
"""It starts a thread only if none is idle, so its size follows the number of busy streams."""


class EncryptedStream(SocketStream):
    def __init__(
        self, connection: ssl.SSLSocket, stream_secret: bytes, callbacks: StreamCallbacks, *, is_dialer: bool
    ) -> None:
        """`connection` has just carried `stream_secret`. The stream takes its socket, and ends TLS."""
        self._encoder, self._decoder = create_codecs(stream_secret, is_dialer=is_dialer)
        super().__init__(detach_tls(connection), callbacks)
        self._unsent_frames: deque[Frame] = deque()
        """Frames for the sending thread, not yet encrypted."""
        self._joined_frames = bytearray()
        """Encrypted, and sent by the next `_flush_frames`. Empty unless the stream is writable."""
        self._thread_count = 0
        self._posted_count = self._delivered_count = 0
        set_kernel_timeout(self._connection, socket.SO_RCVTIMEO, _PROGRESS_INTERVAL_S)
        self._connection.setblocking(True)
        self._watch_socket()

    def write_frame(self, frame: Frame) -> None:
        if not self.is_writable:
            self._unsent_frames.append(frame)
        elif len(frame.payload) >= MIN_THREADED_BYTES:
            self._unsent_frames.append(frame)
            self._start_sending()
        else:
            is_first = not self._joined_frames
            for buffer in encode_frame(frame, self._encoder):
                self._joined_frames += buffer
            if frame.transfer_id or len(self._joined_frames) >= _MAX_JOINED_BYTES:
                self._flush_frames()
            elif is_first:
                self._loop.call_soon(self._flush_frames)

    def close(self) -> None:
        if self._thread_count:
            self._is_closed = True
            read_selector.remove_reader(self._loop, self._descriptor)
            interrupt_calls(self._connection)
        else:
            super().close()

    def _flush_frames(self) -> None:
        if self._is_closed or not self._joined_frames:
            return
        with contextlib.suppress(OSError):  # The thread repeats the call and reports the error.
            sent_bytes = immediate_calls.send_immediately(self._connection, memoryview(self._joined_frames))
            self._joined_frames = self._joined_frames[sent_bytes:]
        if self._joined_frames or not immediate_calls.is_writable(self._connection):
            self._start_sending()

    def _start_sending(self) -> None:
        if self._joined_frames:
            self._unsent.append(memoryview(self._joined_frames))
            self._joined_frames = bytearray()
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

    def _watch_socket(self) -> None:
        read_selector.add_reader(self._loop, self._descriptor, self._handle_readable)

    def _receive_bytes(self, receive: Callable[[socket.socket, memoryview], int]) -> tuple[int, Frame | None]:
        """Return the number of bytes read, which is zero if the call would block, and the frame they end."""
        try:
            byte_count = receive(self._connection, self._decoder.get_buffer())
        except BlockingIOError:
            return 0, None
        if not byte_count:
            raise ConnectionError("the peer closed the stream")
        return byte_count, consume_bytes(self._decoder, byte_count)

    def _read_frames(self) -> tuple[int, list[Frame]]:
        total_bytes, frames = 0, []
        while total_bytes < READ_BUDGET_BYTES:
            byte_count, frame = self._receive_bytes(immediate_calls.receive_immediately)
            total_bytes += byte_count
            if frame:
                frames.append(frame)
            if not byte_count:
                break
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
