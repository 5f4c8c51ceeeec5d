"""The thread in which a stream worker accepts connections and runs their TLS handshakes.

OpenSSL releases the interpreter lock, so a storm of handshakes takes little time from the open streams.
"""

import asyncio
import contextlib
import logging
import select
import socket
import ssl
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from typing import Protocol

import uvloop

from polaris_relay.gateway.tls_transport import TlsTransport
from polaris_relay.transport.sockets import set_tcp_option

_TIME_SLICE_S = 0.02
_URGENT_PAUSE_S = 0.002
MAX_WAITING_HANDSHAKES = 4096
_HANDSHAKE_TIMEOUT_S = 30.0
_ACCEPTS_PER_ITERATION = 128
_UNSENT_KERNEL_BYTES = 65_536
"""Bounds the kernel memory of a stalled reader, and the replayed bytes queued ahead of a fresh batch."""

logger = logging.getLogger(__name__)


class Handshake(Protocol):
    def continue_handshake(self) -> None: ...

    def abort(self) -> None: ...


class HandshakeQueue:
    """Runs handshake steps for a bounded time in each iteration of the event loop.

    When another gateway dies, thousands of handshakes arrive at once. Between two iterations, the thread
    accepts further connections.

    Invariants:
    - While a fresh batch is being encoded, an iteration pauses and then runs one step.
    - A handshake that has started goes before any new one, so that no key exchange is wasted.
    - The newest of the others goes first. Its client is the least likely to have timed out, and a health
      check does not wait behind a storm. Beyond MAX_WAITING_HANDSHAKES, the oldest is closed.
    """

    def __init__(self, has_urgent_work: Callable[[], bool], counters: Counter[str]) -> None:
        self.counters = counters
        self._has_urgent_work = has_urgent_work
        self._started: deque[Handshake] = deque()
        self._waiting: deque[Handshake] = deque()

    def add_handshake(self, handshake: Handshake, has_started: bool) -> None:
        if not (self._started or self._waiting):
            asyncio.get_running_loop().call_soon(self._run_steps)
        (self._started if has_started else self._waiting).append(handshake)
        if len(self._waiting) > MAX_WAITING_HANDSHAKES:
            self._waiting.popleft().abort()
            self.counters["refused_handshakes"] += 1

    def _run_steps(self) -> None:
        if is_urgent := self._has_urgent_work():
            time.sleep(_URGENT_PAUSE_S)
        deadline = time.monotonic() + (0 if is_urgent else _TIME_SLICE_S)
        try:
            while self._started or self._waiting:
                (self._started.popleft() if self._started else self._waiting.pop()).continue_handshake()
                if time.monotonic() >= deadline:
                    break
        finally:
            if self._started or self._waiting:
                asyncio.get_running_loop().call_soon(self._run_steps)


class _SocketHandshake:
    def __init__(
        self, connection: ssl.SSLSocket, queue: HandshakeQueue, on_success: Callable[[ssl.SSLSocket], object]
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._socket = connection
        self._descriptor = connection.fileno()
        self._queue = queue
        self._on_success = on_success
        self._has_started = False
        self._timer = self._loop.call_later(_HANDSHAKE_TIMEOUT_S, self.abort)
        self._loop.add_reader(self._descriptor, self._enqueue_step)

    def continue_handshake(self) -> None:
        if self._socket.fileno() < 0 or _has_peer_closed(self._descriptor):  # It timed out in the queue.
            self.abort()
            return
        self._has_started = True
        try:
            self._socket.do_handshake()
        except ssl.SSLWantReadError:
            self._loop.add_reader(self._descriptor, self._enqueue_step)
        except ssl.SSLWantWriteError:
            self._loop.add_writer(self._descriptor, self._enqueue_step)
        except OSError:
            self.abort()
        else:
            self._timer.cancel()
            self._queue.counters[
                "resumed_handshakes" if self._socket.session_reused else "full_handshakes"
            ] += 1
            self._on_success(self._socket)

    def abort(self) -> None:
        if self._socket.fileno() >= 0:
            self._timer.cancel()
            self._stop_polling()
            self._socket.close()

    def _enqueue_step(self) -> None:
        self._stop_polling()
        self._queue.add_handshake(self, self._has_started)

    def _stop_polling(self) -> None:
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)


def _has_peer_closed(descriptor: int) -> bool:
    poller = select.poll()
    poller.register(descriptor, getattr(select, "POLLRDHUP", select.POLLHUP))  # POLLRDHUP is Linux only.
    return bool(poller.poll(0))


def start_acceptor(
    listener: socket.socket,
    context: ssl.SSLContext,
    create_protocol: Callable[[], asyncio.Protocol],
    queue: HandshakeQueue,
) -> None:
    """Serve each connection to `listener` with a TlsTransport on the calling event loop."""
    loop = asyncio.get_running_loop()

    def serve_connection(connection: ssl.SSLSocket) -> None:
        try:
            TlsTransport(connection, create_protocol())
        except OSError:  # The client has reset the connection.
            connection.close()

    def hand_over(connection: ssl.SSLSocket) -> None:
        with contextlib.suppress(RuntimeError):  # The worker is exiting.
            loop.call_soon_threadsafe(serve_connection, connection)

    def start_handshake(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):  # The client has reset the connection.
            _SocketHandshake(_wrap_socket(connection, context), queue, hand_over)

    acceptor = _accept_connections(listener, start_handshake)
    threading.Thread(target=uvloop.run, args=(acceptor,), name="handshakes", daemon=True).start()


async def _accept_connections(
    listener: socket.socket, handle_connection: Callable[[socket.socket], None]
) -> None:
    listener.setblocking(False)
    while True:
        try:
            handle_connection((await asyncio.get_running_loop().sock_accept(listener))[0])
            for _ in range(_ACCEPTS_PER_ITERATION):
                handle_connection(listener.accept()[0])
            await asyncio.sleep(0)
        except (BlockingIOError, ConnectionError):
            pass
        except OSError as error:  # The process has no descriptor or memory left.
            logger.warning("cannot accept a connection: %s", error)
            await asyncio.sleep(0.1)


def _wrap_socket(connection: socket.socket, context: ssl.SSLContext) -> ssl.SSLSocket:
    with connection:  # wrap_socket takes over the descriptor unless it fails.
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        set_tcp_option(connection, "TCP_NOTSENT_LOWAT", _UNSENT_KERNEL_BYTES)
        return context.wrap_socket(connection, server_side=True, do_handshake_on_connect=False)
